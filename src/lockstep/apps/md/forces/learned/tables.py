"""Lays a model out as the kernel's tables, and chooses the shape of each bond's code."""

import array
import collections
import itertools
import math
from collections.abc import Iterable, Sequence, Sized

import numpy as np

from lockstep.apps.atoms import periodic_table
from lockstep.apps.kernels import elementary
from lockstep.apps.kernels.kernel import Indices, Reals
from lockstep.apps.md.forces import Cost
from lockstep.apps.md.forces.learned import blocks, bond_code, functions, kernel, layout
from lockstep.apps.md.forces.learned.blocks import Block, Product
from lockstep.apps.md.forces.learned.bond_code import Shape
from lockstep.apps.md.forces.learned.model import (
    COULOMB,
    EVERY,
    HALVES,
    Core,
    Element,
    Family,
    Model,
    Shares,
)
from lockstep.apps.md.forces.learned.polynomials import Name, Polynomial, Variable
from lockstep.apps.md.forces.vectorised import zbl
from lockstep.apps.md.forces.vectorised.lanes import WIDTH

_ATOMS_PER_VOLUME = 0.075  # In a usual solid.
_CORE_EXPONENT_MAX = 50.0
_OPERATION_S, _ROW_OPERATIONS, _PRODUCT_OPERATIONS = 3e-11, 300, 10
_REDUCED_WEIGHT_MAX = 100.0  # It costs at most two digits.
_ROWS_PER_REDUCED_ORDER = 4  # With fewer, mixing each order back costs what the bonds save.


