"""Opens a task's call. That of a loop's task is unpickled once, if it holds only plain values."""

import functools
from typing import Any

from lockstep.board import Hole, fill_holes
from lockstep.model import builder, pickling
from lockstep.model import task as tasks

_KEPT_BYTES_MAX = 1 << 16
_DEPTH_MAX = 20
_CONTAINERS = (tuple, list, dict)


def open_call(call: bytes, inputs: list[Any], turn: int) -> Any:
    """Like `builder.open_call`. It takes over `inputs`."""
    is_kept = turn and len(call) <= _KEPT_BYTES_MAX
    if is_kept and (template := _template(call, len(inputs), tasks.loads)):
        inputs.append(turn)
        return fill_holes(template, inputs)
    return builder.open_call(call, inputs, turn)


@functools.lru_cache(maxsize=512)
def _template(call: bytes, inputs: int, load: int) -> Any:
    if not pickling.is_plain(call):
        return None
    *holes, turn = map(Hole, range(inputs + 1))
    template = builder.open_call(call, holes, turn)
    return template if _is_tree(template, set(), 0) else None


def _is_tree(value: Any, seen: set[int], depth: int) -> bool:
    """Whether `fill_holes` copies all of it that a task could change, and no part twice."""
    kind = type(value)
    if kind not in _CONTAINERS:
        return kind not in (set, frozenset, bytearray)
    if id(value) in seen or depth > _DEPTH_MAX:
        return False
    if value != ():
        seen.add(id(value))
    if kind is dict and not all(type(key) in (str, int) for key in value):
        return False
    members = value.values() if kind is dict else value
    return all(_is_tree(each, seen, depth + 1) for each in members)
