"""What one rank does in each timestep.

Plain timesteps run in compiled `legs`. This module takes all others one by one, each with a ballot.
All domains renew their lists at once. If an atom has left the skin unforeseen, they do that and
evaluate the same positions again. So they do, on a coarser grid, if terms are too large to be
added up exactly.
"""

import copy
import itertools
import math
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np

from lockstep.apps.atoms.box import Box
from lockstep.apps.atoms.box import extent as extent_of
from lockstep.apps.atoms.snapshot import TENSOR, System
from lockstep.apps.kernels import exact_sums
from lockstep.apps.kernels.kernel import Indices, Reals
from lockstep.apps.md.forces import FORCES, loads
from lockstep.apps.md.integrate.course import WINDOW
from lockstep.apps.md.integrate.integrator import NOT_FINITE, BlowUp
from lockstep.apps.md.timestep import points, roll, totals
from lockstep.apps.md.timestep.layout import ANCHOR, FORCE, GROUPS, ID, POINT
from lockstep.apps.md.timestep.legs import Legs, Standing, Sums
from lockstep.apps.md.timestep.placement import Placement
from lockstep.apps.md.timestep.points import BLOWN_UP, BROKEN, EXPIRE, HOLD, MUSTER
from lockstep.apps.md.timestep.rounds import Rounds, Scene
from lockstep.apps.md.timestep.staging import Staging

_COARSER = 64.0
_BRISK_ATOMS_MAX = 1 << 22  # With more, a link's key might not last for a whole `WINDOW`.
_LIMB_BOUNDS = (0.5, 2.0**18)  # Of the grids whose virials `exact_sums` can take as they are.
_NO_VIRIAL, _NO_ROWS = np.empty((0, len(TENSOR))), np.empty(0, np.int32)


class Outcome(NamedTuple):
    """The atoms that a worker owns, in the frame."""

    atoms: Reals
    tallies: Reals
    virial: Reals
    """The whole system's tensor, if the stage reports it."""
    variables: Reals | None


class Midway(NamedTuple):
    """What a worker must know to join in, just after a move."""

    variables: Reals | None
    blow_up: BlowUp | None
    are_finite: bool
    has_legs: bool
    careful_until: int


