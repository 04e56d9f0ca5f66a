"""Lays Python values out in an arena, and reads them back without copying their arrays.

Blocks are write-once, whatever a task does (journal/write-once.md). Inputs lie in a mapping that
the processor refuses to write to. An array that outlives its task gets pages of its own.
"""

import gc
import math
import os
import threading
import weakref
from collections.abc import Iterable, Sequence
from typing import Any

import numpy as np
import xxhash
from numpy.typing import DTypeLike, NDArray

from lockstep.board import Window, WorkerHandle
from lockstep.errors import ProgramError
from lockstep.protocol.arena import ALIGNMENT, Source, aligned
from lockstep.protocol.graph import Blob
from lockstep.worker import encoding, padding

# Each array that is kept takes one of the 65,530 mappings that Linux allows a process. A worker
# whose tasks often keep some therefore copies small ones beforehand.
_KEEPS_MAX = 200
_COPIED_BYTES = 4 << 20

_CANARY = xxhash.xxh3_128_digest(b"canary") * 256
"""Up to a row of it lies behind each `empty` array, where compiled code may write by mistake."""

_heaps: "weakref.WeakSet[Heap]" = weakref.WeakSet()


class Heap:
    """A process's view of one arena. It serves one task at a time, from `begin` to `end`."""

    def __init__(self, source: Source) -> None:
        self._inputs = Window(source.arena, writable=False)
        self._outputs = Window(source.arena, writable=True)
        self._seat: WorkerHandle | None = None
        self._keeps = 0
        self._canaries: list[tuple[int, int, list[int]]] = []  # Offset, length, and array's shape.
        self._turn = threading.Lock()  # A task's threads may call `empty`, even after its end.
        _heaps.add(self)

    def begin(self, seat: WorkerHandle) -> None:
        self._seat = seat

    def end(self) -> None:
        """Must come before anyone else gets the task's outputs, or the memory of its inputs."""
        with self._turn:
            self._seat = None
            canaries, self._canaries = self._canaries, []
        span = self._outputs.span
        overrun = [shape for at, n, shape in canaries if bytes(span(at, n)) != _CANARY[:n]]
        if self._inputs.lent or self._outputs.lent:
            gc.collect(1)  # Mostly it is only garbage that still refers to them.
            self._keeps += self._inputs.lent or self._outputs.lent
        self._outputs.take_back()
        if self._inputs.take_back():
            raise ProgramError(
                "it wrote to an array that it was given, as np.add.at or compiled code can. "
                "Those arrays are read-only: change a copy."
            )
        if overrun:
            raise ProgramError(
                f"it wrote past the end of an array of shape {tuple(overrun[0])} from "
                "lockstep.empty, as compiled code can. Check its indices: Numba does so "
                "with NUMBA_BOUNDSCHECK=1."
            )

    def empty(self, shape: int | Sequence[int], dtype: DTypeLike) -> NDArray[Any]:
        kind = np.dtype(dtype)
        sizes = [*map(int, shape if isinstance(shape, tuple) else np.atleast_1d(shape))]
        if kind.hasobject or min(sizes, default=0) < 0:
            raise ProgramError(f"shared memory cannot hold an array of {kind} with shape {shape}")
        nbytes = math.prod(sizes) * kind.itemsize
        with self._turn:
            if self._seat is None or (self._keeps > _KEEPS_MAX and nbytes < _COPIED_BYTES):
                return np.empty(sizes, kind)
            guard = min(max(ALIGNMENT, math.prod(sizes[1:]) * kind.itemsize), len(_CANARY))
            [offset] = self._seat.allocate([nbytes + guard])
            memoryview(self._outputs.span(offset + nbytes, guard))[:] = _CANARY[:guard]
            self._canaries.append((offset + nbytes, guard, sizes))
            return np.ndarray(sizes, kind, self._outputs.fresh(offset, nbytes))

    def read(self, blob: Blob) -> Any:
        return self.read_all([blob])[0]

    def read_all(self, blobs: Iterable[Blob]) -> list[Any]:
        read, span = encoding.read, self._copied if self._keeps > _KEEPS_MAX else self._inputs.span
        return [read(blob.form, blob.rows, span(blob.offset, blob.nbytes)) for blob in blobs]

    def write(self, values: Iterable[Any]) -> list[Blob]:
        blobs, contents = [], list[list[Any]]()
        for value in values:
            form, plain = encoding.array_form(value)
            if form is None:
                form, parts = encoding.parts_of(value)
                sizes = [part.nbytes for part in parts]
                blobs.append(Blob(form, -1, 0, sum(map(aligned, sizes[:-1])) + sum(sizes[-1:])))
                contents.append(parts)
            else:
                blobs.append(Blob(form, len(value), 0, value.nbytes))
                contents.append([value if plain else self._plain_copy(value)])
        with self._turn:
            assert self._seat is not None
            self._seat.store(self._outputs, blobs, contents)
        return blobs

    def add_checksum(self, blob: Blob) -> None:
        blob.digest = xxhash.xxh3_128_digest(self._inputs.span(blob.offset, blob.nbytes))

    def _copied(self, offset: int, nbytes: int) -> Any:
        span: Any = self._inputs.span(offset, nbytes)
        return bytes(span) if nbytes < _COPIED_BYTES else span

    def _plain_copy(self, array: NDArray[Any]) -> NDArray[Any]:
        copy = self.empty(array.shape, array.dtype)
        copy[...] = array
        padding.clear(copy)
        return copy


def _leave_to_parent() -> None:
    """A process that a task forks may outlive that task, so it writes to no block."""
    for heap in _heaps:
        heap._seat, heap._turn = None, threading.Lock()
        heap._outputs.forbid_writing()


os.register_at_fork(after_in_child=_leave_to_parent)
