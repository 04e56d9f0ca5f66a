"""Keeps a second import of the user's modules from repeating what they did to the user's files."""

import builtins
import contextlib
import io
import itertools
import os
import re
import shutil
import sqlite3
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import Any
from urllib.parse import quote, unquote, urlsplit

_CHANGES = ("remove", "unlink", "rmdir", "rename", "replace", "truncate")


def divert_writes(scratch: Path) -> None:
    """For the rest of this process: Python writes into `scratch`, and removes nothing elsewhere."""
    tempfile.tempdir = str(scratch)
    open_file, open_descriptor = io.open, os.open
    copies: dict[Path, Path] = {}
    numbers, removed, connect = itertools.count(), set[Path](), sqlite3.connect

    def is_users(file: Any, folder: int | None = None) -> bool:
        start = "" if folder is None else f"/proc/self/fd/{folder}"
        return not (isinstance(file, int) or _real(file, start).is_relative_to(scratch))

    def diverted(file: Any, writes: bool, is_read: bool) -> Any:
        if not is_users(file):
            return file
        path = _real(file)
        if writes and path not in copies and (path.is_file() or not path.exists()):
            copy = scratch / f"copy-{next(numbers)}"
            if is_read and path.exists() and path not in removed:
                shutil.copyfile(path, copy)
                if (log := Path(f"{path}-wal")).exists():  # It has SQLite's latest changes.
                    shutil.copyfile(log, f"{copy}-wal")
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
        name, uri = os.fsdecode(database), urlsplit(os.fsdecode(database))
        if uri.scheme != "file":
            name = name if name in ("", ":memory:") else diverted(name, True, True)
        elif uri.path not in ("", ":memory:") and not re.search("mode=(ro|memory)", uri.query):
            name = f"file:{quote(str(diverted(unquote(uri.path), True, True)))}?{uri.query}"
        return connect(name, *args, **kwargs)

    def sparing(change: Callable[..., None]) -> Callable[..., None]:
        def spared(*args: Any, **kwargs: Any) -> None:
            paths = [_real(each) for each in args if is_users(each, kwargs.get("dir_fd"))]
            removed.update(() if kwargs else paths[:1])
            if not (paths or kwargs.keys() - {"dir_fd"}):
                change(*args, **kwargs)
            elif paths and (copy := copies.pop(paths[0], None)) and paths[1:]:
                copies[paths[1]] = copy  # So a lock file can be made again, and a draft be read.

        return spared

    builtins.open = io.open = opening
    os.open = opening_descriptor
    sqlite3.connect = sqlite3.dbapi2.connect = connecting
    for name in _CHANGES:
        setattr(os, name, sparing(getattr(os, name)))


def _real(file: Any, start: str = "") -> Path:
    return Path(start, os.fsdecode(file)).resolve()


def accept_folders() -> None:
    """From now on it is no error to make a folder that is there, as the first import left it."""
    make = os.mkdir

    def making(*args: Any, **kwargs: Any) -> None:
        with contextlib.suppress(FileExistsError):
            make(*args, **kwargs)

    os.mkdir = making
