"""Reads a node's disk from outside, while the node runs, and damages it."""

import contextlib
import os
import shutil
import sqlite3
import struct
import tempfile
from pathlib import Path
from typing import NamedTuple

import msgspec
import xxhash

from lockstep.file_system import LOCAL
from lockstep.protocol.bulk import Manifest
from lockstep.protocol.record import RunRecord
from lockstep.vault.store.piece_store import resolved
from lockstep.vault.util.files import Register

_HEAD_BYTES, _ALIGNMENT = 512, 64
_HEAD = struct.Struct("<8sHH")
_ENTRY = struct.Struct("<?IQQQ")


class Found(NamedTuple):
    manifest: Manifest
    path: Path
    offset: int  # Of its bytes.
    apart: dict[Path, int]  # The sizes of its blocks that lie in files of their own.

    def middle(self):
        """A file and a place in it. A copy's files take turns, by its step and partition."""
        key, within = self.manifest.key, self.manifest.nbytes - sum(self.apart.values())
        # Steps that share a block's file differ in the place, or two flips would cancel.
        places = [(path, (nbytes // 2 + key.step) % nbytes) for path, nbytes in self.apart.items()]
        if within or not places:
            places.append((self.path, self.offset + within // 2))
        return places[(key.step + key.partition) % len(places)]


def copies(disk, shelf="pieces"):
    """Those that the node marks as fsynced. The other shelf is "carried"."""
    found = []
    with contextlib.suppress(FileNotFoundError):
        for path in disk.glob(f"runs/*/{shelf}/*.segment"):
            # A file may be deleted, reused or half written at this instant.
            with contextlib.suppress(OSError, struct.error, ValueError), path.open("rb") as file:
                found += _entries(path, file.fileno())
    return found


def published(disk, run):
    """According to the record that the node keeps."""
    record = Register(LOCAL, disk / "records" / run, RunRecord).load()
    return -1 if record is None else record.published


def results(disk, run):
    """The steps whose results a node stores. It locks the file, so this reads a copy."""
    with contextlib.suppress(OSError, sqlite3.Error), tempfile.TemporaryDirectory() as scratch:
        folder = shutil.copytree(disk / "runs" / run / "results", Path(scratch, "results"))
        with contextlib.closing(sqlite3.connect(folder / "results.db")) as database:
            return {step for (step,) in database.execute("SELECT step FROM results")}
    return set()


def delete_pieces(disk, step):
    """The files that hold them, which must hold no later step."""
    found = copies(disk)
    paths = {each.path for each in found if each.manifest.key.step == step}
    assert max(each.manifest.key.step for each in found if each.path in paths) == step
    for path in paths:
        path.unlink()


def flip_a_bit(copy):
    path, at = copy.middle()
    with contextlib.suppress(FileNotFoundError), path.open("r+b", buffering=0) as file:
        if byte := os.pread(file.fileno(), 1, at):
            os.pwrite(file.fileno(), bytes([byte[0] ^ 1]), at)


def truncate(copy):
    path, end = copy.middle()
    with contextlib.suppress(FileNotFoundError):
        os.truncate(path, min(end, path.stat().st_size))


def scramble(path, random):
    """Overwrites a few bytes in every 4 KiB."""
    data = bytearray(path.read_bytes())
    for start in range(0, len(data), 4096):
        for _ in range(4):
            data[random.randrange(start, min(start + 4096, len(data)))] ^= 0xFF
    path.write_bytes(data)


def _entries(path, fd):
    head = os.pread(fd, _HEAD_BYTES, 0)
    if xxhash.xxh3_64_digest(head[:-8]) != head[-8:]:
        return
    *_, length = _HEAD.unpack_from(head)
    _, _, salt, sealed = msgspec.msgpack.decode(head[_HEAD.size : _HEAD.size + length])
    offset = _HEAD_BYTES
    while offset < sealed:
        entry = os.pread(fd, _ENTRY.size, offset)
        whole, length, nbytes, checksum, _ = _ENTRY.unpack(entry)
        if xxhash.xxh3_64_digest(entry[:-8], seed=salt ^ offset) != entry[-8:]:
            return
        packed = os.pread(fd, length, offset + _ENTRY.size)
        start = offset + _ENTRY.size + length
        if whole and xxhash.xxh3_64_intdigest(packed) == checksum:
            found = _found(msgspec.msgpack.decode(packed, type=Manifest), path, start)
            with contextlib.suppress(FileNotFoundError):
                if all(each.stat().st_size == size for each, size in found.apart.items()):
                    yield found
        offset = start + nbytes + -(start + nbytes) % _ALIGNMENT


def _found(stored, path, start):
    key, whole = stored.key, resolved(stored)
    apart = {
        path.with_name(f"{key.generation}-{key.partition}-{blob.digest.hex()}.block"): blob.nbytes
        for name, blob in whole.blobs.items()
        if stored.blobs[name].form.startswith(b"@")
    }
    return Found(whole, path, start, apart)
