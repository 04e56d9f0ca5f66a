"""A tile's part of a round, as compiled code around a potential's terms.

It goes through some *stages*, each of which first waits for something. While it waits or works, it
keeps its links going. If a wait lasts, it helps other tiles with their chunks.
"""

from typing import Annotated, NamedTuple

from lockstep.apps.kernels import atomics, simd, terms
from lockstep.apps.kernels.kernel import In2, Kernel, Out2, Reals, inlined, signed, unsigned
from lockstep.apps.md.forces.neighbours import WIDTH
from lockstep.apps.md.timestep import ballots, chunks, totals, tree
from lockstep.apps.md.timestep.chunks import AHEAD, BLOCK, BORDER, HELPED_NS, INTERIOR
from lockstep.apps.md.timestep.crew import ROUND, SIZE, WAITED, WORKER, Longs, Out3, fields_of
from lockstep.apps.md.timestep.tile import (
    ADDING,
    BLOCKS,
    CARRIERS,
    CHUNK_NS,
    COUNTING,
    DELIVERED,
    FEEDERS,
    FROM,
    HAS_FAILED,
    HELPING,
    LINKS,
    MOVING,
    MUST_CAST,
    PEERS,
    POLL_DUE,
    POSTING,
    PROGRESS,
    RECEIVED,
    SENT,
    SOURCES,
    SPANS,
    STRIPES,
    TERMS,
    TO,
    WAITING,
    Tile,
    TileIn,
    charge,
    have_raised,
    raise_flag,
)
from lockstep.apps.md.timestep.tree import CUT_OFF, READ, WRITE

# Each is named for what it does. A tile's `PROGRESS` says which of the first three it has reached.
_BORDER, _INTERIOR, _FINISH, _COLLECT, _RECEIVE, _CLOSE, _STAGES = range(7)
_PACKS, _SENDS, _RECEIVES = 1, 2, 3

_PATIENCE_NS, _POLL_NS = 30_000, 10_000
_FETCHED_MAX = 256  # More blocks would only push each other out of the cache.


class Boxes(NamedTuple):
    """The arrays of the rounds of one width."""

    parts: Out3
    spare: Out2
    """The worker's own, for helping. It is all zeros in between."""
    outbox: Out2
    inbox: Out2
    totals: Out2


class Round(NamedTuple):
    table: terms.Table
    points: In2
    """What those terms read."""
    name: Longs
    """Its one entry is the same in two tiles only if their terms are."""
    is_last: Longs
    """Its one entry says whether the round waits for the outcome of the ballot."""


BoxesIn, RoundIn = (Annotated[each, fields_of(each)] for each in (Boxes, Round))


@Kernel
def sweep(tile: TileIn, boxes: BoxesIn, job: RoundIn) -> None:
    """The tile's points must be in place. It fails only if a link breaks."""
    state, standing, routes = tile.state, tile.standing, tile.routes
    standing[ROUND] += _STAGES
    raise_flag(tile, PROGRESS, standing[ROUND] + _BORDER)
    if state[MUST_CAST]:
        ballots.cast(tile, standing[ROUND])
    state[MUST_CAST], spans = 0, tile.spans[: state[SPANS]]
    charge(tile, MOVING)
    for stage in range(_STAGES):
        _wait(tile, boxes, job, stage)
        if stage == _BORDER:
            _begin(tile, boxes.parts[standing[WORKER]], job.points)
        elif stage <= _FINISH:
            raise_flag(tile, PROGRESS, standing[ROUND] + stage)
        elif stage == _COLLECT:
            first, end = tile.rows[0], tile.rows[1]
            totals.collect(boxes.parts, tile.touchers, routes, spans, first, end, boxes.totals)
        elif stage == _RECEIVE:
            totals.add_received(routes, spans, boxes.inbox, boxes.totals)
        charge(tile, ADDING)
        if stage < _FINISH:
            _work(tile, boxes, job, BORDER if stage == _BORDER else INTERIOR)


@inlined
def _is_due(tile: Tile, job: Round, stage: int) -> bool:
    state, stamp, worker = tile.state, tile.standing[ROUND], tile.standing[WORKER]
    if stage == _BORDER:
        return have_raised(tile, state[PEERS], PROGRESS, stamp + _BORDER)
    if stage <= _FINISH:
        kind = BORDER if stage == _INTERIOR else INTERIOR
        return chunks.is_complete(tile.lists.queues, worker, kind)
    if stage == _COLLECT:
        return have_raised(tile, state[SOURCES], PROGRESS, stamp + _FINISH)
    if stage == _RECEIVE:
        return have_raised(tile, state[CARRIERS], DELIVERED, stamp)
    return not job.is_last[0] or ballots.is_decided(tile)


@inlined
def _wait(tile: Tile, boxes: Boxes, job: Round, stage: int) -> None:
    waited = 0
    while True:
        _keep_going(tile, boxes)
        if _is_due(tile, job, stage):
            tile.standing[WAITED] += charge(tile, WAITING)
            return
        atomics.give_way()
        took = charge(tile, WAITING)
        tile.standing[WAITED], waited = tile.standing[WAITED] + took, waited + took
        if waited > _PATIENCE_NS:
            waited = _PATIENCE_NS * _help(tile, boxes, job)


