"""Code within stored pickles: how a block names it, and how blocks and bundles are opened.

A block also holds a copy of what it names through the symbol table, for a reader that lacks the
program. Up to 0.7.0, such copies were cloudpickle's, whose names are thus part of those formats.
"""

import contextlib
import copy
import functools
import inspect
import io
import pickle
import sys
import weakref
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from types import FunctionType
from typing import Any

from lockstep.bundle import sharing
from lockstep.bundle.fingerprint import fingerprint
from lockstep.bundle.imports import is_program_file, script_name
from lockstep.errors import ProgramError
from lockstep.model import class_copies, pickling, symbols
from lockstep.model.program import Program
from lockstep.protocol.moved_modules import present_names

MODULE_NAME = "lockstep_program"
"""What a program's file is called once it is loaded."""
FUNCTION = "def "
"""Before the name of a script's function, as it is without its decorators."""

file: Path | None = None
"""On a node, the program's own."""

_sent: list[type] = []  # Keeps alive those that only `__subclasses__()` finds.
_OLD_BEGIN, _OLD_FILL = ("_make_skeleton_class", "_make_skeleton_enum"), "_class_setstate"


def reduce(value: Any) -> tuple[Any, ...] | None:
    """For a pickler of blocks. None for what does not go through the table."""
    table, reduced = symbols.table, pickling.by_symbol(value)
    if not (reduced and table.is_sealed and (name := table.name_of(value))):
        return reduced
    if table.is_local(name):
        raise ProgramError(
            f"the program makes several things called {value.__name__}, and nothing tells them "
            f"apart. {symbols.HOW_TO_NAME}"
        )
    return _saved, (name, _copy_of(value), value.__module__)


class _Copier(pickling.NamingPickler):
    def key_of(self, kind: type) -> bytes:
        return fingerprint([symbols.table.name_of(kind), kind])


@functools.cache
def _copy_of(value: object) -> bytes:
    with contextlib.suppress(Exception):  # Its readers then need the program.
        _Copier(stream := io.BytesIO()).dump(value)
        return stream.getvalue()
    return b""


def _saved(name: str, whole: bytes, module: str = "__main__") -> Any:
    """Stored blocks name this function."""
    table, bare = symbols.table, name.removeprefix(FUNCTION)
    if name in table.values:
        return table.values[name]
    if bare != name:
        found = inspect.unwrap(table.moved.get(bare, id))
        if type(found) is FunctionType and found.__code__.co_qualname == bare:
            return found
    elif isinstance(kind := table.moved.get(name), type) and kind.__name__ == name:
        return kind
    elif _namesakes(name.partition(":")[0]):
        raise _unsure(name.partition(":")[0])
    elif not table.is_sealed:
        spaces = program_files() if module == MODULE_NAME else [_variables(module)]
        classes = {each for space in spaces for each in space.values() if isinstance(each, type)}
        if len(own := [each for each in classes if each.__name__ == name]) == 1:
            return own[0]
    return _Unpickler(whole).load() if whole else _defined(bare)


def loads(data: Any, buffers: Sequence[memoryview] = ()) -> Any:
    """Opens a block."""
    value = (unpickler := _BlockUnpickler(data, buffers, {})).load()
    # Only a class that is complete shows whose it is, and by then its objects are made.
    present = {key: new for key, old in unpickler.copies.items() if (new := _successor(old))}
    return _BlockUnpickler(data, buffers, present).load() if present else value


def load_program(
    data: bytes, is_shared: Callable[[sharing.Variable], bool] = lambda variable: False
) -> tuple[Any, list[FunctionType]]:
    """Opens a bundle's pickle. Also gives the functions that its script has defined."""
    (unpickler := _ProgramUnpickler(data)).is_shared = is_shared
    program = unpickler.load()
    made: list[Any] = [*unpickler.memo.copy().values()]
    _sent.extend(each for each in made if isinstance(each, type))
    functions = (each for each in made if type(each) is FunctionType)
    return program, [f for f in functions if f.__globals__.get("__name__") in pickling.SCRIPT]


def live_classes() -> list[type]:
    found: dict[int, type] = {}
    left: list[type] = [object]
    while left:
        if id(kind := left.pop()) not in found:
            found[id(kind)] = kind
            left += type.__subclasses__(kind)
    # `dataclass(slots=True)` makes a second class, whose methods may keep the first alive.
    options = {at: vars(kind).get("__dataclass_params__", kind) for at, kind in found.items()}
    in_order = sorted(found.values(), key=lambda kind: "__slots__" in vars(kind))
    finished = {id(options[id(kind)]): kind for kind in in_order}.values()
    return [kind for kind in finished if isinstance(vars(kind).get("__module__"), str)]


class _Unpickler(pickle.Unpickler):
    def __init__(self, data: Any, buffers: Sequence[memoryview] = ()) -> None:
        super().__init__(io.BytesIO(data), buffers=buffers)

    def find_class(self, module: str, name: str) -> Any:
        return _REPLACED.get((module, name)) or super().find_class(*present_names(module, name))


class _ProgramUnpickler(_Unpickler):
    is_shared: Callable[[sharing.Variable], bool]

    def persistent_load(self, held: tuple[sharing.Route, Any]) -> Any:
        route, sent = held
        return sharing.follow(route, sent, self.is_shared(route.variable))

    def find_class(self, module: str, name: str) -> Any:
        found = super().find_class(module, name)
        begins = found is class_copies.begin_class or name in _OLD_BEGIN
        return functools.partial(_quietly, weakref.proxy(self), found) if begins else found


