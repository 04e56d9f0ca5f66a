"""whole/: each file that a run publishes in parts, joined under its own name.

A line's `whole_files` maps the names of its parts to paths. Those in its `continued` follow the
earlier parts, and `heads` may give such a file a new start, in hexadecimal,
as `patches` may at any place. `taken_back` first
voids so many bytes of the latest parts. The parts are the record: a file whose length is not the
noted one is joined again, and so is one that is missing when the folder is opened.
See journal/whole-files.md.
"""

import contextlib
import errno
import itertools
import json
import logging
import os
import re
import shutil
from collections.abc import Iterable, Iterator
from pathlib import Path, PurePath
from typing import Any, BinaryIO, NamedTuple

import msgspec
from msgspec import Struct

from lockstep import durable
from lockstep.output import folder
from lockstep.output.compressed import Merger, Unmergeable, chunks_of

log = logging.getLogger(__name__)

_PATHS, _CONTINUED, _HEADS, _TAKEN_BACK = "whole_files", "continued", "heads", "taken_back"
_PATCHES = "patches"
_QUIT = "quit"  # A failure, although the step's parts are not named so.
_OF_A_FAILED_STEP = re.compile(r".*-\d+\.failed\.\w+")
_OF_THE_DISK = (errno.ENOSPC, errno.EDQUOT, errno.EFBIG, errno.EIO)
_FORMAT = 2  # Up to 1, a compressed file could have several streams.


class _Progress(Struct):
    step: int = -1
    sizes: dict[str, int] = {}  # Of the files that have several parts.
    format: int = 1


class _File(NamedTuple):
    prefix: str  # Of all its values, such as `replica0.`. It becomes a folder.
    path: str
    latest_name: str

    def name_in(self, line: dict[str, Any]) -> str | None:
        """In another step it may have another name, and its name may be another file's."""
        paths = line.get(self.prefix + _PATHS)
        if paths is None or paths.get(self.latest_name) == self.path:  # Early releases gave none.
            return self.latest_name
        return next((name for name, path in paths.items() if path == self.path), None)


class _Part(NamedTuple):
    file: str
    continues: bool
    patches: list[tuple[int, bytes]]
    cut: int  # So many bytes at its end are void.


