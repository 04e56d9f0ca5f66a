"""What one rank does in each step: from the input or the pieces before, to the next pieces."""

import contextlib
import copy
from collections.abc import Collection, Iterator
from typing import Any, NamedTuple

import numpy as np

import lockstep
from lockstep.apps.atoms import box
from lockstep.apps.atoms.box import Box
from lockstep.apps.atoms.formats import kept
from lockstep.apps.atoms.snapshot import (
    BOX,
    FIRST_ATOMS,
    FIRST_BOX,
    FORCES,
    STARTS,
    SUMS,
    VARIABLES,
    VIRIAL,
    first_box,
)
from lockstep.apps.atoms.units import UNITS
from lockstep.apps.kernels import exact_sums
from lockstep.apps.kernels.kernel import Indices, Reals
from lockstep.apps.md.config import stages
from lockstep.apps.md.integrate.integrator import BlowUp
from lockstep.apps.md.integrate.opening import Opening
from lockstep.apps.md.observer import FAILURE, Failure, Observer, name_at
from lockstep.apps.md.timestep import pieces
from lockstep.apps.md.timestep.cells import Cells
from lockstep.apps.md.timestep.job import Job
from lockstep.apps.md.timestep.layout import ANCHOR, ATOM, ENERGY, FORCE
from lockstep.apps.md.timestep.peers import Peers
from lockstep.apps.md.timestep.pieces import Piece
from lockstep.apps.md.timestep.placement import Placement
from lockstep.apps.md.timestep.staging import Staging
from lockstep.apps.md.timestep.worker import Midway, Worker

_PARKED = "parked by {}.npz"


class _Shared(NamedTuple):
    """What all workers know after a step."""

    box: Reals | None
    variables: Reals | None
    failure: tuple[Any, ...] | None
    has_forces: bool
    is_loose: bool
    """Whether the domains have been filled anew, since the box or the stage has changed."""


class _State(NamedTuple):
    """Some atoms at one timestep, and the whole system's values."""

    atoms: Reals
    tallies: Reals
    virial: Reals
    variables: Reals | None
    box: Box
    timestep: int


class _Handover(NamedTuple):
    """For a rank that joins a step."""

    before: Box
    frame: Box
    timestep: int
    midway: Midway


class _Leaving(Exception):
    """This rank's core is wanted back."""


