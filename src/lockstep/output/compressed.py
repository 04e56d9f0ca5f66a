"""Grows a .gz or .zst file as a single stream, since OVITO reads only a file's first.

A *stream* is a gzip member or a Zstandard frame. The file's own ends in an empty last block, which
the text of each further part replaces. See journal/whole-files.md.
"""

import functools
import itertools
import os
import struct
import sys
import zlib
from collections.abc import Callable, Iterable, Iterator
from pathlib import PurePath
from typing import Any, BinaryIO, NamedTuple

if sys.version_info >= (3, 14):
    from compression import zstd
else:
    from backports import zstd

_CHUNK_BYTES = 1 << 20

_GZIP_TRAILER = struct.Struct("<II")  # The text's checksum and length.
_GZIP_LEVEL = 1  # It must keep up with a run that compresses on many cores.
_ZSTD_WINDOW_LOG = 21


class Unmergeable(Exception):
    """The parts are not what the file's name says, or the file cannot take them where it ends."""


def _write_gzip(file: BinaryIO, texts: Iterator[bytes], trailer: bytes) -> bytes:
    checksum, size = _GZIP_TRAILER.unpack(trailer)
    compressor = zlib.compressobj(_GZIP_LEVEL, wbits=-zlib.MAX_WBITS)
    for text in texts:
        checksum, size = zlib.crc32(text, checksum), size + len(text)
        file.write(compressor.compress(text))
    file.write(compressor.flush(zlib.Z_SYNC_FLUSH))
    return _GZIP_TRAILER.pack(checksum, size % 2**32)


def _write_zstd(file: BinaryIO, texts: Iterator[bytes], trailer: bytes) -> bytes:
    """A frame's first blocks assume a fresh decoder. Those of a worker's later jobs do not."""
    option = zstd.CompressionParameter
    no_overlap = {option.nb_workers: 1, option.overlap_log: 1}
    compressor = zstd.ZstdCompressor(options=no_overlap | {option.window_log: _ZSTD_WINDOW_LOG})
    compressor.compress(b"the first job, which is dropped", compressor.FLUSH_BLOCK)
    file.writelines(map(compressor.compress, texts))
    file.write(compressor.flush(compressor.FLUSH_BLOCK))
    return trailer


class _Format(NamedTuple):
    magic: bytes
    header: bytes  # What follows that in the file's own stream.
    last_block: bytes
    trailer: bytes  # Of an empty stream.
    decoder: Callable[[], Any]
    write: Callable[[BinaryIO, Iterator[bytes], bytes], bytes]  # Blocks. It updates the trailer.


_FORMATS = {
    ".gz": _Format(
        magic=b"\x1f\x8b\x08",
        header=bytes(6) + b"\xff",
        last_block=b"\x03\0",
        trailer=_GZIP_TRAILER.pack(0, 0),
        decoder=functools.partial(zlib.decompressobj, 16 + zlib.MAX_WBITS),
        write=_write_gzip,
    ),
    ".zst": _Format(
        magic=b"\x28\xb5\x2f\xfd",
        header=bytes([0, (_ZSTD_WINDOW_LOG - 10) << 3]),
        last_block=b"\x01\0\0",
        trailer=b"",
        decoder=zstd.ZstdDecompressor,
        write=_write_zstd,
    ),
}


class Merger:
    """For one file. A stream may be cut between two parts, so it keeps its place in that."""

    def __init__(self, layout: _Format) -> None:
        self._format = layout
        self._decoder: Any = None
        self._start = b""  # Of the stream that is being decoded.
        self._streams = 0

    @classmethod
    def of(cls, path: str, file: BinaryIO) -> "Merger | None":
        """None unless the file is compressed, by its name and by what it has so far."""
        layout = _FORMATS.get(PurePath(path).suffix)
        file.seek(0)
        is_compressed = layout and layout.magic.startswith(file.read(len(layout.magic)))
        return cls(layout) if layout and is_compressed else None

    @property
    def is_within_a_stream(self) -> bool:
        return self._decoder is not None

    def extend(self, file: BinaryIO, part: Iterable[bytes]) -> None:
        """After an error, the file is as it was, and this merger is of no more use."""
        texts = self._texts(part)
        if (first := next(texts, None)) is None:
            return
        trailer, length = self._open(file), file.tell()
        try:
            trailer = self._format.write(file, itertools.chain([first], texts), trailer)
        except BaseException:
            file.truncate(file.seek(length))
            raise
        finally:
            file.write(self._format.last_block + trailer)

    def has_several_streams(self, file: BinaryIO) -> bool:
        file.seek(0)
        return any(self._streams > 1 for _ in self._texts(chunks_of(file)))

    def _open(self, file: BinaryIO) -> bytes:
        """Takes the end off the file's stream. Returns the trailer that it had."""
        layout, length = self._format, file.seek(0, os.SEEK_END)
        start, end = layout.magic + layout.header, len(layout.last_block + layout.trailer)
        if not length:
            file.write(start)
            return layout.trailer
        file.seek(0)
        is_ours = file.read(len(start)) == start and length >= len(start) + end
        file.seek(max(0, length - end))
        if not (is_ours and (tail := file.read()).startswith(layout.last_block)):
            raise Unmergeable
        file.truncate(file.seek(length - end))
        os.fdatasync(file.fileno())  # After a power cut, only its length shows that it is torn.
        return tail.removeprefix(layout.last_block)

    def _texts(self, chunks: Iterable[bytes]) -> Iterator[bytes]:
        magic = self._format.magic
        for data in chunks:
            text = b""
            while data or (text and self._decoder):  # The decoder may hold more.
                if self._decoder is None:
                    self._decoder, self._start = self._format.decoder(), b""
                    self._streams += 1
                self._start += data[: len(magic) - len(self._start)]
                if not magic.startswith(self._start):
                    raise Unmergeable
                try:
                    text = self._decoder.decompress(data, _CHUNK_BYTES)
                except (zlib.error, zstd.ZstdError) as error:
                    raise Unmergeable from error
                data = getattr(self._decoder, "unconsumed_tail", b"")  # Only zlib hands it back.
                if self._decoder.eof:
                    data, self._decoder = self._decoder.unused_data, None
                yield text


def is_named(path: str) -> bool:
    """Like a compressed file."""
    return PurePath(path).suffix in _FORMATS


def text_of(path: str, chunks: Iterable[bytes], must_end: bool) -> Iterator[bytes]:
    """Raises `Unmergeable` unless the chunks are compressed as the path says."""
    if not is_named(path):
        raise Unmergeable
    yield from (reader := Merger(_FORMATS[PurePath(path).suffix]))._texts(chunks)
    if must_end and reader.is_within_a_stream:
        raise Unmergeable


def chunks_of(file: BinaryIO, cut: int = 0) -> Iterator[bytes]:
    """The rest of a file, without so many bytes at its end."""
    left = os.fstat(file.fileno()).st_size - file.tell() - cut
    while left > 0 and (data := file.read(min(left, _CHUNK_BYTES))):
        left -= len(data)
        yield data
