"""A driver's open files, as part of its variables."""

import contextlib
import fcntl
import gc
import io
import os
import sys
from pathlib import Path
from typing import Any

import lockstep

_PLAIN = (io.FileIO, io.BufferedReader, io.BufferedWriter, io.BufferedRandom)
_CHUNK = 1 << 20
_PRINTED = ("__stdin__", "__stdout__", "__stderr__")


def is_file(value: Any) -> bool:
    return issubclass(type(value), io.IOBase) and not isinstance(value, io.StringIO | io.BytesIO)


def is_plain(stream: Any) -> bool:
    """Whether it is open on a file, and holds nothing back that `flush` would not write."""
    below = stream.buffer if type(stream) is io.TextIOWrapper else stream
    if type(below) not in _PLAIN or below.closed or below.fileno() < len(_PRINTED):
        return False
    return (path := _path_of(below)) == os.devnull or os.path.isfile(path)  # noqa: PTH113


def describe(stream: Any) -> dict[str, Any]:
    if stream.closed:
        return {"name": getattr(stream, "name", None)}
    is_text = type(stream) is io.TextIOWrapper
    below = stream.buffer if is_text else stream
    if type(below) in _PLAIN and below.fileno() < len(_PRINTED):
        return {"printed": below.fileno(), "is_text": is_text}
    if type(below) in _PLAIN and os.path.sameopenfile(below.fileno(), 1):  # As a cluster's logs.
        return {"printed": 1, "is_text": is_text}
    if not is_plain(stream):
        raise TypeError(f"it has an open {type(below).__name__} that is no plain file")
    position = _position_of(stream)
    stream.flush()
    options: dict[str, Any] = {"buffering": 0} if type(stream) is io.FileIO else {}
    if is_text:
        newline = [
            e for e in gc.get_referents(stream) if type(e) is str and e in ("", "\r", "\r\n")
        ]
        options = {"encoding": stream.encoding, "errors": stream.errors}
        options |= {
            "buffering": 1 if stream.line_buffering else -1,
            "newline": min(newline, default=None),
        }
    return _contents_of(below) | {
        "name": below.name,
        "path": _path_of(below),
        "mode": below.mode.replace("b", "") if is_text else below.mode,
        "appends": bool(fcntl.fcntl(below.fileno(), fcntl.F_GETFL) & os.O_APPEND),
        "options": options,
        "position": position,
        "length": os.fstat(below.fileno()).st_size,
    }


def reopen(live: Any, about: dict[str, Any]) -> Any:
    """`live` is the stream that this start's set-up has opened in its place."""
    if "printed" in about and is_file(live) and not live.closed:
        return live
    if "printed" in about:
        stream = getattr(sys, _PRINTED[about["printed"]])
        return stream if about["is_text"] else stream.buffer
    if "path" not in about:
        return closed(live, about["name"])
    if "contents" in about:
        return _refilled(live, about)
    if Path(about["path"]).stat().st_size < about.get("length", 0):
        raise ValueError(f"{about['path']} is shorter than the saved step has left it")
    flags = os.O_APPEND * about["appends"]

    def opener(path: str, given: int) -> int:
        return os.open(path, given & ~(os.O_TRUNC | os.O_CREAT | os.O_EXCL) | flags)

    stream = open(about["path"], about["mode"], opener=opener, **about["options"])  # noqa: SIM115
    if type(live) is type(stream) and _is_own(live) and _raw(live).mode == _raw(stream).mode:
        live.seek(0, os.SEEK_END)  # It drops what it has read ahead.
        os.dup2(stream.fileno(), live.fileno(), os.get_inheritable(live.fileno()))
        stream.close()
        (stream := live).seek(0, os.SEEK_END)
    stream.seek(about["position"])
    _raw(stream).name = about["name"]
    return stream


def closed(live: Any, name: Any) -> Any:
    if not is_file(live):
        _raw(live := open(os.devnull)).name = name  # noqa: PTH123, SIM115
    live.close()
    return live


def _position_of(stream: Any) -> int:
    """After `next`, a text does not tell it. So it is read again up to there."""
    with contextlib.suppress(OSError):
        return int(stream.tell())
    rest = sum(map(len, iter(lambda: stream.read(_CHUNK), "")))
    stream.seek(0)
    read = sum(map(len, iter(lambda: stream.read(_CHUNK), ""))) - rest
    stream.seek(0)
    for done in range(0, read, _CHUNK):
        stream.read(min(_CHUNK, read - done))
    return int(stream.tell())


def _is_own(live: Any) -> bool:
    """Its file may have been removed."""
    return not live.closed and type(_raw(live)) is io.FileIO and live.fileno() >= len(_PRINTED)


def _contents_of(stream: Any) -> dict[str, Any]:
    """Of a file that the program has opened for writing while it loaded, as each load does."""
    program, path = lockstep.unzipped_bundle().program, Path(_path_of(stream))
    is_loaded = program and stream.writable() and path.is_relative_to(program.resolve())
    return {"contents": path.read_bytes()} if is_loaded else {}


def _refilled(live: Any, about: dict[str, Any]) -> Any:
    if not (is_file(live) and is_plain(live)):
        raise TypeError(f"the program no longer opens {about['name']} while it loads")
    flags = fcntl.fcntl(descriptor := live.fileno(), fcntl.F_GETFL)
    fcntl.fcntl(descriptor, fcntl.F_SETFL, flags & ~os.O_APPEND)
    os.pwrite(descriptor, about["contents"], 0)
    os.ftruncate(descriptor, len(about["contents"]))
    fcntl.fcntl(descriptor, fcntl.F_SETFL, flags | os.O_APPEND * about["appends"])
    live.seek(about["position"])
    return live


def _raw(stream: Any) -> Any:
    below = getattr(stream, "buffer", stream)
    return getattr(below, "raw", below)


def _path_of(stream: Any) -> str:
    return os.path.realpath(f"/proc/self/fd/{stream.fileno()}")
