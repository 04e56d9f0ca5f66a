"""Reads pickles that hold classes whole, as they do any class that cannot be imported by its name.

cloudpickle knows such a class by a random id, and writes the copy over a class that has that id.
Here, a class that is this process's own stays as it is, and its id may begin with a lasting name.
"""

import functools
import io
import pickle
import weakref
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import Any

from cloudpickle import cloudpickle

from lockstep.protocol.moved_modules import present_name

of_program: dict[str, type] = {}
"""On a node, the classes that loading the program has made, by names that every load agrees on."""

_BEGIN, _SEPARATOR = "_make_skeleton", "@"
_OPTIONS = "__dataclass_params__"
_copies = weakref.WeakSet[type]()


def ids_among(values: Iterable[object]) -> dict[type, str]:
    ids = cloudpickle._DYNAMIC_CLASS_TRACKER_BY_CLASS
    return {each: ids[each] for each in values if isinstance(each, type) and each in ids}


def without_drafts(classes: Collection[type]) -> list[type]:
    """`dataclass(slots=True)` makes a second class, whose methods may keep the first alive."""
    slotted = (vars(each) for each in classes if "__slots__" in vars(each))
    finished = {id(each[_OPTIONS]) for each in slotted if _OPTIONS in each}
    return [
        each
        for each in classes
        if "__slots__" in vars(each) or id(vars(each).get(_OPTIONS)) not in finished
    ]


def identify(kind: type, name: str, elsewhere: str) -> None:
    """Pickles now give it its `name` in `of_program`, and an id for readers without the program."""
    cloudpickle._lookup_class_or_track(f"{name}{_SEPARATOR}{elsewhere}", kind)


def loads(data: bytes) -> Any:
    return Unpickler(data).load() if _BEGIN.encode() in data else pickle.loads(data)


class Unpickler(pickle.Unpickler):
    def __init__(
        self, data: Any, buffers: Sequence[memoryview] = (), present: Mapping[int, type] = {}
    ) -> None:
        """`present` takes the place of some of `copies`, the classes that `data` holds whole."""
        super().__init__(io.BytesIO(data), buffers=buffers)
        self.copies: list[type] = []
        self._present = present

    def find_class(self, module: str, name: str) -> Any:
        found = super().find_class(present_name(module), name)
        if module.startswith("cloudpickle") and name.startswith(_BEGIN):
            return functools.partial(_begin, found, self.copies, self._present)
        if module.startswith("cloudpickle") and name == "_class_setstate":
            return lambda kind, state: kind not in _copies or found(kind, state)
        return found


def _begin(make: Any, copies: list[type], present: Mapping[int, type], *parts: Any) -> type:
    *skeleton, whole_id, extra = parts
    name, _, elsewhere = whole_id.rpartition(_SEPARATOR)
    known = present.get(len(copies), of_program.get(name))
    if known is None:
        known = cloudpickle._DYNAMIC_CLASS_TRACKER_BY_ID.get(elsewhere)
    if known is None:
        _copies.add(known := make(*skeleton, elsewhere, extra))
    copies.append(known)
    return known
