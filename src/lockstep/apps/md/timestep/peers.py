"""Lets the workers combine values as a step's partitions do, so that one function serves both."""

import functools
import pickle
from collections.abc import Callable
from typing import Any

import numpy as np

from lockstep.apps.md.timestep.placement import Placement


class Peers:
    """All workers make the same calls. No result may depend on their order, or on who has what."""

    def __init__(self, placement: Placement, number: int, first_domain: int) -> None:
        self._placement, self._first_domain, self.number = placement, first_domain, number
        self.partition = int(placement.domain.number != first_domain or placement.crew.worker > 0)
        """0 for the worker that saves partition 0."""

    def reduce(self, combine: Callable[[Any, Any], Any], value: Any) -> Any:
        """Every worker gets the result."""
        if isinstance(value, np.ndarray):
            return self._placement.reduce(value, combine)
        crews = self._placement.domain.everyone(value)
        return functools.reduce(combine, (each for crew in crews for each in crew))

    def broadcast(self, reduced: Any) -> Any:
        return reduced

    def gather(self, value: Any) -> list[Any]:
        """The list is empty, except for partition 0."""
        placement, values, parcels = self._placement, [value], {}
        if placement.domain.number != self._first_domain:
            data = pickle.dumps(values.pop())
            parcels[self._first_domain] = np.frombuffer(data + bytes(-len(data) % 8))[None]
        values += [pickle.loads(each.tobytes()) for each in placement.deliver(parcels)]
        return [each for its in placement.crew.gather(values, for_all=False) for each in its]
