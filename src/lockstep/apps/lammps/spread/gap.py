"""The commands between two runs, or after the last. md does them if it can do them all."""

from dataclasses import dataclass, field
from typing import Any

from lockstep.apps.lammps.script import Line
from lockstep.apps.lammps.spread import fixes
from lockstep.apps.lammps.spread.definitions import Definition
from lockstep.apps.lammps.spread.fixes import Spacing, Unfit, options
from lockstep.apps.lammps.spread.plan import Output

CHANGING = ("velocity", "group", "set", "displace_atoms", "minimize")
WRITING = ("write_data", "write_dump", "write_restart", "write_coeff", "run")


@dataclass
class Gap:
    groups: list[str]
    definitions: list[Definition]
    """These two are as the run left them, and so are the next."""
    thermo: list[str]
    reopening: list[str]  # Commands that go on with the log and the dumps.
    commands: list[str] = field(default_factory=list)
    row_bytes: int = 0
    written: list[Output] = field(default_factory=list)  # By md.
    opening: dict[str, Any] = field(default_factory=dict)  # Keys for the next stage.
    handed_over: Line | None = None  # The first line that needs LAMMPS.
    changes_atoms: bool = False  # In a way that needs LAMMPS.
    changes_box: Line | None = None
    prints_thermo: bool = False

    @property
    def has_changed(self) -> bool:
        return self.changes_atoms or bool(self.opening)

    def add_velocity(self, group: str, words: list[str], spacing: Spacing) -> None:
        match words:
            case ["set", *rest]:
                chosen = options(rest[3:], units="lattice box", sum="no yes")
                scale = spacing if chosen["units"] == "lattice" else (1.0, 1.0, 1.0)
                key = "add" if chosen["sum"] == "yes" else "set"
                change: dict[str, Any] = {key: fixes.vector(rest[:3], scale)}
            case ["scale", temperature]:
                change = {"scale_to": fixes.number(temperature)}
            case _:
                raise Unfit("md can only set or scale velocities")
        self.opening.setdefault("velocities", []).append({"group": group, **change})

    def add_group(
        self, name: str, words: list[str], regions: dict[str, tuple[list[str], Spacing]]
    ) -> None:
        match words:
            case ["region", region]:
                table = fixes.region_of(*regions[region])
            case ["union" | "intersect" as how, *others]:
                table = {"any_of" if how == "union" else "all_of": others}
            case ["subtract", whole, *others]:
                table = {"any_of": [whole], "without": others}
            case _:
                raise Unfit("md has no equivalent of this group")
        self.opening.setdefault("groups", {})[name] = table
