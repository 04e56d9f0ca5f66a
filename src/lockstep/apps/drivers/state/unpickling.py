"""Makes a driver's saved objects again. Saved steps name this module's functions."""

import functools
import importlib
import io
import logging
import pickle
import threading
import weakref
from collections import Counter, deque
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from types import CellType, CodeType, FunctionType
from typing import Any

from lockstep import ProgramError
from lockstep.apps.drivers.state import buffers, own_code, streams
from lockstep.apps.drivers.state.anchors import (
    LOCKS,
    Anchors,
    Place,
    attributes_of,
    cells_of,
    name_of,
    slots_of,
)
from lockstep.apps.drivers.state.caches import Entry
from lockstep.apps.drivers.state.codes import Codes, Name, reach_of
from lockstep.apps.drivers.state.places import Places

Reduced = tuple[Any, ...]
_PROTOCOL = ("__reduce_ex__", "__reduce__", "__getstate__")
_PLAIN = (int, float, str, bytes, type(None))


@dataclass
class Setting:
    """What a start knows where its set-up ends."""

    own: own_code.OwnCode
    anchors: Anchors
    codes: Codes
    places: Places
    made_anew: set[int]
    reduce: Callable[[Any], Reduced | None]
    """Knows the engine's objects."""
    cells: Mapping[str, CellType]
    """Those of the driver's own function."""
    edited: set[int] = field(default_factory=set)
    """The functions that keep their present defaults."""
    edited_names: set[str] = field(default_factory=set)


class Gone:
    """Stands for a function or a class that an edit has removed. Nothing may go on holding it."""

    def __init__(self, name: str) -> None:
        self.name = name

    def refusal(self) -> ProgramError:
        return ProgramError(
            f"the saved step holds `{self.name}`, which an edit has removed or left unclear. "
            "Take that change back"
        )


class Unpickler(pickle.Unpickler):
    """A rehearsal touches no file."""

    def __init__(self, saved: bytes, setting: Setting, is_rehearsal: bool = False) -> None:
        global _present
        super().__init__(io.BytesIO(saved))
        self.setting, self.is_rehearsal, _present = setting, is_rehearsal, weakref.proxy(self)
        self.gone = weakref.WeakSet[Gone]()
        self.replaced: list[Any] = []
        """The set-up's objects that could not take their saved contents."""
        self.caches: list[tuple[Any, list[Entry]]] = []
        """To fill once their keys are complete."""
        self._taken: dict[int, Place] = {}
        self._containers: dict[int, tuple[Any, Any]] = {}

    def take(self, place: Place | None, suits: Callable[[Any], bool]) -> Any:
        """The set-up's object, unless another saved one has taken it."""
        found = self.setting.anchors.at(place) if place else None
        if place and found is not None and suits(found):
            return found if self._taken.setdefault(id(found), place) is place else None
        return None

    def persistent_load(self, given: Any) -> Any:
        if isinstance(given, bytes):
            return self.setting.places.present(given.decode(errors="surrogatepass"))
        (kind, place), contents = given
        if id(given[0]) not in self._containers:
            found = self.take(place, lambda each: type(each) is kind)
            self._containers[id(given[0])] = given[0], kind() if found is None else found
        found = self._containers[id(given[0])][1]
        if contents is not None:
            found.clear()
            (found.extend if kind is list else found.update)(contents)
        return found

    def lacks(self, name: str) -> Gone:
        self.gone.add(gone := Gone(name))
        return gone


_present: Unpickler


def take_apart(value: Any) -> Any:
    if type(value) is Counter:
        return Counter, (), None, None, iter(value.items())
    return value.__reduce_ex__(4)


def made(place: Place) -> Any:
    if (found := _present.setting.anchors.at(place)) is None:
        raise ProgramError(
            f"`{name_of(place)}` cannot be saved, and the set-up has not made it again"
        )
    return found


def shell(place: Place | None, kind: Any, make: Any, arguments: tuple[Any, ...]) -> Any:
    """The set-up's object does for one that was made from the same arguments."""
    if isinstance(kind, Gone):
        raise kind.refusal()

    def suits(live: Any) -> bool:
        try:
            own = take_apart(live)[1] if type(live) is kind else None
        except (TypeError, pickle.PicklingError):
            return False
        return own is not None and _are_same(own, arguments)

    if (found := _present.take(place, suits)) is not None:
        return found
    if place and type(live := _present.setting.anchors.at(place)) is kind and not suits(live):
        _present.replaced.append(live)
    return make(*arguments)


def fill(value: Any, contents: tuple[Any]) -> None:
    [(state, items, pairs)], kind = contents, type(value)
    if state is value:  # A dict whose keys are its attributes.
        value.__dict__ = value
    elif not hasattr(kind, "__setstate__"):
        named, slots = state if isinstance(state, tuple) else (state, None)
        has_all = all(getattr(kind, name) is getattr(object, name) for name in _PROTOCOL)
        set_attributes(value, {**(named or {}), **(slots or {})}, has_all)
    elif state is not None:
        value.__setstate__(state)
    if (items, pairs) != (None, None) and issubclass(kind, list | dict | deque):
        value.clear()
    for each in items or ():
        value.append(each)
    for key, each in pairs or ():
        value[key] = each