class WholeFiles:
    def __init__(self, out: Path) -> None:
        self._out = out
        self._warned: set[str] = set()
        self._has_restored = False
        self._unfinished: dict[str, Merger] = {}  # Of the files whose last part ends in a stream.
        try:
            self._progress = msgspec.json.decode((out / folder.JOINED).read_bytes(), type=_Progress)
        except (OSError, ValueError):
            self._progress = _Progress(format=_FORMAT)
        if self._progress.format < _FORMAT:
            self._upgrade()

    def catch_up(self, again: bool = False) -> None:
        """With results.jsonl. `again` is for when that has changed other than at its end."""
        before = self._progress = _Progress(format=_FORMAT) if again else self._progress
        last = folder.last_step(self._out)
        was_cut = last < before.step  # The files then have parts that will come again.
        files: dict[str, _File] = {}
        for line in self._lines(before.step) if self._is_wanted() else ():
            files |= {path: file for path, file in _files_in(line) if path not in files}
        sizes = {} if was_cut else dict(before.sizes)
        for path, file in reversed(files.items()):  # The latest come last.
            try:
                self._join(path, file, sizes)
            except (OSError, ValueError, TypeError, AttributeError) as error:
                if isinstance(error, OSError) and error.errno in _OF_THE_DISK:
                    raise  # The next call joins the same parts.
                sizes.pop(path, None)
                if path not in self._warned:
                    log.warning("%s/%s lacks the latest parts: %s", folder.WHOLE, path, error)
                self._warned.add(path)
        self._progress = _Progress(last, sizes, before.format)
        if files or was_cut or (again and (self._out / folder.JOINED).exists()):
            self._note_progress()
        if not self._has_restored and before.step >= 0 and self._is_wanted():
            self._restore()
        self._has_restored = True

    def forget(self) -> None:
        """Before an earlier step gets further parts, so that no crash leaves those out."""
        self._progress = _Progress(format=self._progress.format)
        if (self._out / folder.JOINED).exists():
            self._note_progress()

    def _note_progress(self) -> None:
        durable.replace_file(self._out / folder.JOINED, msgspec.json.encode(self._progress))

    def _upgrade(self) -> None:
        """Merges the streams of what an earlier release has joined. That needs no parts."""
        sizes = self._progress.sizes
        for path in sorted(joined_in(self._out)):
            target = self._target(path)
            try:
                if target.is_file() and sizes.get(path) in (None, target.stat().st_size):
                    with contextlib.suppress(Unmergeable):
                        self._merge_streams(path)
                    if path in sizes:
                        sizes[path] = target.stat().st_size
            except OSError as error:  # The next opening of the folder tries again.
                log.warning("OVITO may read only the start of %s: %s", target, error)
                return
        self._progress.format = _FORMAT
        self._note_progress()

    def _merge_streams(self, path: str) -> None:
        with (target := self._target(path)).open("rb") as old:
            if (counter := Merger.of(path, old)) and counter.has_several_streams(old):
                log.info("compressing %s again, so that OVITO reads all of it", target)
                with _replacing(target) as new:
                    old.seek(0)
                    self._merge(path, [chunks_of(old)], new)

    def _restore(self) -> None:
        """Brings deleted files back, unless they were deleted for lack of room."""
        restored: list[Path] = []
        for path, file, line in self._missing():
            try:
                parts, _ = _parts_of(self._out, file, iter([line]))
                if parts[0].continues:
                    parts, _ = _parts_of(self._out, file, self._unbroken_lines())
                restored.append(self._write(path, parts))
            except (OSError, ValueError, TypeError, AttributeError) as error:
                log.warning("%s/%s is missing: %s", folder.WHOLE, path, error)
                if isinstance(error, OSError) and error.errno in _OF_THE_DISK:
                    for each in restored:
                        each.unlink(missing_ok=True)
                    return

    def _missing(self) -> Iterator[tuple[str, _File, dict[str, Any]]]:
        """Each with its latest line, if that line's part is there and no file has its place."""
        whole, seen = self._out / folder.WHOLE, {*self._warned}
        for line in self._lines():
            for path, file in _files_in(line):
                if path in seen:
                    continue
                seen.add(path)
                is_replaced = any(map(os.path.isfile, (whole / e for e in PurePath(path).parents)))
                part = self._out / str(line.get(file.prefix + file.latest_name))
                if not (os.path.lexists(whole / path) or is_replaced) and os.path.lexists(part):
                    yield path, file, line

    def _is_wanted(self) -> bool:
        """Who links files/ to another disk may have no room for them here."""
        parts = self._out / "files"
        is_elsewhere = parts.is_symlink() or parts.is_mount()
        return (self._out / folder.WHOLE if is_elsewhere else parts).exists()

    def _join(self, path: str, of: _File, sizes: dict[str, int]) -> None:
        target = self._target(path)
        parts, void = _parts_of(self._out, of, self._lines(self._progress.step))
        is_whole = target.is_file() and target.stat().st_size == sizes.get(path)
        if not (parts[0].continues and is_whole and not void and self._extend(path, parts)):
            if parts[0].continues and path in self._warned:  # It would only fail again.
                return
            parts, _ = _parts_of(self._out, of, self._unbroken_lines())
            self._write(path, parts)
        sizes.pop(path, None)
        if parts[-1].continues and target.exists():
            sizes[path] = target.stat().st_size

    def _extend(self, path: str, parts: list[_Part]) -> bool:
        """Returns False if the file must be joined again instead."""
        with contextlib.suppress(Unmergeable), self._target(path).open("r+b") as file:
            self._append(path, parts, file)
            _sync(file)
            return True
        return False

    def _target(self, path: str) -> Path:
        if PurePath(path).is_absolute() or ".." in PurePath(path).parts or path == ".":
            raise ValueError("its path leads out of the folder")
        return self._out / folder.WHOLE / path

    def _write(self, path: str, parts: list[_Part]) -> Path:
        target = self._target(path)
        self._unfinished.pop(path, None)
        self._make_room(path)
        target.parent.mkdir(parents=True, exist_ok=True)
        with _replacing(target) as file:
            try:
                self._append(path, parts, file)
            except Unmergeable:  # It is only named like a compressed file.
                file.truncate(0)
                self._copy(parts, file)
        if parts[0].continues and not target.stat().st_size:  # Even its start was taken back.
            target.unlink()
        return target

    def _make_room(self, path: str) -> None:
        """A script may remove a file and make a folder of that name, or the reverse."""
        whole = self._out / folder.WHOLE
        obstacles = [whole / each for each in PurePath(path).parents if (whole / each).is_file()]
        for each in obstacles + [whole / path] * (whole / path).is_dir():
            names = (each.with_name(f"{each.name}.removed{n or ''}") for n in itertools.count())
            each.rename(next(name for name in names if not name.exists()))

    def _append(self, path: str, parts: list[_Part], file: BinaryIO) -> None:
        if not Merger.of(path, file):
            self._copy(parts, file)
        elif any(each.patches for each in parts):  # They fit only the parts' own bytes.
            raise Unmergeable
        else:
            self._merge(path, map(self._read, parts), file)

    def _merge(self, path: str, parts: Iterable[Iterator[bytes]], file: BinaryIO) -> None:
        merger = self._unfinished.pop(path, None) or Merger.of(path, file)
        assert merger is not None
        for chunks in parts:
            merger.extend(file, chunks)
        if merger.is_within_a_stream:  # Another process has to join the file again.
            self._unfinished[path] = merger

    def _read(self, part: _Part) -> Iterator[bytes]:
        with (self._out / part.file).open("rb") as source:
            yield from chunks_of(source, part.cut)

    def _copy(self, parts: list[_Part], file: BinaryIO) -> None:
        for part in parts:
            file.seek(0, os.SEEK_END)
            with (self._out / part.file).open("rb") as source:
                shutil.copyfileobj(source, file, 1 << 20)
            if part.cut:
                file.truncate(file.tell() - part.cut)
            end = file.tell() - part.cut
            for at, data in part.patches:
                if at and at + len(data) > end:
                    raise ValueError("a patch lies beyond its end")
                file.seek(at)
                file.write(data)

    def _lines(self, after: int = -1) -> Iterator[dict[str, Any]]:
        """From the last one back."""
        for line, _ in folder.lines_backwards(self._out / folder.RESULTS):
            if (step := folder.step_of(line)) is not None:
                if step <= after:
                    return
                yield json.loads(line)

    def _unbroken_lines(self) -> Iterator[dict[str, Any]]:
        for line, before in itertools.pairwise(itertools.chain(self._lines(), [{"step": -1}])):
            yield line
            if before["step"] != line["step"] - 1:
                raise ValueError(f"the folder has no step {line['step'] - 1}")


