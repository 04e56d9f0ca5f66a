"""A tile's part of a round, as compiled code around a potential's terms.

It goes through some *stages*, each of which first waits for something. While it waits or works, it
keeps its links going. If a wait lasts, it helps other tiles with their chunks.
"""

from typing import Annotated, NamedTuple

from lockstep.apps.kernels import atomics, simd, terms
from lockstep.apps.kernels.kernel import Indices, Kernel, Out2, Reals, inlined, signed, unsigned
from lockstep.apps.md.forces.neighbours import WIDTH
from lockstep.apps.md.timestep import ballots, chunks, halos, shifts
from lockstep.apps.md.timestep.chunks import BLOCK, BORDER, INTERIOR, LISTED
from lockstep.apps.md.timestep.crew import (
    ROUND,
    SIZE,
    WAITED,
    WORKER,
    Longs,
    Out3,
    fields_of,
    note_wait,
)
from lockstep.apps.md.timestep.tile import (
    ADDING,
    CARRIERS,
    CHUNK_NS,
    COUNTING,
    CROSSING,
    DELIVERED,
    EARLY,
    FEEDERS,
    GHOSTS_END,
    GIVERS,
    HAS_FAILED,
    HELPED_NS,
    HELPING,
    LINKS,
    MOVING,
    MUST_CAST,
    PACKED,
    POSTING,
    PROGRESS,
    RECEIVED,
    SENT,
    STRIPES,
    TAKERS,
    TERMS,
    WAITING,
    Tile,
    TileIn,
    charge,
    have_raised,
    raise_flag,
)
from lockstep.apps.md.timestep.tree import BROKEN_LINK

# Each is named for what it does. A tile's `PROGRESS` says which of the first two it has reached.
_BORDER, _INTERIOR, _FINISH, _RECEIVE, _CLOSE, _STAGES = range(6)
_PACKS, _IS_PACKED, _SENDS, _RECEIVES = range(1, 5)

_CALL_NS, _CALL_CHUNKS = 100_000, 16  # Cheap chunks share a call of the terms, and a poll of links.
_PATIENCE_NS, _COSTLY_NS = 500_000, 30_000  # Cheap chunks are not worth moving in a usual wait.
_FETCHED_MAX = 1 << 14  # More doubles would only push each other out of the cache.


NAME, IS_LAST, SHIFTED, HAS_CENTRES = range(4)
"""A round's notes: what is the same in two tiles only if their terms are, whether it awaits the
ballot, how many columns of `more` are positions in the frame, and whether `firsts` are points."""


class Boxes(NamedTuple):
    """The arrays of the rounds of one width."""

    parts: Out3
    """What each tile's terms add to. In one array, all would fight over the far points' rows."""
    spare: Out2
    """The worker's own, for helping. It is all zeros in between."""
    outbox: Out2
    inbox: Out2
    totals: Out2


class Round(NamedTuple):
    table: terms.Table
    points: Out2
    more: Out2
    """Those two have changed since the last round, so ghosts need them. They may be empty."""
    notes: Longs


BoxesIn = Annotated[Boxes, fields_of(Boxes)]
RoundIn = Annotated[Round, fields_of(Round)]


