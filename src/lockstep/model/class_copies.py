"""Pickles a class whole: a script's for the nodes, and a saved object's for its readers."""

import abc
import enum
import types
from typing import Any

from lockstep.errors import ProgramError

made: dict[bytes, type] = {}
"""The copies that have a key, which all pickles with that key share."""

IN_PYTHON = 1 << 9  # The flag of a class that was made at run time.
_SLOTS = (types.MemberDescriptorType, types.GetSetDescriptorType)
_OF_ENUMS = ("_generate_next_value_", "_member_names_", "_member_map_", "_value2member_map_")


def attributes(kind: type) -> dict[str, Any]:
    """Without those that Python derives as it makes the class."""
    derived = {"__slotnames__", "_abc_impl", *_OF_ENUMS, *members(kind)}
    own = {k: v for k, v in vars(kind).items() if k not in derived and type(v) not in _SLOTS}
    if isinstance(kind, abc.ABCMeta):
        own["_abc_impl"] = {each() for each in vars(abc)["_get_dump"](kind)[0]}
    return own


def members(kind: Any) -> dict[str, tuple[Any, dict[str, Any]]]:
    """Of an enum, aliases included: each one's value, and what the user has set on it."""
    return {
        name: (each.value, {k: v for k, v in vars(each).items() if not k[0] == "_" == k[-1]})
        for name, each in (kind.__members__.items() if issubclass(kind, enum.Enum) else ())
    }


def reduce(kind: type, key: bytes = b"") -> tuple[Any, ...]:
    """It begins with its plain attributes, since the others may refer back to it."""
    if type(kind) is not type and not type(kind).__flags__ & IN_PYTHON:
        raise ProgramError(f"compiled code has built the class {kind.__name__}")
    own, enums = attributes(kind), members(kind)
    body = {name: value for name, (value, _) in enums.items()}
    if not issubclass(kind, enum.Enum):
        body = {name: each for name, each in own.items() if type(each) in (bool, int, float, str)}
    body |= {"__slots__": own["__slots__"]} if own.get("__slots__") else {}
    body |= {"__module__": kind.__module__, "__qualname__": kind.__qualname__}
    head = type(kind), kind.__name__, own.get("__orig_bases__", kind.__bases__), body, key
    state = (own, None), {name: each for name, (_, each) in enums.items()}
    return begin_class, head, state, None, None, fill_class


def begin_class(metaclass: type, name: str, bases: Any, body: dict[str, Any], key: bytes) -> type:
    """Stored pickles name this function and the next."""

    def define(space: dict[str, Any]) -> None:
        for each in body:  # An enum's namespace must see each assignment.
            space[each] = body[each]

    if key in made:
        return made[key]
    kind = types.new_class(name, bases, {"metaclass": metaclass}, define)
    return made.setdefault(key, kind) if key else kind


def fill_class(kind: Any, state: Any) -> None:
    (own, _), of_members = state
    for name, value in own.items():
        if name != "_abc_impl":
            setattr(kind, name, value)
    for registered in own.get("_abc_impl", ()):
        abc.ABCMeta.register(kind, registered)
    for name, each in of_members.items():
        vars(kind[name]).update(each)
