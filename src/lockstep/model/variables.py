"""Environment variables do not travel. A node must agree on those that a program has read."""

import hashlib
import os
import re
import sys
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from lockstep.errors import ProgramError
from lockstep.model.imports import Imports
from lockstep.protocol.environment import OF_TASKS
from lockstep.words import few

_OF_A_MACHINE = re.compile(
    r"_|HOST(NAME)?|LOGNAME|USER|PWD|SHELL|TE?MP|WORK|LAMMPS_POTENTIALS|.*_VISIBLE_DEVICES"
    r"|.*(DIR|HOME|PATH|ROOT|SCRATCH)|(LC|LD|LOCKSTEP|SLURM|XDG)_.*|LANG|TERM|DISPLAY|PYTHON.*"
)


@contextmanager
def noting_reads() -> Iterator[set[str]]:
    """Gives the names of those that are set, and that the user's own code looks up meanwhile."""
    read: set[str] = set()
    listed: set[str] = set()  # A copy of the whole environment looks each up once.
    given, is_own = set(os.environ), Imports().is_own
    plain: Any = type(os.environ)

    class Noting(plain):  # type: ignore[misc]
        def __iter__(self) -> Iterator[str]:
            listed.update(names := [*super().__iter__()])
            return iter(names)

        def __getitem__(self, name: str) -> Any:
            frame = sys._getframe(1)
            while frame.f_back and frame.f_globals.get("__name__") in ("os", "collections.abc"):
                frame = frame.f_back
            is_ours = frame.f_globals.get("__name__", "").partition(".")[0] == "lockstep"
            file = frame.f_globals.get("__file__")
            if name in given and name not in listed and file and not is_ours and is_own(Path(file)):
                read.add(name)
            listed.discard(name)
            return super().__getitem__(name)

    os.environ.__class__ = Noting
    try:
        yield read
    finally:
        os.environ.__class__ = plain


def digests(names: Iterable[str], salt: str) -> dict[str, str]:
    """A value may be a secret, so each is too short to single it out."""
    return {
        name: hashlib.sha256(ascii((salt, name, os.environ.get(name))).encode()).hexdigest()[:6]
        for name in sorted(names)
        if name not in OF_TASKS and not _OF_A_MACHINE.fullmatch(name)
    }


def require_same(submitted: Mapping[str, str], salt: str) -> None:
    if other := [
        name for name, here in digests(submitted, salt).items() if here != submitted[name]
    ]:
        raise ProgramError(
            f"the program reads {few(other)} from the environment, which differs here from where "
            "it was submitted. Environment variables do not travel: read such values from an "
            "input_file"
        )
