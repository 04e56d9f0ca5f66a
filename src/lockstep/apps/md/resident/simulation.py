"""What one rank does in each step: from the input or the pieces before, to the next pieces."""

import math
from typing import Any, NamedTuple

import numpy as np

import lockstep
from lockstep.apps.atoms import box, snapshot
from lockstep.apps.atoms.box import Box
from lockstep.apps.atoms.formats import kept
from lockstep.apps.atoms.formats.source import Source
from lockstep.apps.atoms.snapshot import BOX, FORCES, STARTS, SUMS, VARIABLES, VIRIAL, System
from lockstep.apps.atoms.units import UNITS
from lockstep.apps.kernels import exact_sums
from lockstep.apps.kernels.kernel import Reals
from lockstep.apps.md.config import stages
from lockstep.apps.md.forces import Potential
from lockstep.apps.md.integrate.opening import Opening
from lockstep.apps.md.resident import pieces
from lockstep.apps.md.resident.cells import Cells
from lockstep.apps.md.resident.pieces import STATE, Piece
from lockstep.apps.md.resident.placement import Placement
from lockstep.apps.md.resident.rounds import Rounds
from lockstep.apps.md.resident.staging import Staging
from lockstep.apps.md.resident.worker import Outcome, Worker
from lockstep.apps.md.timestep.layout import ANCHOR, ATOM, FORCE


class Job(NamedTuple):
    system: System
    source: Source
    potential: Potential
    rounds: Rounds
    stagings: list[Staging]
    skin: float
    """To begin with."""
    seed: int
    temperature: float | None
    """Of the first velocities, unless the input's are used."""
    has_starts: bool
    keeps_starts: bool
    """Whether steps after the first have that block too."""


class _Shared(NamedTuple):
    """What all workers know after a step."""

    box: Reals | None
    variables: Reals | None
    has_forces: bool
    is_loose: bool
    """Whether the domains have been filled anew, since the box or the stage has changed."""


