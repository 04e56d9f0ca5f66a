"""Hands each atom on to the domains that must hold it from now on, and do not have it yet."""

import math
import pickle
from collections import Counter
from collections.abc import Mapping
from typing import Annotated, NamedTuple

import numpy as np

from lockstep.apps.kernels import atomics, simd
from lockstep.apps.kernels.kernel import (
    In1,
    In2,
    Kernel,
    Reals,
    also_compiled,
    inlined,
    signed,
)
from lockstep.apps.kernels.terms import Term, call_of
from lockstep.apps.md.timestep import anchors, tree
from lockstep.apps.md.timestep.chunks import BLOCK
from lockstep.apps.md.timestep.tile import mark
from lockstep.apps.md.timestep.crew import (
    LINE,
    SIZE,
    WAITED,
    WORKER,
    Crew,
    Indices2,
    Longs,
    Longs2,
    Out3,
    fields_of,
    meet,
)
from lockstep.apps.md.timestep.division import HIGH, Layout, Views
from lockstep.apps.md.timestep.layout import ANCHOR, IMAGE
from lockstep.apps.md.timestep.post import DOMAIN, LANE, LANES, Post
from lockstep.apps.md.timestep.rows import copy
from lockstep.apps.md.timestep.sorting import WITH_ARRIVALS, Room, RoomIn
from lockstep.apps.md.timestep.tile import ARRIVED, Tile, TileIn

_LANE_DOUBLES = 1 << 14
_USUAL_DOUBLES = 1 << 11  # One TLS record. All tiles wait for these.
_CROSSING = 0.03  # About this share of a domain's atoms enters another between two renewals.
_BATCH = 256  # So many atoms are compared only with the views near them.
_OUT, _IN, _SENT, _RECEIVED = 0, 2, 4, 5  # A parcel's bounds among those that leave and arrive.


class _Addresses(NamedTuple):
    """Of some views. Loose atoms have no owner, and nothing has held them `before`."""

    owned: Reals
    before: Reals
    now: Reals
    domains: Longs
    laps: Reals
    periods: Reals

    @classmethod
    def of(cls, views: Views, old: Layout | None, new: Layout) -> "_Addresses":
        owned, was = (old.owned, old.held_by(views)) if old else (np.empty(0), np.empty((0, 6)))
        return cls(owned, was, new.held_by(views), *views, new.space.periods)


class _Sacks(NamedTuple):
    """Each worker's atoms for others, their domains, and their number."""

    atoms: Out3
    to: Indices2
    counts: Longs2


_SacksIn = Annotated[_Sacks, fields_of(_Sacks)]


