"""Turns md's program into a gang whose ranks are the workers of resident domains."""

import dataclasses
import math
import os
from typing import Any, NamedTuple

import numpy as np

import lockstep
from lockstep.apps.analysis import Analysis
from lockstep.apps.analysis.measures.shells import with_gap
from lockstep.apps.atoms import snapshot
from lockstep.apps.atoms.formats import kept
from lockstep.apps.atoms.formats.source import Source
from lockstep.apps.atoms.snapshot import Sum, System
from lockstep.apps.atoms.units import UNITS
from lockstep.apps.kernels import compiling, exact_sums
from lockstep.apps.kernels.kernel import In2, Kernel, Reals
from lockstep.apps.md.config.settings import Settings
from lockstep.apps.md.config.stages import Stage
from lockstep.apps.md.domains import shapes
from lockstep.apps.md.domains.decomposition import divide
from lockstep.apps.md.forces import Potential
from lockstep.apps.md.integrate import opening, thermo
from lockstep.apps.md.integrate.integrator import MOVE_MAX, Integrator
from lockstep.apps.md.resident import crew, placement, totals, worker
from lockstep.apps.md.resident.rounds import Rounds
from lockstep.apps.md.resident.worker import Job, Worker
from lockstep.apps.md.timestep.layout import ENERGY, FORCE, TALLY, VIRIAL
from lockstep.apps.md.timestep.simulation import STATE, atoms_of, state_of
from lockstep.apps.md.timestep.staging import is_plain
from lockstep.apps.md.timestep.start import starts_of

TIMES = "times"
"""A block of each piece: the fields of its worker's `Times`."""

_SWITCH, _ENTRY = "LOCKSTEP_MD_RESIDENT", "md timestep"
_SUMS = "exact sums"


def is_wanted() -> bool:
    """The switch is off, since this timestep has only plain stages of `[lj]` and `eam` so far.

    At 1,200 atoms a core, those are 1.3 to 1.6 times as fast as in 0.7.0, and at 30,000 they gain
    little: see journal/md-resident.md. Turn it on to measure or extend it. A run keeps the timestep
    with which it began.
    """
    if earlier := lockstep.earlier_identity():
        return _ENTRY in earlier
    return os.environ.get(_SWITCH) == "1"


class Start(NamedTuple):
    source: Source
    temperature: float | None
    has_starts: bool


def convert(
    program: lockstep.Program,
    settings: Settings,
    system: System,
    potential: Potential,
    schedule: list[Stage],
    start: Start,
    gap: Any,
) -> lockstep.Program:
    stage, job = schedule[0], _job(settings, system, potential, schedule)
    system, simulation = job.system, _Simulation(job, stage, start, settings)
    analysis = Analysis(system, with_gap(settings.analysis, system, gap))

    def analyse(step: lockstep.AnalysisStep) -> None:
        timestep, sums = stage.timestep(step.number), step.reduce(np.add, step.snapshot(_SUMS))
        step.publish_all(thermo.thermo(system, stage.time(timestep), timestep, _total(sums), None))
        analysis.declare_anywhere(step, system, timestep, stage.time(timestep))

    def load() -> None:
        placement.load()
        for module in (crew, totals, worker):
            for each in vars(module).values():
                if isinstance(each, Kernel):
                    each.load()
        for part in (job.rounds, job.integrator, _add_exactly):
            part.load()

    return dataclasses.replace(
        program,
        start=lockstep.Program.start,
        simulate=lockstep.Gang(simulation.main, mpi=False, replay=False),  # Cuts follow the clock.
        analyse=analyse,
        partitions=system.grid.size,
        neighbours=system.grid,
        warm_up=lambda: compiling.warm_up(analysis.warm_up, load),
        identity={**program.identity, _ENTRY: "resident"},
        description=program.description.partition("\nGrid: ")[0] + "\nOne domain for each node",
    )


