"""Brings the run of a job that was killed, or that failed, to rest on the disks that it left.

A cluster is started on those disks, and its ordinary recovery finds the saved steps. The job then
goes on from a checkpoint like any other, with a new run. So a disk that has missed some jobs holds
a run that has ended, and can never give the current one a second history.
"""

import itertools
import logging
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

from lockstep.client import access
from lockstep.client.access import Access
from lockstep.client.feed import result_at
from lockstep.client.gaps import Missing
from lockstep.client.leader import Leader, find_run
from lockstep.client.packing import Packed
from lockstep.client.remote import Cluster, Run
from lockstep.client.verdicts import Incomplete, NotOnItsNodes
from lockstep.cluster import admin
from lockstep.cluster.hosts import remote
from lockstep.cluster.slurm import job_monitor
from lockstep.cluster.slurm.meanwhile import repeating
from lockstep.cluster.slurm.origins import Checkpoints
from lockstep.cluster.slurm.starts import Seen
from lockstep.errors import LockstepError, RunFailed
from lockstep.net.vault_client import Unavailable, VaultClient
from lockstep.output import folder, lacking, steering
from lockstep.output.output import Output
from lockstep.protocol.client import Cancel, Inspect, Pause, RunStatus
from lockstep.protocol.record import Member, Phase, RunRecord
from lockstep.protocol.result import Result, failure_in
from lockstep.words import few

_OUT_OF_DATE = "the copies are out of date"
_PROBES_AT_ONCE = 32
_REIN_EVERY_S = 0.1

log = logging.getLogger(__name__)


class Lacking(LockstepError):
    """These disks do not have the steps of the output folder, whatever is done with them."""


@contextmanager
def reining_in(access_file: Path, id: str, packed: Packed, out: Path) -> Iterator[None]:
    """For the start. The run recovers once its holders are up, and others may be minutes late."""

    def rein_in() -> None:
        with suppress(LockstepError, OSError):
            leader = Leader(access.find(access_file), patience_s=1)
            if (record := leader.ask(Inspect(id)).record).phase is not Phase.RUNNING:
                return
            if not _has_program(record, packed, out):
                leader.ask(Cancel(id))
            elif record.stop_after is None:
                leader.ask(Pause(id))

    with repeating(rein_in, _REIN_EVERY_S):
        yield


def bring_to_rest(
    operator: Access,
    id: str,
    packed: Packed,
    out: Path,
    hosts: set[str],
    seen: Seen | None,
    on_record: Callable[[RunRecord], None],
) -> Run:
    """Returns the run once its saved steps are published.

    It goes on with the job's own program, whose change may be the cure for an error or a hang.
    If holders are absent, disks that are behind what was `seen` must not begin a second history.
    """
    gone, check = _absence_check(hosts), job_monitor.progress_check()
    cluster, given_up, resumed = Cluster(Leader(operator)), set[str](), set[bool]()
    if find_run(leader := Leader(operator), id) is None:
        raise Lacking("they have no record of the run")
    run, last = Run(leader, id), folder.last_step(out)
    while True:
        record = (status := run.status()).record
        if seen and (seen.attempt > record.attempt or last > record.last_credited):
            raise Lacking(_OUT_OF_DATE)
        if seen and last > record.published and hosts.isdisjoint(record.keepers):
            raise Lacking(f"only {few(list(record.keepers))} can have result {last}")
        if seen and steering.has_more(out, record.spec.steering):
            raise Lacking(f"they lack some of {out / steering.NAME}")
        on_record(record)
        present = {node.member.name for node in cluster.status().nodes if node.state != "silent"}
        for name in sorted(gone({*record.plan.member, *record.plan.away} - present - given_up)):
            admin.give_up(operator, name)
            given_up.add(name)
        if record.phase is Phase.FAILED and _has_program(record, packed, out):
            _report_new_failure(leader, run, status, out)
        is_outdated = record.phase is Phase.RUNNING and not _has_program(record, packed, out)
        is_cancelled = record.phase is Phase.CANCELLED  # For a change of program, by some job.
        # Also without a mistake in the program: an earlier takeover may have had other hosts.
        # A lost result is made again, and `save` compares it with the folder's.
        has_failed = record.phase is Phase.FAILED and (
            not record.rivals or _has_only_redone_results(Leader(operator), status, out)
        )
        is_forked = _is_forked(record)
        may_resume = is_forked not in resumed and packed.manifest.steps > record.reach
        if (is_outdated or is_cancelled or has_failed) and may_resume:
            if record.rivals:
                story = record.error.partition("\n")[0]
                log.warning("The job keeps the history that fits its folder, as %s.", story)
            run.restart(packed, packed.spec())
            resumed.add(is_forked)
        elif record.phase.active:
            job_monitor.urge_pause(operator, id)
        elif record.phase.stopped:
            break
        check(status)
        time.sleep(job_monitor.LOOK_EVERY_S)
    problem = record.error.partition("\n")[0]
    if record.rivals:
        raise LockstepError(problem)
    if record.phase is Phase.FAILED and (record.reach > record.published or record.reach < last):
        if status.lost or _is_forked(record):
            raise Lacking(problem)
        raise RunFailed(record.error)
    if max(record.reach, record.published) < max(last, 0):
        raise Lacking(_OUT_OF_DATE if last >= 0 else "they have no saved step")
    return run


