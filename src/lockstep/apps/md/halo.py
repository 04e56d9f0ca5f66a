"""The messages between domains, and between them and the cells.

Every domain that holds an atom has a copy of it, and moves that copy itself. So a timestep needs
one hop: each domain tells the others its part of the force on the atoms that they hold, and all add
the parts up in the same order. The same message brings the atoms that the receiver begins to hold.

A message is a flat array: two counts, rows of an id and its parts, and rows of arriving atoms.
"""

from collections.abc import Sequence

import numpy as np

import lockstep
from lockstep.apps.md.charts import Routes
from lockstep.apps.md.kernel import (
    In1,
    In2,
    Indices,
    IndicesIn,
    IndicesOut,
    Kernel,
    Out1,
    Reals,
    inlined,
    load_all,
    signed,
    unsigned,
)
from lockstep.apps.md.layout import ATOM, ID

NO_ROUTES = Routes(np.empty(0, np.int32), np.empty(0, np.int32))
NO_PARTS = np.empty((0, 0))

_PARTS, _ARRIVALS, _HEADER = 0, 1, 2
_SCRAMBLE = np.uint64(0x9E3779B97F4A7C15)


def send(atoms: Reals, parts: Reals, shared: Routes, leaving: Routes) -> list[Reals]:
    """For each partner, the `parts` of the `shared` rows, and the `leaving` atoms."""
    ends = np.zeros(max(len(shared.starts), len(leaving.starts)), np.int32)
    room = _HEADER * len(ends) + len(shared.rows) * (1 + parts.shape[1]) + len(leaving.rows) * ATOM
    _pack(atoms, parts, *shared, *leaving, packed := lockstep.empty(room), ends)
    edges = ends.tolist()
    return [*map(packed.__getitem__, map(slice, edges, edges[1:]))]


def joined(messages: Sequence[Reals]) -> Reals:
    return np.concatenate(messages) if messages else np.empty(0)


def load() -> None:
    load_all(_pack, arrivals, index, add_up)


@Kernel
def _pack(
    atoms: In2,
    parts: In2,
    starts: IndicesIn,
    rows: IndicesIn,
    leaving_starts: IndicesIn,
    leaving: IndicesIn,
    out: Out1,
    ends: IndicesOut,
) -> None:
    width = parts.shape[1]
    for partner in range(len(ends) - 1):
        head = signed(ends[partner])
        at = head + _HEADER
        if len(starts):
            for i in rows[starts[partner] : starts[partner + 1]]:
                out[unsigned(at)], matters = atoms[unsigned(i), ID], False
                for column in range(width):
                    out[unsigned(at + 1 + column)] = part = parts[unsigned(i), column]
                    matters |= part != 0
                at += (1 + width) * matters
        out[head + _PARTS], out[head + _ARRIVALS] = (at - head - _HEADER) // (1 + width), 0
        if len(leaving_starts):
            for i in leaving[leaving_starts[partner] : leaving_starts[partner + 1]]:
                for column in range(ATOM):
                    out[unsigned(at + column)] = atoms[unsigned(i), column]
                at += ATOM
            out[head + _ARRIVALS] = leaving_starts[partner + 1] - leaving_starts[partner]
        ends[partner + 1] = at


@Kernel
def arrivals(packed: In1, width: int) -> Reals:
    """The atoms in some joined messages, whose parts are `width` wide."""
    at = count = 0
    while at < len(packed):
        more = int(packed[at + _ARRIVALS])
        at += _HEADER + int(packed[at + _PARTS]) * (1 + width) + more * ATOM
        count += more
    atoms, at, count = np.empty(count * ATOM), 0, 0
    while count < len(atoms):
        more = int(packed[at + _ARRIVALS]) * ATOM
        at += _HEADER + int(packed[at + _PARTS]) * (1 + width)
        for each in range(more):
            atoms[unsigned(count + each)] = packed[unsigned(at + each)]
        at, count = at + more, count + more
    return atoms.reshape(-1, ATOM)


@inlined
def _slot_of(table: Indices, atoms: Reals, key: float) -> int:
    """Where the table has the atom with this id, or else a gap."""
    slot = unsigned(signed(key)) * _SCRAMBLE >> unsigned(32) & unsigned(len(table) - 1)
    while table[slot] >= 0 and atoms[unsigned(table[slot]), ID] != key:
        slot = slot + unsigned(1) & unsigned(len(table) - 1)
    return slot


@Kernel
def index(atoms: In2) -> Indices:
    """A hash table from ids to rows."""
    size = 1
    while size <= 2 * len(atoms):
        size *= 2
    table = np.full(size, -1, np.int32)
    for i in range(len(atoms)):
        table[_slot_of(table, atoms, atoms[i, ID])] = i
    return table


@Kernel
def add_up(packed: In1, width: int, own: In2, place: int, atoms: In2, table: IndicesIn) -> Reals:
    """Each atom's total. The `own` parts, for the first rows, come before message `place`."""
    totals, at, message = np.zeros((len(atoms), width)), 0, 0
    while True:
        if message == place:
            flat, mine = totals.reshape(-1), own.reshape(-1)
            for each in range(len(mine)):
                flat[each] += mine[each]
        if at == len(packed):
            return totals
        count, skipped = int(packed[at + _PARTS]), int(packed[at + _ARRIVALS]) * ATOM
        at += _HEADER
        for _ in range(count):
            row = table[_slot_of(table, atoms, packed[unsigned(at)])]
            assert row >= 0, "a force on an atom that this domain does not hold"
            for column in range(width):
                totals[unsigned(row), column] += packed[unsigned(at + 1 + column)]
            at += 1 + width
        at, message = at + skipped, message + 1
