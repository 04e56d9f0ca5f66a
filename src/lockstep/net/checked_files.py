"""The files that travel to and from vaults: bundles, and copies with their manifest in front."""

import struct
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import BinaryIO

import msgspec
import xxhash

from lockstep.file_system import LOCAL, File, FileSystem
from lockstep.protocol.bulk import CHUNK_BYTES, Chunk, Damaged, Manifest

_COPY_MAGIC = b"LSCOPY01"
_COPY_HEAD = struct.Struct("<8sI16s")  # The magic, then the manifest's length and checksum.


def read_chunks(file: BinaryIO | File, nbytes: int) -> Iterator[bytes]:
    while nbytes:
        if not (chunk := file.read(min(nbytes, CHUNK_BYTES))):
            raise Damaged(f"{file.name} is cut short")
        nbytes -= len(chunk)
        yield chunk


def file_digest(path: Path, fs: FileSystem = LOCAL) -> bytes:
    """The xxh3-128 that names a bundle."""
    state = xxhash.xxh3_128()
    with fs.open(path) as file:
        while chunk := file.read(CHUNK_BYTES):
            state.update(chunk)
    return state.digest()


def checked_bundle(chunks: Iterable[Chunk], digest: bytes) -> Iterator[Chunk]:
    state = xxhash.xxh3_128()
    for chunk in chunks:
        state.update(chunk)
        yield chunk
    if state.digest() != digest:
        raise Damaged("the bundle does not match its checksum")


def copy_head(manifest: Manifest) -> bytes:
    packed = msgspec.msgpack.encode(manifest)
    return _COPY_HEAD.pack(_COPY_MAGIC, len(packed), xxhash.xxh3_128_digest(packed)) + packed


def read_manifest(file: BinaryIO | File) -> Manifest:
    """Reads a `copy_head`. The bytes of its blobs come next."""
    magic, length, checksum = _COPY_HEAD.unpack(file.read(_COPY_HEAD.size).ljust(_COPY_HEAD.size))
    if magic != _COPY_MAGIC:
        raise Damaged(f"{file.name} is not a copy that this version of Lockstep can read")
    packed = b"".join(read_chunks(file, length))
    if xxhash.xxh3_128_digest(packed) != checksum:
        raise Damaged(f"{file.name} is damaged: its head does not match its checksum")
    return msgspec.msgpack.decode(packed, type=Manifest)
