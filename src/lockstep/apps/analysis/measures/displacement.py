"""Mean squared displacement since the input, or since step 0 where the snapshot has no `starts`.

Each partition carries its own atoms' starting points from step to step. When an atom leaves, its
starting point is offered to the neighbours. The few that none of them claims, because the atom
crossed a whole partition between two snapshots, go to all partitions. Those that come from
pieces without cells meet the requests for them at a partition that their id names.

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
from lockstep.apps.kernels.kernel import Array

ORIGINS = "msd origins"
CHANGES = "msd changes"
_CHANGED_SHARE_MAX = 0.25
_ORIGIN = np.dtype([("id", np.int64), ("position", np.float64, 3)])

Changes = tuple[Array, Array]
"""The rows of the base whose atoms have left, and the origins of those that have come."""


def carried_origins(step: lockstep.AnalysisStep) -> Any:
    """As one block, which may be carried as `ORIGINS` without any `CHANGES`."""
    return origins_of(*_sources(step))


def _sources(step: lockstep.AnalysisStep) -> tuple[Any, Any, Any, bool]:
    starts = step.snapshot(snapshot.STARTS) if snapshot.STARTS in step.names else None
    return step.carried(ORIGINS), step.carried(CHANGES), starts, not step.when(bool)


def declare(
    step: lockstep.AnalysisStep, prism: Prism, atoms: list[Any], around: Around | None
) -> tuple[Any, Any]:
    """From a cell's ids, positions and images: their squared displacements, and the mean of all.

    Without `around`, their origins may be on any partition.
    """
    sources = _sources(step)
    carried, rows, newcomers, leavers = match_origins(sources, atoms[0])
    if around:
        arrivals, claimed = claim_origins(around.swap(step, leavers), newcomers)
        strays = find_strays(leavers, around.swap(step, claimed))
        found = [arrivals, step.allreduce(join_records, strays)]
    else:
        met = routing.route(step, to_meeting(leavers, newcomers, step.partition, step.partitions))
        found = [origins_in(routing.route(step, from_meeting(met)))]
    squares, total, base, changes = measure_displacement(
        sources[:2], carried, rows, found, *atoms, prism
    )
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


def find_changes(
    base: Array | None, changes: Changes | None, rows: Array, origins: Array
) -> tuple[Array, Changes | None]:
    """`rows` are those of `origins` in what `_apply_changes` gave."""
    if base is None:
        return origins, None
    present = np.delete(np.arange(len(base)), changes[0] if changes else [])
    stayed = (rows >= 0) & (rows < len(present))
    gone = np.delete(np.arange(len(base), dtype=np.int32), present[rows[stayed]])
    added = origins[~stayed]
    if max(len(gone), len(added)) > _CHANGED_SHARE_MAX * len(base):
        return origins, None
    return base, (gone, added)


@lockstep.task(outputs=4)
def match_origins(sources: tuple[Any, ...], ids: Array) -> tuple[Array | None, Array, Array, Array]:
    """The origins, each atom's row in them or -1, the ids that have none, and those that left."""
    origins = origins_of(*sources)
    carried = np.empty(0, _ORIGIN) if origins is None else origins
    here, there = common(ids, carried["id"])
    rows = np.full(len(ids), -1, np.int32)
    rows[here] = there
    return origins, rows, ids[rows < 0], carried.take(np.delete(np.arange(len(carried)), there))


@lockstep.task(outputs=2)
def claim_origins(offers: list[Array], newcomers: Array) -> tuple[Array, Array]:
    offered = join_records(*offers)
    arrivals = offered.take(common(newcomers, offered["id"])[1])
    return arrivals, arrivals["id"].copy()


@lockstep.task
def find_strays(leavers: Array, claimed: list[Array]) -> Array:
    return leavers[~np.isin(leavers["id"], np.concatenate(claimed))]


@lockstep.task
def to_meeting(leavers: Array, newcomers: Array, partition: int, partitions: int) -> Parcel:
    """Offers, which have no asker, and requests."""
    requests = np.zeros(len(newcomers), _ORIGIN)
    requests["id"] = newcomers
    origins = join_records(leavers, requests)
    askers = np.repeat([-1, partition], [len(leavers), len(requests)])
    return Parcel(origins["id"] % partitions, {"origins": origins, "askers": askers})


@lockstep.task
def from_meeting(parcels: list[Parcel]) -> Parcel:
    origins, askers = routing.join(parcels).arrays.values()
    asks, offers = askers >= 0, origins[askers < 0]
    here, there = common(origins["id"][asks], offers["id"])
    return Parcel(askers[asks][here], {"origins": offers.take(there)})


@lockstep.task
def origins_in(parcels: list[Parcel]) -> Array:
    return routing.join(parcels).arrays["origins"]


@lockstep.task(outputs=4)
def measure_displacement(
    before: tuple[Array | None, Changes | None],
    carried: Array | None,
    rows: Array,
    found: list[Array],
    ids: Array,
    positions: Array,
    images: Array,
    prism: Prism,
) -> tuple[Array, Array, Array, Changes | None]:
    unwrapped, unknown = positions + prism.shifts(images), np.flatnonzero(rows < 0)
    origins = lockstep.empty(len(ids), _ORIGIN)
    if carried is not None and len(carried):
        carried.take(rows, out=origins, mode="clip")
    origins["id"] = ids
    # An atom that is seen for the first time begins here, unless all origins have been dropped.
    origins["position"][unknown] = np.nan if carried is None else unwrapped[unknown]
    offered = join_records(*found)
    here, there = common(ids[unknown], offered["id"])
    origins.put(unknown[here], offered.take(there))
    x, y, z = np.square(unwrapped - origins["position"]).T
    squares = x + y + z
    return squares, _add_squares(squares), *find_changes(*before, rows, origins)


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
