"""Brings the run of a job that was killed, or that failed, to rest on the disks that it left.

A cluster is started on those disks, and its ordinary recovery finds the saved steps. The job then
goes on from a checkpoint like any other, with a new run. So a disk that has missed some jobs holds
a run that has ended, and can never give the current one a second history.
"""

import time
from collections.abc import Callable
from pathlib import Path

import msgspec

from lockstep.client import access, folder
from lockstep.client.collect import Incomplete
from lockstep.client.feed import Feed
from lockstep.client.gaps import Missing
from lockstep.client.leader import Leader
from lockstep.client.output import Output
from lockstep.client.packing import Packed
from lockstep.client.remote import Cluster, Run
from lockstep.cluster import admin
from lockstep.errors import LockstepError, RunFailed
from lockstep.protocol.client import RunStatus
from lockstep.protocol.identity import changed_names
from lockstep.protocol.record import Phase, RunRecord

_LOOK_EVERY_S = 0.5
LOST = "every copy of "

Check = Callable[[RunStatus], None]
"""Is called all through a wait, and may raise."""


class Lacking(LockstepError):
    """These disks do not have the steps of the output folder, whatever is done with them."""


def unfinished_run(out: Path, packed: Packed) -> str:
    """The run that last wrote to `out`, if this job may go on with it."""
    before = folder.read_provenance(out)
    if before is None or before.local:
        return ""
    if folder.last_step(out) < 0:  # A folder without results may go to another program.
        same = all(packed.is_same_program(v.bundle, v.manifest) for v in before.versions[-1:])
        if not same or changed_names(before.identity, packed.spec().identity):
            return ""
    return before.run


def bring_to_rest(
    access_file: Path,
    id: str,
    out: Path,
    gone: Callable[[set[str]], set[str]],
    mend: Callable[[Run], None],
    check: Check,
    mend_after_s: float,
) -> Run:
    """Returns the run once its saved steps are published, and in the folder.

    `gone` picks the silent hosts that no wait brings back. `mend` resumes a run with the job's
    own program: once it has failed, or has computed for `mend_after_s` without saving a step.
    """
    operator = access.find(access_file)
    cluster, given_up, mended = Cluster(Leader(operator)), set[str](), False
    run = cluster.run(id)
    try:
        run.status()
    except LockstepError as error:
        if not str(error).startswith("there is no run"):
            raise
        raise Lacking("they have no record of the run") from None
    place, moved_at = None, time.monotonic()
    while True:
        record = (status := run.status()).record
        present = {node.member.name for node in cluster.status().nodes if node.state != "silent"}
        for name in sorted(gone({*record.plan.member, *record.plan.away} - present - given_up)):
            admin.give_up(operator, name)
            given_up.add(name)
        if place != (place := (record.phase, record.saved, record.published)):
            moved_at = time.monotonic()
        hangs = record.phase is Phase.RUNNING and time.monotonic() - moved_at > mend_after_s
        if record.phase.active and (mended or not hangs):
            run.pause(wait=False)  # Each time, as a node may since have brought a later record.
        elif hangs or (record.phase is Phase.FAILED and not (mended or _is_forked(record))):
            # Also without a mistake in the program: an earlier takeover may have had other hosts.
            mend(run)
            mended = True
        elif record.phase.stopped:
            break
        check(status)
        time.sleep(_LOOK_EVERY_S)
    problem, last = record.error.partition("\n")[0], folder.last_step(out)
    if record.rivals:
        raise LockstepError(problem)
    if record.phase is Phase.FAILED and (record.reach > record.published or record.reach < last):
        if problem.startswith(LOST) or _is_forked(record):
            raise Lacking(problem)
        raise RunFailed(record.error)
    if max(record.reach, record.published) < max(last, 0):
        raise Lacking("the copies are out of date" if last >= 0 else "they have no saved step")
    try:
        if not _follows(Leader(operator), run.status(), out):
            raise Lacking("the copies are out of date")
        run.fetch(out, allow_gaps=True)  # With the last snapshot, if the run has finished.
    except (Missing, Incomplete) as error:  # A checkpoint would leave that gap for good.
        raise Lacking(str(error).partition(". ")[0]) from None
    return run


def _follows(leader: Leader, status: RunStatus, out: Path) -> bool:
    """Whether the run has the folder's history. Old disks may have gone on with another."""
    with Output(out) as output:
        step, chain = output.next_step, output.chain
    if chain is None or status.record.published < step:
        return chain in (None, status.record.chain)
    with Feed(leader, status, step, None) as feed:
        return next(filter(None, feed.batches(follow=False)))[0][0].previous == chain


def first_difference(access_file: Path, id: str, out: Path, first: int, check: Check) -> int | None:
    """Follows a run from step `first` to the folder's last, until their results differ."""
    last, hashes = folder.last_step(out), {}
    for line, _ in folder.lines_backwards(out / folder.SEALS) if first <= last else ():
        if (step := folder.step_of(line)) is not None and step <= last:
            if step < first:
                break
            hashes[step] = msgspec.json.decode(line, type=folder.Seal).hash
    if not hashes:
        return None
    leader = Leader(access.find(access_file))
    with Feed(leader, Run(leader, id).status(), first, None) as feed:
        for batch in feed.batches(follow=True):
            for result, digest in batch:
                if hashes.get(result.step, digest.hex()) != digest.hex():
                    return result.step
                if result.step == last:
                    return None
            check(feed.status)
    record = feed.status.record
    raise RunFailed(record.error or f"run {id} is {record.phase} before step {last}")


def _is_forked(record: RunRecord) -> bool:
    """Whether to resume it would be an order to replace a result."""
    return bool(record.rivals) or record.published + 1 in record.pledged
