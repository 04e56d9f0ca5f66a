"""The messages between domains, and between them and the cells.

Every domain that holds an atom has a copy of it, and moves that copy itself. So a timestep needs
one hop: each domain tells the others its part of the force on the atoms that they hold, and all add
the parts up in the same order. The same message brings the atoms that the receiver begins to hold.

A message is a flat array: a header, rows of parts, and rows of arriving atoms. Domains keep their
atoms in the order of their ids, so until an anchor changes, both ends know whose each row is.
Otherwise the message is *labelled*: each row begins with an id.
"""

import itertools
from collections.abc import Sequence

import numpy as np

import lockstep
from lockstep.apps.kernels import simd
from lockstep.apps.kernels.kernel import (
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
from lockstep.apps.md.domains.charts import Routes
from lockstep.apps.md.timestep.layout import ATOM, ID
from lockstep.apps.md.timestep.rows import gather, scatter

NO_ROUTES = Routes(np.empty(0, np.int32), np.empty(0, np.int32))
NO_PARTS = np.empty((0, 0))

_PARTS, _LABELLED, _ARRIVALS, _HEADER = range(4)
_SKIP = 64
_ALIGNED = 8  # A message that begins in the middle of a cache line would be copied.


def send(atoms: Reals, parts: Reals, shared: Routes, leaving: Routes = NO_ROUTES) -> list[Reals]:
    """For each partner, the `parts` of the `shared` rows. With `leaving` atoms it is labelled."""
    ends = np.zeros(max(len(shared.starts), len(leaving.starts)), np.int32)
    width = parts.shape[1] + (leaving is not NO_ROUTES)
    room = (_HEADER + _ALIGNED) * len(ends) + len(shared.rows) * width + len(leaving.rows) * ATOM
    _pack(atoms, parts, *shared, *leaving, packed := lockstep.empty(room), ends)
    return [packed[at + -at % _ALIGNED : end] for at, end in itertools.pairwise(ends.tolist())]


def arrivals(packed: Reals) -> Reals:
    """The atoms in some joined messages, in the order of ids."""
    atoms = _arrivals(packed)
    return atoms.take(np.argsort(atoms[:, ID]), axis=0) if len(atoms) > 1 else atoms


def joined(messages: Sequence[Reals]) -> Reals:
    return np.concatenate(messages) if messages else np.empty(0)


def load() -> None:
    load_all(_pack, _arrivals, add_up)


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
    width, is_labelled = parts.shape[1], len(leaving_starts) > 0
    for partner in range(len(ends) - 1):
        head = signed(ends[partner] + -ends[partner] % _ALIGNED)
        at = head + _HEADER
        begin, end = (starts[partner], starts[partner + 1]) if len(starts) else (0, 0)
        if is_labelled:
            for each in range(begin, end):
                i = unsigned(rows[unsigned(each)])
                out[unsigned(at)], matters = atoms[i, ID], False
                for column in range(width):
                    out[unsigned(at + 1 + column)] = part = parts[i, column]
                    matters |= part != 0
                at += (1 + width) * matters
        else:
            at = gather(out, at, parts, rows[begin:end])
        out[head + _PARTS], out[head + _LABELLED], last = at - head - _HEADER, is_labelled, at
        if is_labelled:
            last = gather(
                out, at, atoms, leaving[leaving_starts[partner] : leaving_starts[partner + 1]]
            )
        out[head + _ARRIVALS], ends[partner + 1] = last - at, last


@Kernel
def _arrivals(packed: In1) -> Reals:
    at = count = 0
    while at < len(packed):
        more = int(packed[at + _ARRIVALS])
        at, count = at + _HEADER + int(packed[at + _PARTS]) + more, count + more
    atoms, at, count = np.empty(count), 0, 0
    while count < len(atoms):
        more = int(packed[at + _ARRIVALS])
        at += _HEADER + int(packed[at + _PARTS])
        for each in range(more):
            atoms[unsigned(count + each)] = packed[unsigned(at + each)]
        at, count = at + more, count + more
    return atoms.reshape(-1, ATOM)


@inlined
def _find(ids: Reals, packed: Reals, at: int, stride: int, rows: Indices) -> bool:
    """Finds the row of each label in the sorted `ids`. Labels rise too, mostly in small steps."""
    row = 0
    for each in range(len(rows)):
        label = packed[unsigned(at + each * stride)]
        while ids[unsigned(row + _SKIP)] <= label:
            row += _SKIP
        ahead = simd.DOUBLES
        while ahead == simd.DOUBLES:
            ahead = simd.count_less(simd.load(ids, row), label)
            row += ahead
        rows[each] = row
        if ids[unsigned(row)] != label:
            return False
    return True


@Kernel
def add_up(
    packed: In1, width: int, own: In2, place: int, atoms: In2, starts: IndicesIn, rows: IndicesIn
) -> Reals:
    """Each atom's total. The `own` parts come before message `place`.

    `starts` and `rows` are the routes to those who have sent the messages.
    """
    totals, ids, at, message = np.zeros((len(atoms), width)), np.empty(0), 0, 0
    while True:
        if message == place:
            flat, mine = totals.reshape(-1), own.reshape(-1)
            for each in range(len(mine)):
                flat[each] += mine[each]
        if at == len(packed):
            return totals
        size, skipped = int(packed[at + _PARTS]), int(packed[at + _ARRIVALS])
        is_labelled, at = packed[at + _LABELLED], at + _HEADER
        if is_labelled and size:
            if not len(ids):
                ids = np.append(atoms[:, ID], np.full(_SKIP, np.inf))
            found = np.empty(size // (1 + width), np.int32)
            assert _find(ids, packed, at, 1 + width, found), "a force on an atom that is not held"
            scatter(totals, found, packed, at + 1, 1 + width)
        elif not is_labelled:
            shared = rows[starts[message] : starts[message + 1]]
            assert size == len(shared) * width, "two domains disagree on the atoms that both hold"
            scatter(totals, shared, packed, at, width)
        at, message = at + size + skipped, message + 1
