"""In a local run, keeps the files that steps have replaced or removed, while they may be undone."""

import contextlib
import hashlib
import os
import shutil
from pathlib import Path

Stamp = tuple[int, int]
"""A file's size and time."""

_STEPS_KEPT = 8  # More than can be unsaved.


class Overwritten:
    def __init__(self, folder: Path, rank: int, step: int) -> None:
        self._folder, self._rank, self._step = folder, rank, step
        self._seen = set[str]()

    def keep(self, name: str, path: Path) -> None:
        """As it is before the present step first replaces it."""
        if name in self._seen or not path.is_file():
            return
        self._seen.add(name)
        (folder := self._folder / str(self._step)).mkdir(parents=True, exist_ok=True)
        draft = shutil.copy2(path, folder / f"draft-{self._rank}")
        Path(draft).replace(folder / f"{_digest(name)}-{self._rank}")

    def end_step(self) -> None:
        shutil.rmtree(self._folder / str(self._step - _STEPS_KEPT), ignore_errors=True)
        self._step, self._seen = self._step + 1, set()

    def earlier(self, name: str, stamp: Stamp | None) -> Path | None:
        """The copy that has that stamp, or else the first that an unsaved step has made."""
        steps = range(self._step, self._step + _STEPS_KEPT)
        found = [e for at in steps for e in sorted(self._folder.glob(f"{at}/{_digest(name)}-*"))]
        return min(found, key=lambda each: stamp_of(each) != stamp, default=None)


def stamp_of(path: Path) -> Stamp | None:
    with contextlib.suppress(OSError):
        return (found := path.stat()).st_size, found.st_mtime_ns
    return None


def _digest(name: str) -> str:
    return hashlib.sha256(os.fsencode(name)).hexdigest()[:32]
