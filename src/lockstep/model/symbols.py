"""The symbol table, through which calls and blocks name the code that no import finds.

`bundle.sealing` gives out the names that every load of a program agrees on. Anything else has a
local name, which only this process and its forks know.
"""

import os
import pkgutil
import sys
from typing import Any

from lockstep.errors import ProgramError

HOW_TO_NAME = (
    "Keep them in one dict by name, make each task within `with lockstep.naming(...)`, "
    "or give each class or function its own __name__"
)


class Table:
    def __init__(self) -> None:
        self.values: dict[str, Any] = {}
        self.moved: dict[str, Any] = {}  # For blocks of a run that was submitted in another way.
        self.is_sealed = False  # Until then it takes in whatever it is asked for.
        self._names: dict[int, str] = {}
        self._load = os.urandom(8).hex()

    def add(self, value: Any, name: str = "") -> None:
        name = name or f"{getattr(value, '__name__', 'task')}:{id(value):x}:{self._load}"
        self._names[id(value)], self.values[name] = name, value

    def name_of(self, value: object) -> str | None:
        if not (self.is_sealed or id(value) in self._names):
            self.add(value)
        return self._names.get(id(value))

    def is_local(self, name: str) -> bool:
        return name.endswith(self._load)


table = Table()


def find(name: str) -> Any:
    if name not in table.values:  # A shipped task that fails goes back to its own node.
        raise ProgramError(
            f"the program makes several things called {name.partition(':')[0]}, and "
            f"nothing tells which one another worker means. {HOW_TO_NAME}"
        )
    return table.values[name]


def reduce_class(kind: type) -> tuple[Any, ...]:
    if name := table.name_of(kind):
        return find, (name,)
    for variable, value in getattr(sys.modules.get(kind.__module__), "__dict__", {}).items():
        if value is kind:  # A task was the first to import its module.
            return _imported, (f"{kind.__module__}:{variable}", kind.__name__)
    raise ProgramError(
        f"the class {kind.__qualname__} was made after the program had loaded, so other workers "
        "lack it: make it while the program loads, or pass on plain values"
    )


def _imported(variable: str, name: str) -> type:
    """Stored blocks name this function."""
    kind = pkgutil.resolve_name(variable)
    if not (isinstance(kind, type) and kind.__name__ == name):
        raise ProgramError(f"{variable} is no class {name} here: make it while the program loads")
    return kind
