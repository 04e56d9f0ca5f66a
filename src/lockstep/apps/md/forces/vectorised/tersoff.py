"""Tersoff's bond-order potential (Phys. Rev. B 37, 6991), with the files of LAMMPS's `tersoff`."""

from collections.abc import Sequence
from pathlib import Path
from typing import Any

import numpy as np

from lockstep.apps.md import simd
from lockstep.apps.md.forces import Cost
from lockstep.apps.md.forces.vectorised import lanes
from lockstep.apps.md.forces.vectorised.lanes import get, get_three, plus_scaled, put, put_three
from lockstep.apps.md.kernel import In2, In4, Indices, IndicesIn, Kernel, Out2, Reals, inlined
from lockstep.apps.md.layout import TYPE

# The parameters of three types, in rows of four.
_ANGLE, _THIRD, _PAIR, _ORDER, _PARAMETERS = range(0, 20, 4)
# What is kept for each neighbour. The last three are slopes of the present bond's crowding.
_UNIT, _R, _PER_R, _KIND, _REAL, _FORCE, _ENERGY = 0, 3, 4, 5, 6, 7, 10
_COSINE, _BY_COSINE, _BY_R, _KEPT = range(11, 15)

_EXPONENT_MAX = 69.0776  # LAMMPS's.


class Tersoff(lanes.Terms):
    cost = Cost(2.5e-7, 2e-8)

    def __init__(self, files: Sequence[Path], labels: Sequence[str]) -> None:
        columns = np.moveaxis(lanes.triplets(files[0], labels, 14), -1, 0)
        m, gamma, third, c, d, h, n, beta, second, attraction, middle, half, first, repulsion = (
            columns
        )
        rows = [gamma, gamma * c * c / (d * d), d * d, h, third, m, middle, half]
        rows += [repulsion, first, attraction, second, beta, n, middle, half]
        self._parameters = np.stack(rows, axis=-1)
        self.cutoffs = (middle + half).max(axis=1)

    def add(self, points: Reals, heads: Indices, table: Indices, out: Reals) -> None:
        _add(points, heads, table, self._parameters, out)


@inlined
def _bond_order(crowding: Any, beta: Any, n: Any) -> tuple[Any, Any]:
    """(1 + (beta crowding)^n)^(-1 / 2n) and its slope, in a form that cannot overflow."""
    power = n * lanes.log(simd.maximum(beta * crowding, 1e-300))
    lesser = lanes.exp(simd.minimum(power, 0 - power))
    order = lanes.exp((simd.maximum(power, 0.0) + lanes.log(lesser + 1)) * -0.5 / n)
    share = simd.if_less(power, 0.0, lesser, 1.0) / (lesser + 1)
    return order, simd.where_less(1e-300, beta * crowding, -0.5 * order * share / crowding)


@inlined
def _crowding(kept: Reals, j: int, count: int, parameters: Reals, first: int) -> tuple[Any, Any]:
    """How the other neighbours weaken bond `j`, and the slope of that with the bond's length."""
    unit, r, kinds = get_three(kept, j + _UNIT), get(kept, j + _R), len(parameters)
    total = by_length = simd.doubles(0.0)
    for k in range(0, count * _KEPT, _KEPT):
        if k == j:
            continue
        rows = simd.fma(get(kept, j + _KIND), float(kinds), get(kept, k + _KIND)) * _PARAMETERS
        gamma, height, width, centre = lanes.look_up(parameters, first + _ANGLE, rows)
        rate, m, middle, half = lanes.look_up(parameters, first + _THIRD, rows)
        cosine = lanes.dot(unit, get_three(kept, k + _UNIT))
        off = cosine - centre
        damping = 1 / simd.fma(off, off, width)
        angle = simd.fma(height * damping, off * off, gamma)
        lead = rate * (r - get(kept, k + _R))
        lower = simd.if_less(m, 2.0, 1.0, lead * lead)
        weight = lanes.exp(simd.clamp(lower * lead, -_EXPONENT_MAX, _EXPONENT_MAX))
        weight = weight * get(kept, k + _REAL)
        fade, fading = lanes.fade(get(kept, k + _R), middle, half)
        term = fade * angle * weight
        rise = term * m * lower * rate
        total, by_length = total + term, by_length + rise
        put(kept, k + _COSINE, cosine)
        put(kept, k + _BY_COSINE, fade * weight * 2 * height * width * off * damping * damping)
        put(kept, k + _BY_R, fading * angle * weight - rise)
    return total, by_length


@Kernel
def _add(points: In2, heads: IndicesIn, table: IndicesIn, parameters: In4, out: Out2) -> None:
    kept, kinds, zero = lanes.room(lanes.longest(heads) * _KEPT), len(parameters), simd.doubles(0.0)
    for batch in range(len(heads) - 1):
        head, count = heads[batch], heads[batch + 1] - heads[batch] - 1
        centres = simd.load_rows(points, table, head * lanes.WIDTH)
        first = int(simd.lane(centres[TYPE], 0)) * kinds * kinds * _PARAMETERS
        for each in range(count):
            j = each * _KEPT
            unit, r, kind, real = lanes.bond(points, table, head + 1 + each, centres)
            put_three(kept, j + _UNIT, unit)
            put_three(kept, j + _R, (r, 1 / r, kind))
            put(kept, j + _REAL, real)
            put_three(kept, j + _FORCE, (zero, zero, zero))
        for j in range(0, count * _KEPT, _KEPT):
            crowding, by_length = _crowding(kept, j, count, parameters, first)
            r, rows = get(kept, j + _R), get(kept, j + _KIND) * ((kinds + 1) * _PARAMETERS)
            repulsion, steep, attraction, gentle = lanes.look_up(parameters, first + _PAIR, rows)
            beta, n, middle, half = lanes.look_up(parameters, first + _ORDER, rows)
            order, weakening = _bond_order(crowding, beta, n)
            fade, fading = lanes.fade(r, middle, half)
            share = 0.5 * get(kept, j + _REAL)  # The neighbour has the bond's other half.
            push = share * repulsion * lanes.exp(0 - steep * r)
            pull = share * attraction * lanes.exp(0 - gentle * r)
            put(kept, j + _ENERGY, fade * (push - order * pull))
            strain = fade * pull * weakening  # How the energy falls as the crowding rises.
            along = fade * (steep * push - gentle * order * pull) - fading * (push - order * pull)
            along = simd.fma(strain, by_length, along)
            unit, force = get_three(kept, j + _UNIT), get_three(kept, j + _FORCE)
            for k in range(0, count * _KEPT, _KEPT):
                if k != j:
                    other, cosine = get_three(kept, k + _UNIT), get(kept, k + _COSINE)
                    torque = strain * get(kept, k + _BY_COSINE)
                    here, there = torque * get(kept, j + _PER_R), torque * get(kept, k + _PER_R)
                    force, along = plus_scaled(force, other, here), along - here * cosine
                    outward = strain * get(kept, k + _BY_R) - there * cosine
                    pushed = plus_scaled(get_three(kept, k + _FORCE), unit, there)
                    put_three(kept, k + _FORCE, plus_scaled(pushed, other, outward))
            put_three(kept, j + _FORCE, plus_scaled(force, unit, along))
        recoil, energy = (zero, zero, zero), zero
        for each in range(count):
            force, half = get_three(kept, each * _KEPT + _FORCE), get(kept, each * _KEPT + _ENERGY)
            lanes.add_to(out, table, head + 1 + each, force, half * 0.5)
            recoil, energy = plus_scaled(recoil, force, -1.0), energy + half * 0.5
        lanes.add_to(out, table, head, recoil, energy)
