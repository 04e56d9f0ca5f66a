"""Regroups more records than fit in memory, through a scratch file that processes share."""

import os
import tempfile
import weakref
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

import lockstep

Records = NDArray[Any]
Run = NDArray[np.int64]
"""Where each group begins among the records that one process wrote, and where the last ends."""


class Scratch:
    """A file without a name, so nothing is left of it however the process ends."""

    def __init__(self) -> None:
        with tempfile.TemporaryFile() as file:
            self.descriptor = os.dup(file.fileno())
        self.close = weakref.finalize(self, os.close, self.descriptor)
        self._size = 0

    def append(self, data: bytes) -> int:
        offset, self._size = self._size, self._size + len(data)
        write_at(self.descriptor, data, offset)
        return offset

    def read(self, offset: int, nbytes: int) -> bytes:
        return os.pread(self.descriptor, nbytes, offset)


class Shuffle(Scratch):
    def __init__(self, dtype: np.dtype[Any], groups: int) -> None:
        super().__init__()
        self.dtype, self.groups = dtype, groups

    def scatter(self, records: Records, groups: NDArray[Any], first: int) -> Run:
        """Writes records from the place `first` on, sorted by their groups."""
        order = np.argsort(groups.astype(np.min_scalar_type(self.groups)), kind="stable")
        write_at(self.descriptor, records.take(order), first * self.dtype.itemsize)
        return first + places(np.bincount(groups, minlength=self.groups))

    def gather(self, runs: Sequence[Run], group: int) -> Records:
        """A group's records, in the order of the runs."""
        return read_ranges(self.descriptor, self.dtype, [run[group : group + 2] for run in runs])


def places(counts: Any) -> Run:
    """Where each of some consecutive parts begins, and where the last one ends."""
    return np.concatenate([[0], np.cumsum(counts)]).astype(np.int64)


def group_places(runs: Sequence[Run]) -> Run:
    return places(sum(np.diff(run) for run in runs))


def read_ranges(descriptor: int, dtype: np.dtype[Any], ranges: Any) -> Records:
    spans = np.reshape(ranges, (-1, 2)) * dtype.itemsize
    data = np.empty(int(np.diff(spans).sum()), np.uint8)
    rest = data.data
    for start, end in spans.tolist():
        while start < end:
            if not (done := os.preadv(descriptor, [rest[: end - start]], start)):
                raise lockstep.ProgramError("the file of the input's atoms is cut off")
            start, rest = start + done, rest[done:]
    return data.view(dtype)


def write_at(descriptor: int, data: bytes | Records, offset: int) -> None:
    rest = memoryview(data) if isinstance(data, bytes) else data.view(np.uint8).data
    try:
        while len(rest):
            done = os.pwrite(descriptor, rest, offset)
            offset, rest = offset + done, rest[done:]
    except OSError as error:
        raise lockstep.ProgramError(
            f"cannot write a scratch file in {tempfile.gettempdir()} ({error.strerror}); "
            "set TMPDIR to a folder with room for twice the input's text"
        ) from None
