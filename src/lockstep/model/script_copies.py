"""Mends what cloudpickle's copies of a script's classes and functions would lose or repeat."""

import enum
import gc
import itertools
import pickle
from collections.abc import Collection, Iterable
from types import CellType, FunctionType, resolve_bases
from typing import Any

from cloudpickle import cloudpickle

from lockstep.errors import ProgramError
from lockstep.model.pickling import SCRIPT
from lockstep.words import few

_HOOK = "__init_subclass__"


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


def _set_by_user(member: enum.Enum) -> dict[str, Any]:
    return {key: each for key, each in vars(member).items() if not key[0] == "_" == key[-1]}


def _fill_enum(kind: Any, whole: tuple[Any, dict[str, dict[str, Any]]]) -> None:
    """Stored bundles name this function."""
    state, attributes = whole
    cloudpickle._class_setstate(kind, state)
    for key, each in attributes.items():
        vars(kind[key]).update(each)


def require_subclasses(bases: Iterable[type], copied: Collection[int]) -> None:
    """For a program that asks for `__subclasses__`. `copied` has the ids of those that travel."""
    gc.collect()  # A notebook's earlier versions of a class may linger.
    found: Iterable[type] = itertools.chain.from_iterable(map(type.__subclasses__, bases))
    left = {each.__name__ for each in found if each.__module__ in SCRIPT and id(each) not in copied}
    if left:
        raise ProgramError(
            f"the program calls __subclasses__(), but does not refer to {few(sorted(left))}, which "
            "the nodes would then lack: define such classes in a module, or list them"
        )


class Unpickler(pickle.Unpickler):
    """Runs no copy of an `__init_subclass__`, since the pickle holds what that has done."""

    def find_class(self, module: str, name: str) -> Any:
        found = super().find_class(module, name)
        return _begin_class if found is cloudpickle._make_skeleton_class else found


def _begin_class(metaclass: type, name: str, bases: tuple[type, ...], *rest: Any) -> Any:
    above = (each for base in resolve_bases(bases) for each in base.__mro__)  # As of `Base[int]`.
    own = (each for each in above if each.__module__ in SCRIPT)
    hooks = {each: vars(each)[_HOOK] for each in own if _HOOK in vars(each)}
    for each in hooks:
        type.__delattr__(each, _HOOK)
    try:
        return cloudpickle._make_skeleton_class(metaclass, name, bases, *rest)
    finally:
        for each, hook in hooks.items():
            type.__setattr__(each, _HOOK, hook)
