"""The modified embedded-atom method (Baskes, Phys. Rev. B 46, 2727), as LAMMPS's `meam` has it.

An atom's whole energy is computed where the atom is owned, so nothing is exchanged or repeated.
The pair energy follows from a reference crystal, by many options. It is not derived again here:
it is what remains of LAMMPS's energy for two atoms alone, once their embedding is taken away.
"""

import itertools
from typing import Any

import numpy as np

from lockstep.apps.kernels import simd
from lockstep.apps.kernels.kernel import (
    In2,
    In3,
    In4,
    Indices,
    IndicesIn,
    Kernel,
    Out2,
    Reals,
    inlined,
    signed,
    unsigned,
)
from lockstep.apps.md.forces import Cost, splines
from lockstep.apps.md.forces.by_type import look_up, look_up_both
from lockstep.apps.md.forces.neighbours import in_entries, with_far_points
from lockstep.apps.md.forces.pair_style.engine import Part
from lockstep.apps.md.forces.vectorised import lanes, meam_files
from lockstep.apps.md.forces.vectorised.lanes import KIND, PER_R, UNIT, R, get, get_three, put

_INTERVALS, _TABLE_CUTOFFS = 1000, 1.1  # Of LAMMPS's table of the pair energy.
_SHELLS = 7  # Neighbours come by shells, the nearest first.
# In rows of four, for the types of an atom and its neighbour. A density is a height times the
# exponential of a decay times (1 - r / spacing). An angular density's weight is a mean over the
# neighbours' first densities, with one row `_ABOVE` the fraction's bar and one `_BELOW` it.
_HEIGHTS, _DECAYS, _ABOVE, _BELOW, _PARAMETERS = range(0, 20, 4)
# For the atom's type: its embedding's factor, `Element.reference`, its form, and the options.
_FACTOR, _REFERENCE, _ANGULAR, _FORM = range(4)
_CUTOFF, _FADE_WIDTH, _SMOOTHING, _BELOW_ZERO, _REACH = range(4, 9)
# What is kept for each neighbour. It has four screened densities.
_SCREEN, _FADING, _SCREENED, _OVERLAPS, _BEND = (lanes.KEPT + n for n in (0, 1, 2, 6, 9))
_STRETCH, _KEPT = _BEND + 3, _BEND + 4  # Its force along the bond, times the length.
_NOTE = 4


class Meam:
    cost = Cost(2e-7, 8e-8)
    kernel: Kernel[..., None]

    def __init__(self, part: Part) -> None:
        elements, screening, options = meam_files.read(part)
        mixing, cutoff = options["ialloy"], options["rc"]
        parameters = np.empty((len(elements), len(elements), _PARAMETERS))
        for (a, own), (b, other) in itertools.product(enumerate(elements), repeat=2):
            weights = np.array((own if mixing == 2 else other).weights)
            factors = weights if mixing == 1 else np.ones(3)
            heights = other.density * np.array([1, *factors])
            above, below = [*weights, 1 / other.spacing], [*factors * factors, 0]
            parameters[a, b] = [*heights, *other.decays, *above, *below]
        rest = [options[key] for key in ("rc", "delr", "gsmooth_factor", "emb_lin_neg")]
        owns = np.empty((len(elements), _REACH + 1))
        for at, each in enumerate(elements):
            reference = each.reference(screening[at, at, at], options["bkgd_dyn"])
            factor, reach = each.embedding * each.cohesion, part.cutoff / cutoff
            owns[at] = factor, *reference, each.form, *rest, reach
        least, greatest = np.moveaxis(screening, -1, 0)
        ellipses = np.stack([greatest, 1 / (greatest - least), least, least], axis=-1)
        self.cutoffs = np.full(part.pairs.shape, part.cutoff)
        self._spacing = _TABLE_CUTOFFS * cutoff / _INTERVALS
        known = (parameters, owns, ellipses, 1 / self._spacing)
        self.kernel, self.tables = _add, (*known, np.zeros((*part.pairs.shape, 1, 4)))
        self.tables = (*known, self._pair_energies(part, cutoff, options["delr"]))

    def _pair_energies(self, part: Part, cutoff: float, fade_width: float) -> Reals:
        """At the knots of LAMMPS's table, with their slopes. Call it while they are still zero."""
        r = self._spacing * np.arange(1, int(cutoff / self._spacing) + 1)
        fade, fading = meam_files.fade((cutoff - r) / fade_width)
        found, count = np.zeros((2, *part.pairs.shape, len(r) + 2)), 2 * len(r)
        chunk = in_entries(np.arange(count + 1), np.arange(count) ^ 1, count)
        for a, b in np.argwhere(np.triu(part.pairs)).tolist():
            points = np.zeros((count, 4))
            points[:, 1] = np.arange(len(r)).repeat(2) * 3 * cutoff
            points[1::2, 0], points[:, 3] = r, [a, b] * len(r)
            padded, out = with_far_points(points), lanes.room_for_tally(count + lanes.WIDTH)
            self.kernel(*chunk, out, padded, lanes.limits(self.cutoffs), 0.0, *self.tables)
            out, (energies, forces, *_) = out[:count], part.evaluate(points)
            values = (energies - out[:, 3]).reshape(-1, 2).sum(axis=1) / fade
            rise = out[1::2, 0] - forces[1::2, 0] + values * fading / fade_width
            slopes = rise / fade * self._spacing
            for row, each in zip(found, (values, slopes), strict=True):
                # The knot beyond the cutoff comes from the cubic through the last four.
                beyond = 4 * (each[-1] + each[-3]) - 6 * each[-2] - each[-4]
                row[a, b] = row[b, a] = [each[0], *each, beyond]
        return splines.with_slopes(*found)


