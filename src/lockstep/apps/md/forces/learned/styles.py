"""Finds the learned potentials in the run file's `pair_style` and `pair_coeff`."""

import contextlib
import copy
import functools
import itertools
import math
import re
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple, TypeVar

import numpy as np

from lockstep import ProgramError
from lockstep.apps.kernels.kernel import Array
from lockstep.apps.md.forces.learned import ace_files, b_basis, texts
from lockstep.apps.md.forces.learned.ace import Ace
from lockstep.apps.md.forces.learned.check import check
from lockstep.apps.md.forces.learned.grades import Grades
from lockstep.apps.md.forces.learned.model import HALVES, Model, Shares, Unsupported
from lockstep.apps.md.forces.learned.mtp import Mtp
from lockstep.apps.md.forces.learned.nep import Nep
from lockstep.apps.md.forces.learned.tables import Expansion
from lockstep.apps.md.forces.pair_style.commands import Commands, find_file

NAMES = ("pace", "pace/extrapolation", "mlip", "nep")
STAND_IN = "zero"
"""It does nothing in their place, so that LAMMPS assigns and mixes the other parts as it would."""
TAKEN = "a hybrid in which a later pair_coeff takes pairs from a learned potential"

_T = TypeVar("_T")
_PLAIN, _SCALED = "hybrid", "hybrid/scaled"
_HYBRIDS = (_PLAIN, "hybrid/overlay", _SCALED)
_WITHOUT_EFFECT = re.compile(r"(?:(?:recursive|product|chunksize \d+)(?: |$))*")  # Of `pace`.
_IDLE = r"(select|fit|write-cfgs) (false|0)|calculate-efs (true|1)|abinitio (null|void)|log .*"
_ACE_READERS = {".ace": ace_files.read, ".yace": ace_files.read, ".yaml": b_basis.read}


class Part(NamedTuple):
    terms: Expansion
    grades: Expansion | None
    files: dict[str, Path]


class Found(NamedTuple):
    parts: list[Part]
    rest: Commands | None
    """The other parts of a hybrid style."""
    pairs: Array
    """Of types, which the `STAND_IN` must keep."""


class _Read(NamedTuple):
    model: Model
    of_types: list[int | None]
    files: dict[str, Path]
    grades: Model | None = None
    shares: Shares = HALVES  # In the style's own code.


def read(
    name: str,
    options: list[str],
    words: list[str],
    types: int,
    factor: float = 1.0,
    is_in_a_script: bool = False,
) -> Part:
    """Given what follows its name in `pair_style`, and `* *` in `pair_coeff`."""
    reader = {"pace": _pace, "pace/extrapolation": _with_grades, "mlip": _mlip, "nep": _nep}[name]
    model, of_types, files, grades, shares = reader(options, words, types)
    if {*of_types} == {None}:
        raise ProgramError(f"pair_coeff gives {name} no element")

    def laid_out(model: Model) -> Expansion:
        with _reading([*files][-1]):
            terms = Expansion(model, of_types, factor, shares if is_in_a_script else HALVES)
        check(terms, model, of_types, factor)
        return terms

    return Part(laid_out(model), laid_out(grades) if grades else None, files)


def find(commands: Commands, types: int, units: str) -> Found:
    """Of commands that have one of the `NAMES` among their parts."""
    if commands.is_modified:
        raise Unsupported("this pair_modify")
    if units != "metal":
        raise Unsupported(f"{units} units")
    kind, rest, parts = commands.style[0], copy.copy(commands), []
    if kind not in (*NAMES, *_HYBRIDS):
        raise Unsupported(f"a learned potential within {kind}")
    rest.style, lines = [kind], [[line] for line in commands.coefficients]
    styles = [*_styles(commands)] if kind in _HYBRIDS else [([], commands.style, [])]
    taken = np.zeros((types, types), bool)
    for factor, (name, *options), label in styles:
        if name not in NAMES:
            rest.style += [*factor, name, *options]
            continue
        at = _line_of(commands, name, label)
        words = commands.coefficients[at][2 + len(label) :]
        parts.append(part := read(name, options, words, types, _number(*factor)))
        pairs = part.terms.cutoffs > 0
        if kind == _PLAIN and (pairs & taken).any():
            raise Unsupported(TAKEN)
        lines[at] = [[str(a), str(b), STAND_IN] for a, b in np.argwhere(np.triu(pairs)) + 1]
        taken |= pairs
    if sum(bool(each.grades) for each in parts) > 1:
        raise Unsupported("several active sets")
    if len(lines) == len(parts) == len(styles):
        for a, b in np.argwhere(~taken) + 1:
            raise ProgramError(f"pair_coeff gives the types {a} and {b} no potential")
        return Found(parts, None, taken)
    if STAND_IN in commands.parts and kind == _PLAIN:
        raise Unsupported(f"a plain hybrid with {STAND_IN}")
    rest.style += [*["1"] * (kind == _SCALED), STAND_IN, "1"] * (STAND_IN not in commands.parts)
    rest.coefficients = [*itertools.chain(*lines)]
    return Found(parts, rest, taken)


