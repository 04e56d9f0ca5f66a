"""What a driver's variables share with objects that are not saved. It must stay the same object."""

import copy
import gc
import random
from collections import deque
from collections.abc import Iterator, Mapping
from types import FunctionType, ModuleType
from typing import Any

import numpy as np

_PARTS_DEEP = 6  # Within a calculator: its server's process, or the calculators that it adds up.
_GENERATORS = np.random.Generator | np.random.RandomState | random.Random
_REFILLABLE = (list, dict, set, deque, np.ndarray, _GENERATORS)


def parts_of(objects: list[Any], ends: Mapping[int, Any] = {}) -> Iterator[Any]:
    """It does not look into the `ends`, which are given by their ids."""
    seen = set[int]()
    for _ in range(_PARTS_DEEP):
        found = gc.get_referents(*objects) + [e.base for e in objects if type(e) is np.ndarray]
        kinds = type | ModuleType | FunctionType
        objects = [*{id(e): e for e in found if id(e) not in seen}.values()]
        objects = [each for each in objects if not issubclass(type(each), kinds)]
        seen.update(map(id, objects))
        yield from objects
        objects = [each for each in objects if id(each) not in ends]


def among(memo: Mapping[int, tuple[int, Any]], unsaved: list[Any]) -> list[Any]:
    """Of what a pickler has met, in its order."""
    holders = [each for each in unsaved if not type(each).__module__.startswith("lockstep.")]
    found = sorted(memo[id(each)] for each in parts_of(holders, memo) if id(each) in memo)
    return [each for _, each in found if issubclass(type(each), _REFILLABLE)]


def contents_of(value: Any) -> Any:
    return copy.deepcopy(value) if isinstance(value, _GENERATORS) else copy.copy(value)


def refill(value: Any, contents: Any) -> None:
    if isinstance(value, np.ndarray):
        if value.flags.writeable:
            value[...] = contents
    elif isinstance(value, np.random.Generator):
        value.bit_generator.state = contents.bit_generator.state
    elif isinstance(value, np.random.RandomState):
        value.set_state(contents.get_state(legacy=False))
    elif isinstance(value, random.Random):
        value.setstate(contents.getstate())
    else:
        value.clear()
        (value.update if isinstance(value, dict | set) else value.extend)(contents)
