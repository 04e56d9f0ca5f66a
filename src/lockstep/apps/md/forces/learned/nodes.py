"""The kernel's way from eight atoms' sums to their energies, and back, by `tables` of nodes.

Places count doubles from the start of the atoms' values. The tables come in two tuples:

    blocks    starts    Block n has the products from `starts[n]` to `starts[n + 1]`.
              targets   `layout.BLOCK` places for each block.
              factors   Two places for each product.
              weights   One for each product. Those for mixing and of the networks follow.
    results   starts, targets, factors
                        Likewise, but with one target for each node and one factor for each product.
              coefficients
                        For each two densities: both weights of each product.
"""

from typing import Any

from lockstep.apps.kernels import simd
from lockstep.apps.kernels.kernel import Indices, Reals, called, inlined, signed, unsigned
from lockstep.apps.md.forces.learned import functions, layout
from lockstep.apps.md.forces.learned.bond_code import register_width
from lockstep.apps.md.forces.vectorised import lanes
from lockstep.apps.md.forces.vectorised.lanes import get, put


@inlined
def _range(nodes: Any, node: int) -> tuple[int, int]:
    """Of its products. Most are too few to gain from the unrolling that a `range` would get."""
    return unsigned(nodes[0][node]), unsigned(nodes[0][node + unsigned(1)])


@inlined
def _plus_product(total: Any, values: Reals, blocks: Any, at: int) -> Any:
    _, _, factors, weights = blocks
    one = simd.load(values, factors[at + at]) * weights[at]
    return simd.fma(one, simd.load(values, factors[at + at + unsigned(1)]), total)


@inlined
def _add_up(values: Reals, first: int, last: int, blocks: Any, is_added: int) -> None:
    """Each node's sum replaces its target, or `is_added` to it."""
    for block in range(unsigned(first), unsigned(last)):
        own, (at, end) = blocks[1][signed(block) * layout.BLOCK :], _range(blocks, block)
        i, j, k, n = own[0], own[1], own[2], own[3]
        a = b = c = d = simd.doubles(0.0)
        if is_added:
            a, b = simd.load(values, i), simd.load(values, j)
            c, d = simd.load(values, k), simd.load(values, n)
        while at != end:
            a = _plus_product(a, values, blocks, at)
            b = _plus_product(b, values, blocks, at + unsigned(1))
            c = _plus_product(c, values, blocks, at + unsigned(2))
            d = _plus_product(d, values, blocks, at + unsigned(3))
            at += unsigned(layout.BLOCK)
        for place, total in ((i, a), (j, b), (k, c), (n, d)):
            simd.store(values, place, total)


@inlined
def _two_densities(values: Reals, span: Indices, nodes: Any, coefficients: Reals) -> Any:
    """Each node here is its target times a weighted sum, which is kept for the way back."""
    _, targets, ones, _ = nodes
    one = other = simd.doubles(0.0)
    kept = signed(span[layout.VALUES])
    for node in range(unsigned(span[layout.RESULTS]), unsigned(span[layout.LAST_RESULT])):
        a, b, (at, end) = simd.doubles(-0.0), simd.doubles(-0.0), _range(nodes, node)
        while at != end:
            value = simd.load(values, ones[at])
            a = simd.fma(value, coefficients[at + at], a)
            b, at = simd.fma(value, coefficients[at + at + unsigned(1)], b), at + unsigned(1)
        put(values, kept, a)
        put(values, kept + 1, b)
        factor, kept = simd.load(values, targets[node]), kept + 2
        one, other = simd.fma(a, factor, one), simd.fma(b, factor, other)
    return one, other


@inlined
def _take_two_back(
    values: Reals, falls: Reals, span: Indices, nodes: Any, coefficients: Reals, by: Any
) -> None:
    (_, targets, ones, _), kept = nodes, signed(span[layout.VALUES])
    for node in range(unsigned(span[layout.RESULTS]), unsigned(span[layout.LAST_RESULT])):
        target, (at, end) = targets[node], _range(nodes, node)
        fall = simd.fma(by[0], get(values, kept), by[1] * get(values, kept + 1))
        simd.store(falls, target, simd.load(falls, target) + fall)
        a, b, kept = by[0] * simd.load(values, target), by[1] * simd.load(values, target), kept + 2
        while at != end:
            place = ones[at]
            fall = simd.fma(a, coefficients[at + at], simd.load(falls, place))
            simd.store(falls, place, simd.fma(b, coefficients[at + at + unsigned(1)], fall))
            at += unsigned(1)


