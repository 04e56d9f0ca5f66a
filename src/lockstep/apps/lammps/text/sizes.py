"""Reckons how much a script's dumps, restart files and fixes write, and what it saves."""

import itertools
from typing import Any, NamedTuple

from lockstep.apps.lammps.text.script import Line

_USUAL, _MOST = 10, 40  # Bytes of a number in a dump.
_ROWS_MAX = 200  # Of a `dump local`, for each atom.
_ATOM_BYTES_MAX = 1000  # In a restart file, or in what a fix writes for each atom or chunk.
_SMALL = ("print", "ave/time", "ave/moments", "halt")  # Fixes.


class Rate(NamedTuple):
    """Bytes for each timestep."""

    line: Line
    usual: float
    most: float


class Rates(dict[tuple[str, str], Rate]):
    """By the command and the id of what writes."""

    def note(self, line: Line, words: list[str], lammps: Any, weight: float) -> None:
        """Each of its atoms stands for `weight` of them."""
        match words:
            case ["dump", name, group, style, every, _, *columns]:
                each = {"image": 0, "xtc": 1}.get(style, len(columns) or 5)
                numbers = lammps.eval(f"count({group})") * weight * each / _period(every)
                rows = _ROWS_MAX if style.startswith("local") else 1
                usual = numbers * _USUAL if every.isdecimal() else 0
                self["dump", name] = Rate(line, usual, numbers * rows * _MOST)
            case ["fix", name, _, style, *rest] if _writes_much(style, rest):
                every = ["1", *itertools.takewhile(str.isdecimal, rest)][-1]
                self["fix", name] = _of_all_atoms(line, every, lammps.get_natoms() * weight)
            case ["restart", every, *names] if names:
                self["restart", str(len(names) == 2)] = _of_all_atoms(
                    line, every, lammps.get_natoms() * weight
                )
            case ["undump" | "unfix" as command, name]:
                self.pop((command.removeprefix("un"), name), None)
            case ["clear"]:
                self.clear()


def image_bytes_of_an_atom(lammps: Any) -> int:
    """As in a metal, or in a solvated protein. The run's first snapshot tells the truth."""
    return 3700 if lammps.extract_setting("nbondtypes") else 500


def _writes_much(style: str, arguments: list[str]) -> bool:
    has_file = style.startswith("reaxff/") or not {"file", "append"}.isdisjoint(arguments)
    return has_file and (style not in _SMALL or "vector" in arguments)


def _of_all_atoms(line: Line, every: str, count: float) -> Rate:
    return Rate(line, 0, count * _ATOM_BYTES_MAX / _period(every))


def _period(every: str) -> int:
    """A variable may choose any."""
    return max(1, int(every)) if every.isdecimal() else 1