def save(
    operator: Access,
    run: Run,
    checkpoints: Checkpoints,
    hosts: set[str],
    seen: Seen | None,
    give_up: bool,
) -> Path:
    """Brings the steps of a run at rest into the folder, and the last one into a checkpoint.

    The run must have the snapshots that were `seen`, which absent hosts may hold. They may also
    have what these lack, unless the user has chosen to `give_up` their copies.
    """
    leader, status, out = Leader(operator), run.status(), checkpoints.out

    def fetch() -> str:
        """Returns what could not be had."""
        try:
            if not (_follows(leader, status, out) and _shares(leader, status, out, seen or Seen())):
                raise Lacking(_OUT_OF_DATE)
            # With the last snapshot, if the run has finished.
            run.fetch(out, allow_gaps=True, allow_doubts=True)
        except NotOnItsNodes:
            pass  # The job that ends the run names that.
        except (Missing, Incomplete) as error:
            return str(error).partition(". ")[0]
        return ""

    if problem := _insist(fetch, leader, hosts):  # A checkpoint would leave that gap for good.
        if (seen and not give_up) or not _is_past_mending(status.record, checkpoints):
            raise Lacking(problem)
        checkpoints.say(f"The job goes on, although {problem}.")
    try:
        return checkpoints.write(run)
    except LockstepError:
        if (status := run.status()).lost:
            raise Lacking(status.record.error) from None
        raise


def alone_with_copies(record: RunRecord, others: set[str]) -> set[str]:
    """The hosts that share a piece or a result with none of the `others`."""
    pairs = [pair for layout in record.plan.layouts for pair in layout.partner_of.items()]
    groups = (*pairs, *record.plan.homes.pairs, record.keepers)
    return {name for group in groups if others.isdisjoint(group) for name in group}


def _report_new_failure(leader: Leader, run: Run, status: RunStatus, out: Path) -> None:
    """Raises if a result that the folder lacks has failed the run, and brings that result."""
    record, failure = status.record, ""
    if record.published > max(folder.last_step(out), record.first_result - 1) and not record.rivals:
        with suppress(Missing):
            failure = failure_in(_result(leader, status, record.published).line)
    if failure and _follows(leader, status, out):
        with suppress(NotOnItsNodes):
            run.fetch(out, snapshot_of_stop=True, allow_doubts=True)
        raise RunFailed(failure)


