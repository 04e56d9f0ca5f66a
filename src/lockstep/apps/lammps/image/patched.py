"""A file whose library changes its index in any place, and never reads its frames again."""

from pathlib import Path

import numpy as np
from msgspec import Struct

Patch = tuple[int, bytes]
"""A place in a file, and what is there."""

_GAP_BYTES = 16  # Changes that are closer make one patch.


class Patched(Struct):
    frames: list[tuple[int, int]] = []  # Where each starts and ends.
    index: list[Patch] = []  # All the rest, as far as it has been published.

    def take(self, path: Path) -> list[Patch]:
        """What has changed in the published part."""
        patches, start, index = [], 0, []
        with path.open("rb") as file:
            for at, before in self.index:
                file.seek(at)
                if (now := file.read(len(before))) != before:
                    patches += [
                        (at + first, now[first:end]) for first, end in _changes(before, now)
                    ]
            for first, end in [*sorted(self.frames), (path.stat().st_size,) * 2]:
                file.seek(start)
                index += [(start, file.read(first - start))] * (first > start)
                start = end
        self.index = index
        return patches

    def add_frame(self, start: int, end: int) -> None:
        if self.frames and self.frames[-1][1] == start:
            start = self.frames.pop()[0]
        self.frames.append((start, end))

    def restore(self, path: Path) -> None:
        with path.open("r+b") as file:
            for at, data in self.index:
                file.seek(at)
                file.write(data)


def _changes(before: bytes, now: bytes) -> list[tuple[int, int]]:
    places = np.flatnonzero(np.frombuffer(before, np.uint8) != np.frombuffer(now, np.uint8))
    groups = np.split(places, np.flatnonzero(np.diff(places) > _GAP_BYTES) + 1)
    return [(int(each[0]), int(each[-1]) + 1) for each in groups]
