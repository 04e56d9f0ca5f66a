"""Each attempt of a job's run, noted in the shared state folder by the control hosts themselves.

The job's own process dies with its first host, and the other hosts may go on for long. Without
these notes, the next job could not tell that the disks of the hosts that fell out are behind.
No attempt begins without a leader, so its host is there to note it.

    STATE/attempts/RUN.ATTEMPT    an empty file
"""

import threading
import time
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from lockstep import durable
from lockstep.client import access
from lockstep.client.leader import Leader
from lockstep.cluster.admin import ACCESS_FILE
from lockstep.errors import LockstepError
from lockstep.protocol.record import Phase

_FOLDER = "attempts"
_RETRY_S = 0.2


def keep_noting(state: Path) -> None:
    """In the background, for as long as this process lives."""

    def attend() -> None:
        while True:
            with suppress(LockstepError, OSError):
                _follow(Leader(access.find(state / ACCESS_FILE)), state / _FOLDER)
            time.sleep(_RETRY_S)

    threading.Thread(target=attend, daemon=True).start()


def last(states: Iterable[Path], run: str) -> int:
    notes = (path for state in states for path in (state / _FOLDER).glob(f"{run}.*"))
    return max((int(path.suffix[1:]) for path in notes if path.suffix[1:].isdigit()), default=0)


def _follow(leader: Leader, folder: Path) -> None:
    """Until the leader changes. A job's cluster has one run, once its upload has ended."""
    runs = [
        each.record for each in leader.survey().runs if each.record.phase is not Phase.UPLOADING
    ]
    noted = 0
    for status in leader.watch(runs[-1].id) if runs else ():
        if (record := status.record).phase is Phase.RUNNING and record.attempt != noted:
            folder.mkdir(exist_ok=True)
            (folder / f"{record.id}.{record.attempt}").touch()
            for each in (folder, folder.parent):
                durable.sync(each)
            noted = record.attempt
