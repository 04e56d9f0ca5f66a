"""What a launcher needs to keep its ranks for another launch. See journal/lasting-ranks.md."""

import contextlib
import os
import resource
import time
from collections.abc import Iterable
from pathlib import Path

from lockstep.folders import remove_tree
from lockstep.worker.gang import proc

_PATIENCE_S = 1.0


class Dismissed(BaseException):
    """Ends the launcher, with its ranks."""


class Unfit(BaseException):
    """A thread or a process of the last `main` is still there, so the launch needs new ranks."""


class Deadline:
    """For ranks to leave a step. Time in which they wait for a CPU does not count."""

    def __init__(self, pids: Iterable[int]) -> None:
        self._delays_s = {pid: proc.schedule_times(pid)[1] for pid in pids}
        self._at = time.monotonic() + _PATIENCE_S

    def has_passed(self) -> bool:
        late_s = time.monotonic() - self._at
        delays_s = (proc.schedule_times(pid)[1] - then for pid, then in self._delays_s.items())
        return late_s > 0 and all(late_s > each for each in delays_s)


def has_room_for_two() -> bool:
    """A program may map its new arrays before the old ones have gone."""
    return resource.getrlimit(resource.RLIMIT_AS)[0] == resource.RLIM_INFINITY


def empty(folder: Path) -> None:
    """Also frees the memory of the files that are still mapped."""
    for path in folder.rglob("*"):
        with contextlib.suppress(OSError):
            if not path.is_symlink() and path.stat().st_nlink == 1:
                os.truncate(path, 0)
    for path in folder.iterdir():
        if path.is_dir() and not path.is_symlink():
            remove_tree(path)
        else:
            path.unlink()
