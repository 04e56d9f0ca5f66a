"""Tersoff's bond-order potential (Phys. Rev. B 37, 6991), with the files of LAMMPS's `tersoff`."""

from typing import Any

import numpy as np

from lockstep.apps.kernels import simd
from lockstep.apps.kernels.kernel import In2, In3, In4, IndicesIn, Kernel, Out2, Reals, inlined
from lockstep.apps.md.forces import Cost
from lockstep.apps.md.forces.by_type import look_up, look_up_both
from lockstep.apps.md.forces.pair_style.engine import Part
from lockstep.apps.md.forces.vectorised import lanes
from lockstep.apps.md.forces.vectorised.lanes import KIND, REAL, UNIT, R, get, get_three, put

# The parameters of three types, in rows of four.
_ANGLE, _THIRD, _PAIR, _ORDER, _PARAMETERS = range(0, 20, 4)
# For each bond: how the other neighbours crowd it, and the slope of that with its length. `_STRAIN`
# is how the energy falls as the crowding rises.
_FADE, _FADING, _PUSH, _PULL, _CROWDING, _BY_LENGTH, _ALONG = range(lanes.KEPT, lanes.KEPT + 7)
_POWER, _LESSER, _BOND_ORDER, _STRAIN, _KEPT = range(_ALONG + 1, _ALONG + 6)

_EXPONENT_MAX = 69.0776  # LAMMPS's.


class Tersoff:
    cost = Cost(2.5e-7, 2e-8)

    def __init__(self, part: Part) -> None:
        m, gamma, third, c, d, h, n, beta, *pair = lanes.triplets(part, 14)
        second, attraction, middle, half, first, repulsion = pair
        rows = [gamma, gamma * c * c / (d * d), d * d, h, third, m, middle, half]
        rows += [repulsion, first, attraction, second, beta, n, middle, half]
        parameters = np.stack(rows, axis=-1)
        are_fades_of_bonds = all((each == each[:, :1]).all() for each in (middle, half))
        self.kernel, self.tables = _add, (parameters, int(are_fades_of_bonds), int(third.any()))
        self.cutoffs = (middle + half).max(axis=1)


@inlined
def _of_bond(kept: Reals, j: int, parameters: Reals, first: int) -> Any:
    return look_up(parameters, first, get(kept, j + KIND), (len(parameters) + 1) * _PARAMETERS)


@inlined
def _bond_orders(kept: Reals, end: int, parameters: Reals, first: int) -> None:
    """(1 + (beta crowding)^n)^(-1 / 2n), in a form that cannot overflow.

    Each function has a loop of its own, so that the processor overlaps those of several bonds.
    """
    for j in range(0, end, _KEPT):
        beta, n, _, _ = _of_bond(kept, j, parameters, first + _ORDER)
        put(
            kept,
            j + _POWER,
            n * lanes.log(simd.maximum(beta * get(kept, j + _CROWDING), lanes.tiny(kept))),
        )
        put(kept, j + _BOND_ORDER, -0.5 / n)
    for j in range(0, end, _KEPT):
        power = simd.minimum(get(kept, j + _POWER), 0 - get(kept, j + _POWER))
        put(kept, j + _LESSER, lanes.exp(simd.maximum(power, -300.0)))
    for j in range(0, end, _KEPT):
        logarithm = simd.maximum(get(kept, j + _POWER), 0.0) + lanes.log(get(kept, j + _LESSER) + 1)
        put(kept, j + _BOND_ORDER, logarithm * get(kept, j + _BOND_ORDER))
    for j in range(0, end, _KEPT):
        put(kept, j + _BOND_ORDER, lanes.exp(get(kept, j + _BOND_ORDER)))


@inlined
def _crowd(
    kept: Reals, end: int, parameters: Reals, first: int, options: tuple[int, int], slopes: Reals
) -> None:
    """For each bond and each other neighbour, `slopes` gets those with a cosine and a length."""
    (are_fades_of_bonds, is_weighted), at = options, 0
    for j in range(0, end, _KEPT):
        unit, r = get_three(kept, j + UNIT), get(kept, j + R)
        total = by_length = simd.like(kept, 0.0)
        for each in range(0, end - _KEPT, _KEPT):
            k = each + _KEPT * (each >= j)
            types = get(kept, j + KIND), get(kept, k + KIND), _PARAMETERS
            gamma, height, width, centre = look_up_both(parameters, first + _ANGLE, *types)
            off = lanes.dot(unit, get_three(kept, k + UNIT)) - centre
            damping = 1 / simd.fma(off, off, width)
            angle = simd.fma(height * damping, off * off, gamma)
            fade, fading = get(kept, k + _FADE), get(kept, k + _FADING)
            if not are_fades_of_bonds:
                _, _, middle, half = look_up_both(parameters, first + _THIRD, *types)
                fade, fading = _fade(kept, k, middle, half)
            if is_weighted:
                rate, m, _, _ = look_up_both(parameters, first + _THIRD, *types)
                lead = rate * (r - get(kept, k + R))
                lower = simd.if_less(m, 2.0, 1.0, lead * lead)
                weight = lanes.exp(simd.clamp(lower * lead, -_EXPONENT_MAX, _EXPONENT_MAX))
                fade = fade * weight
                rise = fade * (m * lower * rate)
                fading, by_length = fading * weight - rise, simd.fma(rise, angle, by_length)
            total = simd.fma(fade, angle, total)
            put(slopes, at, fade * (2 * height * width * off * (damping * damping)))
            put(slopes, at + 1, fading * angle)
            at += 2
        put(kept, j + _CROWDING, total)
        put(kept, j + _BY_LENGTH, by_length)


