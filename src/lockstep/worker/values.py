"""Lays Python values out in an arena, and reads them back without copying their arrays.

Blocks are write-once, whatever a task does (journal/write-once.md). Inputs lie in a mapping that
the processor refuses to write to. An array that outlives its task gets pages of its own.
"""

import gc
import os
import weakref
from collections.abc import Sequence
from typing import Any

import numpy as np
import xxhash
from numpy._core import _multiarray_umath  # type: ignore[attr-defined]
from numpy.typing import DTypeLike, NDArray

from lockstep.board import Values, WorkerHandle
from lockstep.errors import ProgramError
from lockstep.protocol.arena import Source, aligned
from lockstep.protocol.graph import Blob
from lockstep.worker import encoding, padding

# Each array that is kept takes one of the 65,530 mappings that Linux allows a process. A worker
# whose tasks often keep some therefore copies small ones beforehand.
_KEEPS_MAX = 200
_COPIED_BYTES = 4 << 20

_heaps: "weakref.WeakSet[Heap]" = weakref.WeakSet()


class Heap(Values):
    """A process's view of one arena. It serves one task at a time, from `begin` to `end`."""

    decode = staticmethod(encoding.read)
    parse = staticmethod(encoding.parse_array_form)

    def __init__(self, source: Source) -> None:
        super().__init__(source.arena, _multiarray_umath._ARRAY_API)
        self._keeps = 0
        _heaps.add(self)

    def begin(self, seat: WorkerHandle) -> None:
        self.seat = seat

    def end(self) -> None:
        """Must come before anyone else gets the task's outputs, or the memory of its inputs."""
        self.seat = None  # A task's threads may call `empty`, even after its end.
        overrun, inputs, outputs = self.arrays.overrun(), self.inputs, self.arrays
        if inputs.lent or outputs.lent:
            gc.collect(1)  # Mostly it is only garbage that still refers to them.
            self._keeps += inputs.lent or outputs.lent
            self.copied_below = _COPIED_BYTES * (self._keeps > _KEEPS_MAX)
        outputs.take_back()
        if inputs.take_back():
            raise ProgramError(
                "it wrote to an array that it was given, as np.add.at or compiled code can. "
                "Those arrays are read-only: change a copy."
            )
        if overrun is not None:
            raise ProgramError(
                f"it wrote past the end of an array of shape {overrun} from lockstep.empty, "
                "or before its start, as compiled code can. Check its indices: Numba does so "
                "with NUMBA_BOUNDSCHECK=1."
            )

    def empty(self, shape: int | Sequence[int], dtype: DTypeLike) -> NDArray[Any]:
        kind = np.dtype(dtype)
        if type(shape) is int:
            sizes: tuple[int, ...] = (shape,)
        else:
            sizes = (*map(int, shape if isinstance(shape, tuple) else np.atleast_1d(shape)),)
        if kind.hasobject or (sizes and min(sizes) < 0):
            raise ProgramError(f"shared memory cannot hold an array of {kind} with shape {shape}")
        array: NDArray[Any] | None = self.shared_array(sizes, kind)
        return np.empty(sizes, kind) if array is None else array

    def encode(self, value: Any) -> tuple[bytes, int, int, Any]:
        """Its form, rows and size, and a contiguous array or else a list of buffers."""
        form, plain = encoding.array_form(value)
        if form is not None:
            return form, len(value), value.nbytes, value if plain else self._plain_copy(value)
        form, parts = encoding.parts_of(value)
        sizes = [part.nbytes for part in parts]
        return form, -1, sum(map(aligned, sizes[:-1])) + sum(sizes[-1:]), parts

    def checksum(self, blob: Blob) -> bytes:
        return xxhash.xxh3_128_digest(self.inputs.span(blob.offset, blob.nbytes))

    def _plain_copy(self, array: NDArray[Any]) -> NDArray[Any]:
        copy = self.empty(array.shape, array.dtype)
        copy[...] = array
        padding.clear(copy)
        return copy


def _leave_to_parent() -> None:
    """A process that a task forks may outlive that task, so it writes to no block."""
    for heap in _heaps:
        heap.seat = None
        heap.arrays.forbid_writing()


os.register_at_fork(after_in_child=_leave_to_parent)
