"""Keeps a rank's compressed files readable when it is killed, and another appends to them.

gzip, bzip2 and xz all allow several complete streams in one file, so each step ends one.
Python's classes have no public call for that.
"""

import fcntl
import importlib
import os
import struct
import zlib
from collections.abc import Callable
from pathlib import Path
from typing import Any

_GZIP_HEADER = b"\x1f\x8b\x08" + bytes(6) + b"\xff"
_CHUNK_BYTES = 1 << 16
_GZIP, _BZIP2, _XZ = ("gzip", "GzipFile"), ("bz2", "BZ2File"), ("lzma", "LZMAFile")
_READERS: dict[str, Callable[[], Any]] = {
    ".gz": lambda: zlib.decompressobj(16 + zlib.MAX_WBITS),
    ".bz2": lambda: _new("bz2", "BZ2Decompressor"),
    ".xz": lambda: _new("lzma", "LZMADecompressor"),
}


class _NextGzipStream:
    """A compressor that writes its header only once it has something to follow it."""

    def __init__(self) -> None:
        self._header, self._deflate = _GZIP_HEADER, zlib.compressobj(wbits=-zlib.MAX_WBITS)

    def compress(self, data: bytes) -> bytes:
        header, self._header = self._header, b""
        return header + self._deflate.compress(data)

    def flush(self, mode: int = zlib.Z_FINISH) -> bytes:
        if self._header and mode != zlib.Z_FINISH:
            return b""
        return self.compress(b"") + self._deflate.flush(mode)


def end_stream(file: Any) -> None:
    """Does nothing for any other kind of file. It must have been flushed."""
    kind = type(file).__module__, type(file).__name__
    if kind not in (_GZIP, _BZIP2, _XZ) or not (file.writable() and _may_be_appended_to(file)):
        return
    if kind == _GZIP:
        _end_gzip(file)
    elif kind == _BZIP2:
        _end_other(file, "bz2", "BZ2Compressor")
    elif _path_of(file).suffix == ".xz":
        _end_other(file, "lzma", "LZMACompressor")


def drop_torn_stream(path: Path) -> None:
    """That of a step whose rank was killed. Nothing behind it could be read."""
    if (new_reader := _READERS.get(path.suffix)) is None:
        return
    reader, whole_bytes = new_reader(), 0
    with path.open("rb") as file:
        while chunk := file.read(_CHUNK_BYTES):
            try:
                reader.decompress(chunk)
            except Exception:  # The file is not what its name says.
                return
            if reader.eof:
                whole_bytes = file.seek(-len(reader.unused_data), os.SEEK_CUR)
                reader = new_reader()
    os.truncate(path, whole_bytes)


def _may_be_appended_to(file: Any) -> bool:
    appends = fcntl.fcntl(file.fileno(), fcntl.F_GETFL) & os.O_APPEND
    return bool(appends) or _path_of(file).is_relative_to(Path.cwd())


def _end_gzip(file: Any) -> None:
    has_header = file.size or not isinstance(file.compress, _NextGzipStream)
    if has_header:
        trailer = struct.pack("<II", file.crc, file.size % 2**32)
        file.fileobj.write(file.compress.flush() + trailer)
        file.fileobj.flush()
        file.crc, file.size, file.compress = 0, 0, _NextGzipStream()


def _end_other(file: Any, module: str, compressor: str) -> None:
    if file.tell() > getattr(file, "_stream_began_at", 0):
        file._fp.write(file._compressor.flush())
        file._fp.flush()
        file._compressor, file._stream_began_at = _new(module, compressor), file.tell()


def _new(module: str, name: str) -> Any:
    """Not every Python is built with these modules."""
    return getattr(importlib.import_module(module), name)()


def _path_of(file: Any) -> Path:
    return Path(f"/proc/self/fd/{file.fileno()}").readlink()
