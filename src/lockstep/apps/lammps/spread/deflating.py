"""One gzip member from parts that are compressed apart. OVITO reads only a file's first member."""

import struct
import zlib
from collections.abc import Iterable
from typing import NamedTuple

_HEAD = b"\x1f\x8b\x08\0\0\0\0\0\x04\x03"  # With no name and no time.
_LAST_BLOCK = b"\x03\0"
_POLYNOMIAL, _ONE = 0xEDB88320, 1 << 31  # CRC-32 has its bits in reverse.


class Sum(NamedTuple):
    """What a member's trailer says of some text."""

    crc: int
    nbytes: int


def deflate(text: bytes) -> tuple[bytes, Sum]:
    """Blocks that others may follow."""
    packer = zlib.compressobj(1, wbits=-zlib.MAX_WBITS)
    blocks = packer.compress(text) + packer.flush(zlib.Z_SYNC_FLUSH) if text else b""
    return blocks, Sum(zlib.crc32(text), len(text))


def around(start: bytes, rest: Iterable[Sum]) -> tuple[bytes, bytes]:
    """What goes before and after the blocks of the `rest`, for a member that has `start` first."""
    blocks, (crc, nbytes) = deflate(start)
    for each in rest:
        crc, nbytes = _shifted(crc, each.nbytes) ^ each.crc, nbytes + each.nbytes
    return _HEAD + blocks, _LAST_BLOCK + struct.pack("<II", crc, nbytes % 2**32)


def _shifted(crc: int, nbytes: int) -> int:
    """Times x to the power of so many bytes' bits."""
    power = _ONE >> 8
    while nbytes:
        crc = _times(crc, power) if nbytes & 1 else crc
        power, nbytes = _times(power, power), nbytes >> 1
    return crc


def _times(one: int, other: int) -> int:
    product = 0
    for bit in range(32):
        product ^= other if one & _ONE >> bit else 0
        other = other >> 1 ^ (_POLYNOMIAL if other & 1 else 0)
    return product
