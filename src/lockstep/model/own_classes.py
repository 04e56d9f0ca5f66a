"""Gives a stored block the classes that its program has now.

A block names the program's classes. Those of a script or notebook it also holds whole, for a
reader that lacks the script. Release 0.3.0 only held them whole.
"""

import enum
import functools
import inspect
import io
import pickle
import sys
from collections.abc import Iterable, Sequence
from typing import Any

import cloudpickle

from lockstep.errors import LockstepError
from lockstep.model.pickling import SCRIPT
from lockstep.model.program import Program

MODULE_NAME = "lockstep_program"
"""What a program's file is called once it is loaded."""

_of_script: dict[str, type] = {}


def load_program(data: bytes) -> Program:
    """Unpickles a `Program` object, and notes the classes that its script defined."""
    unpickler = pickle.Unpickler(io.BytesIO(data))
    program: Program = unpickler.load()
    made: Iterable[object] = unpickler.memo.copy().values()
    classes = {each for each in made if isinstance(each, type) and each.__module__ in SCRIPT}
    names = [each.__name__ for each in classes]
    _of_script.clear()
    _of_script.update({each.__name__: each for each in classes if names.count(each.__name__) == 1})
    return program


def loads(data: Any, buffers: Sequence[memoryview] = ()) -> Any:
    unpickler = _Unpickler(data, buffers, {})
    value = unpickler.load()
    # Only a class that is complete shows whose it is, and by then its objects are made.
    present = {at: new for at, old in enumerate(unpickler.copies) if (new := _successor(old))}
    return _Unpickler(data, buffers, present).load() if present else value


class _Unpickler(pickle.Unpickler):
    def __init__(self, data: Any, buffers: Sequence[memoryview], present: dict[int, type]) -> None:
        """`present` takes the place of some of `copies`, the classes that the block holds whole."""
        super().__init__(io.BytesIO(data), buffers=buffers)
        self.copies: list[type] = []
        self._present = present

    def find_class(self, module: str, name: str) -> Any:
        if module == MODULE_NAME:
            outer, *inner = name.split(".")
            return functools.reduce(getattr, inner, _defined(outer))
        found = super().find_class(module, name)
        if module.startswith("cloudpickle") and name.startswith("_make_skeleton"):
            return functools.partial(_begin_class, found, self.copies, self._present)
        if module.startswith("cloudpickle") and name == "_class_setstate":
            kept = [*self._present.values()]
            return lambda kind, state: kind in kept or found(kind, state)
        return found


def _begin_class(make: Any, copies: list[type], present: dict[int, type], *parts: Any) -> type:
    copies.append(present.get(len(copies)) or make(*parts))
    return copies[-1]


def _successor(old: type) -> type | None:
    """The script's class of that name, unless the stored one is one that a task has made."""
    new = _of_script.get(old.__name__)
    if new is None or new is old or old.__module__ not in SCRIPT:
        return None
    if homes := _homes(old):
        return new if homes <= {old.__name__, *_homes(new)} else None
    is_enum = issubclass(old, enum.Enum) and issubclass(new, enum.Enum)
    return new if is_enum or all(hasattr(new, name) for name in vars(old)) else None


def _homes(kind: type) -> set[str]:
    """Where its methods say that their class was defined, such as `main.<locals>.State`."""
    members = [*vars(kind).values()]
    members += [getattr(each, part, None) for each in members for part in ("__func__", "fget")]
    homes = (each.__qualname__.rpartition(".")[0] for each in members if inspect.isfunction(each))
    return {home for home in homes if home.rpartition(".")[2] == kind.__name__}


def reduce(value: object) -> tuple[Any, ...] | None:
    """For a pickler of blocks. None unless a class of the value's name came with the program."""
    if not (
        isinstance(value, type) and value.__module__ in SCRIPT and value.__name__ in _of_script
    ):
        return None
    if _of_script[value.__name__] is value:
        return _script_class, (value.__name__, _whole(value))
    return pickle.loads, (cloudpickle.dumps(value),)  # So that it is never taken for that one.


@functools.cache
def _whole(kind: type) -> bytes:
    return bytes(cloudpickle.dumps(kind))


def _script_class(name: str, whole: bytes) -> Any:
    """Stored blocks name this function."""
    return _of_script.get(name) or pickle.loads(whole)


def _defined(name: str) -> Any:
    """A script that reads a snapshot has imported the program's file under its own name."""
    if found := getattr(sys.modules.get(MODULE_NAME), name, None) or _of_script.get(name):
        return found
    spaces = (getattr(each, "__dict__", {}) for each in list(sys.modules.values()))
    programs = (each for each in spaces if isinstance(each.get("program"), Program))
    candidates = {each[name] for each in programs if name in each}
    if len(candidates) != 1:
        raise LockstepError(
            f"the block holds a {name} of its program's file: "
            "exactly one imported program must define that name"
        )
    return candidates.pop()
