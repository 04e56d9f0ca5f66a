"""Joins the partitions' connected components into clusters, across borders and periodic faces.

A component is labelled by its lowest atom id. Partitions merge what they know in a tree of cubes,
eight at a time. A cluster is counted in the first cube that holds all of it, so only those that
touch a cube's surface travel further up.
"""

import functools
import itertools
from collections import Counter
from typing import Any, NamedTuple

import numpy as np

import lockstep
from lockstep.apps.analysis.halo import Around, Halo
from lockstep.apps.kernels.kernel import Array, Kernel, inlined


class Components(NamedTuple):
    labels: Array
    sizes: Array
    of_atom: Array  # The partition's atoms, then the halo's; -1 for those that touch none.


class Census(NamedTuple):
    """The clusters of some partitions."""

    sizes: Counter[int]  # Of those that are complete.
    open: Array  # The others, as rows of label and size.
    links: Array  # Rows of an open cluster, one of its components, and one outside that it touches.


def declare_clusters(
    step: lockstep.AnalysisStep,
    around: Around,
    ids: Any,
    labelled: list[Any],
    halo: Any,
    per_atom: bool,
) -> Any:
    """Publishes the sizes. With `per_atom`, returns blocks of each atom's cluster and its size.

    `labelled` is what `label_components` returned.
    """
    components, border_labels = labelled
    census = take_census(components, halo, around.swap(step, border_labels))
    parent, families = _tree(around.grid, step.partition)
    merges = []
    for family in families:
        theirs = [step.receive("census", child) for child in family]
        census, merged = merge_censuses([census, *theirs], per_atom)
        merges.append((family, merged))
    if parent is None:
        step.publish_all(summarise_clusters(census))
    else:
        step.send("census", census, parent)
    if not per_atom:
        return ()

    joined = None if parent is None else step.receive("clusters", parent)
    for family, merged in reversed(merges):
        joined = merged if joined is None else complete_clusters(merged, joined)
        for child in family:
            step.send("clusters", joined, child)
    return clusters_of_atoms(components, joined, ids)


@functools.lru_cache(maxsize=4096)
def _tree(grid: lockstep.Grid, partition: int) -> tuple[int | None, list[list[int]]]:
    """A partition's parent, and its children level by level. A cube's first cell stands for it."""
    cell, side = grid.cell(partition), 1
    families: list[list[int]] = []
    while not any(at % (2 * side) for at in cell):
        spans = [
            range(at, min(at + 2 * side, n), side) for at, n in zip(cell, grid.shape, strict=True)
        ]
        family = [grid.partition(each) for each in itertools.product(*spans)][1:]
        side *= 2
        if partition == 0 and side >= max(grid.shape):
            return None, [*families, family]
        families += [family] if family else []
    return grid.partition([at - at % (2 * side) for at in cell]), families


def label_components(roots: Array, ids: Array, border_rows: Array) -> tuple[Components, Array]:
    owned = len(ids)
    [firsts] = (roots[:owned] == np.arange(owned)).nonzero()
    numbers = np.full(len(roots), -1)
    numbers[firsts] = np.arange(len(firsts))
    of_atom = numbers[roots]
    labels = ids[firsts]
    np.minimum.at(labels, of_atom[:owned], ids)
    return Components(labels, np.bincount(of_atom[:owned]), of_atom), labels[of_atom[border_rows]]


@lockstep.task
def take_census(components: Components, halo: Halo, border_labels: list[Array]) -> Census:
    labels, sizes, of_atom = components
    mine = of_atom[len(of_atom) - len(halo.rows) :]
    theirs = np.concatenate(border_labels)[halo.rows[mine >= 0]]
    mine = mine[mine >= 0]
    is_new = np.ones(len(mine), bool)  # In a solid, nearly every link repeats the one before.
    is_new[1:] = (mine[1:] != mine[:-1]) | (theirs[1:] != theirs[:-1])
    mine, theirs = mine[is_new], theirs[is_new]
    is_open = np.zeros(len(labels), bool)
    is_open[mine] = True
    others, which = np.unique(theirs, return_inverse=True)
    which, mine = np.divmod(np.unique(which * len(labels) + mine), max(len(labels), 1))
    links = np.column_stack([labels[mine], labels[mine], others[which]])
    rows = np.column_stack([labels[is_open], sizes[is_open]])
    return Census(_tally(sizes[~is_open]), rows, links)


