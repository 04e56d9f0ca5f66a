"""Hands atoms and ghosts between partitions, in one message for each partner.

A partition's partners are itself and those whose domains are near its own. The sender chooses for
each exactly the ghosts within the cutoff of its domain, and shifts them to their periodic places.
Atoms that have left the sender's domain ride in the same message, so a timestep has one hop.

A message is a flat array: a header, the ghosts, the atoms that arrive, and a label for each ghost
if the potential needs them. A label holds the ghost's type and the partition that owns it.
"""

import math
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np

import lockstep
from lockstep.apps.md.kernel import (
    In1,
    In2,
    Indices,
    IndicesIn,
    IndicesOut,
    Kernel,
    Out1,
    Out2,
    Reals,
    inlined,
    load_all,
    unsigned,
)
from lockstep.apps.md.layout import ATOM, IMAGE, POINT, TYPE

WIDTH_MIN = 1.5
"""The least width of a cell, in cutoffs, along an axis that is divided."""
MOVE_MAX = 0.49
"""The longest move in one timestep, in cutoffs. Then only neighbours need to hear of an atom."""
HEARING = (1 + MOVE_MAX + WIDTH_MIN) / 2
"""In cutoffs: domains that are further apart are not partners."""

# A chart has a row for the box, one for its lengths and the cutoff, and one for each partner.
_BOX, _LENGTHS, _PARTNERS = 0, 1, 2
_HIGH, _REACH, _PARTITION = 3, 3, 6

_GHOSTS, _ARRIVALS, _HEADER = 0, 1, 2
_TYPE_BITS = 10
_ZONES = 64  # Two bits for each axis: near the low face, near the high face.
_COPIES = np.array([2 ** zone.bit_count() - 1 for zone in range(_ZONES)])


class Place(NamedTuple):
    """A partition's domain during one step."""

    chart: Any
    others: list[int]
    """Its partners, after itself."""
    cost_s: float
    """Of one timestep."""

    def exchange(self, step: lockstep.Step, messages: Sequence[Any]) -> list[Any]:
        """Gives each partner its message, and returns theirs."""
        return [messages[0], *step.exchange_each(messages[1:], among=self.others)]


class Halo(NamedTuple):
    """What a potential needs to know of a ghost, besides its position."""

    labelled: bool
    extra: bool = False
    """The column `POINT`."""

    def send(self, chart: Reals, atoms: Reals) -> tuple[Reals, ...]:
        """The atoms that stay, then a message for each partner. It reorders `atoms`."""
        zones, counts = np.empty(len(atoms), np.int32), np.zeros(_ZONES, np.int32)
        staying = _classify(atoms, chart, zones, counts)
        order, starts = _sort_by_zone(zones[:staying], counts)
        ends = np.zeros(len(chart) - _PARTNERS + 1, np.int32)
        room = 5 * int(counts @ _COPIES) + 64 * (len(atoms) - staying + len(chart))
        given = (atoms, order, starts, zones[staying:], chart, 3 + self.extra, self.labelled)
        while not _pack(*given, packed := np.empty(room), ends):
            room *= 2
        edges = ends.tolist()
        return atoms[:staying], *map(packed.__getitem__, map(slice, edges, edges[1:]))

    def receive(self, messages: Sequence[Reals], columns: int) -> tuple[Reals, Reals, Indices]:
        """The atoms that have arrived, the ghosts as points, and the ghosts' owners if labelled."""
        return _unpack(np.concatenate(messages), 3 + self.extra, self.labelled, columns)


def chart_of(origin: Any, lengths: Any, cutoff: float, partners: Any) -> Reals:
    """`partners` has rows of a low corner, a high corner and a partition: first one's own."""
    reach = cutoff * (1 + 1e-9)
    head = [[*origin, *np.add(origin, lengths), 0], [*lengths, reach, 0, 0, 0]]
    return np.concatenate([head, partners], dtype=float)


def partners_in(chart: Reals) -> Indices:
    return chart[_PARTNERS:, _PARTITION].astype(np.int32)


def bounds_in(chart: Reals) -> Reals:
    return chart[_PARTNERS, :_PARTITION].reshape(2, 3)


def joined(atoms: Reals, arrived: Reals, returned: bool) -> Reals:
    """A copy to change. One that the task returns is made in shared memory."""
    empty = lockstep.empty if returned else np.empty
    return np.concatenate([atoms, arrived], out=empty((len(atoms) + len(arrived), ATOM)))


