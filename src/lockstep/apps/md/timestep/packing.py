"""Packs the rows of a message without loss. Most lie on a grid, and many are zeros.

A message has a word with its length, and then *blocks* of up to 16 numbers from one column. A block
has a bit for each that is not zero, and those as whole multiples of a power of two, all with as
many bits as the largest needs. Any others keep their 64 bits. See journal/md-fewer-exchanges.md.
"""

from typing import Any

import numpy as np
from llvmlite import ir  # type: ignore[import-untyped, unused-ignore]
from numba import types

from lockstep.apps.kernels import simd
from lockstep.apps.kernels.kernel import Reals, called, inlined, signed, unsigned
from lockstep.apps.kernels.simd import _operation

_BLOCK, _HEAD_BYTES, _WORD_BYTES = 16, 4, 8
_BITS_MAX, _PLAIN = 56, 64  # A number must fit one word, at any bit of its first byte.
_MANTISSA, _BIAS = 52, 1023
_LOWEST = -128  # The power of two takes a byte.
_WORD = ir.IntType(64)


def _address(builder: Any, array: Any, byte: Any) -> Any:
    start = builder.bitcast(array, ir.IntType(8).as_pointer())
    return builder.bitcast(builder.gep(start, [byte]), _WORD.as_pointer())


@_operation(types.int64)
def _word(builder: Any, array: Any, byte: Any) -> Any:
    return builder.load(_address(builder, array, byte), align=1)


@_operation(types.none)
def _put_word(builder: Any, array: Any, byte: Any, word: Any) -> None:
    builder.store(word, _address(builder, array, byte), align=1)


@inlined
def words_max(rows: int, width: int) -> int:
    """One more than they can need, since whole words are read and written at the end."""
    return 3 + width * (rows + -(-rows // _BLOCK))


@inlined
def words(wire: Reals) -> int:
    """Of a message, once its first has come."""
    return int(_word(wire, 0))


@called
def pack(rows: Reals, wire: Reals) -> None:
    end, step = signed(_WORD_BYTES), rows.strides[0]
    for first in range(0, len(rows), _BLOCK):
        for column in range(rows.shape[1]):
            start, count = first * step + column * _WORD_BYTES, min(len(rows) - first, _BLOCK)
            mask, low, bits = _survey(rows, start, count)
            _put_word(wire, end, mask | bits << _BLOCK | (low - _LOWEST & 255) << _BLOCK + 8)
            end, scale, pending, filled = end + _HEAD_BYTES, _two_to(-low), 0, 0
            while mask:
                row, mask = simd.lowest_bit(mask), mask & mask - 1
                if bits == _PLAIN:
                    _put_word(wire, end, _word(rows, start + row * step))
                    end += _WORD_BYTES
                    continue
                whole = int(rows[unsigned(first + row), unsigned(column)] * scale)
                pending, filled = pending | whole + (1 << bits - 1) << filled, filled + bits
                _put_word(wire, end, pending)
                end, pending, filled = end + (filled >> 3), pending >> (filled & ~7), filled & 7
            end += filled > 0
    _put_word(wire, end, 0)
    _put_word(wire, 0, -(-end // _WORD_BYTES))


@called
def unpack(wire: Reals, rows: Reals) -> None:
    at, step = signed(_WORD_BYTES), rows.strides[0]
    for first in range(0, len(rows), _BLOCK):
        count = min(len(rows) - first, _BLOCK)
        for byte in range(first * step, (first + count) * step, _WORD_BYTES):
            _put_word(rows, byte, 0)
        for column in range(rows.shape[1]):
            head, bit = _word(wire, at), 8 * (at + _HEAD_BYTES)
            mask, bits = head & (1 << _BLOCK) - 1, head >> _BLOCK & 255
            unit = _two_to((head >> _BLOCK + 8 & 255) + _LOWEST)
            while mask:
                row, mask, word = (
                    first + simd.lowest_bit(mask),
                    mask & mask - 1,
                    _word(wire, bit >> 3),
                )
                if bits == _PLAIN:
                    _put_word(rows, row * step + column * _WORD_BYTES, word)
                else:
                    whole = (word >> (bit & 7) & (1 << bits) - 1) - (1 << bits - 1)
                    rows[unsigned(row), unsigned(column)] = whole * unit
                bit += bits
            at = bit + 7 >> 3


@inlined
def _survey(rows: Reals, start: int, count: int) -> tuple[int, int, int]:
    """Of the block that begins at that byte: its mask, its power of two, and its numbers' bits."""
    mask, low, high = 0, 4 * _BIAS, 0
    for row in range(count):
        word = _word(rows, start + row * rows.strides[0])
        exponent = word >> _MANTISSA & 2 * _BIAS + 1
        lowest = exponent + simd.lowest_bit(word | 1 << _MANTISSA)
        mask, high = mask | (word != 0) << row, max(high, exponent)
        low = min(low, lowest if word else 4 * _BIAS)
    low, bits = low - _MANTISSA - _BIAS, high + _MANTISSA - low + 2
    is_on_grid = mask != 0 and bits <= _BITS_MAX and _LOWEST <= low < -_LOWEST
    return mask, low * is_on_grid, bits if is_on_grid else _PLAIN


@inlined
def _two_to(power: int) -> float:
    return float(np.int64(power + _BIAS << _MANTISSA).view(np.float64))
