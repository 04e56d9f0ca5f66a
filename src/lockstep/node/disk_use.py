"""Tells whether a run's own processes have filled the node's disk, since then no wait helps."""

import contextlib
import shutil
from collections import deque
from pathlib import Path

from lockstep.linux import syscalls
from lockstep.protocol.vault import floor_bytes

_SHARE_MAX = 0.25  # Several nodes may share a disk, and the run may be filling it from each.


class DiskUse:
    """Of one process and all that it starts. Writes to any other file count too."""

    def __init__(self, folder: Path, pid: int) -> None:
        self._folder, self._pid = folder, pid
        # The bytes free and written. The last look may have come while the run filled the disk.
        self._had_room = deque[tuple[int, int]](maxlen=2)

    def look(self) -> None:
        with contextlib.suppress(OSError):
            written = syscalls.written_bytes(self._pid)
            total, _, free = shutil.disk_usage(self._folder)
            if free >= floor_bytes(total):
                self._had_room.append((free, written))

    def is_slight(self) -> bool:
        """Whether they are known to have taken little of the last room that the disk had."""
        try:
            looks, now = [*self._had_room], syscalls.written_bytes(self._pid)
        except OSError:
            return False
        return bool(looks) and all(0 <= now - then < _SHARE_MAX * free for free, then in looks)
