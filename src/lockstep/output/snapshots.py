"""A kept snapshot in an output folder: one file, read a block at a time.

See docs/internals/formats.md.
"""

import itertools
import os
import re
import struct
import threading
from array import array
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, BinaryIO, NamedTuple

import msgspec
import xxhash
from msgspec import Struct

from lockstep import durable
from lockstep.errors import LockstepError, check_format
from lockstep.file_system import LOCAL, REPLACE, File
from lockstep.net.checked_files import copy_head, read_chunks, read_manifest
from lockstep.output import folder, linked_files, pending
from lockstep.output.file_errors import own_errors
from lockstep.protocol.bulk import Chunk, Damaged, Manifest
from lockstep.protocol.gang import HIDDEN
from lockstep.protocol.graph import UNLISTED, add_digests
from lockstep.protocol.record import Key, Kind
from lockstep.words import few

SNAPSHOT_FORMAT = 1
_MAGIC = b"LSSNAPSH"
_FOOT = struct.Struct("<Q16s8s")  # The length and the checksum of the index, and the magic.
_LOST = ".lost"
_INCOMPLETE = ".incomplete"
_ABSENT = 2**64 - 1  # The offset of a piece that an incomplete snapshot lacks.
_EAGER_BYTES = 1 << 18
_NAME = re.compile(r"step-(\d+)\.snapshot")
_STOPPED = re.compile(r"step-(\d+)\.stopped\.snapshot")
_NOTE = re.compile(r"step-(\d+)\.lost")

Place = str | os.PathLike[str]


class _Index(Struct, frozen=True, kw_only=True):
    format: int = SNAPSHOT_FORMAT
    step: int
    name: str
    identity: dict[str, str]
    digest: bytes
    offsets: bytes  # Of each partition's piece, 8 bytes each.


def path_of(out: Path, step: int, stopped: bool = False) -> Path:
    return out / folder.SNAPSHOTS / f"step-{step:06d}{'.stopped' * stopped}.snapshot"


def of_stops(out: Path) -> dict[int, Path]:
    """By step, the snapshot at which the run stopped. The next stop, or the end, replaces it."""
    found = ((_STOPPED.fullmatch(p.name), p) for p in (out / folder.SNAPSHOTS).glob("step-*"))
    return {int(name[1]): path for name, path in found if name}


def kept_steps(out: Place) -> list[int]:
    """The steps whose snapshots an output folder has, in order."""
    if not Path(out).is_dir():
        raise LockstepError(f"{out} is not a folder")
    names = (_NAME.fullmatch(path.name) for path in Path(out, folder.SNAPSHOTS).glob("step-*"))
    return sorted(int(name[1]) for name in names if name)


def files_of(out: Path) -> dict[int, list[Path]]:
    """By step, every whole snapshot in an output folder."""
    files = {step: [path_of(out, step)] for step in kept_steps(out)}
    for step, path in of_stops(out).items():
        files.setdefault(step, []).append(path)
    return files


@own_errors()
def read_snapshot(path: Place, step: int | None = None, *, trusted: bool = False) -> "Snapshot":
    """Takes an output folder and a step, by default its last, or a snapshot's own file.

    Unless it is `trusted`, a block that could run code is refused when it is looked up.
    It waits for a snapshot that is still being fetched.
    """
    if not Path(path).is_dir():
        snapshot = Snapshot(Path(path), trusted)
        if step not in (None, snapshot.step):
            raise LockstepError(f"{path} is the snapshot of step {snapshot.step}, not of {step}")
        return snapshot
    out = Path(path)
    for due in pending.steps(out)[-1:] if step is None else [step]:
        pending.wait_for(out, due)
    files = of_stops(out) | {each: path_of(out, each) for each in kept_steps(out)}
    step = max(files, default=None) if step is None else step
    if step is not None and step in files:
        return read_snapshot(files[step], step, trusted=trusted)
    if step is not None and (note := path_of(out, step).with_suffix(_LOST)).is_file():
        raise LockstepError(note.read_text().strip())
    if step is not None and pending.path_of(out, step).exists():
        raise LockstepError(f"{pending.reason(step)}: repeat the command that wrote {path}")
    if not files:
        raise LockstepError(f"{path} has no kept snapshot: the run needs `keep_every`")
    steps = few([str(each) for each in sorted(files)], 8)
    raise LockstepError(f"step {step} was not kept: {path} has {steps}")


