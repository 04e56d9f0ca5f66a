"""Writes a PNG whose bands were compressed apart, on different cores.

Pillow would compress the whole frame on one core, at the very end of each step. Deflate streams
that are flushed to a byte boundary can simply be joined, and their checksums combined.
"""

import functools
import operator
import struct
import zlib
from typing import Any, NamedTuple

import numpy as np

from lockstep.apps.kernels.kernel import Array

TRANSPARENT = 0x1FFFFFF
"""A background. Fog, edges and letters are as on white, since only its low bytes count there."""

_ADLER_MODULUS = 65521
_FILTER_LEFT, _FILTER_ABOVE = 1, 2


class Compressed(NamedTuple):
    chunk: Any  # Bytes, or the `lockstep.Stored` that stands for them.
    adler: int
    length: int


def compress(pixels: Array) -> Compressed:
    """`pixels` are some rows of the image: uint8, with shape (rows, width, 3 or 4)."""
    rows = pixels.reshape(len(pixels), -1)
    filtered = np.empty((len(rows), 1 + rows.shape[1]), np.uint8)
    filtered[1:, 0] = _FILTER_ABOVE
    np.subtract(rows[1:], rows[:-1], out=filtered[1:, 1:])
    filtered[0, 0], filtered[0, 1:] = _FILTER_LEFT, rows[0]  # The row above is another band's.
    filtered[0, 1 + pixels.shape[2] :] -= rows[0, : -pixels.shape[2]]
    deflate = zlib.compressobj(1, wbits=-15, strategy=zlib.Z_RLE)
    data = deflate.compress(filtered.data) + deflate.flush(zlib.Z_SYNC_FLUSH)
    return Compressed(_chunk(b"IDAT", data), zlib.adler32(filtered.data), filtered.size)


def assemble(bands: list[Compressed], width: int, height: int, has_alpha: bool = False) -> Any:
    """The file, which is a `lockstep.Stored` if any band is."""
    low, high = 1, 0
    for band in bands:
        high = (high + (band.adler >> 16) + band.length * (low - 1)) % _ADLER_MODULUS
        low = (low + (band.adler & 0xFFFF) - 1) % _ADLER_MODULUS
    last_block = zlib.compressobj(wbits=-15).flush()
    header = struct.pack(">IIBBBBB", width, height, 8, 6 if has_alpha else 2, 0, 0, 0)
    parts = [
        b"\x89PNG\r\n\x1a\n" + _chunk(b"IHDR", header) + _chunk(b"IDAT", b"\x78\x01"),
        *(band.chunk for band in bands),
        _chunk(b"IDAT", last_block + struct.pack(">HH", high, low)) + _chunk(b"IEND", b""),
    ]
    if all(isinstance(each, bytes) for each in parts):
        return b"".join(parts)
    return functools.reduce(operator.add, parts)


def _chunk(kind: bytes, data: bytes) -> bytes:
    return struct.pack(">I", len(data)) + kind + data + struct.pack(">I", zlib.crc32(kind + data))
