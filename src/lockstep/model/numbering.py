"""Lets a call name a task that loading the program made, even one that cannot be pickled.

Tasks from one line of code are numbered as they are made. Another process may make them in another
order, such as that of a folder's files, so a call also has a digest of what its task holds.
"""

import functools
import io
import os
import socket
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from types import FunctionType
from typing import Any

from lockstep.errors import ProgramError
from lockstep.model.fingerprint import Known, fingerprint
from lockstep.model.pickling import Pickler

Line = tuple[str, int]
Key = tuple[Line, int]

_made: dict[Line, list[Any]] = {}
_known: Known = {}
_loading: defaultdict[Line, list[Any]] | None = None


@contextmanager
def registering() -> Iterator[None]:
    global _loading
    _loading = defaultdict[Line, list[Any]](list)
    try:
        yield
    finally:
        _loading = None


def register(task: Any) -> Key | None:
    """None unless a program is loading."""
    if _loading is None:
        return None
    line = task.name, getattr(getattr(task.function, "__code__", None), "co_firstlineno", 0)
    _loading[line].append(task)
    _made[line] = _loading[line]  # At once, since a program may run another while it loads.
    _digest.cache_clear()
    _by_digest.cache_clear()
    _known.clear()
    return line, len(_loading[line]) - 1


def reduce(key: Key) -> tuple[Any, ...]:
    line, _ = key
    return (_only, (line,)) if len(_made[line]) == 1 else (_find, (key, _digest(key), _node()))


def _only(line: Line) -> Any:
    [task] = _made[line]
    return task


def _find(key: Key, digest: bytes | None, node: tuple[str, int]) -> Any:
    line, number = key
    alike = _by_digest(line).get(digest, [number]) if digest else [number]
    is_known = digest and len(alike) == 1 and _digest((line, alike[0])) == digest
    if not is_known and node != _node():  # A shipped task that fails goes back to its own node.
        raise ProgramError(f"no task {line[0]} here is known to be the one that was called")
    return _made[line][number if number in alike else alike[0]]


@functools.cache
def _by_digest(line: Line) -> dict[bytes | None, list[int]]:
    found = defaultdict[bytes | None, list[int]](list)
    for number in range(len(_made[line])):
        found[_digest((line, number))].append(number)
    return dict(found)


class _Unwrapper(Pickler):
    """Gives the walk what is the same in every load of the program."""

    def __init__(self, task: type[Any]) -> None:
        super().__init__(io.BytesIO())
        self._task = task

    def reducer_override(self, value: Any) -> Any:
        if type(value) is self._task:
            return self._task, (value.function,)  # Or its own digest would be asked for.
        if isinstance(value, Path) and value.is_relative_to(Path.cwd()):  # In this node's bundle.
            return Path, value.relative_to(Path.cwd()).parts
        reduced, kind = super().reducer_override(value), type(value)
        is_special = isinstance(value, type | FunctionType) or kind in self.dispatch_table
        if reduced is not NotImplemented or is_special:
            return reduced
        try:
            return value.__reduce_ex__(5)
        except Exception:  # A lock or a C function. The rest may still tell the tasks apart.
            return str, (getattr(value, "__name__", None),)


@functools.cache
def _digest(key: Key) -> bytes | None:
    task = _made[key[0]][key[1]]
    try:
        return fingerprint(task.function, _Unwrapper(type(task)), _known)
    except Exception:
        return None


def _node() -> tuple[str, int]:
    """A run's workers on one node are one process group."""
    return socket.gethostname(), os.getpgrp()
