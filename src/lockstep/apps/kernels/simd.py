"""Eight doubles, or sixteen floats, as one value in kernels.

LLVM vectorises neither a loop that adds to both atoms of a pair nor a packet of rays, so the
kernels spell it out. It lowers these operations to whatever the processor has, and each is exactly
rounded, so the results are the same on all of them. A scalar operand fills all lanes. Nothing here
checks bounds.
"""

import functools
import inspect
import operator
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
from llvmlite import ir  # type: ignore[import-untyped, unused-ignore]
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic, lower_builtin, models, register_model, type_callable
from numba.np.arrayobj import populate_array

from lockstep.apps.kernels.kernel import inlined, signed

DOUBLES, FLOATS = 8, 16

_INT8, _INT32, _INT64 = map(ir.IntType, (8, 32, 64))
_INTEGERS, _LONGS = ir.VectorType(_INT32, DOUBLES), ir.VectorType(_INT64, DOUBLES)
_LINE_BYTES = 64
_ROW = ir.VectorType(ir.DoubleType(), 4)
_EVENS = (0, 8, 2, 10, 4, 12, 6, 14)
_SET_BITS = b"".join(
    bytes(bit for bit in range(8) if byte >> bit & 1).ljust(8, b"\0") for byte in range(256)
)


def aligned(count: int, dtype: Any) -> Any:
    """An unfilled array that begins a cache line."""
    room = np.empty(count + _LINE_BYTES, dtype)
    return room[-room.ctypes.data % _LINE_BYTES // room.itemsize :][:count]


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
_four_columns = _operation(lambda array, *_: types.UniTuple(_Lanes(array.dtype), 4))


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


def _lanes_for(model: Any, *_: Any) -> Any:
    return model if isinstance(model, _Lanes) else _Lanes(model.dtype)


like = _operation(_lanes_for, _lanes_for)(lambda builder, model, value: value)
"""One number in lanes of the same precision as the `model`, which may be an array."""
_count = _operation(types.int64)(lambda builder, lanes: _INT64(lanes.type.count))


@inlined
def count(model: Any) -> int:
    """Of its lanes."""
    return int(_count(like(model, 0.0)))


@_operation(_lanes_for)
def narrowed(builder: Any, array: Any, low: Any, high: Any) -> Any:
    """Doubles in the array's precision. Only floats have room for the `high` ones."""
    if array.type.pointee == low.type.element:
        return low
    return builder.fptrunc(_shuffle(builder, low, high, range(FLOATS)), _VECTORS[types.float32])


@_operation(_Lanes(types.float64))
def widened(builder: Any, array: Any, index: Any) -> Any:
    """Eight doubles from `array.flat[index]` on."""
    vector = ir.VectorType(array.type.pointee, DOUBLES)
    lanes = builder.load(_address(builder, array, index, vector), align=4)
    return builder.fpext(lanes, _VECTORS[types.float64])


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
absolute = _arithmetic(lambda builder, a: _call(builder, "fabs", a))
negative = _arithmetic(lambda builder, a: builder.fneg(a))


def _format(lanes: Any) -> tuple[Any, int, Any]:
    """Integers as wide, a mantissa's bits, and what makes a sum end in a biased exponent."""
    size, mantissa, bias = (_INT64, 52, 1023) if lanes.type.count == DOUBLES else (_INT32, 23, 127)
    return ir.VectorType(size, lanes.type.count), mantissa, lanes.type(2.0**mantissa + bias)


@_arithmetic
def two_to(builder: Any, whole: Any) -> Any:
    integers, mantissa, biased = _format(whole)
    bits = builder.bitcast(builder.fadd(whole, biased), integers)
    return builder.bitcast(builder.shl(bits, integers(mantissa)), whole.type)


@_arithmetic
def exponent(builder: Any, lanes: Any) -> Any:
    """The logarithm to base 2 of positive numbers, rounded down."""
    integers, mantissa, biased = _format(lanes)
    bits = builder.lshr(builder.bitcast(lanes, integers), integers(mantissa))
    bits = builder.or_(bits, builder.bitcast(lanes.type(2.0**mantissa), integers))
    return builder.fsub(builder.bitcast(bits, lanes.type), biased)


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


@_comparing
def count_less(builder: Any, a: Any, b: Any) -> Any:
    return builder.ctpop(_bits("<", builder, a, b))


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


def _prefetch(builder: Any, array: Any, index: Any, writes: bool) -> None:
    kind = ir.FunctionType(ir.VoidType(), [cgutils.voidptr_t, _INT32, _INT32, _INT32])
    hint = cgutils.get_or_insert_function(builder.module, kind, "llvm.prefetch.p0")
    builder.call(hint, [_address(builder, array, index, _INT8), *map(_INT32, (int(writes), 3, 1))])


prefetch = _storing(lambda builder, array, index: _prefetch(builder, array, index, False))
prefetch_to_write = _storing(lambda builder, array, index: _prefetch(builder, array, index, True))
"""They ask for the cache line of `array.flat[index]`, which may lie beyond the array."""


@inlined
def load_at(array: Any, row: int, column: int) -> Any:
    return load(array, signed(row) * array.shape[1] + signed(column))


@inlined
def store_at(array: Any, row: int, column: int, lanes: Any) -> None:
    store(array, signed(row) * array.shape[1] + signed(column), lanes)


def _shuffle(builder: Any, one: Any, other: Any, places: Sequence[int]) -> Any:
    return builder.shuffle_vector(one, other, ir.VectorType(_INT32, len(places))([*places]))


@_loading
def largest_of_rows(builder: Any, array: Any) -> Any:
    """The largest number in each of sixteen rows of sixteen floats."""
    vector = _VECTORS[types.float32]
    places = (_address(builder, array, _INT64(row * FLOATS), vector) for row in range(FLOATS))
    rows = [builder.load(each, align=4) for each in places]
    while step := len(rows) // 2:
        low = [n & ~step | FLOATS * bool(n & step) for n in range(FLOATS)]
        rows = [
            _larger(
                builder, *(_shuffle(builder, *two, [n | half for n in low]) for half in (0, step))
            )
            for two in zip(rows[:step], rows[step:], strict=True)
        ]
    return rows[0]


def _interleave(builder: Any, one: Any, other: Any) -> list[Any]:
    return [_shuffle(builder, one, other, [n + odd for n in _EVENS]) for odd in (0, 1)]


def _columns(builder: Any, addresses: list[Any]) -> Any:
    """Loads eight rows of four doubles, and turns them. Whole rows beat any processor's gather."""
    rows = [builder.load(builder.bitcast(at, _ROW.as_pointer()), align=8) for at in addresses]
    a, b, c, d = (_shuffle(builder, rows[n], rows[n + 2], range(8)) for n in (0, 1, 4, 5))
    early, late = _interleave(builder, a, b), _interleave(builder, c, d)
    places = [[n + half for n in (0, 1, 4, 5, 8, 9, 12, 13)] for half in (0, 2)]
    columns = [_shuffle(builder, early[n % 2], late[n % 2], places[n // 2]) for n in range(4)]
    return cgutils.pack_array(builder, columns)


def _listed(builder: Any, indices: Any, at: Any) -> list[Any]:
    places = (builder.gep(indices, [builder.add(at, _INT64(each))]) for each in range(DOUBLES))
    return [builder.zext(builder.load(place), _INT64) for place in places]


def _add_to(builder: Any, address: Any, value: Any) -> None:
    address = builder.bitcast(address, value.type.as_pointer())
    builder.store(builder.fadd(builder.load(address, align=8), value), address, align=8)


@_storing
def add_four(builder: Any, array: Any, index: Any, source: Any, at: Any) -> None:
    """Adds `source.flat[at : at + 4]` to `array.flat[index : index + 4]`."""
    row = builder.load(_address(builder, source, at, _ROW), align=8)
    _add_to(builder, builder.gep(array, [index]), row)


@_storing
def put_four(builder: Any, array: Any, index: Any, source: Any, at: Any, more: Any) -> None:
    """Sets `array.flat[index : index + 4]` to `source.flat[at : at + 4] + more`."""
    places = ((source, at), (more, _INT64(0)))
    rows = [builder.load(_address(builder, *each, _ROW), align=8) for each in places]
    builder.store(builder.fadd(*rows), _address(builder, array, index, _ROW), align=8)


@_four_columns
def load_rows(builder: Any, array: Any, indices: Any, at: Any) -> Any:
    """The four columns of the rows `indices[at : at + 8]`."""
    places = [builder.shl(each, _INT64(2)) for each in _listed(builder, indices, at)]
    return _columns(builder, [builder.gep(array, [place]) for place in places])


@_four_columns
def spread_row(builder: Any, array: Any, first: Any) -> Any:
    """`array.flat[first + n]` in every lane, for n from 0 to 3."""
    [vector] = (each for each in _VECTORS.values() if each.element == array.type.pointee)
    row = (builder.load(builder.gep(array, [builder.add(first, _INT64(n))])) for n in range(4))
    return cgutils.pack_array(builder, [_spread(builder, each, vector.count) for each in row])


@_four_columns
def look_up_rows(builder: Any, array: Any, first: Any, places: Any) -> Any:
    """`array.flat[first + places + n]` for n from 0 to 3. `places` hold whole numbers."""
    size, start = places.type.count, builder.gep(array, [first])
    whole = builder.fptosi(places, ir.VectorType(_INT32, size))
    each = [builder.zext(builder.extract_element(whole, _INT32(n)), _INT64) for n in range(size)]
    addresses = [builder.gep(start, [place]) for place in each]
    if size == DOUBLES:
        return _columns(builder, addresses)
    row = ir.VectorType(places.type.element, 4).as_pointer()
    rows = [builder.load(builder.bitcast(at, row), align=4) for at in addresses]
    while len(rows) > 1:
        both = range(2 * rows[0].type.count)
        rows = [_shuffle(builder, *two, both) for two in zip(rows[::2], rows[1::2], strict=True)]
    columns = [_shuffle(builder, rows[0], rows[0], range(n, 4 * size, 4)) for n in range(4)]
    return cgutils.pack_array(builder, columns)


@_four_columns
def load_at_places(builder: Any, array: Any, places: Any, at: Any) -> Any:
    """`array.flat[places[at : at + 8] + n]` for n from 0 to 3."""
    return _columns(builder, [builder.gep(array, [each]) for each in _listed(builder, places, at)])


@_storing
def add_to_rows(
    builder: Any, array: Any, first: Any, width: Any, indices: Any, at: Any, centre: Any, sign: Any,
    a: Any, b: Any, c: Any, d: Any,
) -> None:  # fmt: skip
    """Adds four columns, from `first` on, to the rows `indices[at : at + 8]` of that `width`.

    The row `centre` gets their totals, the first three times `sign`, unless that is 0.
    """

    def row(index: Any) -> Any:
        return builder.gep(array, [builder.add(first, builder.mul(index, width))])

    halves = [[n + half for n in (0, 1, 8, 9, 2, 3, 10, 11)] for half in (0, 4)]
    both = zip(_interleave(builder, a, b), _interleave(builder, c, d), strict=True)
    twins = [_shuffle(builder, one, other, places) for one, other in both for places in halves]
    listed = _listed(builder, indices, at)
    for twin, lane in zip(twins, (0, 4, 1, 5), strict=True):
        for half in (0, 1):
            values = _shuffle(builder, twin, twin, range(4 * half, 4 * half + 4))
            _add_to(builder, row(listed[lane + 2 * half]), values)
    total = builder.fadd(builder.fadd(*twins[:2]), builder.fadd(*twins[2:]))
    total = builder.fadd(*(_shuffle(builder, total, total, range(n, n + 4)) for n in (0, 4)))
    factor = _spread(builder, builder.sitofp(sign, ir.DoubleType()), 4)
    factor = builder.insert_element(factor, ir.DoubleType()(1), _INT32(3))
    with builder.if_then(builder.icmp_signed("!=", sign, _INT64(0))):
        _add_to(builder, row(centre), builder.fmul(total, factor))


@_storing
def add_at(builder: Any, array: Any, indices: Any, at: Any, lanes: Any) -> None:
    """Adds the lanes to `array.flat[indices[at : at + 8]]`, one after another."""
    for lane, index in enumerate(_listed(builder, indices, at)):
        _add_to(builder, builder.gep(array, [index]), builder.extract_element(lanes, _INT32(lane)))


@_storing
def store_whole(builder: Any, array: Any, index: Any, lanes: Any) -> None:
    """Stores doubles that hold whole numbers in an array of int32."""
    builder.store(builder.fptosi(lanes, _INTEGERS), _address(builder, array, index, _INTEGERS), 4)


def _store_from(builder: Any, array: Any, index: Any, first: Any, offsets: Any) -> None:
    numbers = builder.add(offsets, _spread(builder, builder.trunc(first, _INT32), DOUBLES))
    builder.store(numbers, _address(builder, array, index, _INTEGERS), align=4)


@_storing
def store_range(builder: Any, array: Any, index: Any, first: Any) -> None:
    """Stores the eight int32 from `first` on."""
    _store_from(builder, array, index, first, _INTEGERS([*range(DOUBLES)]))


@_operation(types.int64)
def append_bits(builder: Any, array: Any, count: Any, bits: Any, first: Any) -> Any:
    """Appends `first + n` to an int32 array for each set bit n below 8. Returns the new count.

    It has no branch to mispredict, and may scribble on eight more entries.
    """
    places, more = _set_bits(builder, bits)
    _store_from(builder, array, count, first, places)
    return builder.add(count, more)


@_operation(types.int64)
def append_chosen(builder: Any, array: Any, count: Any, bits: Any, source: Any, at: Any) -> Any:
    """As `append_bits`, but it appends `source[at + n]`."""
    (places, more), chosen = _set_bits(builder, bits), _INTEGERS(None)
    given = builder.load(_address(builder, source, at, _INTEGERS), align=4)
    for lane in map(_INT32, range(DOUBLES)):  # LLVM makes one permutation of these.
        value = builder.extract_element(given, builder.extract_element(places, lane))
        chosen = builder.insert_element(chosen, value, lane)
    builder.store(chosen, _address(builder, array, count, _INTEGERS), align=4)
    return builder.add(count, more)


def _set_bits(builder: Any, bits: Any) -> tuple[Any, Any]:
    """The places of those below 8, and their number."""
    table = cgutils.global_constant(builder, "set_bits", cgutils.make_bytearray(_SET_BITS))
    table = builder.bitcast(table, ir.VectorType(_INT8, 8).as_pointer())
    byte = builder.and_(bits, _INT64(255))
    places = builder.load(builder.gep(table, [byte]), align=1)
    return builder.zext(places, _INTEGERS), builder.ctpop(byte)


@_storing
def transpose(builder: Any, array: Any, index: Any, source: Any, at: Any, stride: Any) -> None:
    """Stores eight rows of eight int32, which lie `stride` apart in `source`, column by column."""
    starts = (builder.add(at, builder.mul(stride, _INT64(row))) for row in range(DOUBLES))
    rows = [builder.load(_address(builder, source, each, _INTEGERS), align=4) for each in starts]
    for step in (1, 2, 4):
        low, high = (
            [(n & ~step | half) + DOUBLES * bool(n & step) for n in range(DOUBLES)]
            for half in (0, step)
        )
        rows = [
            _shuffle(builder, rows[n & ~step], rows[n | step], high if n & step else low)
            for n in range(DOUBLES)
        ]
    for n, row in enumerate(rows):
        place = builder.add(index, _INT64(n * DOUBLES))
        builder.store(row, _address(builder, array, place, _INTEGERS), align=4)


@intrinsic(prefer_literal=True)  # type: ignore[untyped-decorator]
def on_stack(_: Any, count: Any, dtype: Any) -> Any:
    """An unfilled, aligned array of a constant length, which lasts until its function returns."""
    kind = types.Array(dtype.dtype, 1, "C")

    def lower(context: Any, builder: Any, *_: Any) -> Any:
        item, array = context.get_data_type(kind.dtype), context.make_array(kind)(context, builder)
        with builder.goto_entry_block():
            data = builder.alloca(item, count.literal_value)
        data.align, size = _LINE_BYTES, _INT64(context.get_abi_sizeof(item))
        populate_array(array, data, [_INT64(count.literal_value)], [size], size, None)
        return array._getvalue()

    return kind(count, dtype), lower
