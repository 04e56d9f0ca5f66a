"""Vacancies and interstitials: each atom occupies the nearest site of the reference.

This is the Wigner-Seitz analysis. An atom goes to the tile that it lies in. A *stray* has no site
within the depth of that tile's ghosts, so all tiles look for its nearest.
"""

from typing import Any

import numpy as np

import lockstep
from lockstep.apps.analysis import routing
from lockstep.apps.analysis.materials.bearings import Bearing
from lockstep.apps.analysis.materials.reference import Reference
from lockstep.apps.analysis.materials.rotations import dot
from lockstep.apps.analysis.materials.tiles import OWNER, SENDER, Tile, Tiling
from lockstep.apps.analysis.routing import Arrays, Parcel
from lockstep.apps.atoms.snapshot import IDS, POSITIONS
from lockstep.apps.kernels.kernel import Array

_NUDGE = np.array([1.0, 0.618034, 0.414214]) * 1e-9
"""Of the box's lengths. It decides for an atom that was put exactly between two sites."""


def declare(step: lockstep.AnalysisStep, atoms: list[Any], then: Reference) -> Any:
    """Publishes the counts, and returns a parcel with the occupancy of each atom's site."""
    sent = map_to_reference(*atoms, then.bearing, then.tiling, step.partition)
    settled, strays = find_sites(then.tile, routing.route(step, sent))
    strays = step.allreduce(_join, strays)
    strays = step.allreduce(_nearer, find_far_sites(then.tile, strays))
    claims = routing.route(step, claim_sites(settled, strays, step.partition))
    parcel, counts = count_occupants(then.tile, claims)
    step.publish_all(name_defects(step.reduce(np.add, counts), then.bearing))
    return parcel


@lockstep.task
def map_to_reference(
    ids: Array, positions: Array, bearing: Bearing, then: Tiling, sender: int
) -> Parcel:
    if bearing.no_vacancies:
        ids, positions = ids[:0], positions[:0]
    points = bearing.box.carry(positions.reshape(-1, 3), then.prism, then.periodic)
    homes, points = then.locate(points + _NUDGE * then.prism.lengths)
    return Parcel(homes, {IDS: ids, POSITIONS: points, SENDER: np.full(len(ids), sender, np.int32)})


def _tree(points: Array) -> Any:
    from scipy.spatial import KDTree  # Slow to import, and often not needed.

    return KDTree(points, balanced_tree=False, compact_nodes=False)


@lockstep.task(outputs=2)
def find_sites(tile: Tile, parcels: list[Parcel]) -> tuple[Arrays, Arrays]:
    atoms, sites = routing.join(parcels).arrays, tile.arrays
    tree = _tree(sites[POSITIONS])
    gaps, rows = tree.query(atoms[POSITIONS], distance_upper_bound=tile.tiling.depth)
    near = np.isfinite(gaps)
    settled = {name: atoms[name][near] for name in (IDS, SENDER)}
    settled |= {"site": sites[IDS][rows[near]], OWNER: sites[OWNER][rows[near]]}
    return settled, routing.take(atoms, np.flatnonzero(~near))


@lockstep.task
def find_far_sites(tile: Tile, strays: Arrays) -> Arrays:
    """The nearest among the tile's own, in any of the box's next images."""
    count, tiling = len(strays[IDS]), tile.tiling
    gaps, sites = np.full(count, np.inf), np.zeros(count, np.int64)
    if count and tile.is_own.any():
        tree, ids = _tree(tile.arrays[POSITIONS][tile.is_own]), tile.arrays[IDS][tile.is_own]
        laps = np.unique((np.indices((3, 3, 3)).reshape(3, -1).T - 1) * tiling.periodic, axis=0)
        for shift in tiling.prism.shifts(laps[np.argsort(dot(laps, laps), kind="stable")]):
            points = strays[POSITIONS] + shift
            outside = points - points.clip(tree.mins, tree.maxes)
            hopeful = np.flatnonzero(dot(outside, outside) < gaps * gaps)
            found, rows = tree.query(points[hopeful])
            nearer = found < gaps[hopeful]
            gaps[hopeful[nearer]], sites[hopeful[nearer]] = found[nearer], ids[rows[nearer]]
    owners = np.full(count, tile.number, np.int32)
    return {IDS: strays[IDS], SENDER: strays[SENDER], "site": sites, OWNER: owners, "gap": gaps}


def _join(a: Arrays, b: Arrays) -> Arrays:
    return {name: np.concatenate([a[name], b[name]]) for name in a}


def _nearer(a: Arrays, b: Arrays) -> Arrays:
    return {name: np.where(b["gap"] < a["gap"], b[name], a[name]) for name in a}


@lockstep.task
def claim_sites(settled: Arrays, strays: Arrays, partition: int) -> Parcel:
    claims = _join(settled, routing.take(strays, np.flatnonzero(strays[OWNER] == partition)))
    return Parcel(claims.pop(OWNER), claims)


@lockstep.task(outputs=2)
def count_occupants(tile: Tile, parcels: list[Parcel]) -> tuple[Parcel, Array]:
    claims, sites = routing.join(parcels).arrays, tile.arrays[IDS][tile.is_own]
    rows = sites.searchsorted(claims["site"])
    # In a reference without atoms, all come to the first tile, and occupy nothing.
    occupants = np.bincount(rows, minlength=len(sites)) * bool(len(sites))
    counts = np.array([len(sites), len(rows)]) - np.count_nonzero(occupants)
    return Parcel(claims[SENDER], {IDS: claims[IDS], "occupancy": occupants[rows]}), counts


@lockstep.task
def name_defects(counts: Array, bearing: Bearing) -> dict[str, Any]:
    if why := bearing.no_vacancies:
        return {"vacancies": np.nan, "interstitials": np.nan, "vacancies_not_measured": why}
    return {"vacancies": int(counts[0]), "interstitials": int(counts[1])}