class Simulation:
    def __init__(self, job: Job, rank: lockstep.Rank) -> None:
        self._job, self._rank, self._system = job, rank, job.system
        self._schedule, self._staging = [each.stage for each in job.stagings], job.stagings[0]
        self._placement = Placement(rank, job.system, job.rounds, job.skin)
        self._worker = Worker(self._placement, job.rounds)
        own = job.potential
        self._width = own.tally_width + (own.counts_dense or own.has_grades)
        self._cells = Cells(rank, self._placement, job.system, self._width)
        self._inertia = np.array(job.system.masses) * UNITS[job.system.units].kinetic
        self._header = kept.header_of(job.system, job.source)
        self._notes: Piece = {}
        """The observer's blocks for partition 0."""
        self._last: dict[int, Piece] = {}
        """The pieces that this rank has read or saved, if no timestep follows them."""
        self._parked: dict[str, Any] = {}
        """The file of each block that any worker here may come to save. It stays open."""

    def run(self) -> None:
        placement, observer, shared = self._placement, self._job.observer, self._read()
        for step in self._rank.steps():
            if observer and shared.failure:
                raise observer.error(Failure(*shared.failure))
            if not self._has_timesteps(step.number):
                for partition, piece in () if step.is_joining else self._last.items():
                    self._keep(step, partition, piece)
            elif placement.begin(step):
                with contextlib.suppress(_Leaving):
                    if step.is_joining:
                        shared = self._join(step)
                    else:  # Some may have sat out.
                        shared = self._step(step, placement.crew.tell(shared))
                    placement.end()
                step.waited(placement.waited_s)

    def _has_timesteps(self, step: int) -> bool:
        """An observer may add steps in which it only publishes."""
        last = self._schedule[-1]
        return last.timestep(step) > last.timestep(step - 1)

    def _read(self) -> _Shared:
        job, rank, atoms, shared = self._job, self._rank, [np.empty((0, ATOM))], None
        parked: dict[str, Any] = {}
        for partition in rank.partitions:
            piece = rank.pieces[partition] if rank.first_step else job.first_piece(partition)
            atoms.append(pieces.atoms_of(piece))
            shared = (*map(piece.get, (BOX, VARIABLES, FAILURE)), FORCES in piece, True)
            parked |= {f"{e} {partition}": piece[e] for e in piece.keys() & {STARTS, FIRST_ATOMS}}
            if job.observer and not partition:
                self._notes = copy.deepcopy(
                    {name: piece.get(name) for name in job.observer.recalls}
                )
            if not self._has_timesteps(rank.first_step):
                self._last[partition] = copy.deepcopy(dict(piece))
        self._placement.domain.fill(np.concatenate(atoms))
        np.savez(rank.scratch / _PARKED.format(rank.number), **parked)
        found = self._placement.domain.everyone(shared)  # A node's second crew may have no piece.
        here = next(ranks for ranks in rank.nodes if rank.number in ranks)
        files = (np.load(rank.scratch / _PARKED.format(each)) for each in here)
        self._parked = {name: file for file in files for name in file}
        return _Shared(*next(each for crew in found for each in crew if each))

    def _step(self, step: lockstep.RankStep, shared: _Shared) -> _Shared:
        job, system, worker = self._job, self._system, self._worker
        self._staging = self._staging_of(step.number)
        stage, before = self._staging.stage, Box.read(shared.box, system)
        peers = Peers(self._placement, step.number, self._cells.first_domain)
        if is_new := step.number == stage.first_step:
            before = self._open_stage(peers, before)
        self._enter(before, shared.variables, shared.is_loose, is_new)
        if is_new or worker.is_done or not shared.has_forces:
            worker.set_up()
        if job.observer:
            return self._end(step, *self._observe(job.observer, step, peers, before))
        return self._go_on(step, before, stage.timestep(step.number - 1))

    def _join(self, step: lockstep.RankStep) -> _Shared:
        before, self._box, timestep, midway = self._placement.crew.tell(None)
        self._staging, self._frame = self._staging_of(step.number), self._box.frame(self._system)
        self._worker.join(self._staging, self._frame, self._box, midway)
        self._worker.settle(midway)
        return self._go_on(step, before, timestep)

    def _muster(self, before: Box, timestep: int) -> None:
        midway = self._worker.hand_over()
        if not self._placement.muster():
            raise _Leaving
        self._placement.crew.tell(_Handover(before, self._box, timestep, midway))
        self._worker.settle(midway)

    def _go_on(self, step: lockstep.RankStep, before: Box, first: int) -> _Shared:
        self._advance(before, first, last := self._staging.stage.timestep(step.number))
        return self._end(step, self._state(before, last), None)

    def _staging_of(self, step: int) -> Staging:
        return self._job.stagings[stages.place_of(self._schedule, step)]

    def _end(self, step: lockstep.RankStep, state: _State, failure: Failure | None) -> _Shared:
        self._placement.roll.close()
        with self._placement.saving():
            self._save(step, state, failure)
        staging, following = self._staging, self._staging_of(step.number + 1)
        if is_loose := bool(staging.stage.keys.changing_axes) or following is not staging:
            self._loosen(state)
        block = state.box.block() if staging.reports else None
        return _Shared(block, state.variables, failure, True, is_loose)

    def _enter(self, frame: Box, variables: Reals | None, is_loose: bool, is_new: bool) -> None:
        self._box, self._frame = frame, frame.frame(self._system)
        self._worker.begin(self._staging, self._frame, is_loose, variables, frame, is_new)

    def _loosen(self, state: _State) -> None:
        state.atoms[:, ANCHOR:] = state.tallies[:, :FORCE]
        self._placement.domain.fill(state.atoms)

    def _advance(self, before: Box, first: int, last: int) -> None:
        """Whenever the box has shrunk by much, it becomes the frame, as it does between steps."""
        while first < last:
            if self._worker.needs_frame and not self._worker.is_midway:
                self._loosen(state := self._state(before, first))
                self._enter(state.box, state.variables, is_loose=True, is_new=False)
            first = self._worker.run(first, last)
            if self._worker.is_midway:
                self._muster(before, first)

    def _open_stage(self, peers: Peers, before: Box) -> Box:
        job, system, placement, stage = (
            self._job,
            self._system,
            self._placement,
            self._staging.stage,
        )
        if not peers.number:
            before = before.after(None, self._extent(placement.loose_atoms()))
        elif job.observer:
            piece = pieces.state_of(placement.loose_atoms(), bool(stage.groups))
            piece |= self._notes | {BOX: before.block()}
            if (changed := job.observer.change(peers, system, stage, piece)) is not None:
                placement.domain.fill(pieces.atoms_of(changed) if changed else np.empty((0, ATOM)))
        opening = Opening(system, placement.loose_atoms(), placement.reduce)
        if not peers.number and job.temperature is not None:
            opening.warm(job.temperature, job.seed)
        opening.begin(stage, job.seed)
        return before._replace(first=before.lengths)

    def _observe(
        self, observer: Observer, step: lockstep.RankStep, peers: Peers, before: Box
    ) -> tuple[_State, Failure | None]:
        """Runs from pause to pause. A blow-up ends the step with the atoms of the last one."""
        system, stage, pauses = self._system, self._staging.stage, observer.pauses(step.number)
        state = self._state(before, stage.timestep(step.number - 1))
        piece = pieces.state_of(state.atoms, False) | self._notes | {BOX: before.block()}
        self._notes = observer.begin(peers, system, piece)
        for timestep in (*pauses, stage.timestep(step.number)):
            accident = None
            try:
                self._advance(before, state.timestep, timestep)
                state = self._state(before, timestep)
            except BlowUp as error:
                if not observer.survives:
                    raise
                tallies, accident = np.zeros((len(state.atoms), self._width)), str(error)
                tallies[:, :FORCE], tallies[:, ENERGY] = state.tallies[:, :FORCE], np.nan
                state = state._replace(tallies=tallies, virial=np.zeros_like(state.virial))
            failure = observer.failure(step.number, system, timestep, state.box, accident)
            if timestep in pauses and not accident:
                piece = self._piece(state, peers.partition)
                sums = exact_sums.total(peers.reduce(np.add, piece[SUMS])) * (not peers.partition)
                observer.pause(peers, system, stage, timestep, piece | {SUMS: sums}, self._notes)
                self._save_pause(step, state, pauses[timestep])
            if failure:
                break
        return state, failure

    def _extent(self, atoms: Reals) -> Reals | None:
        if all(self._system.periodic):
            return None
        return self._placement.reduce(box.extent(atoms[:, :3]), np.maximum)

    def _state(self, before: Box, timestep: int) -> _State:
        """This worker's atoms, taken from the frame to the box that they have reached."""
        (atoms, tallies, virial, variables), keys = self._worker.outcome(), self._staging.stage.keys
        changing = variables if keys.changing_axes or keys.adaptive_dt else None
        now = before.after(changing, self._extent(atoms))
        if keys.changing_axes:
            box.stretch(atoms, self._frame, now.frame(self._system))
        return _State(atoms, tallies, virial, variables, now, timestep)

    def _piece(self, state: _State, partition: int, order: Indices | None = None) -> Piece:
        atoms, tallies, staging = state.atoms, state.tallies[:, : self._width], self._staging
        piece = pieces.state_of(atoms, bool(staging.stage.groups), order)
        piece |= pieces.tallied(tallies, self._job.potential, order)
        piece[SUMS] = pieces.add_up(atoms, state.tallies, self._inertia, order)
        if staging.reports:
            piece[BOX] = state.box.block()
            piece[VIRIAL] = np.zeros_like(state.virial) if partition else state.virial
        return piece if state.variables is None else piece | {VARIABLES: state.variables}

    def _pieces(self, state: _State) -> Iterator[tuple[int, Piece]]:
        """One at a time, so that each is saved while it is in the cache."""
        found = self._cells.sort(state.atoms, state.tallies, state.box.frame(self._system))
        for partition, atoms, tallies, places in found:
            own = state._replace(atoms=atoms, tallies=tallies)
            yield partition, self._piece(own, partition, places)

    def _save_pause(self, step: lockstep.RankStep, state: _State, names: Collection[str]) -> None:
        for partition, piece in self._pieces(state) if names else ():
            wanted = {name_at(name, state.timestep): piece[name] for name in sorted(names)}
            self._keep(step, partition, wanted)

    def _save(self, step: lockstep.RankStep, state: _State, failure: Failure | None) -> None:
        system, stage, observer = self._system, self._staging.stage, self._job.observer
        for partition, piece in self._pieces(state):
            piece[SUMS] = exact_sums.total(piece[SUMS])
            starts, firsts = f"{STARTS} {partition}", f"{FIRST_ATOMS} {partition}"
            if (self._job.keeps_starts or not step.number) and starts in self._parked:
                piece[STARTS] = self._parked[starts][starts]
            if self._job.has_reference and not step.number:
                piece[FIRST_ATOMS] = self._parked[firsts][firsts]
                end = observer.clock(0)[0] if observer else stage.timestep(0)
                began = end - stage.timestep(0) + stage.timestep(-1)
                piece[FIRST_BOX] = first_box(system.prism, system.imaged, began, system.history)
            if observer:
                piece |= observer.per_atom(step.number, system, stage, piece)
                piece[FAILURE] = failure and tuple(failure)
            if not partition:
                end = stage.timestep(step.number)
                timestep, time = observer.clock(step.number) if observer else (end, stage.time(end))
                clock = (timestep - (undone := end - state.timestep), time - undone * stage.dt)
                held = self._staging.held(
                    state.variables, observer.fix_ids(step.number) if observer else {}
                )
                piece[kept.HEADER] = kept.dated(self._header, system, *clock, piece.get(BOX), held)
                piece |= self._notes
            self._keep(step, partition, piece)

    def _keep(self, step: lockstep.RankStep, partition: int, blocks: Piece) -> None:
        for name, block in blocks.items():
            step.save(name, block, partition=partition)
        if not self._has_timesteps(step.number + 1):
            self._last[partition] = blocks
