"""Completes a file whose writer was killed, so that the next one can append.

The preloaded library runs it as a script, before a launch first adds to such a file.
So it imports nothing of Lockstep.
"""

import contextlib
import fcntl
import functools
import importlib
import os
import shutil
import struct
import sys
import zipfile
import zlib
from collections.abc import Callable
from pathlib import Path
from typing import Any, BinaryIO

VARIABLE = "LOCKSTEP_MEND"
FLUSHED, LAST_BLOCK = b"\0\0\xff\xff", b"\3\0"  # Empty blocks of deflate.
TRAILER = struct.Struct("<II")  # Of a gzip member: its text's checksum and length.
END_BYTES = len(LAST_BLOCK) + TRAILER.size

_CHUNK_BYTES = 1 << 16
_ZSTD, _LZ4, _SKIPPABLE = b"\x28\xb5\x2f\xfd", b"\x04\x22\x4d\x18", b"\x2a\x4d\x18"
_ENTRY, _ENTRY_MARK = struct.Struct("<4s5H3I2H"), b"PK\3\4"
_SIZES_FOLLOW, _UTF_8, _ZIP64 = 1 << 3, 1 << 11, 0xFFFFFFFF
_ZIP64_MARK = b"\1\0\x10\0"


def variable() -> dict[str, str]:
    """For the processes of a rank: see `open_files.c`."""
    starts = " ".join(start[:2].hex() for start in MENDERS)
    return {VARIABLE: f"{starts}\n{sys.executable}\n{__file__}"}


def mend(path: Path, keeps_rest: bool = False) -> None:
    """With `keeps_rest`, the bytes that it cuts off go to a hidden file beside it."""
    with path.open("r+b") as file:
        with contextlib.suppress(OSError):  # Another host may be at it, or be adding to it.
            fcntl.lockf(file, fcntl.LOCK_EX)
        start = file.read(8)
        find = next((MENDERS[each] for each in MENDERS if start.startswith(each)), None)
        file.seek(0)
        if not (find and (mending := find(file))):
            return
        whole_bytes, finish = mending
        if keeps_rest and file.seek(0, os.SEEK_END) > file.seek(whole_bytes):
            rest = (real := path.resolve()).with_name(f".{real.name[:100]}.torn-at-{whole_bytes}")
            with rest.open("ab") as copy:
                shutil.copyfileobj(file, copy)
        file.truncate(file.seek(whole_bytes))
        finish()


def end_of_growing_gzip(file: BinaryIO) -> tuple[int, int, int] | None:
    """If its last member ends right after a flush: where, and the two numbers of its trailer."""
    size = file.seek(0, os.SEEK_END)
    file.seek(max(0, size - len(FLUSHED) - END_BYTES))
    if (tail := file.read())[: -TRAILER.size] != FLUSHED + LAST_BLOCK:
        return None
    checksum, length = TRAILER.unpack(tail[-TRAILER.size :])
    return size - END_BYTES, checksum, length


_Mending = tuple[int, Callable[[], object]] | None
"""For a torn file: how many of its bytes stay, and what writes its end behind those."""


def _whole_streams(new_reader: Callable[[], Any], file: BinaryIO) -> _Mending:
    """Nothing behind a stream without an end could be read."""
    reader, whole_bytes = new_reader(), 0
    while chunk := file.read(_CHUNK_BYTES):
        try:
            reader.decompress(chunk)
        except Exception:  # The file is not what its start says.
            return None
        if reader.eof:
            whole_bytes = file.seek(-len(reader.unused_data), os.SEEK_CUR)
            reader = new_reader()
    return (whole_bytes, file.flush) if whole_bytes < file.tell() else None


def _reader(module: str, name: str) -> Callable[[], Any]:
    """Not every Python is built with these modules."""
    return lambda: getattr(importlib.import_module(module), name)()


def _gzip_reader() -> Any:
    return zlib.decompressobj(16 + zlib.MAX_WBITS)


def _gzip_to_last_flush(file: BinaryIO) -> _Mending:
    """A member that was flushed may hold saved steps, so it gets an end there."""
    if end_of_growing_gzip(file):
        return None
    file.seek(0)
    if not (members := _whole_streams(_gzip_reader, file)):
        return None
    reader, crc, size, rest = _gzip_reader(), 0, 0, b""
    at = whole_bytes = file.seek(members[0])
    last_end = b""
    while chunk := file.read(_CHUNK_BYTES):
        *flushed, tail = (rest + chunk).split(FLUSHED)
        for part in (*(each + FLUSHED for each in flushed), tail[:-3]):
            data = reader.decompress(part)
            at, crc, size = at + len(part), zlib.crc32(data, crc), size + len(data)
            end = LAST_BLOCK + TRAILER.pack(crc, size % 2**32)
            if part.endswith(FLUSHED) and _is_ended_by(reader.copy(), end):
                whole_bytes, last_end = at, end
        rest = tail[-3:]
    return whole_bytes, lambda: file.write(last_end)


def _whole_frames(file: BinaryIO) -> _Mending:
    """Of Zstandard and LZ4, whose blocks give their lengths."""
    size, whole_bytes = os.fstat(file.fileno()).st_size, 0

    def number(nbytes: int, after: int = 0) -> int:
        if file.seek(after, os.SEEK_CUR) + nbytes > size:
            raise EOFError
        return int.from_bytes(file.read(nbytes), "little")

    with contextlib.suppress(EOFError):
        while whole_bytes < size:
            start = number(4).to_bytes(4, "little")
            if start == _ZSTD:
                is_single, block = (flags := number(1)) >> 5 & 1, 0
                sizes = (is_single, 2, 4, 8)[flags >> 6] + (0, 1, 2, 4)[flags & 3]
                number(0, after=sizes + 1 - is_single)
                while not block & 1:
                    repeats_one_byte = (block := number(3)) >> 1 & 3 == 1
                    number(0, after=1 if repeats_one_byte else block >> 3)
                number(0, after=flags & 4)
            elif start == _LZ4:
                number(0, after=2 + ((flags := number(1)) & 8) + 4 * (flags & 1))
                while block := number(4):
                    number(0, after=(block & 0x7FFFFFFF) + (flags >> 2 & 4))
                number(0, after=flags & 4)
            elif start.endswith(_SKIPPABLE):
                number(0, after=number(4))
            else:
                return None
            whole_bytes = file.tell()
        return None
    return whole_bytes, file.flush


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

    def write_directory() -> None:
        with zipfile.ZipFile(file, "w") as archive:
            archive.filelist = entries

    return (end, write_directory) if entries else None


MENDERS: dict[bytes, Callable[[BinaryIO], _Mending]] = {
    b"\x1f\x8b\x08": _gzip_to_last_flush,
    b"BZh": functools.partial(_whole_streams, _reader("bz2", "BZ2Decompressor")),
    b"\xfd7zXZ\0": functools.partial(_whole_streams, _reader("lzma", "LZMADecompressor")),
    _ZSTD: _whole_frames,
    _LZ4: _whole_frames,
    _ENTRY_MARK: _whole_entries,
}
"""By how a file begins."""

if __name__ == "__main__":
    os.environ.pop(VARIABLE, None)
    mend(Path("/proc/self/fd/0"), keeps_rest=True)
