"""Tersoff's bond-order potential (Phys. Rev. B 37, 6991), with the files of LAMMPS's `tersoff`.

`tersoff/mod` has other angles and fades (Comput. Mater. Sci. 39, 457), and `tersoff/mod/c` also
lifts the repulsion.
"""

from typing import Any

import numpy as np

from lockstep.apps.kernels import simd
from lockstep.apps.kernels.kernel import In2, In3, In4, IndicesIn, Kernel, Out2, Reals, inlined
from lockstep.apps.md.forces import Cost
from lockstep.apps.md.forces.by_type import look_up, look_up_both
from lockstep.apps.md.forces.pair_style.engine import Part
from lockstep.apps.md.forces.vectorised import lanes
from lockstep.apps.md.forces.vectorised.lanes import KIND, REAL, UNIT, R, get, get_three, put

COLUMNS = {"tersoff": 14, "tersoff/mod": 17, "tersoff/mod/c": 18}
"""Of each style's files."""

# The parameters of three types, in rows of four.
_ANGLE, _THIRD, _PAIR, _ORDER, _MODIFIED, _PARAMETERS = range(0, 24, 4)
# For each bond: how the other neighbours crowd it, and the slope of that with its length. `_STRAIN`
# is how the energy falls as the crowding rises.
_FADE, _FADING, _PUSH, _PULL, _CROWDING, _BY_LENGTH, _ALONG = range(lanes.KEPT, lanes.KEPT + 7)
_POWER, _LESSER, _BOND_ORDER, _STRAIN, _KEPT = range(_ALONG + 1, _ALONG + 6)

_EXPONENT_MAX = 69.0776  # LAMMPS's.


class Tersoff:
    cost = Cost(2.5e-7, 2e-8)

    def __init__(self, part: Part) -> None:
        columns, is_modified = lanes.triplets(part, COLUMNS[part.name]), "mod" in part.name
        lift = bump = narrowness = np.zeros_like(columns[0])
        if is_modified:
            m, third, h, n, beta, *pair, root, gamma, height, width, bump, narrowness = columns[:17]
            lift = columns[17:].sum(axis=0)
        else:
            m, gamma, third, c, d, h, n, beta, *pair = columns[:14]
            root, height, width = n, gamma * c * c / (d * d), d * d
        second, attraction, middle, half, first, repulsion = pair
        rows = [gamma, height, width, h, third, m, middle, half]
        rows += [repulsion, first, attraction, second, beta, n, middle, half]
        parameters = np.stack([*rows, bump, narrowness, root, lift], axis=-1)
        are_fades_of_bonds = all((each == each[:, :1]).all() for each in (middle, half))
        options = map(int, (are_fades_of_bonds, third.any(), is_modified))
        self.kernel, self.tables = _add, (parameters, *options)
        self.cutoffs = (middle + half).max(axis=1)


@inlined
def _of_bond(kept: Reals, j: int, parameters: Reals, first: int) -> Any:
    return look_up(parameters, first, get(kept, j + KIND), (len(parameters) + 1) * _PARAMETERS)


@inlined
def _bond_orders(kept: Reals, end: int, parameters: Reals, first: int) -> None:
    """(1 + (beta crowding)^n)^(-1 / 2 root), in a form that cannot overflow.

    Each function has a loop of its own, so that the processor overlaps those of several bonds.
    """
    for j in range(0, end, _KEPT):
        beta, n, _, _ = _of_bond(kept, j, parameters, first + _ORDER)
        put(
            kept,
            j + _POWER,
            n * lanes.log(simd.maximum(beta * get(kept, j + _CROWDING), lanes.tiny(kept))),
        )
        put(kept, j + _BOND_ORDER, -0.5 / _of_bond(kept, j, parameters, first + _MODIFIED)[2])
    for j in range(0, end, _KEPT):
        power = simd.minimum(get(kept, j + _POWER), 0 - get(kept, j + _POWER))
        put(kept, j + _LESSER, lanes.exp(simd.maximum(power, -300.0)))
    for j in range(0, end, _KEPT):
        logarithm = simd.maximum(get(kept, j + _POWER), 0.0) + lanes.log(get(kept, j + _LESSER) + 1)
        put(kept, j + _BOND_ORDER, logarithm * get(kept, j + _BOND_ORDER))
    for j in range(0, end, _KEPT):
        put(kept, j + _BOND_ORDER, lanes.exp(get(kept, j + _BOND_ORDER)))


