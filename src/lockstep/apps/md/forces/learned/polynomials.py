"""Polynomials in many variables, as nodes that each add up some products of two earlier values."""

import collections
from collections.abc import Callable, Mapping, Sequence
from typing import Any, NamedTuple


class Variable(NamedTuple):
    degree: int
    element: int
    n: int
    """Which radial function."""
    m: int
    basis: int = 0
    """Which family of radial functions, if the model has several."""


Name = Variable | int | None
"""A value: a variable, the node of that number, or 1."""
Monomial = tuple[Variable, ...]
Product = tuple[Name, Name, float]
Sum = Mapping[Monomial, float]

_ORDERS: list[Callable[[Variable], Any]] = [  # Which variable Horner's scheme takes out first.
    lambda v: v,
    lambda v: (-v.degree, v),
    lambda v: (v.n, v),
    lambda v: (v.element, v.n, v),
]


class Polynomial:
    def __init__(self) -> None:
        self.nodes: list[list[Product]] = []
        self.results: list[tuple[Name, Sequence[float]]] = []
        """Values, each with its coefficient in every density."""
        self.inputs: list[int] = []
        """The nodes that a network takes, and no other node."""
        self._levels: list[int] = []
        self._known: dict[Any, tuple[int, float]] = {}

    def node(self, products: list[Product]) -> int:
        self.nodes.append(products)
        below = (self._levels[x] for each in products for x in each[:2] if isinstance(x, int))
        self._levels.append(1 + max(below, default=0))
        return len(self.nodes) - 1

    def factors(self) -> set[Name]:
        return {x for products in self.nodes for each in products for x in each[:2]}

    def stored(self) -> list[int]:
        """The nodes that others need. Those of one length lie together, which spares guesses."""
        needed = (x for x in self.factors() if isinstance(x, int))
        return sorted(needed, key=lambda n: (self._levels[n], len(self.nodes[n]), n)) + self.inputs

    def horner(self, terms: Sum, order: Callable[[Variable], Any]) -> tuple[Name, float]:
        """A value and a factor that make the sum. Proportional parts are computed once."""
        items = sorted(terms.items())
        first, scale = items[0]
        if len(items) == 1 and len(first) <= 1:
            return (first[0] if first else None), scale
        key = tuple((monomial, f"{weight / scale:.12e}") for monomial, weight in items)
        if key not in self._known:
            groups: dict[Variable, dict[Monomial, float]] = collections.defaultdict(dict)
            for monomial, weight in items:
                rest = [*monomial]
                rest.remove(last := max(monomial, key=order))
                groups[last][(*rest,)] = weight / scale
            parts = [(last, *self.horner(rest, order)) for last, rest in groups.items()]
            lead = parts[0][2]
            self._known[key] = self.node([(a, b, w / lead) for a, b, w in parts]), lead
        name, lead = self._known[key]
        return name, lead * scale


def shortest(parts: Sequence[tuple[Sum, Sequence[float]]]) -> Polynomial:
    """Of some sums, each with its coefficient in every density."""

    def ordered(order: Callable[[Variable], Any]) -> Polynomial:
        polynomial = Polynomial()
        for terms, coefficients in parts:
            name, scale = polynomial.horner(terms, order)
            polynomial.results.append((name, [scale * each for each in coefficients]))
        return polynomial

    return min(map(ordered, _ORDERS), key=lambda each: sum(map(len, each.nodes)))
