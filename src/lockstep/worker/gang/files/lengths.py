"""Notes how long each file of `written/` was after each step, to take back what unsaved ones add.

See journal/files-of-unsaved-steps.md.
"""

import contextlib
import json
import os
import shutil
from collections.abc import Iterable, Mapping, Set
from pathlib import Path
from typing import BinaryIO, NamedTuple

import xxhash

from lockstep.errors import check_format
from lockstep.protocol.gang import Launch
from lockstep.worker.gang.files.history import notes_of

_FORMAT, _NAME, _UNSAVED = 1, "lengths.jsonl", "unsaved"
_HEAD_BYTES, _TAIL_BYTES = 128, 32  # A binary file may count its frames there, or end in a trailer.
_END_BYTES = 1024
_CHUNK_BYTES = 1 << 20  # A file up to that size is read whole in each step.
_ABSENT = _BEFORE_ALL = -1
_ANEW = ""  # In place of a name: all earlier notes are void.


class _Note(NamedTuple):
    name: str
    step: int
    nbytes: int = _ABSENT
    changed_ns: int = 0
    head: str = ""  # These three are in hex. The digest is of all between the other two.
    digest: str = ""
    tail: str = ""


class _Reading(NamedTuple):
    """How far a growing file has been read."""

    inode: int
    span: range
    hasher: xxhash.xxh3_128


class Lengths:
    """For one node's launch. Make it, and add to it, only with the lock of the folder."""

    def __init__(self, kept: Path, launch: Launch, names: Set[str]) -> None:
        """With the `names` of the kept files. It takes back all that unsaved steps did, or nothing.

        They may have moved a saved step's bytes from a file that cannot be put back to another.
        """
        self._path, self._first = notes_of(kept) / _NAME, launch.first_new
        self._launch = [launch.generation, launch.first_new]
        self._readings: dict[str, _Reading] = {}
        self._grown: dict[str, _Note] = {}  # As the last saved step left them.
        self.unsaved: set[str] = set()  # The files that no saved step has made.
        found = self._read()
        if launch.is_trial or any(by[0] > launch.generation for by, _ in found):
            return  # The later steps are not this launch's to take back.
        own = {note.name for by, note in found if by == self._launch}  # Of its other nodes.
        notes = [note for _, note in found if note.name not in own]
        saved = {note.name: note for note in notes if note.step < self._first}
        later = (note for note in notes if note.step >= self._first)
        there = [each for each in saved.values() if each.nbytes != _ABSENT]
        changed = [each for each in there if not _is_as_noted(kept / each.name, each)]
        if all(each.name in saved and each.nbytes != _ABSENT for each in later) and all(
            _can_be_put_back(kept / each.name, each) for each in changed
        ):
            self._grown = {each.name: each for each in changed}
            self.unsaved = saved.keys() - {each.name for each in there}
            names = names - saved.keys() - own
        else:
            self._write([_Note(_ANEW, self._first)])
        self._write([self._note(name, self._first - 1, kept / name) for name in sorted(names)])

    def take_back(self, name: str, path: Path, keeps_rest: bool = False) -> bool:
        """From that copy of a file, what unsaved steps have appended. Returns whether it has."""
        if not ((note := self._grown.get(name)) and _can_be_put_back(path, note)):
            return False
        head, tail = bytes.fromhex(note.head), bytes.fromhex(note.tail)
        with path.open("rb+") as file:
            if keeps_rest:  # The user may have added it.
                rest = self._path.with_name(_UNSAVED) / f"{name}.from-step-{self._first}"
                rest.parent.mkdir(parents=True, exist_ok=True)
                with rest.open("ab") as copy:
                    file.seek(note.nbytes)
                    shutil.copyfileobj(file, copy)
            os.pwrite(file.fileno(), head, 0)
            os.pwrite(file.fileno(), tail, note.nbytes - len(tail))
            file.truncate(note.nbytes)
        os.utime(path, ns=(note.changed_ns, note.changed_ns))
        return True

    def add_new(self, names: Iterable[str]) -> None:
        """Before they are kept."""
        self._write([_Note(name, _BEFORE_ALL) for name in names])

    def add(self, step: int, removed: Iterable[str], changed: Mapping[str, Path]) -> None:
        """What a start or a replay has written goes with the next new step."""
        step = max(step, self._first)
        notes = [self._note(name, step, path) for name, path in changed.items()]
        self._write([*(_Note(name, step) for name in removed), *notes])

    def _note(self, name: str, step: int, path: Path) -> _Note:
        with contextlib.suppress(FileNotFoundError, PermissionError), path.open("rb") as file:
            return self._measure(name, step, file)
        return _Note(name, step, 0)  # Nothing fits it.

    def _measure(self, name: str, step: int, file: BinaryIO) -> _Note:
        found, head = os.fstat(file.fileno()), file.read(_HEAD_BYTES)
        nbytes, is_binary = found.st_size, b"\0" in head
        head = head[: nbytes * is_binary]
        span = range(len(head), max(len(head), nbytes - _TAIL_BYTES * is_binary))
        hasher, at, last = xxhash.xxh3_128(), span.start, self._readings.pop(name, None)
        is_same = last and (last.inode, last.span.start) == (found.st_ino, at)
        if last and is_same and last.span.stop <= span.stop:
            # If it has changed within, the digest will not fit, and nothing is taken back.
            hasher, at = last.hasher, last.span.stop
        _feed(hasher, file, range(at, span.stop))
        if nbytes > _CHUNK_BYTES:
            self._readings[name] = _Reading(found.st_ino, span, hasher)
        tail = os.pread(file.fileno(), nbytes - span.stop, span.stop)
        parts = head.hex(), hasher.hexdigest(), tail.hex()
        return _Note(name, step, nbytes, found.st_mtime_ns, *parts)

    def _write(self, notes: list[_Note]) -> None:
        """They outlast a power cut, or a saved step's bytes would be taken back."""
        if notes:
            with self._path.open("a") as file:  # The first break ends a line that a kill has torn.
                file.write("".join(f"\n{json.dumps([_FORMAT, self._launch, *e])}" for e in notes))
                file.flush()
                os.fdatasync(file.fileno())

    def _read(self) -> list[tuple[list[int], _Note]]:
        """Each with its launch."""
        notes = []
        with contextlib.suppress(FileNotFoundError), self._path.open("rb") as file:
            for line in file:
                with contextlib.suppress(ValueError):
                    format, launch, *fields = json.loads(line)
                    check_format(format, _FORMAT, str(self._path))
                    notes.append((launch, _Note(*fields)))
                    if fields[0] == _ANEW:
                        notes.clear()
        return notes