class Mail:
    def __init__(self, crew: Crew, post: Post, tile: Tile, room: Room) -> None:
        self._crew, self._post, rows = crew, post, len(room.points)
        self._sacks = _Sacks(
            crew.array("mail", (crew.seats, rows, ANCHOR)),
            crew.array("addressees", (crew.seats, rows), np.int32),
            crew.array("mailed", (crew.seats, LINE), np.int64),
        )
        self._own = tile, room, self._sacks

    def to_neighbours(self, old: Layout, new: Layout) -> list[Term]:
        """Calls in which each worker brings its tile's atoms, and takes in some that arrive.

        An anchor moves by half the skin at most, half a cutoff in one timestep, and its lead.
        """
        views = new.neighbours(old.reach / 2 + new.reach / 4)
        size = 1 + int(_CROSSING * ANCHOR * new.survey.atoms / len(new.boxes))
        sizes = dict.fromkeys({*views.domains.tolist()} - {new.here}, size)
        used = self._post.open_lanes(sizes, _USUAL_DOUBLES)
        lanes = self._post.lanes_to(used)
        lanes[:, LANES] = [count for _, count in used.values()]
        return [
            call_of(_address, *self._own, *_Addresses.of(views, old, new)),
            call_of(_swap, *self._own, new.here, lanes, bool(sizes)),
        ]

    def to_anywhere(self, atoms: Reals, old: Layout | None, new: Layout) -> None:
        """The same for loose `atoms`, or for other cuts."""
        views, worker = new.holders_of(_bounds(atoms, new.reach)), self._crew.worker
        (tile, room, sacks), addresses = self._own, _Addresses.of(views, old, new)
        _address(tile, room, sacks, *addresses)
        to = sacks.to[worker, : sacks.counts[worker, 0]]
        rows, counts = sacks.atoms[worker, to.argsort(kind="stable")], np.bincount(to)
        ends, domains = counts.cumsum(), np.flatnonzero(counts).tolist()
        parcels = {each: rows[ends[each] - counts[each] : ends[each]] for each in domains}
        images = parcels.pop(new.here, rows[:0])
        _take_in(tile, room, np.concatenate([images, *self.deliver(parcels)]))

    def deliver(self, parcels: Mapping[int, Reals]) -> list[Reals]:
        """Each worker brings parcels for any other domains. Each reaches some worker there."""
        crew, room, labels, end = self._crew, self._sacks.atoms.reshape(self._crew.seats, -1), {}, 0
        if len(self._post.seated) == 1:
            return []
        for to, parcel in parcels.items():
            labels[to], end = (end, end + parcel.size, parcel.shape), end + parcel.size
            room[crew.worker, end - parcel.size : end] = parcel.ravel()
        theirs, sizes = crew.gather(labels), Counter[int]()
        if not crew.worker:
            for each in theirs:
                sizes.update({to: 1 + math.prod(shape) for to, (*_, shape) in each.items()})
            for sender, sent in enumerate(self._post.gather(dict(sizes))):
                if self._post.here in sent:
                    sizes[sender] = max(sizes[sender], sent[self._post.here])

        def sack(to: int, lane: int, lanes: int) -> bytes:
            found = (
                (at, *theirs[at][to]) for at in range(lane, crew.size, lanes) if to in theirs[at]
            )
            return pickle.dumps([room[at, a:b].reshape(shape) for at, a, b, shape in found], 5)

        lanes = self._post.open_lanes(crew.tell(sizes), _LANE_DOUBLES)
        sacks = self._post.swap({to: sack(to, *lane) for to, lane in lanes.items()})
        crew.meet()
        return [parcel for each in sacks for parcel in pickle.loads(each)]


@Kernel
def _bounds(atoms: In2, margin: float) -> Reals:
    """A box that has them all."""
    box = np.zeros(6)
    for axis in range(3 * (len(atoms) > 0)):
        least = most = atoms[0, axis]
        for i in range(len(atoms)):
            least, most = min(least, atoms[i, axis]), max(most, atoms[i, axis])
        box[axis], box[HIGH + axis] = least - margin, most + margin
    return box


@Kernel
def _address(
    tile: TileIn,
    room: RoomIn,
    sacks: _SacksIn,
    owned: In1,
    before: In2,
    now: In2,
    domains: Longs,
    laps: In2,
    periods: In1,
) -> None:
    """Copies each owned atom for the views that hold it now, and did not."""
    mark(tile, 14)
    worker, count, (base, end, first, side) = tile.standing[WORKER], 0, tile.rows
    atoms, mail = room.sides[side, first : first + end - base], sacks.atoms[worker]
    new, old = np.empty((3, _BATCH)), np.empty((3, _BATCH))
    for first in range(0, len(atoms), _BATCH):
        size = min(_BATCH, len(atoms) - first)
        low = high = anchors.new(atoms, first, room.trial)
        for at in range(size):
            new[0, at], new[1, at], new[2, at] = x, y, z = anchors.new(
                atoms, first + at, room.trial
            )
            old[0, at], old[1, at], old[2, at] = anchors.old(atoms, first + at)
            low = min(low[0], x), min(low[1], y), min(low[2], z)
            high = max(high[0], x), max(high[1], y), max(high[2], z)
        for view, holds in enumerate(now):
            is_near = True
            for axis in range(3):
                is_near &= (holds[axis] <= high[axis]) & (low[axis] < holds[HIGH + axis])
            if count + _BATCH > len(mail):
                raise MemoryError("a core cannot hand on so many atoms")
            for at in range(0, size * is_near, simd.DOUBLES):
                bits = anchors.bits_in(holds, new, at) & (1 << min(size - at, simd.DOUBLES)) - 1
                if bits and len(owned):
                    bits &= anchors.bits_in(owned, old, at) & ~anchors.bits_in(
                        before[view], old, at
                    )
                while bits:
                    copy(mail, count, atoms, first + at + simd.lowest_bit(bits), ANCHOR)
                    for axis in range(3):
                        mail[count, axis] -= laps[view, axis] * periods[axis]
                        mail[count, IMAGE + axis] += laps[view, axis]
                    sacks.to[worker, count], count, bits = domains[view], count + 1, bits & bits - 1
    sacks.counts[worker, 0] = count
    mark(tile, 0)


