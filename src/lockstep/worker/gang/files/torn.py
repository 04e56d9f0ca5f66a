"""Completes a file whose rank was killed before it closed it, so that the next can append."""

import contextlib
import os
import struct
import zipfile
import zlib
from collections.abc import Callable
from pathlib import Path
from typing import Any, BinaryIO

from lockstep.worker.gang.files.compressed import new

_CHUNK_BYTES = 1 << 16
_READERS: dict[str, Callable[[], Any]] = {
    ".gz": lambda: zlib.decompressobj(16 + zlib.MAX_WBITS),
    ".bz2": lambda: new("bz2", "BZ2Decompressor"),
    ".xz": lambda: new("lzma", "LZMADecompressor"),
}
_FLUSHED, _LAST_BLOCK = b"\0\0\xff\xff", b"\3\0"  # Empty blocks of deflate.
_ENTRY, _ENTRY_MARK = struct.Struct("<4s5H3I2H"), b"PK\3\4"
_SIZES_FOLLOW, _UTF_8, _ZIP64 = 1 << 3, 1 << 11, 0xFFFFFFFF
_ZIP64_MARK = b"\1\0\x10\0"


def mend(path: Path) -> None:
    with path.open("r+b") as file:
        if path.suffix in _READERS:
            _mend_streams(file, path.suffix)
        elif path.suffix in (".zip", ".npz"):
            _mend_zip(file)


def _mend_streams(file: BinaryIO, suffix: str) -> None:
    """Nothing behind a stream without an end could be read."""
    reader, whole_bytes = _READERS[suffix](), 0
    while chunk := file.read(_CHUNK_BYTES):
        try:
            reader.decompress(chunk)
        except Exception:  # The file is not what its name says.
            return
        if reader.eof:
            whole_bytes = file.seek(-len(reader.unused_data), os.SEEK_CUR)
            reader = _READERS[suffix]()
    file.seek(whole_bytes)
    if suffix == ".gz":
        _end_at_last_flush(file)
    file.truncate()


def _end_at_last_flush(file: BinaryIO) -> None:
    """Gives the gzip stream that begins here an end, and goes there."""
    reader, crc, size, rest = _READERS[".gz"](), 0, 0, b""
    at, last = file.tell(), (file.tell(), b"")
    while chunk := file.read(_CHUNK_BYTES):
        *flushed, tail = (rest + chunk).split(_FLUSHED)
        for part in (*(each + _FLUSHED for each in flushed), tail[:-3]):
            data = reader.decompress(part)
            at, crc, size = at + len(part), zlib.crc32(data, crc), size + len(data)
            if part.endswith(_FLUSHED):
                end = _LAST_BLOCK + struct.pack("<II", crc, size % 2**32)
                last = (at, end) if _is_ended_by(reader.copy(), end) else last
        rest = tail[-3:]
    file.seek(last[0])
    file.write(last[1])


def _is_ended_by(reader: Any, data: bytes) -> bool:
    try:
        reader.decompress(data)
    except zlib.error:
        return False
    return bool(reader.eof)


def _mend_zip(file: BinaryIO) -> None:
    """Its directory is written last, and without that it counts as empty."""
    with contextlib.suppress(Exception), zipfile.ZipFile(file) as archive:
        if any(not each.header_offset for each in archive.filelist):  # Or it is a nested one's.
            return
    file.seek(0)
    entries, end, size = [], 0, os.fstat(file.fileno()).st_size
    while len(head := file.read(_ENTRY.size)) == _ENTRY.size and head.startswith(_ENTRY_MARK):
        _, version, flags, method, time, day, crc, *sizes, name_bytes, more = _ENTRY.unpack(head)
        if flags & _SIZES_FOLLOW:
            return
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
                return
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
    if entries:
        file.truncate(file.seek(end))
        with zipfile.ZipFile(file, "w") as archive:
            archive.filelist = entries