def joined_in(out: Path) -> set[str]:
    """The paths within whole/ that the folder's lines name. Other files there are the user's."""
    lines = (line for line in folder.whole_lines(out / folder.RESULTS) if _PATHS.encode() in line)
    whole = (json.loads(line) for line in lines if folder.step_of(line) is not None)
    paths = {PurePath(path) for line in whole for path, _ in _files_in(line)}
    return {str(path) for path in paths if not path.is_absolute() and ".." not in path.parts}


def is_note(name: str) -> bool:
    """Whether a result's dictionary of that name says how to join files."""
    return name.rpartition(".")[2] in (_PATHS, _HEADS, _PATCHES, _TAKEN_BACK)


def names_of_parts(line: dict[str, Any]) -> set[str]:
    return {file.prefix + file.latest_name for _, file in _files_in(line)}


@contextlib.contextmanager
def _replacing(target: Path) -> Iterator[BinaryIO]:
    draft = target.with_name(".partial")
    try:
        with draft.open("w+b") as file:
            yield file
            _sync(file)
        draft.replace(target)
    finally:
        draft.unlink(missing_ok=True)


def _sync(file: BinaryIO) -> None:
    file.flush()
    os.fdatasync(file.fileno())


def _files_in(line: dict[str, Any]) -> Iterator[tuple[str, _File]]:
    for key, paths in line.items():
        if key.rpartition(".")[2] == _PATHS and isinstance(paths, dict):
            prefix = key.removesuffix(_PATHS)
            for name, path in paths.items():
                yield str(PurePath(prefix.rstrip("."), str(path))), _File(prefix, path, name)


def _parts_of(out: Path, of: _File, lines: Iterator[dict[str, Any]]) -> tuple[list[_Part], int]:
    """In order, since the file last began afresh, and how many bytes before them are void.

    The lines go backwards.
    """
    parts: list[_Part] = []
    void = 0
    for line in lines:
        name = of.name_in(line)
        if not (name and folder.FILE_NAME.fullmatch(file := line.get(of.prefix + name, ""))):
            continue
        # A failed step that has only emptied the file leaves no bytes to take back.
        has_failed = _OF_A_FAILED_STEP.fullmatch(file) or line.get(of.prefix + _QUIT)
        may_be_void = void or (parts and has_failed)
        if may_be_void and void >= (size := (out / file).stat().st_size):
            void -= size
        else:
            given = [(0, line.get(of.prefix + _HEADS, {}).get(name))]
            given += line.get(of.prefix + _PATCHES, {}).get(name, [])
            patches = [(at, bytes.fromhex(text)) for at, text in given if text]
            parts.append(_Part(file, name in line.get(of.prefix + _CONTINUED, ()), patches, void))
            void = 0
            if not parts[-1].continues:
                break
        void += line.get(of.prefix + _TAKEN_BACK, {}).get(name, 0)
    if not parts:
        raise ValueError("no file has that name")
    return parts[::-1], void