class Snapshot:
    """Iterating yields each partition's piece. It holds no open file, and can be pickled."""

    def __init__(self, path: Path, trusted: bool = False) -> None:
        if not path.is_file():
            raise LockstepError(f"{path} does not exist")
        self.path = path.absolute()
        self._trusted = trusted
        index, self._foot = _read_index(self.path)
        self.step = index.step
        self.name = index.name  # Of the run.
        self.identity = index.identity  # Of the program.
        self.digest = index.digest.hex()  # As the step's result names it.
        self._offsets = array("Q", index.offsets)
        self.partitions = len(self._offsets)
        self.missing = [at for at, offset in enumerate(self._offsets) if offset == _ABSENT]

    def __repr__(self) -> str:
        return f"<lockstep.Snapshot of step {self.step} in {self.path}>"

    def __iter__(self) -> Iterator[Mapping[str, Any]]:
        return map(self.piece, range(self.partitions))

    def piece(self, partition: int) -> Mapping[str, Any]:
        """What a partition saved, by name. Each block is read and checked when it is looked up."""
        with self._open(partition) as (manifest, file):
            return _Piece(self.path, manifest, file.tell(), self._trusted)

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
        if self._offsets[partition] == _ABSENT:
            raise LockstepError(f"{self.path} lacks partition {partition}")
        with _reading(self.path, 0) as file:
            if _foot_of(file) != self._foot:
                raise LockstepError(f"{self.path} has changed since it was opened: read it again")
            file.seek(self._offsets[partition])
            manifest = read_manifest(file)
            if manifest.key != _plain_key(self.step, partition):
                raise Damaged(f"partition {partition} is not in its place")
            yield manifest, file


class _Piece(Mapping[str, Any]):
    def __init__(self, path: Path, manifest: Manifest, offset: int, trusted: bool) -> None:
        self._trusted = trusted
        self._path = path
        self._manifest = manifest
        self._offsets = {}
        for name, blob in manifest.blobs.items():
            if not name.startswith((UNLISTED, HIDDEN)):
                self._offsets[name] = offset
            offset += blob.nbytes

    def __len__(self) -> int:
        return len(self._offsets)

    def __iter__(self) -> Iterator[str]:
        return iter(self._offsets)

    def __contains__(self, name: object) -> bool:
        return name in self._offsets

    def __getitem__(self, name: str) -> Any:
        from lockstep.output import inert  # Both import NumPy.
        from lockstep.worker import encoding

        blob = self._manifest.blobs[name]
        with _reading(self._path, self._offsets[name]) as file:
            data = file.read(blob.nbytes)
            for _ in Manifest(self._manifest.key, {name: blob}).checked([data]):
                pass
        return (encoding.read if self._trusted else inert.read)(blob.form, blob.rows, data)


class _Room(NamedTuple):
    start: int
    nbytes: int


