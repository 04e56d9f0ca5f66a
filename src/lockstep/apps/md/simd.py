"""Eight doubles, or sixteen floats, as one value in kernels.

LLVM vectorises neither a loop that adds to both atoms of a pair nor a packet of rays, so the
kernels spell it out. It lowers these operations to whatever the processor has, and each is exactly
rounded, so the results are the same on all of them. A scalar operand fills all lanes. Nothing here
checks bounds.

Numba renews a cached kernel only when the kernel's own file changes. After you edit this file,
delete the `__pycache__` folders.
"""

import functools
import inspect
import operator
from collections.abc import Callable, Iterator
from typing import Any

from llvmlite import ir  # type: ignore[import-untyped, unused-ignore]
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic, lower_builtin, models, register_model, type_callable

from lockstep.apps.md.kernel import inlined, signed

DOUBLES, FLOATS = 8, 16

_INT8, _INT32, _INT64 = map(ir.IntType, (8, 32, 64))
_INTEGERS = ir.VectorType(_INT32, DOUBLES)
_SET_BITS = b"".join(
    bytes(bit for bit in range(8) if byte >> bit & 1).ljust(8, b"\0") for byte in range(256)
)


class _Lanes(types.Type):  # type: ignore[misc]
    def __init__(self, scalar: Any) -> None:
        super().__init__(f"lanes of {scalar}")
        self.scalar = scalar


_VECTORS = {
    types.float64: ir.VectorType(ir.DoubleType(), DOUBLES),
    types.float32: ir.VectorType(ir.FloatType(), FLOATS),
}
register_model(_Lanes)(
    lambda manager, kind: models.PrimitiveModel(manager, kind, _VECTORS[kind.scalar])
)


def _lanes_among(*kinds: Any) -> Any:
    return next((kind for kind in kinds if isinstance(kind, _Lanes)), None)


def _spread(builder: Any, value: Any, count: int) -> Any:
    first = builder.insert_element(ir.VectorType(value.type, count)(None), value, _INT32(0))
    return builder.shuffle_vector(first, first, ir.VectorType(_INT32, count)(None))


def _lowering(emit: Callable[..., Any], widened: Callable[..., Any] | None) -> Any:
    """`emit` receives arrays as pointers, and scalars as the lanes that `widened` names."""

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        def plain(kind: Any, value: Any) -> Any:
            if isinstance(kind, types.Array):
                return context.make_array(kind)(context, builder, value).data
            if isinstance(kind, _Lanes):
                return value
            if widened is None:
                return context.cast(builder, value, kind, types.int64)
            scalar = widened(*signature.args).scalar
            value = context.cast(builder, value, kind, scalar)
            return _spread(builder, value, _VECTORS[scalar].count)

        return emit(builder, *map(plain, signature.args, values)) or context.get_dummy_value()

    return lower


def _operation(
    result: Any, widened: Callable[..., Any] | None = None
) -> Callable[[Callable[..., Any]], Any]:
    """Makes `emit(builder, ...)` callable in kernels. `result` is a type, or finds it."""

    def define(emit: Callable[..., Any]) -> Any:
        def typer(context: Any, *kinds: Any) -> Any:
            kind = result if isinstance(result, types.Type) else result(*kinds)
            return kind(*kinds), _lowering(emit, widened)

        typer.__signature__ = inspect.signature(emit)  # type: ignore[attr-defined]
        return intrinsic(typer)

    return define


_arithmetic = _operation(_lanes_among, _lanes_among)
_comparing = _operation(types.int64, _lanes_among)
_to_scalar = _operation(lambda lanes, *_: lanes.scalar)
_loading = _operation(lambda array, *_: _Lanes(array.dtype))
_storing = _operation(types.none)


def _define_operator(symbol: Any, emit: Callable[..., Any]) -> None:
    type_callable(symbol)(lambda _: lambda a, b: _lanes_among(a, b))
    for kinds in ((_Lanes, _Lanes), (_Lanes, types.Number), (types.Number, _Lanes)):
        lower_builtin(symbol, *kinds)(_lowering(emit, _lanes_among))


_define_operator(operator.add, ir.IRBuilder.fadd)
_define_operator(operator.sub, ir.IRBuilder.fsub)
_define_operator(operator.mul, ir.IRBuilder.fmul)
_define_operator(operator.truediv, ir.IRBuilder.fdiv)


def _filling(scalar: Any) -> Any:
    return _operation(_Lanes(scalar), lambda _: _Lanes(scalar))(lambda builder, value: value)


doubles, floats = _filling(types.float64), _filling(types.float32)
"""One number in every lane."""


def _call(builder: Any, name: str, *values: Any) -> Any:
    vector = values[0].type
    kind = ir.FunctionType(vector, [vector] * len(values))
    name = f"llvm.{name}.v{vector.count}{vector.element.intrinsic_name}"
    return builder.call(cgutils.get_or_insert_function(builder.module, kind, name), values)


def _if_less(builder: Any, a: Any, b: Any, then: Any, otherwise: Any) -> Any:
    """A NaN is less than nothing."""
    return builder.select(builder.fcmp_ordered("<", a, b), then, otherwise)


def _larger(builder: Any, a: Any, b: Any) -> Any:
    return _if_less(builder, b, a, a, b)


def _smaller(builder: Any, a: Any, b: Any) -> Any:
    return _if_less(builder, a, b, a, b)


if_less, maximum, minimum = _arithmetic(_if_less), _arithmetic(_larger), _arithmetic(_smaller)
sqrt = _arithmetic(lambda builder, a: _call(builder, "sqrt", a))
floor = _arithmetic(lambda builder, a: _call(builder, "floor", a))


