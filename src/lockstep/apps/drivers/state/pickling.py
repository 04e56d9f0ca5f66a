"""Pickles a driver's objects, with what the usual pickle loses: who else holds them."""

import copyreg
import ctypes
import gc
import logging
import operator
import os
import sys
import weakref
from collections.abc import Container
from pathlib import PurePath
from types import CellType, CodeType, FunctionType, ModuleType
from typing import Any

import cloudpickle
import numpy as np

from lockstep.apps.drivers.state import buffers, caches, libraries, own_code, streams, unpickling
from lockstep.apps.drivers.state.anchors import (
    LOCKS,
    RUNNING,
    Place,
    attributes_of,
    cells_of,
    contents_of,
)
from lockstep.apps.drivers.state.codes import reach_of
from lockstep.apps.drivers.state.unpickling import Reduced, Setting

_CONTAINERS = (list, dict, set)
_VIEWS: tuple[Any, ...] = (type({}.keys()), type({}.values()), type({}.items()))
_MODELS = ("torch", "jax", "jaxlib", "tensorflow", "keras")
"""Their objects are large to save, and a calculator's forces follow from its input."""


class Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    _is_trial = False

    def __init__(self, output: Any, setting: Setting) -> None:
        super().__init__(output, protocol=4)  # Later ones give arrays that cannot be resized.
        self._setting, self._places = setting, setting.anchors.places
        self._references: dict[int, tuple[type, Place]] = {}
        self._folders = [*setting.places.marks]
        self.codes: dict[CodeType, str] = {}
        """Of the own functions that it has met, with their modules."""
        self.modules: set[str] = set()
        self.kinds: set[type] = set()
        self.sets: list[set[Any]] = []
        self.lenders: list[Any] = []
        """What has the memory of an array that was saved as a copy."""

    def persistent_id(self, value: Any) -> Any:
        """Python asks `reducer_override` about none of these."""
        if (kind := type(value)) is str:
            if "/" in value and (value[0] == "/" or any(each in value for each in self._folders)):
                return self._setting.places.lasting(value).encode(errors="surrogatepass")
        elif kind in _CONTAINERS and (place := self._places.get(id(value))):
            if known := self._references.get(id(value)):
                return known, None
            known = self._references[id(value)] = kind, place
            if id(value) in self._setting.made_anew:
                return known, None
            self.sets += [value] * (kind is set)
            return known, [*value] if kind is set else value.copy()
        return None

    def reducer_override(self, value: Any) -> Any:
        setting, kind, place = self._setting, type(value), self._places.get(id(value))
        if kind in weakref.ProxyTypes:
            return weakref.proxy, (value.__repr__.__self__,)
        if id(value) in setting.made_anew:
            return unpickling.made, (place,)
        if reduced := setting.reduce(value):
            return reduced
        if buffers.is_buffer(value):
            return self._buffer(value, place)
        if kind is np.ndarray and (given := buffers.as_view_of_objects(value)):
            return buffers.view_of_objects, given
        if inner := own_code.wrapped_by(value):
            return self._wrapper(value, inner, place)
        if kind is FunctionType:
            return self._function(value, place) or super().reducer_override(value)
        if issubclass(kind, type):
            return self._class(value, place) or super().reducer_override(value)
        if kind is CellType:
            return _filled(unpickling.cell, (place,), unpickling.fill_cell, contents_of(value))
        if kind is ModuleType and (name := setting.own.module_of(vars(value))) is not None:
            self.modules.add(name)
        if issubclass(kind, _VIEWS):
            name = kind.__name__.rpartition("_")[2]
            return operator.methodcaller(name), (gc.get_referents(value)[0],)
        if kind is weakref.ref:
            return (weakref.ref, (value(),)) if value() is not None else (unpickling.dead, ())
        if streams.is_file(value):
            return unpickling.stream, (place, streams.describe(value))
        if issubclass(kind, PurePath):
            return kind, (os.fspath(value),)
        if issubclass(kind, logging.Logger):
            name = None if value is logging.root else value.name
            state = libraries.state_of(value)
            return _filled(logging.getLogger, (name,), unpickling.fill_logger, state)
        if kind in LOCKS:
            return unpickling.lock, (place, LOCKS.index(kind))
        if issubclass(kind, RUNNING):
            if not place:
                raise TypeError(f"a step has made a {kind.__name__}")
            return unpickling.made, (place,)
        return NotImplemented if kind in self.dispatch_table else self._object(value, place)

    def _object(self, value: Any, place: Place | None) -> Any:
        kind: Any = type(value)
        if isinstance(reduced := unpickling.take_apart(_unshared(value)), str):
            return NotImplemented
        make, arguments, state, items, pairs, setter = (*reduced, *[None] * 4)[:6]
        if kind.__hash__ not in (None, object.__hash__) or issubclass(kind, np.ndarray):
            place = None  # It stands for its value, or its memory would move.
        self.kinds.add(kind)
        if not (own_code.is_importable(kind) or self._setting.own.has(kind)):
            return reduced
        if setter or not (place or make is copyreg.__newobj__):  # type: ignore[attr-defined]
            return reduced
        contents = state, items and [*items], pairs and [*pairs]
        return _filled(unpickling.shell, (place, kind, make, arguments), unpickling.fill, contents)

    def _buffer(self, value: Any, place: Place | None) -> Reduced:
        if isinstance(value, np.memmap) and value.filename:
            raise TypeError("it is a mapped file")
        layout, holder = buffers.layout_of(value), buffers.holder_of(value)
        state = attributes_of(value), not isinstance(value, np.ndarray) or value.flags.writeable
        if holder is not None and not (isinstance(value, np.ndarray) and value.size == 0):
            given: Any = holder, buffers.offset_of(value, holder), layout
            return _filled(buffers.view_of, given, unpickling.fill_buffer, state)
        if holder is not None:
            layout = buffers.layout_of(value := value.copy())
        if not isinstance(lender := buffers.lender_of(value), bytes | np.ndarray):
            self.lenders += [lender] * (not buffers.is_buffer(lender))
        given = place, layout, buffers.bytes_of(value)
        return _filled(unpickling.buffer, given, unpickling.fill_buffer, state)

    def _wrapper(self, value: Any, inner: Any, place: Place | None) -> Any:
        """That of this start has the present code, and needs no compiler."""
        if not any(map(self._setting.own.has, own_code.functions_in(inner))):
            return NotImplemented
        if type(value) is own_code.CACHED and type(inner) is FunctionType:
            given = place, inner, value.cache_parameters()
            contents = reach_of(inner, self._setting.own)[0], self._entries_of(value)
            return _filled(unpickling.cached, given, unpickling.fill_cache, contents)
        if place or type(value) is FunctionType:
            return unpickling.wrapper, (place, inner)
        return NotImplemented

    def _entries_of(self, cached: Any) -> list[caches.Entry] | None:
        """None if they cannot be saved, as for a function that loads a model."""
        if self._is_trial:
            return None
        entries = caches.entries_of(cached)
        return entries if can_save(entries, self._setting) else None

    def _function(self, value: FunctionType, place: Place | None) -> Reduced | None:
        code, setting = value.__code__, self._setting
        if (module := setting.own.module_of(value.__globals__)) is not None:
            self.codes[code] = module
            given = module, setting.codes.name_of(module, code)
        elif own_code.is_importable(value):
            return None
        elif (
            own_code.variables_of(name := value.__globals__.get("__name__", ""))
            is value.__globals__
        ):
            given = name, code
        else:
            return None
        names = "__defaults__", "__name__", "__qualname__", "__module__"
        named = {"__kwdefaults__": value.__kwdefaults__ and {**value.__kwdefaults__}}
        state = named | {name: getattr(value, name) for name in names}, {**vars(value)}
        arguments = place, *given, cells_of(value)
        return _filled(unpickling.function, arguments, unpickling.fill_function, state)

    def _class(self, kind: type, place: Place | None) -> Reduced | None:
        if issubclass(kind, ctypes.Array) and kind.__bases__ == (ctypes.Array,):
            return operator.mul, (kind._type_, kind._length_)
        if not (place and self._setting.own.has(kind)):
            return None
        own = self._setting.own.has
        members = [each for each in vars(kind).values() for each in own_code.functions_in(each)]
        first = {*map(id, self._setting.anchors.parts_of(kind))}
        replaced = {
            name: each
            for name, each in vars(kind).items()
            if type(each) is FunctionType
            and first.isdisjoint([id(each), id(own_code.wrapped_by(each) or each)])
        }
        state = own_code.data_of(kind) | replaced, [*filter(own, members), *kind.__bases__]
        given = place, kind.__qualname__
        return _filled(unpickling.own_class, given, unpickling.fill_class, state)


