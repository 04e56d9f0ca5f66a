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

from lockstep.board import Seat, Window
from lockstep.errors import ProgramError
from lockstep.protocol.arena import Source, aligned
from lockstep.protocol.graph import Blob
from lockstep.worker import forms, padding

_heaps: "weakref.WeakSet[Heap]" = weakref.WeakSet()


class Heap:
    """A process's view of one arena. It serves one task at a time, from `begin` to `end`."""

    def __init__(self, source: Source) -> None:
        self._inputs = Window(source.arena, writable=False)
        self._outputs = Window(source.arena, writable=True)
        self._seat: Seat | None = None
        self._made: dict[int, tuple[NDArray[Any], int]] = {}
        self._turn = threading.Lock()  # A task's threads may call `empty`, even after its end.
        _heaps.add(self)

    def begin(self, seat: Seat) -> None:
        self._seat = seat

    def end(self) -> None:
        """Must come before anyone else gets the task's outputs, or the memory of its inputs."""
        with self._turn:
            self._seat = None
            self._made.clear()
        if self._inputs.lent or self._outputs.lent:
            gc.collect(1)  # Mostly it is only garbage that still refers to them.
        self._outputs.take_back()
        if self._inputs.take_back():
            raise ProgramError(
                "it wrote to an array that it was given, as np.add.at or compiled code can. "
                "Those arrays are read-only: change a copy."
            )

    def empty(self, shape: int | Sequence[int], dtype: DTypeLike) -> NDArray[Any]:
        kind = np.dtype(dtype)
        sizes = [*map(int, shape if isinstance(shape, tuple) else np.atleast_1d(shape))]
        if kind.hasobject or min(sizes, default=0) < 0:
            raise ProgramError(f"shared memory cannot hold an array of {kind} with shape {shape}")
        nbytes = math.prod(sizes) * kind.itemsize
        with self._turn:
            if self._seat is None:
                return np.empty(sizes, kind)
            [offset] = self._seat.allocate([nbytes])
            array: NDArray[Any] = np.ndarray(sizes, kind, self._outputs.fresh(offset, nbytes))
            self._made[id(array)] = (array, offset)
        return array

    def read(self, blob: Blob) -> Any:
        return forms.read(blob.form, blob.rows, self._inputs.span(blob.offset, blob.nbytes))

    def write(self, values: Iterable[Any]) -> list[Blob]:
        blobs, copies = [], list[tuple[Blob, Any]]()
        for value in values:
            if (form := forms.array_form(value)) is None:
                form, parts = forms.parts_of(value)
                sizes = [part.nbytes for part in parts]
                blob = Blob(form, -1, 0, sum(map(aligned, sizes[:-1])) + sum(sizes[-1:]))
                copies.append((blob, parts))
            elif (offset := self._in_place(value)) is not None:
                blob = Blob(form, len(value), offset, value.nbytes)
            else:
                blob = Blob(form, len(value), 0, value.nbytes)
                copies.append((blob, value))
            blobs.append(blob)
        assert self._seat is not None
        offsets = self._seat.allocate([blob.nbytes for blob, _ in copies]) if copies else []
        for (blob, content), blob.offset in zip(copies, offsets, strict=True):
            if blob.nbytes:
                room = self._outputs.fresh(blob.offset, blob.nbytes)
                (_copy_array if blob.rows >= 0 else _copy_parts)(content, room)
        return blobs

    def add_checksum(self, blob: Blob) -> None:
        blob.digest = xxhash.xxh3_128_digest(self._inputs.span(blob.offset, blob.nbytes))

    def _in_place(self, array: NDArray[Any]) -> int | None:
        """The offset of an array from `empty`, or of its leading rows."""
        made = self._made.get(id(array)) or self._made.get(id(array.base))
        if made is None or not (array.nbytes and array.flags.c_contiguous):
            return None
        if array is not made[0] and array.ctypes.data != made[0].ctypes.data:
            return None
        if padding.unused_bytes(array.dtype) is not None:
            if array.dtype != made[0].dtype or not array.flags.writeable:
                return None  # What this view skips may be another output's fields.
            padding.clear(array)
        return made[1]


def _copy_array(array: NDArray[Any], room: Any) -> None:
    copy: NDArray[Any] = np.ndarray(array.shape, array.dtype, room)
    copy[...] = array
    padding.clear(copy)


def _copy_parts(parts: list[memoryview], room: Any) -> None:
    at, view = 0, memoryview(room)
    for part in parts:
        view[at : at + part.nbytes] = part
        end = min(at + aligned(part.nbytes), len(view))
        # The gap is part of the checksum, so it must not hold what was here before.
        view[at + part.nbytes : end] = bytes(end - at - part.nbytes)
        at = end


def _leave_to_parent() -> None:
    """A process that a task forks may outlive that task, so it writes to no block."""
    for heap in _heaps:
        heap._seat, heap._turn = None, threading.Lock()
        heap._outputs.forbid_writing()


os.register_at_fork(after_in_child=_leave_to_parent)
