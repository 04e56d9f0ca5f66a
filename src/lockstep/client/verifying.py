"""Verifies an output folder, and asks its cluster whether the run has stopped with more."""

import os
from contextlib import suppress
from pathlib import Path

from lockstep.client import access
from lockstep.client.leader import Leader
from lockstep.errors import LockstepError
from lockstep.output import due, folder, ownership
from lockstep.output import verify as offline
from lockstep.output.file_errors import own_errors
from lockstep.output.verify import Verdict
from lockstep.protocol.client import Inspect
from lockstep.protocol.record import Phase

_PATIENCE_S = 1.0  # Most folders outlast their clusters.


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
        record = Leader(access.find(access_file), _PATIENCE_S).ask(Inspect(provenance.run)).record
        known = due.read(out, provenance)
        is_news = record.phase.stopped and known.steps != record.published + 1
        if is_news and record.phase is not Phase.DELETED:
            return known.hearing(record, with_stop=True)
    return None