class Expansion:
    """A model's `lanes.Terms`, given each type's element, or None where it has none."""

    def __init__(
        self,
        model: Model,
        of_types: Sequence[int | None],
        factor: float = 1.0,
        shares: Shares = HALVES,
    ) -> None:
        used = {kind: each for kind, each in enumerate(of_types) if each is not None}
        self._model, self._present, count = model, sorted({*used.values()}), len(of_types)
        self._densities = max(len(model.elements[each].embeddings) for each in self._present)
        self._densities += self._densities % 2
        self._blocks: list[Block] = []
        self._results: list[tuple[int, list[tuple[int, Reals]]]] = []
        """Each is a target times a sum of values, which have a weight in every density."""
        self._weights = array.array("d")
        """For mixing, and of the networks."""
        self._codes: dict[tuple[int, int, int], tuple[Shape, int, int]] = {}
        self._bases = range(len(model.bonds(0, 0)))
        laid = {each: self._lay_out(each) for each in self._present}

        products = [each for block in self._blocks for each in block.products]
        kinds = count, len(self._bases) * count
        bonds, codes = np.zeros((*kinds, layout.BOND)), np.zeros((*kinds, 3), np.int64)
        elements = np.zeros((count, layout.EMBEDDINGS + 4 * self._densities))
        spans = np.zeros((count, layout.SPAN), np.int32)
        for kind, centre in used.items():
            spans[kind], elements[kind] = (
                laid[centre],
                self._numbers(model.elements[centre], factor, shares),
            )
            spans[kind, layout.NETWORK] += len(products)
            for basis, (other, element) in itertools.product(self._bases, used.items()):
                (shape, first, weight), at = (
                    self._codes[centre, element, basis],
                    basis * count + other,
                )
                codes[kind, at] = bond_code.address_of(shape), first, len(products) + weight
                bonds[kind, at] = self._bond(centre, element, basis)
        weights = np.concatenate([[each[2] for each in products], self._weights])
        terms = [each for _, some in self._results for each in some]
        rows = np.zeros((len(terms), self._densities))
        for at, (_, row) in enumerate(terms):
            rows[at, : len(row)] = row
        twos = rows.reshape(len(rows), self._densities // 2, 2).swapaxes(0, 1)
        nodes = (  # As `nodes` describes them.
            _starts(block.products for block in self._blocks),
            _places(target for block in self._blocks for target in block.targets),
            _places(place for each in products for place in each[:2]),
            weights,
            _starts(some for _, some in self._results),
            _places(target for target, _ in self._results),
            _places(place for place, _ in terms),
            twos.copy().reshape(len(twos), 2 * len(rows)),
        )

        shapes = self.shapes = [shape for shape, _, _ in self._codes.values()]
        size = layout.MIXED + max(shape.mixed for shape in shapes)
        self.kernel, self.tables = kernel.add, (size, bonds, codes, elements, spans.ravel(), *nodes)
        self.cutoffs: Reals = bonds[:, :, layout.CUTOFF].reshape(count, -1, count).max(axis=1)
        per_pair = (
            2 * sum(shape.operations() + _ROW_OPERATIONS for shape in shapes) / len(laid) ** 2
        )
        per_atom = _PRODUCT_OPERATIONS * (len(products) // 3 + len(terms)) + len(self._weights)
        self.cost = Cost(_OPERATION_S * per_atom / len(laid), _OPERATION_S * per_pair)

    def _lay_out(self, centre: int) -> list[int]:
        """Adds an element's nodes, and gives its span."""
        polynomial = self._model.polynomial(centre, {*self._present})
        names = polynomial.factors() | {name for name, _ in polynomial.results}
        variables = sorted(name for name in names if isinstance(name, Variable))
        places: dict[Name, int] = {}
        mixed: dict[Variable, list[Product]] = {}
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
                products = [(slots[degree, m, k], 0, w) for k, w in radials[degree, n] if w]
                if [weight for *_, weight in products] == [1]:
                    places[each] = products[0][0]
                else:
                    mixed[each] = products
        stored = polynomial.stored()
        later: list[Name] = [*mixed, *stored]
        places |= {name: at for at, name in enumerate(later, count)}
        nodes = {places[each]: products for each, products in mixed.items()}
        nodes |= {places[node]: _placed(polynomial, node, places) for node in stored}

        results = [len(self._results)]
        self._add_results(polynomial, places)
        results.append(len(self._results))
        inputs, neurons, weight = self._add_network(self._model.elements[centre])
        falls = count + len(later) + neurons + 2 * (results[1] - results[0]) + layout.TILE
        span = [count, count + len(later), falls, len(self._blocks)]
        for some in (blocks.forward(nodes, falls), blocks.backward(nodes, falls)):
            self._blocks += some
            span.append(len(self._blocks))
        return [*span, *results, inputs, neurons, weight]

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

    def _add_results(self, polynomial: Polynomial, places: dict[Name, int]) -> None:
        turns = itertools.cycle(range(layout.ONES))
        totals: dict[tuple[int, int], Reals] = {}
        for name, coefficients in polynomial.results:
            products = [(0, places.get(name, 0), 1.0)]
            if isinstance(name, int) and name not in places:
                products = [
                    (a or next(turns), b or next(turns), weight)
                    for a, b, weight in _placed(polynomial, name, places)
                ]
            for a, b, weight in products:
                key = min(a, b), max(a, b)
                totals[key] = totals.get(key, 0.0) + np.multiply(coefficients, weight)
        uses = collections.Counter(each for pair in totals for each in pair)
        groups = collections.defaultdict(list)
        for pair, row in totals.items():  # The commoner factor is taken out of the sum.
            other, common = sorted(pair, key=lambda each: (uses[each], each))
            groups[common].append((other, row))
        self._results += sorted(groups.items(), key=lambda each: len(each[1]))

    def _shape(
        self, centre: int, other: int, basis: int, variables: list[Variable], first: int
    ) -> tuple[Shape, dict[tuple[int, int], list[tuple[int, float]]]]:
        """Also gives each degree's radial functions, as weights on those of the shape.

        Terms are mixed for each bond, or their sums once for each atom, whichever is cheaper.
        """
        bond, start = self._model.bonds(centre, other)[basis], len(self._weights)
        is_pooled = any(each.element == EVERY for each in variables)
        volume = 4 / 3 * math.pi * bond.cutoff * bond.cutoff * bond.cutoff
        rows, terms = _ATOMS_PER_VOLUME * volume / len(self._present), bond.terms
        degrees = range(1 + max((each.degree for each in variables), default=0))
        weights: dict[tuple[int, int], list[tuple[int, float]]] = {}
        by_bond: dict[int, dict[int, Reals]] = {}
        for degree in degrees:
            ns = {each.n: each for each in variables if each.degree == degree}
            own = {n: self._model.radial(centre, other, ns[n]) for n in sorted(ns)}
            orders = 2 * degree + 1
            cost = rows * len(ns) * (2 * terms + 4 * orders + 4)
            if is_pooled or cost <= terms * orders * (4 * rows + 6 * len(ns)):
                by_bond[degree] = own
            else:
                weights |= {(degree, n): [*enumerate(row.tolist())] for n, row in own.items()}

        reduced = {degree: _reduced([*own.values()]) for degree, own in by_bond.items() if own}
        is_reduced = bool(reduced) and not is_pooled and all(reduced.values())
        is_reduced &= rows > _ROWS_PER_REDUCED_ORDER * (2 * degrees[-1] + 1)
        radials: list[tuple[int, ...]] = [(*range(terms),) for _ in degrees]
        known: dict[object, int] = {}
        for degree, own in by_bond.items():
            keys = [n if is_pooled else (degree, n) for n in own]  # Those serve all degrees.
            mixtures = reduced.get(degree, []) if is_reduced else own.values()
            for key, row in zip(keys, mixtures, strict=True):
                if key not in known:
                    known[key] = terms + len(known)
                    self._weights.extend(row)
            radials[degree] = some = (*(known[key] for key in keys),)
            for number, (n, row) in zip(some, own.items(), strict=True):
                on_reduced = [*zip(some, row[1:].tolist(), strict=False)]
                weights[degree, n] = on_reduced if is_reduced else [(number, 1.0)]
        is_second_kind, is_inner = bond.family is Family.BESSEL, basis < self._bases[-1]
        shape = Shape(is_second_kind, is_inner, terms, len(known), (*radials,), is_reduced)
        self._codes[centre, other, basis] = shape, first, start
        return shape, weights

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

    def _numbers(self, element: Element, scale: float, shares: Shares) -> list[float]:
        numbers = [element.constant, element.is_shifted, self._model.core]
        numbers += [element.core_limit, element.core_width, scale, *shares]
        inputs = 0 if element.inverse is None else len(element.inverse)
        numbers.append(inputs // (len(element.embeddings) or 1))
        spare = [(0.0, 1.0)] * (self._densities - len(element.embeddings))
        for factor, m in (*element.embeddings, *spare):
            constants = [elementary.power(functions.LINEAR_BELOW, m - 1), 0.0]
            if element.is_shifted and m != 1:
                constants = [elementary.power(m, each / (1 - m)) for each in (1, m)]
            numbers += [factor, m, *constants]
        return numbers


def _starts(lists: Iterable[Sized]) -> Indices:
    return np.cumsum([0, *map(len, lists)], dtype=np.int32)


def _places(places: Iterable[int]) -> Indices:
    return np.fromiter(places, np.int32) * WIDTH


def _placed(polynomial: Polynomial, node: int, places: dict[Name, int]) -> list[Product]:
    return [
        (0 if a is None else places[a], 0 if b is None else places[b], weight)
        for a, b, weight in polynomial.nodes[node]
    ]


def _reduced(functions: list[Reals]) -> list[Reals]:
    """Combinations of g functions with the identity on terms 1 to g, by Gauss and Jordan.

    They span the same, with g times g fewer products. There are none if digits would be lost.
    """
    matrix = np.array(functions)
    if len(matrix) >= matrix.shape[1]:
        return []
    with np.errstate(all="ignore"):
        for n in range(len(matrix)):
            best = n + int(np.abs(matrix[n:, 1 + n]).argmax())
            pivot, matrix[best] = matrix[best] / matrix[best, 1 + n], matrix[n]
            matrix -= matrix[:, 1 + n, None] * pivot
            matrix[n] = pivot
    return [*matrix] if (np.abs(matrix) <= _REDUCED_WEIGHT_MAX).all() else []


def _in_strips(matrix: Reals) -> Reals:
    matrix = np.pad(matrix, ((0, -len(matrix) % layout.TILE), (0, 0)))
    return matrix.reshape(-1, layout.TILE, matrix.shape[1]).swapaxes(1, 2)