class Writer:
    """Takes a snapshot's pieces from any threads. The same snapshot always gives the same bytes.

    A piece's place follows from the sizes of those before it. One that comes out of its turn, and
    was not planned for, goes to the end, and the file is later put in order.
    """

    def __init__(self, step: int, partitions: int, new_file: Callable[[], File]) -> None:
        self.loss = ""  # Why it lacks some.
        self.lacking = {*range(partitions)}
        self._step, self._partitions, self._new_file = step, partitions, new_file
        self._file, self._end = new_file(), 0
        self._rooms: dict[int, _Room] = {}
        self._digests: dict[int, bytes] = {}  # Of the pieces that it has.
        self._lock = threading.Lock()

    @property
    def is_empty(self) -> bool:
        return not self._digests

    def take_from(self, earlier: Snapshot) -> None:
        """The pieces that an earlier download could get."""
        for partition in range(self._partitions):
            with suppress(LockstepError), earlier._open(partition) as (manifest, file):
                self.add(manifest, read_chunks(file, manifest.nbytes))

    def plan(self, manifests: Iterable[Manifest]) -> None:
        """For pieces that will come in any order."""
        for manifest in sorted(manifests, key=lambda each: each.key.partition):
            self._place(manifest)

    def add(self, manifest: Manifest, chunks: Iterable[Chunk]) -> None:
        """A piece that fails may be tried again."""
        head, start = self._place(manifest)
        self._write(itertools.chain([head], manifest.checked(chunks)), start)
        self._digests[manifest.key.partition] = manifest.copy.digest
        self.lacking.discard(manifest.key.partition)

    def _place(self, manifest: Manifest) -> tuple[bytes, int]:
        partition = manifest.key.partition
        head = copy_head(Manifest.of(_plain_key(self._step, partition), manifest.blobs))
        with self._lock:
            nbytes, room = len(head) + manifest.nbytes, self._rooms.get(partition)
            if room is None or room.nbytes != nbytes:
                self._rooms[partition] = room = _Room(self._end, nbytes)
                self._end += nbytes
        return head, room.start

    def finish(self, digest: bytes | None, name: str, identity: Mapping[str, str]) -> None:
        """`digest` is the snapshot's, as the step's result names it."""
        step, own = self._step, add_digests(*self._digests.values())
        digest = digest or own
        if digest != own and not self.loss:
            raise LockstepError(f"the kept pieces of step {step} are not those that were analysed")
        offsets, end = array("Q", [_ABSENT]) * self._partitions, 0
        for partition in sorted(self._digests):
            offsets[partition], end = end, end + self._rooms[partition].nbytes
        if end != self._end or any(offsets[at] != self._rooms[at].start for at in self._digests):
            earlier, self._file = self._file, self._new_file()
            for partition in sorted(self._digests):
                earlier.seek((room := self._rooms[partition]).start)
                self._write(read_chunks(earlier, room.nbytes), offsets[partition])
        identity = dict(sorted(identity.items()))
        head = _Index(
            step=step, name=name, identity=identity, digest=digest, offsets=bytes(offsets)
        )
        index = msgspec.msgpack.encode(head)
        foot = _FOOT.pack(len(index), xxhash.xxh3_128_digest(index), _MAGIC)
        self._file.write_at(index + foot, end)

    def _write(self, chunks: Iterable[Chunk], at: int) -> None:
        for chunk in chunks:
            self._file.write_at(chunk, at)
            if len(chunk) >= _EAGER_BYTES:
                self._file.uncache(at, len(chunk))  # Starts the write to disk.
            at += len(chunk)


