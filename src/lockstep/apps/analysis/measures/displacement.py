"""Mean squared displacement since the input, or since step 0 where the snapshot has no `starts`.

Each partition carries its own atoms' starting points from step to step. When an atom leaves, its
starting point is offered to the neighbours. The few that none of them claims, because the atom
crossed a whole partition between two snapshots, go to all partitions. Those that come from
pieces without cells meet the requests for them at a partition that their id names.
In a dump or a simulation of the user's own, an atom may be missing from some steps. Its starting
point then waits for it at that meeting place.

They are carried as a block that stays the same for many steps, and so is not sent to the partner
again, and as the changes since. A step that does not measure drops them. They are then taken from
the snapshot's `starts`, and without those they are NaN.
"""

from typing import Any

import numpy as np

import lockstep
from lockstep.apps.analysis import routing
from lockstep.apps.analysis.halo import Around, join_records
from lockstep.apps.analysis.routing import Parcel
from lockstep.apps.atoms import snapshot
from lockstep.apps.atoms.prism import Prism
from lockstep.apps.kernels import exact_sums
from lockstep.apps.kernels.kernel import Array, Kernel, frozen, inlined, signed, unsigned

ORIGINS = "msd origins"
CHANGES = "msd changes"
_ABSENT = "msd origins of absent atoms"
_CHANGED_SHARE_MAX = 0.25
_ORIGIN = np.dtype([("id", np.int64), ("position", np.float64, 3)])
_DROPPED = np.empty(0, _ORIGIN), np.empty(0, np.int32), np.empty(0, _ORIGIN)
_SCRAMBLER = np.uint64(0x9E3779B97F4A7C15)  # 2**64 over the golden ratio.

Changes = tuple[Array, Array]
"""The rows of the base whose atoms have left, and the origins of those that have come."""


def carried_origins(step: lockstep.AnalysisStep) -> Any:
    """As one block, which may be carried as `ORIGINS` without any `CHANGES`."""
    return origins_of(*_sources(step))


def _sources(step: lockstep.AnalysisStep, reads_starts: bool = True) -> tuple[Any, Any, Any, bool]:
    has_starts = reads_starts and snapshot.STARTS in step.names
    starts = step.snapshot(snapshot.STARTS) if has_starts else None
    return step.carried(ORIGINS), step.carried(CHANGES), starts, not step.when(bool)


def declare(
    step: lockstep.AnalysisStep,
    prism: Prism,
    atoms: list[Any],
    around: Around | None,
    is_foreign: bool,
) -> tuple[Any, Any]:
    """From a cell's ids, positions and images: their squared displacements, and the mean of all.

    Without `around`, their origins may be on any partition. A snapshot that `is_foreign` has no
    `starts` of ours, and its atoms may come back.
    """
    sources = _sources(step, not is_foreign)
    rows, newcomers, leavers = match_origins(sources, atoms[0])
    if around and not is_foreign:
        arrivals, claimed = claim_origins(around.swap(step, leavers), newcomers)
        strays = find_strays(leavers, around.swap(step, claimed))
        found = [arrivals, step.allreduce(join_records, strays)]
    else:
        met = routing.route(step, to_meeting(leavers, newcomers, step.partition, step.partitions))
        answers, absent = from_meeting(met, step.carried(_ABSENT) if is_foreign else None)
        found = [origins_in(routing.route(step, answers))]
        if is_foreign:
            step.carry(_ABSENT, absent)
    squares, total, base, changes = measure_displacement(sources, rows, found, *atoms, prism)
    step.carry(ORIGINS, base)
    step.carry(CHANGES, changes)
    return squares, mean_of(step.reduce(np.add, total))


