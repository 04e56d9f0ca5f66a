"""Gives a stored block the classes and functions that its program has now.

A block names them. Those of a script or notebook it also holds whole, for a
reader that lacks the script. Release 0.3.0 only held them whole.
"""

import enum
import functools
import importlib.util
import inspect
import io
import pickle
import sys
from collections.abc import Iterable, Sequence
from pathlib import Path
from types import FunctionType
from typing import Any

from lockstep.bundle import script_copies
from lockstep.bundle.imports import Imports
from lockstep.errors import LockstepError
from lockstep.model import class_copies
from lockstep.model.pickling import SCRIPT, NamingPickler
from lockstep.model.program import Program

MODULE_NAME = "lockstep_program"
"""What a program's file is called once it is loaded."""

file: Path | None = None
"""On a node, the program's own."""
ids_in_script: dict[type, str] = {}
"""For the classes that came whole with a `Program` object."""

_FUNCTION = "def "  # Before the name of one, in a block.
_of_script: dict[str, type] = {}
_functions_of_script: dict[str, FunctionType] = {}


def load_program(data: bytes) -> Program:
    """Unpickles a `Program` object, and notes what its script defined."""
    unpickler = script_copies.Unpickler(io.BytesIO(data))
    program: Program = unpickler.load()
    made: Iterable[object] = unpickler.memo.copy().values()
    own = {each for each in made if isinstance(each, type) and each.__module__ in SCRIPT}
    classes = class_copies.without_drafts(own)
    ids_in_script.update(class_copies.ids_among(made))
    names = [each.__name__ for each in classes]
    _of_script.clear()
    _of_script.update({each.__name__: each for each in classes if names.count(each.__name__) == 1})
    functions = [each for each in made if type(each) is FunctionType and each.__module__ in SCRIPT]
    places = [each.__code__.co_qualname for each in functions]
    _functions_of_script.clear()
    for place, function in zip(places, functions, strict=True):
        if place.isidentifier() and places.count(place) == 1:
            _functions_of_script[place] = function
    return program


def loads(data: Any, buffers: Sequence[memoryview] = ()) -> Any:
    unpickler = _Unpickler(data, buffers, {})
    value = unpickler.load()
    # Only a class that is complete shows whose it is, and by then its objects are made.
    present = {at: new for at, old in enumerate(unpickler.copies) if (new := _successor(old))}
    return _Unpickler(data, buffers, present).load() if present else value


class _Unpickler(class_copies.Unpickler):
    """A run may go on as a file, as a script or by an import, whichever way it began."""

    def find_class(self, module: str, name: str) -> Any:
        if module == MODULE_NAME or (file and module == file.stem and not _is_apart(file)):
            outer, *inner = name.split(".")
            return functools.reduce(getattr, inner, _defined(outer))
        try:
            return super().find_class(module, name)
        except ModuleNotFoundError as error:
            moved = class_copies.of_program.get(name.rpartition(".")[2])
            if moved is None or not f"{module}.".startswith(f"{error.name}."):
                raise
            return moved


@functools.cache
def _is_apart(path: Path) -> bool:
    """Whether the module of its name is another file, or one that the program itself imports."""
    (imports := Imports()).add_file(path.name, path)
    spec = importlib.util.find_spec(path.stem)
    is_it = spec and spec.origin and Path(spec.origin).resolve() == path.resolve()
    return not is_it or path.stem in imports.seen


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
    """For a pickler of blocks. None unless the script has defined something of the value's name."""
    if type(value) is FunctionType and value.__module__ in SCRIPT:
        own = _functions_of_script.get(place := value.__code__.co_qualname)
        if own and (own is value or _outline(own) == _outline(value)):  # An argument is a copy.
            return _script_class, (_FUNCTION + place, _whole(own))
    if not (
        isinstance(value, type) and value.__module__ in SCRIPT and value.__name__ in _of_script
    ):
        return None
    if _of_script[value.__name__] is value:
        return _script_class, (value.__name__, _whole(value))
    return pickle.loads, (_dumps(value),)  # So that it is never taken for that one.


@functools.cache
def _whole(defined: object) -> bytes:
    return _dumps(defined)


def _dumps(value: object) -> bytes:
    NamingPickler(stream := io.BytesIO()).dump(value)
    return stream.getvalue()


def _outline(function: FunctionType) -> tuple[Any, ...]:
    given = function.__defaults__, function.__kwdefaults__, vars(function)
    return function.__code__, _dumps(given)


def _script_class(name: str, whole: bytes) -> Any:
    """Stored blocks name this function."""
    if name.startswith(_FUNCTION):
        return _function(name.removeprefix(_FUNCTION)) or class_copies.loads(whole)
    if name in _of_script:
        return _of_script[name]
    if not isinstance(found := _in_file(name), type):
        found = class_copies.of_program.get(name)
    if found is None:
        return class_copies.loads(whole)
    has_slots = any(vars(each).get("__slots__") for each in found.__mro__)
    if has_slots and not hasattr(found, "__setstate__"):
        # The script's copy had none, and saved a `__dict__`.
        found.__setstate__ = functools.partialmethod(_set_slots, found)
    return found


def _set_slots(instance: object, kind: Any, state: Any) -> None:
    if of_mixin := getattr(super(kind, instance), "__setstate__", None):
        of_mixin(state)
        return
    for part in state if isinstance(state, tuple) else [state]:
        for name, value in (part or {}).items():
            if inspect.ismemberdescriptor(getattr(type(instance), name, None)):
                object.__setattr__(instance, name, value)
            else:
                vars(instance)[name] = value


def _in_file(name: str) -> Any:
    return getattr(sys.modules.get(MODULE_NAME), name, None) if file else None


def _function(name: str) -> FunctionType | None:
    """Without its decorators, which a block holds apart."""
    found = _functions_of_script.get(name) or inspect.unwrap(_in_file(name))
    return found if type(found) is FunctionType and found.__code__.co_qualname == name else None


def _defined(name: str) -> Any:
    """A script that reads a snapshot has imported the program's file under its own name."""
    if found := getattr(sys.modules.get(MODULE_NAME), name, None) or _of_script.get(name):
        return found
    if found := class_copies.of_program.get(name):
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
