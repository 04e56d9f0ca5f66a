"""Completes a file whose writer was killed, so that the next one can append.

The preloaded library runs it as a script, before a launch's ranks first add to such a file.
So it imports nothing of Lockstep.
"""

import contextlib
import fcntl
import functools
import importlib
import os
import re
import shutil
import struct
import sys
import tempfile
import zipfile
import zlib
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any, BinaryIO

VARIABLE = "LOCKSTEP_MEND"
FLUSHED, LAST_BLOCK = b"\0\0\xff\xff", b"\3\0"  # Empty blocks of deflate.
TRAILER = struct.Struct("<II")  # Of a gzip member: its text's checksum and length.
END_BYTES = len(LAST_BLOCK) + TRAILER.size

_CHUNK_BYTES = 1 << 16
_GZIP, _BZIP2, _XZ = b"\x1f\x8b\x08", b"BZh", b"\xfd7zXZ\0"
_ZSTD, _LZ4 = b"\x28\xb5\x2f\xfd", b"\x04\x22\x4d\x18"
_SKIPPABLE = [bytes([first]) + b"\x2a\x4d\x18" for first in range(0x50, 0x60)]
_ENTRY, _ENTRY_MARK = struct.Struct("<4s5H3I2H"), b"PK\3\4"
_SIZES_FOLLOW, _UTF_8, _ZIP64 = 1 << 3, 1 << 11, 0xFFFFFFFF
_ZIP64_MARK = b"\1\0\x10\0"


def variable() -> dict[str, str]:
    """For the processes of a rank: see `mending.c`."""
    starts = " ".join(start[:2].hex() for start in MENDERS)
    libraries = f"LD_LIBRARY_PATH={os.environ.get('LD_LIBRARY_PATH', '')}"
    return {VARIABLE: f"{starts}\n{sys.executable}\n{__file__}\n{libraries}"}


def mend(path: Path, keeps_rest: bool = False) -> None:
    """With `keeps_rest`, all bytes from the first tear on go to a hidden file beside it."""
    with path.open("r+b") as file, contextlib.ExitStack() as stack:
        with contextlib.suppress(OSError):  # Another host may be at it, or be adding to it.
            fcntl.lockf(file, fcntl.LOCK_EX)
        start = file.read(8)
        find = next((MENDERS[each] for each in MENDERS if start.startswith(each)), None)
        file.seek(0)
        if not (find and (mending := find(file))):
            return
        whole_bytes, finish = mending
        if keeps_rest and file.seek(0, os.SEEK_END) > whole_bytes:
            name = (real := path.resolve()).with_name(f".{real.name[:100]}.torn-at-{whole_bytes}")
            rest: BinaryIO = stack.enter_context(name.open("a+b"))
        else:
            rest = stack.enter_context(tempfile.TemporaryFile())
        origin = rest.tell() - file.seek(whole_bytes)
        shutil.copyfileobj(file, rest)
        rest.flush()
        os.fsync(rest.fileno())
        file.truncate(file.seek(whole_bytes))
        finish(lambda span: _chunks(rest, origin + span.start, origin + span.stop))


def end_of_growing_gzip(file: BinaryIO) -> tuple[int, int, int] | None:
    """If its last member ends right after a flush: where, and the two numbers of its trailer."""
    size = file.seek(0, os.SEEK_END)
    file.seek(max(0, size - len(FLUSHED) - END_BYTES))
    if (tail := file.read())[: -TRAILER.size] != FLUSHED + LAST_BLOCK:
        return None
    checksum, length = TRAILER.unpack(tail[-TRAILER.size :])
    return size - END_BYTES, checksum, length


_Read = Callable[[range], Iterator[bytes]]
"""Gives bytes that have been cut off, by their former places."""
_Mending = tuple[int, Callable[[_Read], object]] | None
"""For a torn file: how many of its bytes stay, and what writes its end behind those."""


