"""Orders an element's nodes for the kernel, and derives those that take slopes back through them.

The way back is reverse-mode differentiation (Griewank and Walther, Evaluating Derivatives, 2008):
the energy's fall with a value is a sum over the products that use it, and so a node like any other.
Adding to both factors of each product in turn would need two stores for it, where this needs none.
"""

import collections
import itertools
from collections.abc import Iterator, Mapping
from typing import NamedTuple

from lockstep.apps.md.forces.learned import layout

Product = tuple[int, int, float]
"""The places of two values, and a weight."""
Nodes = Mapping[int, list[Product]]
"""By their targets, each after all that it uses."""

_NOTHING: Product = 0, 0, 0.0


class Block(NamedTuple):
    """`layout.BLOCK` nodes that do not use each other, and whose sums are under way at once."""

    targets: list[int]
    products: list[Product]
    """The first of each node, then the second of each, and so on."""


def forward(nodes: Nodes, spare: int) -> list[Block]:
    """Nodes that only fill a block have the target `spare`."""
    levels: dict[int, int] = {}
    for target, products in nodes.items():
        used = (levels.get(place, 0) for each in products for place in each[:2])
        levels[target] = 1 + max(used, default=0)
    blocks = []
    by_length = sorted(nodes, key=lambda target: (levels[target], len(nodes[target])))
    for _, level in itertools.groupby(by_length, levels.get):
        for targets in _some_at_a_time(level):
            missing = layout.BLOCK - len(targets)
            lists = [nodes[each] for each in targets] + [[]] * missing
            turns = itertools.zip_longest(*lists, fillvalue=_NOTHING)
            blocks.append(Block(targets + [spare] * missing, [*itertools.chain(*turns)]))
    return blocks


def backward(nodes: Nodes, falls: int) -> list[Block]:
    """The fall with the value at place n lies at `falls + n`."""
    uses = collections.defaultdict(list)
    for target, products in nodes.items():
        for a, b, weight in products:
            for own, other in [(a, b)] if a == b else [(a, b), (b, a)]:
                if own >= layout.ONES:
                    uses[own].append((falls + target, other, weight * (1 + (a == b))))
    order = [*reversed([*nodes]), *(each for each in uses if each not in nodes)]
    return forward({falls + each: uses[each] for each in order if each in uses}, falls)


def _some_at_a_time(targets: Iterator[int]) -> Iterator[list[int]]:
    while some := [*itertools.islice(targets, layout.BLOCK)]:
        yield some
