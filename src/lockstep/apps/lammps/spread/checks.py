"""What a script writes, as the trial has both LAMMPS and `md` compute it."""

from collections.abc import Iterable
from typing import NamedTuple

from lockstep.apps.lammps.spread.plan import Data, Formula, Frame, PlannedRun, Text
from lockstep.apps.lammps.text.script import Line


class Probe(NamedTuple):
    """The results that a line takes, each by the script's own words for it."""

    line: Line | str
    formulas: dict[str, Formula]


class Shot(NamedTuple):
    line: Line
    frame: Frame
    thresholds: dict[str, Formula]  # The values that decide which atoms it has.


def dollars(formulas: Iterable[str]) -> str:
    return " ".join(f"$({words}:%.17g)" for words in formulas)


class Tables(NamedTuple):
    """A `write_data`, for which the trial gets LAMMPS's tables and warnings."""

    data: Data
    warnings: list[Text]  # One for the log, if there is any.


class Watched(NamedTuple):
    run: PlannedRun
    printed: dict[str, Probe]  # By the id of the fix.
    dumps: list[Shot]
    words: list[str]  # Of `thermo_style`.
    sampled: dict[str, list[str]]  # The inputs of each `fix ave/time`.
    hastened: list[str]  # Commands that make periodic fixes act on every timestep.


Entry = list[str] | Line | Watched | Tables | Probe | Shot
"""What LAMMPS does next in the trial. A list has a command's words, as substituted."""
