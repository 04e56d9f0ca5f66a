"""What a script writes, as the trial has both LAMMPS and `md` compute it."""

import re
from collections.abc import Iterable
from typing import NamedTuple

from lockstep.apps.lammps.script import Line
from lockstep.apps.lammps.spread.plan import Data, Formula, Frame, Run, Text

_WITNESS = "lockstep.witness."
_COMPUTED = re.compile(r"type|mass|[fv][xyz]|[cfv]_\w+(\[[\d*]+\])?")


class Probe(NamedTuple):
    """The results that a line takes, each by the script's own words for it."""

    line: Line | str
    formulas: dict[str, Formula]


class Shot(NamedTuple):
    line: Line
    frame: Frame


class Witness(NamedTuple):
    """A command that writes, with every digit, the numbers behind what a new LAMMPS writes."""

    line: Line
    names: list[str]
    file: str
    command: str

    @classmethod
    def of_values(cls, line: Line, number: int, names: list[str]) -> "Witness":
        file = f"{_WITNESS}{number}"
        return cls(line, names, file, f'print "{dollars(names)}" file {file} screen no')

    @classmethod
    def of_dump(cls, line: Line, number: int, words: list[str]) -> "Witness":
        """From a `write_dump`. Positions are compared anyway, and may be wrapped otherwise."""
        names = ["id", *filter(_COMPUTED.fullmatch, words[4:])]
        file, how = f"{_WITNESS}{number}", "modify sort id header no format float %.17g"
        return cls(
            line, names, file, f"write_dump {words[1]} custom {file} {' '.join(names)} {how}"
        )


def dollars(formulas: Iterable[str]) -> str:
    return " ".join(f"$({words}:%.17g)" for words in formulas)


class Tables(NamedTuple):
    """A `write_data`, for which the trial gets LAMMPS's tables and warnings."""

    data: Data
    warnings: list[Text]  # One for the log, if there is any.


class Watched(NamedTuple):
    run: Run
    printed: dict[str, Probe]  # By the id of the fix.
    dumps: list[Shot]
    words: list[str]  # Of `thermo_style`.
    sampled: dict[str, list[str]]  # The inputs of each `fix ave/time`.
    hastened: list[str]  # Commands that make periodic fixes act on every timestep.
    witnesses: list[Witness]


Entry = list[str] | Watched | Tables | Probe | Shot | Witness
"""What LAMMPS does next in the trial. A list has the words of a command."""
