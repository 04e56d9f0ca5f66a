"""Carries a blow-up through a step's graph as a value, so that earlier output is still published.

The task that meets one gives up, as for lists that have not held, and leaves an `Accident` in its
state. All partitions then go back to the atoms that they had at the last pause, and keep those for
the rest of the step.
"""

from typing import Any, NamedTuple

import lockstep

BLOCK = "accident"
"""Of a piece within a step. It is not saved."""


class Accident(NamedTuple):
    timestep: int
    message: str
    reached: int | None = None
    """The timestep of the atoms that are kept."""


def earlier(one: Any, other: Any) -> Any:
    """Of two accidents, or other events with a `timestep`. Either may be None."""
    return other if one is None or (other and other.timestep < one.timestep) else one


def among(values: Any) -> Accident | None:
    """The earliest."""
    found = (each for each in values if isinstance(each, Accident))
    return min(found, key=lambda each: each.timestep, default=None)


earliest = lockstep.task(among)
