"""What the rehearsal has found out about a script."""

import itertools
import math
from collections.abc import Iterable

from msgspec import Struct, field

from lockstep.apps.lammps.system.sample import Sample
from lockstep.apps.lammps.text import commands
from lockstep.apps.lammps.text.file_names import FileNames
from lockstep.apps.lammps.text.script import Line


class ScriptSurvey(Struct):
    steps: int = 0
    has_ended: bool = False  # Within them.
    iterations: int = 0  # The most, of all minimisations.
    open_at: Line | None = None  # The first line at which a result may make it longer.
    suspicion: str | None = None  # The first error that the true dynamics may avoid, or may not.
    lacks_atom_energies_at: Line | None = None  # The first run whose styles cannot tally them.
    files: dict[str, str] = {}  # From the script's name for a file to the name for `input_file`.
    appended: set[str] = set()  # Those of them that it only adds to.
    names: FileNames = field(default_factory=FileNames)
    paths: list[str] = []  # That it may write.
    read_back: dict[str, set[tuple[str, int]]] = {}
    """Files that it has written and read, although no line names them. With the reading lines."""
    left_behind: set[str] = set()  # Files beside those of a script with biases.
    sample: Sample | None = None
    is_thinned: bool = False  # It has seen a miniature, so its counts of atoms are rough.
    is_sample_rough: bool = False  # It serves to check the settings, and the ranks take another.
    obstacle: str | None = None  # To the analysis, with its line.
    atoms: int = 0  # The most.
    density: float = 0  # The highest, in the sample's units.
    memory_bytes: int = 0
    features: dict[str, Line] = {}  # With the line that first uses each.
    set_up: list[Line] = []  # What is executed before the first run or minimisation.
    names_omp: bool = False
    names_norm: bool = False  # The keyword of `thermo_modify`.
    has_all_groups_at: Line | None = None  # The first run that leaves none of LAMMPS's free.
    may_tilt: bool = False  # Its box is tilted in some run, or a fix is there to tilt it.
    remembers: bool = False  # A compute keeps something of its first evaluation.
    defined: set[str] = set()  # Computes, fixes and variables, as `c_ID`, `f_ID` and `v_name`.
    has_timesteps: bool = False
    exits_at_once: bool = False  # In its first set-up. It runs, for the sake of what that writes.
    earliest: int | None = None  # No dump can be of a timestep before it, whatever the results.
    plugins: list[str] = []  # The installed ones, if it may need them.
    reboxed: tuple[Line, int] | None = None
    """The last line that is sure to rebox atoms after a run, and the steps before it."""

    @property
    def sampled_atoms(self) -> int:
        """The most that the sample's box stands for."""
        return round(self.density * math.prod(self.sample.box.lengths)) if self.sample else 0

    @property
    def knows_all_runs(self) -> bool:
        """What only a miniature fails at, or branches on, may hide some."""
        return self.has_ended and not (self.is_thinned and self.open_at)

    @property
    def only_printed(self) -> set[str]:
        return commands.only_printed(itertools.chain(*self.names.scripts.values()))

    def read_by(self, lines: Iterable[Line], written: Iterable[str]) -> set[str]:
        """Those of `read_back` that these lines may come to read."""
        names = [name for name in written if name in self.read_back]
        later = self.names.reachable(lines) if names else set()
        return {name for name in names if self.read_back[name] & later}

    def remembered(self, names: Iterable[str]) -> tuple[str, ...]:
        """Those of the script's values for each atom whose evaluation LAMMPS must not forget."""
        drawing = commands.drawing(itertools.chain(*self.names.scripts.values()))
        return tuple(name for name in names if self.remembers and name not in drawing)

    @property
    def has_biases(self) -> bool:
        """Their libraries name files in inputs of their own, and atoms by their true ids."""
        return not self.features.keys().isdisjoint(("fix plumed", "fix colvars"))

    @property
    def needs_scratch(self) -> bool:
        """ReaxFF's lists: this compute reads them at any time, and `omp` keeps pointers there."""
        return "compute reaxff/atom" in self.features or self.names_omp

    @property
    def may_reach_unseen_styles(self) -> bool:
        """Within the steps that the rehearsal has covered."""
        lines = itertools.chain(*self.names.scripts.values())
        is_later = any("pair_" in line.code and line not in self.set_up for line in lines)
        return is_later and self.may_be_shorter and not self.has_ended

    @property
    def may_be_shorter(self) -> bool:
        return self.open_at is not None or "fix halt" in self.features
