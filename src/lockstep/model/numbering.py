"""Lets a call name a task that loading the program made, even one that cannot be pickled.

Tasks from one line of code are numbered as they are made. Another load may make them in another
order, such as that of a folder's files or of threads that end. So a call also says what its task
holds, where the program keeps it, and what its factory was given. Any of these may differ between
loads too, and then the others decide.
"""

import functools
import io
import socket
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path, PosixPath
from types import FrameType, FunctionType
from typing import Any

from lockstep.errors import ProgramError
from lockstep.model import places
from lockstep.model.fingerprint import Known, fingerprint
from lockstep.model.pickling import Pickler
from lockstep.model.places import Place

Line = tuple[str, int]
Key = tuple[Line, int]
Mark = bytes | Place | int | None
"""A digest of what a task holds, its place, or its origin. None if it is not known."""

_PLAIN = (str, int, float, PosixPath)

_made: dict[Line, list[Any]] = {}
_origins: dict[Line, list[int]] = {}
_loading: set[Line] | None = None
_bundle: Path | None = None
_module = ""


@dataclass
class _Marks:
    """Of the tasks from one line."""

    digests: list[bytes | None]
    places: dict[int, Place] = field(default_factory=dict)
    numbers: dict[Mark, set[int]] = field(default_factory=dict)
    # The lists that may name them, by a hash of their contents in any order.
    rosters: dict[int, list[int]] = field(default_factory=dict)

    def names_of(self, number: int) -> dict[int, int]:
        return {contents: names[number] for contents, names in self.rosters.items()}


@contextmanager
def registering() -> Iterator[None]:
    global _loading
    _loading = set()
    try:
        yield
    finally:
        _loading = None


def register(task: Any) -> Key | None:
    """None unless a program is loading."""
    if _loading is None:
        return None
    line = task.name, getattr(getattr(task.function, "__code__", None), "co_firstlineno", 0)
    if line not in _loading:  # At once, since a program may run another while it loads.
        _loading.add(line)
        _made[line], _origins[line] = [], []
    _made[line].append(task)
    _origins[line].append(_origin(sys._getframe(1)))
    _marks.cache_clear()
    return line, len(_made[line]) - 1


def settle(bundle: Path, module: str) -> None:
    """On a node, before any task can fill a cache. Forked workers then agree on every mark.

    `module` is the name of the program's own.
    """
    global _bundle, _module
    _bundle, _module = bundle.resolve(), module
    _marks.cache_clear()
    _marks()


@contextmanager
def set_aside() -> Iterator[None]:
    """Other programs may be loaded meanwhile."""
    made, origins = dict(_made), dict(_origins)
    yield
    if any(_made[line] is not tasks for line, tasks in made.items()):
        _made.update(made)
        _origins.update(origins)
        _marks.cache_clear()


def reduce(key: Key) -> tuple[Any, ...]:
    line, number = key
    if len(_made[line]) == 1:
        return _only, (line,)
    marks = _marks()[line]
    found_by = marks.digests[number], marks.places.get(number), _origins[line][number]
    return _find, (key, *found_by, marks.names_of(number), _node())


def _only(line: Line) -> Any:
    [task] = _made[line]
    return task


def _find(
    key: Key,
    digest: bytes | None,
    place: Place | None,
    origin: int,
    names: dict[int, int],
    node: str,
) -> Any:
    line, number = key
    marks = _marks()[line]
    alike, there = marks.numbers.get(digest), marks.numbers.get(place)
    named = there if place and places.is_named(place) else None
    left = alike & named if alike and named else alike or named or set(range(len(_made[line])))
    is_known = (alike or named) and len(left) == 1
    if not is_known and node == _node():  # These may tell only an order, which is a node's own.
        left = left & marks.numbers.get(origin, set()) or left
        is_by_order = len(left) > 1
        for hint in there, {number}:
            left = left & (hint or set()) or left
        is_known = len(left) == 1
        if is_by_order and left == {number}:  # A list of their names may show that it varies.
            is_known = all(
                names.get(at, name) == name for at, name in marks.names_of(number).items()
            )
    if not is_known:  # A shipped task that fails goes back to its own node.
        raise ProgramError(
            f"no task {line[0]} here is known to be the one that was called, since each load of "
            "the program makes them differently: make them in a fixed order"
        )
    return _made[line][min(left)]


@functools.cache
def _marks() -> dict[Line, _Marks]:
    lines = {line: tasks for line, tasks in _made.items() if len(tasks) > 1}
    everyone = [task for tasks in lines.values() for task in tasks]
    if not everyone:
        return {}
    names = {_module, *(task.__module__ for task in everyone)}
    modules = [sys.modules[name] for name in sorted(names & sys.modules.keys())]
    variables = [each for each in places.find(modules, {*map(id, everyone)}) if len(each) > 1]
    unwrapper, known, found = _Unwrapper(type(everyone[0])), Known(), {}
    for line, tasks in lines.items():
        digests = [_digest(task.function, unwrapper, known) for task in tasks]
        found[line] = marks = _Marks(digests)
        numbers = {id(task): number for number, task in enumerate(tasks)}
        for number, digest in enumerate(digests):
            marks.numbers.setdefault(_origins[line][number], set()).add(number)
            if digest:
                marks.numbers.setdefault(digest, set()).add(number)
        for roster in places.rosters(modules, len(tasks)):
            hashes = [*map(hash, roster)]
            marks.rosters.setdefault(hash(frozenset(hashes)), hashes)
        for variable in variables:
            kept = {place: numbers[task] for place, task in variable.items() if task in numbers}
            # A variable with only some of them may be what a loop has left behind.
            for place, number in kept.items() if len(kept) == len(tasks) else ():
                marks.numbers[place] = {number}
                if number not in marks.places or places.is_named(place):
                    marks.places[number] = place
    return found


class _Unwrapper(Pickler):
    """Gives the walk what is the same in every load of the program."""

    def __init__(self, task: type[Any]) -> None:
        super().__init__(io.BytesIO())
        self._task = task

    def reducer_override(self, value: Any) -> Any:
        if type(value) is self._task:
            return self._task, (value.function,)  # Or its own digest would be asked for.
        if isinstance(value, Path):
            return Path, (str(value),)
        reduced, kind = super().reducer_override(value), type(value)
        is_special = isinstance(value, type | FunctionType) or kind in self.dispatch_table
        if reduced is not NotImplemented or is_special:
            return reduced
        try:
            return value.__reduce_ex__(5)
        except Exception:  # A lock or a C function. The rest may still tell the tasks apart.
            return str, (getattr(value, "__name__", None),)


def digest_of(value: Any, task: type[Any]) -> bytes | None:
    """Of what it holds, as far as that is the same in every load. `task` is the class of tasks."""
    return _digest(value, _Unwrapper(task), Known())


def _digest(value: Any, unwrapper: _Unwrapper, known: Known) -> bytes | None:
    try:
        return fingerprint(value, unwrapper, known, str(_bundle or ""))
    except Exception:
        return None


def _origin(frame: FrameType | None) -> int:
    """A hash of the plain variables of the functions that are making a task."""
    values = []
    while frame and frame.f_locals is not frame.f_globals:
        values += [each for each in frame.f_locals.values() if type(each) in _PLAIN]
        frame = frame.f_back
    return hash(tuple(values))  # Workers have a fixed seed for it.


def _node() -> str:
    return f"{socket.gethostname()}:{_bundle}"
