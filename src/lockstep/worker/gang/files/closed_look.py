"""Makes an open file look closed on the disk, where later ranks could not append to it else."""

import fcntl
import io
import os
import struct
import tarfile

_SUPERBLOCK = struct.Struct("<8s4B")  # Its signature, version, two sizes and flags.
_HDF5, _MASK = b"\x89HDF\r\n\x1a\n", 0xFFFFFFFF
_MIX, _FINAL = (4, 6, 8, 16, 19, 4), (14, 11, 25, 16, 4, 14, 24)  # The rotations of lookup3.


def end_tar(archive: tarfile.TarFile, fd: int) -> None:
    """Its next member overwrites these two empty blocks."""
    is_plain = isinstance(archive.fileobj, io.BufferedWriter | io.BufferedRandom | io.FileIO)
    if is_plain and not fcntl.fcntl(fd, fcntl.F_GETFL) & os.O_APPEND:
        os.pwrite(fd, bytes(2 * tarfile.BLOCKSIZE), archive.offset)


def free_hdf5(fd: int, at: int) -> None:
    """From version 3 on, the superblock there says that the file is open, and HDF5 refuses it."""
    signature, version, offset_bytes, _, flags = _SUPERBLOCK.unpack(os.pread(fd, 12, at))
    if signature == _HDF5 and version >= 3 and flags:
        block = bytearray(os.pread(fd, _SUPERBLOCK.size + 4 * offset_bytes, at))
        block[_SUPERBLOCK.size - 1] = 0
        os.pwrite(fd, block + struct.pack("<I", _lookup3(bytes(block))), at)


def _lookup3(data: bytes) -> int:
    """Jenkins's checksum, which HDF5 uses and h5py does not offer."""
    words = [(0xDEADBEEF + len(data)) & _MASK] * 3
    for start in range(0, len(data), 12):
        given = struct.unpack("<3I", data[start : start + 12].ljust(12, b"\0"))
        words = [(word + more) & _MASK for word, more in zip(words, given, strict=True)]
        for turn, bits in enumerate(_MIX if start + 12 < len(data) else ()):
            one, two, three = turn % 3, (turn + 1) % 3, (turn + 2) % 3
            words[one] = (words[one] - words[three]) & _MASK ^ _rotated(words[three], bits)
            words[three] = (words[three] + words[two]) & _MASK
    for turn, bits in enumerate(_FINAL):
        one, two = (turn + 2) % 3, (turn + 1) % 3
        words[one] = ((words[one] ^ words[two]) - _rotated(words[two], bits)) & _MASK
    return words[2]


def _rotated(word: int, bits: int) -> int:
    return (word << bits | word >> 32 - bits) & _MASK
