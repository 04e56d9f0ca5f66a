"""Hands each atom on to the domains that must hold it from now on, and do not have it yet."""

import math
import pickle
from collections import Counter
from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from lockstep.apps.kernels.kernel import In1, In2, IndicesOut, Kernel, Out2, Reals
from lockstep.apps.md.timestep import anchors
from lockstep.apps.md.timestep.anchors import is_in
from lockstep.apps.md.timestep.chunks import BLOCK
from lockstep.apps.md.timestep.crew import LINE, Crew, Indices2, Longs, Longs2, Out3
from lockstep.apps.md.timestep.division import HIGH, Layout, Views
from lockstep.apps.md.timestep.layout import ANCHOR, IMAGE
from lockstep.apps.md.timestep.post import Post
from lockstep.apps.md.timestep.rows import copy

_LANE_DOUBLES = 1 << 14
_USUAL_DOUBLES = 1 << 11  # One TLS record. All tiles wait for these.
_CROSSING = 0.03  # About this share of a domain's atoms enters another between two renewals.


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


class Mail:
    def __init__(self, crew: Crew, post: Post, rows: int) -> None:
        self._crew, self._post = crew, post
        self._atoms = crew.array("mail", (crew.seats, rows, ANCHOR))
        self._to = crew.array("addressees", (crew.seats, rows), np.int32)
        self._counts = crew.array("mailed", (crew.seats, LINE), np.int64)
        self._usual: tuple[Layout, Layout, _Addresses, dict[int, int]] | None = None

    def swap(self, atoms: Reals, lead: Reals, old: Layout | None, new: Layout) -> list[Reals]:
        """Each worker brings some of the domain's atoms, and gets some of those that arrive."""
        crew, worker, sizes = self._crew, self._crew.worker, None
        if old and (old is new or np.array_equal(old.boxes, new.boxes)):
            addresses, sizes = self._to_neighbours(old, new)
        else:
            addresses = _Addresses.of(new.holders_of(_bounds(atoms, new.reach)), old, new)
        count = _address(atoms, lead, *addresses, self._atoms[worker], self._to[worker])
        self._counts[worker, 0], mail = count, (self._atoms, self._to, self._counts[: crew.size])
        images = _pick(*mail, new.here, worker, crew.size)
        if sizes is None:
            others = {*np.flatnonzero(np.bincount(self._to[worker, :count])).tolist()} - {new.here}
            return [
                images,
                *self.deliver({to: _pick(*mail, to, worker, crew.size) for to in others}),
            ]
        crew.meet()
        lanes = self._post.open_lanes(sizes, _USUAL_DOUBLES).items()
        parcels = self._post.swap({to: _pick(*mail, to, *lane).tobytes() for to, lane in lanes})
        return [images, *(np.frombuffer(each).reshape(-1, ANCHOR) for each in parcels if each)]

    def deliver(self, parcels: Mapping[int, Reals]) -> list[Reals]:
        """Each worker brings parcels for any other domains. Each reaches some worker there."""
        crew, room, labels, end = self._crew, self._atoms.reshape(self._crew.seats, -1), {}, 0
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

    def _to_neighbours(self, old: Layout, new: Layout) -> tuple[_Addresses, dict[int, int]]:
        """An anchor moves by half the skin at most, half a cutoff in one timestep, and its lead."""
        if not self._usual or self._usual[:2] != (old, new):
            views = new.neighbours(old.reach / 2 + new.reach / 4)
            size = 1 + int(_CROSSING * ANCHOR * new.survey.atoms / len(new.boxes))
            sizes = dict.fromkeys({*views.domains.tolist()} - {new.here}, size)
            self._usual = old, new, _Addresses.of(views, old, new), sizes
        return self._usual[2:]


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
    atoms: In2,
    lead: In1,
    owned: In1,
    before: In2,
    now: In2,
    domains: Longs,
    laps: In2,
    periods: In1,
    mail: Out2,
    to: IndicesOut,
) -> int:
    """Copies each owned atom for the views that hold it now, and did not. Returns how many."""
    count, is_loose = 0, not len(owned)
    for first in range(0, len(atoms), BLOCK):
        end = min(first + BLOCK, len(atoms))
        low = high = anchors.new(atoms, first, lead)
        for i in range(first + 1, end):
            x, y, z = anchors.new(atoms, i, lead)
            low = min(low[0], x), min(low[1], y), min(low[2], z)
            high = max(high[0], x), max(high[1], y), max(high[2], z)
        for view in range(len(now)):
            is_near = True
            for axis in range(3):
                is_near &= (now[view, axis] <= high[axis]) & (low[axis] < now[view, HIGH + axis])
            if not is_near:
                continue
            if count + BLOCK > len(mail):
                raise MemoryError("a core cannot hand on so many atoms")
            holds, held = now[view], now[view] if is_loose else before[view]
            for i in range(first, end):
                was = anchors.old(atoms, i)
                is_new = is_in(holds, anchors.new(atoms, i, lead)) > (is_in(held, was) > is_loose)
                if is_new and (is_loose or is_in(owned, was)):
                    copy(mail, count, atoms, i, ANCHOR)
                    for axis in range(3):
                        mail[count, axis] -= laps[view, axis] * periods[axis]
                        mail[count, IMAGE + axis] += laps[view, axis]
                    to[count], count = domains[view], count + 1
    return count


@Kernel
def _pick(mail: Out3, to: Indices2, counts: Longs2, domain: int, first: int, step: int) -> Reals:
    """What every `step`th worker has for that domain."""
    count = 0
    for worker in range(first, len(counts), step):
        for at in range(counts[worker, 0]):
            count += to[worker, at] == domain
    picked, count = np.empty((count, ANCHOR)), 0
    for worker in range(first, len(counts), step):
        atoms = mail[worker]
        for at in range(counts[worker, 0]):
            if to[worker, at] == domain:
                copy(picked, count, atoms, at, ANCHOR)
                count += 1
    return picked
