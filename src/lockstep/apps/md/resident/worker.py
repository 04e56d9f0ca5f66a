"""What one rank does in a step, and in each of its timesteps.

All domains renew their lists at once. Their votes on that travel with the forces, a timestep ahead.
If an atom has left the skin unforeseen, they renew the lists and evaluate the same positions again.
"""

from typing import NamedTuple

import numpy as np

import lockstep
from lockstep.apps.atoms.snapshot import System
from lockstep.apps.kernels.kernel import In2, Kernel, Out2, Reals
from lockstep.apps.md.integrate.integrator import Integrator
from lockstep.apps.md.resident.placement import Placement
from lockstep.apps.md.resident.rounds import Rounds, Scene
from lockstep.apps.md.timestep.layout import ANCHOR, TALLY, VELOCITY

_HOLD, _EXPIRE, _BROKEN = range(3)  # Votes on the lists.
_CAUTION = 0.98  # Of the skin. The rest is for what the next kick adds to a move.
_KEY_TIMESTEPS = 128  # Even the longest messages stay within what one key may encrypt.


class Job(NamedTuple):
    system: System
    rounds: Rounds
    integrator: Integrator
    skin: float


class Worker:
    def __init__(self, rank: lockstep.Rank, job: Job) -> None:
        self._job, self.placement = job, Placement(rank, job.system, job.rounds, job.skin)
        self.domain, self._vote = self.placement.domain, _EXPIRE
        self._totals: Reals = np.empty((0, 0))

    def settle(self, atoms: Reals) -> None:
        self.domain.fill(atoms)
        self.placement.enter(self._job.system)

    def step(self, step: lockstep.RankStep, first: int, last: int) -> tuple[Reals, Reals]:
        """Goes from timestep `first` to `last`. Returns its rows' owned atoms and tallies."""
        placement, integrator = self.placement, self._job.integrator
        if not placement.begin(step):
            return self.domain.atoms[:0].copy(), np.empty((0, TALLY))
        is_stale, is_new = placement.plan()
        self._vote = _EXPIRE if is_stale else self._vote
        if is_new:
            self._evaluate(tally=False)
        for timestep in range(first, last):
            if not timestep % _KEY_TIMESTEPS:
                placement.renew_keys()
            if timestep == first:
                integrator.start(self.domain.atoms, self._totals, timestep, None)
            else:
                integrator.advance(self.domain.atoms, self._totals, timestep, None, None)
            self._evaluate(tally=timestep + 1 == last)
        integrator.finish(self.domain.atoms, self._totals, last, None, None)
        rows = placement.owned_rows()
        placement.space.leave(atoms := self.domain.atoms[rows])
        placement.end()
        return atoms, self._totals[rows]

    def _evaluate(self, tally: bool) -> None:
        """The forces where the atoms are now."""
        domain, vote, system, space = (
            self.domain,
            self._vote,
            self._job.system,
            self.placement.space,
        )
        box = np.array([system.origin, np.add(system.origin, system.lengths)])
        scene = Scene(box, space.origin, space.lengths, tally)
        while True:
            if vote:
                self._reach = self.placement.renew(system.cutoff)
            points, skin = domain.points[domain.first : domain.end], self._reach - system.cutoff
            vote = _place(domain.atoms, points, self._job.integrator.dt, skin / 2)
            self._totals, vote = self._job.rounds.evaluate(domain, scene, vote)
            if vote != _BROKEN:
                self._vote = vote
                return


@Kernel
def _place(atoms: In2, points: Out2, dt: float, leeway: float) -> int:
    """Copies the positions to the points, and votes on the lists."""
    broken = expiring = False
    for i in range(len(atoms)):
        now = soon = 0.0
        for axis in range(3):
            points[i, axis] = atoms[i, axis]
            moved = atoms[i, axis] - atoms[i, ANCHOR + axis]
            now, soon = now + moved**2, soon + (moved + atoms[i, VELOCITY + axis] * dt) ** 2
        broken |= now >= leeway**2 * (1 - 1e-9)
        expiring |= soon >= (_CAUTION * leeway) ** 2
    return _BROKEN if broken else _EXPIRE if expiring else _HOLD
