"""What a step says of its system, and the analysis that follows from that.

Only the ranks learn what a driver's atoms are. So each process makes the analysis when it meets
them, and the user's functions are loaded beforehand.
"""

import dataclasses
from collections.abc import Container, Mapping
from typing import Any, cast

import msgspec
import numpy as np
from msgspec import Struct

import lockstep
from lockstep import ProgramError
from lockstep.apps.analysis import Analysis, AnalysisSettings, steered
from lockstep.apps.analysis.custom import Workshop
from lockstep.apps.analysis.materials import reference
from lockstep.apps.analysis.measures.displacement import CHANGES, ORIGINS, carried_origins
from lockstep.apps.analysis.measures.shells import with_gap
from lockstep.apps.atoms import snapshot
from lockstep.apps.atoms.history import History
from lockstep.apps.atoms.snapshot import System
from lockstep.apps.lammps.system import renumbering
from lockstep.apps.lammps.system.atoms import Box
from lockstep.apps.lammps.system.sample import Sample

SIGHT, VALUES = "sight", "values"
OWN_NAMES = "own names"
"""Those of the values that the driver itself has published."""
STAYERS = "stayers"
"""The ids that still name the same atoms, in a step in which a new atom has got a used one."""
SAVED = (snapshot.VELOCITIES, snapshot.FORCES, snapshot.ENERGIES)


class First(Struct, frozen=True):
    """The system as it began, which gives the analysis its distances."""

    sample: Sample
    atoms: int
    type_names: tuple[str, ...]
    is_followed: bool = True
    """False once an id or its image flags no longer tell where an atom was in step 0."""

    def system(self, settings: AnalysisSettings) -> System:
        sample = self.sample
        return System(
            **sample.box.as_of_system(),
            grid=lockstep.Grid((1, 1, 1)),
            atoms=self.atoms,
            masses=sample.masses,
            type_names=self.type_names,
            bonded_types=sample.bonded_types,
            units=sample.units,
            cutoff=sample.short_range(self.atoms, settings.neighbour_distance),
            dt=sample.dt,
            timesteps_per_step=1,
        )


class Sight(Struct, frozen=True):
    first: First
    box: Box
    atoms: int
    timestep: int
    time: float
    grid: tuple[int, int, int] = (1, 1, 1)
    history: History | None = None

    def system(self, first: System) -> System:
        changed: Any = self.box.as_of_system() | {
            "atoms": self.atoms,
            "grid": lockstep.Grid(self.grid),
        }
        return dataclasses.replace(first, **changed, history=self.history)


def sight_in(block: bytes) -> Sight | None:
    sight: Sight | None = msgspec.json.decode(block, type=Sight | None)
    return sight


_STAND_IN = First(
    Sample(Box((0, 0, 0), (1e3, 1e3, 1e3), (True, True, True)), (1.0,), "metal", 1.0, 3.0),
    1,
    ("1",),
)
_NOT_FOLLOWED = "the driver has renumbered its atoms, or has changed their image flags"
_OF_TYPES = ("type", "radius", "type_colours", "bond_radius", "longest_bond")


class _Analysis(Analysis):
    @property
    def follows_atoms(self) -> bool:
        return self._settings.msd or self.has_reference or "displacement" in self.needs

    def refusal_of(self, steering: Mapping[str, Any]) -> str | None:
        try:
            super().steered(steering)
        except ProgramError as error:
            return str(error)
        return None

    def steered(self, steering: Mapping[str, Any]) -> Analysis:
        """A change that does not suit the atoms shows only now, and must not end the run."""
        return self if self.refusal_of(steering) else super().steered(steering)


class _DriversStep:
    """It forgets the atoms whose ids others have got, and leaves the driver its own names."""

    def __init__(self, step: lockstep.AnalysisStep, analysis: _Analysis) -> None:
        self._step, self._carried = step, dict[str, Any]()
        self._taken = step.snapshot(OWN_NAMES).value if OWN_NAMES in step.names else []
        if STAYERS in step.names and analysis.follows_atoms:
            pairs = step.broadcast(as_pairs(step.snapshot(STAYERS)))
            origins = renumbering.renumber(carried_origins(step), pairs)
            self._carried = {ORIGINS: origins, CHANGES: None}
            if analysis.has_reference:
                ids = step.carried(reference.PRESENT_IDS)
                self._carried[reference.PRESENT_IDS] = renumbering.present_ids(ids, pairs)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._step, name)

    def carried(self, name: str) -> Any:
        return self._carried[name] if name in self._carried else self._step.carried(name)

    def publish(self, name: str, block: Any) -> None:
        if name not in self._taken:
            self._step.publish(name, block)

    def publish_all(self, block: Any) -> None:
        self._step.publish_all(leave_out(block, self._taken) if self._taken else block)


@lockstep.task
def as_pairs(ids: Any) -> Any:
    return np.stack([ids, ids])


@lockstep.task
def leave_out(values: Mapping[str, Any], names: list[str]) -> dict[str, Any]:
    return {name: each for name, each in values.items() if name not in names}


class Analyses:
    def __init__(self, table: Mapping[str, Any], arrays: Container[str]) -> None:
        self._settings = lockstep.read_settings(table, AnalysisSettings)
        self._workshop = Workshop(arrays)
        general = lockstep.read_settings(_for_any_atoms(table), AnalysisSettings)
        self._stand_in = _made(_STAND_IN, general, self._workshop)
        self._latest: tuple[First, _Analysis] | None = None

    def of(self, first: First) -> _Analysis:
        if not self._latest or self._latest[0] != first:
            self._latest = first, _made(first, self._settings, self._workshop.closed())
        return self._latest[1]

    def declare(self, step: lockstep.AnalysisStep) -> None:
        step.publish_all(step.snapshot(VALUES).value)
        if sight := sight_in(step.snapshot(SIGHT).value):
            analysis = self.of(sight.first)
            step = cast(lockstep.AnalysisStep, _DriversStep(step, analysis))
            if step.steering and (refusal := analysis.refusal_of(step.steering)):
                step.publish("not_steered", refusal)
            if self._settings.msd and not sight.first.is_followed:
                step.publish("msd_not_measured", _NOT_FOLLOWED)
            system = sight.system(analysis.system)
            analysis.declare_anywhere(step, system, sight.timestep, sight.time)

    def check_steering(self, steering: Mapping[str, Any]) -> None:
        """As far as that can be done without the atoms."""
        steered.changed(self._settings, steering)
        if refusal := self._stand_in.refusal_of(_for_any_atoms(steered.summed(steering))):
            raise ProgramError(refusal)

    def warm_up(self) -> None:
        self._stand_in.warm_up()


def _made(first: First, settings: AnalysisSettings, workshop: Workshop) -> _Analysis:
    system, sample = first.system(settings), first.sample
    chosen = with_gap(settings, system, sample.gap)
    chosen = msgspec.structs.replace(chosen, msd=chosen.msd and first.is_followed)
    analysis = _Analysis(system, chosen, shells=sample.outer_shells, saved=SAVED, workshop=workshop)
    if not first.is_followed and (chosen.has_reference or "displacement" in analysis.needs):
        raise ProgramError(f"{_NOT_FOLLOWED}, so they have no strain, vacancies or displacement")
    return analysis


def _for_any_atoms(table: Any) -> Any:
    if not isinstance(table, Mapping):
        return table
    return {key: _for_any_atoms(each) for key, each in table.items() if key not in _OF_TYPES}
