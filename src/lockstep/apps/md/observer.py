"""Lets another program see md's atoms within a step, and publish in place of `thermo`."""

from abc import ABC, abstractmethod
from collections.abc import Collection, Mapping
from typing import Any, NamedTuple

import lockstep
from lockstep.apps.atoms.snapshot import System
from lockstep.apps.md.config.stages import Stage
from lockstep.apps.md.timestep.simulation import Piece

FAILURE = "failure"
"""A block of every partition: None, or the fields of the `Failure` that has ended the step."""

_VALUES = "values at pauses"


class Failure(NamedTuple):
    timestep: int
    """The pause, or the step's end, by which it had happened."""
    message: str
    has_atoms: bool
    """Whether the simulation got as far as that timestep."""


class Observer(ABC):
    analyses = True
    """Whether the run also has the usual frames and measurements."""
    survives = True
    """Whether a blow-up is the observer's to report. Pieces then have the block of `accidents`."""
    arrays: Collection[str] = ()
    """The values for each atom that it can save for the analysis."""
    counts_dense = False
    """Whether its pieces have the block `dense`."""

    @abstractmethod
    def needs_virials(self, needs: Collection[str]) -> bool:
        """Is called once, with the names of all that the analysis uses."""

    @abstractmethod
    def change(self, step: lockstep.SimulationStep, system: System, stage: Stage) -> Piece:
        """Blocks that replace those of the step before, if a stage begins here."""

    @abstractmethod
    def measure(
        self, step: lockstep.Step, system: System, stage: Stage, timestep: int, piece: Piece
    ) -> Any:
        """The values of `thermo`, and its own."""

    @abstractmethod
    def failure(
        self, step: lockstep.SimulationStep, system: System, seen: Mapping[int, Piece], last: Piece
    ) -> Piece:
        """The block `FAILURE`, and any that replace those of `last` to end at the failure."""

    @abstractmethod
    def per_atom(self, step: lockstep.Step, system: System, stage: Stage, piece: Piece) -> Piece:
        """The `arrays` that are used."""

    @abstractmethod
    def pauses(self, step: int) -> Mapping[int, Collection[str]]:
        """Timesteps before the step's last, in order, each with the blocks to keep from it.

        The step's first may be among them if a stage begins there. Each costs a few timesteps.
        """

    @abstractmethod
    def clock(self, step: int) -> tuple[int, float]:
        """The timestep and the time to show for a step."""

    @abstractmethod
    def publish(
        self,
        step: lockstep.AnalysisStep,
        system: System,
        groups: tuple[str, ...],
        pieces: Mapping[int, Piece],
        values: Any,
        failure: Failure | None,
    ) -> None:
        """By timestep, for the pauses and the step's end. `values` is a block on partition 0."""

    def save(
        self, step: lockstep.SimulationStep, system: System, stage: Stage, seen: dict[int, Piece]
    ) -> None:
        values = {at: self.measure(step, system, stage, at, piece) for at, piece in seen.items()}
        if values and step.partition == 0:
            step.save(_VALUES, _with(values, None, None))
        for timestep, names in step.when(self.pauses).items():
            for name in names:
                step.save(f"{name} at {timestep}", seen[timestep][name])

    def declare(
        self, step: lockstep.AnalysisStep, system: System, stage: Stage, piece: Piece
    ) -> bool:
        """Returns whether the step is to be analysed as usual."""
        pieces = {
            timestep: {name: piece[f"{name} at {timestep}"] for name in names}
            for timestep, names in self.pauses(step.number).items()
        }
        last = stage.timestep(step.number)
        values = self.measure(step, system, stage, last, piece)
        together = _with(piece.get(_VALUES, {}), last, values)
        fields = piece[FAILURE].value if FAILURE in piece else None
        failure = Failure(*fields) if fields else None
        self.publish(step, system, stage.groups, pieces | {last: piece}, together, failure)
        return self.analyses and not failure


@lockstep.task
def _with(earlier: dict[int, Any], timestep: int | None, values: Any) -> dict[int, Any]:
    return earlier if timestep is None else earlier | {timestep: values}