@dataclass
class _Streams:
    """A format whose streams may follow each other. Nothing behind a torn one could be read."""

    starts: tuple[bytes, ...]
    end_of: Callable[[BinaryIO, range], int]
    """Of the stream that begins a span. It raises `EOFError` if that ends first."""
    salvage: Callable[[BinaryIO, range], tuple[int, bytes]] = lambda _, span: (span.start, b"")
    """Of a torn stream: up to where it stays, and its new end."""

    def __call__(self, file: BinaryIO) -> _Mending:
        """Whole streams behind a tear stay too, so it does not matter who has added them."""
        size, at, begin = file.seek(0, os.SEEK_END), 0, 0
        kept: list[tuple[range, bytes]] = []  # What precedes each tear, and gets that end.
        while at < size:
            if end := self.whole_until(file, at, size):
                at = end
                continue
            if not (span := self._torn_from(file, at, size)):  # It is not what its start says.
                return None
            stop, last = self.salvage(file, span)
            kept.append((range(begin, stop), last))
            at = begin = span.stop
        kept.append((range(begin, size), b""))

        def finish(read: _Read) -> None:
            file.write(kept[0][1])
            for span, last in kept[1:]:
                file.writelines(read(span))
                file.write(last)

        return (kept[0][0].stop, finish) if len(kept) > 1 else None

    def whole_until(self, file: BinaryIO, at: int, size: int) -> int | None:
        """One that lies within another's data is not followed by a stream, or a stub of one."""
        try:
            file.seek(end := self.end_of(file, range(at, size)))
        except Exception:
            return None
        after = file.read(16)
        starts = (each[:stub] + each for each in self.starts for stub in range(len(each)))
        return end if any(s.startswith(after) or after.startswith(s) for s in starts) else None

    def _torn_from(self, file: BinaryIO, at: int, size: int) -> range:
        """Up to the next stream, which may be torn too."""
        later = functools.partial(_places_of, self.starts[0], file, at + 1)
        stop = next((n for n in later(size) if self.whole_until(file, n, size)), size)
        while stop > at and not self._is_cut_short(file, range(at, stop)):
            stop = next((n for n in later(stop) if self._is_cut_short(file, range(n, stop))), at)
        return range(at, stop)

    def _is_cut_short(self, file: BinaryIO, span: range) -> bool:
        try:
            self.end_of(file, span)
        except Exception as error:
            return isinstance(error, EOFError)
        return False


def _chunks(file: BinaryIO, start: int, stop: int) -> Iterator[bytes]:
    for at in range(start, stop, _CHUNK_BYTES):
        yield os.pread(file.fileno(), min(_CHUNK_BYTES, stop - at), at)


def _places_of(mark: bytes, file: BinaryIO, start: int, stop: int) -> Iterator[int]:
    for at in range(start, stop, _CHUNK_BYTES):
        chunk = os.pread(file.fileno(), min(_CHUNK_BYTES + len(mark) - 1, stop - at), at)
        yield from (at + found.start() for found in re.finditer(re.escape(mark), chunk))


def _end_of_stream(new_reader: Callable[[], Any], file: BinaryIO, span: range) -> int:
    reader, at = new_reader(), span.start
    for chunk in _chunks(file, span.start, span.stop):
        reader.decompress(chunk)
        at += len(chunk)
        if reader.eof:
            return at - len(reader.unused_data)
    raise EOFError


def _read_by(module: str, name: str) -> Callable[[BinaryIO, range], int]:
    """Not every Python is built with these modules."""
    return functools.partial(
        _end_of_stream, lambda: getattr(importlib.import_module(module), name)()
    )


def _gzip_reader() -> Any:
    return zlib.decompressobj(16 + zlib.MAX_WBITS)


def _whole_members(file: BinaryIO) -> _Mending:
    """A single member that has grown need not be expanded."""
    members = _Streams((_GZIP,), functools.partial(_end_of_stream, _gzip_reader), _to_last_flush)
    if growing := end_of_growing_gzip(file):
        size = growing[0] + END_BYTES
        later = _places_of(_GZIP, file, 1, size)
        if not any(members.whole_until(file, at, size) for at in later):
            return None
    return members(file)


def _to_last_flush(file: BinaryIO, span: range) -> tuple[int, bytes]:
    """A member that was flushed may hold saved steps, so it gets an end there."""
    reader, crc, size, rest = _gzip_reader(), 0, 0, b""
    at = whole_bytes = span.start
    last_end = b""
    for chunk in _chunks(file, span.start, span.stop):
        *flushed, tail = (rest + chunk).split(FLUSHED)
        for part in (*(each + FLUSHED for each in flushed), tail[:-3]):
            data = reader.decompress(part)
            at, crc, size = at + len(part), zlib.crc32(data, crc), size + len(data)
            end = LAST_BLOCK + TRAILER.pack(crc, size % 2**32)
            if part.endswith(FLUSHED) and _is_ended_by(reader.copy(), end):
                whole_bytes, last_end = at, end
        rest = tail[-3:]
    return whole_bytes, last_end


