"""Lays Python values out in the arena, and reads them back without copying their arrays."""

import ast
import functools
import math
import pickle
from collections.abc import Callable, Sequence
from typing import Any

import cloudpickle
import numpy as np
import xxhash
from numpy.lib.format import descr_to_dtype, dtype_to_descr
from numpy.typing import DTypeLike, NDArray

from lockstep import linux
from lockstep.errors import ProgramError
from lockstep.protocol.arena import aligned
from lockstep.protocol.graph import FORM_BYTES, FORM_NONE, FORM_NOT_AN_ARRAY, Blob

_ARRAY, _PICKLE = b"a", b"p"


class Heap:
    """A worker's view of the arena. `allocate` gives the offset of that many fresh bytes."""

    def __init__(self, memory: memoryview, allocate: Callable[[int], int]) -> None:
        self._memory = memory
        self._frozen = memory.toreadonly()
        self._allocate = allocate
        self._made: dict[int, tuple[NDArray[Any], int]] = {}

    def empty(self, shape: int | Sequence[int], dtype: DTypeLike) -> NDArray[Any]:
        kind = np.dtype(dtype)
        sizes = [*map(int, shape if isinstance(shape, tuple) else np.atleast_1d(shape))]
        if kind.hasobject or min(sizes, default=0) < 0:
            raise ProgramError(f"shared memory cannot hold an array of {kind} with shape {shape}")
        offset = self._room(math.prod(sizes) * kind.itemsize)
        array: NDArray[Any] = np.ndarray(sizes, kind, self._memory, offset)
        self._made[id(array)] = (array, offset)
        return array

    def end_task(self) -> None:
        """An array that a task has kept for later may soon lie in another task's block."""
        for array, _ in self._made.values():
            array.flags.writeable = False
        self._made.clear()

    def read(self, blob: Blob) -> Any:
        form = blob.form
        if blob.rows >= 0:
            dtype, tail = _parse_array_form(form)
            return np.ndarray((blob.rows, *tail), dtype, self._frozen, blob.offset)
        if form == FORM_NONE:
            return None
        if form == FORM_BYTES:
            return bytes(self._frozen[blob.offset : blob.offset + blob.nbytes])
        if form == FORM_NOT_AN_ARRAY:
            raise ProgramError("split() was called on a block that is not a NumPy array")
        at, parts = blob.offset, []
        for size in map(int, form[1:].split()):
            parts.append(self._frozen[at : at + size])
            at += aligned(size)
        return pickle.loads(parts[0], buffers=parts[1:])

    def write(self, value: Any, hashed: bool) -> Blob:
        if type(value) is np.ndarray and value.ndim and not value.dtype.hasobject:
            blob = self._write_array(value)
        elif value is None:
            blob = Blob(FORM_NONE, -1, 0, 0)
        elif type(value) is bytes:
            blob = Blob(FORM_BYTES, -1, *self._write_parts([memoryview(value)]))
        else:
            buffers: list[pickle.PickleBuffer] = []
            stream = cloudpickle.dumps(value, protocol=5, buffer_callback=buffers.append)
            parts = [memoryview(stream), *(buffer.raw() for buffer in buffers)]
            form = _PICKLE + b" ".join(b"%d" % part.nbytes for part in parts)
            blob = Blob(form, -1, *self._write_parts(parts))
        if hashed:
            data = self._frozen[blob.offset : blob.offset + blob.nbytes]
            blob.digest = xxhash.xxh3_128_digest(data)
        return blob

    def _room(self, nbytes: int) -> int:
        offset = self._allocate(nbytes)
        linux.prefault(self._memory, offset, nbytes)
        return offset

    def _write_array(self, array: NDArray[Any]) -> Blob:
        made = self._made.get(id(array)) or self._made.get(id(array.base))
        if made is not None and array.flags.c_contiguous and _begin_alike(array, made[0]):
            offset = made[1]  # From `empty`, or its leading rows: already in place.
        else:
            offset = self._room(array.nbytes)
            np.ndarray(array.shape, array.dtype, self._memory, offset)[...] = array
        return Blob(_array_form(array.dtype, array.shape[1:]), len(array), offset, array.nbytes)

    def _write_parts(self, parts: list[memoryview]) -> tuple[int, int]:
        nbytes = sum(aligned(part.nbytes) for part in parts[:-1]) + parts[-1].nbytes
        at = offset = self._room(nbytes)
        for part in parts:
            self._memory[at : at + part.nbytes] = part
            end = min(at + aligned(part.nbytes), offset + nbytes)
            # Padding is part of the checksum, so it must not hold what was here before.
            self._memory[at + part.nbytes : end] = bytes(end - at - part.nbytes)
            at = end
        return offset, nbytes


def _begin_alike(one: NDArray[Any], other: NDArray[Any]) -> bool:
    return one is other or one.ctypes.data == other.ctypes.data


@functools.lru_cache(maxsize=4096)
def _array_form(dtype: np.dtype[Any], tail: tuple[int, ...]) -> bytes:
    return _ARRAY + repr((dtype_to_descr(dtype), tail)).encode()


@functools.lru_cache(maxsize=4096)
def _parse_array_form(form: bytes) -> tuple[np.dtype[Any], tuple[int, ...]]:
    description, tail = ast.literal_eval(form[1:].decode())
    return descr_to_dtype(description), tail
