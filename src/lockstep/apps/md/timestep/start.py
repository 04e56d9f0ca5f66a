"""The initial state: each partition's atoms, and thermal velocities if they are asked for."""

from typing import Any

import numpy as np

import lockstep
from lockstep.apps.atoms import box, snapshot
from lockstep.apps.atoms.formats.source import Source
from lockstep.apps.atoms.snapshot import System
from lockstep.apps.md.timestep.former import opening
from lockstep.apps.md.timestep.simulation import STATE
from lockstep.apps.md.timestep.staging import Staging


class Start:
    def __init__(
        self,
        system: System,
        source: Source,
        temperature: float | None,
        seed: int,
        first: Staging,
        has_starts: bool,
    ) -> None:
        self._starts = lockstep.task(self.starts) if has_starts else None
        self._system, self._source, self._first = system, source, first
        self._temperature, self._seed = temperature, seed
        self._place = lockstep.task(outputs=len(STATE))(self.place)
        self._group = lockstep.task(self.group)

    def declare(self, step: lockstep.SimulationStep) -> None:
        system, piece = self._system, dict(zip(STATE, self._place(step.partition), strict=True))
        if self._source.groups:
            piece[snapshot.GROUPS] = self._group(step.partition)
        if self._starts:
            blocks = (snapshot.IDS, snapshot.POSITIONS, snapshot.IMAGES)
            piece[snapshot.STARTS] = self._starts(*map(piece.get, blocks))
        if self._temperature is not None:
            velocities = opening.declare_thermal(step, system, piece, self._temperature, self._seed)
            piece[snapshot.VELOCITIES] = velocities
        if not all(system.periodic):
            first = box.Box.read(None, system)
            _, piece[snapshot.BOX] = box.declare(step, system, first, piece[snapshot.POSITIONS])
        for name, block in piece.items():
            step.save(name, block)
        self._first.plan(step, system, piece[snapshot.POSITIONS], piece[snapshot.TYPES])

    def place(self, partition: int) -> tuple[Any, ...]:
        return self._source.atoms_of(self._system, partition)

    def starts(self, ids: Any, positions: Any, images: Any) -> Any:
        return starts_of(self._system, self._source, ids, positions, images)

    def group(self, partition: int) -> Any:
        return self._source.groups_of(self._system, partition)


def starts_of(system: System, source: Source, ids: Any, positions: Any, images: Any) -> Any:
    earlier = source.starts_of(ids)
    unwrapped = positions + images * system.lengths if earlier is None else earlier
    return np.column_stack([ids, unwrapped])
