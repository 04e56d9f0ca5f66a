"""The files that a program opens while it loads, which the client and each node do at any time."""

import contextlib
import functools
import os
import weakref
import zipfile
from collections.abc import Iterator
from typing import Any

from lockstep.packed import growing

_archives = weakref.WeakSet[Any]()


@contextlib.contextmanager
def shared() -> Iterator[None]:
    """What is opened meanwhile leaves no half stream, and writes no end over others' bytes."""
    kind: Any = zipfile.ZipFile

    @functools.wraps(plain := kind.__init__)
    def noting(archive: Any, *arguments: Any, **options: Any) -> None:
        plain(archive, *arguments, **options)
        _archives.add(archive)

    kind.__init__, give_back = noting, growing.take_over()
    try:
        yield
    finally:
        if kind.__init__ is noting:  # Or the program has put its own there.
            kind.__init__ = plain
        give_back()
        for archive in _appending():
            _settle(archive)


def catch_up() -> None:
    """In a rank: an open zip archive learns of the entries that have been added since."""
    for archive in _appending():
        link = f"/proc/self/fd/{archive.fp.fileno()}"
        with contextlib.suppress(zipfile.BadZipFile), zipfile.ZipFile(link) as now:
            archive.filelist, archive.NameToInfo = now.filelist, now.NameToInfo
            archive.start_dir = now.start_dir


def _appending() -> list[Any]:
    """Those that add to a file which they have opened themselves."""
    own = (each for each in _archives if each.fp and each._seekable and not each._filePassed)
    return [each for each in own if each.mode == "a" and not each._writing]


def _settle(archive: Any) -> None:
    """Closing it then writes nothing, and its buffer holds no bytes that may change."""
    if archive.filelist and archive._didModify:
        archive.fp.seek(archive.start_dir)
        archive._write_end_record()
    archive._didModify = False
    archive.fp.seek(0, os.SEEK_END)
