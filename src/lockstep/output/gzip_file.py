"""Grows a gzip file as one member, since OVITO reads only a file's first."""

import gzip
import io
import os
import struct
import zlib
from typing import BinaryIO

_HEADER = b"\x1f\x8b\x08" + bytes(6) + b"\xff"
_FLUSHED, _LAST_BLOCK = b"\0\0\xff\xff", b"\x03\0"  # Both are empty blocks.
_TRAILER = struct.Struct("<II")  # The text's checksum and length.
_END_BYTES = len(_LAST_BLOCK) + _TRAILER.size
_LEVEL = 1  # It must keep up with a run that compresses on many cores.


def extend(file: BinaryIO, part: bytes) -> bool:
    """Adds the text of whole gzip members. Returns False for any other part, and leaves it."""
    if not part:
        return False
    end = file.seek(0, os.SEEK_END)
    file.seek(max(0, end - len(_FLUSHED) - _END_BYTES))
    goes_on = (tail := file.read())[: -_TRAILER.size] == _FLUSHED + _LAST_BLOCK
    checksum, size = _TRAILER.unpack(tail[-_TRAILER.size :]) if goes_on else (0, 0)
    chunks, compressor = [], zlib.compressobj(_LEVEL, wbits=-zlib.MAX_WBITS)
    try:
        with gzip.GzipFile(fileobj=io.BytesIO(part)) as source:
            while text := source.read(1 << 20):
                checksum, size = zlib.crc32(text, checksum), size + len(text)
                chunks.append(compressor.compress(text))
    except (gzip.BadGzipFile, EOFError, zlib.error):
        return False
    if goes_on:
        file.truncate(file.seek(end - _END_BYTES))
        os.fdatasync(file.fileno())  # After a power cut, only its length shows that it is torn.
    else:
        file.write(_HEADER)
    file.writelines([*chunks, compressor.flush(zlib.Z_SYNC_FLUSH), _LAST_BLOCK])
    file.write(_TRAILER.pack(checksum, size % 2**32))
    return True
