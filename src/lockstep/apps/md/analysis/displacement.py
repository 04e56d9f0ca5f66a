"""Mean squared displacement since the first snapshot.

Each partition carries its own atoms' starting points from step to step. When an atom leaves, its
starting point is offered to the neighbours. The few that none of them claims, because the atom
crossed a whole partition between two snapshots, go to all partitions.
"""

from typing import Any

import numpy as np

import lockstep
from lockstep.apps.md import snapshot
from lockstep.apps.md.analysis.halo import join_records, swap
from lockstep.apps.md.analysis.kernels import Array
from lockstep.apps.md.snapshot import Vector

ORIGINS = "msd origins"
_ORIGIN = np.dtype([("id", np.int64), ("position", np.float64, 3)])


def declare_displacement(step: lockstep.AnalysisStep, lengths: Vector) -> Any:
    """Publishes `msd`, and returns a block of how far each atom has moved."""
    ids = step.snapshot(snapshot.IDS)
    origins, unknown, leavers = match_origins(step.carried(ORIGINS), ids)
    arrivals, claimed = claim_origins(swap(step, leavers), ids, unknown)
    strays = step.allreduce(join_records, find_strays(leavers, swap(step, claimed)))
    origins, distances, sums = measure_displacement(
        origins,
        unknown,
        [arrivals, strays],
        step.snapshot(snapshot.POSITIONS),
        step.snapshot(snapshot.IMAGES),
        lengths,
    )
    step.carry(ORIGINS, origins)
    step.publish("msd", mean_of(step.reduce(np.add, sums)))
    return distances


@lockstep.task(outputs=3)
def match_origins(carried: Array | None, ids: Array) -> tuple[Array, Array, Array]:
    """Origins in the order of `ids`, the rows that lack one, and the origins of atoms that left."""
    carried = np.empty(0, _ORIGIN) if carried is None else carried
    here, there = _common(ids, carried["id"])
    origins = np.zeros(len(ids), _ORIGIN)
    origins["id"] = ids
    origins.put(here, carried.take(there))
    left = np.delete(np.arange(len(carried)), there)
    return origins, np.delete(np.arange(len(ids)), here), carried.take(left)


@lockstep.task(outputs=2)
def claim_origins(offers: list[Array], ids: Array, unknown: Array) -> tuple[Array, Array]:
    offered = join_records(*offers)
    arrivals = offered.take(_common(ids[unknown], offered["id"])[1])
    return arrivals, arrivals["id"].copy()


@lockstep.task
def find_strays(leavers: Array, claimed: list[Array]) -> Array:
    return leavers[~np.isin(leavers["id"], np.concatenate(claimed))]


@lockstep.task(outputs=3)
def measure_displacement(
    origins: Array,
    unknown: Array,
    found: list[Array],
    positions: Array,
    images: Array,
    lengths: Vector,
) -> tuple[Array, Array, Array]:
    unwrapped = positions + images * lengths
    origins = origins.copy()
    origins["position"][unknown] = unwrapped[unknown]  # An atom seen for the first time.
    offered = join_records(*found)
    here, there = _common(origins["id"][unknown], offered["id"])
    origins.put(unknown[here], offered.take(there))
    x, y, z = np.square(unwrapped - origins["position"]).T
    squared = x + y + z
    return origins, np.sqrt(squared), np.array([squared.sum(), len(squared)])


@lockstep.task
def mean_of(sums: Array) -> float:
    return float(sums[0] / max(sums[1], 1))


def _common(wanted: Array, offered: Array) -> tuple[Array, Array]:
    """For each wanted id that is on offer, its place in both arrays."""
    if not len(offered) or not len(wanted):
        return np.empty(0, np.intp), np.empty(0, np.intp)
    wanted, offered = np.ascontiguousarray(wanted), np.ascontiguousarray(offered)
    here, there = np.argsort(wanted), np.argsort(offered)
    there = there.take(np.searchsorted(offered[there], wanted[here]), mode="clip")
    same = offered[there] == wanted[here]
    return here[same], there[same]
