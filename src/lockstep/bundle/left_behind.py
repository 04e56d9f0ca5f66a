"""Finds the files that an import looks for, and that do not travel.

Code that takes a file's absence in silence, as `configparser` and Matplotlib do, would give a
library other settings on the nodes.
"""

import functools
import glob
import os
import sys
from collections.abc import Collection, Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from lockstep.errors import ProgramError
from lockstep.words import few

_watching: list[set[str]] = []


@contextmanager
def noting_searches() -> Iterator[set[str]]:
    """Gives a pattern for each name that Python reads, asks about or matches meanwhile."""
    _install_hook()
    plain = os.stat

    def stat(path: Any, *arguments: Any, **options: Any) -> os.stat_result:  # It has no event.
        _note(path)
        return plain(path, *arguments, **options)

    _watching.append(patterns := set[str]())
    os.stat = stat
    try:
        yield patterns
    finally:
        os.stat = plain
        _watching.pop()


def at_home(patterns: Collection[str], homes: Mapping[Path, Path]) -> set[str]:
    """For those of a process in a copy of the bundle. `homes` has the original of its folders."""
    found = set()
    for pattern in (Path(os.path.abspath(each)) for each in patterns):  # noqa: PTH100
        if copy := next(filter(homes.__contains__, pattern.parents), None):
            found.add(f"{glob.escape(str(homes[copy]))}/{pattern.relative_to(copy)}")
    return found


def refuse(patterns: Collection[str], travelling: Collection[Path]) -> None:
    matches = (each for at in patterns for each in glob.glob(at, recursive=True))  # noqa: PTH207
    files = {
        path for path in map(Path, matches) if path.is_file() and "__pycache__" not in path.parts
    }
    sent = {path.resolve() for path in travelling}
    if names := sorted({path.name for path in files if path.resolve() not in sent}):
        raise ProgramError(
            f"an import looks for {few(names)}, which may set something in a library and does not "
            "travel to the nodes: name it with lockstep.input_file"
        )


def _note(path: Any) -> None:
    if _watching and not isinstance(path, int):
        _watching[-1].add(glob.escape(os.fsdecode(path)))


@functools.cache
def _install_hook() -> None:
    """It cannot be removed again, and does nothing while nobody watches."""

    def hook(event: str, arguments: tuple[Any, ...]) -> None:
        if not _watching:
            return
        if event == "open" and arguments[2] & os.O_ACCMODE == os.O_RDONLY:
            _note(arguments[0])
        elif event == "glob.glob":
            _watching[-1].add(os.fsdecode(arguments[0]))
        elif event in ("pathlib.Path.glob", "pathlib.Path.rglob"):
            below = "**/" * event.endswith("rglob")
            _watching[-1].add(f"{glob.escape(str(arguments[0]))}/{below}{arguments[1]}")

    sys.addaudithook(hook)
