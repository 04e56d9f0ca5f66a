"""Keeps a compressed file of Python whole after each step, so that later ranks can append to it.

Its compressor is replaced by one that writes nothing between two flushes.
bzip2 and xz get a stream for each step. gzip stays one member, since OVITO reads only the first.
"""

import contextlib
import fcntl
import functools
import gzip
import importlib
import io
import os
import stat
import threading
import time
import zlib
from collections.abc import Callable
from typing import Any

from lockstep.worker.gang.files.torn import FLUSHED, LAST_BLOCK, TRAILER, end_of_growing_gzip

_GZIP, _BZIP2, _XZ = ("gzip", "GzipFile"), ("bz2", "BZ2File"), ("lzma", "LZMAFile")
_COMPRESSORS = {_BZIP2: "BZ2Compressor", _XZ: "LZMACompressor"}
_GZIP_HEADER, _XZ_FOOTER = b"\x1f\x8b\x08" + bytes(6) + b"\xff", b"YZ"
_HELD_BYTES_MAX = 16 << 20
_LOCK_S, _LOCK_AGAIN_S = 30.0, 0.002


class _Sink(io.RawIOBase):
    """Stands in for the file below a `GzipFile`, whose trailer is not wanted."""

    def __init__(self, file: Any) -> None:
        self._file = file

    def fileno(self) -> int:
        return int(self._file.fileno())

    def write(self, data: Any) -> int:
        return len(data)


class _GrowingGzip:
    """A compressor that writes at each flush: its text over the member's end, then a new end."""

    def __init__(
        self, file: Any, level: int = zlib.Z_DEFAULT_COMPRESSION, header: bytes = _GZIP_HEADER
    ) -> None:
        self._file, self._level, self._header = file, level, header
        self._text, self._deflate = bytearray(), self._new_deflate()
        self._left: tuple[int, int, int] | None = None  # The end that this has written last.
        self._may_grow = stat.S_ISREG(os.fstat(file.fileno()).st_mode)

    def compress(self, data: Any) -> bytes:
        self._text += memoryview(data)
        if len(self._text) > _HELD_BYTES_MAX:
            self.flush(zlib.Z_SYNC_FLUSH)
        return b""

    def flush(self, mode: int = zlib.Z_FINISH) -> bytes:
        if not (self._text or mode == zlib.Z_FINISH):
            return b""
        self._file.flush()
        if self._may_grow:
            with open(f"/proc/self/fd/{self._file.fileno()}", "r+b") as file:  # noqa: PTH123
                self._may_grow = _lock(file)
                if self._may_grow:
                    self._grow(file)
        if not self._may_grow:
            self._file.write(gzip.compress(self._text, mtime=0))
            self._file.flush()
        self._text.clear()
        return b""

    def _grow(self, file: Any) -> None:
        end = end_of_growing_gzip(file)
        if not self._text and file.seek(0, os.SEEK_END):
            return
        if not end or end != self._left:  # Another process has added to it.
            self._deflate = self._new_deflate()
        at, checksum, size = end or (file.seek(0, os.SEEK_END), 0, 0)
        checksum, size = zlib.crc32(self._text, checksum), (size + len(self._text)) % 2**32
        data = self._deflate.compress(self._text) + self._deflate.flush(zlib.Z_SYNC_FLUSH)
        data = (b"" if end else self._header) + data
        self._left = None
        file.seek(at)
        file.write(data + LAST_BLOCK + TRAILER.pack(checksum, size))
        file.flush()
        self._left = at + len(data), checksum, size
        self._file.seek(0, os.SEEK_END)

    def _new_deflate(self) -> Any:
        return zlib.compressobj(self._level, wbits=-zlib.MAX_WBITS)


class _WholeStreams:
    """A compressor that gives each stream in one piece, so no other process's comes between."""

    def __init__(self, new: Callable[[], Any]) -> None:
        self._new, self._held = new, bytearray()
        self._compressor: Any = None

    def compress(self, data: Any) -> bytes:
        self._compressor = self._compressor or self._new()
        self._held += self._compressor.compress(data)
        return b""

    def flush(self) -> bytes:
        stream = bytes(self._held + self._compressor.flush()) if self._compressor else b""
        self._compressor, self._held = None, bytearray()
        return stream


