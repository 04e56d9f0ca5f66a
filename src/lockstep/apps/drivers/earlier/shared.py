"""What a driver's variables share with objects that are not saved. It must stay the same object."""

import random
from collections import deque
from collections.abc import Mapping
from typing import Any

import numpy as np

from lockstep.apps.drivers.processes import parts_of

_GENERATORS = np.random.Generator | np.random.RandomState | random.Random
_REFILLABLE = (list, dict, set, deque, np.ndarray, _GENERATORS)


def among(memo: Mapping[int, tuple[int, Any]], unsaved: list[Any]) -> list[Any]:
    """Of what a pickler has met, in its order."""
    holders = [each for each in unsaved if not type(each).__module__.startswith("lockstep.")]
    found = sorted(memo[id(each)] for each in parts_of(holders, memo) if id(each) in memo)
    return [each for _, each in found if issubclass(type(each), _REFILLABLE)]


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
