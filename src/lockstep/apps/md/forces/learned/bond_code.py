"""Generates the two passes over an atom's bonds, as straight code for each shape of bond.

Numba would take ten times as long over the same code as Python text. Every operation is exactly
rounded and LLVM may not regroup them, so all instruction sets give the same digits.
"""

import ast
import functools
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
_CHAINS = 8  # So many sums under way at once keep a core's multipliers busy.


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
        self, builder: Any, shape: Shape, width: int, kept: Any, sums: Any, weights: Any
    ) -> None:
        self._builder, self._shape, self._times = builder, shape, builder.fmul
        self._vector = ir.VectorType(ir.DoubleType(), width)
        # LLVM drops products with one, and sums with the other.
        self._one, self._nothing = self._vector(1.0), self._vector(-0.0)
        pointer = self._vector.as_pointer()
        self._kept, self._sums = (builder.inttoptr(each, pointer) for each in (kept, sums))
        self._weights = builder.inttoptr(weights, ir.DoubleType().as_pointer())
        self._slots = {key: at for at, key in enumerate(shape.sums())}
        self._unit = [self._get(self._kept, lanes.UNIT + axis) for axis in range(3)]
        self._turns: dict[int, Any] = {0: self._one, 1: self._unit[0], -1: self._unit[1]}
        self._qs: dict[tuple[int, int], Any] = {}

    def add_to_sums(self, later: "_Row") -> None:
        """Two rows at once, since a core stores only half as fast as it multiplies."""
        shape, rows = self._shape, (self, later)
        given = [row._terms()[0] for row in rows]
        radials = dict(enumerate(zip(*given, strict=True)))
        for degree, some in enumerate(shape.radials):
            for n, both in self._mixed([n for n in some if n not in radials], given):
                radials[n] = both
                for row, value in zip(rows, both, strict=True):
                    self._put(row._kept, layout.MIXED + n - shape.terms, value)
            for m in range(-degree, degree + 1) if some else ():
                angular = [self._times(row._q(degree, abs(m)), row._turn(m)) for row in rows]
                for n in some:
                    at = self._slots[degree, m, n]
                    pairs = zip(radials[n], angular, strict=True)
                    self._put(self._sums, at, self._dot(pairs, self._get(self._sums, at)))

    def find_force(self) -> None:
        """The `sums` now hold the energy's fall with each of them."""
        shape, (values, of_terms) = self._shape, self._terms()
        slopes, along, by_z = dict(enumerate(of_terms)), self._nothing, self._nothing
        by_turn: dict[int, Any] = {}
        for degree, some in enumerate(shape.radials):
            wanted = [n for n in some if n not in slopes]
            slopes |= {n: slope for n, (slope,) in self._mixed(wanted, [of_terms])}
            kept = {n: layout.MIXED + n - shape.terms for n in some if n >= shape.terms}
            radials = [self._get(self._kept, kept[n]) if n in kept else values[n] for n in some]
            for size in range(degree + 1) if some else ():
                orders = [size, -size][: 1 + (size > 0)]
                across, outward = (
                    dict.fromkeys(orders, self._nothing),
                    dict.fromkeys(orders, self._nothing),
                )
                for n, radial in zip(some, radials, strict=True):
                    for m in orders:
                        fall = self._get(self._sums, self._slots[degree, m, n])
                        across[m] = self._fma(fall, radial, across[m])
                        outward[m] = self._fma(fall, slopes[n], outward[m])
                q = self._q(degree, size)
                along = self._fma(self._dot((outward[m], self._turn(m)) for m in orders), q, along)
                if size < degree:
                    slope = self._times(
                        self._vector(float(degree - size)), self._q(degree, size + 1)
                    )
                    turned = self._dot((across[m], self._turn(m)) for m in orders)
                    by_z = self._fma(turned, slope, by_z)
                for m in orders if size else ():
                    by_turn[m] = self._fma(across[m], q, by_turn.get(m, self._nothing))
        self._put_force([*self._by_x_and_y(by_turn), by_z], along)

    def _by_x_and_y(self, by_turn: dict[int, Any]) -> tuple[Any, Any]:
        x, y, minus = (
            by_turn.get(1, self._nothing),
            by_turn.get(-1, self._nothing),
            self._builder.fneg,
        )
        for m in range(2, len(by_turn) // 2 + 1):
            cosine, sine, factor = self._turn(m - 1), self._turn(1 - m), self._vector(float(m))
            x = self._fma(factor, self._dot([(by_turn[m], cosine), (by_turn[-m], sine)]), x)
            y = self._fma(factor, self._dot([(by_turn[-m], cosine), (by_turn[m], minus(sine))]), y)
        return x, y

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

    def _terms(self) -> tuple[list[Any], list[Any]]:
        """With their slopes, which LLVM drops where they are not used."""
        place = layout.INNER_TWICE if self._shape.is_inner else layout.TWICE
        twice, rate, first, slope = (self._get(self._kept, place + n) for n in range(4))
        share, minus = self._vector(1.0 if self._shape.is_second_kind else 0.5), self._builder.fneg
        values = [first, self._times(self._times(twice, first), share)]
        slopes = [slope, self._times(self._dot([(twice, slope), (rate, first)]), share)]
        while len(values) < self._shape.terms:
            passed = self._fma(rate, values[-1], minus(slopes[-2]))
            slopes.append(self._fma(twice, slopes[-1], passed))
            values.append(self._fma(twice, values[-1], minus(values[-2])))
        return values[: self._shape.terms], slopes[: self._shape.terms]

    def _mixed(self, wanted: Sequence[int], rows: list[list[Any]]) -> Iterator[tuple[int, Any]]:
        """Each of those radial functions for all rows, given their terms."""
        count = self._shape.terms
        for first in range(0, len(wanted), _CHAINS):
            totals = dict.fromkeys(wanted[first : first + _CHAINS], [self._nothing] * len(rows))
            for k in range(count):
                for n, sums in totals.items():
                    weight = self._spread(self._get(self._weights, (n - count) * count + k))
                    both = zip(rows, sums, strict=True)
                    totals[n] = [self._fma(weight, row[k], total) for row, total in both]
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
            step = self._vector(-float(harmonics.step(degree, m)))
            pairs = (step, self._q(degree - 2, m)), (self._unit[2], self._q(degree - 1, m))
            self._qs[degree, m] = self._dot(pairs)
        return self._qs[degree, m]

    def _dot(self, pairs: Iterable[tuple[Any, Any]], start: Any = None) -> Any:
        start = start or self._nothing
        for a, b in pairs:
            start = self._fma(a, b, start)
        return start

    def _fma(self, a: Any, b: Any, c: Any) -> Any:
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
        row, following = (
            _Row(builder, shape, _width(context), each, *given[4:]) for each in given[2:4]
        )
        row.find_force() if is_back.literal_value else row.add_to_sums(following)
        return context.get_dummy_value()

    return types.none(text, is_back, kept, later, sums, weights), lower


@functools.cache
def kernel_for(shape: Shape) -> Kernel[..., None]:
    """It takes addresses, so that one compiled loop can call the code of any shape."""
    text = repr((*shape,))

    def passes(is_back: int, kept: int, end: int, step: int, sums: int, weights: int) -> None:
        for half in range(0, _ROW_BYTES, 8 * register_width()):
            for row in range(kept + half, end * is_back, step):
                _emit(text, True, row, row, sums + half, weights)
            for row in range(kept + half, end * (1 - is_back), 2 * step):
                _emit(text, False, row, row + step, sums + half, weights)

    return Kernel(passes)


def address_of(shape: Shape) -> int:
    """Of a C function that takes the kernel's arguments as a row of words."""
    return terms.of_kernel(kernel_for(shape), 0, 0, 0).address
