"""NEP4 potentials: Fan and others, J. Chem. Phys. 157, 114801 (2022), in GPUMD's files."""

import itertools
import math
import re
from collections.abc import Iterator
from pathlib import Path

import numpy as np
from numpy.polynomial import chebyshev

from lockstep.apps.atoms import periodic_table
from lockstep.apps.kernels.kernel import Array, Reals
from lockstep.apps.md.forces.learned import ace, plain
from lockstep.apps.md.forces.learned.model import (
    EVERY,
    Bond,
    Core,
    Element,
    Family,
    Network,
    Unsupported,
)
from lockstep.apps.md.forces.learned.polynomials import Polynomial, Product, Variable
from lockstep.apps.md.forces.vectorised import zbl

_ANGULAR, _RADIAL = range(2)  # The two bases.
_LENGTHS = {"zbl": 2, "cutoff": 4, "n_max": 2, "basis_size": 2, "l_max": 3, "ANN": 2}
_COULOMB, _PER_LENGTH = 14.399645, 2.134563  # As the format rounds them.

_Form = tuple[int, list[tuple[int, ...]], list[float]]
"""An invariant of one degree's sums: the orders in each of its products, and their weights."""


class Nep:
    core = Core.ADDED_ZBL

    def __init__(self, path: Path) -> None:
        [kind, count, *names], *lines = filter(None, map(str.split, path.read_text().splitlines()))
        if not re.fullmatch("nep4(_zbl)?", kind):
            raise Unsupported(f"the model {kind}")
        keys = _keys([line for line in lines if len(line) > 1], kind.endswith("zbl"))
        numbers = np.array([line[0] for line in lines if len(line) == 1], float)
        self._forms, self._zbl = [*_forms(*map(int, keys["l_max"]))], keys.get("zbl", [0.0, 0.0])
        ns, ks = ([int(x) + 1 for x in keys[key][::-1]] for key in ("n_max", "basis_size"))
        limits = zip(ks, keys["cutoff"][1::-1], strict=True)
        self._bonds = [Bond(Family.CHEB_SQUARE, terms, cutoff, 0.0) for terms, cutoff in limits]
        neurons, inputs = int(keys["ANN"][0]), ns[_RADIAL] + ns[_ANGULAR] * len(self._forms)
        own, pairs = len(names), len(names) ** 2
        sizes = [own * neurons * (inputs + 2), 1, pairs * ns[1] * ks[1], pairs * ns[0] * ks[0]]
        if (len(numbers), len(names)) != (sum(sizes) + inputs, int(count)):
            raise ValueError(f"it has {len(numbers)} parameters in place of {sum(sizes) + inputs}")
        if not np.isfinite(numbers).all():
            raise ValueError("a number is not finite")
        networks, bias, *mixing, scales = np.split(numbers, np.cumsum(sizes))
        self._mixing = [
            each.reshape(n, k, len(names), len(names)).transpose(2, 3, 0, 1)
            for each, n, k in zip(mixing[::-1], ns, ks, strict=True)
        ]
        self.elements: list[Element] = []
        for name, row in zip(names, networks.reshape(own, -1), strict=True):
            weights, *rest = np.split(row, [neurons * inputs, neurons * (inputs + 1)])
            network = Network(weights.reshape(neurons, inputs) * scales, *rest)
            self.elements.append(Element(name, -float(bias[0]), (), network=network))

    def bonds(self, centre: int, other: int) -> list[Bond]:
        (start, end), (angular, radial) = self._zbl, self._bonds
        if end:
            a, b = (periodic_table.number_of(self.elements[x].name) for x in (centre, other))
            rate = zbl.rate_for(a, b) * (_PER_LENGTH * 2 / zbl.rate_for(1, 1))
            angular = angular._replace(inner=end, inner_width=end - start)
            angular = angular._replace(core_height=_COULOMB * a * b / 2, core_rate=rate)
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
        for degree, orders, weights in self._forms:
            rank, arrays = len(orders[0]), (np.array(orders), np.array(weights)[:, None])
            for n in range(self._mixing[_ANGULAR].shape[2]):
                function = ace.Function([EVERY] * rank, [n] * rank, [degree] * rank, *arrays)
                [(terms, [scale])] = ace.real_parts(function)
                node, lead = polynomial.horner(terms, lambda variable: variable)
                assert isinstance(node, int)
                inputs.append([(a, b, w * lead * scale) for a, b, w in polynomial.nodes[node]])
        polynomial.inputs = [*map(polynomial.node, inputs)]
        return polynomial

    def plain_energy(self, centre: int, others: Array, arms: Reals) -> float:
        r, functions, element = np.sqrt((arms * arms).sum(axis=1)), [], self.elements[centre]
        for (_, terms, cutoff, *_), mixing in zip(self._bonds, self._mixing, strict=True):
            x = np.minimum(r / cutoff, 1)
            basis = (chebyshev.chebvander(2 * (x - 1) ** 2 - 1, terms - 1) + 1) / 2
            fade = (1 + np.cos(np.pi * x)) / 2
            functions.append(np.einsum("jnk,jk,j->nj", mixing[centre, others], basis, fade))
        angular = plain.harmonics(arms, 1 + max(degree for degree, _, _ in self._forms))
        sums = np.einsum("nj,lmj->lmn", functions[_ANGULAR], angular)
        inputs = [functions[_RADIAL].sum(axis=1)]
        for degree, orders, weights in self._forms:
            inputs.append(np.dot(weights, sums[degree][np.array(orders)].prod(axis=1)).real)
        assert element.network
        matrix, biases, outputs = element.network
        energy = element.constant + outputs @ np.tanh(matrix @ np.concatenate(inputs) - biases)
        for other, distance in zip(others, r, strict=True):
            if distance < (bond := self.bonds(centre, other)[_ANGULAR]).inner:
                late = max(1 - (bond.inner - distance) / bond.inner_width, 0)
                height = bond.core_height * (1 + math.cos(math.pi * late)) / 2
                energy += height * plain.screening(bond.core_rate * distance) / distance
        return float(energy)