@lockstep.task
def origins_of(
    base: Array | None, changes: Changes | None, starts: Array | None, is_first: bool
) -> Array | None:
    carried = _apply_changes(base, changes)
    if starts is None and is_first:
        return np.empty(0, _ORIGIN)
    if starts is None or carried is not None:
        return carried
    origins = np.empty(len(starts), _ORIGIN)
    origins["id"], origins["position"] = starts[:, 0], starts[:, 1:]
    return origins


def _apply_changes(base: Array | None, changes: Changes | None) -> Array | None:
    if base is None or changes is None:
        return base
    gone, added = changes
    return join_records(base.take(np.delete(np.arange(len(base)), gone)), added)


def find_changes(base: Array | None, others: Array, rows: Array) -> tuple[Array, Changes | None]:
    """`rows` are each atom's, in the base followed by the `others`."""
    if base is None:
        return others.take(rows), None
    stayed = rows < len(base)
    gone = np.delete(np.arange(len(base), dtype=np.int32), rows[stayed])
    added = others.take(rows[~stayed] - len(base))
    if max(len(gone), len(added)) > _CHANGED_SHARE_MAX * len(base):
        return join_records(base, others).take(rows), None
    return base, (gone, added)


def _parts(sources: tuple[Any, ...]) -> tuple[Array, Array, Array] | None:
    """`origins_of` as a base and its changes, which spares a copy."""
    (base, changes, *_), (empty, no_rows, _) = sources, _DROPPED
    if base is not None:
        return base, *(changes or (no_rows, empty))
    origins = origins_of(*sources)
    return None if origins is None else (empty, no_rows, origins)


@lockstep.task(outputs=3)
def match_origins(sources: tuple[Any, ...], ids: Array) -> tuple[Array, Array, Array]:
    """Each atom's row in the base and the added, or -1; the ids without one; and who has left."""
    base, gone, added = _parts(sources) or _DROPPED
    is_free = np.ones(len(base) + len(added), bool)
    is_free[gone], rows = False, np.empty(len(ids), np.int32)
    slots = np.full(4 << len(is_free).bit_length(), -1, np.int32)
    _match(frozen(ids, np.int64), np.concatenate([base["id"], added["id"]]), is_free, slots, rows)
    leavers = base.compress(is_free[: len(base)]), added.compress(is_free[len(base) :])
    return rows, ids[rows < 0], join_records(*leavers)


@inlined
def _slot_of(wanted: int, offered: Array, slots: Array) -> int:
    """In a hash table of rows: the slot that has the id, or else a vacant one."""
    slot = signed(unsigned(wanted) * _SCRAMBLER >> unsigned(32)) & len(slots) - 1
    while slots[slot] >= 0 and offered[slots[slot]] != wanted:
        slot = slot + 1 & len(slots) - 1
    return slot


@Kernel
def _match(wanted: Array, offered: Array, is_free: Array, slots: Array, rows: Array) -> None:
    for row in range(len(offered)):
        if is_free[row]:
            slots[_slot_of(offered[row], offered, slots)] = row
    for at in range(len(wanted)):
        rows[at] = slots[_slot_of(wanted[at], offered, slots)]
        if rows[at] >= 0:
            is_free[rows[at]] = False


def _squares_of(positions: Array, shifts: Array, base: Array, others: Array, rows: Array) -> Array:
    first, second = (frozen(each.view(float).reshape(-1, 4), float) for each in (base, others))
    squares = np.empty(len(rows))
    _square(frozen(positions, float), frozen(shifts, float), first, second, rows, squares)
    return squares


@Kernel
def _square(
    positions: Array, shifts: Array, base: Array, others: Array, rows: Array, squares: Array
) -> None:
    for at in range(len(rows)):
        row, total = rows[at], 0.0
        origin = base[row] if row < len(base) else others[row - len(base)]
        for axis in range(3):
            gap = positions[at, axis] + shifts[at, axis] - origin[1 + axis]
            total += gap * gap
        squares[at] = total


