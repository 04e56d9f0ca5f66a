"""Lays a model out as the kernel's tables, and chooses the shape of each bond's code."""

import array
import collections
import itertools
import math
from collections.abc import Sequence
from typing import cast

import numpy as np

from lockstep.apps.atoms import periodic_table
from lockstep.apps.kernels import elementary
from lockstep.apps.kernels.kernel import Reals
from lockstep.apps.md.forces import Cost
from lockstep.apps.md.forces.learned import bond_code, functions, kernel, layout
from lockstep.apps.md.forces.learned.bond_code import Shape
from lockstep.apps.md.forces.learned.model import (
    COULOMB,
    EVERY,
    Core,
    Element,
    Family,
    Model,
)
from lockstep.apps.md.forces.learned.polynomials import Name, Polynomial, Variable
from lockstep.apps.md.forces.vectorised import zbl
from lockstep.apps.md.forces.vectorised.lanes import WIDTH

_ATOMS_PER_VOLUME = 0.075  # In a usual solid.
_CORE_EXPONENT_MAX = 50.0
_OPERATION_S, _ROW_OPERATIONS, _PRODUCT_OPERATIONS = 3e-11, 300, 10

_Product = tuple[int, int, float]


class Expansion:
    """A model's `lanes.Terms`, given each type's element, or None where it has none."""

    def __init__(self, model: Model, of_types: Sequence[int | None], factor: float = 1.0) -> None:
        used = {kind: each for kind, each in enumerate(of_types) if each is not None}
        self._model, self._present, count = model, sorted({*used.values()}), len(of_types)
        self._densities = max(len(model.elements[each].embeddings) for each in self._present)
        self._densities += self._densities % 2
        self._nodes: list[tuple[int, list[_Product], Sequence[Reals]]] = []
        """Each has a target, products, and among the results their weights in every density."""
        self._weights = array.array("d")
        """For mixing, and of the networks."""
        self._codes: dict[tuple[int, int, int], tuple[Shape, int, int]] = {}
        self._bases = range(len(model.bonds(0, 0)))
        laid = {each: self._lay_out(each) for each in self._present}

        products = [each for _, some, _ in self._nodes for each in some]
        kinds = count, len(self._bases) * count
        bonds, codes = np.zeros((*kinds, layout.BOND)), np.zeros((*kinds, 3), np.int64)
        elements = np.zeros((count, layout.EMBEDDINGS + 4 * self._densities))
        spans = np.zeros((count, layout.SPAN), np.int32)
        for kind, centre in used.items():
            spans[kind], elements[kind] = (
                laid[centre],
                self._numbers(model.elements[centre], factor),
            )
            spans[kind, layout.NETWORK] += len(products)
            for basis, (other, element) in itertools.product(self._bases, used.items()):
                (shape, first, weight), at = (
                    self._codes[centre, element, basis],
                    basis * count + other,
                )
                codes[kind, at] = bond_code.address_of(shape), first, len(products) + weight
                bonds[kind, at] = self._bond(centre, element, basis)
        starts = np.cumsum([0, *(len(some) for _, some, _ in self._nodes)], dtype=np.int32)
        targets = np.array([target for target, _, _ in self._nodes], np.int32) * WIDTH
        factors = [np.array([each[n] for each in products], np.int32) * WIDTH for n in (0, 1)]
        weights = np.concatenate([[each[2] for each in products], self._weights])
        rows = np.zeros((len(products), self._densities))
        for first, (_, _, given) in zip(starts, self._nodes, strict=False):
            for at, row in enumerate(given, first):
                rows[at, : len(row)] = row
        twos = rows.reshape(len(rows), self._densities // 2, 2).swapaxes(0, 1)
        coefficients = twos.copy().reshape(len(twos), 2 * len(rows))

        shapes = self.shapes = [shape for shape, _, _ in self._codes.values()]
        size = layout.MIXED + max(shape.mixed for shape in shapes)
        nodes = (starts, targets, *factors, weights, coefficients)
        self.kernel, self.tables = kernel.add, (size, bonds, codes, elements, spans.ravel(), *nodes)
        self.cutoffs: Reals = bonds[:, :, layout.CUTOFF].reshape(count, -1, count).max(axis=1)
        per_pair = (
            2 * sum(shape.operations() + _ROW_OPERATIONS for shape in shapes) / len(laid) ** 2
        )
        per_atom = _PRODUCT_OPERATIONS * len(products) + len(self._weights)
        self.cost = Cost(_OPERATION_S * per_atom / len(laid), _OPERATION_S * per_pair)

    def _lay_out(self, centre: int) -> list[int]:
        """Adds an element's nodes, and gives its span."""
        polynomial = self._model.polynomial(centre, {*self._present})
        names = polynomial.factors() | {name for name, _ in polynomial.results}
        variables = sorted(name for name in names if isinstance(name, Variable))
        places: dict[Name, int] = {}
        mixed: dict[Variable, list[_Product]] = {}
        count = first = layout.ONES
        for basis, other in itertools.product(self._bases, self._present):
            own = [x for x in variables if x.basis == basis and x.element in (other, EVERY)]
            if other == self._present[0] or all(each.element != EVERY for each in own):
                first = count
            shape, radials = self._shape(centre, other, basis, own, first)
            slots = {key: at for at, key in enumerate(shape.sums(), first)}
            count = first + len(slots)
            for each in own:
                degree, _, n, m, _ = each
                if (degree, n) in radials:
                    places[each] = slots[degree, m, radials[degree, n]]
                else:
                    weights = enumerate(self._model.radial(centre, other, each).tolist())
                    mixed[each] = [(slots[degree, m, k], 0, w) for k, w in weights if w]
        stored = polynomial.stored()
        later: list[Name] = [*mixed, *stored]
        places |= {name: at for at, name in enumerate(later, count)}
        span = [count + len(mixed), count + len(mixed) + len(stored), len(self._nodes)]

        unmixed = collections.defaultdict(list)
        for each, products in mixed.items():
            self._nodes.append((places[each], products, ()))
            for source, _, weight in products:
                unmixed[source].append((places[each], 0, weight))
        span.append(len(self._nodes))
        self._nodes += [(source, products, ()) for source, products in unmixed.items()]
        span += self._add_products(polynomial, stored, places)
        return span + self._add_network(self._model.elements[centre])

    def _add_network(self, element: Element) -> list[int]:
        network, first = element.network, len(self._weights)
        if element.inverse is not None:
            self._weights.frombytes(_in_strips(element.inverse).tobytes())
            return [len(element.inverse), len(element.inverse), first]
        if network is None:
            return [0, 0, 0]
        neurons, inputs = network.weights.shape
        spare = -neurons % layout.TILE
        matrix = np.pad(network.weights, ((0, spare), (0, 0)))
        pairs = np.pad(np.column_stack([network.biases, network.outputs]), ((0, spare), (0, 0)))
        for part in (_in_strips(matrix), pairs, _in_strips(matrix.T)):
            self._weights.frombytes(part.tobytes())
        return [inputs, neurons + spare, first]

    def _add_products(
        self, polynomial: Polynomial, stored: list[int], places: dict[Name, int]
    ) -> list[int]:
        turns = iter(range(1 << 62))

        def place(name: Name) -> int:
            return next(turns) % layout.ONES if name is None else places[name]

        def placed(node: int) -> list[_Product]:
            return [(place(a), place(b), weight) for a, b, weight in polynomial.nodes[node]]

        span = [len(self._nodes)]
        self._nodes += [(places[node], placed(node), ()) for node in stored]
        span.append(len(self._nodes))
        totals: dict[tuple[int, int], Reals] = {}
        for name, coefficients in polynomial.results:
            is_node = isinstance(name, int) and name not in places
            for a, b, weight in placed(cast(int, name)) if is_node else [(0, place(name), 1.0)]:
                key = min(a, b), max(a, b)
                totals[key] = totals.get(key, 0.0) + np.multiply(coefficients, weight)
        uses = collections.Counter(each for pair in totals for each in pair)
        groups = collections.defaultdict(list)
        for pair, row in totals.items():  # The commoner factor is taken out of the sum.
            other, common = sorted(pair, key=lambda each: (uses[each], each))
            groups[common].append(((other, 0, 1.0), row))
        for common, group in sorted(groups.items(), key=lambda each: len(each[1])):
            self._nodes.append((common, [each for each, _ in group], [row for _, row in group]))
        return [*span, len(self._nodes)]

    def _shape(
        self, centre: int, other: int, basis: int, variables: list[Variable], first: int
    ) -> tuple[Shape, dict[tuple[int, int], int]]:
        """Also gives the numbers of the radial functions that are mixed for each bond.

        The others are mixed once for each atom, from sums of all the terms, where that is cheaper.
        """
        bond, start = self._model.bonds(centre, other)[basis], len(self._weights)
        is_pooled = any(each.element == EVERY for each in variables)
        volume = 4 / 3 * math.pi * bond.cutoff * bond.cutoff * bond.cutoff
        rows, terms = _ATOMS_PER_VOLUME * volume / len(self._present), bond.terms
        radials: list[tuple[int, ...]] = []
        numbers: dict[tuple[int, int], int] = {}
        known: dict[object, int] = {}
        for degree in range(1 + max((each.degree for each in variables), default=0)):
            ns = {each.n: each for each in variables if each.degree == degree}
            orders = 2 * degree + 1
            by_bond = rows * len(ns) * (2 * terms + 4 * orders + 4)
            if not is_pooled and by_bond > terms * orders * (4 * rows + 6 * len(ns)):
                radials.append((*range(terms),))
                continue
            for n, variable in sorted(ns.items()):
                key = n if is_pooled else (degree, n)  # Those serve all degrees.
                if key not in known:
                    known[key] = terms + len(known)
                    self._weights.extend(self._model.radial(centre, other, variable))
                numbers[degree, n] = known[key]
            radials.append((*(numbers[degree, n] for n in sorted(ns)),))
        shape = Shape(
            bond.family is Family.BESSEL, basis < self._bases[-1], terms, len(known), (*radials,)
        )
        self._codes[centre, other, basis] = shape, first, start
        return shape, numbers

    def _bond(self, centre: int, other: int, basis: int) -> list[float]:
        bond, core = self._model.bonds(centre, other)[basis], self._model.core
        reach = bond.inner if core is not Core.DENSITY else bond.cutoff
        switching = (0.0, 0.0, 0.0)
        if core is Core.ZBL:
            a, b = (periodic_table.number_of(self._model.elements[x].name) for x in (centre, other))
            height, rate = bond.core_height * COULOMB * a * b / 2, zbl.rate_for(a, b)
            switching = zbl.switching(height, rate, bond.cutoff - bond.fade, bond.cutoff)
            bond = bond._replace(core_height=height, core_rate=rate)
        elif not bond.core_height:
            reach = 0.0
        elif bond.core_rate and core is not Core.ADDED_ZBL:
            reach = min(reach, math.sqrt(_CORE_EXPONENT_MAX / bond.core_rate))
        return [
            *bond[:-1],
            reach,
            elementary.exp(-bond.parameter),
            1 / bond.cutoff,
            *switching,
            *bond.screening,
        ]

    def _numbers(self, element: Element, scale: float) -> list[float]:
        numbers = [element.constant, element.is_shifted, self._model.core]
        numbers += [element.core_limit, element.core_width, scale]
        inputs = 0 if element.inverse is None else len(element.inverse)
        numbers.append(inputs // (len(element.embeddings) or 1))
        spare = [(0.0, 1.0)] * (self._densities - len(element.embeddings))
        for factor, m in (*element.embeddings, *spare):
            constants = [elementary.power(functions.LINEAR_BELOW, m - 1), 0.0]
            if element.is_shifted and m != 1:
                constants = [elementary.power(m, each / (1 - m)) for each in (1, m)]
            numbers += [factor, m, *constants]
        return numbers


def _in_strips(matrix: Reals) -> Reals:
    matrix = np.pad(matrix, ((0, -len(matrix) % layout.TILE), (0, 0)))
    return matrix.reshape(-1, layout.TILE, matrix.shape[1]).swapaxes(1, 2)
