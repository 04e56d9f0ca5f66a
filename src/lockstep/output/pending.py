"""Kept snapshots that are yet to follow their steps' lines. An empty file stands for each.

It is durable before the line, and goes once the snapshot, or a note of its loss, is durable.
"""

import fcntl
import re
import time
from collections.abc import Collection
from pathlib import Path

from lockstep import durable
from lockstep.locks import flock, open_lock
from lockstep.output import folder, linked_files

LOCK = f"{folder.HIDDEN}/fetching"
_NAME = re.compile(r"step-(\d+)\.pending")
_LOOK_EVERY_S = 0.02


def path_of(out: Path, step: int) -> Path:
    return out / folder.SNAPSHOTS / f"step-{step:06d}.pending"


def steps(out: Path) -> list[int]:
    names = (_NAME.fullmatch(each.name) for each in (out / folder.SNAPSHOTS).glob("*.pending"))
    return sorted(int(name[1]) for name in names if name)


def reason(step: int) -> str:
    return f"the kept snapshot of step {step} has yet to be fetched"


def note(out: Path, due: Collection[int]) -> None:
    if not due:
        return
    linked_files.require_own(place := out / folder.SNAPSHOTS)
    if not place.exists():
        place.mkdir(exist_ok=True)
        durable.sync(out)
    for step in due:
        path_of(out, step).touch()
    durable.sync(place)


class Presence:
    """Shows readers that the holder of the folder's own lock is adding to it."""

    def __init__(self, out: Path) -> None:
        self._file = open_lock(out / LOCK)
        self.close = self._file.close
        flock(self._file.fileno(), fcntl.LOCK_EX, out)


def wait_for(out: Path, step: int) -> None:
    """Until it is no longer pending, or nothing fetches it."""
    while path_of(out, step).exists() and is_attended(out):
        time.sleep(_LOOK_EVERY_S)


def is_attended(out: Path) -> bool:
    try:
        with (out / LOCK).open("rb") as file:
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
    except OSError as error:
        return isinstance(error, BlockingIOError)
    return False