def _styles(commands: Commands) -> Iterator[tuple[list[str], list[str], list[str]]]:
    """For each part of a hybrid: any factor, its words, and its name in `pair_coeff`."""
    words, before = commands.style, int(commands.style[0] == _SCALED)
    starts = [at for at, word in enumerate(words) if at and word in commands.parts]
    if starts[:1] != [1 + before] or not commands.parts.intersection(NAMES) <= {*words}:
        raise Unsupported("a pair_style and pair_coeff that name different parts")
    for at, end in itertools.pairwise([*starts, len(words) + before]):
        number = [str(words[: at + 1].count(words[at]))] * (words.count(words[at]) > 1)
        yield words[at - before : at], words[at : end - before], [words[at], *number]


def _line_of(commands: Commands, name: str, label: list[str]) -> int:
    lines = commands.coefficients
    places = [at for at, line in enumerate(lines) if line[2 : 2 + len(label)] == label]
    if [lines[at][:2] for at in places] != [["*", "*"]]:
        raise Unsupported(f"anything but one pair_coeff for {name}, which begins with * *")
    return places[0]


def _number(word: str = "1") -> float:
    with contextlib.suppress(ValueError):
        if math.isfinite(float(word)):
            return float(word)
    raise Unsupported(f"the factor {word}")


def _pace(options: list[str], words: list[str], types: int) -> _Read:
    if not _WITHOUT_EFFECT.fullmatch(" ".join(options)):
        raise Unsupported(f"pace {' '.join(options)}")
    if words and Path(words[0]).suffix not in _ACE_READERS:
        raise Unsupported(f"{words[0]}, whose name does not end in {' or '.join(_ACE_READERS)}")
    return _by_element(lambda path: _ACE_READERS[Path(words[0]).suffix](path), words, types)


def _with_grades(options: list[str], words: list[str], types: int) -> _Read:
    if not re.fullmatch(r"(chunksize \d+)?", " ".join(options)):
        raise Unsupported(f"pace/extrapolation {' '.join(options)}")
    if len(words) != 2 + types:
        raise ProgramError(f"pair_coeff needs a .yaml file, its active set, and {types} element(s)")
    found = _by_element(b_basis.read, [words[0], *words[2:]], types)
    assert isinstance(found.model, Ace)
    grades, found.files[words[1]] = _read(functools.partial(Grades, found.model), words[1])
    return found._replace(grades=grades)


def _nep(options: list[str], words: list[str], types: int) -> _Read:
    if options:
        raise Unsupported(f"nep {' '.join(options)} (name the file and the elements in pair_coeff)")
    return _by_element(Nep, words, types)._replace(shares=Shares(0, 1))


def _by_element(reader: Callable[[Path], Model], words: list[str], types: int) -> _Read:
    if len(words) != 1 + types:
        raise ProgramError(f"pair_coeff needs a file, and an element for each of {types} type(s)")
    file, *labels = words
    model, path = _read(reader, file)
    names = [each.name for each in model.elements]
    for label in {*labels} - {*names, "NULL"}:
        raise ProgramError(f"pair_coeff names {label}, but {file} has only {', '.join(names)}")
    of_types = [names.index(each) if each in names else None for each in labels]
    return _Read(model, of_types, {file: path})


def _mlip(options: list[str], words: list[str], types: int) -> _Read:
    """MLIP 3 takes the potential's name, and MLIP 2 that of a file of settings."""
    if words or len(options) != 1 or re.match(r"(?!load_from=)\w+=", options[0]):
        raise Unsupported(f"mlip {' '.join(options + words)}")
    file, files = options[0].removeprefix("load_from="), {}
    if is_mlip_2 := file == options[0]:
        text, files[file] = _read(texts.read, file)
        settings = dict(re.findall(r"(?m)^[ \t]*([^\s=#]+)[ \t=]*([^\s#]*)", text))
        file = settings.pop("mtp-filename", "")
        for key, value in settings.items():
            switch = key.partition(":")[0]  # Its details count only if it is on.
            if not re.fullmatch(_IDLE, f"{switch} {settings.get(switch, 'false')}", re.IGNORECASE):
                raise Unsupported(f"{key} {value} in {options[0]}")
        if not file:
            raise Unsupported(f"{options[0]} without mtp-filename")
    model, files[file] = _read(functools.partial(Mtp, is_for_mlip_2=is_mlip_2), file)
    if types > len(model.elements):
        raise ProgramError(f"there are {types} types, but {file} has {len(model.elements)} species")
    return _Read(model, [*range(types)], files, shares=Shares(is_mlip_2, 0))  # MLIP 3 has none.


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