@Kernel
def _swap(
    tile: TileIn, room: RoomIn, sacks: _SacksIn, here: int, lanes: Longs2, has_partners: bool
) -> None:
    """A parcel begins with a row that says how many follow."""
    worker, size, nowhere = tile.standing[WORKER], tile.standing[SIZE], np.empty((0, ANCHOR))
    if has_partners:
        meet(tile.arrivals, tile.standing)
    parcels, end = np.zeros((len(lanes), _RECEIVED + 1), np.int64), 0
    for at, lane in enumerate(lanes):
        count = _pick(sacks, lane[DOMAIN], range(lane[LANE], size, lane[LANES]), nowhere)
        parcels[at, _OUT], parcels[at, _OUT + 1], end = end, end + 1 + count, end + 1 + count
        parcels[at, _IN], parcels[at, _IN + 1] = at, at + 1
    out, heads = np.zeros((end, ANCHOR)), np.empty((len(lanes), ANCHOR))
    for at, lane in enumerate(lanes):
        first, workers = parcels[at, _OUT], range(lane[LANE], size, lane[LANES])
        out[first, 0] = _pick(sacks, lane[DOMAIN], workers, out[first + 1 :])
    _carry(tile, lanes, parcels, out, heads, False)
    end = _pick(sacks, here, range(worker, size, size), nowhere)
    for at, parcel in enumerate(parcels):
        parcel[_IN], parcel[_RECEIVED], end = end, 0, end + int(heads[at, 0])
        parcel[_IN + 1] = end
    arrived = np.empty((end, ANCHOR))
    _pick(sacks, here, range(worker, size, size), arrived)
    _carry(tile, lanes, parcels, out, arrived, True)
    _compiled_take_in(tile, room, arrived)
    mark(tile, 1)


@inlined
def _pick(sacks: _Sacks, domain: int, workers: range, picked: Reals) -> int:
    """Counts what they have for that domain, and copies it if there is room."""
    count = 0
    for worker in workers:
        for at in range(sacks.counts[worker, 0]):
            if sacks.to[worker, at] == domain:
                if count < len(picked):
                    copy(picked, count, sacks.atoms[worker], at, ANCHOR)
                count += 1
    return count


@inlined
def _carry(
    tile: Tile, lanes: Longs2, parcels: Longs2, out: Reals, into: Reals, is_last: bool
) -> None:
    """Until all has come, and the last time also until all is sent."""
    while True:
        left = 0
        for at, parcel in enumerate(parcels):
            leaving, arriving = parcel[_OUT : _OUT + 2], parcel[_IN : _IN + 2]
            unsent = tree.transfer(
                lanes[at], tree.WRITE, parcel[_SENT:], out, leaving[0], leaving[1]
            )
            missing = tree.transfer(
                lanes[at], tree.READ, parcel[_RECEIVED:], into, arriving[0], arriving[1]
            )
            if min(unsent, missing) == tree.CUT_OFF:
                raise ConnectionResetError(tree.BROKEN_LINK)
            left += missing + unsent * is_last
        if not left:
            return
        began = atomics.now_ns()
        atomics.give_way()
        tile.standing[WAITED] += atomics.now_ns() - began


@also_compiled
def _compiled_take_in(tile: TileIn, room: RoomIn, arrived: In2) -> None:
    """Appends to the domain's atoms, while other workers do so too."""
    atoms = room.sides[tile.rows[3]]
    first = signed(atomics.add(room.census, WITH_ARRIVALS + tile.rows[3], len(arrived)))
    if first + len(arrived) + 2 * BLOCK > len(atoms):
        raise MemoryError("a node cannot hold so many atoms")
    for at in range(len(arrived)):
        copy(atoms, first + at, arrived, at, ANCHOR)
    tile.state[ARRIVED], tile.state[ARRIVED + 1] = first, first + len(arrived)


_take_in = Kernel(_compiled_take_in)


CALLS = (_address, _swap)
