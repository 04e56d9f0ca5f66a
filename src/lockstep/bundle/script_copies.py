"""Mends what cloudpickle's copies of a script's classes and functions would lose or repeat."""

import copy
import dis
import enum
import functools
import gc
import itertools
import pickle
import weakref
from collections import defaultdict
from collections.abc import Collection, Iterable
from types import CellType, CodeType, FunctionType, resolve_bases
from typing import Any

from cloudpickle import cloudpickle

from lockstep.errors import ProgramError
from lockstep.model.pickling import SCRIPT
from lockstep.protocol.moved_modules import present_name
from lockstep.words import few

_CONTAINERS = (list, dict, set, defaultdict)


def mended(value: object, reduced: tuple[Any, ...], cells: dict[int, CellType]) -> tuple[Any, ...]:
    """`cells` has the copy of each variable of a closure, by its id, so that functions share it."""
    if isinstance(value, FunctionType) and value.__closure__:
        make, (*arguments, empty), *rest = reduced
        shared = tuple(map(cells.setdefault, map(id, value.__closure__), empty))
        return make, (*arguments, shared), *rest
    if isinstance(value, enum.EnumType):
        make, (bases, name, qualname, _, *others), (state, slots), *_ = reduced
        members: dict[str, enum.Enum] = dict(value.__members__)  # With aliases.
        values = {key: each.value for key, each in members.items()}
        state = {key: each for key, each in state.items() if key not in members}
        attributes = {key: _set_by_user(each) for key, each in members.items()}
        skeleton = bases, name, qualname, values, *others
        return make, skeleton, ((state, slots), attributes), None, None, _fill_enum
    return reduced


def enum_attributes(classes: Iterable[type]) -> list[dict[str, Any]]:
    """What `mended` adds to the members of these classes."""
    enums: Iterable[Any] = (each for each in classes if isinstance(each, enum.EnumType))
    return [*filter(None, (_set_by_user(m) for each in enums for m in each.__members__.values()))]


def _set_by_user(member: enum.Enum) -> dict[str, Any]:
    return {key: each for key, each in vars(member).items() if not key[0] == "_" == key[-1]}


def _fill_enum(kind: Any, whole: tuple[Any, dict[str, dict[str, Any]]]) -> None:
    """Stored bundles name this function."""
    state, attributes = whole
    cloudpickle._class_setstate(kind, state)
    for key, each in attributes.items():
        vars(kind[key]).update(each)


def asked_for_subclasses(classes: list[type], code: CodeType) -> list[type]:
    """Those on which the code may call `__subclasses__`: the one it names, or is a method of."""
    if "__subclasses__" not in code.co_names:
        return []
    pairs = itertools.pairwise(dis.get_instructions(code))
    names = {one.argval for one, two in pairs if two.argval == "__subclasses__"}
    names.update(code.co_qualname.split("."))
    return [each for each in classes if names & {up.__name__ for up in each.__mro__}] or classes


def require_subclasses(bases: Iterable[type], copied: Collection[int]) -> None:
    """`copied` has the ids of the classes that travel."""
    gc.collect()  # A notebook's earlier versions of a class may linger.
    found: Iterable[type] = itertools.chain.from_iterable(map(type.__subclasses__, bases))
    left = {each.__name__ for each in found if each.__module__ in SCRIPT and id(each) not in copied}
    if left:
        raise ProgramError(
            f"the program calls __subclasses__(), but does not refer to {few(sorted(left))}, which "
            "the nodes would then lack: define such classes in a module, or list them"
        )


class Unpickler(pickle.Unpickler):
    """A script's metaclass or `__init_subclass__` runs again as a class is rebuilt.

    What it does to a module is needed. What it does to the script's values they hold already.
    """

    def find_class(self, module: str, name: str) -> Any:
        found = super().find_class(present_name(module), name)
        is_class = found is cloudpickle._make_skeleton_class
        return functools.partial(_begin_class, weakref.proxy(self)) if is_class else found


def _begin_class(reader: Unpickler, metaclass: type, name: str, bases: Any, *rest: Any) -> Any:
    above = (each for base in resolve_bases(bases) for each in base.__mro__)  # As of `Base[int]`.
    hooked = [metaclass, *(each for each in above if "__init_subclass__" in vars(each))]
    made: list[Any] = [*reader.memo.copy().values()] if any(map(_is_of_script, hooked)) else []
    containers = [(each, copy.copy(each)) for each in made if type(each) in _CONTAINERS]
    classes = [(each, dict(vars(each))) for each in made if _is_of_script(each)]
    kind = cloudpickle._make_skeleton_class(metaclass, name, bases, *rest)
    for each, before in containers:
        each.clear()
        each.extend(before) if type(each) is list else each.update(before)
    for each, before in classes:
        for key in [key for key, old in before.items() if vars(each).get(key, old) is not old]:
            setattr(each, key, before[key])
    return kind


def _is_of_script(value: object) -> bool:
    return isinstance(value, type) and value.__module__ in SCRIPT
