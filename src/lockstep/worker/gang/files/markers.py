"""A marker says that a file may lack bytes of a saved step. It holds later ranks back.

Each step's pieces name the markers, since those ranks may be on another node.
"""

import contextlib
import fcntl
import os
import stat
import time
from collections.abc import Iterable, Set
from pathlib import Path

import xxhash

from lockstep.errors import ProgramError
from lockstep.protocol.gang import FINISHING_S

_POLL_S, _SLACK_S = 0.01, 1.0

_UNFINISHED = (
    "{file} may lack output of saved steps. A program that a rank fed through a pipe was writing "
    "it, and did not end in order when the ranks stopped. If its node only hung, resume once that "
    "is back. Otherwise the file may end in half a stream: to go on all the same, move it away, "
    "remove {marker} and resume"
)


class Markers:
    """Those of one launcher. Each is locked for as long as that lives."""

    def __init__(self, run: str, launcher: str, home: Path | None) -> None:
        """They lie in `home`, if all nodes share such a folder."""
        self._run, self._launcher, self._home = run, launcher, home
        self._made: dict[Path, tuple[Path, int]] = {}

    @property
    def files(self) -> Set[Path]:
        return self._made.keys()

    @property
    def listed(self) -> list[tuple[bytes, bytes]]:
        """Each file and its marker, which has only its name if it lies in the home."""
        places = ((file, marker) for file, (marker, _) in sorted(self._made.items()))
        return [(bytes(f), os.fsencode(m.name if self._home else m)) for f, m in places]

    def keep_only(self, files: Set[Path]) -> None:
        for file in self.files - files:
            marker, fd = self._made.pop(file)
            marker.unlink(missing_ok=True)
            os.close(fd)
        for file in files - self.files:
            self._make(file)

    def require_none(self, listed: Iterable[tuple[bytes, bytes]]) -> None:
        """Before ranks go on from a step. The launcher of that step may still be ending."""
        until = time.monotonic() + FINISHING_S + _SLACK_S
        for file, name in sorted(listed):
            marker = Path(self._home or "/", os.fsdecode(name))
            with contextlib.suppress(OSError):  # This run is from a checkpoint of one that goes on.
                if _may_be_held(marker) and marker.read_text() not in ("", self._run):
                    continue
            while _may_be_held(marker) and time.monotonic() < until:
                time.sleep(_POLL_S)
            if marker.exists():
                raise ProgramError(_UNFINISHED.format(file=os.fsdecode(file), marker=marker))

    def _make(self, file: Path) -> None:
        key = xxhash.xxh3_64_hexdigest(self._launcher.encode() + bytes(file))
        for folder in [self._home] if self._home else _folders_around(file):
            marker = folder / f".lockstep-unfinished-{key}"
            with contextlib.suppress(PermissionError, FileNotFoundError):
                self._made[file] = marker, (fd := os.open(marker, os.O_WRONLY | os.O_CREAT, 0o666))
                with contextlib.suppress(OSError):
                    fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    os.write(fd, self._run.encode())
                return


def _folders_around(file: Path) -> list[Path]:
    """This account's on the same file system, outermost first. Ranks may remove inner ones."""
    found = [file.parent]
    with contextlib.suppress(OSError):
        device = file.parent.stat().st_dev
        for folder in file.parents[1:-1]:
            each = folder.stat()
            if (each.st_uid, each.st_dev, each.st_mode & stat.S_ISVTX) != (os.getuid(), device, 0):
                break
            found.insert(0, folder)
    return found


def _may_be_held(marker: Path) -> bool:
    try:
        with marker.open("rb") as file:
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
    except OSError as error:
        return not isinstance(error, FileNotFoundError)
    return False
