"""A translated script. It is stored with the run, so nodes and resumes translate nothing."""

from collections.abc import Iterator
from typing import Any

from msgspec import Struct, field

from lockstep.apps.md.analysis import AnalysisSettings

FORMAT = 1

Formula = Any
"""A number, the name of one of md's values, or a list of an operator and its operands."""


class Obstacle(Exception):
    """Why a script stays on one node."""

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


class Text(Struct, tag=True):
    """Something for a file, in which the plan's `marks` stand for results."""

    file: str
    text: bytes
    continues: bool = True


class Frame(Struct, tag=True):
    """Of a `dump` or `write_dump`."""

    file: str
    style: str
    group: str
    headings: list[str]
    columns: list[str]
    row: str  # A format for the % operator.
    elements: list[str]
    pad: int = 0
    opens_at: int | None = None  # The timestep whose frame begins the file.


class Data(Struct, tag=True):
    """A `write_data`."""

    file: str
    keywords: list[str]
    title: str = ""  # LAMMPS's own, like the next.
    tables: str = ""  # All between the box and the atoms.


Output = Text | Frame | Data


class Periodic(Struct):
    every: int  # 0 for never.
    at_first: bool
    output: Output
    at_last: bool = False


class Run(Struct, kw_only=True):
    line: str
    first: int
    last: int
    time: float  # At `first`.
    dt: float
    stage: dict[str, Any]  # Keys of md.
    random: list[str]  # The ids of its random thermostats.
    columns: dict[str, Formula] = {}  # By the words of `thermo_style`, until the trial names them.
    heading: int | None = None  # Which of `periodic` is the head of the log's table.
    periodic: list[Periodic] = []
    after: list[Output] = []  # What the script writes up to its next run.

    @property
    def duration(self) -> float:
        """Like `time`, as if no timestep had adapted. md adds the difference."""
        return (self.last - self.first) * self.dt

    def due(self, timestep: int) -> Iterator[Output]:
        for each in self.periodic:
            if timestep == self.first:
                is_due = each.at_first
            else:
                is_due = each.every > 0 and timestep % each.every == 0
            if is_due or (each.at_last and timestep == self.last):
                yield each.output
        if timestep == self.last:
            yield from self.after

    def pauses(self, begin: int, end: int) -> list[int]:
        """The timesteps at which a step writes something, but for its last."""
        periods = {each.every for each in self.periodic} - {0}
        inner = {at for n in periods for at in range(begin - begin % n + n, end, n)}
        return [begin] * (begin == self.first) + sorted(inner)


class Start(Struct):
    """Describes the prepared file."""

    summary: Any  # Of its atoms.
    groups: list[str]
    last_id: int
    mass: float
    members_at: int
    pieces_at: int


class Plan(Struct, kw_only=True):
    format: int = FORMAT
    start: Start
    boundary: str
    clearance: tuple[float, float, float]  # Between the atoms and a face that follows them.
    potential: dict[str, Any]  # Keys of md.
    seed: int
    runs: list[Run]
    marks: list[tuple[Formula, str]]  # Each with its format.
    files: list[str]  # All that the script may read, by their names as inputs.
    potential_files: list[str]
    written_bytes: int  # By the set-up.
    notes: list[str]

    def formulas(self) -> list[Formula]:
        columns = [each for run in self.runs for each in run.columns.values()]
        return [*columns, *(formula for formula, _ in self.marks)]
