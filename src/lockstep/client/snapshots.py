"""A kept snapshot in an output folder: one file, read a block at a time. See docs/formats.md."""

import os
import re
import struct
from array import array
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path
from typing import Any, BinaryIO

import msgspec
import xxhash
from msgspec import Struct

from lockstep import durable
from lockstep.client import folder
from lockstep.errors import LockstepError, check_format
from lockstep.net.checked_files import copy_head, read_chunks, read_manifest
from lockstep.protocol.bulk import Chunk, Damaged, Manifest
from lockstep.protocol.graph import add_digests
from lockstep.protocol.record import Key, Kind
from lockstep.words import few

SNAPSHOT_FORMAT = 1
_MAGIC = b"LSSNAPSH"
_FOOT = struct.Struct("<Q16s8s")  # The length and the checksum of the index, and the magic.
_LOST = ".lost"
_NAME = re.compile(r"step-(\d+)\.snapshot")

Place = str | os.PathLike[str]


class _Index(Struct, frozen=True, kw_only=True):
    format: int = SNAPSHOT_FORMAT
    step: int
    name: str
    identity: dict[str, str]
    digest: bytes
    offsets: bytes  # Of each partition's piece, 8 bytes each.


def path_of(out: Path, step: int) -> Path:
    return out / folder.SNAPSHOTS / f"step-{step:06d}.snapshot"


def kept_steps(out: Place) -> list[int]:
    """The steps whose snapshots an output folder has, in order."""
    if not Path(out).is_dir():
        raise LockstepError(f"{out} is not a folder")
    names = (_NAME.fullmatch(path.name) for path in Path(out, folder.SNAPSHOTS).glob("step-*"))
    return sorted(int(name[1]) for name in names if name)


def read_snapshot(path: Place, step: int | None = None) -> "Snapshot":
    """Takes an output folder and a step, or a snapshot's own file."""
    if not Path(path).is_dir():
        snapshot = Snapshot(Path(path))
        if step not in (None, snapshot.step):
            raise LockstepError(f"{path} is the snapshot of step {snapshot.step}, not of {step}")
        return snapshot
    if step is not None and (file := path_of(Path(path), step)).is_file():
        return read_snapshot(file, step)
    if step is not None and (note := file.with_suffix(_LOST)).is_file():
        raise LockstepError(note.read_text().strip())
    if not (steps := kept_steps(path)):
        raise LockstepError(f"{path} has no kept snapshot: the run needs `keep_every`")
    lack = "name a step" if step is None else f"step {step} was not kept"
    raise LockstepError(f"{lack}: {path} has {few([str(each) for each in steps], 8)}")


class Snapshot:
    """Iterating yields each partition's piece. It holds no open file, and can be pickled."""

    def __init__(self, path: Path) -> None:
        if not path.is_file():
            raise LockstepError(f"{path} does not exist")
        self.path = path.absolute()
        index = _read_index(self.path)
        self.step = index.step
        self.name = index.name  # Of the run.
        self.identity = index.identity  # Of the program.
        self.digest = index.digest.hex()  # As the step's result names it.
        self._offsets = array("Q", index.offsets)
        self.partitions = len(self._offsets)

    def __repr__(self) -> str:
        return f"<lockstep.Snapshot of step {self.step} in {self.path}>"

    def __iter__(self) -> Iterator[Mapping[str, Any]]:
        return map(self.piece, range(self.partitions))

    def piece(self, partition: int) -> Mapping[str, Any]:
        """What a partition saved, by name. Each block is read and checked when it is looked up."""
        with self._open(partition) as (manifest, file):
            return _Piece(self.path, manifest, file.tell())

    def check(self) -> None:
        """Reads every byte, and raises `LockstepError` if one is wrong."""
        digest = add_digests()
        for partition in range(self.partitions):
            with self._open(partition) as (manifest, file):
                for _ in manifest.checked(read_chunks(file, manifest.nbytes)):
                    pass
            digest = add_digests(digest, manifest.copy.digest)
        if digest.hex() != self.digest:
            raise LockstepError(f"{self.path} is damaged: its pieces are not those of its step")

    @contextmanager
    def _open(self, partition: int) -> Iterator[tuple[Manifest, BinaryIO]]:
        if not 0 <= partition < self.partitions:
            raise LockstepError(f"{self.path} has partitions 0 to {self.partitions - 1}")
        with _reading(self.path, self._offsets[partition]) as file:
            manifest = read_manifest(file)
            if manifest.key != _plain_key(self.step, partition):
                raise Damaged(f"partition {partition} is not in its place")
            yield manifest, file


