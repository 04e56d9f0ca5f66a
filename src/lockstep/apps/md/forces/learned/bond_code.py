"""Generates the two passes over an atom's bonds, as straight code for each shape of bond.

The first adds R(n) Y(l, m) of each bond to the atom's sums, the "atomic base" of Drautz, Phys. Rev.
B 99, 014104 (2019). The second gets the energy's fall with each sum, and takes the gradient of the
same products. The R are Chebyshev's terms or mixtures of them, and the Y are the `harmonics`.

Numba would take ten times as long over the same code as Python text. Every operation is exactly
rounded and LLVM may not regroup them, so all instruction sets give the same digits.
"""

import ast
import functools
import itertools
from collections.abc import Iterable, Iterator, Sequence
from typing import Any, NamedTuple

from llvmlite import ir  # type: ignore[import-untyped, unused-ignore]
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

from lockstep.apps.kernels import simd, terms
from lockstep.apps.kernels.kernel import Kernel
from lockstep.apps.md.forces.learned import harmonics, layout
from lockstep.apps.md.forces.vectorised import lanes

_ROW_BYTES = 8 * simd.DOUBLES
_CHAINS = 10  # So many sums at once keep the multipliers busy, and fit in AVX2's 16 registers.

_Values = dict[int, Any]


class Shape(NamedTuple):
    """All that the code depends on. Radial functions are numbered: the terms, then the mixed."""

    is_second_kind: bool
    """Whether the second term is 2 t times the first, and not t times."""
    is_inner: bool
    """Whether its bonds also have a wider basis, which has already given them a force."""
    terms: int
    mixed: int
    radials: tuple[tuple[int, ...], ...]
    """Those that go with the harmonics of each degree."""
    is_reduced: bool
    """Whether a degree's g mixed functions have the identity as their weights on terms 1 to g."""

    def mixing(self, n: int) -> tuple[int | None, list[int]]:
        """A mixed function's term with a weight of 1, and those whose weights must be read."""
        if not self.is_reduced:
            return None, [*range(self.terms)]
        [some] = (each for each in self.radials if n in each)
        return 1 + some.index(n), [0, *range(1 + len(some), self.terms)]

    def sums(self) -> list[tuple[int, int, int]]:
        """The degree, order and radial function of each."""
        return [
            (degree, m, n)
            for degree, some in enumerate(self.radials)
            for m in range(-degree, degree + 1)
            for n in some
        ]

    def operations(self) -> int:
        return 3 * len(self.sums()) + 2 * self.terms * (self.mixed + 2) + 6 * len(self.radials) ** 2