@inlined
def _plus_four(sums: Any, x: Any, matrix: Reals, at: int) -> Any:
    (a, b, c, d), w = sums, simd.spread_row(matrix, at)
    return simd.fma(x, w[0], a), simd.fma(x, w[1], b), simd.fma(x, w[2], c), simd.fma(x, w[3], d)


@called
def _apply(values: Reals, first: int, count: int, matrix: Reals, out: Reals, to: int) -> None:
    """Eight rows of a matrix, which lie column by column, times `count` values."""
    zero, at_once = simd.doubles(0.0), register_width()  # Their sums must fit in the registers.
    for row in range(0, layout.TILE, at_once):
        low = high = zero, zero, zero, zero
        for column in range(count):
            x, at = get(values, first + column), layout.TILE * column + row
            low = _plus_four(low, x, matrix, at)
            high = _plus_four(high, x, matrix, at + 4) if at_once > 4 else high
        for n in range(at_once):
            put(out, to + row + n, low[n] if n < 4 else high[n - 4])


@inlined
def _network(values: Reals, falls: Reals, span: Indices, weights: Reals, share: Any) -> Any:
    """One layer of neurons, whose inputs are the last values."""
    inputs, neurons, hidden = (
        signed(span[layout.INPUTS]),
        signed(span[layout.NEURONS]),
        signed(span[layout.VALUES]),
    )
    energy, first = simd.doubles(0.0), hidden - inputs
    for n in range(0, neurons, layout.TILE):
        _apply(values, first, inputs, weights[n * inputs :], values, hidden + n)
    weights = weights[neurons * inputs :]
    for n in range(neurons):
        bias, weight = weights[unsigned(2 * n)], weights[unsigned(2 * n + 1)]
        tanh = 1 - 2 / (lanes.exp(2 * (get(values, hidden + n) - bias)) + 1)
        energy = simd.fma(tanh, weight, energy)
        put(values, hidden + n, simd.fma(tanh * weight, tanh, -weight) * share)
    for n in range(0, inputs, layout.TILE):
        _apply(values, hidden, neurons, weights[(2 + n) * neurons :], falls, first + n)
    return energy


@inlined
def _grade(values: Reals, spare: Reals, span: Indices, inverse: Reals) -> Any:
    inputs, largest = signed(span[layout.INPUTS]), simd.doubles(0.0)
    for n in range(0, span[layout.NEURONS], layout.TILE):
        _apply(
            values, span[layout.VALUES] - inputs, inputs, inverse[n * inputs :], spare, signed(0)
        )
        for row in range(layout.TILE):
            largest = simd.maximum(largest, simd.absolute(get(spare, row)))
    return largest


@called
def energy_of(
    values: Reals, falls: Reals, span: Indices, blocks: Any, results: Any, element: Reals,
    share: Any,
) -> Any:  # fmt: skip
    """Gives the grade, or the energy, and in `falls` that `share` of its fall with each sum."""
    energy, weights, coefficients = simd.doubles(0.0), blocks[3], results[3]
    for at in range(span[layout.VALUES]):
        put(falls, at, energy)
    _add_up(values, signed(span[layout.FORWARD]), signed(span[layout.BACKWARD]), blocks, signed(0))
    invariants, end = int(element[layout.INVARIANTS]), signed(span[layout.VALUES])
    if span[layout.NEURONS] and not invariants:
        energy = _network(values, falls, span, weights[span[layout.NETWORK] :], share)
    for pair in range(len(coefficients)):  # Two densities at a time stay in registers.
        one, other = _two_densities(values, span, results, coefficients[pair])
        one, by_one = functions.embed(one, element, layout.EMBEDDINGS + 8 * pair)
        other, by_other = functions.embed(other, element, layout.EMBEDDINGS + 8 * pair + 4)
        if invariants:
            first = end - span[layout.INPUTS] + 2 * pair * invariants
            for at in range(first, min(first + 2 * invariants, end)):
                put(values, at, get(values, at) * (by_one if at < first + invariants else by_other))
            continue
        energy, by = energy + one + other, (0 - by_one * share, 0 - by_other * share)
        _take_two_back(values, falls, span, results, coefficients[pair], by)
    if invariants:
        return _grade(values, falls, span, weights[span[layout.NETWORK] :])
    first, last = signed(span[layout.BACKWARD]), signed(span[layout.LAST_BLOCK])
    _add_up(values, first, last, blocks, signed(1))
    return energy
