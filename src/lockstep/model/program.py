"""A coupled program, and the usual ways in which its partitions neighbour each other."""

import itertools
import math
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from numbers import Integral
from typing import Any

from lockstep.errors import ProgramError
from lockstep.model.gang import Gang
from lockstep.model.step import AnalysisStep, SimulationStep
from lockstep.model.task import Task
from lockstep.protocol import remedies
from lockstep.protocol.gang import RANKS
from lockstep.protocol.record import PARTITIONS_MAX
from lockstep.protocol.steering import settings_of

Neighbours = Callable[[int, int], Sequence[int]]
"""Given a partition and the number of partitions, that partition's neighbours."""


def ring(partition: int, partitions: int) -> tuple[int, int]:
    """The partitions to the left and to the right, on a circle."""
    return (partition - 1) % partitions, (partition + 1) % partitions


@dataclass(frozen=True)
class Grid:
    """A periodic grid of partitions, numbered like the cells of a NumPy array.

    In three dimensions each has 26 neighbours, in the order of `offsets`. On a small grid
    the same partition fills several of those places.
    """

    shape: tuple[int, ...]
    weights: tuple[float, ...] = field(default=(), repr=False, compare=False)
    """Each partition's first size, in any unit. An elastic gang is then placed by them at once."""

    @property
    def size(self) -> int:
        return math.prod(self.shape)

    @property
    def offsets(self) -> list[tuple[int, ...]]:
        return [each for each in itertools.product((-1, 0, 1), repeat=len(self.shape)) if any(each)]

    def cell(self, partition: int) -> tuple[int, ...]:
        return tuple(
            partition // math.prod(self.shape[axis + 1 :]) % size
            for axis, size in enumerate(self.shape)
        )

    def partition(self, cell: Sequence[int]) -> int:
        number = 0
        for index, size in zip(cell, self.shape, strict=True):
            number = number * size + index % size
        return number

    def __call__(self, partition: int, partitions: int) -> list[int]:
        if partitions != self.size:
            raise ProgramError(f"a {self.shape} grid has {self.size} partitions, not {partitions}")
        numbers = [0]
        for index, size in zip(self.cell(partition), self.shape, strict=True):
            numbers = [n * size + (index + by) % size for n in numbers for by in (-1, 0, 1)]
        del numbers[len(numbers) // 2]
        return numbers


def _alone(partition: int, partitions: int) -> tuple[()]:
    return ()


def _nothing(*_: object) -> None:
    return None


@dataclass(frozen=True, kw_only=True)
class Program:
    """A simulation and its analysis. Each function declares one step of one partition."""

    simulate: Callable[[SimulationStep], None] | Gang
    analyse: Callable[[AnalysisStep], None]
    partitions: int
    steps: int
    start: Callable[[SimulationStep], None] = _nothing
    """Saves the initial state, which step 0 finds with `previous`."""
    neighbours: Neighbours = _alone
    warm_up: Callable[[], object] = _nothing
    """Runs once on each node before workers fork from it: the place to compile kernels."""
    check_steering: Callable[[dict[str, Any]], object] | None = None
    """Raises unless `analyse` can honour such a `step.steering`. Without it, all is refused."""
    identity: Mapping[str, str] = field(default_factory=dict)
    """What defines the trajectory, such as inputs and seeds. A resume must not change it."""
    description: str = ""
    """What the program has made of its inputs. It is printed where the run is started."""
    snapshot_bytes: int = 0
    """The largest snapshot expected, over all partitions. A run that cannot fit is refused."""
    keep_every: int = 0
    """Keeps the snapshots of step 0 and of every multiple of this. 0 keeps none."""
    keep_on_request: int = 0
    """A result with a true `keep_snapshots` keeps so many: its own, and those just before it."""
    keep_last: bool = False
    """The output folder also gets the snapshot at which the run ends or stops."""
    readout: Mapping[str, str] = field(default_factory=dict)
    """Published numbers for the terminal to show, with their units. A time shows as a speed."""
    remedies: Mapping[str, str] = field(default_factory=dict)
    """What the status advises for a slow run, in the words of the program's own settings."""
    sleeping: bool = False
    """Its tasks spend their time in `lockstep.sleep`, so virtual cores can share a process."""

    def __post_init__(self) -> None:
        for name in ("start", "simulate", "analyse", "neighbours", "warm_up"):
            function = getattr(self, name)
            if not (callable(function) or (name == "simulate" and isinstance(function, Gang))):
                raise ProgramError(f"{name} must be a function, not {function!r}")
            if isinstance(function, Task) and name in ("start", "simulate", "analyse"):
                raise ProgramError(f"{name} declares tasks and is not one: remove @lockstep.task")
        if flaw := remedies.flaw(self.remedies):
            raise ProgramError(flaw)
        ranges = ("partitions", 1, PARTITIONS_MAX), ("steps", 1, 2**40), ("keep_every", 0, 2**40)
        for name, least, limit in (*ranges, ("keep_on_request", 0, 1000)):
            value = getattr(self, name)
            if not isinstance(value, Integral) or not least <= int(value) <= limit:
                raise ProgramError(
                    f"{name} must be an integer from {least} to {limit:,}, not {value!r}"
                )
            object.__setattr__(self, name, int(value))
        is_gang = isinstance(self.simulate, Gang)
        if is_gang and (self.start is not _nothing or self.sleeping):
            raise ProgramError("a gang sets itself up in main(): it has no start or sleeping")
        if getattr(self.simulate, "threads", 1) > 1 and (self.partitions > 1 or self.ranks_max):
            raise ProgramError("a gang with threads has one rank: set partitions=1")
        if is_gang and not self.ranks_max:
            object.__setattr__(self, "identity", {**self.identity, RANKS: str(self.partitions)})
        elif RANKS in self.identity:
            raise ProgramError(f"only a gang without ranks_max has {RANKS!r} in its identity")

    @property
    def ranks_max(self) -> int:
        """0 unless the simulation is an elastic gang."""
        return int(self.simulate.ranks_max or 0) if isinstance(self.simulate, Gang) else 0

    def require_steerable(self, tables: Sequence[str]) -> None:
        """Each is what `in_force` gives."""
        for settings in filter(None, map(settings_of, tables)):
            if self.check_steering is None:
                raise ProgramError("the program cannot be steered: it has no `check_steering`")
            self.check_steering(settings)

    def neighbours_of(self, partition: int) -> list[int]:
        try:
            return [int(each) for each in self.neighbours(partition, self.partitions)]
        except TypeError as error:
            error.add_note("neighbours(partition, partitions) must return partition numbers.")
            raise

    def check(self) -> None:
        """Refuses neighbours that do not exist or are not mutual."""
        around = [set(self.neighbours_of(partition)) for partition in range(self.partitions)]
        for partition, others in enumerate(around):
            for other in others:
                if not 0 <= other < self.partitions:
                    raise ProgramError(f"partition {partition}'s neighbour {other} does not exist")
                if partition not in around[other]:
                    raise ProgramError(
                        f"partition {partition} has neighbour {other}, but not the other way round"
                    )
