"""whole/: each file that a run publishes in parts, joined under its own name.

The parts are the record: a file whose length is not the noted one is joined again, and so is one
that is missing when the folder is opened. See journal/whole-files.md.
"""

import contextlib
import errno
import itertools
import json
import logging
import os
import shutil
from collections.abc import Iterable, Iterator
from pathlib import Path, PurePath
from typing import Any, BinaryIO

import msgspec
from msgspec import Struct

from lockstep import durable
from lockstep.output import folder
from lockstep.output.compressed import Merger, Unmergeable, chunks_of
from lockstep.output.parts import File, Part, files_in, joined_in, parts_of, unbroken

log = logging.getLogger(__name__)

_OF_THE_DISK = (errno.ENOSPC, errno.EDQUOT, errno.EFBIG, errno.EIO)
_FORMAT = 2  # Up to 1, a compressed file could have several streams.


class _Progress(Struct):
    step: int = -1
    sizes: dict[str, int] = {}  # Of the files that have several parts.
    format: int = 1


class WholeFiles:
    def __init__(self, out: Path) -> None:
        self._out = out
        self._warned: set[str] = set()
        self._has_restored = False
        self._unfinished: dict[str, Merger] = {}  # Of the files whose last part ends in a stream.
        self._progress = _read_progress(out)
        if self._progress.format < _FORMAT:
            self._upgrade()

    def catch_up(self, again: bool = False) -> None:
        """With results.jsonl. `again` is for when that has changed other than at its end."""
        before = self._progress = _Progress(format=_FORMAT) if again else self._progress
        last = folder.last_step(self._out)
        was_cut = last < before.step  # The files then have parts that will come again.
        files: dict[str, File] = {}
        for line in self._lines(before.step) if is_wanted(self._out) else ():
            files |= {path: file for path, file in files_in(line) if path not in files}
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
        if not self._has_restored and before.step >= 0 and is_wanted(self._out):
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
                parts, _ = parts_of(self._out, file, iter([line]))
                if parts[0].continues:
                    parts, _ = parts_of(self._out, file, unbroken(self._lines()))
                restored.append(self._write(path, parts))
            except (OSError, ValueError, TypeError, AttributeError) as error:
                log.warning("%s/%s is missing: %s", folder.WHOLE, path, error)
                if isinstance(error, OSError) and error.errno in _OF_THE_DISK:
                    for each in restored:
                        each.unlink(missing_ok=True)
                    return

    def _missing(self) -> Iterator[tuple[str, File, dict[str, Any]]]:
        """Each with its latest line, if that line's part is there and no file has its place."""
        whole, seen = self._out / folder.WHOLE, {*self._warned}
        for line in self._lines():
            for path, file in files_in(line):
                if path in seen:
                    continue
                seen.add(path)
                is_replaced = any(map(os.path.isfile, (whole / e for e in PurePath(path).parents)))
                part = self._out / str(line.get(file.prefix + file.latest_name))
                if not (os.path.lexists(whole / path) or is_replaced) and os.path.lexists(part):
                    yield path, file, line

    def _join(self, path: str, of: File, sizes: dict[str, int]) -> None:
        target = self._target(path)
        parts, void = parts_of(self._out, of, self._lines(self._progress.step))
        is_whole = target.is_file() and target.stat().st_size == sizes.get(path)
        if not (parts[0].continues and is_whole and not void and self._extend(path, parts)):
            if parts[0].continues and path in self._warned:  # It would only fail again.
                return
            parts, _ = parts_of(self._out, of, unbroken(self._lines()))
            self._write(path, parts)
        sizes.pop(path, None)
        if parts[-1].continues and target.exists():
            sizes[path] = target.stat().st_size

    def _extend(self, path: str, parts: list[Part]) -> bool:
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

    def _write(self, path: str, parts: list[Part]) -> Path:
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

    def _append(self, path: str, parts: list[Part], file: BinaryIO) -> None:
        if not Merger.of(path, file):
            self._copy(parts, file)
        elif any(each.patches for each in parts):  # They fit only the parts' own bytes.
            raise Unmergeable
        else:
            self._merge(path, (each.read(self._out) for each in parts), file)

    def _merge(self, path: str, parts: Iterable[Iterator[bytes]], file: BinaryIO) -> None:
        merger = self._unfinished.pop(path, None) or Merger.of(path, file)
        assert merger is not None
        for chunks in parts:
            merger.extend(file, chunks)
        if merger.is_within_a_stream:  # Another process has to join the file again.
            self._unfinished[path] = merger

    def _copy(self, parts: list[Part], file: BinaryIO) -> None:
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


def is_wanted(out: Path) -> bool:
    """Who links files/ to another disk may have no room for them here."""
    parts = out / "files"
    is_elsewhere = parts.is_symlink() or parts.is_mount()
    return (out / folder.WHOLE if is_elsewhere else parts).exists()


def noted_sizes(out: Path) -> dict[str, int]:
    """Of the files that have several parts."""
    return _read_progress(out).sizes


def _read_progress(out: Path) -> _Progress:
    try:
        return msgspec.json.decode((out / folder.JOINED).read_bytes(), type=_Progress)
    except (OSError, ValueError):
        return _Progress(format=_FORMAT)


@contextlib.contextmanager
def _replacing(target: Path) -> Iterator[BinaryIO]:
    draft = target.with_name(".partial")
    try:
        with draft.open("w+b") as file:
            yield file
            _sync(file)
        draft.replace(target)
        durable.sync(target.parent)
    finally:
        draft.unlink(missing_ok=True)


def _sync(file: BinaryIO) -> None:
    file.flush()
    os.fdatasync(file.fileno())