def _job(settings: Settings, system: System, potential: Potential, schedule: list[Stage]) -> Job:
    stage, rounds, cutoff = schedule[0], Rounds(potential, system), system.cutoff
    # A greater force would blow the run up, whichever way its atom was moving.
    inertia = max(system.masses) * UNITS[system.units].kinetic
    force_max = 2 * MOVE_MAX * cutoff * inertia / stage.dt / stage.dt
    lacking = {
        "stages or groups": settings.steps is None or len(schedule) > 1 or stage.groups,
        "these conditions": not is_plain(stage) or stage.keys.velocities,
        "open boundaries": not all(system.periodic),
        "so short a timestep": rounds.fit(force_max / 2) < force_max / 2,
        "stresses": settings.pressure_tensor or potential.tally_width > TALLY,
    }
    if missing := [what for what, lacks in lacking.items() if lacks]:
        raise lockstep.ProgramError(f"{_SWITCH} does not work with {missing[0]}")
    hottest = max(settings.initial_temperature or 0.0, stage.keys.hottest)
    paced = dataclasses.replace(system, timesteps_per_step=2)  # Lists outlast a step.
    skin = divide(paced, potential, settings, stage.dt, hottest).skin
    shape = min(
        shapes.bricks(lockstep.rank_count(inline=1)),
        key=lambda shape: math.fsum(np.divide(shape, system.lengths)),
    )
    system = dataclasses.replace(system, grid=lockstep.Grid(shape))
    integrator = Integrator(system, stage, settings.seed)
    return Job(system, rounds, integrator, skin)


@dataclasses.dataclass(frozen=True)
class _Simulation:
    job: Job
    stage: Stage
    start: Start
    settings: Settings

    def main(self, rank: lockstep.Rank) -> None:
        system, stage, own = self.job.system, self.stage, Worker(rank, self.job)
        piece = rank.restored if rank.first_step else self._first_piece(rank.number, own)
        starts = np.array(piece[snapshot.STARTS]) if snapshot.STARTS in piece else None
        own.settle(atoms_of([*(piece[name] for name in STATE), None, None]))
        header = kept.header_of(system, self.start.source)
        for step in rank.steps():
            last = stage.timestep(step.number)
            atoms, tallies = own.step(step, stage.timestep(step.number - 1), last)
            for name, block in zip(STATE, state_of(atoms), strict=True):
                step.save(name, block)
            step.save(snapshot.FORCES, tallies[:, :FORCE])
            step.save(snapshot.ENERGIES, tallies[:, ENERGY])
            step.save(_SUMS, self._sums(atoms, tallies))
            step.save(TIMES, np.array(own.placement.times), checked=False)
            if starts is not None and (self.settings.keep_every or not step.number):
                step.save(snapshot.STARTS, starts)
            if not rank.number:
                step.save(kept.HEADER, kept.dated(header, system, last, stage.time(last), None))

    def _first_piece(self, partition: int, own: Worker) -> dict[str, Any]:
        system, (source, temperature, has_starts) = self.job.system, self.start
        ids, types, positions, velocities, images = source.atoms_of(system, partition)
        if temperature is not None:
            seed = self.settings.seed
            drawn, terms = opening.drawn_with_terms(system, ids, types, seed)
            sums = sum(map(sum, own.domain.everyone(_add_exactly(terms))))
            moments = exact_sums.total(np.asarray(sums))
            velocities = opening.settled(
                system, velocities, None, 0, drawn, moments, temperature, seed
            )
        piece = dict(zip(STATE, (ids, types, positions, velocities, images), strict=True))
        if has_starts:
            piece[snapshot.STARTS] = starts_of(system, source, ids, positions, images)
        return piece

    def _sums(self, atoms: Reals, tallies: Reals) -> Reals:
        terms = np.zeros((len(atoms), len(Sum)))
        terms[:, Sum.ATOMS], terms[:, Sum.POTENTIAL] = 1, tallies[:, ENERGY]
        terms[:, Sum.VIRIAL], everyone = tallies[:, VIRIAL], np.arange(len(atoms), dtype=np.int32)
        sums = _add_exactly(terms)
        sums[:, [Sum.KINETIC]] = self.job.integrator.kinetic(atoms, everyone)
        return sums


_total = lockstep.task(exact_sums.total)


@Kernel
def _add_exactly(terms: In2) -> Reals:
    sums = np.zeros((exact_sums.ENERGY_LIMBS, terms.shape[1]))
    for row in range(len(terms)):
        for column in range(terms.shape[1]):
            exact_sums.add(sums, column, terms[row, column])
    return sums
