from collections.abc import Callable
from typing import Any

def watch(note: Callable[[Any], None], a: type, b: type, c: type, d: type, /) -> None:
    """From now on, `note` gets each new instance of those four classes of `_io`."""

def instances(kind: type, /) -> list[Any]:
    """Those that exist, unless `gc.freeze` hides them."""
