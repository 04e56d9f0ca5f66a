"""Runs a task for a digest of the numbers that it computes, without the rest of its outputs.

Two sound machines may differ in that rest: it can name a host, a process or the time of loading.
"""

import array
import contextlib
import io
import time
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import numpy as np
import xxhash
from numpy.typing import NDArray

from lockstep.model import pickling
from lockstep.worker import execute, padding

_DATE_S = 365 * 86400.0  # A float that is this close to the clock is taken for a date.


class NumbersRunner(execute.Runner):
    """Each output of a task is that digest."""

    def open(self, call: bytes, inputs: Sequence[Any], turn: Any) -> tuple[Any, ...]:
        function, args, kwargs, count = super().open(call, inputs, turn)

        def outputs() -> bytes | list[bytes]:
            digest = digest_of_numbers(lambda: function(*args, **kwargs))
            return digest if count is None else [digest] * count

        return outputs, (), {}, count

    def template(self, call: bytes, holes: Sequence[Any], turn: Any) -> None:
        return None


def digest_of_numbers(task: Callable[[], Any]) -> bytes:
    """An object that two calls both return was not computed by either, like a module's variable."""
    first, kept = _Numbers(task()), set[int]()
    with contextlib.suppress(Exception):  # The first call may have used up its arguments.
        kept = {*map(id, _Numbers(task()).scalars)}
    now = time.time()
    computed = (np.asarray(each) for each in first.scalars if id(each) not in kept)
    scalars = (each for each in computed if each.dtype != float or not abs(each - now) < _DATE_S)
    digests = [*first.of_arrays, *map(_digest, scalars)]
    return xxhash.xxh3_128_digest(b"".join(sorted(digests)))  # A set has no order.


class _Numbers(pickling.NamingPickler):
    """Finds those in any value that could be a block."""

    def __init__(self, value: Any) -> None:
        super().__init__(io.BytesIO(), protocol=5)
        self.scalars: list[Any] = []
        self.of_arrays: list[bytes] = []
        self.dump(value)

    def persistent_id(self, value: Any) -> int | None:
        if isinstance(value, float | complex | np.number):
            self.scalars.append(value)
        elif isinstance(value, np.ndarray | array.array) and not np.asarray(value).dtype.hasobject:
            self.of_arrays += map(_digest, _numeric_fields(np.asarray(value)))
        else:
            return None
        return 0


def _numeric_fields(values: NDArray[Any]) -> Iterator[NDArray[Any]]:
    for name in values.dtype.names or ():
        yield from _numeric_fields(values[name])
    if values.dtype.kind in "biufc":
        yield values


def _digest(values: NDArray[Any]) -> bytes:
    padding.clear(copy := np.array(values, order="C", ndmin=1))
    return xxhash.xxh3_128_digest(copy.reshape(-1).view(np.uint8).data)
