"""Tells the leader which partitions lie close together, in far less room than their graph.

A grid needs only its shape. Any other graph is bisected again and again, and its partitions are
listed in the order of that tree. A run of that list is then a compact region, for any number
of nodes.
"""

import itertools

import numpy as np
from numpy.typing import NDArray

from lockstep.model.program import Grid, Program
from lockstep.protocol.layout import Topology, pack_indices

Indices = NDArray[np.int64]
_WEIGHT_MAX = 255


def topology_of(program: Program) -> Topology:
    count = program.partitions
    if isinstance(program.neighbours, Grid):
        weights = np.array(program.neighbours.weights, float)
        rough = np.rint(weights * _WEIGHT_MAX / (weights.max(initial=0) or 1)).clip(0).astype(int)
        return Topology(tuple(map(int, program.neighbours.shape)), weights=bytes(rough.tolist()))
    around = [sorted(set(program.neighbours_of(each)) - {each}) for each in range(count)]
    sources = np.repeat(np.arange(count), [len(each) for each in around])
    targets = np.fromiter(itertools.chain.from_iterable(around), np.int64)
    if np.isin(abs(sources - targets), (1, count - 1)).all():  # A ring, or parts of one.
        return Topology()
    import pymetis  # Nodes load this module too, and never need it.

    levels = (count // 2).bit_length() - 1  # METIS cannot make parts of single partitions.
    options = pymetis.Options(seed=0, ncuts=2)
    _, leaves = pymetis.part_graph(1 << levels, around, recursive=True, options=options)
    places = _turn_halves(np.array(leaves, np.int64), levels, sources, targets)
    return Topology(order=pack_indices(np.argsort(places, kind="stable").tolist()))


def _turn_halves(leaves: Indices, levels: int, sources: Indices, targets: Indices) -> Indices:
    """Of each two halves, the one that is closer to what comes before them goes first."""
    places = np.zeros_like(leaves)
    for level in range(levels):
        halves = 2 * places + (leaves >> (levels - 1 - level) & 1)
        ahead = places[targets] - places[sources]
        pull = np.bincount(halves[sources], ahead * (abs(ahead) == 1), minlength=2 << level)
        places = np.where((pull[::2] > pull[1::2])[places], halves ^ 1, halves)
    return places