class Simulation:
    def __init__(self, job: Job, rank: lockstep.Rank) -> None:
        self._job, self._rank, system, potential = job, rank, job.system, job.potential
        self._placement = placement = Placement(rank, system, job.rounds, job.skin)
        self._worker, self._schedule = (
            Worker(placement, job.rounds),
            [e.stage for e in job.stagings],
        )
        self._cells = Cells(rank, placement, system, potential.tally_width + potential.counts_dense)
        self._inertia = np.array(system.masses) * UNITS[system.units].kinetic
        self._header = kept.header_of(system, job.source)

    def run(self) -> None:
        placement, shared = self._placement, self._read()
        for step in self._rank.steps():
            if placement.begin(step):
                # Any worker but the first may have sat out the last step.
                shared = self._step(step, placement.crew.tell(shared))
                placement.end()
                step.waited(placement.times.all_s - placement.times.busy_s)

    def _read(self) -> _Shared:
        rank, atoms, shared = self._rank, [np.empty((0, ATOM))], None
        for partition in rank.partitions:
            piece = rank.pieces[partition] if rank.first_step else self._first_piece(partition)
            atoms.append(pieces.atoms_of(piece))
            block, variables = (piece[n].copy() if n in piece else None for n in (BOX, VARIABLES))
            shared = _Shared(block, variables, FORCES in piece, is_loose=True)
            if STARTS in piece:  # Any worker on the node may come to save the partition.
                np.save(rank.scratch / f"{STARTS} {partition}", piece[STARTS])
        self._placement.domain.fill(np.concatenate(atoms))
        found = self._placement.domain.everyone(shared)  # A node's second crew may have no piece.
        return _Shared(*next(each for crew in found for each in crew if each))

    def _first_piece(self, partition: int) -> Piece:
        system, source = self._job.system, self._job.source
        atoms = source.atoms_of(system, partition)
        piece: Piece = dict(zip(STATE, atoms, strict=True))
        if source.groups:
            piece[snapshot.GROUPS] = source.groups_of(system, partition)
        if self._job.has_starts:
            if (starts := source.starts_of(atoms.ids)) is None:
                starts = atoms.positions + atoms.images * system.lengths
            piece[STARTS] = np.column_stack([atoms.ids, starts])
        return piece

    def _step(self, step: lockstep.RankStep, shared: _Shared) -> _Shared:
        system, worker = self._job.system, self._worker
        staging = self._job.stagings[place := stages.place_of(self._schedule, step.number)]
        stage, before = staging.stage, Box.read(shared.box, system)
        if not step.number:
            before = self._start(before)
        if is_new := step.number == stage.first_step:
            before = before._replace(first=before.lengths)
            self._opening().begin(stage, self._job.seed)
        saved = (shared.variables, before, math.prod(before.reported(system)[1]), is_new)
        worker.begin(staging, before.frame(system), shared.is_loose, *saved)
        is_done = worker.integrator.is_done()
        if is_new or is_done or not shared.has_forces:
            worker.set_up()
        if not is_done:
            worker.run(stage.timestep(step.number - 1), stage.timestep(step.number))
        now = self._leave_frame(outcome := worker.outcome(), staging, before)
        self._save(step, staging, outcome, now)
        if is_loose := bool(stage.keys.changing_axes) or (
            stages.place_of(self._schedule, step.number + 1) != place
        ):
            outcome.atoms[:, ANCHOR:] = outcome.tallies[:, :FORCE]
            self._placement.domain.fill(outcome.atoms)
        return _Shared(now.block() if staging.reports else None, outcome.variables, True, is_loose)

    def _start(self, first: Box) -> Box:
        if self._job.temperature is not None:
            self._opening().warm(self._job.temperature, self._job.seed)
        return first.after(None, self._extent(self._placement.loose_atoms()))

    def _opening(self) -> Opening:
        return Opening(self._job.system, self._placement.loose_atoms(), self._placement.reduce)

    def _extent(self, atoms: Reals) -> Reals | None:
        if all(self._job.system.periodic):
            return None
        return self._placement.reduce(box.extent(atoms[:, :3]), np.maximum)

    def _leave_frame(self, outcome: Outcome, staging: Staging, before: Box) -> Box:
        """Takes the atoms to the box that they have reached, and returns that."""
        system, keys = self._job.system, staging.stage.keys
        variables = outcome.variables if keys.changing_axes or keys.adaptive_dt else None
        now = before.after(variables, self._extent(outcome.atoms))
        box.stretch(outcome.atoms, before.frame(system), now.frame(system))
        return now

    def _save(self, step: lockstep.RankStep, staging: Staging, outcome: Outcome, now: Box) -> None:
        system, stage = self._job.system, staging.stage
        for partition, atoms, tallies in self._cells.sort(*outcome[:2], now.frame(system)):
            piece = self._piece(staging, outcome._replace(atoms=atoms, tallies=tallies), now)
            piece[SUMS] = exact_sums.total(piece[SUMS])
            starts = self._rank.scratch / f"{STARTS} {partition}.npy"
            if (self._job.keeps_starts or not step.number) and starts.exists():
                piece[STARTS] = np.load(starts)
            if not partition:
                clock = (timestep := stage.timestep(step.number), stage.time(timestep))
                piece[kept.HEADER] = kept.dated(self._header, system, *clock, piece.get(BOX))
            elif VIRIAL in piece:
                piece[VIRIAL] = np.zeros_like(piece[VIRIAL])
            for name, block in piece.items():
                step.save(name, block, partition=partition)

    def _piece(self, staging: Staging, outcome: Outcome, now: Box) -> Piece:
        atoms, tallies, virial, variables = outcome
        piece: dict[str, Any] = pieces.state_of(atoms, bool(staging.stage.groups))
        piece |= pieces.tallied(atoms, tallies, self._inertia, self._job.potential.counts_dense)
        if staging.reports:
            piece |= {BOX: now.block(), VIRIAL: virial}
        return piece if variables is None else piece | {VARIABLES: variables}
