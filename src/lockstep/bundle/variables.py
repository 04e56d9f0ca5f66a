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
from lockstep.protocol.environment import OF_TASKS
from lockstep.words import few

_OF_A_MACHINE = re.compile(
    r"_|HOST(NAME)?|LOGNAME|USER|PWD|SHELL|LANG|TERM|DISPLAY|PYTHON.*|.*_VISIBLE_DEVICES"
    r"|(G?OMP|KMP|OPENBLAS|LC|LD|LOCKSTEP|SLURM|SSH|XDG)_.*"
)
_OF_A_FOLDER = re.compile(r"TE?MP|WORK|LAMMPS_POTENTIALS|.*(DIR|HOME|PATH|ROOT|SCRATCH)")
_OF_A_PLACE = re.compile(
    r"(?<![A-Z])N?(HOST|NODE|RANK|[CG]PU|CORE|THREAD|DEVICE|JOB|PORT|MEM(ORY)?(?![A-Z]))"
)
_OF_NUMBERS = re.compile(r"(NPY|NUMPY|SCIPY|NUMBA)_(?!.*(CACHE|THREAD))")  # Those libraries' own.
# In a manifest of 0.6.0, this stands for every value that is no number other than 0 and 1.
_NO_NUMBER = "\0"
_NUMBER = re.compile(r"(?![01]$)[-+]?(\d+\.?\d*|\.\d+)([eE][-+]?\d+)?")
_PASSING_ON = ("os", "collections.abc", __name__)

Reads = dict[str, set[str | None]]
"""For each variable, the values that come to what the program has read. None is for unset."""

of_submitter: set[str] = set()
"""In a child that packs a program, its parent's `of_script`."""
left_inline: dict[str, str] = {}
"""What programs have set in this process. They do so on a node too."""


class _IfNamed(set[str | None]):
    """Nobody has seen it read, so it counts only if the program's code spells its name."""


def if_named(names: Iterable[str]) -> Reads:
    return {name: _IfNamed({os.environ.get(name)}) for name in names}


def of_script() -> set[str]:
    """The variables that this process has set. They are settings, even if only a task reads one."""
    entries = os.fsdecode(Path("/proc/self/environ").read_bytes()).split("\0")
    given = {each.partition("=")[::2] for each in entries}
    return {name for name, _ in os.environ.items() - given - left_inline.items()}


@contextmanager
def noting_reads(copy: str = "", original: str = "") -> Iterator[Reads]:
    """Gives those that the user's own code looks up by name meanwhile, and has not set itself.

    One that is unset counts too, unless the code has no default for it and its name is a place's.
    The code may run in the folder `copy`, which stands for `original`.
    """
    from lockstep.bundle.imports import Imports  # It would slow every command's start.

    read: Reads = {}
    unseen, defaulted = if_named(of_submitter), set[str]()
    given, assigned, is_own = dict(os.environ), set[str](), Imports().is_own
    plain: Any = type(os.environ)

    class Noting(plain):  # type: ignore[misc]
        copier: object = None  # The instruction that copies all, as in `dict(os.environ)`.

        def keys(self) -> Any:
            Noting.copier = sys._getframe(1).f_code, sys._getframe(1).f_lasti
            return super().keys()

        def get(self, key: str, default: Any = None) -> Any:
            if not (default is None or (isinstance(default, str) and not default)):
                defaulted.add(key)
            return super().get(key, default)

        def setdefault(self, name: str, value: str) -> Any:
            defaulted.add(name)
            is_first, found = name not in read, plain.setdefault(self, name, value)
            # An earlier import may have left it.
            if is_first and name in read and found in (value, value.replace(copy, original)):
                read[name] = {None, found}
                assigned.add(name)
            return found

        def __setitem__(self, name: str, value: str) -> None:
            assigned.add(name)
            if sys._getframe(1).f_code.co_name == "update" and given.get(name) == value:
                assigned.remove(name)  # A copy is being put back.
            super().__setitem__(name, value)

        def __getitem__(self, name: str) -> Any:
            frame = sys._getframe(1)
            is_copy = (frame.f_code, frame.f_lasti) == self.copier
            is_copy |= frame.f_code.co_name in ("__iter__", "popitem")  # As in `clear`.
            while frame.f_back and frame.f_globals.get("__name__") in _PASSING_ON:
                frame = frame.f_back
            is_ours = frame.f_globals.get("__name__", "").partition(".")[0] == "lockstep"
            file = frame.f_globals.get("__file__")
            asks_where = _OF_A_PLACE.search(name) and not (name in given or name in defaulted)
            is_exempt = is_ours or asks_where or name in assigned
            if file and not is_exempt and is_own(Path(file)):
                (unseen if is_copy else read).setdefault(name, {given.get(name)})
            return super().__getitem__(name)

    os.environ.__class__ = Noting
    try:
        yield read
    finally:
        os.environ.__class__ = plain
        read |= {name: _IfNamed(unseen[name]) for name in unseen.keys() - read.keys() - assigned}


def digests(read: Reads, salt: str, texts: Iterable[str]) -> dict[str, str]:
    """`texts` are the strings in the program's code."""
    unnamed = {name for name in read if isinstance(read[name], _IfNamed)}
    unnamed -= {name for name in unnamed if _OF_NUMBERS.match(name)}
    unnamed = unnamed and unnamed.difference(texts)
    return {
        name: " ".join(sorted(_digest(name, value, salt) for value in values))
        for name, values in sorted(read.items())
        if name not in unnamed and name not in OF_TASKS and not _OF_A_MACHINE.fullmatch(name)
        if not any(_is_folder(name, value) for value in values)
    }


def differing(
    submitted: Mapping[str, str], salt: str, *environments: Mapping[str, str]
) -> list[str]:
    """The variables that have their submitted value in none of the `environments`."""

    def agrees(name: str, value: str | None) -> bool:
        kinds = [None if _is_folder(name, value) else value]
        kinds += [_NO_NUMBER] if value is not None and not _NUMBER.fullmatch(value) else []
        return any(_digest(name, each, salt) in submitted[name] for each in kinds)

    return [n for n in submitted if not any(agrees(n, each.get(n)) for each in environments)]


def require_same(submitted: Mapping[str, str], salt: str, before: Mapping[str, str]) -> None:
    """Once the program has loaded, which may have set or removed some of those from `before`."""
    if other := differing(submitted, salt, before, os.environ):
        raise ProgramError(
            f"the program reads {few(other)} from the environment, which differs here from where "
            "it was submitted. Environment variables do not travel: read such values from an "
            "input_file, or a node's own value in warm_up"
        )


def _is_folder(name: str, value: str | None) -> bool:
    return "/" in (value or "") and bool(_OF_A_FOLDER.fullmatch(name))


def _digest(name: str, value: str | None, salt: str) -> str:
    """The value may be a secret, so this is too short to single it out."""
    return hashlib.sha256(ascii((salt, name, value)).encode()).hexdigest()[:6]
