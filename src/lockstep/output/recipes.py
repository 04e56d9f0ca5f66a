"""How to make each file of written/ from the changes that a folder's results have."""

import json
import os
import shutil
from collections.abc import Collection, Iterator
from pathlib import Path, PurePath
from typing import NamedTuple

import xxhash

from lockstep.output import folder, left_step
from lockstep.protocol import file_changes
from lockstep.protocol.file_changes import Change

_READ_BYTES = 1 << 20
_DISPLACED = ".displaced"


class _Part(NamedTuple):
    change: Change
    file: Path  # It has the change's bytes, from that offset on.
    offset: int

    def spans(self) -> Iterator[tuple[int, bytes]]:
        with self.file.open("rb") as source:
            source.seek(self.offset)
            for start, nbytes in self.change.spans:
                for at in range(start, start + nbytes, _READ_BYTES):
                    yield at, source.read(min(_READ_BYTES, start + nbytes - at))


class Checksum:
    """Of one file. It reads only what was added since, unless anybody else has touched the file."""

    def __init__(self) -> None:
        self._state, self._nbytes = xxhash.xxh3_128(), 0
        self._stamp: tuple[int, ...] = ()

    def before_change(self, fd: int, first: int) -> None:
        """No byte before that offset will change."""
        if first < self._nbytes or self._stamp != folder.stamp_of(fd):
            self._state, self._nbytes = xxhash.xxh3_128(), 0

    def digest(self, fd: int) -> bytes:
        self._stamp = folder.stamp_of(fd)
        while data := os.pread(fd, _READ_BYTES, self._nbytes):
            self._state.update(data)
            self._nbytes += len(data)
        return self._state.digest()


class Recipe(NamedTuple):
    base: str | None  # The name whose earlier bytes it needs, if any.
    parts: list[_Part]

    @property
    def change(self) -> Change:
        return self.parts[-1].change

    @property
    def may_be_whole(self) -> bool:
        return sum(part.change.given_bytes for part in self.parts) >= self.change.nbytes

    def fits(self, path: Path) -> bool:
        if path.stat().st_size != self.change.nbytes:
            return False
        with path.open("rb", buffering=0) as file:
            return Checksum().digest(file.fileno()) == self.change.digest

    def make(self, draft: Path, base: Path | None) -> bool:
        """Returns whether it has come out right."""
        draft.unlink(missing_ok=True)
        if base:
            shutil.copyfile(base, draft)
        with draft.open("rb+" if base else "wb") as file:
            for part in self.parts:
                file.truncate(part.change.nbytes)
                for at, data in part.spans():
                    file.seek(at)
                    file.write(data)
        return self.fits(draft)

    def add_to(self, path: Path, checksum: Checksum) -> bool:
        """In place, so that a growing file is not copied. If that fails, it stays as it was."""
        sizes = [had := path.stat().st_size, *(part.change.nbytes for part in self.parts)]
        spans = (span for part in self.parts for span in part.change.spans)
        overwritten = [(at, min(nbytes, had - at)) for at, nbytes in spans if at < had]
        if sizes != sorted(sizes) or 2 * sum(nbytes for _, nbytes in overwritten) > had:
            return False
        with path.open("rb+") as file:
            olds = [(at, os.pread(file.fileno(), nbytes, at)) for at, nbytes in overwritten]
            checksum.before_change(file.fileno(), min([had, *(at for at, _ in overwritten)]))
            for at, data in (span for part in self.parts for span in part.spans()):
                file.seek(at)
                file.write(data)
            file.truncate(self.change.nbytes)
            if checksum.digest(file.fileno()) == self.change.digest:
                return True
            file.truncate(had)
            for at, data in olds:
                file.seek(at)
                file.write(data)
        return False


def read(
    out: Path, after: int, in_full: Collection[str] | None = None
) -> tuple[dict[str, Recipe], bool]:
    """By name, from the steps after that one. It also says whether all their files were there.

    If only some names are wanted `in_full`, the others have just their last change.
    """
    recipes, replaced, is_complete = dict[str, Recipe](), dict[str, Recipe](), True
    if in_full is not None:
        in_full = {*in_full, *(name.replace(f"{_DISPLACED}/", "/") for name in in_full)}
    for path in _files_of_changes(out, after):
        try:
            with path.open("rb") as file:
                changes = [*file_changes.read(file)]
        except (FileNotFoundError, ValueError):
            is_complete = False
            continue
        for change, offset in changes:
            name, source = _name(change.name), _name(change.source)
            if name is None or (source and name in recipes):  # Several nodes may set one aside.
                continue
            if change.is_whole and name in recipes:
                replaced[name] = recipes[name]
            if change.is_whole:
                recipes[name] = Recipe(None, [])
            elif source:
                older = replaced.get(source)
                is_older = older is not None and older.change.digest == change.digest
                base, parts = (older if is_older else recipes.get(source)) or Recipe(source, [])
                recipes[name] = Recipe(base, [*parts])
            elif in_full is not None and name not in in_full:
                recipes[name] = Recipe(name, [])
            recipes.setdefault(name, Recipe(name, [])).parts.append(_Part(change, path, offset))
    return {_place_of(name, recipes): each for name, each in recipes.items()}, is_complete


def _place_of(name: str, recipes: dict[str, Recipe]) -> str:
    """A file or a link may have taken its folder's name, where ranks did not know of it."""
    change, at = recipes[name].change, 0
    while (change.digest or change.link is not None) and (at := name.find("/", at + 1)) > 0:
        if (above := recipes.get(name[:at])) and (above.change.digest or above.change.link):
            return f"{name[:at]}{_DISPLACED}{name[at:]}"
    return name


def _name(given: bytes) -> str | None:
    """Unless it leads out of the folder."""
    path = PurePath(os.fsdecode(given))
    return None if path.is_absolute() or ".." in path.parts or not path.parts else str(path)


def _files_of_changes(out: Path, after: int) -> list[Path]:
    found = [left] if after < 0 and (left := left_step.file_in(out)).exists() else []
    for line, _ in folder.lines_backwards(out / folder.RESULTS):
        if (step := folder.step_of(line)) is not None and step <= after:
            break
        if step is not None and file_changes.VALUE.encode() in line:
            name = str(json.loads(line).get(file_changes.VALUE))
            if folder.FILE_NAME.fullmatch(name) and name.endswith(file_changes.SUFFIX):
                found.append(out / name)
    return found[::-1]
