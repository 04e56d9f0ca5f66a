"""Keeps a second import of the user's modules from repeating what they did to the user's files."""

import builtins
import contextlib
import io
import itertools
import os
import shutil
import sqlite3
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import Any

_CHANGES = ("remove", "unlink", "rmdir", "rename", "replace", "truncate")


def divert_writes(scratch: Path) -> None:
    """For the rest of this process: Python writes into `scratch`, and removes nothing elsewhere."""
    tempfile.tempdir = str(scratch)
    open_file, open_descriptor = io.open, os.open
    copies: dict[Path, Path] = {}
    numbers, removed, connect = itertools.count(), set[Path](), sqlite3.connect

    def is_users(file: Any) -> bool:
        return not (isinstance(file, int) or Path(os.fsdecode(file)).is_relative_to(scratch))

    def diverted(file: Any, writes: bool, is_read: bool) -> Any:
        if not is_users(file):
            return file
        path = Path(os.fsdecode(file)).absolute()
        if writes and path not in copies and (path.is_file() or not path.exists()):
            copy = scratch / f"copy-{next(numbers)}"
            if is_read and path.exists() and path not in removed:
                shutil.copyfile(path, copy)
            copies[path] = copy
        return copies.get(path, file)

    def opening(file: Any, mode: str = "r", *args: Any, **kwargs: Any) -> Any:
        place = diverted(file, not set(mode).isdisjoint("wax+"), "+" in mode and "w" not in mode)
        return open_file(place, mode, *args, **kwargs)

    def opening_descriptor(path: Any, flags: int, *args: Any, **kwargs: Any) -> int:
        access = flags & os.O_ACCMODE
        place = diverted(path, access != os.O_RDONLY, access == os.O_RDWR)
        return open_descriptor(place, flags, *args, **kwargs)

    def connecting(database: Any, *args: Any, **kwargs: Any) -> Any:
        is_path = os.fsdecode(database).partition(":")[0] not in ("", "file")
        return connect(diverted(database, True, True) if is_path else database, *args, **kwargs)

    def sparing(change: Callable[..., None]) -> Callable[..., None]:
        def spared(*args: Any, **kwargs: Any) -> None:
            paths = [Path(os.fsdecode(each)).absolute() for each in args if is_users(each)]
            removed.update(() if kwargs else paths[:1])
            if not (kwargs or paths):
                change(*args)
            elif paths and (copy := copies.pop(paths[0], None)) and paths[1:]:
                copies[paths[1]] = copy  # So a lock file can be made again, and a draft be read.

        return spared

    builtins.open = io.open = opening
    os.open = opening_descriptor
    sqlite3.connect = sqlite3.dbapi2.connect = connecting
    for name in _CHANGES:
        setattr(os, name, sparing(getattr(os, name)))


def accept_folders() -> None:
    """From now on it is no error to make a folder that is there, as the first import left it."""
    make = os.mkdir

    def making(*args: Any, **kwargs: Any) -> None:
        with contextlib.suppress(FileExistsError):
            make(*args, **kwargs)

    os.mkdir = making
