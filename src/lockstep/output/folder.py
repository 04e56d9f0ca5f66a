"""The layout of an output folder, and how to read one."""

import bisect
import itertools
import json
import os
import re
import sys
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any

import msgspec
from msgspec import UNSET, Struct, UnsetType

from lockstep.bundle.manifest import Manifest
from lockstep.errors import LockstepError, check_format
from lockstep.protocol import not_finite, result
from lockstep.protocol.result import Extent, Result
from lockstep.protocol.steering import Steering
from lockstep.words import few, span

OUTPUT_FORMAT = 1

RESULTS = "results.jsonl"
VALUES = "values.csv"
SUMMARY = "summary.json"
TIMELINE = "timeline.png"
PROVENANCE = "run.json"
GAPS = "gaps.json"
SNAPSHOTS = "snapshots"
WHOLE = "whole"
WRITTEN = "written"
FILE_FOLDERS = ("frames", "files", SNAPSHOTS)
SUPERSEDED = "superseded"
SWEEP_MEMBERS = "sweep.json"
SWEEP_TABLE = "sweep.csv"

HIDDEN = ".lockstep"
DRAFTS = f"{HIDDEN}/drafts"
SEALS = f"{HIDDEN}/seals.jsonl"
JOINED = f"{HIDDEN}/joined.json"  # How far whole/ has come. Without it, that is made again.
APPLIED = f"{HIDDEN}/applied.json"  # The same for written/.
LEFT = f"{HIDDEN}/left"  # What a gang's ranks changed in a step that they left.
UNSAVED = f"{HIDDEN}/unsaved"  # What a gang's ranks wrote in steps that failed.
NOTES_OF_RANKS = tuple(
    f"{HIDDEN}/{name}" for name in ("lengths.jsonl", "written.jsonl", "ranks", "written.lock")
)  # Up to 0.10.0, a local run's ranks filled written/ themselves.
LOST = f"{HIDDEN}/lost"  # A note for each step that lacks a file, since no node could give it.
DUE = f"{HIDDEN}/due.json"
TIMINGS = f"{HIDDEN}/timings.jsonl"
LOGS = f"{HIDDEN}/logs"
CLUSTER = f"{HIDDEN}/cluster"
DATA_LINK = f"{HIDDEN}/data"
DATA_TURN = f"{HIDDEN}/data-turn"  # The data has the same, unless a copy of this folder ran since.
FORKED = f"{HIDDEN}/forked"  # Says that another history of the run has turned up.
ACCESS_PATH = f"{HIDDEN}/access-path"  # Not a link, through which a copy could take the key.

INLINE_RUN = "inline"  # The id of every run without a cluster.

_READ_BYTES = 1 << 16

STEP_OF_FILE = re.compile(r".*-(\d{6,})(\.\w+)+")
FILE_NAME = re.compile(r"(frames|files)/\w[\w .-]*")


class Version(Struct, frozen=True, omit_defaults=True):
    """One version of the program."""

    from_step: int  # The first step that it analysed.
    bundle: str
    manifest: Manifest | None = None
    simulated_from_step: int | None = None  # If an earlier version had saved later steps.

    def __post_init__(self) -> None:
        if self.manifest and self.manifest.findings:  # Only nodes need them, and they may be large.
            lighter = msgspec.structs.replace(self.manifest, findings={})
            msgspec.structs.force_setattr(self, "manifest", lighter)


class Release(Struct, frozen=True, omit_defaults=True):
    """One release of Lockstep that has computed steps. They count as for a `Version`."""

    from_step: int
    lockstep: str
    simulated_from_step: int | None = None


class LocalShape(Struct, frozen=True):
    """The local cluster that last ran it."""

    nodes: int
    cores: int
    virtual: bool
    last_cores: int | None = None  # Of the last node, if it differs.

    @property
    def node_cores(self) -> list[int]:
        return [*[self.cores] * (self.nodes - 1), self.last_cores or self.cores]


class Provenance(Struct, frozen=True, kw_only=True):
    """Whose results a folder holds, and what made them."""

    format: int = OUTPUT_FORMAT
    run: str
    name: str
    first_step: int = 0
    partitions: int
    steps: int
    identity: dict[str, str]
    versions: tuple[Version, ...] = ()
    computed_by: tuple[Release, ...] = ()  # It lacks the steps of releases up to 0.9.1.
    local: LocalShape | None = None
    steering: Steering | None = None  # Users edit steering.json. Before 0.8.1, only that had it.


class Seal(Struct, frozen=True):
    """The checksums of one step. It is on disk before the step's line."""

    step: int
    snapshot: str
    previous: str
    hash: str
    line: str
    files: dict[str, str]  # Of the bytes that the result holds itself.
    format: int = 1  # Of the result.
    # As in the result, with a length in place of such bytes.
    joined: dict[str, list[int | Extent]] | UnsetType = UNSET

    @classmethod
    def of(cls, sealed: Result, hash: bytes) -> "Seal":
        files = {name: checksum(data) for name, data in sealed.files.items()}
        digests = sealed.snapshot.hex(), sealed.previous.hex(), hash.hex()
        seal = cls(sealed.step, *digests, checksum(sealed.line), files, sealed.format)
        if sealed.joined is UNSET:
            return seal
        joined = {
            name: [each if isinstance(each, Extent) else len(each) for each in parts]
            for name, parts in sealed.joined.items()
        }
        for name, parts in sealed.joined.items():
            files[name] = checksum(b"".join(each for each in parts if isinstance(each, bytes)))
        return msgspec.structs.replace(seal, joined=joined)