class _Trial(Pickler):
    _is_trial = True
    ends: Container[int] = ()
    minds_models = True

    def reducer_override(self, value: Any) -> Any:
        if id(value) in self.ends or id(value) in self._setting.made_anew:
            return int, ()
        if (self.minds_models and is_of_a_model(value)) or issubclass(type(value), RUNNING):
            raise TypeError
        return super().reducer_override(value)


def _unshared(value: Any) -> Any:
    """From pandas 3 on, tables share memory only until one is written, which no pickle knows."""
    pandas = sys.modules.get("pandas")
    is_table = pandas and issubclass(type(value), (pandas.DataFrame, pandas.Series))
    return (
        value.copy()
        if pandas and is_table and pandas.__version__[:2] not in ("1.", "2.")
        else value
    )


def is_of_a_model(value: Any) -> bool:
    return str(type(value).__module__).partition(".")[0] in _MODELS


def can_save(
    value: Any, setting: Setting, ends: Container[int] = (), minds_models: bool = True
) -> bool:
    """Whether it is nothing but data, up to the objects whose ids are `ends`."""
    with open(os.devnull, "wb") as nowhere:  # noqa: PTH123
        trial = _Trial(nowhere, setting)
        trial.ends, trial.minds_models = ends, minds_models
        try:
            trial.dump(value)
        except Exception:  # It has a process, a socket or compiled state.
            return False
    return True


def _filled(make: Any, arguments: tuple[Any, ...], fill: Any, contents: Any) -> Reduced:
    """The contents may lead back to the object."""
    return make, arguments, (contents,), None, None, fill