@inlined
def _begin(tile: Tile, out: Reals, points: Reals) -> None:
    """Clears the tile's part, and asks for the points that its peers have just written."""
    state, size, span = tile.state, BLOCK * out.shape[1], BLOCK * points.shape[1]
    for each in tile.touched[tile.standing[WORKER], : state[BLOCKS]]:
        block = signed(each)
        for at in range(block * size, (block + 1) * size, simd.DOUBLES):
            simd.prefetch_to_write(out, at + AHEAD)
            simd.store(out, at, simd.doubles(0.0))
        if state[BLOCKS] < _FETCHED_MAX and not tile.rows[0] <= block * BLOCK < tile.rows[1]:
            for at in range(block * span, (block + 1) * span, simd.DOUBLES):
                simd.prefetch(points, at)
    state[POSTING] = _PACKS


@inlined
def _work(tile: Tile, boxes: Boxes, job: Round, kind: int) -> None:
    state, worker, queues, count = tile.state, tile.standing[WORKER], tile.lists.queues, 0
    chunks.open_queue(queues, worker, kind, tile.standing[ROUND], job.name[0], state[CHUNK_NS])
    place, before = chunks.take(queues, worker), tile.clocks[TERMS]
    while place >= 0:
        _add(tile, job, worker, kind, place, boxes.parts[worker])
        place, count = chunks.take(queues, worker), count + 1
        if state[COUNTING] or (kind == INTERIOR and _PACKS <= state[POSTING] <= _SENDS):
            state[POLL_DUE] -= charge(tile, TERMS)
            if state[POLL_DUE] < 0 or state[POSTING] == _PACKS:
                _keep_going(tile, boxes)
    charge(tile, TERMS)
    if count:
        state[CHUNK_NS] = (tile.clocks[TERMS] - before) // count


@inlined
def _add(tile: Tile, job: Round, owner: int, kind: int, place: int, out: Reals) -> None:
    """If a term fails, the round goes on without terms, since the fault may lie in broken lists."""
    lists, chunk = tile.lists, tile.lists.chunks[owner, kind, place]
    first, end = signed(chunk[0]), signed(chunk[1])
    firsts, others = lists.firsts[owner, first:end], lists.others[owner, first * WIDTH : end * WIDTH]
    if not (tile.state[HAS_FAILED] or terms.add(job.table, firsts, others, out)):
        tile.state[HAS_FAILED] = True


@inlined
def _help(tile: Tile, boxes: Boxes, job: Round) -> bool:
    """The nearest tile that has work to spare, since it shares most atoms. Returns if one had."""
    worker, size, lists = tile.standing[WORKER], tile.standing[SIZE], tile.lists
    owner, kind, place = worker, 0, -1
    for turn in range(2, size + 1):
        owner = (worker + (turn // 2 if turn % 2 else size - turn // 2)) % size
        kind, place = chunks.take_over(lists.queues, owner, job.name[0])
        if place >= 0:
            break
    if place < 0:
        return False
    count = looted = 0
    while place >= 0:
        _add(tile, job, owner, kind, place, boxes.spare)
        chunk = lists.chunks[owner, kind, place]
        for block in lists.blocks[owner, chunk[2] : chunk[3]]:
            tile.loot[0, looted], looted = block, looted + 1 - tile.loot[1, block]
            tile.loot[1, block] = 1
        place, count = chunks.take_over(lists.queues, owner, job.name[0])[1], count + 1
    atomics.add(lists.queues[owner], HELPED_NS, charge(tile, HELPING))
    while not chunks.try_to_lock(lists.queues, owner):
        atomics.give_way()
    tile.standing[WAITED] += charge(tile, WAITING)
    out, spare, span = boxes.parts[owner], boxes.spare, BLOCK * boxes.spare.shape[1]
    for block in tile.loot[0, :looted]:
        tile.loot[1, unsigned(block)] = 0
        for at in range(block * span, (block + 1) * span, simd.DOUBLES):
            simd.store(out, at, simd.load(out, at) + simd.load(spare, at))
            simd.store(spare, at, simd.doubles(0.0))
    chunks.unlock(lists.queues, owner, count)
    charge(tile, HELPING)
    return True


@inlined
def _keep_going(tile: Tile, boxes: Boxes) -> None:
    """The ballot and the stripes, as far as they go without waiting."""
    state, stamp, stripes = tile.state, tile.standing[ROUND], tile.stripes[: tile.state[STRIPES]]
    state[POLL_DUE] = _POLL_NS
    if state[COUNTING] and not ballots.count(tile):
        raise ConnectionResetError
    if state[POSTING] == _PACKS and have_raised(tile, state[FEEDERS], PROGRESS, stamp + _INTERIOR):
        for stripe in stripes:
            totals.pack(
                boxes.parts, tile.touchers, tile.routes, stripe[FROM], stripe[TO], boxes.outbox
            )
            stripe[SENT] = stripe[RECEIVED] = 0
        state[POSTING] = _SENDS
        charge(tile, ADDING)
    if state[POSTING] < _SENDS:
        return
    unsent = missing = moved = 0
    for stripe in stripes:
        first, end, before = stripe[FROM], stripe[TO], stripe[SENT] + stripe[RECEIVED]
        more = tree.transfer(stripe, WRITE, SENT, boxes.outbox, first, end)
        less = tree.transfer(stripe, READ, RECEIVED, boxes.inbox, first, end)
        if min(more, less) == CUT_OFF:
            raise ConnectionResetError
        unsent, missing = unsent + more, missing + less
        moved += stripe[SENT] + stripe[RECEIVED] - before
    state[POSTING] = _SENDS if unsent else _RECEIVES if missing else 0
    if not state[POSTING]:
        raise_flag(tile, DELIVERED, stamp)
    if moved:
        charge(tile, LINKS)