class _Row:
    """Emits the code for one bond of each of `width` atoms."""

    def __init__(
        self, context: Any, builder: Any, shape: Shape, kept: Any, sums: Any, weights: Any
    ) -> None:
        self._builder, self._shape, self._times = builder, shape, builder.fmul
        self._vector = ir.VectorType(ir.DoubleType(), _width(context))
        self._is_x86 = context.codegen().magic_tuple()[0].startswith("x86_64")
        # LLVM drops products with one, and sums with the other.
        self._one, self._nothing = self._vector(1.0), self._vector(-0.0)
        pointer = self._vector.as_pointer()
        self._kept, self._sums = (builder.inttoptr(each, pointer) for each in (kept, sums))
        self._weights = builder.inttoptr(weights, ir.DoubleType().as_pointer())
        self._slots = {key: at for at, key in enumerate(shape.sums())}
        self._unit = [self._get(self._kept, lanes.UNIT + axis) for axis in range(3)]
        self._turns: dict[int, Any] = {0: self._one, 1: self._unit[0], -1: self._unit[1]}
        self._qs: dict[tuple[int, int], Any] = {}
        self._radials: _Values = {}

    def add_to_sums(self, later: "_Row") -> None:
        """Two rows at once, since a core stores only half as fast as it multiplies."""
        shape, rows = self._shape, (self, later)
        given = [row._terms(False) for row in rows]
        radials = dict(enumerate(zip(*given, strict=True)))
        for degree, some in enumerate(shape.radials):
            for n, both in self._mixed([n for n in some if n not in radials], given):
                radials[n] = both
                for row, value in zip(rows, both, strict=True):
                    self._put(row._kept, layout.MIXED + n - shape.terms, value)
            orders = range(-degree, degree + 1)
            for few, m in itertools.product(_in_groups(some, _CHAINS // 2), orders):
                angular = [self._times(row._q(degree, abs(m)), row._turn(m)) for row in rows]
                for n in few:
                    at = self._slots[degree, m, n]
                    pairs = zip(radials[n], angular, strict=True)
                    self._put(self._sums, at, self._dot(pairs, self._get(self._sums, at)))

    def find_force(self) -> None:
        """The `sums` now hold the energy's fall with each of them.

        It takes one size of order after another, so that few partial results are alive at once.
        """
        shape, slopes = self._shape, dict(enumerate(self._terms(True)))
        wanted = range(shape.terms, shape.terms + shape.mixed)
        slopes |= {n: slope for n, (slope,) in self._mixed(wanted, [[*slopes.values()]])}
        x = y = z = along = self._nothing
        for size in range(len(shape.radials)):
            orders = [size, -size][: 1 + (size > 0)]
            by_turn, by_z, by_r = (dict.fromkeys(orders, self._nothing) for _ in range(3))
            for degree in (each for each in range(size, len(shape.radials)) if shape.radials[each]):
                across, outward = self._over_radials(degree, orders, slopes)
                for m in orders:
                    by_r[m] = self._fma(outward[m], self._q(degree, size), by_r[m])
                    if size:
                        by_turn[m] = self._fma(across[m], self._q(degree, size), by_turn[m])
                    if size < degree:
                        by_z[m] = self._fma(across[m], self._q(degree, size + 1), by_z[m])
                self._settle(*by_turn.values(), *by_z.values(), *by_r.values())
            along = self._dot(((by_r[m], self._turn(m)) for m in orders), along)
            z = self._dot(((by_z[m], self._turn(m)) for m in orders), z)
            if size == 1:
                x, y = by_turn[1], by_turn[-1]
            elif size:
                factor, minus = self._vector(float(size)), self._builder.fneg
                cosine, sine = (self._times(factor, self._turn(m)) for m in (size - 1, 1 - size))
                x = self._dot([(by_turn[size], cosine), (by_turn[-size], sine)], x)
                y = self._dot([(by_turn[-size], cosine), (by_turn[size], minus(sine))], y)
            self._settle(x, y, z, along)
        self._put_force([x, y, z], along)

    def _over_radials(self, degree: int, orders: list[int], slopes: _Values) -> list[_Values]:
        """For each order, the falls summed with the radial functions, and with their slopes."""
        across, outward = (dict.fromkeys(orders, self._nothing) for _ in range(2))
        for n in self._shape.radials[degree]:
            radial = self._radial(n) if degree else None
            for m in orders:
                fall = self._get(self._sums, self._slots[degree, m, n])
                outward[m] = self._fma(fall, slopes[n], outward[m])
                if degree:
                    across[m] = self._fma(fall, radial, across[m])
            self._settle(*across.values(), *outward.values())
        return [across, outward]

    def _radial(self, n: int) -> Any:
        """A mixed one is kept from the first pass. It stays in a register if all degrees use it."""
        if n in self._radials:
            return self._radials[n]
        value = self._get(self._kept, layout.MIXED + n - self._shape.terms)
        if sum(n in some for some in self._shape.radials) > 1:
            self._radials[n] = value
        return value

    def _settle(self, *values: Any) -> None:
        """Has them computed by now. LLVM would put that off, and spill all that they need.

        An empty instruction reads one lane of each, which suits registers of any width.
        """
        kind = ir.FunctionType(ir.VoidType(), [ir.DoubleType()])
        for each in values if self._is_x86 else ():
            if not isinstance(each, ir.Constant):
                lane = self._builder.extract_element(each, ir.IntType(32)(0))
                self._builder.asm(kind, "", "v", [lane], side_effect=True)

    def _put_force(self, by_unit: list[Any], along: Any) -> None:
        """Only the part of `by_unit` that lies across the bond counts."""
        if len(self._shape.radials) <= 1 and not self._shape.is_inner:  # It has no angles.
            for axis, unit in enumerate(self._unit):
                self._put(self._kept, lanes.FORCE + axis, self._times(along, unit))
            return
        per_r, both = self._get(self._kept, lanes.PER_R), [*zip(by_unit, self._unit, strict=True)]
        along = self._fma(self._builder.fneg(self._dot(both)), per_r, along)
        for axis, (slope, unit) in enumerate(both):
            before = self._get(self._kept, lanes.FORCE + axis) if self._shape.is_inner else None
            force = self._dot([(along, unit), (slope, per_r)], before)
            self._put(self._kept, lanes.FORCE + axis, force)

    def _terms(self, of_slopes: bool) -> list[Any]:
        """Or their slopes. LLVM drops what is not used."""
        place = layout.INNER_TWICE if self._shape.is_inner else layout.TWICE
        twice, rate, first, slope = (self._get(self._kept, place + n) for n in range(4))
        share, minus = self._vector(1.0 if self._shape.is_second_kind else 0.5), self._builder.fneg
        values = [first, self._times(self._times(twice, first), share)]
        slopes = [slope, self._times(self._dot([(twice, slope), (rate, first)]), share)]
        while len(values) < self._shape.terms:
            passed = self._fma(rate, values[-1], minus(slopes[-2]))
            slopes.append(self._fma(twice, slopes[-1], passed))
            values.append(self._fma(twice, values[-1], minus(values[-2])))
        self._radials = dict(enumerate(values[: self._shape.terms]))
        return (slopes if of_slopes else values)[: self._shape.terms]

    def _mixed(self, wanted: Sequence[int], rows: list[list[Any]]) -> Iterator[tuple[int, Any]]:
        """Each of those radial functions for all rows, given their terms."""
        count = self._shape.terms
        for few in _in_groups(wanted, _CHAINS // len(rows)):
            mixings = {n: self._shape.mixing(n) for n in few}
            totals = {
                n: [self._nothing if own is None else row[own] for row in rows]
                for n, (own, _) in mixings.items()
            }
            for k in range(count):
                for n in (n for n, (_, weighted) in mixings.items() if k in weighted):
                    weight = self._spread(self._get(self._weights, (n - count) * count + k))
                    both = zip(rows, totals[n], strict=True)
                    totals[n] = [self._fma(weight, row[k], total) for row, total in both]
                self._settle(*itertools.chain(*totals.values()))
            yield from totals.items()

    def _turn(self, m: int) -> Any:
        """The real part of (x + iy)^m, or the imaginary part of (x + iy)^-m."""
        if m not in self._turns:
            (x, y, _), size = self._unit, abs(m)
            cosine, sine = self._turn(size - 1), self._turn(1 - size)
            self._turns[size] = self._dot([(self._builder.fneg(sine), y), (cosine, x)])
            self._turns[-size] = self._dot([(sine, x), (cosine, y)])
        return self._turns[m]

    def _q(self, degree: int, m: int) -> Any:
        if degree <= m + 1:
            return self._one if degree == m else self._unit[2]
        if (degree, m) not in self._qs:
            step, before = harmonics.step(degree), self._q(degree - 2, m)
            if m:
                q = self._fma(self._vector(step), before, self._q(degree - 1, m - 1))
            else:
                z = self._times(self._unit[2], self._vector(1 / degree))
                pairs = (
                    (self._vector(step * (1 - degree) / degree), before),
                    (z, self._q(degree - 1, 0)),
                )
                q = self._dot(pairs)
            self._qs[degree, m] = q
        return self._qs[degree, m]

    def _dot(self, pairs: Iterable[tuple[Any, Any]], start: Any = None) -> Any:
        start = start or self._nothing
        for a, b in pairs:
            start = self._fma(a, b, start)
        return start

    def _fma(self, a: Any, b: Any, c: Any) -> Any:
        if a is self._nothing:
            return c
        if c is self._nothing:
            return self._times(a, b)
        kind = ir.FunctionType(self._vector, [self._vector] * 3)
        name = f"llvm.fma.v{self._vector.count}f64"
        fma = cgutils.get_or_insert_function(self._builder.module, kind, name)
        return self._builder.call(fma, (a, b, c))

    def _spread(self, number: Any) -> Any:
        first = self._builder.insert_element(self._vector(None), number, ir.IntType(32)(0))
        places = ir.VectorType(ir.IntType(32), self._vector.count)(None)
        return self._builder.shuffle_vector(first, first, places)

    def _get(self, array: Any, at: int) -> Any:
        return self._builder.load(self._place(array, at), align=8)

    def _put(self, array: Any, at: int, value: Any) -> None:
        self._builder.store(value, self._place(array, at), align=8)

    def _place(self, array: Any, at: int) -> Any:
        stride = 1 if array is self._weights else simd.DOUBLES // self._vector.count
        return self._builder.gep(array, [ir.IntType(64)(at * stride)])


def _in_groups(numbers: Sequence[int], most: int) -> list[Sequence[int]]:
    """As few as may be, and of nearly one size."""
    count, size = -(-len(numbers) // most), len(numbers)
    return [numbers[n * size // count : (n + 1) * size // count] for n in range(count)]


def _width(context: Any) -> int:
    """Without AVX-512, eight lanes would take two registers each, and few would be left."""
    return simd.DOUBLES // (1 if "+avx512f" in context.codegen().magic_tuple()[2] else 2)


@intrinsic  # type: ignore[untyped-decorator]
def register_width(_: Any) -> Any:
    return types.int64(), lambda context, *_: ir.IntType(64)(_width(context))


@intrinsic(prefer_literal=True)  # type: ignore[untyped-decorator]
def _emit(_: Any, text: Any, is_back: Any, kept: Any, later: Any, sums: Any, weights: Any) -> Any:
    def lower(context: Any, builder: Any, signature: Any, given: Any) -> Any:
        shape = Shape(*ast.literal_eval(text.literal_value))
        row, following = (_Row(context, builder, shape, each, *given[4:]) for each in given[2:4])
        row.find_force() if is_back.literal_value else row.add_to_sums(following)
        return context.get_dummy_value()

    return types.none(text, is_back, kept, later, sums, weights), lower


@functools.cache
def kernel_for(shape: Shape) -> Kernel[..., None]:
    """It takes addresses, so that one compiled loop can call the code of any shape.

    The rows from `first` to `end` lie `step` bytes apart, and one of `zeros` pairs an odd one.
    """
    text = repr((*shape,))

    def passes(
        is_back: int, first: int, end: int, step: int, sums: int, weights: int, zeros: int
    ) -> None:
        row = end if is_back else first  # The caches still hold the last rows.
        while is_back and row > first:
            row, half = row - step, 0
            while half < _ROW_BYTES:
                _emit(text, True, row + half, row + half, sums + half, weights)
                half += 8 * register_width()
        while not is_back and row < end:
            later, half = row + step if row + step < end else zeros, 0
            while half < _ROW_BYTES:
                _emit(text, False, row + half, later + half, sums + half, weights)
                half += 8 * register_width()
            row += 2 * step

    return Kernel(passes)


def address_of(shape: Shape) -> int:
    """Of a C function that takes the kernel's arguments as a row of words."""
    return terms.of_kernel(kernel_for(shape), 0, 0, 0, 0).address
