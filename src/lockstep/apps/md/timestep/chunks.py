"""A tile's pairs are in *chunks*, which its worker takes from the front and others from the back.

Those of the *border*, which touch a ghost or an atom that another domain holds too, come first,
since others wait for them. Until its ghosts are there, a worker begins with the interior.
A *helper* adds into an array of its own, and hands that in once the worker has no chunk left.
"""

from typing import Annotated, NamedTuple

from lockstep.apps.kernels import atomics
from lockstep.apps.kernels.kernel import inlined
from lockstep.apps.md.timestep.crew import LINE, Indices2, Indices4, Longs2, fields_of

BLOCK = 32
"""A tile's atoms and its ghosts begin at multiples of so many rows."""
AHEAD = 192
"""So many doubles outlast a miss in another core's cache."""
BORDER, INTERIOR = 0, 1

_TAKEN, _TERMS, _IS_LOCKED, _HANDED_IN, _CHUNK_NS, LISTED = range(6)
QUEUE = LINE
"""The entries of a queue. The last is there for the border and for the interior."""

_BITS = 21  # `_TAKEN` has three such numbers: a tag, the end of what is left, and its beginning.
_MASK = (1 << _BITS) - 1
_WORTH_NS = 40_000  # Less work is done sooner than its rows reach another core's cache.


class Lists(NamedTuple):
    """Each array has a row for each tile."""

    queues: Longs2
    chunks: Indices4
    """For the border and the interior: where each begins and ends in `firsts`."""
    firsts: Indices2
    others: Indices2
    """Point `firsts[n]` meets the eight `others` from `8 * n` on. That is an *entry*."""


ListsIn = Annotated[Lists, fields_of(Lists)]


@inlined
def open_queue(
    queues: Longs2, tile: int, kind: int, done: int, stamp: int, terms: int, chunk_ns: int
) -> None:
    """In the round with that `stamp`. Only helpers that have the same `terms` at hand can help."""
    queue, tag = queues[tile], (2 * stamp + kind) & _MASK
    queue[_TERMS], queue[_IS_LOCKED], queue[_HANDED_IN], queue[_CHUNK_NS] = terms, 1, 0, chunk_ns
    atomics.store(queue, _TAKEN, (tag << _BITS | queue[LISTED + kind]) << _BITS | done)


@inlined
def take(queues: Longs2, tile: int, most: int) -> tuple[int, int]:
    """The place of its worker's next chunk, and how many it has got from there on."""
    taken = atomics.add(queues[tile], _TAKEN, most)
    first, end = taken & _MASK, taken >> _BITS & _MASK
    if first >= end:
        unlock(queues, tile, 0)
    return first, max(min(most, end - first), 0)


@inlined
def take_over(queues: Longs2, tile: int, terms: int) -> tuple[int, int]:
    """For a helper: the kind of a chunk, and its place or -1."""
    queue = queues[tile]
    while True:
        taken = atomics.load(queue, _TAKEN)
        end = taken >> _BITS & _MASK
        if (end - (taken & _MASK)) * queue[_CHUNK_NS] < _WORTH_NS or queue[_TERMS] != terms:
            return 0, -1
        if atomics.replace(queue, _TAKEN, taken, taken - (1 << _BITS)):
            return taken >> 2 * _BITS & 1, end - 1


@inlined
def try_to_lock(queues: Longs2, tile: int) -> bool:
    """Whoever has the lock may add to the tile's part."""
    queue = queues[tile]
    return bool(not atomics.load(queue, _IS_LOCKED) and atomics.replace(queue, _IS_LOCKED, 0, 1))


@inlined
def unlock(queues: Longs2, tile: int, handed_in: int) -> None:
    """The count comes last, since the tile's worker may then open its next queue."""
    atomics.store(queues[tile], _IS_LOCKED, 0)
    if handed_in:
        atomics.add(queues[tile], _HANDED_IN, handed_in)


@inlined
def is_complete(queues: Longs2, tile: int, kind: int) -> bool:
    """Once its worker has found no more to `take`."""
    queue = queues[tile]
    taken_over = queue[LISTED + kind] - (queue[_TAKEN] >> _BITS & _MASK)
    return bool(atomics.load(queue, _HANDED_IN) == taken_over)