def _end_of_frame(file: BinaryIO, span: range) -> int:
    """No checksum is checked, so the lengths of a torn frame may lead to a later one's end."""
    end, ends_in_data = _walk_frame(file, span)
    mark = os.pread(file.fileno(), len(_ZSTD), span.start)
    for at in () if ends_in_data else _places_of(mark, file, span.start + 1, end):
        with contextlib.suppress(EOFError):
            if _walk_frame(file, range(at, end))[0] == end:
                raise ValueError("this is another frame's end")
    return end


def _walk_frame(file: BinaryIO, span: range) -> tuple[int, bool]:
    """Of Zstandard or LZ4: its end, and whether its last bytes are the user's own."""

    def number(nbytes: int, after: int = 0) -> int:
        if file.seek(after, os.SEEK_CUR) + nbytes > span.stop:
            raise EOFError
        return int.from_bytes(file.read(nbytes), "little")

    file.seek(span.start)
    start = number(4).to_bytes(4, "little")
    if start == _ZSTD:
        is_single, block = (flags := number(1)) >> 5 & 1, 0
        sizes = (is_single, 2, 4, 8)[flags >> 6] + (0, 1, 2, 4)[flags & 3]
        number(0, after=sizes + 1 - is_single)
        while not block & 1:
            repeats_one_byte = (block := number(3)) >> 1 & 3 == 1
            number(0, after=1 if repeats_one_byte else block >> 3)
        number(0, after=flags & 4)
        return file.tell(), not (flags & 4 or block & 6)
    if start == _LZ4:
        number(0, after=2 + ((flags := number(1)) & 8) + 4 * (flags & 1))
        while block := number(4):
            number(0, after=(block & 0x7FFFFFFF) + (flags >> 2 & 4))
        number(0, after=flags & 4)
        return file.tell(), False
    if start in _SKIPPABLE:
        number(0, after=number(4))
        return file.tell(), True
    raise ValueError("no frame begins here")


def _is_ended_by(reader: Any, data: bytes) -> bool:
    try:
        reader.decompress(data)
    except zlib.error:
        return False
    return bool(reader.eof)


def _whole_entries(file: BinaryIO) -> _Mending:
    """A zip archive's directory is written last, and without that it counts as empty."""
    with contextlib.suppress(Exception), zipfile.ZipFile(file) as archive:
        if any(not each.header_offset for each in archive.filelist):  # Or it is a nested one's.
            return None
    file.seek(0)
    entries, end, size = [], 0, os.fstat(file.fileno()).st_size
    while len(head := file.read(_ENTRY.size)) == _ENTRY.size and head.startswith(_ENTRY_MARK):
        _, version, flags, method, time, day, crc, *sizes, name_bytes, more = _ENTRY.unpack(head)
        if flags & _SIZES_FOLLOW:
            return None
        name, extra = file.read(name_bytes), file.read(more)
        if len(name + extra) < name_bytes + more:
            break
        date = (1980 + (day >> 9), day >> 5 & 15, day & 31)
        entry = zipfile.ZipInfo(
            name.decode("utf-8" if flags & _UTF_8 else "cp437"),
            (*date, time >> 11, time >> 5 & 63, 2 * (time & 31)),
        )
        if _ZIP64 in sizes:
            if len(field := extra.partition(_ZIP64_MARK)[2]) < 16:
                return None
            sizes = [*reversed(struct.unpack_from("<2Q", field))]
        entry.extract_version, entry.flag_bits, entry.compress_type = version, flags, method
        entry.header_offset, entry.CRC, (entry.compress_size, entry.file_size) = end, crc, sizes
        if (after := file.tell() + entry.compress_size) > size:
            break
        file.seek(after)
        if not entry.compress_size and file.read(2) not in (b"PK", b""):  # It was being written.
            break
        entries.append(entry)
        end = file.seek(after)

    def write_directory(_: _Read) -> None:
        with zipfile.ZipFile(file, "w") as archive:
            archive.filelist = entries

    return (end, write_directory) if entries else None


MENDERS: dict[bytes, Callable[[BinaryIO], _Mending]] = {
    _GZIP: _whole_members,
    _BZIP2: _Streams((_BZIP2,), _read_by("bz2", "BZ2Decompressor")),
    _XZ: _Streams((_XZ,), _read_by("lzma", "LZMADecompressor")),
    _ZSTD: _Streams((_ZSTD, *_SKIPPABLE), _end_of_frame),
    _LZ4: _Streams((_LZ4, *_SKIPPABLE), _end_of_frame),
    _ENTRY_MARK: _whole_entries,
}
"""By how a file begins."""

if __name__ == "__main__":
    mend(Path("/proc/self/fd/0"), keeps_rest=True)
