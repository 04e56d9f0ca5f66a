"""Shares out the pairs of a round among a crew's workers, a *chunk* at a time.

A worker takes the chunks that it has listed itself from the front, and then others' from the back.
Those of the *border*, which touch an atom that another domain holds too, all come first. Each
worker adds to its own array, and clears and stamps a *block* of rows when it first touches it.
"""

from typing import Annotated, NamedTuple

from lockstep.apps.kernels import atomics, simd
from lockstep.apps.kernels.kernel import (
    Reals,
    inlined,
    signed,
    unsigned,
)
from lockstep.apps.md.timestep.crew import LINE, Indices2, Indices4, Longs2, fields_of

BLOCK = 32
BORDER, INTERIOR = 0, 1
TAKEN, LISTED, _PAST_BORDER, QUEUE = 0, 2, LINE, 2 * LINE
"""The entries of a queue. The first two are there for the border and for the interior."""

_FROM_BACK = 1 << 32


class Lists(NamedTuple):
    """Each array has a row for each worker."""

    queues: Longs2
    chunks: Indices4
    """For the border and the interior: where each begins and ends in `firsts` and in `blocks`."""
    firsts: Indices2
    others: Indices2
    """Point `firsts[n]` meets the eight `others` from `8 * n` on. That is an *entry*."""
    blocks: Indices2
    stamps: Longs2


ListsIn = Annotated[Lists, fields_of(Lists)]


@inlined
def take(lists: Lists, worker: int, stamp: int, pauses: bool, out: Reals) -> tuple[int, int, int]:
    """Who has listed the next chunk, or -1, and its range in `firsts`.

    A worker that `pauses` gets none once the border is complete.
    """
    queues, kind, owner, place = lists.queues, BORDER, -1, 0
    if queues[worker, _PAST_BORDER] != stamp:
        owner, place = _claim(queues, worker, BORDER)
        if owner < 0:
            atomics.store(queues, worker * QUEUE + _PAST_BORDER, stamp)
    if owner < 0 and not (pauses and _is_border_complete(queues, stamp)):
        kind, (owner, place) = INTERIOR, _claim(queues, worker, INTERIOR)
    if owner < 0:
        return -1, 0, 0
    chunk, size = lists.chunks[owner, kind, place], BLOCK * out.shape[1]
    for at in range(chunk[2], chunk[3]):
        block = unsigned(lists.blocks[owner, at])
        if lists.stamps[worker, block] != stamp:
            lists.stamps[worker, block] = stamp
            for entry in range(0, size, simd.DOUBLES):
                simd.store(out, signed(block) * size + entry, simd.doubles(0.0))
    return owner, signed(chunk[0]), signed(chunk[1])


@inlined
def await_border(queues: Longs2, stamp: int) -> None:
    while not _is_border_complete(queues, stamp):
        atomics.give_way()


@inlined
def put_back(queues: Longs2, worker: int) -> None:
    """Between two meetings."""
    queues[worker, TAKEN + BORDER] = queues[worker, TAKEN + INTERIOR] = 0


@inlined
def _claim(queues: Longs2, worker: int, kind: int) -> tuple[int, int]:
    """Whose chunk, or -1, and its place. Nearer workers' chunks share more atoms with its own."""
    owner = worker
    for _ in range(len(queues)):
        counter, listed = owner * QUEUE + TAKEN + kind, queues[owner, LISTED + kind]
        back, front = divmod(atomics.load(queues, counter), _FROM_BACK)
        if front + back < listed:
            step = 1 if owner == worker else _FROM_BACK
            back, front = divmod(atomics.add(queues, counter, step), _FROM_BACK)
            if front + back < listed:
                return owner, front if owner == worker else listed - 1 - back
        owner = (owner or len(queues)) - 1
    return -1, 0


@inlined
def _is_border_complete(queues: Longs2, stamp: int) -> bool:
    past = 0
    for worker in range(len(queues)):
        past += atomics.load(queues, worker * QUEUE + _PAST_BORDER) == stamp
    return past == len(queues)
