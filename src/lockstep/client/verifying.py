"""Verifies an output folder, and asks its cluster whether the run has stopped with more."""

import logging
import os
from contextlib import suppress
from pathlib import Path

from lockstep.client import access
from lockstep.client.access import Access
from lockstep.client.leader import Leader, Unreachable
from lockstep.errors import LockstepError
from lockstep.output import due, folder, ownership
from lockstep.output import verify as offline
from lockstep.output.file_errors import own_errors
from lockstep.output.verify import Verdict
from lockstep.protocol.client import Inspect
from lockstep.protocol.record import Phase, RunRecord

log = logging.getLogger(__name__)

_FIRST_TRY_S = 0.5  # Most folders outlast their clusters.


@own_errors()
def verify(path: str | os.PathLike[str]) -> Verdict:
    """Checks an output folder for damage, and for whatever it lacks. It changes nothing.

    A run that stopped early is sound if the folder has all that it published and kept.
    """
    return offline.verify(Path(path), _news(Path(path)))


def _news(out: Path) -> due.Due | None:
    """What the folder is to get, if its run has stopped since a writer last heard of it."""
    provenance, access_file = folder.read_provenance(out), folder.read_access(out)
    if not (provenance and access_file) or ownership.cluster_of(out):
        return None
    with suppress(LockstepError, OSError):
        record = _inspect(access.find(access_file), provenance.run)
        known = due.read(out, provenance)
        is_news = record.phase.stopped and known.steps != record.published + 1
        if is_news and record.phase is not Phase.DELETED:
            return known.hearing(record, with_stop=True)
    return None


def _inspect(cluster: Access, run: str) -> RunRecord:
    """Unless the cluster is down, it waits for as long as `delete` would."""
    try:
        return Leader(cluster, _FIRST_TRY_S).ask(Inspect(run)).record
    except Unreachable as error:
        if error.is_down:
            raise
    try:
        return Leader(cluster).ask(Inspect(run)).record
    except Unreachable as error:
        log.warning("Run %s may have more than the folder knows of: %s", run, error)
        raise
