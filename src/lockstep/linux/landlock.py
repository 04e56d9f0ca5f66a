"""Linux's Landlock, by which a process gives up access for itself and its children, for good."""

import contextlib
import ctypes
import os
import stat
import struct
from collections.abc import Iterable
from pathlib import Path

_libc = ctypes.CDLL(None, use_errno=True)
_CREATE, _ADD_RULE, _RESTRICT = 444, 445, 446
_PR_SET_NO_NEW_PRIVS = 38

_EXECUTE, _WRITE_FILE, _READ_FILE, LIST, _REMOVE_DIR, _REMOVE_FILE = (1 << n for n in range(6))
_MAKE_DIR, _MAKE_FILE, _MAKE_SOCKET, _MAKE_FIFO, _MAKE_LINK = (1 << n for n in (7, 8, 9, 10, 12))
_MOVE, _TRUNCATE, _CONNECT = 1 << 13, 1 << 14, 1 << 16
_MAKE_DEVICES = 1 << 6 | 1 << 11
_SINCE_VERSION = {_MOVE: 2, _TRUNCATE: 3, _CONNECT: 9}
_OF_FILES = _EXECUTE | _WRITE_FILE | _READ_FILE | _TRUNCATE | _CONNECT
_SCOPES, _SCOPES_SINCE_VERSION = 0b11, 6  # Abstract sockets, and signals.

READ = _EXECUTE | _READ_FILE | LIST | _CONNECT
CHANGE = _WRITE_FILE | _REMOVE_DIR | _REMOVE_FILE | _MAKE_FILE | _MAKE_LINK | _MOVE | _TRUNCATE
WRITE = READ | CHANGE | _MAKE_DIR | _MAKE_SOCKET | _MAKE_FIFO

Rule = tuple[str | os.PathLike[str], int]
"""A path, and the rights at and below it. One that cannot be opened allows nothing."""


def is_available() -> bool:
    """It is from Linux 5.13 on, unless it is turned off."""
    return _version() > 0


def gaps() -> set[str]:
    """What this kernel's version cannot restrict."""
    since = {"sockets": _SINCE_VERSION[_CONNECT], "truncation": _SINCE_VERSION[_TRUNCATE]}
    since["signals"] = _SCOPES_SINCE_VERSION
    return {name for name in since if _version() < since[name]}


def with_sockets(rules: Iterable[Rule]) -> list[Path]:
    """The paths at and below which they allow connecting to a socket."""
    return [Path(os.path.realpath(path)) for path, rights in rules if rights & _CONNECT]


def confine(rules: Iterable[Rule]) -> None:
    """Denies this thread all other files, and all processes but those that it starts."""
    _restrict(WRITE | _MAKE_DEVICES, _SCOPES * (_version() >= _SCOPES_SINCE_VERSION), rules)


def confine_writes(*folders: str | os.PathLike[str]) -> None:
    _restrict(CHANGE, 0, [(folder, CHANGE) for folder in folders])


def _restrict(denied: int, scopes: int, rules: Iterable[Rule]) -> None:
    denied &= ~sum(right for right, since in _SINCE_VERSION.items() if _version() < since)
    attributes = struct.pack("3Q", denied, 0, scopes)  # An older kernel ignores trailing zeros.
    ruleset = _call(_CREATE, attributes, len(attributes), 0)
    for path, rights in rules:
        try:
            opened = os.open(path, os.O_PATH)
        except OSError:
            continue
        applicable = denied if stat.S_ISDIR(os.fstat(opened).st_mode) else denied & _OF_FILES
        with contextlib.suppress(OSError):  # It is a pipe or the like, which needs no rule.
            _call(_ADD_RULE, ruleset, 1, struct.pack("=Qi", rights & applicable, opened), 0)
        os.close(opened)
    _libc.prctl(_PR_SET_NO_NEW_PRIVS, *map(ctypes.c_ulong, (1, 0, 0, 0)))
    _call(_RESTRICT, ruleset, 0)
    os.close(ruleset)


def _version() -> int:
    with contextlib.suppress(OSError):
        return _call(_CREATE, 0, 0, 1)
    return 0


def _call(number: int, *arguments: int | bytes) -> int:
    words = [ctypes.c_long(each) if isinstance(each, int) else each for each in arguments]
    if (result := int(_libc.syscall(number, *words))) < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result
