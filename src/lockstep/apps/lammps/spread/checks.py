"""What a script writes, as the trial has both LAMMPS and `md` compute it."""

from typing import NamedTuple

from lockstep.apps.lammps.script import Line
from lockstep.apps.lammps.spread.plan import Data, Formula, Frame, Run


class Probe(NamedTuple):
    """The results that a line takes, each by the script's own words for it."""

    line: Line | str
    formulas: dict[str, Formula]


class Shot(NamedTuple):
    line: Line
    frame: Frame


class Watched(NamedTuple):
    run: Run
    printed: dict[str, Probe]  # By the id of the fix.
    dumps: list[Shot]
    words: list[str]  # Of `thermo_style`.
    sampled: dict[str, list[str]]  # The inputs of each `fix ave/time`.
    hastened: list[str]  # Commands that make periodic fixes act on every timestep.


Entry = list[str] | Watched | Data | Probe | Shot
"""What LAMMPS does next in the trial. A list has the words of a command."""
