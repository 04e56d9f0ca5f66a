"""whole/: each file that a run publishes in parts, joined under its own name.

A line's `whole_files` maps the names of its parts to paths. Those in its `continued` follow the
earlier parts, and `heads` may give such a file a new start, in hexadecimal. `taken_back` first
voids so many bytes of the latest parts. The parts are the record: a file whose length is not the
noted one is joined again. See journal/whole-files.md.
"""

import itertools
import json
import logging
import os
import shutil
from collections.abc import Iterator
from pathlib import Path, PurePath
from typing import Any, BinaryIO, NamedTuple

import msgspec
from msgspec import Struct

from lockstep import durable
from lockstep.output import folder

log = logging.getLogger(__name__)

_PATHS, _CONTINUED, _HEADS, _TAKEN_BACK = "whole_files", "continued", "heads", "taken_back"


class _Progress(Struct):
    step: int = -1
    sizes: dict[str, int] = {}  # Of the files that have several parts.


class _Name(NamedTuple):
    prefix: str  # Of all its values, such as `replica0.`. It becomes a folder.
    name: str


class _Part(NamedTuple):
    file: str
    continues: bool
    head: bytes
    cut: int  # So many bytes at its end are void.


class WholeFiles:
    def __init__(self, out: Path) -> None:
        self._out = out
        self._warned: set[str] = set()
        try:
            self._progress = msgspec.json.decode((out / folder.JOINED).read_bytes(), type=_Progress)
        except (OSError, ValueError):
            self._progress = _Progress()

    def catch_up(self, again: bool = False) -> None:
        """With results.jsonl. `again` is for when that has changed other than at its end."""
        progress = self._progress = _Progress() if again else self._progress
        names: dict[str, _Name] = {}
        for line in self._lines(progress.step) if self._is_wanted() else ():
            names |= {path: name for path, name in _paths_in(line) if path not in names}
        for path, name in names.items():
            try:
                self._join(path, name)
            except (OSError, ValueError, TypeError, AttributeError) as error:
                progress.sizes.pop(path, None)
                if path not in self._warned:
                    log.warning("%s/%s lacks the latest parts: %s", folder.WHOLE, path, error)
                self._warned.add(path)
        progress.step = folder.last_step(self._out)
        if names or (again and (self._out / folder.JOINED).exists()):
            durable.replace_file(self._out / folder.JOINED, msgspec.json.encode(progress))

    def _is_wanted(self) -> bool:
        """Who links files/ to another disk may have no room for them here."""
        parts = self._out / "files"
        is_elsewhere = parts.is_symlink() or parts.is_mount()
        return (self._out / folder.WHOLE if is_elsewhere else parts).exists()

    def _join(self, path: str, name: _Name) -> None:
        if PurePath(path).is_absolute() or ".." in PurePath(path).parts:
            raise ValueError("its path leads out of the folder")
        target, sizes = self._out / folder.WHOLE / path, self._progress.sizes
        parts, void = _parts_of(self._out, name, self._lines(self._progress.step))
        is_whole = target.is_file() and target.stat().st_size == sizes.get(path)
        if parts[0].continues and is_whole and not void:
            with target.open("r+b") as file:
                self._append(parts, file)
        else:
            if parts[0].continues and path in self._warned:  # It would only fail again.
                return
            parts, _ = _parts_of(self._out, name, self._unbroken_lines())
            draft = target.with_name(".partial")
            target.parent.mkdir(parents=True, exist_ok=True)
            try:
                with draft.open("wb") as file:
                    self._append(parts, file)
                draft.replace(target)
            finally:
                draft.unlink(missing_ok=True)
            if parts[0].continues and not target.stat().st_size:  # Even its start was taken back.
                target.unlink()
        sizes.pop(path, None)
        if parts[-1].continues and target.exists():
            sizes[path] = target.stat().st_size

    def _append(self, parts: list[_Part], file: BinaryIO) -> None:
        for part in parts:
            file.seek(0, os.SEEK_END)
            with (self._out / part.file).open("rb") as source:
                shutil.copyfileobj(source, file, 1 << 20)
            if part.cut:
                file.truncate(file.tell() - part.cut)
            file.seek(0)
            file.write(part.head)
        file.flush()
        os.fdatasync(file.fileno())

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


def _paths_in(line: dict[str, Any]) -> Iterator[tuple[str, _Name]]:
    for key, paths in line.items():
        if key.rpartition(".")[2] == _PATHS and isinstance(paths, dict):
            prefix = key.removesuffix(_PATHS)
            for name, path in paths.items():
                yield str(PurePath(prefix.rstrip("."), str(path))), _Name(prefix, name)


def _parts_of(out: Path, of: _Name, lines: Iterator[dict[str, Any]]) -> tuple[list[_Part], int]:
    """In order, since the file last began afresh, and how many bytes before them are void.

    The lines go backwards.
    """
    parts, void = [], 0
    for line in lines:
        if folder.FILE_NAME.fullmatch(file := line.get(of.prefix + of.name, "")):
            if void and void >= (size := (out / file).stat().st_size):
                void -= size
            else:
                head = bytes.fromhex(line.get(of.prefix + _HEADS, {}).get(of.name, ""))
                parts.append(
                    _Part(file, of.name in line.get(of.prefix + _CONTINUED, ()), head, void)
                )
                void = 0
                if not parts[-1].continues:
                    break
            void += line.get(of.prefix + _TAKEN_BACK, {}).get(of.name, 0)
    if not parts:
        raise ValueError("no file has that name")
    return parts[::-1], void
