"""Keeps a compressed file of Python whole after each step, so that later ranks can append to it.

Its compressor is replaced by one that writes nothing between two flushes.
bzip2 and xz get a stream for each step. gzip stays one member, since OVITO reads only the first.
"""

import contextlib
import functools
import importlib
import io
import sys
import threading
import time
import traceback
import zlib
from collections.abc import Callable
from types import FrameType
from typing import Any

from lockstep.packed import growing
from lockstep.packed.growing import GrowingGzip, Sink
from lockstep.packed.torn import FLUSHED, LAST_BLOCK, TRAILER

_GZIP, _BZIP2, _XZ = ("gzip", "GzipFile"), ("bz2", "BZ2File"), ("lzma", "LZMAFile")
_COMPRESSORS = {_BZIP2: "BZ2Compressor", _XZ: "LZMACompressor"}
_XZ_FOOTER = b"YZ"
_NAP_S = 0.0005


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
    growing.take_over()


def is_compressed(stream: Any) -> bool:
    return _kind_of(stream) in (_GZIP, _BZIP2, _XZ)


def flush_above(stream: Any) -> None:
    """Keeps a thread's text in order. A buffer has its own lock, which must be taken first."""
    inner = stream.buffer if isinstance(stream, io.TextIOWrapper) else None
    if not is_compressed(inner):
        stream.flush()
        return
    with (lock := _lock_of(inner)):
        stream.flush()
        late = _calls_on(inner)  # Such a thread has taken the wrapper's text along.
    while late and not lock._is_owned():
        time.sleep(_NAP_S)
        late &= _calls_on(inner)


def end_stream(stream: Any) -> bool:
    """Returns False if its format allows nothing behind that."""
    if (lock := _lock_of(stream))._is_owned():
        raise RuntimeError("a signal has interrupted a write")
    with lock:
        stream.flush()
        if _kind_of(stream) == _GZIP:
            if not isinstance(stream.compress, GrowingGzip):
                trailer = TRAILER.pack(stream.crc, stream.size % 2**32)
                stream.fileobj.write(_flushed(stream.compress) + LAST_BLOCK + trailer)
                stream.fileobj.flush()
                stream.compress = GrowingGzip(stream.fileobj)
                stream.fileobj = Sink(stream.fileobj)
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


def _kind_of(stream: Any) -> tuple[str, str]:
    return type(stream).__module__, type(stream).__name__


def _lock_of(stream: Any) -> Any:
    return vars(stream).setdefault("_lockstep_lock", threading.RLock())


def _calls_on(stream: Any) -> set[FrameType]:
    """Those that other threads have begun, with or without the lock."""
    tops = sys._current_frames()
    del tops[threading.get_ident()]
    frames = (frame for top in tops.values() for frame, _ in traceback.walk_stack(top))
    calls = (each for each in frames if each.f_code in _locking.__code__.co_consts)
    return {each for each in calls if each.f_locals["stream"] is stream}


def _locking(method: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(method)
    def call(stream: Any, *arguments: Any, **options: Any) -> Any:
        with _lock_of(stream):
            return method(stream, *arguments, **options)

    return call
