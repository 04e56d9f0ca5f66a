"""Generates SNAP's two passes over a neighbour, as straight code for each `twojmax`.

A neighbour is a rotation, which is given as two complex numbers `a` and `b`. Each element of its
Wigner matrices is a power of `a`, times one of `b`, times a polynomial in `t = |a|^2 - |b|^2`.
So it is enough to sum *moments*: products of a power of `t` and a part of each other power.
A moment costs one operation, where the matrices' recursion takes three for each real number.
"""

from collections.abc import Iterable
from typing import Any

from llvmlite import ir  # type: ignore[import-untyped, unused-ignore]
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

Key = tuple[int, int, int]
"""The powers of `t`, `a` and `b`. A negative one stands for an imaginary part."""


def keys(twojmax: int) -> list[Key]:
    """In the order of the sums."""
    return [
        (k, p, q)
        for p in _parts(twojmax)
        for k in range((twojmax - abs(p)) // 2 + 1)
        for q in _parts(twojmax - abs(p) - 2 * k)
    ]


def _parts(most: int) -> list[int]:
    return [0, *(sign * power for power in range(1, most + 1) for sign in (1, -1))]


class _Code:
    """None stands for zero. LLVM drops products with `one`."""

    def __init__(self, builder: Any, twojmax: int, sums: Any, rotation: Any) -> None:
        self._builder, self._twojmax, self._keys = builder, twojmax, keys(twojmax)
        self._t, *parts = cgutils.unpack_tuple(builder, rotation)
        self._a, self._b, self._vector = parts[:2], parts[2:], self._t.type
        self._sums, self._one = builder.bitcast(sums, self._vector.as_pointer()), self._vector(1.0)

    def add(self, weight: Any) -> None:
        firsts, seconds = self._firsts(), self._powers(self._b, weight)
        for at, (k, p, q) in enumerate(self._keys):
            total = self._fma(firsts[k, p], seconds[q], self._get(at))
            self._builder.store(total, self._place(at), align=4)

    def slopes(self) -> list[Any]:
        """The sums hold the energy's slopes. Gives its value, and its slopes with the rotation."""
        of_a, of_b = (self._powers(each, self._one) for each in (self._a, self._b))
        firsts, by_first, by_second = self._firsts(), dict[Any, Any](), dict[int, Any]()
        for at, (k, p, q) in enumerate(self._keys):
            by_first[k, p] = self._fma(self._get(at), of_b[q], by_first.get((k, p)))
            by_second[q] = self._fma(self._get(at), firsts[k, p], by_second.get(q))
        by_power, rises = dict[int, Any](), dict[int, Any]()
        for k, p in reversed(by_first):  # Horner's scheme in t, with its slope.
            if p in by_power:
                rises[p] = self._fma(rises.get(p), self._t, by_power[p])
            by_power[p] = self._fma(by_power.get(p), self._t, by_first[k, p])
        value, by_t = (self._dot((x, of_a[p]) for p, x in e.items()) for e in (by_power, rises))
        by_parts = *self._take_back(by_power, of_a), *self._take_back(by_second, of_b)
        return [value, by_t or self._vector(0.0), *by_parts]

    def _firsts(self) -> dict[tuple[int, int], Any]:
        firsts = {(0, p): each for p, each in self._powers(self._a, self._one).items()}
        for k, p, _ in self._keys:
            if (k, p) not in firsts:
                firsts[k, p] = self._builder.fmul(firsts[k - 1, p], self._t)
        return firsts

    def _powers(self, base: Any, factor: Any) -> dict[int, Any]:
        (x, y), times = base, self._builder.fmul
        powers = {0: factor, 1: times(x, factor), -1: times(y, factor)}
        for p in range(1, self._twojmax):
            powers[p + 1] = self._dot([(self._builder.fneg(powers[-p]), y), (powers[p], x)])
            powers[-p - 1] = self._dot([(powers[-p], x), (powers[p], y)])
        return powers

    def _take_back(self, slopes: dict[int, Any], powers: dict[int, Any]) -> tuple[Any, Any]:
        """From the slopes with a number's powers to those with its two parts."""
        x, y = slopes[1], slopes[-1]
        for p in range(2, self._twojmax + 1):
            real, imaginary, factor = powers[p - 1], powers[1 - p], self._vector(float(p))
            along = [(slopes[p], real), (slopes[-p], imaginary)]
            across = [(slopes[-p], real), (slopes[p], self._builder.fneg(imaginary))]
            x, y = self._fma(self._dot(along), factor, x), self._fma(self._dot(across), factor, y)
        return x, y

    def _dot(self, pairs: Iterable[tuple[Any, Any]]) -> Any:
        total = None
        for a, b in pairs:
            total = self._fma(a, b, total)
        return total

    def _fma(self, a: Any, b: Any, c: Any) -> Any:
        if a is None or c is None:
            return c if a is None else self._builder.fmul(a, b)
        kind = ir.FunctionType(self._vector, [self._vector] * 3)
        name = f"llvm.fma.v{self._vector.count}{self._vector.element.intrinsic_name}"
        fma = cgutils.get_or_insert_function(self._builder.module, kind, name)
        return self._builder.call(fma, (a, b, c))

    def _get(self, at: int) -> Any:
        return self._builder.load(self._place(at), align=4)

    def _place(self, at: int) -> Any:
        return self._builder.gep(self._sums, [ir.IntType(64)(at)])


def _code(context: Any, builder: Any, signature: Any, given: Any) -> _Code:
    sums = context.make_array(signature.args[1])(context, builder, given[1]).data
    return _Code(builder, signature.args[0].literal_value, sums, given[2])


@intrinsic(prefer_literal=True)  # type: ignore[untyped-decorator]
def add(_: Any, twojmax: Any, sums: Any, rotation: Any, weight: Any) -> Any:
    """The `rotation` has `t`, and the real and imaginary parts of `a` and of `b`."""

    def lower(context: Any, builder: Any, signature: Any, given: Any) -> Any:
        _code(context, builder, signature, given).add(given[3])
        return context.get_dummy_value()

    return types.none(twojmax, sums, rotation, weight), lower


@intrinsic(prefer_literal=True)  # type: ignore[untyped-decorator]
def slopes(_: Any, twojmax: Any, by_sums: Any, rotation: Any) -> Any:
    """The energy of a neighbour with unit weight, and its five slopes."""

    def lower(context: Any, builder: Any, signature: Any, given: Any) -> Any:
        return cgutils.pack_array(builder, _code(context, builder, signature, given).slopes())

    return types.UniTuple(rotation.dtype, 6)(twojmax, by_sums, rotation), lower
