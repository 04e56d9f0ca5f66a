"""Keeps an output folder true when its run has given up results, or has had two histories."""

import logging

from lockstep import durable
from lockstep.client import folder
from lockstep.client.output import Output
from lockstep.protocol.record import RunRecord

log = logging.getLogger(__name__)


def reconcile(output: Output, record: RunRecord) -> None:
    """Call it before a folder takes more results of its run."""
    for step, old in record.replaced:
        if output.hash_at(step) == old:
            log.warning("%s", output.move_aside(step))
    note_fork(output, record)


def note_fork(output: Output, record: RunRecord, extended: bool = False) -> None:
    """Makes `verify` fail, until the run's user has chosen the history that the folder holds.

    `extended` says that the run's results have just been seen to follow from the folder's.
    """
    path = output.path / folder.FORKED
    if record.rivals:
        durable.replace_file(path, record.error.partition("\n")[0].encode())
    elif path.exists() and (extended or output.hash_at(record.published) == record.chain):
        path.unlink()
