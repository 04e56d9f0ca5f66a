"""A driver's open files, as part of its variables."""

import io
import os
import sys
from typing import Any, NamedTuple

from lockstep.apps.drivers.earlier.files import Names

_PLAIN = (io.FileIO, io.BufferedReader, io.BufferedWriter, io.BufferedRandom)
_PRINTED = ("stdout", "stderr", "stdin", "__stdout__", "__stderr__", "__stdin__")


class Stream(NamedTuple):
    name: str
    mode: str = ""  # Empty for one of `sys`.
    encoding: str | None = None
    position: int | None = None  # None if it is closed.


def is_file(value: Any) -> bool:
    is_printed = any(value is getattr(sys, name) for name in _PRINTED)
    is_stream = isinstance(value, io.IOBase) and not isinstance(value, io.StringIO | io.BytesIO)
    return is_printed or is_stream


def describe(stream: Any, written: Names) -> Stream:
    for name in (each for each in _PRINTED if stream is getattr(sys, each)):
        return Stream(name)
    if stream.closed:
        return Stream(os.devnull, "r")
    below = stream.buffer if isinstance(stream, io.TextIOWrapper) else stream
    path = os.path.realpath(f"/proc/self/fd/{below.fileno()}") if type(below) in _PLAIN else ""
    if not (path == os.devnull or os.path.isfile(path)):  # noqa: PTH113
        raise TypeError(f"it has an open {type(below).__name__} that is no plain file")
    stream.flush()
    mode = below.mode if stream is below else below.mode.replace("b", "")
    return Stream(written.name_of(path), mode, getattr(stream, "encoding", None), stream.tell())


def reopen(about: Stream, made: Any, written: Names) -> Any:
    """`made` is the stream that this start's set-up has opened in its place."""
    if not about.mode:
        return getattr(sys, about.name)
    mode = about.mode
    if {"w", "x"} & {*mode}:
        mode = "rb+" if "b" in mode else "r+"
    stream = made or written.path_of(about.name).open(mode, encoding=about.encoding)
    if about.position is None:
        stream.close()
    else:
        stream.seek(about.position)
    return stream