@inlined
def _fade(left: Any) -> tuple[Any, Any]:
    """Falls from 1 to 0 as `left` rises from 0 to 1. The second result is its logarithm's fall."""
    if not simd.less_bits(0.0, left):
        return simd.like(left, 1.0), simd.like(left, 0.0)
    left = simd.clamp(left, 0.0, 1.0)
    cube = left * left * left
    root = 1 - cube * left
    return root * root, simd.where_less(0.0, root, 8 * cube / root)


@inlined
def _screened(
    kept: Reals, j: int, end: int, screening: Reals, kind: int, reach: Any, screen: Any,
    noted: Indices, notes: Reals,
) -> Any:  # fmt: skip
    """What the other neighbours leave of `screen`. None beyond `reach` can matter.

    Those that screen some lane are `noted`, after their number, and have `_NOTE` values each.
    """
    count, kinds, unit = 0, len(screening), get_three(kept, j + UNIT)
    per_r, types = get(kept, j + PER_R), get(kept, j + KIND)
    for k in range(0, end, _KEPT):
        open_lanes = simd.less_bits(0.0, screen)
        if open_lanes == 0:
            break
        if (k != j) & (open_lanes & simd.less_bits(get(kept, k + R), reach) != 0):
            cosine, ratio = lanes.dot(unit, get_three(kept, k + UNIT)), get(kept, k + R) * per_r
            between = cosine * (1 - ratio * cosine)  # Positive if it lies between the pair's ends.
            per_between = 1 / between
            shape = ratio * (1 - cosine * cosine) * per_between  # Of the ellipse through `k`.
            first, others = kind * kinds * kinds * 4, get(kept, k + KIND)
            most, rate, _, _ = look_up_both(screening, first, types, others, 4)
            left = simd.where_less(0.0, between, simd.clamp((most - shape) * rate, 0.0, 1.0))
            root = 1 - (left * left) * (left * left)
            screen, is_near = screen * (root * root), open_lanes & simd.less_bits(0.0, left) != 0
            noted[unsigned(count + 1)] = 2 * k + is_near
            lanes.put_three(notes, count * _NOTE, (left, rate * per_between, shape))
            put(notes, count * _NOTE + 3, cosine)
            count += 1
    # A loop of its own drops the others. Above, each load would wait to learn where a store goes.
    to = 0
    for at in range(count * (simd.less_bits(0.0, screen) != 0)):
        both, three = signed(noted[unsigned(at + 1)]), get_three(notes, at * _NOTE)
        cosine, noted[unsigned(to + 1)] = get(notes, at * _NOTE + 3), both >> 1
        lanes.put_three(notes, to * _NOTE, three)
        put(notes, to * _NOTE + 3, cosine)
        to += both & 1
    noted[0] = to
    return screen


