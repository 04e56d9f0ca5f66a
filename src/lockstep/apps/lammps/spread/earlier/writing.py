"""The `Writer` for a plan that has a `Handover`."""

from collections.abc import Callable, Collection, Iterator
from typing import Any

import lockstep
from lockstep.apps.atoms import snapshot
from lockstep.apps.atoms.box import Box
from lockstep.apps.atoms.snapshot import System
from lockstep.apps.lammps import image
from lockstep.apps.lammps.image import Piece
from lockstep.apps.lammps.spread.earlier import handover, rebuilds
from lockstep.apps.lammps.spread.formulas import Values
from lockstep.apps.lammps.spread.per_atom import Constants
from lockstep.apps.lammps.spread.plan import (
    Handover,
    Output,
    Plan,
    PlannedRun,
)
from lockstep.apps.lammps.spread.writing import ENDS, MARK, Writer, constants
from lockstep.apps.md.config.stages import Stage
from lockstep.apps.md.observer import name_at
from lockstep.apps.md.timestep.peers import Peers


class HandingOver(Writer):
    recalls = (rebuilds.HELD,)
    lasts = False  # Its ranks run LAMMPS.

    def __init__(
        self, plan: Plan, timesteps_per_step: int, written: Callable[[], list[Piece]]
    ) -> None:
        super().__init__(plan, timesteps_per_step, written)
        image.prepare()
        files = plan.potential_files.items()
        self._files = {image.plain_name(word): lockstep.input_file(name) for word, name in files}
        self._hand_over = lockstep.task(self.hand_over)

    def change(self, peers: Peers, system: System, stage: Stage, before: Any) -> Any:
        number, run, _, _ = self._place(peers.number)
        if not run.opening:
            return None
        found, earlier = Box.read(before[snapshot.BOX], system), self._plan.runs[number - 1]
        pieces = peers.gather({name: before[name] for name in handover.blocks_of(stage.groups)})
        held = _held_after(peers, system, earlier, earlier.last, before)
        if peers.partition:
            return {}
        values = self.values(
            number - 1, self._counted[number], {"time": 0}, *found.reported(system)
        )
        values = {**values, "atoms": system.atoms, "time": earlier.time + earlier.duration}
        given = constants(self._plan, system, stage.groups)
        return handover.change(run.opening, pieces, values, given, self._files, held)

    def hand_over(
        self,
        number: int,
        output: Handover,
        pieces: list[Any],
        values: Values,
        ends: dict[int, Values] | None,
        given: Constants,
        held: Any,
    ) -> list[Piece]:
        def fill(command: str) -> str:
            return self._filled(command.encode(), values, (ends or {}) | {number: values}).decode()

        return handover.write(output, pieces, values, fill, given, self._files, held)

    def _pauses_of(self, run: PlannedRun, begin: int, end: int) -> Collection[int]:
        return range(begin + (begin > run.first), end) if run.rebuilds else run.pauses(begin, end)

    def begin(self, peers: Peers, system: System, before: Any) -> dict[str, Any]:
        _, run, begin, _ = self._place(peers.number)
        notes = super().begin(peers, system, before)
        if run.rebuilds and begin > run.first:
            notes[rebuilds.HELD] = _held_after(peers, system, run, begin, before)
        return notes

    def pause(
        self, peers: Peers, system: System, stage: Stage, timestep: int, piece: Any, notes: Any
    ) -> None:
        super().pause(peers, system, stage, timestep, piece, notes)
        number, run, _, _ = self._place(peers.number)
        if run.rebuilds:
            at = run.first + timestep - self._counted[number]
            notes[rebuilds.HELD] = held = _held_after(peers, system, run, at, piece | notes)
            if any(isinstance(each, Handover) for each in run.due(at)):
                notes[name_at(rebuilds.HELD, timestep)] = held

    def _blocks_for(self, output: Output) -> Collection[str]:
        if isinstance(output, Handover):
            return handover.blocks_of(tuple(output.groups))
        return super()._blocks_for(output)

    def _declare_files(
        self,
        step: lockstep.AnalysisStep,
        system: System,
        counted: int,
        due: list[Any],
        piece: dict[str, Any],
        values: Any,
        given: Constants,
        keys: Iterator[str],
    ) -> Iterator[Any]:
        number, run, _, _ = self._place(step.number)
        for output in due:
            if not isinstance(output, Handover):
                yield from super()._declare_files(
                    step, system, counted, [output], piece, values, given, keys
                )
                continue
            held = run.rebuilds and self._held_at(step, system, counted, piece)
            pieces = step.gather({name: piece[name] for name in self._blocks_for(output)})
            ends = step.carried(ENDS) if MARK.search(str(output).encode()) else None
            yield self._hand_over(number, output, pieces, values, ends, given, held)

    def _held_at(
        self, step: lockstep.AnalysisStep, system: System, counted: int, piece: Any
    ) -> Any:
        number, run, _, end = self._place(step.number)
        if run.first + counted - self._counted[number] == end:
            return _held_after(step, system, run, end, piece)
        return step.snapshot(name_at(rebuilds.HELD, counted)) if step.partition == 0 else None


def _held_after(
    step: lockstep.Step | Peers, system: System, run: PlannedRun, at: int, piece: Any
) -> Any:
    """LAMMPS's last rebuild up to the piece's timestep. It has that up to the one before."""
    return run.rebuilds and rebuilds.declare(step, system, run, at, piece, piece.get(rebuilds.HELD))