def load() -> None:
    load_all(_classify, _sort_by_zone, _pack, _unpack)


@inlined
def holds(boxes: Reals, row: int, atoms: Reals, i: int) -> bool:
    inside = True
    for axis in range(3):
        x = atoms[i, axis]
        inside &= (boxes[row, axis] <= x) & (x < boxes[row, _HIGH + axis])
    return inside


@inlined
def home(boxes: Reals, first: int, atoms: Reals, i: int) -> int:
    """The row, from `first` on, whose box holds an atom. One of them must."""
    row = first
    while row < len(boxes) - 1 and not holds(boxes, row, atoms, i):
        row += 1
    return row


@Kernel
def _classify(atoms: Out2, chart: In2, zones: IndicesOut, counts: IndicesOut) -> int:
    """Moves the atoms that have left to the end, wrapped into the box, and counts the zones.

    For an atom that has left, `zones` gets the partner that it goes to.
    """
    staying, i, reach, own = len(atoms), 0, chart[_LENGTHS, _REACH], chart[_PARTNERS]
    while i < staying:
        zone, inside = 0, True
        for axis in range(3):
            x, low, high = atoms[unsigned(i), axis], own[axis], own[_HIGH + axis]
            zone |= (int(x < low + reach) | int(x >= high - reach) << 1) << 2 * axis
            inside &= (low <= x) & (x < high)
        if inside:
            zones[unsigned(i)] = zone
            counts[unsigned(zone)] += 1
            i += 1
            continue
        for axis in range(3):
            x, origin, end = atoms[i, axis], chart[_BOX, axis], chart[_BOX, _HIGH + axis]
            if not origin <= x < end:
                laps = math.floor((x - origin) / chart[_LENGTHS, axis])
                x -= laps * chart[_LENGTHS, axis]
                if x >= end:  # Rounding put it on the far face.
                    laps, x = laps + 1, origin
                atoms[i, axis] = max(x, origin)
                atoms[i, IMAGE + axis] += laps
        staying -= 1
        zones[staying] = home(chart, _PARTNERS, atoms, i) - _PARTNERS
        for column in range(ATOM):
            atoms[i, column], atoms[staying, column] = atoms[staying, column], atoms[i, column]
    return staying


@Kernel
def _sort_by_zone(zones: IndicesIn, counts: IndicesIn) -> tuple[Indices, Indices]:
    starts, order = np.zeros(_ZONES + 1, np.int32), np.empty(len(zones), np.int32)
    for zone in range(_ZONES):
        starts[zone + 1] = starts[zone] + counts[zone]
    places = starts.copy()
    for i in range(len(zones)):
        order[unsigned(places[unsigned(zones[i])])] = i
        places[unsigned(zones[i])] += 1
    return order, starts


@inlined
def _laps(chart: Reals, row: int, axis: int, low: float, high: float) -> range:
    """The shifts, in box lengths, that bring part of an interval within reach of a partner."""
    reach, length = chart[_LENGTHS, _REACH], chart[_LENGTHS, axis]
    first = math.ceil((chart[row, axis] - reach - high) / length)
    return range(first, math.floor((chart[row, _HIGH + axis] + reach - low) / length) + 1)


@inlined
def _facing(chart: Reals, row: int, axis: int, laps: int) -> int:
    """The zone bit that an atom needs along an axis to be a partner's ghost."""
    above = laps < 0 or (laps == 0 and chart[row, axis] >= chart[_PARTNERS, _HIGH + axis])
    below = laps > 0 or (laps == 0 and chart[row, _HIGH + axis] <= chart[_PARTNERS, axis])
    return (int(below) | int(above) << 1) << 2 * axis


@inlined
def _frame(chart: Reals, row: int, a: int, b: int, c: int) -> Any:
    shift = (a * chart[_LENGTHS, 0], b * chart[_LENGTHS, 1], c * chart[_LENGTHS, 2])
    low = (chart[row, 0], chart[row, 1], chart[row, 2])
    return shift, low, (chart[row, 3], chart[row, 4], chart[row, 5]), chart[_LENGTHS, _REACH]


@inlined
def _put(out: Reals, at: int, atoms: Reals, i: int, frame: Any, width: int) -> bool:
    """Writes a ghost, and says whether it is within reach. Not branching on that is faster."""
    shift, low, high, reach = frame
    square = 0.0
    for axis in range(3):
        out[unsigned(at + axis)] = x = atoms[unsigned(i), axis] + shift[axis]
        gap = x - min(max(x, low[axis]), high[axis])
        square += gap * gap
    if width > 3:
        out[unsigned(at + 3)] = atoms[unsigned(i), POINT]
    is_near: bool = square < reach * reach
    return is_near