def _keys(lines: list[list[str]], has_zbl: bool) -> dict[str, list[float]]:
    for key, *values in lines:
        if len(values) != _LENGTHS.get(key):
            raise Unsupported(f"the line '{key} {' '.join(values)}'")
    keys = {key: [*map(float, values)] for key, *values in lines}
    if [key for key, *_ in lines] != [*_LENGTHS][not has_zbl :]:
        raise ValueError(f"its first lines are not {', '.join(_LENGTHS)}")
    (top, cubic, quartic), (radial, angular) = keys["l_max"], keys["cutoff"][:2]
    start, end = keys.get("zbl", (0, angular))
    is_known = {
        "zbl": 0 <= start < end <= angular,
        "cutoff": 0 < angular <= radial < math.inf,
        "l_max": top in range(1, 9)
        and cubic in (0, 2)
        and cubic <= top
        and quartic in (0, cubic / 2),
        "ANN": keys["ANN"][0] > 0 and keys["ANN"][1] == 0,
    }
    for key, *values in lines:
        if not is_known.get(key, True):
            raise Unsupported(f"the line '{key} {' '.join(values)}'")
    return keys


def _forms(top: int, cubic: int, quartic: int) -> Iterator[_Form]:
    """In the order of the network's inputs. Its harmonics have a mean square of 1 / 4 pi."""
    area = 4 * math.pi
    for degree in range(1, top + 1):
        ms = range(-degree, degree + 1)
        yield degree, [(m, -m) for m in ms], [(-1) ** m / area for m in ms]
    if cubic:
        orders = [ms for ms in itertools.product(range(-2, 3), repeat=3) if not sum(ms)]
        yield 2, [*orders], [_three_j(*ms) / (area * math.sqrt(area)) for ms in orders]
    if quartic:
        pairs = [*itertools.product(range(-1, 2), repeat=2)]
        weights = [(-1) ** (a + b) * 7 / 15 / (area * area) for a, b in pairs]
        yield 1, [(a, -a, b, -b) for a, b in pairs], weights


def _three_j(a: int, b: int, c: int) -> float:
    """Wigner's symbol for three degrees of 2, by Racah's formula."""
    f = math.factorial
    parts = ((k, 2 - k, 2 - a - k, 2 + b - k, a + k, k - b) for k in range(3))
    total = math.fsum((-1) ** p[0] / math.prod(map(f, p)) for p in parts if min(p) >= 0)
    size = math.sqrt(8 / 5040 * math.prod(f(2 + m) * f(2 - m) for m in (a, b, c)))
    return float((-1) ** c * size * total)
