"""A script's command line does not travel, so the code that nodes run must not read it."""

import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from types import ModuleType
from typing import Any

from lockstep.bundle.imports import Imports
from lockstep.errors import ProgramError


@contextmanager
def refusing_reads(reader: str, advice: str = "") -> Iterator[None]:
    """The user's code would take the words that started this process for its script's."""

    class Guarded(ModuleType):
        def __getattribute__(self, name: str) -> Any:
            if name == "argv":
                frame = sys._getframe(1)
                file = frame.f_globals.get("__file__", "")
                is_ours = frame.f_globals.get("__name__", "").startswith("lockstep.")
                if "parse_known_args" in frame.f_code.co_name or (
                    not is_ours and is_own(Path(file))
                ):
                    places.append(f"{frame.f_code.co_filename}, line {frame.f_lineno}")
            return super().__getattribute__(name)

    is_own, places = Imports().is_own, list[str]()
    sys.modules["sys"].__class__ = Guarded
    try:
        yield
    finally:
        sys.modules["sys"].__class__ = ModuleType
        if places:  # Only now, since the reader may catch errors.
            raise ProgramError(f"{reader} reads the command line ({places[0]}). {advice}".strip())
