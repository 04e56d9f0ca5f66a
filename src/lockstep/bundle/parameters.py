"""The values that a sweep gives to the program of one of its members."""

import copy
from typing import Any

from lockstep.errors import ProgramError
from lockstep.words import few

given: dict[str, Any] = {}
"""Of the one program that this process packs or runs. They travel in its manifest."""
_read: set[str] = set()


def parameter(name: str, default: Any) -> Any:
    """The value that a sweep gives this member, or else `default`. Call it while loading."""
    _read.add(name)
    return copy.deepcopy(given[name]) if name in given else default


def put_into(table: dict[str, Any]) -> dict[str, Any]:
    """Each name is a path into a run file's table, such as stages.0.thermostat.temperature."""
    for name in sorted(given):
        *outer, last = name.split(".")
        place: Any = table
        try:
            for key in outer:
                place = place[int(key)] if isinstance(place, list) else place.setdefault(key, {})
            place[int(last) if isinstance(place, list) else last] = parameter(name, None)
        except (AttributeError, IndexError, TypeError, ValueError):
            raise ProgramError(f"the run file has no place for {name}") from None
    return table


def require_read() -> None:
    if unread := sorted(given.keys() - _read):
        raise ProgramError(f"the program does not ask lockstep.parameter() for {few(unread)}")