def take_over() -> None:
    """In a rank. Its threads take turns at a compressed file, and new gzip files grow."""
    for module, name in (_GZIP, _BZIP2, _XZ):
        with contextlib.suppress(ImportError):  # Not every Python is built with all three.
            kind = getattr(importlib.import_module(module), name)
            for method in ("write", "flush", "close"):
                setattr(kind, method, _locking(getattr(kind, method)))
    gzip_file: Any = gzip.GzipFile
    gzip_file._write_gzip_header = _growing(gzip_file._write_gzip_header)


def is_compressed(stream: Any) -> bool:
    return _kind_of(stream) in (_GZIP, _BZIP2, _XZ)


def lock_below(stream: Any) -> contextlib.AbstractContextManager[object]:
    """Keeps a thread's text in order. A buffer has its own lock, which must be taken first."""
    inner = stream.buffer if isinstance(stream, io.TextIOWrapper) else None
    return _lock_of(inner) if is_compressed(inner) else contextlib.nullcontext()


def end_stream(stream: Any) -> bool:
    """Returns False if its format allows nothing behind that."""
    if (lock := _lock_of(stream))._is_owned():
        raise RuntimeError("a signal has interrupted a write")
    with lock:
        stream.flush()
        if _kind_of(stream) == _GZIP:
            if not isinstance(stream.compress, _GrowingGzip):
                trailer = TRAILER.pack(stream.crc, stream.size % 2**32)
                stream.fileobj.write(_flushed(stream.compress) + LAST_BLOCK + trailer)
                stream.fileobj.flush()
                stream.compress = _GrowingGzip(stream.fileobj)
                stream.fileobj = _Sink(stream.fileobj)
            return True
        stream._fp.write(end := stream._compressor.flush())
        stream._fp.flush()
        if not isinstance(stream._compressor, _WholeStreams):
            module = importlib.import_module((kind := _kind_of(stream))[0])
            stream._compressor = _WholeStreams(getattr(module, _COMPRESSORS[kind]))
            stream._lockstep_goes_on = kind == _BZIP2 or end.endswith(_XZ_FOOTER)
        return bool(stream._lockstep_goes_on)


def _flushed(deflate: Any) -> bytes:
    """After a flush, zlib may give nothing for another."""
    return deflate.flush(zlib.Z_SYNC_FLUSH) or b"\0" + FLUSHED


def _growing(write_header: Callable[[Any, int], None]) -> Callable[[Any, int], None]:
    def call(stream: Any, level: int) -> None:
        file = stream.fileobj
        if _kind_of(stream) != _GZIP or not (stream.myfileobj or _goes_on(file)):
            return write_header(stream, level)
        stream.fileobj = header = io.BytesIO()
        write_header(stream, level)
        stream.compress, stream.fileobj = _GrowingGzip(file, level, header.getvalue()), _Sink(file)
        return None

    return call


def _goes_on(file: Any) -> bool:
    """Whether it appends to a member that has grown. In other files, each member is the user's."""
    if isinstance(file, io.BufferedWriter | io.FileIO) and "a" in getattr(file, "mode", ""):
        with contextlib.suppress(OSError), open(f"/proc/self/fd/{file.fileno()}", "rb") as same:  # noqa: PTH123
            return bool(end_of_growing_gzip(same))
    return False


def _lock(file: Any) -> bool:
    """Ranks may share a file. It must not wait for ever, since the program may hold a lock too."""
    until = time.monotonic() + _LOCK_S
    while time.monotonic() < until:
        try:
            fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except (BlockingIOError, PermissionError):
            time.sleep(_LOCK_AGAIN_S)
            continue
        except OSError:  # The file system has no locks.
            pass
        return True
    return False


def _kind_of(stream: Any) -> tuple[str, str]:
    return type(stream).__module__, type(stream).__name__


def _lock_of(stream: Any) -> Any:
    return vars(stream).setdefault("_lockstep_lock", threading.RLock())


def _locking(method: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(method)
    def call(stream: Any, *arguments: Any, **options: Any) -> Any:
        with _lock_of(stream):
            return method(stream, *arguments, **options)

    return call
