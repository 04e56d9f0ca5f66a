"""The values that a sweep gives to the program of one of its members."""

import json
import math
from collections.abc import Mapping
from typing import Any

from lockstep.errors import ProgramError
from lockstep.words import few

given: dict[str, Any] = {}
"""Of the one program that this process packs or runs. They are `encoded`, as in its manifest."""
_read: set[str] = set()
_KIND = "__python__"


def parameter(name: str, default: Any) -> Any:
    """The value that a sweep gives this member, or else `default`. Call it while loading."""
    _read.add(name)
    return decoded(given[name]) if name in given else default


def put_into(table: dict[str, Any]) -> dict[str, Any]:
    """Each name is a path into a run file's table, such as stages.0.thermostat.temperature."""
    for name in sorted(given):
        *outer, last = name.split(".")
        place: Any = table
        try:
            for key in outer:
                place = place[int(key)] if isinstance(place, list) else place.setdefault(key, {})
            place[int(last) if isinstance(place, list) else last] = plain(parameter(name, None))
        except (AttributeError, IndexError, TypeError, ValueError):
            raise ProgramError(f"the run file has no place for {name}") from None
    return table


def encoded(value: Any) -> Any:
    """As JSON, in which a table names the kinds that JSON lacks. Raises `TypeError` for others."""
    kind = next((each for each in (dict, tuple, list) if isinstance(value, each)), type(value))
    if kind is list:
        return [*map(encoded, value)]
    if kind is dict and all(type(key) is str and key != _KIND for key in value):
        return {key: encoded(each) for key, each in value.items()}
    if kind is dict:
        return {_KIND: "dict", "parts": encoded([[*pair] for pair in value.items()])}
    if kind is tuple:
        return {_KIND: "tuple", "parts": encoded([*value])}
    if kind is range:
        return {_KIND: "range", "parts": [value.start, value.stop, value.step]}
    if (
        kind.__module__ == "numpy"
        and getattr(getattr(value, "dtype", None), "kind", "?") in "biufU"
    ):
        if kind.__name__ == "ndarray":
            return {
                _KIND: "array",
                "parts": [encoded(value.tolist()), value.dtype.str, [*value.shape]],
            }
        value = value if value.shape else value.item()
    if type(value) is float and math.isnan(value):
        raise TypeError("they hold NaN")
    if type(value) is float and math.isinf(value):
        return {_KIND: "float", "parts": [str(value)]}
    if value is None or type(value) in (bool, int, float, str):
        return value
    raise TypeError(f"they hold a {kind.__name__}")


def decoded(value: Any) -> Any:
    if isinstance(value, list):
        return [*map(decoded, value)]
    if not isinstance(value, dict):
        return value
    table = {key: decoded(each) for key, each in value.items()}
    match table.get(_KIND), table.get("parts"):
        case "dict", list(pairs):
            return dict(pairs)
        case "tuple", list(items):
            return tuple(items)
        case "float", [text]:
            return float(text)
        case "range", list(bounds):
            return range(*bounds)
        case "array", [items, dtype, shape]:
            import numpy as np  # It would slow every command's start.

            return np.array(items, dtype).reshape(shape)
    return table


def plain(value: Any) -> Any:
    """With lists for all sequences, as a run file or a table has them."""
    if isinstance(value, dict):
        return {key: plain(each) for key, each in value.items()}
    if isinstance(value, list | tuple | range):
        return [*map(plain, value)]
    return value.tolist() if hasattr(value, "tolist") else value


def without_tuples(value: Any) -> Any:
    """An `encoded` value with lists for its tuples and ranges."""
    if isinstance(value, list):
        return [*map(without_tuples, value)]
    if not isinstance(value, dict):
        return value
    if value.get(_KIND) in ("tuple", "range"):
        return without_tuples(encoded([*decoded(value)]))
    return {key: without_tuples(each) for key, each in value.items()}


def for_display(table: dict[str, Any]) -> Any:
    """One table of an `encoded` value. Unlike `decoded`, it cannot be made to fill the memory."""
    match table.get(_KIND), table.get("parts"):
        case "array" | "float", [first, *_]:
            return first
        case "range", list(bounds):
            return f"range{tuple(bounds)}"
    return table.get("parts") if _KIND in table else table


def as_json(value: Any) -> Any:
    """What is left of an `encoded` value in plain JSON, by which members are told apart."""
    return json.loads(json.dumps(plain(decoded(value))))


def changed(before: Mapping[str, Any], after: Mapping[str, Any]) -> list[str]:
    return sorted(name for name in before if as_json(before[name]) != as_json(after.get(name)))


def require_read() -> None:
    if unread := sorted(given.keys() - _read):
        raise ProgramError(f"the program does not ask lockstep.parameter() for {few(unread)}")