def warm_up() -> None:
    rows, _, origins = match_origins((None, None, None, True), np.empty(0, np.int64))
    _squares_of(np.empty((0, 3)), np.empty((0, 3)), origins, origins, rows)


@lockstep.task(outputs=2)
def claim_origins(offers: list[Array], newcomers: Array) -> tuple[Array, Array]:
    offered = join_records(*offers)
    arrivals = offered.take(common(newcomers, offered["id"])[1])
    return arrivals, arrivals["id"].copy()


@lockstep.task
def find_strays(leavers: Array, claimed: list[Array]) -> Array:
    return np.delete(leavers, common(leavers["id"], np.concatenate(claimed))[0])


@lockstep.task
def to_meeting(leavers: Array, newcomers: Array, partition: int, partitions: int) -> Parcel:
    """Offers, which have no asker, and requests."""
    requests = np.zeros(len(newcomers), _ORIGIN)
    requests["id"] = newcomers
    origins = join_records(leavers, requests)
    askers = np.repeat([-1, partition], [len(leavers), len(requests)])
    return Parcel(origins["id"] % partitions, {"origins": origins, "askers": askers})


@lockstep.task(outputs=2)
def from_meeting(parcels: list[Parcel], absent: Array | None) -> tuple[Parcel, Array]:
    """The answers, and the origins that nobody has asked for."""
    origins, askers = routing.join(parcels).arrays.values()
    asks, offers = askers >= 0, origins[askers < 0]
    offers = offers if absent is None else join_records(absent, offers)
    here, there = common(origins["id"][asks], offers["id"])
    return Parcel(askers[asks][here], {"origins": offers.take(there)}), np.delete(offers, there)


@lockstep.task
def origins_in(parcels: list[Parcel]) -> Array:
    return routing.join(parcels).arrays["origins"]


@lockstep.task(outputs=4)
def measure_displacement(
    sources: tuple[Any, ...],
    rows: Array,
    found: list[Array],
    ids: Array,
    positions: Array,
    images: Array,
    prism: Prism,
) -> tuple[Array, Array, Array, Changes | None]:
    parts, shifts, unknown = _parts(sources), prism.shifts(images), np.flatnonzero(rows < 0)
    base, _, added = parts or _DROPPED
    new = np.empty(len(unknown), _ORIGIN)
    # An atom that is seen for the first time begins here, unless all origins have been dropped.
    new["position"] = positions.take(unknown, 0) + shifts.take(unknown, 0) if parts else np.nan
    new["id"], offered = ids[unknown], join_records(*found)
    here, there = common(new["id"], offered["id"])
    new.put(here, offered.take(there))
    others, rows = join_records(added, new), rows.copy()
    rows[unknown] = len(base) + len(added) + np.arange(len(new))
    squares = _squares_of(positions, shifts, base, others, rows)
    return squares, _add_squares(squares), *find_changes(sources[0], others, rows)


@lockstep.task
def distances_of(squares: Array) -> Array:
    return np.asarray(np.sqrt(squares))


def _add_squares(squares: Array) -> Array:
    """Their exact sum, so that it does not matter who has which atom, and their number."""
    return np.array([exact_sums.as_fraction(squares), len(squares)], object)


@lockstep.task
def mean_of(sums: Array) -> float:
    return float(sums[0] / max(sums[1], 1))


def common(wanted: Array, offered: Array) -> tuple[Array, Array]:
    """For each wanted id that is on offer, its place in both arrays."""
    if not len(offered) or not len(wanted):
        return np.empty(0, np.intp), np.empty(0, np.intp)
    wanted, offered = np.ascontiguousarray(wanted), np.ascontiguousarray(offered)
    here, there = (
        np.argsort(ids) if (ids[1:] < ids[:-1]).any() else np.arange(len(ids))
        for ids in (wanted, offered)
    )
    there = there.take(np.searchsorted(offered[there], wanted[here]), mode="clip")
    same = offered[there] == wanted[here]
    return here[same], there[same]
