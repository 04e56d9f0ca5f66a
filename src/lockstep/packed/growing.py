"""Makes a gzip file of Python one member that is whole after each flush, whoever adds to it."""

import contextlib
import fcntl
import gzip
import io
import os
import stat
import time
import zlib
from collections.abc import Callable
from typing import Any

from lockstep.packed.torn import LAST_BLOCK, TRAILER, end_of_growing_gzip

_GZIP_HEADER = b"\x1f\x8b\x08" + bytes(6) + b"\xff"
_HELD_BYTES_MAX = 16 << 20
_LOCK_S, _LOCK_AGAIN_S = 30.0, 0.002
_GzipFile: Any = gzip.GzipFile
_write_plain_header = _GzipFile._write_gzip_header


class Sink(io.RawIOBase):
    """Stands in for the file below a `GzipFile`, whose trailer is not wanted."""

    def __init__(self, file: Any) -> None:
        self._file = file

    def fileno(self) -> int:
        return int(self._file.fileno())

    def write(self, data: Any) -> int:
        return len(data)


class GrowingGzip:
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


def take_over() -> Callable[[], None]:
    """New gzip files grow, until the result is called."""
    before, _GzipFile._write_gzip_header = _GzipFile._write_gzip_header, _write_header
    return lambda: setattr(_GzipFile, "_write_gzip_header", before)


def _write_header(stream: Any, level: int) -> None:
    file = stream.fileobj
    if type(stream) is not _GzipFile or not (stream.myfileobj or _goes_on(file)):
        _write_plain_header(stream, level)
        return
    stream.fileobj = header = io.BytesIO()
    _write_plain_header(stream, level)
    stream.compress, stream.fileobj = GrowingGzip(file, level, header.getvalue()), Sink(file)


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
