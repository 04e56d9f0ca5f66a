"""ACE's published functions in plain NumPy. They check the kernel in every run."""

import math
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.polynomial import chebyshev, legendre

from lockstep.apps.atoms import periodic_table
from lockstep.apps.kernels.kernel import Array, Reals
from lockstep.apps.md.forces.learned.model import COULOMB, Bond, Core, Element, Family
from lockstep.apps.md.forces.vectorised import zbl


def harmonics(arms: Reals, degrees: int) -> Array:
    """For each degree, order and arm. Negative orders count from the end."""
    x, y, z = arms.T / np.sqrt((arms * arms).sum(axis=1))
    values = np.zeros((degrees, 2 * degrees, len(arms)), complex)
    for degree in range(degrees):
        for m in range(degree + 1):
            norm = (2 * degree + 1) * math.factorial(degree - m) / math.factorial(degree + m)
            slope = legendre.legval(z, legendre.legder([0] * degree + [1], m))
            values[degree, -m] = math.sqrt(norm) * slope * (x - 1j * y) ** m
            values[degree, m] = (-1) ** m * values[degree, -m].conj()
    return values


def basis(bond: Bond, core: Core, r: Reals, count: int) -> Reals:
    """For each function and distance."""
    x, rate = r / bond.cutoff, bond.parameter
    if bond.family is Family.BESSEL:
        values = _bessel(x, count) / bond.cutoff**1.5
    elif bond.family is Family.CHEB_POW:
        values = (1 - chebyshev.chebvander(1 - 2 * (1 - x) ** rate, count).T[1:]) / 2
    elif bond.family is Family.CHEB_LINEAR:
        values = (1 - chebyshev.chebvander(1 - x, count).T[1:]) / 2
    else:
        t = 1 - 2 * (np.exp(-rate * x) - math.exp(-rate)) / (1 - math.exp(-rate))
        values = (1 - chebyshev.chebvander(t, count - 1).T) / 2
        values[0] = 1
        late = np.maximum(r - bond.cutoff + bond.fade, 0) / (bond.fade or 1)
        values *= (1 + np.cos(np.pi * x)) * (1 + np.cos(np.pi * late)) / 4
    if core is not Core.ZBL:
        values *= 1 - _switch(r, bond.inner, bond.inner_width)
    return np.asarray(values)


def _bessel(x: Reals, count: int) -> Reals:
    values, d = np.zeros((count, len(x))), 1.0
    for n in range(count):
        size = (-1) ** n * math.sqrt(2) * math.pi * (n + 1) * (n + 2) / math.hypot(n + 1, n + 2)
        e = n**2 * (n + 2) ** 2 / (4 * (n + 1) ** 4 + 1)
        f = size * (np.sinc(x * (n + 1)) + np.sinc(x * (n + 2)))
        values[n] = (f + math.sqrt(e / d) * values[n - 1]) / math.sqrt(1 - e / d)
        d = 1 - e / d
    return values


def _switch(x: Any, end: float, width: float) -> Any:
    t = np.clip(2 * (end - x) / (width or 1e-300) - 1, -1, 1)
    return 0.5 + 3.75 * (t / 4 - t**3 / 6 + t**5 / 20)


def energy(
    element: Element, core: Core, densities: Reals, bonds: Sequence[Bond], names: Sequence[str],
    distances: Reals,
) -> float:  # fmt: skip
    """`names` are those of the neighbours' elements."""
    pairs = zip(element.embeddings, densities.tolist(), strict=True)
    learned = sum(factor * _embedding(x, m, element.is_shifted) for (factor, m), x in pairs)
    repulsion, depths = 0.0, [(math.inf, 1.0)]
    for bond, name, r in zip(bonds, names, distances.tolist(), strict=True):
        if core is Core.ZBL:
            term = _zbl(bond, element.name, name, r)
            depths.append((r - bond.inner + bond.inner_width, bond.inner_width))
        else:
            term = math.exp(-bond.core_rate * r * r) * (1 + math.cos(math.pi * r / bond.cutoff))
            term /= 2 * r
            term *= _switch(r, bond.inner, bond.inner_width) if core is Core.DISTANCE else 1
        repulsion += bond.core_height * term
    if core is Core.ZBL:
        above, width = min(depths)
        weight = _switch(above, width, width)
        return float(learned * (1 - weight) + repulsion * weight + element.constant)
    share = _switch(repulsion, element.core_limit, element.core_width)
    return float(learned * share + repulsion + element.constant)


def slopes(element: Element, densities: Reals) -> list[float]:
    """Of its embeddings, by finite differences."""
    found = []
    for (factor, m), x in zip(element.embeddings, densities.tolist(), strict=True):
        step = 1e-5 * (abs(x) + 1e-9)
        before, after = (_embedding(x + each, m, element.is_shifted) for each in (-step, step))
        found.append(factor * (after - before) / (2 * step))
    return found


def screening(bond: Bond, x: float) -> float:
    return float(np.dot(bond.screening[::2], np.exp(np.multiply(bond.screening[1::2], -x))))


def _zbl(bond: Bond, one: str, other: str, r: float) -> float:
    a, b = map(periodic_table.number_of, (one, other))
    rate, start = zbl.rate_for(a, b), bond.cutoff - bond.fade
    cubic, quartic, lift = zbl.switching(1.0, rate, start, bond.cutoff)
    past = max(r - start, 0)
    value = screening(bond, rate * r) / r + lift + cubic * past**3 + quartic * past**4
    return float(COULOMB * a * b / 2 * value * _switch(r, bond.cutoff, bond.fade))


def _embedding(x: float, m: float, is_shifted: bool) -> float:
    size = abs(x)
    if m == 1:
        return x
    if is_shifted:
        fall = math.exp(-size)
        value = (m ** (1 / (1 - m)) * fall + size) ** m - m ** (m / (1 - m)) * fall
    else:
        line = math.exp(-(min(1e6 * size, 10) ** 3))
        value = (1 - line) * size**m + line * size * 1e6 ** (1 - m)
    return float(-value if x < 0 else value)