@Kernel
def _pack(
    atoms: In2,
    order: IndicesIn,
    starts: IndicesIn,
    homes: IndicesIn,
    chart: In2,
    width: int,
    labelled: bool,
    out: Out1,
    ends: IndicesOut,
) -> bool:
    """False if `out` is too short. `homes` are the partners of the atoms that have left."""
    own, staying, labels = chart[_PARTNERS], len(order), np.empty(len(out) // 3 + 1, np.int32)
    mine = int(own[_PARTITION]) << _TYPE_BITS
    for partner in range(len(ends) - 1):
        row, first, count = _PARTNERS + partner, ends[partner] + _HEADER, 0
        room = (len(out) - first - len(homes) * ATOM - 1) // (width + 1)
        if room < 0:
            return False
        for a in _laps(chart, row, 0, own[0], own[3]):
            for b in _laps(chart, row, 1, own[1], own[4]):
                for c in _laps(chart, row, 2, own[2], own[5]):
                    facing = _facing(chart, row, 0, a) | _facing(chart, row, 1, b)
                    facing |= _facing(chart, row, 2, c)
                    frame = _frame(chart, row, a, b, c)
                    for zone in range(_ZONES if facing else 0):
                        if zone & facing != facing:
                            continue
                        if count + starts[zone + 1] - starts[zone] > room:
                            return False
                        for i in order[starts[zone] : starts[zone + 1]]:
                            labels[unsigned(count)] = mine + int(atoms[unsigned(i), TYPE])
                            count += _put(out, first + count * width, atoms, i, frame, width)
        # From their wrapped positions, so that the new owner and all others agree on them.
        for i in range(staying, len(atoms)):
            owner = int(chart[_PARTNERS + homes[i - staying], _PARTITION]) << _TYPE_BITS
            for a in _laps(chart, row, 0, atoms[i, 0], atoms[i, 0]):
                for b in _laps(chart, row, 1, atoms[i, 1], atoms[i, 1]):
                    for c in _laps(chart, row, 2, atoms[i, 2], atoms[i, 2]):
                        if count >= room:
                            return False
                        if not (homes[i - staying] == partner and a == b == c == 0):
                            labels[count] = owner + int(atoms[i, TYPE])
                            frame = _frame(chart, row, a, b, c)
                            count += _put(out, first + count * width, atoms, i, frame, width)
        at, arrivals = first + count * width, 0
        for i in range(staying, len(atoms)):
            if homes[i - staying] == partner:
                for column in range(ATOM):
                    out[at + column] = atoms[i, column]
                at, arrivals = at + ATOM, arrivals + 1
        if labelled:
            labels[count], tail = 0, out[at : at + (count + 1) // 2].view(np.int32)
            for i in range(len(tail)):
                tail[i] = labels[i]
            at += len(tail) // 2
        out[ends[partner] + _GHOSTS], out[ends[partner] + _ARRIVALS] = count, arrivals
        ends[partner + 1] = at
    return True


@Kernel
def _unpack(packed: In1, width: int, labelled: bool, columns: int) -> tuple[Reals, Reals, Indices]:
    arrived = np.empty((len(packed) // ATOM, ATOM))
    ghosts = np.zeros((len(packed) // width, columns))
    owners = np.empty(len(ghosts), np.int32)
    at = count = arrivals = 0
    while at < len(packed):
        more, atoms, at = int(packed[at + _GHOSTS]), int(packed[at + _ARRIVALS]), at + _HEADER
        for i in range(count, count + more):
            for axis in range(3):
                ghosts[unsigned(i), axis] = packed[unsigned(at + axis)]
            if width > 3:
                ghosts[unsigned(i), POINT] = packed[unsigned(at + 3)]
            at += width
        for i in range(arrivals, arrivals + atoms):
            for column in range(ATOM):
                arrived[i, column] = packed[at + column]
            at += ATOM
        if labelled:
            labels = packed[at : at + (more + 1) // 2].view(np.int32)
            for i in range(more):
                ghosts[unsigned(count + i), TYPE] = labels[i] & (1 << _TYPE_BITS) - 1
                owners[unsigned(count + i)] = labels[i] >> _TYPE_BITS
            at += len(labels) // 2
        count, arrivals = count + more, arrivals + atoms
    return arrived[:arrivals], ghosts[:count], owners[: count if labelled else 0]