class _Piece(Mapping[str, Any]):
    def __init__(self, path: Path, manifest: Manifest, offset: int) -> None:
        self._path = path
        self._manifest = manifest
        self._offsets = {}
        for name, blob in manifest.blobs.items():
            self._offsets[name], offset = offset, offset + blob.nbytes

    def __len__(self) -> int:
        return len(self._offsets)

    def __iter__(self) -> Iterator[str]:
        return iter(self._offsets)

    def __contains__(self, name: object) -> bool:
        return name in self._offsets

    def __getitem__(self, name: str) -> Any:
        from lockstep.worker import forms  # It imports NumPy.

        blob = self._manifest.blobs[name]
        with _reading(self._path, self._offsets[name]) as file:
            data = file.read(blob.nbytes)
            for _ in Manifest(self._manifest.key, {name: blob}).checked([data]):
                pass
        return forms.read(blob.form, blob.rows, data)


class Writer:
    """Takes a snapshot's pieces in order. The same snapshot always gives the same bytes."""

    def __init__(self, file: BinaryIO) -> None:
        self._file = file
        self._offsets = array("Q")
        self._digest = add_digests()

    @property
    def pieces(self) -> int:
        return len(self._offsets)

    def add(self, manifest: Manifest, chunks: Iterable[Chunk]) -> None:
        """A piece that fails leaves no trace, and may be tried again."""
        file, start = self._file, self._file.tell()
        plain = Manifest.of(_plain_key(manifest.key.step, self.pieces), manifest.blobs)
        try:
            file.write(copy_head(plain))
            file.writelines(manifest.checked(chunks))
        except BaseException:
            file.truncate(file.seek(start))
            raise
        self._offsets.append(start)
        self._digest = add_digests(self._digest, manifest.copy.digest)

    def finish(self, step: int, digest: bytes, name: str, identity: Mapping[str, str]) -> None:
        """`digest` is the snapshot's, as the step's result names it."""
        if digest != self._digest:
            raise LockstepError(f"the kept pieces of step {step} are not those that were analysed")
        identity, offsets = dict(sorted(identity.items())), self._offsets.tobytes()
        head = _Index(step=step, name=name, identity=identity, digest=digest, offsets=offsets)
        index = msgspec.msgpack.encode(head)
        self._file.write(index + _FOOT.pack(len(index), xxhash.xxh3_128_digest(index), _MAGIC))


@contextmanager
def writing(out: Path, step: int) -> Iterator[Writer]:
    """The file appears whole and durable, or not at all. The caller holds the folder's lock."""
    path, draft = path_of(out, step), out / folder.HIDDEN / "drafts" / "snapshot"
    try:
        with draft.open("wb") as file:
            yield Writer(file)
        durable.sync(draft)
        if not path.parent.exists():
            path.parent.mkdir()
            durable.sync(out)
        draft.replace(path)
        durable.sync(path.parent)
    finally:
        draft.unlink(missing_ok=True)


def note_lost(out: Path, step: int, why: str) -> None:
    """Leaves the reason where the snapshot would be."""
    path = path_of(out, step).with_suffix(_LOST)
    path.parent.mkdir(exist_ok=True)
    durable.sync(out)
    durable.replace_file(path, f"{why}\n".encode())


def losses(out: Path) -> list[str]:
    return [path.read_text().strip() for path in sorted((out / folder.SNAPSHOTS).glob(f"*{_LOST}"))]


def _plain_key(step: int, partition: int) -> Key:
    """Without the run's id and generation, which differ between equal runs."""
    return Key("", step, Kind.PIECE, partition, 0)


@contextmanager
def _reading(path: Path, offset: int) -> Iterator[BinaryIO]:
    try:
        with path.open("rb") as file:
            file.seek(offset)
            yield file
    except Damaged as error:
        raise LockstepError(f"{path} is damaged: {error}") from None


def _read_index(path: Path) -> _Index:
    end = path.stat().st_size - _FOOT.size
    with _reading(path, max(end, 0)) as file:
        length, checksum, magic = _FOOT.unpack(file.read().ljust(_FOOT.size))
        if magic != _MAGIC or length > end:
            raise LockstepError(f"{path} is not a snapshot of Lockstep, or is cut short")
        file.seek(end - length)
        packed = file.read(length)
        if xxhash.xxh3_128_digest(packed) != checksum:
            raise Damaged("its index does not match its checksum")
    check_format(msgspec.msgpack.decode(packed)["format"], SNAPSHOT_FORMAT, path)
    return msgspec.msgpack.decode(packed, type=_Index)
