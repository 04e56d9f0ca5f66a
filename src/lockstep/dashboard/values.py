"""Gives each number in a small dictionary or vector a name of its own, so that it gets a plot."""

from typing import Any

import msgspec

from lockstep.protocol import not_finite

_ENTRIES_MAX = 16
_COMPONENTS_MAX = 4  # A longer list is a curve.
_OF_FILES = ("whole_files", "continued", "heads", "patches", "taken_back")
"""How to join a script's files."""


def named_values(line: bytes) -> dict[str, Any]:
    """Of a line of results. What was published by itself comes first, and keeps its name."""
    values: dict[str, Any] = {}
    published = not_finite.restored(msgspec.json.decode(line, type=dict[str, Any]))
    notes = _OF_FILES if isinstance(published.get("continued"), list) else ()
    waiting = [(name, value) for name, value in published.items() if name not in notes]
    for name, value in waiting:
        if parts := _parts(name, value):
            waiting += parts
        else:
            values.setdefault(name, value)
    return values


def _parts(name: str, value: Any) -> list[tuple[str, Any]]:
    if isinstance(value, dict) and len(value) <= _ENTRIES_MAX:
        parts = [(f"{name}.{key}", each) for key, each in value.items()]
        return [] if any(isinstance(each, str) for _, each in parts) else parts
    is_vector = isinstance(value, list) and len(value) <= _COMPONENTS_MAX
    if is_vector and all(each is None or type(each) in (int, float) for each in value):
        return [(f"{name}[{index}]", each) for index, each in enumerate(value)]
    return []
