"""Tersoff's bond-order potential (Phys. Rev. B 37, 6991), with the files of LAMMPS's `tersoff`."""

from typing import Any

import numpy as np

from lockstep.apps.kernels import simd
from lockstep.apps.kernels.kernel import In2, In3, In4, IndicesIn, Kernel, Out2, Reals, inlined
from lockstep.apps.md.forces import Cost
from lockstep.apps.md.forces.pair_style.engine import Part
from lockstep.apps.md.forces.vectorised import lanes
from lockstep.apps.md.forces.vectorised.lanes import KIND, PER_R, REAL, UNIT, R, get, get_three, put

# The parameters of three types, in rows of four.
_ANGLE, _THIRD, _PAIR, _ORDER, _PARAMETERS = range(0, 20, 4)
# For each neighbour: its angle to the present bond, and two slopes of that bond's crowding.
_COSINE, _BY_COSINE, _BY_R, _KEPT = range(lanes.KEPT, lanes.KEPT + 4)

_EXPONENT_MAX = 69.0776  # LAMMPS's.


class Tersoff:
    cost = Cost(2.5e-7, 2e-8)

    def __init__(self, part: Part) -> None:
        m, gamma, third, c, d, h, n, beta, *pair = lanes.triplets(part, 14)
        second, attraction, middle, half, first, repulsion = pair
        rows = [gamma, gamma * c * c / (d * d), d * d, h, third, m, middle, half]
        rows += [repulsion, first, attraction, second, beta, n, middle, half]
        parameters = np.stack(rows, axis=-1)
        self.kernel, self.tables = _add, (parameters,)
        self.cutoffs = (middle + half).max(axis=1)


@inlined
def _bond_order(crowding: Any, beta: Any, n: Any) -> tuple[Any, Any]:
    """(1 + (beta crowding)^n)^(-1 / 2n) and its slope, in a form that cannot overflow."""
    power = n * lanes.log(simd.maximum(beta * crowding, 1e-300))
    lesser = lanes.exp(simd.minimum(power, 0 - power))
    order = lanes.exp((simd.maximum(power, 0.0) + lanes.log(lesser + 1)) * -0.5 / n)
    share = simd.if_less(power, 0.0, lesser, 1.0) / (lesser + 1)
    return order, simd.where_less(1e-300, beta * crowding, -0.5 * order * share / crowding)


@inlined
def _crowding(kept: Reals, j: int, end: int, parameters: Reals, first: int) -> tuple[Any, Any]:
    """How the other neighbours weaken bond `j`, and the slope of that with the bond's length."""
    unit, r, kinds = get_three(kept, j + UNIT), get(kept, j + R), len(parameters)
    total = by_length = simd.doubles(0.0)
    for k in range(0, end, _KEPT):
        if k == j:
            continue
        rows = simd.fma(get(kept, j + KIND), float(kinds), get(kept, k + KIND)) * _PARAMETERS
        gamma, height, width, centre = lanes.look_up(parameters, first + _ANGLE, rows)
        rate, m, middle, half = lanes.look_up(parameters, first + _THIRD, rows)
        cosine = lanes.dot(unit, get_three(kept, k + UNIT))
        off = cosine - centre
        damping = 1 / simd.fma(off, off, width)
        angle = simd.fma(height * damping, off * off, gamma)
        lead = rate * (r - get(kept, k + R))
        lower = simd.if_less(m, 2.0, 1.0, lead * lead)
        weight = lanes.exp(simd.clamp(lower * lead, -_EXPONENT_MAX, _EXPONENT_MAX))
        weight = weight * get(kept, k + REAL)
        fade, fading = lanes.fade(get(kept, k + R), middle, half)
        term = fade * angle * weight
        rise = term * m * lower * rate
        total, by_length = total + term, by_length + rise
        put(kept, k + _COSINE, cosine)
        put(kept, k + _BY_COSINE, fade * weight * 2 * height * width * off * damping * damping)
        put(kept, k + _BY_R, fading * angle * weight - rise)
    return total, by_length


@Kernel
def _add(
    firsts: IndicesIn, others: IndicesIn, out: Out2, points: In2, limits: In3, rounder: float,
    parameters: In4,
) -> None:  # fmt: skip
    heads, table = lanes.batches(firsts, others, points, limits, 1)
    kept, kinds = lanes.room(lanes.longest(heads) * _KEPT), len(parameters)
    for batch in range(len(heads) - 1):
        kind, end = lanes.begin(points, heads, table, batch, kept, _KEPT)
        first, own = kind * kinds * kinds * _PARAMETERS, simd.doubles(0.0)
        for j in range(0, end, _KEPT):
            crowding, by_length = _crowding(kept, j, end, parameters, first)
            r, rows = get(kept, j + R), get(kept, j + KIND) * ((kinds + 1) * _PARAMETERS)
            repulsion, steep, attraction, gentle = lanes.look_up(parameters, first + _PAIR, rows)
            beta, n, middle, half = lanes.look_up(parameters, first + _ORDER, rows)
            order, weakening = _bond_order(crowding, beta, n)
            fade, fading = lanes.fade(r, middle, half)
            share = 0.5 * get(kept, j + REAL)  # The neighbour has the bond's other half.
            push = share * repulsion * lanes.exp(0 - steep * r)
            pull = share * attraction * lanes.exp(0 - gentle * r)
            energy = 0.5 * fade * (push - order * pull)
            put(kept, j + lanes.ENERGY, energy)
            own = own + energy
            strain = fade * pull * weakening  # How the energy falls as the crowding rises.
            along = fade * (steep * push - gentle * order * pull) - fading * (push - order * pull)
            along, unit = simd.fma(strain, by_length, along), get_three(kept, j + UNIT)
            for k in range(0, end, _KEPT):
                if k != j:
                    other, cosine = get_three(kept, k + UNIT), get(kept, k + _COSINE)
                    torque = strain * get(kept, k + _BY_COSINE)
                    here, there = torque * get(kept, j + PER_R), torque * get(kept, k + PER_R)
                    along = along - here * cosine
                    lanes.push(kept, j, other, here)
                    lanes.push(kept, k, unit, there)
                    lanes.push(kept, k, other, strain * get(kept, k + _BY_R) - there * cosine)
            lanes.push(kept, j, unit, along)
        lanes.end(heads, table, batch, kept, _KEPT, own, out, rounder)