@Kernel
def sweep(tile: TileIn, boxes: BoxesIn, job: RoundIn) -> None:
    """The tile's points must be in place. It fails only if a link breaks."""
    state, standing, part = tile.state, tile.standing, boxes.parts[tile.standing[WORKER]]
    standing[ROUND] += _STAGES
    charge(tile, MOVING)
    halos.give(tile, job.points, tile.periods[0])
    halos.give(tile, job.more, tile.periods[1][: job.notes[SHIFTED]])
    raise_flag(tile, PROGRESS, standing[ROUND] + _BORDER)
    if state[MUST_CAST]:
        ballots.cast(tile, standing[ROUND])
    state[MUST_CAST], state[EARLY], ghosts = 0, 0, -(-tile.rows[1] // BLOCK) * BLOCK
    halos.clear(part, tile.rows[0], ghosts)
    for stage in range(_STAGES):
        charge(tile, ADDING)
        before = tile.clocks[WAITING]
        _wait(tile, boxes, job, stage)
        if stage == _BORDER:
            first, end = ghosts * job.points.shape[1], state[GHOSTS_END] * job.points.shape[1]
            for at in range(first, min(end, first + _FETCHED_MAX), simd.DOUBLES):
                simd.prefetch(job.points, at)
            halos.clear(part, ghosts, state[GHOSTS_END])
            state[POSTING] = _PACKS
        elif stage == _INTERIOR:
            raise_flag(tile, PROGRESS, standing[ROUND] + stage)
        elif stage == _RECEIVE:
            halos.add_own(tile, part, boxes.totals)
            if len(tile.stripes):
                tile.clocks[CROSSING] += tile.clocks[WAITING] - before
                halos.add_received(tile, boxes.inbox, boxes.totals)
        if stage < _FINISH:
            charge(tile, ADDING)
            _work(tile, boxes, job, BORDER if stage == _BORDER else INTERIOR)
    if job.notes[IS_LAST]:
        shifts.note_cost(tile)


@inlined
def _is_due(tile: Tile, job: Round, stage: int) -> bool:
    state, stamp, worker = tile.state, tile.standing[ROUND], tile.standing[WORKER]
    if stage == _BORDER:
        return have_raised(tile, state[GIVERS], PROGRESS, stamp + _BORDER)
    if stage <= _FINISH:
        kind = BORDER if stage == _INTERIOR else INTERIOR
        return chunks.is_complete(tile.lists.queues, worker, kind)
    if stage == _RECEIVE:
        return have_raised(tile, state[CARRIERS], DELIVERED, stamp)
    return not job.notes[IS_LAST] or ballots.is_decided(tile)


@inlined
def _wait(tile: Tile, boxes: Boxes, job: Round, stage: int) -> None:
    state, worker = tile.state, tile.standing[WORKER]
    waited, patience = 0, _COSTLY_NS if state[CHUNK_NS] > _COSTLY_NS else _PATIENCE_NS
    while True:
        _keep_going(tile, boxes)
        if _is_due(tile, job, stage):
            note_wait(tile.standing, charge(tile, WAITING))
            return
        if stage == _BORDER and state[EARLY] < tile.lists.queues[worker, LISTED + INTERIOR]:
            _add(tile, job, worker, INTERIOR, state[EARLY], signed(1), boxes.parts[worker])
            state[EARLY] += 1
            charge(tile, TERMS)
            continue
        atomics.give_way()
        took = charge(tile, WAITING)
        note_wait(tile.standing, took)
        waited += took
        if waited > patience:
            waited = patience * _help(tile, boxes, job)


@inlined
def _work(tile: Tile, boxes: Boxes, job: Round, kind: int) -> None:
    state, worker, queues, count = tile.state, tile.standing[WORKER], tile.lists.queues, 0
    done, stamp = state[EARLY] * (kind == INTERIOR), tile.standing[ROUND]
    chunks.open_queue(queues, worker, kind, done, stamp, job.notes[NAME], state[CHUNK_NS])
    before, most = tile.clocks[TERMS], min(1 + _CALL_NS // (1 + state[CHUNK_NS]), _CALL_CHUNKS)
    most = most if job.notes[HAS_CENTRES] else 1  # A call takes only one cell.
    while True:
        has_to_send = kind == INTERIOR and 0 < state[POSTING] < _SENDS
        place, some = chunks.take(queues, worker, 1 if has_to_send else most)
        if not some:
            break
        _add(tile, job, worker, kind, place, some, boxes.parts[worker])
        count += some
        if state[COUNTING] or (kind == INTERIOR and state[POSTING]):
            charge(tile, TERMS)
            _keep_going(tile, boxes)
    charge(tile, TERMS)
    if count:
        state[CHUNK_NS] = (tile.clocks[TERMS] - before) // count


@inlined
def _chunks(tile: Tile, owner: int, kind: int, place: int, count: int) -> tuple[Indices, Indices]:
    lists, bounds = tile.lists, tile.lists.chunks[owner, kind]
    first, end = signed(bounds[place, 0]), signed(bounds[place + count - 1, 1])
    return lists.firsts[owner, first:end], lists.others[owner, first * WIDTH : end * WIDTH]


@inlined
def _add(tile: Tile, job: Round, owner: int, kind: int, place: int, count: int, out: Reals) -> None:
    """If a term fails, the round goes on without terms, since the fault may lie in broken lists."""
    firsts, others = _chunks(tile, owner, kind, place, count)
    if not (tile.state[HAS_FAILED] or terms.add(job.table, firsts, others, out)):
        tile.state[HAS_FAILED] = True


@inlined
def _help(tile: Tile, boxes: Boxes, job: Round) -> bool:
    """The nearest tile that has work to spare, since it shares most atoms. Returns if one had."""
    worker, size, lists = tile.standing[WORKER], tile.standing[SIZE], tile.lists
    owner, kind, place = worker, 0, -1
    for turn in range(2, size + 1):
        owner = (worker + (turn // 2 if turn % 2 else size - turn // 2)) % size
        kind, place = chunks.take_over(lists.queues, owner, job.notes[NAME])
        if place >= 0:
            break
    if place < 0:
        return False
    count = looted = 0
    while place >= 0:
        _add(tile, job, owner, kind, place, signed(1), boxes.spare)
        firsts, others = _chunks(tile, owner, kind, place, signed(1))
        for rows in (firsts[: len(firsts) * job.notes[HAS_CENTRES]], others):
            for row in rows:
                block = unsigned(row) // unsigned(BLOCK)
                if not tile.loot[1, block] and row < len(boxes.spare) - WIDTH:
                    tile.loot[0, looted], tile.loot[1, block], looted = block, 1, looted + 1
        place, count = chunks.take_over(lists.queues, owner, job.notes[NAME])[1], count + 1
    atomics.add(tile.flags[owner], HELPED_NS, charge(tile, HELPING))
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
    if state[COUNTING] and not ballots.count(tile):
        raise ConnectionResetError(BROKEN_LINK)
    if state[POSTING] == _PACKS and have_raised(tile, state[TAKERS], PROGRESS, stamp + _INTERIOR):
        halos.take_back(tile, boxes.parts, boxes.totals)
        if len(tile.stripes):
            halos.pack(tile, boxes.parts[tile.standing[WORKER]], boxes.totals, boxes.outbox)
        raise_flag(tile, PACKED, stamp)
        state[POSTING] = _IS_PACKED
        charge(tile, ADDING)
    if state[POSTING] == _IS_PACKED and have_raised(tile, state[FEEDERS], PACKED, stamp):
        halos.open_stripes(tile, boxes.outbox.shape[1])
        state[POSTING] = _SENDS
    if state[POSTING] < _SENDS:
        return
    unsent = missing = moved = 0
    for stripe in stripes:
        before = stripe[SENT] + stripe[RECEIVED]
        more, less = halos.transfer(tile, stripe, boxes.outbox, boxes.inbox)
        unsent, missing = unsent + more, missing + less
        moved += stripe[SENT] + stripe[RECEIVED] - before
    state[POSTING] = _SENDS if unsent else _RECEIVES if missing else 0
    if not state[POSTING]:
        raise_flag(tile, DELIVERED, stamp)
    if moved:
        charge(tile, LINKS)
