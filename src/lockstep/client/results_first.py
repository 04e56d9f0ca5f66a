"""Completes an output folder before a checkpoint appears, since people then delete the run.

Whether this process writes the folder or a follower does, the user is told the same.
"""

import functools
import logging
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import msgspec

from lockstep import durable
from lockstep.client.feed import TICK_S
from lockstep.client.kept import has_ended
from lockstep.client.leader import PATIENCE_S, warn_of_wait
from lockstep.client.verdicts import Incomplete, require_whole
from lockstep.errors import LockstepError
from lockstep.output import due, folder, lacking, pending, snapshots
from lockstep.output.lacking import Cause, Lack
from lockstep.output.ownership import InUse
from lockstep.protocol.client import RunStatus
from lockstep.protocol.record import RunRecord

log = logging.getLogger(__name__)

_CLAIM_S = 5.0  # For a follower that has just opened its folder to put the run's name in it.


def complete(
    out: Path, fetch: Callable[[Path], object], ask: Callable[[], RunStatus], step: int
) -> None:
    """Returns once the folder has all that can be had up to `step`, and warns of the rest."""
    began, warn = time.monotonic(), functools.cache(warn_of_wait)
    try:
        while True:
            with suppress(InUse):
                fetch(out)
                return
            status, waited_s = ask(), time.monotonic() - began
            if not (awaited := _awaited(out, status, step, waited_s)):
                break
            if waited_s > PATIENCE_S:
                warn(f"another Lockstep process holds {out}, and has yet to write {awaited}")
            time.sleep(TICK_S)
        with suppress(FileNotFoundError):  # The follower may not have done so yet.
            durable.sync(out / folder.RESULTS)
        require_whole(out, status.record.first_result, lacks_through(out, step))
    except Incomplete as error:  # That is all the more reason to save the run's state.
        log.warning("%s", error)


def lacks_through(out: Path, step: int) -> list[Lack]:
    """Those that a checkpoint of `step` does not make up for. It has the state of a stop."""
    if (provenance := folder.read_provenance(out)) is None:
        return []
    owed = msgspec.structs.replace(due.read(out, provenance), snapshot=None)
    lacks = lacking.of(out, owed, with_made=not pending.is_attended(out))
    return [each for each in lacks if each.steps.start <= step or each.cause is Cause.LOST]


def _awaited(out: Path, status: RunStatus, step: int, waited_s: float) -> str:
    """What a follower has yet to write. It raises where a fetch would."""
    owner, record = folder.read_provenance(out), status.record
    if not owner or owner.run != record.id:
        if waited_s <= _CLAIM_S:
            return "the run's name"
        whose = f", with the results of run {owner.run}" if owner else ""
        raise InUse(f"another Lockstep process is writing to {out}{whose}: choose another folder")
    if status.incomplete:
        if waited_s <= PATIENCE_S:
            return "the last results"
        raise LockstepError(status.incomplete)
    if step >= owner.first_step and not _has_result(out, record, step):
        return f"step {step}"
    for kept in pending.steps(out):
        if record.first_result <= kept <= step:
            return f"the snapshot of step {kept}"
    if has_ended(record) and record.spec.keep_last:
        return "" if snapshots.path_of(out, record.saved).exists() else "the last snapshot"
    return ""


def _has_result(out: Path, record: RunRecord, step: int) -> bool:
    """Not if the follower has yet to move aside one that was replaced."""
    if folder.last_step(out) < step:
        return False
    if step != record.published or not (seal := folder.line_of(out, step, folder.SEALS)):
        return True
    return msgspec.json.decode(seal, type=folder.Seal).hash == record.chain.hex()
