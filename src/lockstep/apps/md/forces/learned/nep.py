"""Neuroevolution potentials: Fan and others, J. Chem. Phys. 157, 114801 (2022)."""

import itertools
import math
from pathlib import Path

import numpy as np
from numpy.polynomial import chebyshev

from lockstep.apps.atoms import periodic_table
from lockstep.apps.kernels.kernel import Array, Reals
from lockstep.apps.md.forces.learned import ace, harmonics, nep_files, plain
from lockstep.apps.md.forces.learned.model import EVERY, Bond, Core, Family
from lockstep.apps.md.forces.learned.polynomials import Polynomial, Product, Variable
from lockstep.apps.md.forces.vectorised import zbl

_ANGULAR, _RADIAL = range(2)  # The two bases.
_COULOMB, _PER_LENGTH = 14.399645, 2.134563  # As the format rounds them.
_SPHERE = 4 * math.pi  # The harmonics have a mean square of 1 over this.


class Nep:
    core = Core.ADDED_ZBL

    def __init__(self, path: Path) -> None:
        self.elements, degrees, self._cutoffs, self._mixing, self._repulsions = nep_files.read(path)
        self._forms = [(each, *_form(each)) for each in degrees]

    def bonds(self, centre: int, other: int) -> list[Bond]:
        angular, radial = (
            Bond(Family.CHEB_SQUARE, mixing.shape[3], float(each[centre, other]), 0.0)
            for mixing, each in zip(self._mixing, self._cutoffs, strict=True)
        )
        if self._repulsions is not None:
            start, end, *screening = self._repulsions[centre, other].tolist()
            a, b = (periodic_table.number_of(self.elements[x].name) for x in (centre, other))
            rate = zbl.rate_for(a, b) * (_PER_LENGTH * 2 / zbl.rate_for(1, 1))
            angular = angular._replace(inner=end, inner_width=end - start)
            angular = angular._replace(core_height=_COULOMB * a * b / 2, core_rate=rate)
            angular = angular._replace(screening=screening or angular.screening)
        return [angular, radial]

    def radial(self, centre: int, other: int, variable: Variable) -> Reals:
        """The published basis has (T + 1) / 2 for each of Chebyshev's polynomials."""
        weights = self._mixing[variable.basis][centre, other, variable.n] / 2
        weights[0] += math.fsum(weights)
        return np.asarray(weights)

    def polynomial(self, centre: int, present: set[int]) -> Polynomial:
        polynomial = Polynomial()
        inputs: list[list[Product]] = [
            [(Variable(0, other, n, 0, _RADIAL), None, 1.0) for other in sorted(present)]
            for n in range(self._mixing[_RADIAL].shape[2])
        ]
        for degrees, orders, weights in self._forms:
            rank, arrays = len(degrees), (np.array(orders), np.array(weights)[:, None])
            for n in range(self._mixing[_ANGULAR].shape[2]):
                function = ace.Function([EVERY] * rank, [n] * rank, degrees, *arrays)
                [(terms, [scale])] = ace.real_parts(function)
                node, lead = polynomial.horner(terms, lambda variable: variable)
                assert isinstance(node, int)
                inputs.append([(a, b, w * lead * scale) for a, b, w in polynomial.nodes[node]])
        polynomial.inputs = [*map(polynomial.node, inputs)]
        return polynomial

    def plain_energy(self, centre: int, others: Array, arms: Reals) -> float:
        r, functions, element = np.sqrt((arms * arms).sum(axis=1)), [], self.elements[centre]
        for mixing, cutoffs in zip(self._mixing, self._cutoffs, strict=True):
            x, terms = np.minimum(r / cutoffs[centre, others], 1), mixing.shape[3]
            basis = (chebyshev.chebvander(2 * (x - 1) ** 2 - 1, terms - 1) + 1) / 2
            fade = (1 + np.cos(np.pi * x)) / 2
            functions.append(np.einsum("jnk,jk,j->nj", mixing[centre, others], basis, fade))
        angular = plain.harmonics(arms, 1 + max(max(degrees) for degrees, _, _ in self._forms))
        sums = np.einsum("nj,lmj->lmn", functions[_ANGULAR], angular)
        inputs = [functions[_RADIAL].sum(axis=1)]
        for degrees, orders, weights in self._forms:
            inputs.append(np.dot(weights, sums[[degrees], orders].prod(axis=1)).real)
        assert element.network
        matrix, biases, outputs = element.network
        energy = element.constant + outputs @ np.tanh(matrix @ np.concatenate(inputs) - biases)
        for other, distance in zip(others, r, strict=True):
            if distance < (bond := self.bonds(centre, other)[_ANGULAR]).inner:
                late = max(1 - (bond.inner - distance) / bond.inner_width, 0)
                height = bond.core_height * (1 + math.cos(math.pi * late)) / 2
                energy += height * plain.screening(bond, bond.core_rate * distance) / distance
        return float(energy)


def _form(degrees: tuple[int, ...]) -> tuple[list[tuple[int, ...]], list[float]]:
    """An invariant of sums of those degrees: the orders in each product, and their weights."""
    spans = [range(-each, each + 1) for each in degrees]
    if len(degrees) == 2:
        return [(m, -m) for m in spans[0]], [(-1) ** m / _SPHERE for m in spans[0]]
    if len(degrees) == 4:
        pairs = [*itertools.product(*spans[:2])]
        weights = [(-1) ** (a + b) * 7 / 15 / (_SPHERE * _SPHERE) for a, b in pairs]
        return [(a, -a, b, -b) for a, b in pairs], weights
    orders = [ms for ms in itertools.product(*spans) if not sum(ms)]
    one, other, last = degrees  # The weights are Wigner's symbols.
    size = (-1) ** (one - other) / (_SPHERE * math.sqrt(_SPHERE * (2 * last + 1)))
    return orders, [
        (-1) ** c * size * harmonics.clebsch_gordan(one, other, last, a, b) for a, b, c in orders
    ]
