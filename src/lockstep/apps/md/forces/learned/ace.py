"""The atomic cluster expansion: Drautz, Phys. Rev. B 99, 014104 (2019), in the form of Lysogorskiy
and others, npj Comput. Mater. 7, 97 (2021)."""

import collections
import functools
import math
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from lockstep.apps.kernels.kernel import Array, Reals
from lockstep.apps.md.forces.learned import harmonics, plain, polynomials
from lockstep.apps.md.forces.learned.model import Bond, Core, Element, Family
from lockstep.apps.md.forces.learned.polynomials import Monomial, Polynomial, Sum, Variable

_ROUNDING = 1e-13  # What is left of a coefficient that should cancel, as a share of the largest.


class Function(NamedTuple):
    """The real part of a sum of products. Each factor has an element, an n from 1 and a degree."""

    elements: Sequence[int]
    ns: Sequence[int]
    degrees: Sequence[int]
    orders: Array
    """For each product and factor."""
    coefficients: Reals
    """For each product and density."""


@dataclass(frozen=True)
class Ace:
    elements: Sequence[Element]
    core: Core
    pairs: Mapping[tuple[int, int], Bond]
    mixing: Mapping[tuple[int, int], Reals]
    """For each n, degree and function of the radial basis."""
    functions: Sequence[Sequence[Function]]
    invariants: Sequence[Sequence[Function]] = ()
    """Of a B-basis: without their weights, and in the order of its active set."""

    def bonds(self, centre: int, other: int) -> Sequence[Bond]:
        return [self.pairs[centre, other]]

    def radial(self, centre: int, other: int, variable: Variable) -> Reals:
        """A negative n names a function of the basis itself, as those of one factor use."""
        basis, degree, n = _basis(self.pairs[centre, other]), variable.degree, variable.n
        if n < 0:
            return np.asarray(basis[-n - 1])
        products = self.mixing[centre, other][n - 1, degree][:, None] * basis
        return np.array([math.fsum(column) for column in products.T.tolist()])

    def polynomial(self, centre: int, present: set[int]) -> Polynomial:
        chosen = (each for each in self.functions[centre] if present.issuperset(each.elements))
        return polynomials.shortest([part for each in chosen for part in real_parts(each)])

    def plain_energy(self, centre: int, others: Array, arms: Reals) -> float:
        element, r = self.elements[centre], np.sqrt((arms * arms).sum(axis=1))
        values = self.plain_values(self.functions[centre], centre, others, arms)
        densities = sum(values, np.zeros(len(element.embeddings)))
        bonds = [self.pairs[centre, other] for other in others]
        names = [self.elements[other].name for other in others]
        return plain.energy(element, self.core, densities, bonds, names, r)

    def plain_values(
        self, functions: Sequence[Function], centre: int, others: Array, arms: Reals
    ) -> list[Reals]:
        """What each adds to the densities."""
        r, sums, singles = np.sqrt((arms * arms).sum(axis=1)), {}, {}
        for other in {*others.tolist()}:
            chosen, mixing = others == other, self.mixing[centre, other]
            basis = plain.basis(self.pairs[centre, other], self.core, r[chosen], mixing.shape[2])
            angular = plain.harmonics(arms[chosen], mixing.shape[1])
            sums[other] = np.einsum("nlk,kj,lmj->nlm", mixing, basis, angular).tolist()
            singles[other] = basis.sum(axis=1)
        values = []
        for elements, ns, degrees, orders, coefficients in functions:
            if not sums.keys() >= {*elements}:
                values.append(0 * coefficients[0])
            elif len(ns) == 1:
                values.append(singles[elements[0]][ns[0] - 1] * coefficients[0])
            else:
                rows = [sums[e][n - 1][d] for e, n, d in zip(elements, ns, degrees, strict=True)]
                products = [math.prod(map(list.__getitem__, rows, ms)) for ms in orders.tolist()]
                values.append(np.dot(np.real(products), coefficients))
        return values


def terms_for(family: Family, functions: int) -> int:
    return functions + (family is not Family.CHEB_EXP_COS)


@functools.cache
def _basis(bond: Bond) -> Reals:
    """The published radial basis, as weights on the terms of the recurrence."""
    matrix, left = np.zeros((bond.terms - terms_for(bond.family, 0), bond.terms)), 1.0
    for n, row in enumerate(matrix):
        if bond.family is Family.BESSEL:  # Kocer, Mason and Erturk, AIP Advances 10, 015021 (2020).
            size = (-1) ** n * math.sqrt(2 / bond.cutoff / ((n + 1) ** 2 + (n + 2) ** 2))
            row[n : n + 2] = size * (n + 2), size * (n + 1)
            overlap = n * n * (n + 2) ** 2 / (4 * (n + 1) ** 4 + 1) / left
            left = 1 - overlap
            row[:] = (row + math.sqrt(overlap) * matrix[n - 1]) / math.sqrt(left)
        elif bond.family is Family.CHEB_EXP_COS and n == 0:
            row[0] = 1
        else:
            row[0] = 0.5
            row[n + (bond.family is not Family.CHEB_EXP_COS)] -= 0.5
    return matrix


def real_parts(function: Function) -> Iterator[tuple[Sum, list[float]]]:
    """Sums of products of variables, with their coefficients. Mostly, all densities share one."""
    elements, ns, degrees, orders, coefficients = function
    if len(ns) == 1:
        yield {(Variable(0, elements[0], -ns[0], 0),): 1.0}, coefficients[0].tolist()
        return
    total: dict[Monomial, Reals] = collections.defaultdict(lambda: np.zeros(coefficients.shape[1]))
    for ms, row in zip(orders.tolist(), coefficients, strict=True):
        terms: list[tuple[Monomial, complex]] = [((), 1)]
        for element, n, degree, m in zip(elements, ns, degrees, ms, strict=True):
            parts = [
                (Variable(degree, element, n, k), w) for k, w in harmonics.of_complex(degree, m)
            ]
            terms = [((*key, name), w * part) for key, w in terms for name, part in parts]
        for key, weight in terms:
            if weight.real:
                total[(*sorted(key),)] += weight.real * row
    matrix = np.array([*total.values()])
    floor = _ROUNDING * np.abs(matrix).max(initial=0)
    while (sizes := np.abs(matrix)).max(initial=0) > floor:
        at, column = np.unravel_index(sizes.argmax(), matrix.shape)
        weights, row = matrix[:, column] / matrix[at, column], matrix[at]
        pairs = zip(total, weights.tolist(), strict=True)
        yield {key: w for key, w in pairs if abs(w) > _ROUNDING / 10}, row.tolist()
        matrix = matrix - weights[:, None] * row