@inlined
def _fade(kept: Reals, j: int, middle: Any, half: Any) -> tuple[Any, Any]:
    fade, fading = lanes.fade(get(kept, j + R), middle, half)
    return fade * get(kept, j + REAL), fading * get(kept, j + REAL)


@Kernel
def _add(
    firsts: IndicesIn, others: IndicesIn, out: Out2, points: In2, limits: In3, rounder: float,
    parameters: In4, are_fades_of_bonds: int, is_weighted: int,
) -> None:  # fmt: skip
    heads, table = lanes.batches(firsts, others, points, limits, 1, parameters)
    most, kinds = lanes.longest(heads), len(parameters)
    kept, slopes = lanes.room_for(heads, _KEPT, parameters), lanes.room(2 * most * most, parameters)
    for batch in range(len(heads) - 1):
        kind, end = lanes.begin(points, heads, table, batch, kept, _KEPT)
        first, own, at = kind * kinds * kinds * _PARAMETERS, simd.like(kept, 0.0), 0
        for j in range(0, end, _KEPT):
            repulsion, steep, attraction, gentle = _of_bond(kept, j, parameters, first + _PAIR)
            _, _, middle, half = _of_bond(kept, j, parameters, first + _ORDER)
            fade, fading = _fade(kept, j, middle, half)
            put(kept, j + _FADE, fade)
            put(kept, j + _FADING, fading)
            # The neighbour has the bond's other half.
            put(kept, j + _PUSH, 0.5 * repulsion * lanes.exp(0 - steep * get(kept, j + R)))
            put(kept, j + _PULL, 0.5 * attraction * lanes.exp(0 - gentle * get(kept, j + R)))
        _crowd(kept, end, parameters, first, (are_fades_of_bonds, is_weighted), slopes)
        _bond_orders(kept, end, parameters, first)
        for j in range(0, end, _KEPT):
            _, steep, _, gentle = _of_bond(kept, j, parameters, first + _PAIR)
            fade, push = get(kept, j + _FADE), get(kept, j + _PUSH)
            pull, lesser = get(kept, j + _PULL) * get(kept, j + _BOND_ORDER), get(kept, j + _LESSER)
            share = simd.if_less(get(kept, j + _POWER), 0.0, lesser, 1.0)
            crowding, energy = get(kept, j + _CROWDING), 0.5 * fade * (push - pull)
            strain = -0.5 * fade * pull * share / simd.fma(lesser, crowding, crowding)
            strain = simd.where_less(max(1e-100, lanes.tiny(kept)), crowding, strain)
            along = fade * (steep * push - gentle * pull) - get(kept, j + _FADING) * (push - pull)
            put(kept, j + _ALONG, simd.fma(strain, get(kept, j + _BY_LENGTH), along))
            put(kept, j + _STRAIN, strain)
            put(kept, j + lanes.ENERGY, energy)
            own = own + energy
        for j in range(0, end, _KEPT):
            unit, strain = get_three(kept, j + UNIT), get(kept, j + _STRAIN)
            torques = get_three(kept, j + lanes.FORCE)
            for each in range(0, end - _KEPT, _KEPT):
                k, torque = each + _KEPT * (each >= j), strain * get(slopes, at)
                torques = lanes.plus_scaled(torques, get_three(kept, k + UNIT), torque)
                lanes.push(kept, k, unit, torque)
                lanes.add(kept, k + _ALONG, strain * get(slopes, at + 1))
                at += 2
            lanes.put_three(kept, j + lanes.FORCE, torques)
        for j in range(0, end, _KEPT):
            lanes.swing(kept, j, get(kept, j + _ALONG))
        lanes.end(heads, table, batch, kept, _KEPT, own, out, rounder)