@_arithmetic
def fma(builder: Any, a: Any, b: Any, c: Any) -> Any:
    """`a * b + c`, rounded once."""
    return _call(builder, "fma", a, b, c)


@_arithmetic
def clamp(builder: Any, lanes: Any, low: Any, high: Any) -> Any:
    return _smaller(builder, _larger(builder, lanes, low), high)


@_arithmetic
def where_less(builder: Any, a: Any, b: Any, lanes: Any) -> Any:
    """`lanes` where `a < b`, and zero elsewhere."""
    return _if_less(builder, a, b, lanes, lanes.type(None))


def _bits(comparison: str, builder: Any, a: Any, b: Any) -> Any:
    mask = builder.fcmp_ordered(comparison, a, b)
    return builder.zext(builder.bitcast(mask, ir.IntType(a.type.count)), _INT64)


less_bits, equal_bits = (_comparing(functools.partial(_bits, each)) for each in ("<", "=="))
"""A bit for each lane where the comparison holds."""


def _fold(combine: Callable[..., Any], builder: Any, lanes: Any) -> Any:
    count = distance = lanes.type.count
    while distance := distance // 2:
        partners = ir.VectorType(_INT32, count)([each ^ distance for each in range(count)])
        lanes = combine(builder, lanes, builder.shuffle_vector(lanes, lanes, partners))
    return builder.extract_element(lanes, _INT32(0))


total = _to_scalar(lambda builder, lanes: _fold(ir.IRBuilder.fadd, builder, lanes))
largest = _to_scalar(lambda builder, lanes: _fold(_larger, builder, lanes))
lane = _to_scalar(lambda builder, lanes, index: builder.extract_element(lanes, index))
lowest_bit = _operation(types.int64)(lambda builder, bits: builder.cttz(bits, ir.IntType(1)(1)))


def _address(builder: Any, array: Any, index: Any, vector: Any) -> Any:
    return builder.bitcast(builder.gep(array, [index]), vector.as_pointer())


@_loading
def load(builder: Any, array: Any, index: Any) -> Any:
    """The lanes from `array.flat[index]` on."""
    [vector] = (each for each in _VECTORS.values() if each.element == array.type.pointee)
    return builder.load(_address(builder, array, index, vector), align=4)


@_storing
def store(builder: Any, array: Any, index: Any, lanes: Any) -> None:
    builder.store(lanes, _address(builder, array, index, lanes.type), align=4)


@inlined
def load_at(array: Any, row: int, column: int) -> Any:
    return load(array, signed(row) * array.shape[1] + signed(column))


@inlined
def store_at(array: Any, row: int, column: int, lanes: Any) -> None:
    store(array, signed(row) * array.shape[1] + signed(column), lanes)


def _scattered(builder: Any, array: Any, first: Any, indices: Any) -> Iterator[tuple[Any, Any]]:
    """Each lane and its address. Single accesses beat the gathers of many processors."""
    whole, start = builder.fptosi(indices, _INTEGERS), builder.gep(array, [first])
    for each in map(_INT32, range(DOUBLES)):
        yield each, builder.gep(start, [builder.zext(builder.extract_element(whole, each), _INT64)])


@_loading
def look_up(builder: Any, array: Any, first: Any, indices: Any) -> Any:
    """`array.flat[first + indices]`, where the indices are doubles that hold whole numbers."""
    lanes = indices.type(ir.Undefined)
    for each, address in _scattered(builder, array, first, indices):
        lanes = builder.insert_element(lanes, builder.load(address), each)
    return lanes


@_storing
def add_at(builder: Any, array: Any, first: Any, indices: Any, lanes: Any) -> None:
    """Adds the lanes to `array.flat[first + indices]`, one after another."""
    for each, address in _scattered(builder, array, first, indices):
        added = builder.fadd(builder.load(address), builder.extract_element(lanes, each))
        builder.store(added, address)


@_operation(_Lanes(types.float64))
def load_whole(builder: Any, array: Any, index: Any) -> Any:
    """Doubles from an array of int32."""
    whole = builder.load(_address(builder, array, index, _INTEGERS), align=4)
    return builder.sitofp(whole, _VECTORS[types.float64])


@_storing
def store_whole(builder: Any, array: Any, index: Any, lanes: Any) -> None:
    """Stores doubles that hold whole numbers in an array of int32."""
    builder.store(builder.fptosi(lanes, _INTEGERS), _address(builder, array, index, _INTEGERS), 4)


def _store_from(builder: Any, array: Any, index: Any, first: Any, offsets: Any) -> None:
    numbers = builder.add(offsets, _spread(builder, builder.trunc(first, _INT32), DOUBLES))
    builder.store(numbers, _address(builder, array, index, _INTEGERS), align=4)


@_storing
def store_strides(builder: Any, array: Any, index: Any, first: Any) -> None:
    """Stores eight int32 from `first` on, each `DOUBLES` above the last."""
    _store_from(builder, array, index, first, _INTEGERS([DOUBLES * n for n in range(DOUBLES)]))


@_operation(types.int64)
def append_bits(builder: Any, array: Any, count: Any, bits: Any, first: Any) -> Any:
    """Appends `first + n` to an int32 array for each set bit n below 8. Returns the new count.

    It has no branch to mispredict, and may scribble on eight more entries.
    """
    table = cgutils.global_constant(builder, "set_bits", cgutils.make_bytearray(_SET_BITS))
    table = builder.bitcast(table, ir.VectorType(_INT8, 8).as_pointer())
    byte = builder.and_(bits, _INT64(255))
    places = builder.load(builder.gep(table, [byte]), align=1)
    _store_from(builder, array, count, first, builder.zext(places, _INTEGERS))
    return builder.add(count, builder.ctpop(byte))
