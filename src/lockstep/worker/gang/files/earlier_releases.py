"""Takes over the files of a run that 0.10.0 or an earlier release has stopped.

On a cluster its pieces had whole files. A local run had them only in `written/`, with notes of what
unsaved steps had done there. docs/internals/formats.md describes both.
"""

import contextlib
import io
import json
import os
import shutil
import stat
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any, BinaryIO, NamedTuple

import msgspec
import xxhash
from msgspec import structs

from lockstep.packed import torn
from lockstep.protocol.saved_folder import (
    CHUNK_BYTES,
    FOLDER,
    GONE,
    Entry,
    Kind,
    Life,
    Maker,
    WholeFiles,
)
from lockstep.worker.gang.files import versions
from lockstep.worker.gang.files.holding import Holding
from lockstep.worker.gang.files.tree import link_entry

_OF_SHAPE, _ABSENT = b"\0", -1


class _Length(NamedTuple):
    step: int
    nbytes: int
    changed_ns: int
    head: str
    digest: str  # Of all between the head and the tail.
    tail: str


def notes_of(written: Path) -> Path:
    return written.with_name(".lockstep")


def has_local_files(written: Path) -> bool:
    """Whether ranks have put them there, and no client."""
    notes = notes_of(written)
    has_any = (notes / "written.jsonl").exists() or any(written.glob("*"))
    return has_any and not (notes / "applied.json").exists()


def add_whole_files(holding: Holding, packed: bytes) -> None:
    for name, file in msgspec.msgpack.decode(packed, type=WholeFiles).items():
        if name.startswith(_OF_SHAPE):
            to = None if file.data == _OF_SHAPE else file.data
            name, entry = name[1:], _shape(to, is_of_a_start=bool(file.mode))
        elif file.data is None:
            entry = GONE
        else:
            entry = _add(holding, io.BytesIO(file.data), file.mode, file.changed_ns)
        entry = structs.replace(entry, since=file.since)
        if entry.kind is Kind.FILE or not holding.index.entries.get(name, GONE).nbytes:
            holding.index.entries[name] = entry
    holding.pack_the_rest(0)


def add_local_files(holding: Holding, written: Path, first_step: int, spare: Path) -> None:
    """As far as the notes tell, without what the steps from `first_step` on have done."""
    (notes_of(written) / "written.lock").touch()  # The client then puts the old files away.
    stamps = versions.scan(os.fsencode(written))
    lengths, entries = _lengths_to_go_back_to(written, first_step), dict[bytes, Entry]()
    for name, stamp in stamps.items():
        path, length = written / os.fsdecode(name), lengths.get(os.fsdecode(name))
        if stat.S_ISLNK(stamp.mode):
            entries[name] = _shape(os.readlink(os.fsencode(path)))  # noqa: PTH115
        elif stat.S_ISDIR(stamp.mode):
            entries[name] = _shape(b"")
        elif not (length and length.nbytes == _ABSENT):
            with tempfile.NamedTemporaryFile(dir=spare) as copy:
                shutil.copyfile(path, copy.name)
                if length:
                    os.pwrite(copy.fileno(), bytes.fromhex(length.head), 0)
                    tail = bytes.fromhex(length.tail)
                    os.pwrite(copy.fileno(), tail, length.nbytes - len(tail))
                    copy.truncate(length.nbytes)
                torn.mend(Path(copy.name))
                changed_ns = length.changed_ns if length else stamp.changed_ns
                entries[name] = _add(holding, copy.file, stat.S_IMODE(stamp.mode), changed_ns)
    for name, entry in _shape_before(written, first_step).items():
        if entries.get(name, GONE).kind is not Kind.FILE:
            entries[name] = entry
    holding.index.marked = {**entries}  # So the first step publishes them.
    holding.pack_the_rest(0)


def _add(holding: Holding, file: BinaryIO | Any, mode: int, changed_ns: int) -> Entry:
    whole = xxhash.xxh3_128()

    def chunks() -> Iterator[bytes]:
        while chunk := file.read(CHUNK_BYTES):
            whole.update(chunk)
            yield chunk

    digests = holding.add_file(chunks())
    facts = whole.digest(), file.tell(), mode, changed_ns, digests
    return Entry(Kind.FILE, *facts, life=Life.GROWN)  # Then it stays if it is begun afresh.


def _shape(to: bytes | None, is_of_a_start: bool = False) -> Entry:
    if to is None:
        return GONE
    maker = Maker.START if is_of_a_start else Maker.BOTH if to else Maker.STEP
    return structs.replace(link_entry(to) if to else FOLDER, maker=maker)


def _lines(path: Path) -> Iterator[list[Any]]:
    """Without their format. A kill may have torn one."""
    with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
        for line in file:
            with contextlib.suppress(ValueError):
                yield json.loads(line)[1:]


def _shape_before(written: Path, first_step: int) -> dict[bytes, Entry]:
    """Of the links and folders that have notes."""
    shape: dict[bytes, Entry] = {}
    for name, to, step, start, is_final in _lines(notes_of(written) / "written.jsonl"):
        if name and to != "\0":
            entry = _shape(None if to is None else os.fsencode(to), bool(start and to))
            is_void = step >= first_step and not is_final
            key = os.fsencode(name)
            shape[key] = shape.get(key, GONE) if is_void else entry
    return shape


def _lengths_to_go_back_to(written: Path, first_step: int) -> dict[str, _Length]:
    """All files go back or none, since a step may have moved saved bytes from one to another."""
    saved, later = dict[str, _Length](), dict[str, bool]()
    for _, name, *fields in _lines(notes_of(written) / "lengths.jsonl"):
        if not name:
            saved, later = {}, {}
        elif (length := _Length(*fields)).step < first_step:
            saved[name] = length
        else:
            later[name] = later.get(name, False) or length.nbytes == _ABSENT
    there = {name: length for name, length in saved.items() if length.nbytes != _ABSENT}
    have_only_grown = all(name in saved and not was_removed for name, was_removed in later.items())
    fits = have_only_grown and all(_has_middle(written / n, each) for n, each in there.items())
    return saved if fits else {}


def _has_middle(path: Path, length: _Length) -> bool:
    span = range(len(length.head) // 2, length.nbytes - len(length.tail) // 2, CHUNK_BYTES)
    with contextlib.suppress(OSError), path.open("rb") as file:
        middle = xxhash.xxh3_128()
        for at in span:
            middle.update(os.pread(file.fileno(), min(CHUNK_BYTES, span.stop - at), at))
        return middle.hexdigest() == length.digest and path.stat().st_size >= length.nbytes
    return False
