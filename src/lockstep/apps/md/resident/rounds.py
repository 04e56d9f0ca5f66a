"""A potential as the *rounds* of a timestep. In each, its own kernel sweeps over all chunks."""

from collections.abc import Callable
from typing import Any, NamedTuple, Protocol

import numpy as np

from lockstep.apps.atoms.snapshot import System
from lockstep.apps.kernels.kernel import In2, In3, In4, Indices, Kernel, Reals, also_compiled
from lockstep.apps.md.forces import Potential, eam, lennard_jones
from lockstep.apps.md.forces.columns import WIDTH
from lockstep.apps.md.resident import pair_lists, sweep
from lockstep.apps.md.resident.sweep import CHUNK, RoundIn
from lockstep.apps.md.timestep.layout import ENERGY, FORCE, FULL_TALLY, TALLY


class Form(NamedTuple):
    """Of a round's results."""

    width: int
    """As the kernels write them."""
    used: int


DENSITIES, FORCES, TALLIES = Form(1, 1), Form(4, FORCE), Form(8, TALLY)
STRESSES = Form(16, FULL_TALLY)

Sweep = tuple[Callable[..., int], tuple[Any, ...]]
"""A kernel, and what it gets after a `sweep.Round` and a vote."""


class Held(Protocol):
    """What rounds need of a `Domain`."""

    points: Reals
    sloped: Reals
    first: int
    end: int

    def all_atoms(self) -> Reals: ...

    def add_up(self, terms: Sweep, form: Form, vote: int) -> tuple[Reals, int]: ...


class Rounds:
    """For a potential that needs only one."""

    looks_around = False
    """Whether a domain must hold the lists' reach below its box too."""
    cells: tuple[int, ...] | None = None
    """If the box may be cut only between cells: their number along each axis."""
    frame: tuple[Reals, Reals]
    """What turns a point into a real position by addition, and the real box's two corners."""
    dense: Any = False
    """After a tally, for each of the worker's rows: whether its density is beyond an EAM table."""

    def __init__(self, potential: Any) -> None:
        self._potential = potential

    def load(self) -> None:
        _sweep_lennard_jones.load()

    def make_lists(self, atoms: Reals, *given: Any) -> None:
        """From all the domain's atoms, and what `pair_lists.build` takes."""
        pair_lists.build(*given)

    def evaluate(self, domain: Held, vote: int, tally: bool) -> tuple[Reals, int]:
        """The totals of the worker's rows, and the highest of all workers' votes."""
        own = self._potential
        terms = _sweep_lennard_jones.load(), (domain.points, own._terms, *own._rounders)
        return domain.add_up(terms, self._form(tally), vote)

    def _form(self, tally: bool) -> Form:
        return FORCES if not tally else STRESSES if self._potential.tally_width > TALLY else TALLIES


class _Embedding(Rounds):
    def load(self) -> None:
        for kernel in (_sweep_densities, eam._embed, _sweep_embedded):
            kernel.load()

    def evaluate(self, domain: Held, vote: int, tally: bool) -> tuple[Reals, int]:
        own, points, rows = self._potential, domain.points, slice(domain.first, domain.end)
        pairs, tables = (own._pairs, *own._grid), own._tables
        terms: Sweep = _sweep_densities.load(), (points, *pairs, own._density_rounder)
        densities, vote = domain.add_up(terms, DENSITIES, vote)
        counting = np.arange(len(densities), dtype=np.int32)
        domain.sloped[rows], energies = eam._embed(
            points[rows], densities, counting, own._embedding, tables.drho, tables.rho_max
        )
        terms = _sweep_embedded.load(), (points, domain.sloped, *pairs, *own._rounders)
        totals, vote = domain.add_up(terms, self._form(tally), vote)
        if tally:
            totals[:, ENERGY] += energies + own._rounders[1] - own._rounders[1]
            self.dense = densities[:, 0] > tables.rho_max
        return totals, vote


def rounds_of(potential: Potential, system: System) -> Rounds | None:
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