@lockstep.task(outputs=2)
def merge_censuses(parts: list[Census], per_atom: bool) -> tuple[Census, Array | None]:
    """Also returns rows of each open cluster's label, and the size and label that it has now."""
    rows = np.concatenate([each.open for each in parts])
    labels, sizes = rows.take(np.argsort(rows[:, 0]), axis=0).T.copy()
    links = np.concatenate([each.links for each in parts])
    owners = np.searchsorted(labels, links[:, 0])
    # Both ends know of a link. So if its far end is among these parts, it is some link's near end.
    components, first = np.unique(links[:, 1], return_index=True)
    places = np.searchsorted(components, links[:, 2]).clip(max=len(components) - 1)
    is_inner = components[places] == links[:, 2]
    roots = np.arange(len(labels))
    _join_all(roots, np.column_stack([owners[is_inner], owners[first[places[is_inner]]]]))
    flatten(roots)

    totals = np.bincount(roots, sizes).astype(np.int64)
    links, owners = links[~is_inner], roots[owners[~is_inner]]
    links[:, 0] = labels[owners]
    is_open = np.zeros(len(totals), bool)
    is_open[owners] = True
    tally = sum((each.sizes for each in parts), _tally(totals[(totals > 0) & ~is_open]))
    [still] = is_open.nonzero()
    census = Census(tally, np.column_stack([labels[still], totals[still]]), links)
    return census, np.column_stack([labels, totals[roots], labels[roots]]) if per_atom else None


@lockstep.task
def summarise_clusters(census: Census) -> dict[str, Any]:
    if len(census.open):  # A link has only one end.
        raise lockstep.ProgramError("some atoms were saved by a partition that they lie outside")
    return {
        "clusters": census.sizes.total(),
        "largest_cluster": max(census.sizes, default=0),
        "cluster_sizes": sorted(census.sizes.items()),
    }


@lockstep.task
def complete_clusters(merged: Array, joined: Array) -> Array:
    """Brings the rows of `merge_censuses` up to date with the final ones of the level above."""
    sizes, labels = _look_up(joined, merged[:, 1], merged[:, 2])
    return np.column_stack([merged[:, 0], sizes, labels])


def _look_up(joined: Array, sizes: Array, labels: Array) -> tuple[Array, Array]:
    if not len(joined):
        return sizes, labels
    found = joined.take(np.searchsorted(joined[:, 0], labels), axis=0, mode="clip").T
    is_listed = found[0] == labels
    return np.where(is_listed, found[1], sizes), np.where(is_listed, found[2], labels)


def _tally(sizes: Array) -> Counter[int]:
    distinct, counts = np.unique(sizes, return_counts=True)
    return Counter(dict(zip(distinct.tolist(), counts.tolist(), strict=True)))


@lockstep.task(outputs=2)
def clusters_of_atoms(components: Components, joined: Array, ids: Array) -> tuple[Array, Array]:
    sizes, labels = _look_up(joined, components.sizes, components.labels)
    of_atom = components.of_atom[: len(ids)]
    return labels[of_atom], sizes[of_atom]


@inlined
def find_root(parents: Array, node: int) -> int:
    while parents[node] != node:
        parents[node] = parents[parents[node]]
        node = parents[node]
    return node


@inlined
def join(parents: Array, root: int, node: int) -> int:
    """Unites two sets under the lower root, and returns it."""
    other = find_root(parents, node)
    parents[max(root, other)] = min(root, other)
    return min(root, other)


@Kernel
def flatten(parents: Array) -> None:
    """Points every node at its root. One pass will do, because parents come before children."""
    for node in range(len(parents)):
        parents[node] = parents[parents[node]]


@Kernel
def _join_all(parents: Array, links: Array) -> None:
    for index in range(len(links)):
        join(parents, find_root(parents, links[index, 0]), links[index, 1])
