"""Lets another program see md's atoms within a step, and publish in place of `thermo`."""

from abc import ABC, abstractmethod
from collections.abc import Collection, Mapping
from typing import Any, NamedTuple

import lockstep
from lockstep.apps.atoms.box import Box
from lockstep.apps.atoms.snapshot import System
from lockstep.apps.md.config.stages import Stage
from lockstep.apps.md.timestep.peers import Peers
from lockstep.apps.md.timestep.pieces import Piece

FAILURE = "failure"
"""A block of every partition: None, or the fields of the `Failure` that has ended the step."""

_VALUES = "values at pauses"


class Failure(NamedTuple):
    timestep: int
    """The pause, or the step's end, by which it had happened."""
    message: str
    has_atoms: bool
    """Whether the simulation got as far as that timestep."""


def name_at(name: str, timestep: int) -> str:
    """Of a block from a pause."""
    return f"{name} at {timestep}"


class Observer(ABC):
    """Methods with `peers` run in each worker, on its atoms. *Notes* are blocks of partition 0."""

    analyses = True
    """Whether the run also has the usual frames and measurements."""
    survives = True
    """Whether a blow-up is the observer's to report."""
    arrays: Collection[str] = ()
    """The values for each atom that it can save for the analysis."""
    counts_dense = False
    """Whether its pieces have the block `dense`."""
    lasts = True
    """Whether it keeps nothing in a rank's process, so that the ranks may outlast a fault."""
    recalls: Collection[str] = ()
    """The notes that it reads from the piece of the step before."""

    def fix_ids(self, step: int) -> dict[str, str]:
        """The names of its thermostats and barostat, by their groups."""
        return {}

    @abstractmethod
    def needs_virials(self, needs: Collection[str]) -> bool:
        """Is called once, with the names of all that the analysis uses."""

    @abstractmethod
    def change(self, peers: Peers, system: System, stage: Stage, before: Piece) -> Piece | None:
        """Where a stage begins: the atoms that replace this worker's. Without blocks, none do."""

    @abstractmethod
    def begin(self, peers: Peers, system: System, before: Piece) -> Piece:
        """The first notes of a step."""

    @abstractmethod
    def measure(
        self, step: lockstep.Step | Peers, system: System, stage: Stage, timestep: int, piece: Piece
    ) -> Any:
        """The values of `thermo`, and its own."""

    @abstractmethod
    def failure(
        self, step: int, system: System, timestep: int, box: Box, blow_up: str | None
    ) -> Failure | None:
        """Whether the run ends at that pause, or at that end of a step."""

    @abstractmethod
    def error(self, failure: Failure) -> Exception:
        """For the step after."""

    @abstractmethod
    def per_atom(self, step: int, system: System, stage: Stage, piece: Piece) -> Piece:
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

    def pause(
        self, peers: Peers, system: System, stage: Stage, timestep: int, piece: Piece, notes: Piece
    ) -> None:
        values = self.measure(peers, system, stage, timestep, piece)
        notes.setdefault(_VALUES, {})[timestep] = values

    def declare(
        self, step: lockstep.AnalysisStep, system: System, stage: Stage, piece: Piece
    ) -> bool:
        """Returns whether the step is to be analysed as usual."""
        fields = piece[FAILURE].value if FAILURE in piece else None
        failure = Failure(*fields) if fields else None
        pieces = {
            timestep: {name: piece[name_at(name, timestep)] for name in names}
            for timestep, names in self.pauses(step.number).items()
            if not failure or timestep < failure.timestep + failure.has_atoms
        }
        last = stage.timestep(step.number)
        values = self.measure(step, system, stage, last, piece)
        together = _with(piece.get(_VALUES, {}), last, values)
        self.publish(step, system, stage.groups, pieces | {last: piece}, together, failure)
        return self.analyses and not failure


@lockstep.task
def _with(earlier: dict[int, Any], timestep: int, values: Any) -> dict[int, Any]:
    return earlier | {timestep: values}
