"""The files of a checkpoint, which a client writes, or the vaults together.

DIR/step-000041/checkpoint.json, bundle.zip, piece-00000 ..., carry-00000 ...
"""

import contextlib
import re
from collections.abc import Iterable
from pathlib import Path

import msgspec
import xxhash
from msgspec import Struct, structs

from lockstep import durable
from lockstep.errors import check_format
from lockstep.net.checked_files import read_manifest
from lockstep.protocol.bulk import Damaged
from lockstep.protocol.client import Origin
from lockstep.protocol.doubts import Doubt, through
from lockstep.protocol.graph import add_digests
from lockstep.protocol.record import Kind, RunRecord, RunSpec

CHECKPOINT_FORMAT = 3
HEAD = "checkpoint.json"
CHECKSUM = "checksum"
BUNDLE = "bundle.zip"
STEP = re.compile(r"step-(\d+)")
DRAFT = ".draft-"
AUTOMATIC = "automatic"  # An empty file, in a checkpoint that no user has asked for.


class Head(Struct, frozen=True, kw_only=True):
    format: int = CHECKPOINT_FORMAT
    run: str
    spec: RunSpec
    origin: Origin
    doubts: tuple[Doubt, ...] = ()  # About the steps that led to it. They came with format 2.


def text_of(head: Head) -> bytes:
    fields = msgspec.json.decode(msgspec.json.encode(head))
    return msgspec.json.format(msgspec.json.encode(fields | {CHECKSUM: checksum(fields)}))


def checksum(fields: dict[str, object]) -> str:
    return xxhash.xxh3_128_hexdigest(msgspec.json.encode(fields, order="sorted"))


def read_head(path: Path) -> Head:
    try:
        fields = msgspec.json.decode(text := (path / HEAD).read_bytes(), type=dict[str, object])
        head = msgspec.json.decode(text, type=Head)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise Damaged(f"{path / HEAD} is damaged: {error}") from None
    if fields.pop(CHECKSUM, None) not in (None, checksum(fields)):  # It came with 0.4.0.
        raise Damaged(f"{path / HEAD} is damaged: it does not match its checksum")
    check_format(max(head.format, CHECKPOINT_FORMAT), CHECKPOINT_FORMAT, path)
    return head


def step_name(step: int) -> str:
    return f"step-{step:06d}"


def step_of(path: Path) -> int:
    return int(path.name.removeprefix("step-"))


def saved_in(folder: Path) -> list[Path]:
    """Its checkpoints, newest first."""
    names = filter(None, (STEP.fullmatch(each.name) for each in folder.glob("step-*")))
    return [folder / name[0] for name in sorted(names, key=lambda name: -int(name[1]))]


def note_doubts(folder: Path, record: RunRecord) -> None:
    """A wrong node may be found out only after some of a run's checkpoints were written."""
    for path, head in _heads_in(folder) if record.doubts else ():
        doubts = through(record.doubts, head.origin.step)
        if head.run == record.id and not {*doubts} <= {*head.doubts}:
            noted = structs.replace(head, format=CHECKPOINT_FORMAT, doubts=doubts)
            durable.replace_file(path / HEAD, text_of(noted), racing=True)


def outdated(folder: Path, older: Iterable[Path], record: RunRecord) -> list[Path]:
    """Those of the `older` checkpoints that may go. A user's stay until the user deletes them."""
    automatic = {path for path in older if (path / AUTOMATIC).exists()}
    return sorted(automatic - {last_sound(folder, record)})


def last_sound(folder: Path, record: RunRecord) -> Path | None:
    """The newest whose steps were all compared, and are not in doubt. It gives way to no other.

    A rare task can put all of them in doubt. The oldest is then the likeliest to be sound.
    """
    end = min(
        [max(record.compared, record.first_result), *(each.first for each in record.steps_in_doubt)]
    )
    heads = list(_heads_in(folder))
    oldest = heads[-1][0] if heads and record.steps_in_doubt else None
    return next((path for path, head in heads if head.origin.step < end), oldest)


def _heads_in(folder: Path) -> Iterable[tuple[Path, Head]]:
    for path in saved_in(folder):
        with contextlib.suppress(Damaged, FileNotFoundError):
            yield path, read_head(path)


def parts(spec: RunSpec) -> Iterable[tuple[Kind, int]]:
    return ((kind, each) for kind in (Kind.PIECE, Kind.CARRY) for each in range(spec.partitions))


def part_name(kind: Kind, partition: int) -> str:
    return f"{kind.name.lower()}-{partition:05d}"


def checked_parts(folder: Path, head: Head) -> list[Path]:
    """The copies' files, once the heads of the pieces add up to the step's snapshot."""
    paths, digests = [], []
    for kind, partition in parts(head.spec):
        paths.append(path := folder / part_name(kind, partition))
        if not path.is_file():
            raise Damaged(f"the checkpoint lacks {path}")
        with path.open("rb") as file:
            copy = read_manifest(file).copy
        key = copy.key
        if (key.kind, key.partition, key.step) != (kind, partition, head.origin.step):
            raise Damaged(f"{path} does not belong to this checkpoint")
        if kind is Kind.PIECE:
            digests.append(copy.digest)
    if add_digests(*digests) != head.origin.digest:
        raise Damaged(f"the pieces in {folder} are not those of its step")
    return paths
