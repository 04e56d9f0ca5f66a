"""A potential as the *rounds* of a timestep. In each, its own kernel sweeps over all chunks."""

from collections.abc import Callable
from typing import TYPE_CHECKING, Any, NamedTuple

import numpy as np

from lockstep.apps.kernels.kernel import In2, In3, In4, Indices, Kernel, Reals, also_compiled
from lockstep.apps.md.forces import Potential, eam, lennard_jones, pairwise
from lockstep.apps.md.forces.columns import WIDTH
from lockstep.apps.md.resident import pair_lists, sweep
from lockstep.apps.md.resident.sweep import CHUNK, RoundIn
from lockstep.apps.md.timestep.layout import ENERGY, FORCE, TALLY

if TYPE_CHECKING:
    from lockstep.apps.md.resident.domain import Domain


class Form(NamedTuple):
    """Of a round's results."""

    width: int
    """As the kernels write them."""
    used: int


DENSITIES, FORCES, TALLIES = Form(1, 1), Form(4, FORCE), Form(8, TALLY)

Sweep = tuple[Callable[..., int], tuple[Any, ...]]
"""A kernel, and what it gets after a `sweep.Round` and a vote."""


class Scene(NamedTuple):
    """What an evaluation needs besides the domain's points."""

    box: Reals
    """The low and the high corner, as users know them."""
    origin: Reals
    lengths: Reals
    """The same box among the points. Images lie exactly these lengths apart."""
    tally: bool


class Rounds:
    """For a potential that needs only one."""

    looks_around = False
    """Whether a domain must hold the lists' reach below its box too."""
    cells: tuple[int, ...] | None = None
    """If the box may be cut only between cells: their number along each axis."""

    def __init__(self, potential: Any) -> None:
        self._potential = potential

    def load(self) -> None:
        _sweep_lennard_jones.load()

    def make_lists(self, atoms: Reals, *given: Any) -> None:
        """From all the domain's atoms, and what `pair_lists.build` takes."""
        pair_lists.build(*given)

    def fit(self, force_max: float, coarser: float = 1.0) -> float:
        """Chooses the grid to which terms are rounded. Returns the force up to which it is exact.

        That is `force_max` or more, if a grid that fine exists, times `coarser`.
        """
        own = self._potential
        largest = pairwise.exact_up_to(force_max, own._force) * coarser
        own._rounders = pairwise.rounder(largest), pairwise.rounder(largest * own._length)
        return largest

    def evaluate(self, domain: "Domain", scene: Scene, vote: int) -> tuple[Reals, int]:
        """The totals of this worker's rows, whose points are in place, and the highest vote."""
        rows = slice(domain.first, domain.end)
        if first := self.densities(domain.points):
            densities, vote = domain.add_up(first, DENSITIES, vote, last=False)
            counting = np.arange(len(densities), dtype=np.int32)
            self.embed(domain.points[rows], densities, counting, domain.sloped[rows])
        forces = self.forces(domain.points, domain.sloped)
        totals, vote = domain.add_up(forces, TALLIES if scene.tally else FORCES, vote)
        if scene.tally:
            self.complete(totals)
        return totals, vote

    def densities(self, points: Reals) -> Sweep | None:
        return None

    def embed(self, points: Reals, densities: Reals, rows: Indices, sloped: Reals) -> None:
        """Between the rounds, for one worker's points. `rows` counts them."""

    def forces(self, points: Reals, sloped: Reals) -> Sweep:
        return _sweep_lennard_jones.load(), (
            points,
            self._potential._terms,
            *self._potential._rounders,
        )

    def complete(self, tallies: Reals) -> None:
        """Adds the energies that belong to no pair."""


class _Embedding(Rounds):
    def load(self) -> None:
        for kernel in (_sweep_densities, eam._embed, _sweep_embedded):
            kernel.load()

    def densities(self, points: Reals) -> Sweep | None:
        own = self._potential
        return _sweep_densities.load(), (points, own._pairs, *own._grid, own._density_rounder)

    def embed(self, points: Reals, densities: Reals, rows: Indices, sloped: Reals) -> None:
        cubics, tables = self._potential._embedding, self._potential._tables
        sloped[:], self._energies = eam._embed(
            points, densities, rows, cubics, tables.drho, tables.rho_max
        )

    def forces(self, points: Reals, sloped: Reals) -> Sweep:
        own = self._potential
        return _sweep_embedded.load(), (points, sloped, own._pairs, *own._grid, *own._rounders)

    def complete(self, tallies: Reals) -> None:
        rounder = self._potential._rounders[1]
        tallies[:, ENERGY] += self._energies + rounder - rounder


def rounds_of(potential: Potential) -> Rounds | None:
    kind = {lennard_jones.LennardJones: Rounds, eam.EmbeddedAtom: _Embedding}.get(type(potential))
    return kind(potential) if kind else None


_lennard_jones = also_compiled(lennard_jones._forces._function)
_densities, _embedded = (
    also_compiled(eam._densities._function),
    also_compiled(eam._forces._function),
)


@Kernel
def _sweep_lennard_jones(
    job: RoundIn, vote: int, points: In2, terms: In3, force: float, energy: float
) -> int:
    sweep.begin(job, vote)
    while sweep.take_chunk(job):
        firsts, others = _pairs(job.lists.firsts, job.lists.others, job.progress)
        _lennard_jones(points, firsts, others, terms, force, energy, job.out)
    return sweep.end(job)


@Kernel
def _sweep_densities(
    job: RoundIn, vote: int, points: In2, cubics: In4, per_dr: float, limit: float, rounder: float
) -> int:
    sweep.begin(job, vote)
    while sweep.take_chunk(job):
        firsts, others = _pairs(job.lists.firsts, job.lists.others, job.progress)
        _densities(points, firsts, others, cubics, per_dr, limit, rounder, job.out)
    return sweep.end(job)


@Kernel
def _sweep_embedded(
    job: RoundIn, vote: int,
    points: In2, sloped: In2, cubics: In4, per_dr: float, limit: float, force: float, energy: float,
) -> int:  # fmt: skip
    sweep.begin(job, vote)
    while sweep.take_chunk(job):
        firsts, others = _pairs(job.lists.firsts, job.lists.others, job.progress)
        _embedded(points, sloped, firsts, others, cubics, per_dr, limit, force, energy, job.out)
    return sweep.end(job)


@also_compiled  # An `inlined` function counts no references, so it must return no array.
def _pairs(firsts: Indices, others: Indices, progress: Any) -> tuple[Indices, Indices]:
    owner, first, end = progress[CHUNK], progress[CHUNK + 1], progress[CHUNK + 2]
    return firsts[owner, first:end], others[owner, first * WIDTH : end * WIDTH]
