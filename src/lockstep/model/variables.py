"""Environment variables do not travel. A node must agree on those that a program has read."""

import hashlib
import os
import re
import sys
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from lockstep.errors import ProgramError
from lockstep.model.imports import Imports
from lockstep.protocol.environment import OF_TASKS
from lockstep.words import few

_OF_A_MACHINE = re.compile(
    r"_|HOST(NAME)?|LOGNAME|USER|PWD|SHELL|LANG|TERM|DISPLAY|PYTHON.*|.*_VISIBLE_DEVICES"
    r"|(G?OMP|KMP|OPENBLAS|LC|LD|LOCKSTEP|SLURM|SSH|XDG)_.*"
)
_OF_A_FOLDER = re.compile(r"TE?MP|WORK|LAMMPS_POTENTIALS|.*(DIR|HOME|PATH|ROOT|SCRATCH)")
_PASSING_ON = ("os", "collections.abc", __name__)


@contextmanager
def noting_reads() -> Iterator[dict[str, str]]:
    """Gives those that are set, and that the user's own code looks up by name meanwhile."""
    read: dict[str, str] = {}
    given, is_own = dict(os.environ), Imports().is_own
    plain: Any = type(os.environ)

    class Noting(plain):  # type: ignore[misc]
        copier: object = None  # The instruction that copies all, as in `dict(os.environ)`.

        def keys(self) -> Any:
            Noting.copier = sys._getframe(1).f_code, sys._getframe(1).f_lasti
            return super().keys()

        def setdefault(self, name: str, value: str) -> Any:
            if given.get(name) == value:  # An earlier import may have left it.
                del given[name]
            return plain.setdefault(self, name, value)

        def __setitem__(self, name: str, value: str) -> None:
            given.pop(name, None)
            super().__setitem__(name, value)

        def __getitem__(self, name: str) -> Any:
            frame = sys._getframe(1)
            is_copy = (frame.f_code, frame.f_lasti) == self.copier
            is_copy |= frame.f_code.co_name == "__iter__"
            while frame.f_back and frame.f_globals.get("__name__") in _PASSING_ON:
                frame = frame.f_back
            is_ours = frame.f_globals.get("__name__", "").partition(".")[0] == "lockstep"
            file = frame.f_globals.get("__file__")
            if name in given and file and not (is_copy or is_ours) and is_own(Path(file)):
                read[name] = given[name]
            return super().__getitem__(name)

    os.environ.__class__ = Noting
    try:
        yield read
    finally:
        os.environ.__class__ = plain


def digests(read: Mapping[str, str], salt: str) -> dict[str, str]:
    return {
        name: _digest(name, value, salt)
        for name, value in sorted(read.items())
        if name not in OF_TASKS and not _OF_A_MACHINE.fullmatch(name)
        if not (_OF_A_FOLDER.fullmatch(name) and "/" in value)
    }


def require_same(submitted: Mapping[str, str], salt: str, before: Mapping[str, str]) -> None:
    """Once the program has loaded, which may have set or removed some of those from `before`."""
    other = [
        name
        for name, digest in submitted.items()
        if all(_digest(name, each.get(name), salt) != digest for each in (before, os.environ))
    ]
    if other:
        raise ProgramError(
            f"the program reads {few(other)} from the environment, which differs here from where "
            "it was submitted. Environment variables do not travel: read such values from an "
            "input_file"
        )


def _digest(name: str, value: str | None, salt: str) -> str:
    """The value may be a secret, so this is too short to single it out."""
    return hashlib.sha256(ascii((salt, name, value)).encode()).hexdigest()[:6]
