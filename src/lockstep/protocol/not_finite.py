"""Keeps NaN and infinity apart from `None` in JSON, which has only `null` for all of them.

They are written as `null`, and a further entry says which they were, in the shape of the values:

    {"a": null, "b": [1, null], "c": null, "$not_finite": {"a": "nan", "b": {"1": "-inf"}}}
"""

import math
from typing import Any

NAME = "$not_finite"
FROM_RESULT_FORMAT = 2
# One NaN serves all, so that equal results compare equal.
_NUMBERS = {"nan": math.nan, "inf": math.inf, "-inf": -math.inf}

Marks = str | dict[str, "Marks"]


def marks_of(value: Any) -> Marks:
    """Of plain values. It is empty if all numbers are finite."""
    if isinstance(value, float):
        return {} if math.isfinite(value) else repr(float(value))
    if not isinstance(value, dict | list | tuple):
        return {}
    parts = value.items() if isinstance(value, dict) else enumerate(value)
    return {str(key): marks for key, part in parts if (marks := marks_of(part))}


def marked(values: dict[str, Any]) -> dict[str, Any]:
    return values | {NAME: marks} if (marks := marks_of(values)) else values


def restored(values: dict[str, Any]) -> dict[str, Any]:
    """A decoded line, with the numbers back in their places and without the marks."""
    plain = {name: value for name, value in values.items() if name != NAME}
    return dict(_restored(plain, values.get(NAME)))


def _restored(value: Any, marks: object) -> Any:
    if value is None and isinstance(marks, str):
        return _NUMBERS.get(marks)
    if isinstance(marks, dict) and isinstance(value, dict):
        return {key: _restored(part, marks.get(key)) for key, part in value.items()}
    if isinstance(marks, dict) and isinstance(value, list):
        return [_restored(part, marks.get(str(at))) for at, part in enumerate(value)]
    return value