@inlined
def _unscreen(kept: Reals, j: int, noted: Indices, notes: Reals, strain: Any) -> None:
    """Adds torques and stretches. `strain` is the energy's slope with the screening's logarithm."""
    unit, per_r = get_three(kept, j + UNIT), get(kept, j + PER_R)
    torques, stretches = get_three(kept, j + lanes.FORCE), get(kept, j + _STRETCH)
    for at in range(noted[0]):
        k, (left, rate, shape) = signed(noted[unsigned(at + 1)]), get_three(notes, at * _NOTE)
        cosine, ratio = get(notes, at * _NOTE + 3), get(kept, k + R) * per_r
        root = simd.where_less(0.0, left, 1 - (left * left) * (left * left))
        weight = simd.where_less(0.0, root, 8 * strain * rate * (left * left) * left / root)
        shape = simd.where_less(0.0, root, shape)
        stretch = weight * (ratio * (1 - cosine * cosine * (1 - shape)))
        torque = weight * (shape - 2 * ratio * cosine * (shape - 1))
        torques = lanes.plus_scaled(torques, get_three(kept, k + UNIT), torque)
        stretches = stretches + stretch
        lanes.push(kept, k, unit, torque)
        lanes.add(kept, k + _STRETCH, simd.negative(stretch))
    lanes.put_three(kept, j + lanes.FORCE, torques)
    put(kept, j + _STRETCH, stretches)


@inlined
def _combine(gamma: Any, own: Reals) -> tuple[Any, Any]:
    """What the angular densities make of the first one, as a factor, and its slope."""
    form, smoothing = own[_FORM], own[_SMOOTHING]
    if form == 1:
        factor = lanes.exp(0.5 * gamma)
        return factor, 0.5 * factor
    if form == 3:
        factor = 2 / (1 + lanes.exp(0 - gamma))
        return factor, 0.5 * factor * (2 - factor)
    root = simd.sqrt(simd.maximum(1 + gamma, -1 - gamma))
    if form == -5:
        return simd.if_less(gamma, -1.0, 0 - root, root), 0.5 / root
    switch = -smoothing / (smoothing + 1)
    tail = lanes.exp(0.5 * smoothing * lanes.log(switch / simd.minimum(gamma, switch)))
    tail = tail / np.sqrt(smoothing + 1)
    slope = simd.if_less(gamma, switch, -0.5 * smoothing * tail / gamma, 0.5 / root)
    return simd.if_less(gamma, switch, tail, root), slope


@inlined
def _embed(rho: Any, gamma: Any, own: Reals) -> tuple[Any, Any, Any]:
    """The energy, and its slopes with the two arguments."""
    factor, rise = _combine(gamma, own)
    per_usual = 1 / (own[_REFERENCE] * _combine(simd.like(own, own[_ANGULAR]), own)[0])
    share = rho * factor * per_usual
    logarithm = lanes.log(simd.maximum(share, lanes.tiny(share)))
    energy = own[_FACTOR] * share * simd.if_less(0.0, share, logarithm, -own[_BELOW_ZERO])
    slope = own[_FACTOR] * simd.if_less(0.0, share, logarithm + 1, -own[_BELOW_ZERO]) * per_usual
    return energy, slope * factor, slope * rho * rise


@inlined
def _products(unit: Any) -> tuple[Any, Any]:
    x, y, z = unit
    return (x * x, y * y, z * z), (y * z, z * x, x * y)


