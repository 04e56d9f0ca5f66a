"""The node's shared memory: one sparse memfd, handed out in extents that free themselves."""

import bisect
import mmap
import os
from collections import Counter

from lockstep.protocol.arena import ARENA_BYTES, aligned
from lockstep.protocol.graph import Hold


def sparse_memory(name: str, nbytes: int) -> int:
    """A descriptor of memory to share. It has no path, so no exit can leave it behind."""
    fd = os.memfd_create(name)
    os.ftruncate(fd, nbytes)
    return fd


class Extent(Hold, dict=True):
    """A run of the arena. It is free again when the last blob in it is gone."""

    def place(self, arena: "Arena", offset: int, nbytes: int, owner: str) -> "Extent":
        """These are no fields, so that they never travel."""
        self._arena = arena
        self.offset = offset
        self.nbytes = nbytes
        self.owner = owner
        return self

    def __del__(self) -> None:
        # Only a note: this can run in the middle of `allocate`.
        self._arena.dropped.append((self.offset, self.nbytes, self.owner))


class Arena:
    """Takes the lowest gap that fits, so pages are reused: 30 times faster than fresh ones."""

    def __init__(self) -> None:
        self.fd = sparse_memory("lockstep-arena", ARENA_BYTES)
        self._map = mmap.mmap(self.fd, ARENA_BYTES)
        self.memory = memoryview(self._map)
        self.dropped: list[tuple[int, int, str]] = []
        self._gaps = [(0, ARENA_BYTES)]  # Start and end, in order.
        self._used: Counter[str] = Counter()
        self._peak = 0

    def allocate(self, nbytes: int, owner: str = "") -> Extent:
        self._collect()
        nbytes = aligned(max(nbytes, 1))
        for index, (start, end) in enumerate(self._gaps):
            if end - start >= nbytes:
                self._gaps[index : index + 1] = [(start + nbytes, end)] * (end > start + nbytes)
                self._used[owner] += nbytes
                self._peak = max(self._peak, start + nbytes)
                return Extent().place(self, start, nbytes, owner)
        raise MemoryError(f"the arena has no room for {nbytes:,} bytes")

    def used(self) -> Counter[str]:
        """Bytes in use, by owner."""
        self._collect()
        return self._used

    def trim(self) -> None:
        """Returns the pages of every gap to the system."""
        self._collect()
        for start, end in self._gaps:
            first = -(-start // mmap.PAGESIZE) * mmap.PAGESIZE
            last = min(end, self._peak + mmap.PAGESIZE) // mmap.PAGESIZE * mmap.PAGESIZE
            if first < last:
                self._map.madvise(mmap.MADV_REMOVE, first, last - first)

    def close(self) -> None:
        """The memory goes when the last array in it does."""
        os.close(self.fd)

    def _collect(self) -> None:
        gaps = self._gaps
        while self.dropped:
            start, nbytes, owner = self.dropped.pop()
            self._used[owner] -= nbytes
            if not self._used[owner]:
                del self._used[owner]
            end = start + nbytes
            index = bisect.bisect(gaps, (start, 0))
            if index < len(gaps) and gaps[index][0] == end:
                end = gaps.pop(index)[1]
            if index and gaps[index - 1][1] == start:
                gaps[index - 1] = (gaps[index - 1][0], end)
            else:
                gaps.insert(index, (start, end))
