"""The environment variables that a program's own code names travel with it."""

import os
import re
from collections.abc import Iterable, Iterator, Mapping
from types import CodeType

from lockstep.protocol.environment import OF_TASKS

_READERS = {"environ", "getenv"}
_OF_A_MACHINE = re.compile(
    r"_|HOME|HOST(NAME)?|LOGNAME|USER|PWD|SHELL|TE?MP(DIR)?|(.*_)?PATH|.*_VISIBLE_DEVICES"
    r"|(LD|LOCKSTEP|SLURM|XDG)_.*|PYTHON.*"
)
_SECRET = re.compile(r"TOKEN|SECRET|PASSW|CREDENTIAL|_KEY$")  # An output folder has the bundle.


def named_in(codes: Iterable[CodeType]) -> dict[str, str | None]:
    """Their values here. Any string may be a name, since a helper may look it up."""
    parts = [part for code in codes for part in _parts(code)]
    if not any(_READERS.intersection(part.co_names) for part in parts):
        return {}
    names = {each for part in parts for each in _strings(part.co_consts) if each.isidentifier()}
    return {
        name: os.environ.get(name)
        for name in sorted(names - OF_TASKS.keys())
        if name in os.environ or name.isupper()
        if not (_OF_A_MACHINE.fullmatch(name) or _SECRET.search(name.upper()))
    }


def adopt(variables: Mapping[str, str | None]) -> None:
    for name, value in variables.items():
        if value is None:
            os.environ.pop(name, None)
        else:
            os.environ[name] = value


def _parts(code: CodeType) -> Iterator[CodeType]:
    yield code
    for each in code.co_consts:
        if isinstance(each, CodeType):
            yield from _parts(each)


def _strings(constants: Iterable[object]) -> Iterator[str]:
    for each in constants:
        if isinstance(each, str):
            yield each
        elif isinstance(each, tuple | frozenset):
            yield from _strings(each)
