"""Grains: sets of neighbouring atoms with one template, whose orientations differ by little.

Each tile finds the *parts* of grains among its own atoms, and names each by its lowest id. It asks
the owners of its ghosts which parts go on there. Partition 0 joins them.
"""

import math
import operator
from typing import Any, NamedTuple

import numpy as np

import lockstep
from lockstep.apps.analysis import routing
from lockstep.apps.analysis.materials import tiles
from lockstep.apps.analysis.materials.rotations import dot, nearest_equivalents, unit
from lockstep.apps.analysis.materials.templates import LATTICES, NAMES, Matches
from lockstep.apps.analysis.materials.tiles import OWNER, SENDER, Tile
from lockstep.apps.analysis.measures.displacement import common
from lockstep.apps.analysis.routing import Parcel
from lockstep.apps.atoms.snapshot import IDS
from lockstep.apps.kernels.kernel import Array

_SCALE = 2**30  # Orientations are added as integers, so that the order does not matter.


class Parts(NamedTuple):
    labels: Array
    sizes: Array
    templates: Array
    orientations: Array  # Of the atoms that they are named for.

    def take(self, rows: Array) -> "Parts":
        return Parts._make(each[rows] for each in self)


class Joined(NamedTuple):
    grains: Parts  # The largest first.
    labels: Array  # Of their parts,
    numbers: Array  # and each one's grain, from 1.


def declare(
    step: lockstep.AnalysisStep,
    mine: dict[int, Any],
    matches: dict[int, Any],
    pairs: dict[int, Any],
    angle: float,
    atoms_min: int,
) -> list[Any]:
    """Publishes the grains, and returns parcels with each atom's."""
    cosine = round(math.cos(math.radians(angle) / 2), 14)
    found = {n: find_parts(mine[n], matches[n], pairs[n], cosine, step.partitions) for n in mine}
    asked = routing.route(step, tiles.bundle([questions for _, questions in found.values()]))
    reports = [link_parts(mine[n], matches[n], found[n][0], asked, cosine, atoms_min) for n in mine]
    joined = step.broadcast(join_parts(step.gather(reports), atoms_min))
    labelled = [label_atoms(mine[n], matches[n], found[n][0], joined) for n in mine]
    sums = step.reduce(operator.add, add_orientations([sums for _, sums in labelled]))
    step.publish_all(summarise_grains(joined, sums))
    return [parcel for parcel, _ in labelled]


def _are_alike(a: Array, b: Array, templates: Array, cosine: float) -> Array:
    closeness = np.abs(dot(a, b))
    far = np.flatnonzero(closeness < 0.97)
    closeness[far] = dot(nearest_equivalents(a[far], b[far], templates[far]), b[far])
    return np.asarray(closeness > cosine)


def lowest_joined(count: int, links: Array) -> Array:
    """For each node of a graph, the lowest one that it is connected with."""
    from scipy.sparse import coo_array, csgraph  # Slow to import, and often not needed.

    graph = coo_array((np.ones(links.shape[1], bool), tuple(links)), (count, count))
    components = csgraph.connected_components(graph, directed=False)[1]
    return np.asarray(np.unique(components, return_index=True)[1][components])


@lockstep.task(outputs=2)
def find_parts(
    tile: Tile, matches: Matches, neighbours: list[Array], cosine: float, partitions: int
) -> tuple[Array, Parcel]:
    """The row that each atom's part is named for, and the questions about ghosts."""
    ids, kinds, orientations = tile.arrays[IDS], matches.template, matches.orientation
    inner, outer = [np.empty((2, 0), np.int64)], [np.empty((2, 0), np.int64)]
    for pairs in neighbours:
        outer.append(pairs.compress(~tile.is_own[pairs[1]], axis=1))
        pairs = pairs.compress(tile.is_own[pairs[1]] & np.equal(*kinds[pairs]), axis=1)
        a, b = orientations.take(pairs, axis=0)
        inner.append(pairs.compress(_are_alike(a, b, kinds[pairs[0]], cosine), axis=1))
    roots, (atoms, ghosts) = lowest_joined(len(ids), np.hstack(inner)), np.hstack(outer)
    questions = {"tile": tile.arrays[OWNER][ghosts], IDS: ids[ghosts], "label": ids[roots[atoms]]}
    questions |= {"template": kinds[atoms], "orientation": orientations[atoms]}
    is_asking = np.isin(np.arange(len(ids)), roots[atoms])
    hosts = tile.tiling.hosts(questions["tile"].astype(np.int64), partitions)
    return np.array([roots, is_asking]), Parcel(hosts, questions)