def _insist(fetch: Callable[[], str], leader: Leader, hosts: set[str]) -> str:
    """A lack counts only if all of the job's `hosts` have answered just before it, and after."""
    gone, problem, is_sure = _absence_check(hosts), fetch(), False
    deadline = time.monotonic() + job_monitor.STUCK_S
    while problem:
        silent = _silent(leader, hosts)
        if silent := silent - gone(silent):
            if time.monotonic() > deadline:
                raise LockstepError(f"{problem}, and {few(sorted(silent))} did not answer")
            is_sure = False
            time.sleep(job_monitor.LOOK_EVERY_S)
        elif is_sure:
            break
        else:
            problem, is_sure = fetch(), True
    return problem


def _silent(leader: Leader, hosts: set[str]) -> set[str]:
    """Those whose disks this process cannot read now. The leader may well reach them."""

    def answers(member: Member) -> bool:
        with suppress(OSError, Unavailable), VaultClient(leader.access.credential, member):
            return True
        return False

    members = [node.member for node in leader.survey().nodes if node.member.name in hosts]
    with ThreadPoolExecutor(_PROBES_AT_ONCE) as pool:
        heard = itertools.compress(members, pool.map(answers, members))
        return hosts.difference(member.name for member in heard)


def _is_past_mending(record: RunRecord, checkpoints: Checkpoints) -> bool:
    """Whether the folder lacks only what the newest checkpoint would not redo."""
    out = checkpoints.out
    lost = [each.steps[-1] for each in lacking.of(out, with_made=False)]
    is_whole = folder.last_step(out) == record.published
    is_behind = bool(lost) and max(lost) <= checkpoints.last_step
    return is_whole and is_behind and record.phase is not Phase.FINISHED


def _has_program(record: RunRecord, packed: Packed, out: Path) -> bool:
    bundle, before = record.spec.bundle.hex(), folder.read_provenance(out)
    manifests = {each.bundle: each.manifest for each in before.versions} if before else {}
    return packed.is_same_program(bundle, manifests.get(bundle))


def _absence_check(hosts: set[str]) -> Callable[[set[str]], set[str]]:
    """Of the silent hosts, picks those that the job does not have. Its own may answer again.

    A host that Slurm has taken out of the job leaves `hosts`.
    """
    inquire_at = 0.0

    def gone(silent: set[str]) -> set[str]:
        nonlocal inquire_at
        if silent & hosts and time.monotonic() >= inquire_at:
            hosts.difference_update(remote.lost_to_slurm(silent & hosts))
            inquire_at = time.monotonic() + job_monitor.INQUIRE_AFTER_S
        return silent - hosts

    return gone


def _follows(leader: Leader, status: RunStatus, out: Path) -> bool:
    """Whether the run has the folder's history. Old disks may have gone on with another."""
    with Output(out) as output:
        step, chain = output.next_step, output.chain
    if chain is None or status.record.published < step:
        return chain in (None, status.record.chain)
    return _result(leader, status, step).previous == chain


def _has_only_redone_results(leader: Leader, status: RunStatus, out: Path) -> bool:
    """Whether a run with two histories may go on, as the takeover that made them would have.

    It has recovered from the other history's last attempt, so it has that one's saved steps.
    """
    ended = {each.generation for each in status.record.plan.past}
    return ended.issuperset(status.record.rivals) and _follows(leader, status, out)


def _shares(leader: Leader, status: RunStatus, out: Path, seen: Seen) -> bool:
    """Whether the run has the last snapshot that was seen, if the folder does not tell."""
    step, record = max(seen.snapshots, default=-1), status.record
    if step < record.first_result or step <= folder.last_step(out):
        return True
    is_published = step <= record.published
    return is_published and _result(leader, status, step).snapshot.hex() == seen.snapshots[step]


def _result(leader: Leader, status: RunStatus, step: int) -> Result:
    return result_at(leader, status, step)[0]


def _is_forked(record: RunRecord) -> bool:
    """Whether to resume it would be an order to replace a result."""
    return bool(record.rivals) or record.published + 1 in record.pledged
