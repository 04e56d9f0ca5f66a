"""Keeps an output folder true when its run has given up results, or has had two histories."""

import logging
from collections.abc import Callable

from lockstep import durable
from lockstep.errors import LockstepError
from lockstep.output import folder
from lockstep.output.output import Output
from lockstep.protocol.identity import changed_names
from lockstep.protocol.record import RunRecord
from lockstep.protocol.result import UNKNOWN_HASH

log = logging.getLogger(__name__)


HashAt = Callable[[int], bytes]
"""Gets the hash of one of the run's results, or of the one that it went on from."""


def reconcile(output: Output, record: RunRecord, hash_at: HashAt) -> None:
    """Call it before a folder takes more results of its run."""
    for step, old in record.replaced:
        first = step
        if old == UNKNOWN_HASH and output.last and output.last.step >= step:
            shared = min(output.last.step, record.published)
            if shared >= step and output.hash_at(shared) == hash_at(shared):
                first = shared + 1
        elif output.hash_at(step) != old:
            continue
        if output.last and output.last.step >= first:
            log.warning("%s", output.move_aside(first))
    note_fork(output, record)


def require_same(output: Output, record: RunRecord, hash_at: HashAt, is_cut: bool = False) -> None:
    """Refuses a folder with steps that are not the run's, before anything in it is changed.

    A folder that `is_cut` back to before its own run began needs the earlier run's results again.
    """
    before, last, first = output.provenance, output.last, record.first_result
    if before is None or last is None:
        return
    advice = "choose another folder"
    if before.run == record.id:  # Later results are checked as they come.
        if output.hash_at(record.published) in (None, record.chain):
            return
    elif is_cut or (first and not changed_names(before.identity, record.spec.identity, first)):
        if last.step < first - 1:
            return  # They share no step, and the caller says what the folder lacks.
        if last.step <= record.published and hash_at(last.step).hex() == last.hash:
            return
        if last.step >= first:
            advice += f", or remove the lines of {folder.RESULTS} from step {first} on"
    whose = "another history" if before.run == record.id else f"run {before.run}"
    raise LockstepError(f"{output.path} holds the results of {whose}, not of {record.id}: {advice}")


def note_fork(output: Output, record: RunRecord, extended: bool = False) -> None:
    """Makes `verify` fail, until the run's user has chosen the history that the folder holds.

    `extended` says that the run's results have just been seen to follow from the folder's.
    """
    output.require_in_place()
    path = output.path / folder.FORKED
    if record.rivals:
        durable.replace_file(path, record.error.partition("\n")[0].encode())
    elif path.exists() and (extended or output.hash_at(record.published) == record.chain):
        path.unlink()
