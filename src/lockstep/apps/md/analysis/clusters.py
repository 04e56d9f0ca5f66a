"""Joins the partitions' connected components into clusters, across borders and periodic faces.

A component is labelled by its lowest atom id. Only those that reach another partition travel up
the tree; the rest are counted where they are.
"""

from collections import Counter
from typing import Any, NamedTuple

import numpy as np

import lockstep
from lockstep.apps.md.analysis.halo import Halo, swap
from lockstep.apps.md.kernel import Array, Kernel, inlined


class Components(NamedTuple):
    labels: Array
    sizes: Array
    of_atom: Array  # The partition's atoms, then the halo's; -1 for those that touch none.


class Census(NamedTuple):
    """The clusters of some partitions."""

    sizes: Counter[int]  # Of the components that lie within one partition.
    open: Array  # The others, as rows of label and size.
    links: Array  # Rows of two labels.


def declare_clusters(
    step: lockstep.AnalysisStep, ids: Any, labelled: list[Any], halo: Any, per_atom: bool
) -> Any:
    """Publishes the sizes. With `per_atom`, returns blocks of each atom's cluster and its size.

    `labelled` is what `label_components` returned.
    """
    components, border_labels = labelled
    census = take_census(components, halo, swap(step, border_labels))
    values, joined = resolve_clusters(step.reduce(merge_censuses, census))
    step.publish_all(values)
    return clusters_of_atoms(components, step.broadcast(joined), ids) if per_atom else ()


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
    is_open = np.zeros(len(labels), bool)
    is_open[mine] = True
    others, which = np.unique(theirs, return_inverse=True)
    which, mine = np.divmod(np.unique(which * len(labels) + mine), max(len(labels), 1))
    links = np.column_stack([labels[mine], others[which]])
    rows = np.column_stack([labels[is_open], sizes[is_open]])
    return Census(_tally(sizes[~is_open]), rows, links)


def merge_censuses(a: Census, b: Census) -> Census:
    rows, links = np.concatenate([a.open, b.open]), np.concatenate([a.links, b.links])
    return Census(a.sizes + b.sizes, rows, links)


@lockstep.task(outputs=2)
def resolve_clusters(census: Census) -> tuple[dict[str, Any], Array]:
    """What to publish, and rows of an open component's label, its cluster's size and label."""
    labels, sizes = census.open[np.argsort(census.open[:, 0])].T
    roots = np.arange(len(labels))
    _join_all(roots, np.searchsorted(labels, census.links))
    flatten(roots)
    totals = np.bincount(roots, sizes).astype(np.int64)
    tally = census.sizes + _tally(totals[totals > 0])
    values = {
        "clusters": tally.total(),
        "largest_cluster": max(tally, default=0),
        "cluster_sizes": sorted(tally.items()),
    }
    return values, np.column_stack([labels, totals[roots], labels[roots]])


def _tally(sizes: Array) -> Counter[int]:
    distinct, counts = np.unique(sizes, return_counts=True)
    return Counter(dict(zip(distinct.tolist(), counts.tolist(), strict=True)))


@lockstep.task(outputs=2)
def clusters_of_atoms(components: Components, joined: Array, ids: Array) -> tuple[Array, Array]:
    labels, sizes = components.labels.copy(), components.sizes.copy()
    _, here, there = np.intersect1d(labels, joined[:, 0], True, return_indices=True)
    sizes[here], labels[here] = joined[there, 1:].T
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