def _is_as_noted(path: Path, note: _Note) -> bool:
    """A small file is compared too, since two writes within a few ms leave the same time."""
    with contextlib.suppress(OSError):
        if ((found := path.stat()).st_size, found.st_mtime_ns) == (note.nbytes, note.changed_ns):
            return note.nbytes > _CHUNK_BYTES or _has_middle(path, note)
    return False


def _can_be_put_back(path: Path, note: _Note) -> bool:
    with contextlib.suppress(OSError):
        is_long = path.stat().st_size >= note.nbytes
        return is_long and os.access(path, os.W_OK) and _has_middle(path, note)
    return False


def _has_middle(path: Path, note: _Note) -> bool:
    span = range(len(note.head) // 2, note.nbytes - len(note.tail) // 2)
    with path.open("rb") as file:
        _feed(hasher := xxhash.xxh3_128(), file, span)
    return hasher.hexdigest() == note.digest


def has_grown_from(new: BinaryIO, old: BinaryIO) -> bool:
    """Whether a binary file still has its old end, and more. It may index its frames anywhere."""
    at = old.seek(0, os.SEEK_END) - _END_BYTES
    if at < 0 or b"\0" not in _read_at(old, 0, _HEAD_BYTES):
        return False
    end, found = _read_at(old, at, _END_BYTES), _read_at(new, at, _END_BYTES + 1)
    return len({*end}) > 1 and found[:-1] == end


def _read_at(file: BinaryIO, at: int, nbytes: int) -> bytes:
    file.seek(at)
    return file.read(nbytes)


def _feed(hasher: xxhash.xxh3_128, file: BinaryIO, span: range) -> None:
    for at in span[::_CHUNK_BYTES]:
        hasher.update(os.pread(file.fileno(), min(_CHUNK_BYTES, span.stop - at), at))