@inlined
def _moments(kept: Reals, end: int) -> Any:
    """The angular densities, as sums over the neighbours of products of their directions."""
    zero = simd.like(kept, 0.0)
    first = straight = crossed = by_x = by_y = by_z = zero, zero, zero
    corner = zero
    for j in range(0, end, _KEPT):
        unit, (one, two, three) = get_three(kept, j + UNIT), get_three(kept, j + _SCREENED + 1)
        (squares, others), (x, y, z) = _products(unit), lanes.scaled(unit, three)
        first, corner = lanes.plus_scaled(first, unit, one), simd.fma(others[0], x, corner)
        straight = lanes.plus_scaled(straight, squares, two)
        crossed = lanes.plus_scaled(crossed, others, two)
        by_x, by_y = lanes.plus_scaled(by_x, squares, x), lanes.plus_scaled(by_y, squares, y)
        by_z = lanes.plus_scaled(by_z, squares, z)
    return first, straight, crossed, (by_x, by_y, by_z), corner


@inlined
def _overlap(kept: Reals, j: int, moments: Any, weights: Any) -> None:
    """Keeps half the slopes of the angular densities: with `j`'s shares, and with its direction."""
    first, straight, crossed, (by_x, by_y, by_z), corner = moments
    unit, own = get_three(kept, j + UNIT), get_three(kept, j + _SCREENED + 1)
    squares, others = _products(unit)
    doubled = lanes.scaled(others, 2.0)
    second = (
        lanes.dot((straight[0], crossed[2], crossed[1]), unit),
        lanes.dot((crossed[2], straight[1], crossed[0]), unit),
        lanes.dot((crossed[1], crossed[0], straight[2]), unit),
    )
    third = (
        lanes.dot(by_x, squares) + lanes.dot((corner, by_z[0], by_y[0]), doubled),
        lanes.dot(by_y, squares) + lanes.dot((by_z[1], corner, by_x[1]), doubled),
        lanes.dot(by_z, squares) + lanes.dot((by_y[2], by_x[2], corner), doubled),
    )
    traces = _total(by_x), _total(by_y), _total(by_z)
    overlaps = (
        lanes.dot(first, unit),
        lanes.dot(second, unit) - _total(straight) * (1 / 3),
        lanes.dot(lanes.plus_scaled(third, traces, -0.6), unit),
    )
    one, two, three = _each(own, weights)
    bend = lanes.plus_scaled(lanes.scaled(first, one), second, 2 * two)
    bend = lanes.plus_scaled(bend, lanes.plus_scaled(third, traces, -0.2), 3 * three)
    lanes.put_three(kept, j + _OVERLAPS, overlaps)
    lanes.put_three(kept, j + _BEND, bend)


@inlined
def _total(vector: Any) -> Any:
    return vector[0] + vector[1] + vector[2]


@inlined
def _quotient(a: Any, b: Any) -> Any:
    return simd.where_less(0.0, b, a / b)


