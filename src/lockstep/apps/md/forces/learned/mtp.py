"""Moment tensor potentials: Shapeev, Multiscale Model. Simul. 14, 1153 (2016), in MLIP's files.

Each Cartesian moment is a sum of harmonic ones, of which there are fewer to add up over the bonds.
"""

import collections
import functools
import itertools
import re
from pathlib import Path
from typing import Any

import numpy as np
from numpy.polynomial import chebyshev

from lockstep.apps.kernels.kernel import Array, Reals
from lockstep.apps.md.forces.learned import harmonics, texts
from lockstep.apps.md.forces.learned.model import EVERY, Bond, Core, Element, Family, Unsupported
from lockstep.apps.md.forces.learned.polynomials import Name, Polynomial, Product, Variable

_KEYS = (
    "version potential_name scaling species_count potential_tag radial_basis_type min_dist "
    "max_dist radial_basis_size radial_funcs_count radial_coeffs alpha_moments_count "
    "alpha_index_basic_count alpha_index_basic alpha_index_times_count alpha_index_times "
    "alpha_scalar_moments alpha_moment_mapping species_coeffs moment_coeffs"
)
_OF_MLIP_3 = {"min_val": "min_dist", "max_val": "max_dist", "basis_size": "radial_basis_size"}
_END = "#MVS"  # What follows serves active learning.


class Mtp:
    core = Core.DENSITY

    def __init__(self, path: Path, is_for_mlip_2: bool = False) -> None:
        text = texts.read(path).partition(_END)[0]
        if text.count("{") > text.count("}"):
            texts.refuse_cut(path, "lacks a closing brace")
        given = _entries(text)

        def numbers(key: str, kind: type, *shape: int) -> Any:
            values: Array = np.array(re.findall(r"[^\s{},]+", given[key]), kind)
            if not np.isfinite(values).all():
                raise ValueError(f"{key} is not finite")
            return values.reshape(shape)

        def count(key: str) -> int:
            return int(numbers(key, int))

        kinds, terms = count("species_count"), count("radial_basis_size")
        cutoff, least = (float(numbers(key, float)) for key in ("max_dist", "min_dist"))
        self._bond = Bond(Family.MOMENT, terms, cutoff, least)
        _, *blocks = re.split(r"(?m)^\s*(\d+-\d+)\s*$", given["radial_coeffs"])
        given |= dict(zip(blocks[::2], blocks[1::2], strict=True))
        species = _species(blocks[::2], kinds, is_for_mlip_2)
        constants = sorted(zip(species, numbers("species_coeffs", float, kinds), strict=True))
        self.elements = [Element(str(kind), float(each)) for kind, each in constants]
        shape = count("radial_funcs_count"), terms
        self._radials = numbers("scaling", float) * np.array(
            [[numbers(f"{a}-{b}", float, *shape) for b in range(kinds)] for a in range(kinds)]
        )
        self._basic = numbers("alpha_index_basic", int, count("alpha_index_basic_count"), 4)
        self._times = numbers("alpha_index_times", int, count("alpha_index_times_count"), 4)
        self._scalars = numbers("alpha_moment_mapping", int, count("alpha_scalar_moments"))
        self._coefficients = numbers("moment_coeffs", float, len(self._scalars))
        self._moments = count("alpha_moments_count")
        self._check()

    def _check(self) -> None:
        if not 0 <= self._bond.parameter < self._bond.cutoff or (self._basic < 0).any():
            raise ValueError("a distance or a power is out of range")
        made, used = {*range(len(self._basic))}, {*range(len(self._basic))}
        for one, other, _, target in self._times.tolist():
            used |= {one, other}
            if target in used or not ({one, other} <= made and 0 <= target < self._moments):
                raise Unsupported("a moment that is used before it is complete")
            made.add(target)
        if not made.issuperset(self._scalars.tolist()):
            raise ValueError("alpha_moment_mapping names a moment that does not exist")

    def bonds(self, centre: int, other: int) -> list[Bond]:
        return [self._bond]

    def radial(self, centre: int, other: int, variable: Variable) -> Reals:
        return np.asarray(self._radials[centre, other, variable.n])

    def polynomial(self, centre: int, present: set[int]) -> Polynomial:
        polynomial, factors = Polynomial(), collections.defaultdict(list)
        for one, other, weight, target in self._times.tolist():
            factors[target].append((one, other, weight))

        @functools.cache
        def moment(at: int) -> tuple[Name, float]:
            products: list[Product] = []
            for one, other, weight in factors[at]:
                (a, x), (b, y) = moment(one), moment(other)
                products.append((a, b, weight * x * y))
            if at < len(self._basic):
                n, *powers = self._basic[at].tolist()
                parts = harmonics.of_powers(*powers).items()
                products = [(Variable(degree, EVERY, n, m), None, w) for (degree, m), w in parts]
                if len(products) == 1:
                    return products[0][0], products[0][2]
            return polynomial.node(products), 1.0

        for at, coefficient in zip(
            self._scalars.tolist(), self._coefficients.tolist(), strict=True
        ):
            name, factor = moment(at)
            polynomial.results.append((name, [factor * coefficient]))
        return polynomial

    def plain_energy(self, centre: int, others: Array, arms: Reals) -> float:
        r, (_, terms, cutoff, least, *_) = np.sqrt((arms * arms).sum(axis=1)), self._bond
        basis = chebyshev.chebvander((2 * r - least - cutoff) / (cutoff - least), terms - 1)
        radials = np.einsum("jnk,jk,j->nj", self._radials[centre, others], basis, (r - cutoff) ** 2)
        angular = ((arms / r[:, None]) ** self._basic[:, None, 1:]).prod(axis=2)
        moments = (radials[self._basic[:, 0]] * angular).sum(axis=1).tolist()
        moments += [0.0] * (self._moments - len(moments))
        for one, other, weight, target in self._times.tolist():
            moments[target] += weight * moments[one] * moments[other]
        learned = np.dot(np.take(moments, self._scalars), self._coefficients)
        return float(learned + self.elements[centre].constant)


def _species(labels: list[str], count: int, is_for_mlip_2: bool) -> list[int]:
    """In the file's order. MLIP 3 puts a new one last, and MLIP 2 ignores the labels."""
    species = [int(each.partition("-")[2]) for each in labels[:count]]
    pairs = [f"{a}-{b}" for a, b in itertools.product(species, repeat=2)]
    if labels != pairs or sorted(species) != [*range(count)]:
        raise Unsupported(f"radial_coeffs with the labels {' '.join(labels)}")
    if is_for_mlip_2 and species != sorted(species):
        raise Unsupported("species out of order, which MLIP 2 and 3 read unalike (use load_from=)")
    return species


def _entries(text: str) -> dict[str, str]:
    _, *parts = re.split(r"(?m)^[ \t]*([A-Za-z_]\w*)[ \t]*=?", text)
    keys = [_OF_MLIP_3.get(each, each) for each in parts[::2]]
    values = [each.strip() for each in parts[1::2]]
    given = dict(zip(keys[1:], values[1:], strict=True))
    if keys[:1] != ["MTP"]:
        raise Unsupported("a potential that is not an MTP")
    for key, known in (("version", "1.1.0"), ("radial_basis_type", "RBChebyshev")):
        if given[key] != known:
            raise Unsupported(f"the {key} {given[key]}")
    if unknown := [key for key in given if key not in _KEYS.split()]:
        raise Unsupported(f"the key {unknown[0]}")
    if len(given) < len(keys) - 1 or given.get("potential_tag"):
        raise Unsupported("a potential_tag, or a key that comes twice")
    return {"scaling": "1"} | given
