"""Tells whether a run's own processes have filled the node's disk, since then no wait helps."""

import contextlib
import shutil
from pathlib import Path

from lockstep.linux import syscalls
from lockstep.protocol.vault import floor_bytes

_SHARE_MAX = 0.25  # Several nodes may share a disk, and the run may be filling it from each.


class DiskUse:
    """Of one process and all that it starts. Writes to any other file count too."""

    def __init__(self, folder: Path, pid: int) -> None:
        self._folder, self._pid = folder, pid
        self._had_room: tuple[int, int] | None = None  # The bytes free and written at that time.

    def look(self) -> None:
        with contextlib.suppress(OSError):
            total, _, free = shutil.disk_usage(self._folder)
            if free >= floor_bytes(total):
                self._had_room = free, syscalls.written_bytes(self._pid)

    def is_slight(self) -> bool:
        """Whether they are known to have taken little of the last room that the disk had."""
        if self._had_room is None:
            return False
        free, written = self._had_room
        try:
            return 0 <= syscalls.written_bytes(self._pid) - written < _SHARE_MAX * free
        except OSError:
            return False