class NamedGap(Struct, frozen=True, omit_defaults=True):
    """Published steps that a folder lacks. It is on disk before any later step's line."""

    first: int
    last: int
    reason: str
    hash: str = ""  # Of its last result, once a run has gone on from that step's checkpoint.


class _Numbered(Struct):
    step: int


def draft_for(folder: Path, name: str, draft: str) -> Path:
    """Where to write a file before it gets its `name`. Users link frames/ to other disks."""
    parent = (folder / name).parent
    if parent.is_symlink() or parent.is_mount():
        # A Slurm job that was fenced off may still have the last one open.
        (path := parent / f".{draft}.partial").unlink(missing_ok=True)
        return path
    return folder / DRAFTS / draft


def checksum(data: bytes) -> str:
    return result.hash_of(data).hex()


def values_of(published: Result) -> dict[str, Any]:
    """A step's values, with each file's bytes in place of its path."""
    return {
        name: published.files.get(value, value) if isinstance(value, str) else value
        for name, value in not_finite.restored(json.loads(published.line)).items()
    }


def stamp_of(file: Path | int) -> tuple[int, ...]:
    """It changes with the file's bytes, whatever times a writer sets. Empty if there is no file."""
    try:
        found = os.stat(file)  # noqa: PTH116
    except FileNotFoundError:
        return ()
    return found.st_dev, found.st_ino, found.st_size, found.st_ctime_ns


def step_of(line: bytes) -> int | None:
    try:
        return msgspec.json.decode(line, type=_Numbered).step
    except (msgspec.DecodeError, UnicodeDecodeError):
        return None


def read_provenance(folder: Path) -> Provenance | None:
    path = folder / PROVENANCE
    if not (path.is_file() and (folder / HIDDEN).is_dir()):
        return None
    try:
        found = msgspec.json.decode(path.read_text("utf-8-sig"), type=Provenance)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise LockstepError(f"{path} is damaged: {error}") from None
    check_format(found.format, OUTPUT_FORMAT, folder)
    return found


def read_gaps(folder: Path) -> list[NamedGap]:
    path = folder / GAPS
    try:
        return msgspec.json.decode(path.read_text("utf-8-sig"), type=list[NamedGap])
    except FileNotFoundError:
        return []
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise LockstepError(f"{path} is damaged: {error}") from None


def what_it_lacks(folder: Path) -> str:
    """Names the folder's gaps. Empty if it has none."""
    steps = [span(range(gap.first, gap.last + 1)) for gap in read_gaps(folder)]
    return f"the folder lacks {few(steps)}: see {GAPS}" if steps else ""


def read_access(folder: Path) -> Path | None:
    """The access file with which the folder was last fetched, if this user can read it."""
    with suppress(OSError):
        path = Path(os.fsdecode((folder / ACCESS_PATH).read_bytes()))
        if path.is_file() and os.access(path, os.R_OK):
            return path
    return None


def last_step(folder: Path) -> int:
    """Of the last whole line, or -1."""
    line, _ = next(lines_backwards(folder / RESULTS), (b"", 0))
    step = step_of(line)
    return -1 if step is None else step


def failure_of(folder: Path) -> str:
    """The text with which its last result has failed the run, if any."""
    line, _ = next(lines_backwards(folder / RESULTS), (b"", 0))
    return result.failure_in(line)


def has_had_results(folder: Path) -> bool:
    """Seals outlast the removal of their lines."""
    return next(lines_backwards(folder / SEALS), None) is not None


def line_of(folder: Path, step: int, name: str = RESULTS) -> bytes | None:
    """Found by bisection, so gaps and rewrites of the file do no harm."""
    with suppress(FileNotFoundError), (folder / name).open("rb") as file:

        def sound_from(offset: int) -> tuple[int, bytes]:
            """The first undamaged line that begins there or later, and its step."""
            file.seek(max(0, offset - 1))
            for line in itertools.islice(file, int(offset > 0), None):
                if line.endswith(b"\n") and (found := step_of(line)) is not None:
                    return found, line[:-1]
            return sys.maxsize, b""

        offsets = range(os.fstat(file.fileno()).st_size)
        found, line = sound_from(
            bisect.bisect_left(offsets, step, key=lambda at: sound_from(at)[0])
        )
        if found == step:
            return line
    return None


def read_summary(folder: Path) -> dict[str, Any]:
    try:
        return msgspec.json.decode((folder / SUMMARY).read_bytes(), type=dict[str, Any])
    except (FileNotFoundError, msgspec.DecodeError):
        return {}


def whole_lines(path: Path) -> Iterator[bytes]:
    """Without their newlines. A writer may be in the middle of one more."""
    if path.exists():
        with path.open("rb") as file:
            for line in file:
                if not line.endswith(b"\n"):
                    return
                yield line[:-1]


def lines_backwards(path: Path) -> Iterator[tuple[bytes, int]]:
    """Each whole line from the last to the first, with the offset just after it."""
    # Not by mmap, which kills the process if somebody cuts the file meanwhile.
    with suppress(FileNotFoundError), path.open("rb") as file:
        start, text = os.fstat(file.fileno()).st_size, b""
        while start:
            size = min(start, max(len(text), _READ_BYTES))
            file.seek(start := start - size)
            if len(chunk := file.read(size)) < size:
                text = b""  # It was cut.
            text = chunk + text
            end = text.rfind(b"\n") + 1
            while end and ((begin := text.rfind(b"\n", 0, end - 1) + 1) or not start):
                yield text[begin : end - 1], start + end
                end = begin
            text = text[:end]
