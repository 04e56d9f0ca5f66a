"""A translated script. It is stored with the run, so nodes and resumes translate nothing."""

from collections.abc import Iterator
from typing import Any

from msgspec import Struct, field

from lockstep.apps.analysis import AnalysisSettings

FORMAT = 6
"""It only adds to formats 1 to 5."""

Formula = Any
"""A number, the name of one of md's values, or a list of an operator and its operands.

Names that begin with `atom.` have a value for each atom, and so has a formula that uses one.
"""


class Obstacle(Exception):
    """Why a script is left to LAMMPS itself."""

    @classmethod
    def at(cls, line: object, what: str) -> "Obstacle":
        return cls(f"{line}: {what}")


class Job(Struct, frozen=True):
    """What the run file asks for."""

    script: str
    variables: dict[str, str]
    files: list[str]
    timesteps_per_step: int
    steps: int | None = None
    keep_every: int = 0
    analysis: AnalysisSettings = field(default_factory=AnalysisSettings)
    keep_on_request: int = 0


class Text(Struct, tag=True):
    """Something for a file, in which the plan's `marks` stand for results."""

    file: str
    text: bytes
    continues: bool = True


class Dense(Struct, tag=True):
    """LAMMPS's warning of a density beyond an EAM table. A run writes it once, if there is one."""

    file: str
    text: bytes


class Frame(Struct, tag=True):
    """Of a `dump` or `write_dump`."""

    file: str
    style: str
    group: str
    headings: list[str]
    columns: list[Formula]
    row: str  # A format for the % operator.
    elements: list[str]
    pad: int = 0
    opens_at: int | None = None  # The timestep whose frame begins the file.
    where: Formula = None  # Which atoms of the group it has.


class Data(Struct, tag=True):
    """A `write_data`."""

    file: str
    keywords: list[str]
    title: str = ""  # LAMMPS's own, like the next.
    tables: str = ""  # All between the box and the atoms.


class Average(Struct, tag=True):
    """A sample of a `fix ave/time`. Its results are the values `averaged.NAME.0` and so on."""

    name: str
    formulas: list[Formula]
    repeats: int = 1
    window: int = 1  # So many results are averaged again, or all if it is 0.
    file: str | None = None
    format: str = " %g"


class Handover(Struct, tag=True):
    """Commands that LAMMPS carries out on all atoms, and those that prepare it for them."""

    line: str
    before_box: list[str]
    groups: list[str]
    potential: list[str]
    definitions: list[str]
    commands: list[str]
    row_bytes: int  # About so much is written for each atom.
    appends: bool = False  # To a dump's file, unless it `opens_at` this timestep.
    opens_at: int | None = None
    stretches: dict[str, Any] = {}  # Of the run's `fix deform`, in the keys of md.
    last_frame: str | None = None  # The group and computed columns of a dump that ended the run.


class Kept(Struct, tag=True):
    """A result that a variable takes after a run. It is that run's value `kept.NAME`."""

    name: str
    formula: Formula


class Reduction(Struct):
    combine: str  # sum, min or max.
    group: str
    formula: Formula


Output = Text | Dense | Frame | Data | Average | Handover | Kept


class Periodic(Struct):
    every: int  # 0 for never.
    at_first: bool
    output: Output
    at_last: bool = False
    phases: list[int] = field(default_factory=lambda: [0])  # Timesteps, modulo `every`.
    since: int = 0

    def between(self, begin: int, end: int) -> Iterator[int]:
        """When it is due, without the two ends."""
        begin = max(begin + 1, self.since)
        for phase in self.phases if self.every else ():
            yield from range(begin + (phase - begin) % self.every, end, self.every)


class Rebuilds(Struct):
    """When LAMMPS rebuilds its neighbour lists."""

    every: int
    delay: int
    checks: bool
    skin: float
    forced: list[int]  # The periods of `restart` and `fix balance`, which force a rebuild.


class PlannedRun(Struct, kw_only=True):
    line: str
    first: int
    last: int
    time: float  # At `first`.
    dt: float
    stage: dict[str, Any]  # Keys of md.
    random: list[str] = []  # The ids of its random thermostats, which were spread until 0.7.0.
    columns: dict[str, Formula] = {}  # By the words of `thermo_style`, until the trial names them.
    heading: int | None = None  # Which of `periodic` is the head of the log's table.
    reductions: list[Reduction] = []  # They give the values `reduced.0` and so on.
    per_atom: dict[str, Formula] = {}  # For the analysis. Several columns are a list after "row".
    lacking: list[str] = []  # What LAMMPS would have for the analysis, and md has not.
    fresh: list[str] = []  # The averages that begin with it.
    opening: Handover | None = None  # It changes the atoms that the run before has left.
    periodic: list[Periodic] = []
    after: list[Output] = []  # What the script writes up to its next run.
    stray: float | None = None  # LAMMPS has lost an atom that is further beyond an `f` face.
    rebuilds: Rebuilds | None = None  # If a `Handover` depends on them.
    fixes: dict[str, str] = {}  # The ids of its Nose-Hoover fixes, by their groups.

    @property
    def duration(self) -> float:
        """Like `time`, as if no timestep had adapted. md adds the difference."""
        return (self.last - self.first) * self.dt

    @property
    def outputs(self) -> list[Output]:
        return [*(each.output for each in self.periodic), *self.after]

    def formulas(self) -> Iterator[Formula]:
        yield from (*self.columns.values(), *(each.formula for each in self.reductions))
        for each in self.outputs:
            if isinstance(each, Frame):
                yield from (*each.columns, each.where)
            elif isinstance(each, Average):
                yield from each.formulas
            elif isinstance(each, Kept):
                yield each.formula

    def due(self, timestep: int) -> Iterator[Output]:
        for each in self.periodic:
            if timestep == self.first:
                is_due = each.at_first
            else:
                is_due = timestep in each.between(timestep - 1, timestep + 1)
            if is_due or (each.at_last and timestep == self.last):
                yield each.output
        if timestep == self.last:
            yield from self.after

    def pauses(self, begin: int, end: int) -> list[int]:
        """The timesteps at which a step writes something, but for its last."""
        inner = {at for each in self.periodic for at in each.between(begin, end)}
        return [begin] * (begin == self.first) + sorted(inner)


class Start(Struct):
    """Describes the prepared file."""

    summary: Any  # Of its atoms.
    groups: list[str]
    last_id: int
    members_at: int
    pieces_at: int


class Plan(Struct, kw_only=True):
    format: int = FORMAT
    start: Start
    boundary: str
    is_triclinic: bool = False  # Its tilts are zero, and its files say so.
    clearance: tuple[float, float, float]  # Between the atoms and a face that follows them.
    potential: dict[str, Any]  # Keys of md.
    seed: int = 0  # Of `PlannedRun.random`.
    runs: list[PlannedRun]
    marks: list[tuple[Formula, str]]  # Each with its format.
    files: list[str]  # All that the script may read, by their names as inputs.
    potential_files: dict[str, str]  # By the script's words for them.
    written_bytes: int  # By the set-up.
    notes: list[str] = []
    paths: list[str] = []  # That it may write.

    def formulas(self) -> list[Formula]:
        return [*(f for run in self.runs for f in run.formulas()), *(f for f, _ in self.marks)]