@lockstep.task
def link_parts(
    tile: Tile, matches: Matches, found: Array, asked: list[Parcel], cosine: float, atoms_min: int
) -> tuple[Parts, Array]:
    """The parts that may belong to a grain, and pairs of labels that belong together."""
    ids, kinds, (roots, is_asking) = tile.arrays[IDS], matches.template, found
    links = np.empty((2, 0), np.int64)
    if questions := tiles.arrays_for(asked, tile.number):
        own = np.flatnonzero(tile.is_own)
        rows = own[ids[own].searchsorted(questions[IDS])]
        same = np.flatnonzero(kinds[rows] == questions["template"])
        rows, theirs = rows[same], questions["orientation"][same]
        alike = _are_alike(theirs, matches.orientation[rows], kinds[rows], cosine)
        links = np.array([questions["label"][same], ids[roots[rows]]], np.int64)[:, alike]
        links = links[:, np.lexsort(links)]
        links = links[:, np.diff(links, prepend=-1).any(axis=0)]
    sizes = np.bincount(roots[tile.is_own & np.isin(kinds, LATTICES)], minlength=len(ids))
    matters = (sizes >= atoms_min) | (is_asking > 0) | (np.isin(ids, links[1]) & tile.is_own)
    return Parts(ids, sizes, kinds, matches.orientation).take(matters), links


@lockstep.task
def join_parts(reports: list[list[tuple[Parts, Array]]], atoms_min: int) -> Joined:
    found, links = zip(*(each for report in reports for each in report), strict=True)
    parts = Parts._make(map(np.concatenate, zip(*found, strict=True)))
    parts = parts.take(np.argsort(parts.labels))
    roots = lowest_joined(len(parts.labels), parts.labels.searchsorted(np.hstack(links)))
    sizes = np.bincount(roots, parts.sizes, len(roots)).astype(np.int64)
    order = np.argsort(-sizes, kind="stable")[: np.count_nonzero(sizes >= atoms_min)]
    numbers = np.zeros(len(roots), np.int64)
    numbers[order] = np.arange(len(order)) + 1
    kept = numbers[roots] > 0
    return Joined(parts._replace(sizes=sizes).take(order), parts.labels[kept], numbers[roots][kept])


@lockstep.task(outputs=2)
def label_atoms(tile: Tile, matches: Matches, found: Array, joined: Joined) -> tuple[Parcel, Array]:
    """Also returns the sum of its atoms' orientations for each grain."""
    ids, own = tile.arrays[IDS], np.flatnonzero(tile.is_own)
    here, there = common(ids[found[0, own]], joined.labels)
    rows, numbers = own[here], joined.numbers[there]
    targets = joined.grains.orientations[numbers - 1]
    near = nearest_equivalents(matches.orientation[rows], targets, matches.template[rows])
    count = len(joined.grains.labels)
    sums = [np.bincount(numbers - 1, each, count) for each in (near.T * _SCALE).round()]
    parcel = Parcel(tile.arrays[SENDER][rows], {IDS: ids[rows], "grain": numbers})
    return parcel, np.array(sums, np.int64).T.copy()


@lockstep.task
def add_orientations(sums: list[Array]) -> Any:
    return sum(sums)


@lockstep.task
def summarise_grains(joined: Joined, sums: Array) -> dict[str, Any]:
    grains = joined.grains
    unturned = np.tile([0.0, 0, 0, 1], (len(sums), 1))
    means = nearest_equivalents(unit(sums.astype(float)), unturned, grains.templates)
    return {
        "grains": len(sums),
        "grain_sizes": grains.sizes.tolist(),
        "grain_templates": [NAMES[each] for each in grains.templates],
        "grain_orientations": means.round(6).tolist(),
    }
