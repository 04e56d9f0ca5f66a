"""Finds a learned potential in the run file's `pair_style` and `pair_coeff`."""

import contextlib
import copy
import functools
import itertools
import re
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple, TypeVar

from lockstep import ProgramError
from lockstep.apps.md.forces.learned import ace_files
from lockstep.apps.md.forces.learned.check import check
from lockstep.apps.md.forces.learned.model import Model, Unsupported
from lockstep.apps.md.forces.learned.mtp import Mtp
from lockstep.apps.md.forces.learned.nep import Nep
from lockstep.apps.md.forces.learned.tables import Expansion
from lockstep.apps.md.forces.pair_style.commands import Commands, find_file

NAMES = ("pace", "mlip", "nep")

_T = TypeVar("_T")
_OVERLAY = "hybrid/overlay"
_WITHOUT_EFFECT = re.compile(r"(?:(?:recursive|product|chunksize \d+)(?: |$))*")  # Of `pace`.
_OFF = ("FALSE", "false", "0")


class Found(NamedTuple):
    name: str
    terms: Expansion
    files: dict[str, Path]
    rest: Commands | None
    """The other parts of a `hybrid/overlay`."""


def find(commands: Commands, types: int, units: str) -> Found:
    """Of commands that have one of the `NAMES` among their parts."""
    name = next(each for each in NAMES if each in commands.parts)
    is_overlaid, options = commands.style[0] == _OVERLAY, commands.options_of(name)
    if commands.style[0] not in (name, _OVERLAY):
        raise Unsupported(f"{name} within {commands.style[0]}")
    if sum(word in NAMES for word in commands.style) > 1:
        raise Unsupported("several learned potentials")
    if options is None:
        raise Unsupported("this pair_modify")
    if units != "metal":
        raise Unsupported(f"{units} units")
    lines = [line for line in commands.coefficients if not is_overlaid or line[2:3] == [name]]
    if [line[:2] for line in lines] != [["*", "*"]]:
        raise Unsupported(f"anything but one pair_coeff for {name}, which begins with * *")
    if any(line[2:3] == ["none"] for line in commands.coefficients if is_overlaid):
        raise Unsupported("pair_coeff with none")
    read = {"pace": _pace, "mlip": _mlip, "nep": _nep}[name]
    model, of_types, files = read(options, lines[0][2 + is_overlaid :], types)
    if None in of_types and (not is_overlaid or {*of_types} == {None}):
        raise ProgramError(f"pair_coeff gives type {of_types.index(None) + 1} no element")
    with _reading([*files][-1]):
        terms = Expansion(model, of_types)
    check(terms, model, of_types)
    has_rest = len(commands.coefficients) > 1
    return Found(name, terms, files, _without(commands, name, options) if has_rest else None)


_Read = tuple[Model, list[int | None], dict[str, Path]]


def _pace(options: list[str], words: list[str], types: int) -> _Read:
    if not _WITHOUT_EFFECT.fullmatch(" ".join(options)):
        raise Unsupported(f"pace {' '.join(options)}")
    if words and Path(words[0]).suffix not in (".ace", ".yace"):
        raise Unsupported(f"{words[0]}, which is neither an .ace nor a .yace file")
    return _by_element(ace_files.read, words, types)


def _nep(options: list[str], words: list[str], types: int) -> _Read:
    if options:
        raise Unsupported(f"nep {' '.join(options)} (name the file and the elements in pair_coeff)")
    return _by_element(Nep, words, types)


def _by_element(reader: Callable[[Path], Model], words: list[str], types: int) -> _Read:
    if len(words) != 1 + types:
        raise ProgramError(f"pair_coeff needs a file, and an element for each of {types} type(s)")
    file, *labels = words
    model, path = _read(reader, file)
    names = [each.name for each in model.elements]
    for label in {*labels} - {*names, "NULL"}:
        raise ProgramError(f"pair_coeff names {label}, but {file} has only {', '.join(names)}")
    return model, [names.index(each) if each in names else None for each in labels], {file: path}


def _mlip(options: list[str], words: list[str], types: int) -> _Read:
    """MLIP 3 takes the potential's name, and MLIP 2 that of a file of settings."""
    if words or len(options) != 1 or re.match(r"(?!load_from=)\w+=", options[0]):
        raise Unsupported(f"mlip {' '.join(options + words)}")
    file, files = options[0].removeprefix("load_from="), {}
    if file == options[0]:
        text, files[file] = _read(functools.partial(Path.read_text, encoding="latin-1"), file)
        lines = (line.partition("#")[0].split(None, 1) for line in text.splitlines())
        settings = {line[0]: "".join(line[1:]).strip() for line in lines if line}
        file = settings.pop("mtp-filename", "")
        for key, value in settings.items():
            is_idle = settings.get(key.partition(":")[0]) in _OFF and key.startswith("select")
            if not (is_idle or (key, value) == ("calculate-efs", "TRUE")):
                raise Unsupported(f"{key} {value} in {options[0]}")
        if not file:
            raise Unsupported(f"{options[0]} without mtp-filename")
    model, files[file] = _read(Mtp, file)
    if types > len(model.elements):
        raise ProgramError(f"there are {types} types, but {file} has {len(model.elements)} species")
    return model, [*range(types)], files


def _read(reader: Callable[[Path], _T], file: str) -> tuple[_T, Path]:
    if not (path := find_file(file)):
        raise ProgramError(f"the potential file {file} does not exist")
    with _reading(file):
        return reader(path), path


@contextlib.contextmanager
def _reading(file: str) -> Iterator[None]:
    """LAMMPS's reader may know a layout that ours do not."""
    try:
        yield
    except (LookupError, ValueError, TypeError, AttributeError, ArithmeticError) as error:
        why = f"it lacks {error}" if isinstance(error, KeyError) else error
        raise Unsupported(f"{file}, which it cannot read ({why})") from None


def _without(commands: Commands, name: str, options: list[str]) -> Commands:
    """A style that does nothing takes its place, since LAMMPS wants one for each two types."""
    rest, at = copy.copy(commands), commands.style.index(name)
    words = itertools.chain(commands.style[:at], commands.style[at + 1 + len(options) :])
    rest.style = [*words, *["zero", "1e-6"] * ("zero" not in commands.parts)]
    rest.coefficients = [["*", "*", "zero"]]
    rest.coefficients += [line for line in commands.coefficients if line[2:3] != [name]]
    return rest
