"""What a folder's lines say of the files that a run publishes in parts.

A line's `whole_files` maps the names of its parts to paths. Those in its `continued` follow the
earlier parts, and `heads` may give such a file a new start, in hexadecimal, as `patches` may at any
place. `taken_back` first voids so many bytes of the latest parts.
"""

import itertools
import json
import re
from collections.abc import Iterable, Iterator
from pathlib import Path, PurePath
from typing import Any, NamedTuple

from lockstep.output import folder
from lockstep.output.compressed import chunks_of

_PATHS, _CONTINUED, _HEADS, _TAKEN_BACK = "whole_files", "continued", "heads", "taken_back"
_PATCHES = "patches"
_QUIT = "quit"  # A failure, although the step's parts are not named so.
_OF_A_FAILED_STEP = re.compile(r".*-\d+\.failed\.\w+")
_NOTES = (_PATHS, _CONTINUED, _HEADS, _PATCHES, _TAKEN_BACK, _QUIT)


class File(NamedTuple):
    prefix: str  # Of all its values, such as `replica0.`. It becomes a folder.
    path: str
    latest_name: str

    def name_in(self, line: dict[str, Any]) -> str | None:
        """In another step it may have another name, and its name may be another file's."""
        paths = line.get(self.prefix + _PATHS)
        if paths is None or paths.get(self.latest_name) == self.path:  # Early releases gave none.
            return self.latest_name
        return next((name for name, path in paths.items() if path == self.path), None)


class Part(NamedTuple):
    file: str
    continues: bool
    patches: list[tuple[int, bytes]]
    cut: int  # So many bytes at its end are void.

    def read(self, out: Path) -> Iterator[bytes]:
        with (out / self.file).open("rb") as source:
            yield from chunks_of(source, self.cut)


def has_paths(line: bytes) -> bool:
    """Whether it may name parts. That spares decoding the others."""
    return _PATHS.encode() in line


def notes_of(line: dict[str, Any]) -> dict[str, Any]:
    """The line without the values that have no part in joining."""
    return {
        key: value
        for key, value in line.items()
        if key == "step" or isinstance(value, str) or key.rpartition(".")[2] in _NOTES
    }


def unbroken(lines: Iterable[dict[str, Any]]) -> Iterator[dict[str, Any]]:
    """Takes lines from the last one back, and raises where the folder lacks a step."""
    for line, before in itertools.pairwise(itertools.chain(lines, [{"step": -1}])):
        yield line
        if before["step"] != line["step"] - 1:
            raise ValueError(f"the folder has no step {line['step'] - 1}")


def joined_in(out: Path) -> set[str]:
    """The paths within whole/ that the folder's lines name. Other files there are the user's."""
    lines = filter(has_paths, folder.whole_lines(out / folder.RESULTS))
    whole = (json.loads(line) for line in lines if folder.step_of(line) is not None)
    paths = {PurePath(path) for line in whole for path, _ in files_in(line)}
    return {str(path) for path in paths if not path.is_absolute() and ".." not in path.parts}


def is_note(name: str, line: dict[str, Any]) -> bool:
    """Whether the line's dictionary of that name says how to join files."""
    last = name.rpartition(".")[2]
    return last in _NOTES and isinstance(line.get(name.removesuffix(last) + _PATHS), dict)


def names_of_parts(line: dict[str, Any]) -> set[str]:
    return {file.prefix + file.latest_name for _, file in files_in(line)}


def files_in(line: dict[str, Any]) -> Iterator[tuple[str, File]]:
    for key, paths in line.items():
        if key.rpartition(".")[2] == _PATHS and isinstance(paths, dict):
            prefix = key.removesuffix(_PATHS)
            for name, path in paths.items():
                yield str(PurePath(prefix.rstrip("."), str(path))), File(prefix, path, name)


def parts_of(out: Path, of: File, lines: Iterator[dict[str, Any]]) -> tuple[list[Part], int]:
    """In order, since the file last began afresh, and how many bytes before them are void.

    The lines go backwards.
    """
    parts: list[Part] = []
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
            parts.append(Part(file, name in line.get(of.prefix + _CONTINUED, ()), patches, void))
            void = 0
            if not parts[-1].continues:
                break
        void += line.get(of.prefix + _TAKEN_BACK, {}).get(name, 0)
    if not parts:
        raise ValueError("no file has that name")
    return parts[::-1], void