@Kernel
def _add(
    firsts: IndicesIn, others: IndicesIn, out: Out2, points: In2, limits: In3, rounder: float,
    parameters: In3, owns: In2, screening: In4, per_spacing: float, cubics: In4,
) -> None:  # fmt: skip
    heads, table = lanes.batches(firsts, others, points, limits, _SHELLS, parameters)
    kept, zero = lanes.room_for(heads, _KEPT, parameters), simd.like(parameters, 0.0)
    noted = np.empty((lanes.longest(heads), lanes.longest(heads) + 1), np.int32)
    notes = lanes.uncleared(noted.size * _NOTE, parameters)  # Only its start gets touched.
    note = _NOTE * simd.count(parameters)
    for batch in range(len(heads) - 1):
        kind, end = lanes.begin(points, heads, table, batch, kept, _KEPT)
        own, first = owns[kind], kind * len(owns) * _PARAMETERS
        rho, above, below = zero, (zero, zero, zero), (zero, zero, zero)
        per_width, used = 1 / own[_FADE_WIDTH], 0
        seen = 0  # Lists begin with the nearest, so the later neighbours are screened in all lanes.
        for j in range(0, end, _KEPT):
            r, types = get(kept, j + R), get(kept, j + KIND)
            screen, fading = _fade(1 - (own[_CUTOFF] - r) * per_width)
            screen, reach = screen * get(kept, j + lanes.REAL), r * own[_REACH]
            row, later = noted[j // _KEPT], notes[used * note :]
            screen = _screened(kept, j, end, screening, kind, reach, screen, row, later)
            used += row[0]
            put(kept, j + _SCREEN, screen)
            put(kept, j + _STRETCH, zero)
            put(kept, j + _FADING, fading * per_width)
            if not simd.less_bits(0.0, screen):
                for n in range(4):
                    put(kept, j + _SCREENED + n, zero)
                continue
            seen = j + _KEPT
            heights = look_up(parameters, first + _HEIGHTS, types, _PARAMETERS)
            decays = look_up(parameters, first + _DECAYS, types, _PARAMETERS)
            weights = look_up(parameters, first + _ABOVE, types, _PARAMETERS)
            for n in range(4):
                bare = heights[n] * lanes.exp(decays[n] * (1 - r * weights[3]))
                put(kept, j + _SCREENED + n, bare * screen)
            density = get(kept, j + _SCREENED)
            rho, above = rho + density, lanes.plus_scaled(above, weights, density)
            below = lanes.plus_scaled(
                below, look_up(parameters, first + _BELOW, types, _PARAMETERS), density
            )

        per_below = (_quotient(1.0, below[0]), _quotient(1.0, below[1]), _quotient(1.0, below[2]))
        means, squares = _each(above, per_below), (zero, zero, zero)
        moments, used = _moments(kept, seen), 0
        for j in range(0, seen, _KEPT):
            _overlap(kept, j, moments, means)
            more = _each(get_three(kept, j + _SCREENED + 1), get_three(kept, j + _OVERLAPS))
            squares = lanes.plus_scaled(squares, more, 1.0)
        per_rho = _quotient(1.0, rho)
        gamma = lanes.dot(means, squares) * per_rho * per_rho
        energy, by_rho, by_gamma = _embed(rho, gamma, own)
        by_rho, by_square = by_rho - 2 * by_gamma * gamma * per_rho, by_gamma * per_rho * per_rho
        by_above = _each(lanes.scaled(squares, by_square), per_below)
        by_below = _each(by_above, means)

        for j in range(0, seen, _KEPT):
            r, types = get(kept, j + R), get(kept, j + KIND)
            decays = look_up(parameters, first + _DECAYS, types, _PARAMETERS)
            weights = look_up(parameters, first + _ABOVE, types, _PARAMETERS)
            plain = by_rho + lanes.dot(by_above, weights)
            plain = plain - lanes.dot(
                by_below, look_up(parameters, first + _BELOW, types, _PARAMETERS)
            )
            plain = plain * get(kept, j + _SCREENED)
            angular = _each(get_three(kept, j + _SCREENED + 1), get_three(kept, j + _OVERLAPS))
            angular = _each(angular, lanes.scaled(means, 2 * by_square))
            where = splines.locate(cubics, r * per_spacing, kind, get(kept, j + KIND))
            pair, rise = splines.value(cubics, 0, where[0], where[1])
            half = 0.5 * get(kept, j + _SCREEN)  # The neighbour has the pair's other half.
            strain = plain + angular[0] + angular[1] + angular[2] + half * pair
            push = (plain * decays[0] + lanes.dot(angular, decays[1:])) * weights[3]
            push = push + strain * get(kept, j + _FADING) - half * rise * per_spacing
            lanes.push(kept, j, get_three(kept, j + _BEND), -2 * by_square)
            lanes.add(kept, j + _STRETCH, push * r)
            _unscreen(kept, j, noted[j // _KEPT], notes[used * note :], strain)
            energy, used = energy + half * pair, used + noted[j // _KEPT, 0]
        for j in range(0, end, _KEPT):
            lanes.swing(kept, j, get(kept, j + _STRETCH) * get(kept, j + PER_R))
        lanes.end(heads, table, batch, kept, _KEPT, energy, out, rounder)


@inlined
def _each(a: Any, b: Any) -> Any:
    return a[0] * b[0], a[1] * b[1], a[2] * b[2]