def set_attributes(value: Any, named: Mapping[str, Any], are_all: bool = True) -> None:
    slots = slots_of(type(value))
    for name in attributes_of(value).keys() - named.keys() if are_all else ():
        object.__delattr__(value, name) if name in slots else _dict_of(value).pop(name)
    for name, each in named.items():
        if name in slots:
            object.__setattr__(value, name, each)
        else:
            _dict_of(value)[name] = each


def buffer(place: Place | None, layout: tuple[Any, ...], data: bytes) -> Any:
    return buffers.filled(_present.take(place, buffers.is_buffer), layout, data)


def fill_buffer(value: Any, contents: tuple[Any]) -> None:
    [(named, is_writeable)] = contents
    set_attributes(value, named)
    if not is_writeable:
        value.flags.writeable = False


def cell(place: Place | None) -> CellType:
    found = _present.take(place, lambda each: type(each) is CellType)
    return CellType() if found is None else found


def fill_cell(value: CellType, contents: tuple[list[Any]]) -> None:
    value.cell_contents = (*contents[0], None)[0]
    if not contents[0]:
        del value.cell_contents


def function(
    place: Place | None, module: str, name: Name | CodeType, cells: dict[str, CellType]
) -> Any:
    setting = _present.setting
    main = setting.own.main
    variables = vars(importlib.import_module(module)) if module else main.__globals__
    code = name if isinstance(name, CodeType) else setting.codes.find(module, name)

    def suits(live: Any) -> bool:
        if type(live) is not FunctionType or live.__globals__ is not variables:
            return False
        is_same = live.__code__ == code if code else live.__code__.co_qualname == qualified
        return is_same and all(cells.get(n, each) is each for n, each in cells_of(live).items())

    qualified = name.co_qualname if isinstance(name, CodeType) else name[0]
    if found := _present.take(place, suits):
        return found
    if qualified.rpartition(".<locals>.")[0] == main.__code__.co_qualname and not module:
        cells = {**setting.cells, **cells}  # An edit may have named more of them.
    if not code or {*code.co_freevars} - cells.keys():
        return _present.lacks(qualified)
    return FunctionType(code, variables, closure=tuple(cells[each] for each in code.co_freevars))


def fill_function(value: Any, contents: tuple[Any]) -> None:
    [(special, named)] = contents
    if not isinstance(value, Gone):
        for name, each in special.items():
            if not (name.endswith("defaults__") and id(value) in _present.setting.edited):
                setattr(value, name, each)
        set_attributes(value, named)


def wrapper(place: Place | None, inner: Any) -> Any:
    """An edit may have taken a function's decorator away."""
    found = place and _present.setting.anchors.at(place)
    return found if own_code.wrapped_by(found) is inner else inner


def cached(place: Place | None, inner: Any, parameters: dict[str, Any]) -> Any:
    return wrapper(place, inner) if place else functools.lru_cache(**parameters)(inner)


def fill_cache(value: Any, contents: tuple[Any]) -> None:
    """Its results would undo an edit of the function, or of what it calls or names."""
    [(digest, entries)] = contents
    if entries is not None and type(value) is own_code.CACHED:
        now, names = reach_of(value.__wrapped__, _present.setting.own)
        if digest == now and _present.setting.edited_names.isdisjoint(names):
            _present.caches.append((value, entries))


def own_class(place: Place, name: str) -> Any:
    found = _present.take(place, lambda each: isinstance(each, type) and each.__qualname__ == name)
    return _present.lacks(name) if found is None else found


def fill_class(kind: Any, contents: tuple[Any]) -> None:
    for name, each in contents[0][0].items():
        setattr(kind, name, each)


def fill_logger(logger: logging.Logger, contents: tuple[dict[str, Any]]) -> None:
    vars(logger).update(contents[0])
    logger.setLevel(logger.level)  # It clears a cache.


def stream(place: Place | None, about: dict[str, Any]) -> Any:
    live = _present.take(place, streams.is_file)
    if _present.is_rehearsal:
        return io.StringIO() if live is None else live
    return streams.reopen(live, about)


def lock(place: Place | None, number: int) -> Any:
    found = _present.take(place, lambda each: type(each) is LOCKS[number])
    return found or (threading.Lock, threading.RLock)[number]()


def dead() -> Any:
    return weakref.ref(Gone(""))


def _dict_of(value: Any) -> dict[str, Any]:
    found: dict[str, Any] = object.__getattribute__(value, "__dict__")
    return found


def _are_same(one: Any, other: Any) -> bool:
    if type(one) is type(other) is tuple:
        return len(one) == len(other) and all(map(_are_same, one, other))
    return one is other or (type(one) is type(other) and isinstance(one, _PLAIN) and one == other)