def _quietly(reader: pickle.Unpickler, begin: Any, *parts: Any) -> Any:
    """A base's hook runs again for a copy. The script's values already hold what it does."""
    made: list[Any] = [*reader.memo.copy().values()]
    containers = [(c, copy.copy(c)) for c in made if type(c) in (list, dict, set, defaultdict)]
    own = (each for each in made if isinstance(each, type) and each.__module__ in pickling.SCRIPT)
    classes = [(each, dict(vars(each))) for each in own]
    kind = begin(*parts)
    for each, before in containers:
        each.clear()
        each.extend(before) if type(each) is list else each.update(before)
    for each, before in classes:
        for key in [key for key, old in before.items() if vars(each).get(key, old) is not old]:
            setattr(each, key, before[key])
    return kind


class _BlockUnpickler(_Unpickler):
    """A run may go on as a file, as a script or by an import, whichever way it began."""

    def __init__(self, data: Any, buffers: Sequence[memoryview], present: Mapping[str, type]):
        super().__init__(data, buffers)
        self.copies: dict[str, type] = {}  # Those of earlier releases, by their ids.
        self._present = present  # The classes that take their places.

    def find_class(self, module: str, name: str) -> Any:
        if name in _OLD_BEGIN:
            begin = super().find_class(module, name)
            return functools.partial(_begin_old, begin, self.copies, self._present)
        if name == _OLD_FILL:
            fill, copies = super().find_class(module, name), self.copies
            return lambda kind, state: kind in copies.values() and fill(kind, state)
        outer, *inner = name.split(".")
        if module == MODULE_NAME or (file and module == file.stem and is_program_file(file)):
            return functools.reduce(getattr, inner, _defined(outer))
        try:
            is_script = module not in sys.modules and module == script_name()
            return super().find_class("__main__" if is_script else module, name)
        except ModuleNotFoundError as error:
            if outer not in symbols.table.moved or not f"{module}.".startswith(f"{error.name}."):
                raise
            return functools.reduce(getattr, inner, _defined(outer))


def _defined(name: str) -> Any:
    """A script that reads a snapshot has imported the program's file under its own name."""
    for space in _variables(MODULE_NAME), symbols.table.values, symbols.table.moved:
        if name in space:
            return space[name]
    if len(found := {each[name] for each in program_files() if name in each}) != 1:
        raise ProgramError(
            f"the block holds a {name} of its program's file: "
            "exactly one imported program must define that name"
        )
    return found.pop()


def _variables(module: str) -> dict[str, Any]:
    return getattr(sys.modules.get(module), "__dict__", {})


def program_files() -> list[dict[str, Any]]:
    spaces = map(_variables, [*sys.modules])
    return [each for each in spaces if isinstance(each.get("program"), Program)]


def _namesakes(name: str) -> list[type]:
    values = symbols.table.values.values() if symbols.table.is_sealed else ()
    return [each for each in values if isinstance(each, type) and each.__name__ == name]


def _unsure(name: str) -> ProgramError:
    return ProgramError(
        f"nothing tells which of the program's classes called {name} a saved object has: keep "
        "them as they were, or give them other names to go on with the class as it was saved"
    )


def _begin_old(begin: Any, copies: dict[str, type], present: Any, *parts: Any) -> Any:
    """In 0.7.0, a copy's id begins with the name of its class."""
    *head, key, extra = parts
    name, table = key.rpartition("@")[0], symbols.table
    if isinstance(own := present.get(key) or table.values.get(name, table.moved.get(name)), type):
        return own
    return copies.setdefault(key, begin(*head, f"saved {key}", extra))


def _successor(old: type) -> type | None:
    """The program's class for a copy without a name. A task has made one that fits none."""

    def fits(new: type) -> bool:
        if homes := _homes(old):
            return homes <= {old.__name__, *_homes(new)}
        return all(hasattr(new, name) for name in class_copies.attributes(old))

    if len(found := [*filter(fits, _namesakes(old.__name__))]) > 1:
        found = [each for each in found if fingerprint(each) == fingerprint(old)]
        if len(found) != 1:
            raise _unsure(old.__name__)
    return found[0] if found else None


def _homes(kind: type) -> set[str]:
    """Where its methods say that their class was defined, such as `main.<locals>.State`."""
    members = [*vars(kind).values()]
    members += [getattr(each, part, None) for each in members for part in ("__func__", "fget")]
    homes = (each.__qualname__.rpartition(".")[0] for each in members if inspect.isfunction(each))
    return {home for home in homes if home.rpartition(".")[2] == kind.__name__}


def _saved_without_slots(name: str, whole: bytes) -> Any:
    """cloudpickle's copy of a script's class had no slots, so its objects saved a `__dict__`."""
    found = _saved(name, whole)
    has_slots = any(vars(each).get("__slots__") for each in getattr(found, "__mro__", ()))
    if has_slots and not hasattr(found, "__setstate__"):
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


_REPLACED: dict[tuple[str, str], Any] = {
    ("lockstep.model.own_classes", "_script_class"): _saved_without_slots,
    ("lockstep.model.script_copies", "_fill_enum"): class_copies.fill_class,
    ("_pickle", "loads"): lambda data: _Unpickler(data).load(),
}