@contextmanager
def writing(out: Path, step: int, partitions: int, stopped: bool = False) -> Iterator[Writer]:
    """The file appears whole and durable, or not at all. The caller holds the folder's lock.

    One that lacks pieces gets another suffix, and a note that says why.
    """
    path = path_of(out, step, stopped)
    linked_files.require_own(path.parent)
    draft = folder.draft_for(out, f"{folder.SNAPSHOTS}/{path.name}", "snapshot")
    note, incomplete = path.with_suffix(_LOST), path.with_suffix(_INCOMPLETE)
    files: list[File] = []

    def is_own() -> bool:
        return (
            bool(files)
            and draft.exists()
            and os.path.samestat(os.fstat(files[-1].fileno()), draft.stat())
        )

    def require_own() -> None:
        if not is_own():
            raise LockstepError(f"{out} was moved or removed while Lockstep wrote to it")

    def new_file() -> File:
        if files:
            require_own()
            draft.unlink()
        files.append(LOCAL.open(draft, REPLACE))
        return files[-1]

    try:
        writer = Writer(step, partitions, new_file)
        if earlier := _incomplete(out, step):
            writer.take_from(earlier)
        yield writer
        require_own()
        files[-1].sync()
        linked_files.require_own(path.parent)
        if not path.parent.exists():
            path.parent.mkdir(exist_ok=True)
            durable.sync(out)
        if writer.loss and not path.exists():
            rest = "" if writer.is_empty else f". The pieces that survive are in {incomplete.name}"
            note_loss(path, f"{writer.loss}{rest}")
            if not writer.is_empty:
                draft.replace(incomplete)
        else:
            if not writer.loss:
                draft.replace(path)
            durable.sync(path.parent)
            for each in (incomplete, note):
                each.unlink(missing_ok=True)
        if not stopped:
            pending.path_of(out, step).unlink(missing_ok=True)
        durable.sync(path.parent)
    finally:
        if is_own():
            draft.unlink()
        for file in files:
            file.close()


def is_sound(path: Path, digest: bytes) -> bool:
    """Whether the file is the whole snapshot with that digest."""
    with suppress(LockstepError):
        if (snapshot := Snapshot(path)).digest == digest.hex():
            snapshot.check()
            return True
    return False


def note_of(path: Path) -> Path:
    return path.with_suffix(_LOST)


def note_loss(path: Path, why: str) -> None:
    durable.replace_file(note_of(path), f"{why}\n".encode())


def losses(out: Path) -> dict[int, str]:
    """By step, why its snapshot is incomplete."""
    notes = ((_NOTE.fullmatch(path.name), path) for path in (out / folder.SNAPSHOTS).glob("step-*"))
    return dict(sorted((int(name[1]), path.read_text().strip()) for name, path in notes if name))


def surviving_pieces(out: Path, step: int) -> set[int]:
    """The partitions that the folder has of an incomplete snapshot."""
    return _pieces_of(_incomplete(out, step))


def _incomplete(out: Path, step: int) -> Snapshot | None:
    with suppress(LockstepError):
        return Snapshot(path_of(out, step).with_suffix(_INCOMPLETE))
    return None


def _pieces_of(snapshot: Snapshot | None) -> set[int]:
    return set(range(snapshot.partitions)).difference(snapshot.missing) if snapshot else set()


def _plain_key(step: int, partition: int) -> Key:
    """Without the run's id and generation, which differ between equal runs."""
    return Key("", step, Kind.PIECE, partition, 0)


@contextmanager
def _reading(path: Path, offset: int) -> Iterator[BinaryIO]:
    try:
        with own_errors(), path.open("rb") as file:
            file.seek(offset)
            yield file
    except Damaged as error:
        raise LockstepError(f"{path} is damaged: {error}") from None


def _foot_of(file: BinaryIO) -> bytes:
    file.seek(max(file.seek(0, os.SEEK_END) - _FOOT.size, 0))
    return file.read().ljust(_FOOT.size)


def _read_index(path: Path) -> tuple[_Index, bytes]:
    """With the file's foot, which tells it from any other snapshot."""
    with _reading(path, 0) as file:
        length, checksum, magic = _FOOT.unpack(foot := _foot_of(file))
        end = file.tell() - _FOOT.size
        if magic != _MAGIC or length > end:
            raise LockstepError(f"{path} is not a snapshot of Lockstep, or is cut short")
        file.seek(end - length)
        packed = file.read(length)
        if xxhash.xxh3_128_digest(packed) != checksum:
            raise Damaged("its index does not match its checksum")
    check_format(msgspec.msgpack.decode(packed)["format"], SNAPSHOT_FORMAT, path)
    return msgspec.msgpack.decode(packed, type=_Index), foot
