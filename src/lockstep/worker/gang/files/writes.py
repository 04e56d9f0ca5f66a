"""Reads the ranks' notes from `preloaded/writes.c`: who opens which file, and what failed."""

import contextlib
import errno
import os
import re
from pathlib import Path

RESTARTS = "files-"
"""Begins the name of each rank's folder for `lockstep_file`."""

_VARIABLE = "LOCKSTEP_WRITES"
_NOTE = re.compile(rb"(\d+) (\d+) (\d+) (/[^\0]*)\0")
_FULL_BYTES = 1 << 20
_NOT_SAVED = "so the step is not saved"


class Writes:
    """For one launcher."""

    def __init__(self, scratch: Path, top: Path, working: Path) -> None:
        """Files below `top` count, and restart files in the node's `scratch`."""
        self._notes, self._scratch, self._top = scratch.with_suffix(".writes"), scratch, top
        self._working, self._was_full = working, False
        self._failure: OSError | None = None
        self.writers: dict[int, int] = {}  # By inode: the last rank to open it in this turn.
        self.shared: set[int] = set()  # The inodes that several have opened.

    def variable(self, rank: int) -> dict[str, str]:
        return {_VARIABLE: f"{rank}\n{self._notes}\n{self._scratch}/{RESTARTS}\n{self._top}/"}

    def glance(self) -> None:
        """A statically linked program notes nothing, so a full disk counts as a failed write."""
        room = os.statvfs(self._top)
        blocks = room.f_bavail if os.geteuid() else room.f_bfree
        self._was_full |= bool(room.f_files) and not room.f_ffree
        self._was_full |= bool(room.f_blocks) and blocks * room.f_frsize < _FULL_BYTES

    def read(self) -> None:
        """While the ranks sleep."""
        notes, taken = b"", self._notes.with_suffix(".taken")
        with contextlib.suppress(FileNotFoundError):
            notes = self._notes.rename(taken).read_bytes()
            taken.unlink()
        if Path(f"{self._notes}.failed").exists():
            text = f"{os.strerror(errno.ENOSPC)} in {self._scratch.parent.parent}, {_NOT_SAVED}"
            self._failure = OSError(errno.ENOSPC, text)
        self.writers, self.shared = {}, set()
        openers: dict[tuple[int, bytes], int] = {}
        for *numbers, path in _NOTE.findall(notes):
            error, rank, inode = map(int, numbers)
            if error:
                name = os.fsdecode(path).removeprefix(f"{self._working}/") or "a file"
                text = f"{os.strerror(error)}, as rank {rank} wrote {name}, {_NOT_SAVED}"
                self._failure = self._failure or OSError(error, text)
            else:
                self.writers[inode] = rank
                if openers.setdefault((inode, path), rank) != rank:
                    self.shared.add(inode)

    def require_success(self, has_files: bool) -> None:
        """Most programs ignore the results of their writes."""
        was_full, self._was_full = self._was_full, False
        if self._failure:
            raise self._failure
        if was_full and has_files:
            text = f"{os.strerror(errno.ENOSPC)} for the ranks' working folder, {_NOT_SAVED}"
            raise OSError(errno.ENOSPC, text)