class Worker:
    def __init__(self, placement: Placement, rounds: Rounds) -> None:
        self._placement, self._domain, self._rounds = placement, placement.domain, rounds
        self._vote, self._reach, self._age = EXPIRE, 0.0, 0
        self._totals: Reals = np.empty((0, 0))
        self._virial, self._are_finite = _NO_VIRIAL, True
        self._leeway, self._is_fine = 0.0, True
        """Whether the last forces were on the first grid that was tried."""
        self._legs: Legs | None = None
        self._blow_up: BlowUp | None = None
        self._sums: Reals | None = None
        self._owned: Indices | None = None
        self._box: Reals | None = None
        """That of the points, unless they have yet to be stretched."""

    def begin(self, staging: Staging, frame: System, is_loose: bool, *saved: Any) -> None:
        """Of a step. Loose atoms have their forces in place of anchors. `saved` is for `resume`."""
        placement = self._placement
        self._take_on(staging, frame, is_loose, *saved)
        if is_loose:
            atoms = placement.loose_atoms()
            self._totals, atoms[:, ANCHOR:] = atoms[:, ANCHOR:].copy(), 0
            placement.enter(frame)
        is_stale, has_new_rows = placement.plan()
        self._fit_frame(frame)
        self._vote = EXPIRE if is_stale else self._vote
        if has_new_rows and not is_loose:
            self._totals, self._owned = self._domain.share_again(), None

    def hand_over(self) -> Midway:
        """Before a muster."""
        blow_up = _first_of(self._placement.crew.gather(self._blow_up))
        state = blow_up, self._are_finite, self._has_legs, self._careful_until
        return Midway(self.integrator.variables, *state)

    def join(self, staging: Staging, frame: System, box: Box, midway: Midway) -> None:
        """In place of `begin`. The `box` is that of the frame."""
        self._take_on(staging, frame, False, midway.variables, box, False)
        self._fit_frame(frame)
        if midway.variables is not None:
            self.integrator.variables[:] = midway.variables
        self.is_done, self.is_midway = False, True

    def settle(self, midway: Midway) -> None:
        """After a muster. The lists are given up early, so their age tells nothing."""
        self._blow_up, self._are_finite, self._has_legs, self._careful_until = midway[1:]
        self._vote, self._age, self._legs = EXPIRE, -1, None
        self._placement.settle()

    def set_up(self) -> None:
        """Finds the forces where the atoms are, as the start of a stage needs them."""
        self._evaluate(tally=True, is_level=True)
        self.integrator.set_up(self._sums)

    def run(self, first: int, last: int) -> int:
        """From one timestep to another. If it raises a `BlowUp`, all workers raise the same.

        Returns where it has stopped, which is earlier if the box has shrunk and `needs_frame`.
        If it `is_midway`, it has moved on from there, and goes on after a muster.
        """
        if first == last or self.is_done:
            return last
        integrator, domain, placement = self.integrator, self._domain, self._placement
        if not self.is_midway:
            atoms = placement.loose_atoms() if self._is_loose else domain.atoms
            self._move(integrator.start, atoms, first)
        timestep, stops, self.is_midway = first, False, False
        while not stops:
            timestep, self._age = timestep + 1, self._age + 1
            if not timestep % self._window:
                placement.renew_keys()  # No message is too long for a key to last so long.
                domain.tiling.judge(placement.times.last_renewal_s * 1e9)
            stops = timestep == last or self.needs_frame
            if stops:
                self._evaluate(tally=True)
            else:
                timestep = self._hurry(timestep, min(last - 1, timestep | self._window - 1))
            move = integrator.finish if stops else integrator.advance
            self._move(move, domain.atoms, timestep, self._sums)
            if self._vote == MUSTER:
                self.is_midway = True
                return timestep
        if placement.reduce(np.array([float(bool(self._blow_up))]))[0]:
            raise self._first_blow_up()
        integrator.check_sums()
        return timestep

    @property
    def needs_frame(self) -> bool:
        scales = self.integrator.scales()
        return scales is not None and min(scales.tolist()) < points.SCALE_MIN

    def outcome(self) -> Outcome:
        """Until `set_up` or `run`, only the forces among its tallies are known."""
        if self._is_loose:
            atoms, tallies = self._placement.loose_atoms().copy(), self._totals
        else:
            self._placement.space.note_moves(self._domain.atoms)
            rows = self._owned_rows()
            atoms, tallies = self._domain.atoms.take(rows, axis=0), self._totals.take(rows, axis=0)
        self._placement.space.leave(atoms)
        variables = copy.copy(self.integrator.variables)
        return Outcome(atoms, tallies, exact_sums.total(self._virial), variables)

    def _take_on(self, staging: Staging, frame: System, is_loose: bool, *saved: Any) -> None:
        self._staging, self._cutoff = staging, frame.cutoff
        is_brisk = staging.stage.timesteps_per_step > WINDOW and frame.atoms <= _BRISK_ATOMS_MAX
        self._window = WINDOW if is_brisk else WINDOW // 4  # Python takes a millisecond for each.
        self.integrator = copy.copy(staging.integrator)
        self.integrator.resume(*saved)
        force_max = staging.force_max
        self._needs_sums = self.integrator.measures or self._rounds.fit(force_max) < force_max
        self._placement.has_sums = self._needs_sums
        self._legs = self._blow_up = None
        self._has_legs, self._careful_until, self.is_midway = True, 0, False
        self._is_loose, self.is_done = is_loose, self.integrator.is_done()

    def _fit_frame(self, frame: System) -> None:
        box, space = map(np.array, (frame.origin, frame.lengths)), self._placement.space
        self._frame = points.frame_of(*box, space.origin, space.lengths)

    def _hurry(self, first: int, last: int) -> int:
        """Finds the forces at the first timestep, and goes on in legs. Returns how far."""
        placement, legs, has_room = self._placement, self._legs, self._careful_until <= first < last
        are_new = self._vote == EXPIRE and first % self._window > 0
        if are_new := bool(are_new and legs and has_room and self._is_plain):
            self._renew(cutoff := self._cutoff_in_frame())
            self._vote, self._leeway = HOLD, (self._reach - cutoff) / 2
        else:
            self._evaluate(tally=False)
            if not (self._has_legs and has_room and self._vote < EXPIRE and self._is_plain):
                return first
        if not (legs := legs or self._bind_legs()):
            self._has_legs = False
            return first
        if self._needs_sums:
            legs.take_sums(self._owned_rows(), None if are_new else self._sums)
        lists = self._age, self._reach, placement.skin, self._leeway, are_new
        standing = Standing(self._vote, *lists, placement.routine_renewals(), placement.boldness)
        outcome = legs.run(range(first, last), standing, bool(self._blow_up))
        reached, self._vote, self._careful_until, self._age, placement.boldness = outcome[:5]
        placement.note_renewals(outcome.renewals, outcome.renewing_s)
        self._legs, self._domain.width = legs, FORCES
        self._owned = None if outcome.renewals else self._owned
        self._totals, self._sums = self._domain.own_totals(), legs.sums
        if self._vote == BROKEN:  # They held where the leg began.
            self._vote, self._box, self.integrator.strays = HOLD, None, (0.0, 0.0, 0.0)
            self._evaluate(tally=False)
        return reached

    @property
    def _is_plain(self) -> bool:
        return self._are_finite and self._is_fine

    def _cutoff_in_frame(self) -> float:
        scales = self.integrator.scales()
        return self._cutoff if scales is None else points.in_frame(self._cutoff, scales)

    def _bind_legs(self) -> Legs | None:
        """They go on as the last evaluation did."""
        sums = None
        if self._needs_sums:
            assert self._sums is not None
            bound = self._rounds.fit(math.inf)
            if self.integrator.needs_virial and not _LIMB_BOUNDS[0] <= bound <= _LIMB_BOUNDS[1]:
                return None
            sums = Sums(size := 1 + len(self._sums), bound, self._placement.adder(size))
        rules = self._frame, self._cutoff, sums, self._placement.roll.wishes
        legs = Legs(self._domain, self._rounds, self.integrator, *rules)
        return legs if legs.are_possible else None

    def _move(self, move: Callable[..., None], atoms: Reals, timestep: int, *sums: Any) -> None:
        self.integrator.points = np.empty((len(atoms), POINT)) if self._is_loose else self._points
        self._box = None
        try:
            if self._are_finite:  # Or the sums would pass the blame to all atoms.
                move(atoms, self._totals, timestep, *sums)
            elif len(ids := atoms[~np.isfinite(self._totals[:, :FORCE]).all(axis=1), ID]):
                raise BlowUp.at(timestep, ids.min(), NOT_FINITE)
        except BlowUp as error:
            self._blow_up = error

    def _first_blow_up(self) -> BlowUp:
        crews: list[list[BlowUp | None]] = self._domain.everyone(self._blow_up)
        found = _first_of([each for crew in crews for each in crew])
        assert found is not None
        return found

    def _evaluate(self, tally: bool, is_level: bool = False) -> None:
        """The forces where the atoms are now, and the sums over all atoms if any are needed.

        Those sums show terms that are too large, so with them the finest grid is tried first.
        """
        self._is_fine = True
        if not (tally or self._needs_sums):
            self._rounds.fit(self._staging.force_max)
            self._find_forces(tally)
            return
        bound = self._rounds.fit(math.inf)
        scene = self._find_forces(tally)
        for turn in itertools.count(1):
            if self._add_up(tally, is_level, bound):
                return
            self._is_fine = False
            spared = self._rows_of_calm_groups(bound / _COARSER) if turn > 1 else _NO_ROWS
            finer, bound = self._totals[spared], self._rounds.fit(math.inf, _COARSER**turn)
            self._totals, _ = self._rounds.evaluate(self._domain, scene, HOLD)
            self._totals[spared] = finer

    def _rows_of_calm_groups(self, bound: float) -> Indices:
        """Those for which no atom of the same groups has a force beyond the bound, or an overload.

        Atoms that are held in place can overlap for good, on a grid that rounds other forces to 0.
        """
        if not self._staging.stage.groups:
            return _NO_ROWS
        groups = self._domain.atoms[:, GROUPS]
        is_beyond = (np.abs(self._totals[:, :FORCE]) > bound).any(axis=1)
        own = np.unique(groups[is_beyond | (self._totals[:, -1] > loads.LIMIT)])
        found = np.concatenate([each for crew in self._domain.everyone(own) for each in crew])
        return np.flatnonzero(~np.isin(groups, found)).astype(np.int32)

    def _find_forces(self, tally: bool) -> Scene:
        vote, scales, (now, soon, move) = (
            self._vote,
            self.integrator.scales(),
            self.integrator.strays,
        )
        cutoff = self._cutoff_in_frame()
        while True:
            if vote > HOLD:
                self._renew(cutoff)
                now, soon = 0.0, move
            if scales is None:
                self._box = self._frame
            elif self._box is None:
                self._box = points.stretch(self._points, self._frame, scales, cutoff)
            self._leeway = leeway = (self._reach - cutoff) / 2
            vote = BLOWN_UP if self._blow_up else points.vote(now, soon, leeway)
            vote = max(vote, EXPIRE) if self._domain.tiling.is_uneven else vote
            if not tally and roll.wants_muster(self._placement.roll.wishes):
                vote = max(vote, MUSTER)
            if vote == HOLD and self._has_legs:
                vote = -points.forecast(self._domain.atoms, self.integrator.dt, leeway)
            scene = Scene(self._box[:2], self._box[2], self._box[3], tally)
            self._totals, vote = self._rounds.evaluate(self._domain, scene, vote)
            if vote == BLOWN_UP:
                raise self._first_blow_up()
            if vote != BROKEN:
                self._vote = vote
                return scene

    def _renew(self, cutoff: float) -> None:
        self._reach, self._is_loose = self._placement.renew(cutoff, self._age), False
        self._owned, self._box, self._age = None, None, 0

    @property
    def _points(self) -> Reals:
        own: Reals = self._domain.points[self._domain.rows]
        return own

    def _add_up(self, tally: bool, is_level: bool, bound: float) -> bool:
        """Returns whether all forces are within the bound, and all sums were exact."""
        domain, integrator, virial = self._domain, self.integrator, _NO_VIRIAL
        if integrator.needs_virial or (tally and self._staging.reports):
            virial = self._own_virial(len(TENSOR) if tally else 3, bound)
        if integrator.needs_extent:
            extent = self._placement.reduce(extent_of(domain.atoms[:, :3]), np.maximum)
            integrator.follow_faces(extent)
        own = integrator.measure(domain.atoms, self._totals, self._owned_rows(), virial, is_level)
        beyond, shown = totals.count_beyond(self._totals, bound), virial.size * tally
        sums = np.concatenate([[beyond], virial.ravel()[:shown], own])
        sums = self._placement.reduce(sums, integrator.combine)
        self._virial, self._sums = sums[1 : 1 + shown].reshape(-1, len(TENSOR)), sums[1 + shown :]
        self._are_finite = not math.isnan(sums[0])
        return not sums[0] > 0

    def _own_virial(self, columns: int, bound: float) -> Reals:
        """On a grid that the limbs do not span, all add it up in another unit, and one has it."""
        domain, fits = self._domain, _LIMB_BOUNDS[0] <= bound <= _LIMB_BOUNDS[1]
        rows, scale = domain.with_ghosts, 1.0 if fits else 2.0 ** -math.frexp(bound / 2)[1]
        parts = domain.part(domain.width)
        own = totals.virial(domain.points[rows], parts[rows], columns, scale)
        if fits:
            return own
        whole = exact_sums.total(self._placement.reduce(own.ravel()).reshape(own.shape)) / scale
        own[0], own[1:] = whole if domain.is_first_of_all else 0, 0
        return own

    def _owned_rows(self) -> Indices:
        if self._owned is None:
            self._owned = self._placement.owned_rows()
        return self._owned


def _first_of(blow_ups: list[BlowUp | None]) -> BlowUp | None:
    return min(filter(None, blow_ups), key=lambda each: each.atom, default=None)
