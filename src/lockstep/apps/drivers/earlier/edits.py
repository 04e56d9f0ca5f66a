"""Refuses an edit of what the set-up has really run or named, since saved objects would undo it."""

import contextlib
import hashlib
from collections.abc import Collection, Iterator, Mapping
from pathlib import Path
from types import CodeType, FunctionType, ModuleType
from typing import Any

import numpy as np

from lockstep import ProgramError
from lockstep.apps.drivers import set_up
from lockstep.apps.drivers.earlier.variables import functions_in

_SOURCES = ""  # The key of all files' digest.
_ITEMS_MAX = 1000


class Watch:
    """Make it before the set-up."""

    def __init__(self, main: FunctionType, own: Mapping[str, Mapping[str, Any]]) -> None:
        """With the variables of the user's modules and classes, by their names."""
        self._main = main
        self._files = sorted({str(e["__file__"]) for e in own.values() if e.get("__file__")})
        self._functions = [
            found
            for space in own.values()
            for each in space.values()
            for found in functions_in(each)
            if isinstance(found, FunctionType)
        ]
        self._values = {
            (f"{owner}.{path}".lstrip("."), path.rpartition(".")[2]): text
            for owner, space in own.items()
            for path, each in _with_attributes(space)
            if _is_small(each) and (text := set_up.as_text(each))
        }

    def found(self, first_names: set[str], called: Collection[CodeType]) -> dict[str, str]:
        """`first_names` are those before the driver's loop."""
        main = self._main.__code__
        files = {main.co_filename, *self._files}
        ran = [e for e in called if e is not main and e.co_filename in files]
        found = {f"{each.co_qualname}()": "" for each in ran}
        for each in sorted(
            ran, key=lambda code: (Path(code.co_filename).name, code.co_firstlineno)
        ):
            found[f"{each.co_qualname}()"] += set_up.digest_of(each)
        for function in (each for each in self._functions if each.__code__ in called):
            defaults = function.__defaults__, function.__kwdefaults__
            found[f"a default of {function.__qualname__}()"] = set_up.as_text(defaults)
        names = first_names.union(*(each.co_names for each in ran))
        found |= {path: text for (path, name), text in self._values.items() if name in names}
        sources = hashlib.sha256()
        for file in self._files:
            with contextlib.suppress(OSError):
                sources.update(Path(file).read_bytes())
        return {name: set_up.short(e) for name, e in found.items()} | {
            _SOURCES: sources.hexdigest()
        }


def require_same(saved: Mapping[str, str], now: Mapping[str, str]) -> None:
    """Without an edit, a value may differ, as the time of day does."""
    changed = sorted(name for name in saved.keys() & now.keys() if saved[name] != now[name])
    if _SOURCES in changed and changed[1:]:
        raise ProgramError(
            f"the set-up uses {', '.join(changed[1:])}, which has changed, and the saved step "
            "would undo that. Take the change back, or make it in the loop"
        )


def _with_attributes(space: Mapping[str, Any]) -> Iterator[tuple[str, Any]]:
    """Also those of objects, such as one with settings."""
    for name, value in space.items():
        if not name.startswith("__"):
            yield name, value
            if type(value).__dictoffset__ and not issubclass(type(value), type | ModuleType):
                yield from ((f"{name}.{n}", each) for n, each in vars(value).items())


def _is_small(value: Any) -> bool:
    is_long = isinstance(value, list | tuple | dict) and len(value) > _ITEMS_MAX
    return not (is_long or (isinstance(value, np.ndarray) and value.size > _ITEMS_MAX))
