"""Keeps a rank's compressed files readable when it is killed, and another appends to them.

gzip, bzip2 and xz all allow several complete streams in one file, so each step ends one.
Python's classes have no public call for that.
"""

import contextlib
import fcntl
import functools
import importlib
import os
import struct
import threading
import zlib
from collections.abc import Callable
from pathlib import Path
from typing import Any

_GZIP_HEADER = b"\x1f\x8b\x08" + bytes(6) + b"\xff"
_GZIP, _BZIP2, _XZ = ("gzip", "GzipFile"), ("bz2", "BZ2File"), ("lzma", "LZMAFile")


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


class _WholeStream:
    """A compressor that gives its stream in one piece, so that no other process's comes between."""

    def __init__(self, compressor: Any) -> None:
        self._compressor, self._held = compressor, bytearray()

    def compress(self, data: bytes) -> bytes:
        self._held += self._compressor.compress(data)
        return b""

    def flush(self, mode: int = zlib.Z_FINISH) -> bytes:
        return bytes(self._held + self._compressor.flush()) if mode == zlib.Z_FINISH else b""


def add_locks() -> None:
    """From now on, a thread that uses a compressed file holds its `lock_of`."""
    for module, name in (_GZIP, _BZIP2, _XZ):
        with contextlib.suppress(ImportError):
            kind = getattr(importlib.import_module(module), name)
            for method in ("write", "flush", "close"):
                setattr(kind, method, _locking(getattr(kind, method)))


def is_compressed(file: Any) -> bool:
    return _kind_of(file) in (_GZIP, _BZIP2, _XZ)


def lock_of(file: Any) -> threading.RLock:
    lock: threading.RLock = vars(file).setdefault("_lockstep_lock", threading.RLock())
    return lock


def share(file: Any) -> None:
    """For a file that other processes write to as well. Its stream must have been ended."""
    if _kind_of(file) == _GZIP and isinstance(getattr(file, "compress", None), _NextGzipStream):
        file.compress = _WholeStream(file.compress)
    elif is_compressed(file) and hasattr(file, "_stream_began_at"):
        file._compressor = _WholeStream(file._compressor)


def end_stream(file: Any, is_shared: bool) -> None:
    """Does nothing for any other kind of file. It must have been flushed."""
    if not (is_compressed(file) and file.writable() and (is_shared or _may_be_appended_to(file))):
        return
    if _kind_of(file) == _GZIP:
        _end_gzip(file)
    elif _kind_of(file) == _BZIP2:
        _end_other(file, "bz2", "BZ2Compressor")
    elif _path_of(file).suffix == ".xz":
        _end_other(file, "lzma", "LZMACompressor")


def _kind_of(file: Any) -> tuple[str, str]:
    return type(file).__module__, type(file).__name__


def _locking(method: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(method)
    def call(file: Any, *arguments: Any, **options: Any) -> Any:
        with lock_of(file):
            return method(file, *arguments, **options)

    return call


def _after(compressor: Any, fresh: Any) -> Any:
    return _WholeStream(fresh) if isinstance(compressor, _WholeStream) else fresh


def _may_be_appended_to(file: Any) -> bool:
    appends = fcntl.fcntl(file.fileno(), fcntl.F_GETFL) & os.O_APPEND
    return bool(appends) or _path_of(file).is_relative_to(Path.cwd())


def _end_gzip(file: Any) -> None:
    has_header = file.size or not isinstance(file.compress, _NextGzipStream | _WholeStream)
    if has_header:
        trailer = struct.pack("<II", file.crc, file.size % 2**32)
        file.fileobj.write(file.compress.flush() + trailer)
        file.fileobj.flush()
        file.crc, file.size, file.compress = 0, 0, _after(file.compress, _NextGzipStream())


def _end_other(file: Any, module: str, compressor: str) -> None:
    if file.tell() > getattr(file, "_stream_began_at", 0):
        file._fp.write(file._compressor.flush())
        file._fp.flush()
        file._compressor = _after(file._compressor, new(module, compressor))
    file._stream_began_at = file.tell()


def new(module: str, name: str) -> Any:
    """Not every Python is built with these modules."""
    return getattr(importlib.import_module(module), name)()


def _path_of(file: Any) -> Path:
    return Path(f"/proc/self/fd/{file.fileno()}").readlink()