@inlined
def _weigh(kept: Reals, end: int, parameters: Reals, first: int, slopes: Reals) -> None:
    """For each bond and each other neighbour: the weight by their lengths, and its rate."""
    at = 0
    for j in range(0, end, _KEPT):
        for each in range(0, end - _KEPT, _KEPT):
            k = each + _KEPT * (each >= j)
            types = get(kept, j + KIND), get(kept, k + KIND), _PARAMETERS
            rate, m, _, _ = look_up_both(parameters, first + _THIRD, *types)
            lead = rate * (get(kept, j + R) - get(kept, k + R))
            lower = simd.if_less(m, 2.0, 1.0, lead * lead)
            put(slopes, at, simd.clamp(lower * lead, -_EXPONENT_MAX, _EXPONENT_MAX))
            put(slopes, at + 1, m * lower * rate)
            at += 2
    for each in range(0, at, 2):
        put(slopes, each, lanes.exp(get(slopes, each)))


@inlined
def _crowd(
    kept: Reals, end: int, parameters: Reals, first: int, options: tuple[int, ...], slopes: Reals
) -> None:
    """For each bond and each other neighbour, `slopes` gets those with a cosine and a length."""
    (are_fades_of_bonds, is_weighted, is_modified), at = options, 0
    if is_weighted:
        _weigh(kept, end, parameters, first, slopes)
    for j in range(0, end, _KEPT):
        unit = get_three(kept, j + UNIT)
        total = by_length = simd.like(kept, 0.0)
        for each in range(0, end - _KEPT, _KEPT):
            k = each + _KEPT * (each >= j)
            types = get(kept, j + KIND), get(kept, k + KIND), _PARAMETERS
            gamma, height, width, centre = look_up_both(parameters, first + _ANGLE, *types)
            off = lanes.dot(unit, get_three(kept, k + UNIT)) - centre
            damping = 1 / simd.fma(off, off, width)
            angle = simd.fma(height * damping, off * off, gamma)
            turning = 2 * height * width * off * (damping * damping)
            if is_modified:
                bump, narrowness, _, _ = look_up_both(parameters, first + _MODIFIED, *types)
                bump = bump * lanes.exp(0 - narrowness * (off * off))
                more = height * damping * (off * off) * bump
                angle, turning = angle + more, turning * (1 + bump) - 2 * narrowness * off * more
            fade, fading = get(kept, k + _FADE), get(kept, k + _FADING)
            if not are_fades_of_bonds:
                _, _, middle, half = look_up_both(parameters, first + _THIRD, *types)
                fade, fading = _fade(kept, k, middle, half, is_modified)
            if is_weighted:
                weight = get(slopes, at)
                fade = fade * weight
                rise = fade * get(slopes, at + 1)
                fading, by_length = fading * weight - rise, simd.fma(rise, angle, by_length)
            total = simd.fma(fade, angle, total)
            put(slopes, at, fade * turning)
            put(slopes, at + 1, fading * angle)
            at += 2
        put(kept, j + _CROWDING, total)
        put(kept, j + _BY_LENGTH, by_length)


@inlined
def _fade(kept: Reals, j: int, middle: Any, half: Any, is_modified: int) -> tuple[Any, Any]:
    fade, fading = lanes.fade(get(kept, j + R), middle, half)
    if is_modified:
        fade, fading = fade * fade * (3 - 2 * fade), 6 * fade * (1 - fade) * fading
    return fade * get(kept, j + REAL), fading * get(kept, j + REAL)


@Kernel
def _add(
    firsts: IndicesIn, others: IndicesIn, out: Out2, points: In2, limits: In3, rounder: float,
    parameters: In4, are_fades_of_bonds: int, is_weighted: int, is_modified: int,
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
            fade, fading = _fade(kept, j, middle, half, is_modified)
            put(kept, j + _FADE, fade)
            put(kept, j + _FADING, fading)
            # The neighbour has the bond's other half.
            put(kept, j + _PUSH, 0.5 * repulsion * lanes.exp(0 - steep * get(kept, j + R)))
            put(kept, j + _PULL, 0.5 * attraction * lanes.exp(0 - gentle * get(kept, j + R)))
        _crowd(kept, end, parameters, first, (are_fades_of_bonds, is_weighted, is_modified), slopes)
        _bond_orders(kept, end, parameters, first)
        for j in range(0, end, _KEPT):
            _, steep, _, gentle = _of_bond(kept, j, parameters, first + _PAIR)
            fade, push = get(kept, j + _FADE), get(kept, j + _PUSH)
            pull, lesser = get(kept, j + _PULL) * get(kept, j + _BOND_ORDER), get(kept, j + _LESSER)
            share = simd.if_less(get(kept, j + _POWER), 0.0, lesser, 1.0)
            crowding, bond = get(kept, j + _CROWDING), push - pull
            if is_modified:
                _, _, root, lift = _of_bond(kept, j, parameters, first + _MODIFIED)
                share = share * _of_bond(kept, j, parameters, first + _ORDER)[1] / root
                bond = bond + 0.5 * lift
            energy = 0.5 * fade * bond
            strain = -0.5 * fade * pull * share / simd.fma(lesser, crowding, crowding)
            strain = simd.where_less(max(1e-100, lanes.tiny(kept)), crowding, strain)
            along = fade * (steep * push - gentle * pull) - get(kept, j + _FADING) * bond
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
