"""Gives a stored block the classes that its program has now.

A block names the program's classes. Those of a script or notebook it also holds whole, for a
reader that lacks the script.
"""

import functools
import io
import pickle
import sys
from collections.abc import Iterable, Sequence
from typing import Any

import cloudpickle

from lockstep.errors import LockstepError
from lockstep.model.program import Program

MODULE_NAME = "lockstep_program"
"""What a program's file is called once it is loaded."""

_of_script: dict[str, type] = {}


def load_program(data: bytes) -> Program:
    """Unpickles a `Program` object, and notes the classes that its script defined."""
    unpickler = pickle.Unpickler(io.BytesIO(data))
    program: Program = unpickler.load()
    made: Iterable[object] = unpickler.memo.copy().values()
    classes = {each for each in made if isinstance(each, type) and each.__module__ == "__main__"}
    names = [each.__name__ for each in classes]
    _of_script.clear()
    _of_script.update({each.__name__: each for each in classes if names.count(each.__name__) == 1})
    return program


def loads(data: Any, buffers: Sequence[memoryview] = ()) -> Any:
    return _Unpickler(io.BytesIO(data), buffers=buffers).load()


class _Unpickler(pickle.Unpickler):
    def find_class(self, module: str, name: str) -> Any:
        if module == MODULE_NAME:
            outer, *inner = name.split(".")
            return functools.reduce(getattr, inner, _defined(outer))
        return super().find_class(module, name)


def reduce(value: object) -> tuple[Any, ...] | None:
    """For a pickler of blocks. None unless the value is a class that came with the program."""
    if isinstance(value, type) and _of_script.get(value.__name__) is value:
        return _script_class, (value.__name__, _whole(value))
    return None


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
