"""A potential as the *rounds* of a timestep. In each, some of its terms sweep over all chunks."""

import time
from collections.abc import Callable
from typing import TYPE_CHECKING, Any, NamedTuple

import numpy as np

from lockstep.apps.atoms.snapshot import System
from lockstep.apps.kernels.kernel import Reals
from lockstep.apps.kernels.terms import Term, Terms
from lockstep.apps.md.forces import Chunks, Potential, cells
from lockstep.apps.md.timestep import cell_lists, pair_lists, sweep
from lockstep.apps.md.timestep.crew import ROUND
from lockstep.apps.md.timestep.layout import ID
from lockstep.apps.md.timestep.post import broken_link
from lockstep.apps.md.timestep.tile import HAS_FAILED, MUST_CAST, SINCE, VOTE

if TYPE_CHECKING:
    from lockstep.apps.md.timestep.domain import Domain

_LISTERS = {Chunks.PAIRS: pair_lists.list_pairs, Chunks.NEIGHBOURS: pair_lists.list_neighbours}


class Scene(NamedTuple):
    """What an evaluation needs besides the domain's points."""

    box: Reals
    """The low and the high corner, as users know them."""
    origin: Reals
    lengths: Reals
    """The same box among the points. Images lie exactly these lengths apart."""
    tally: bool


class Rounds:
    """While it evaluates, it is the potential's `Region`."""

    def __init__(self, potential: Potential, system: System) -> None:
        self._potential, self.fit = potential, potential.fit
        self.looks_around = potential.chunks is not Chunks.PAIRS
        """Whether a domain must hold the lists' reach below its box too."""
        self.cells = (
            cell_lists.shape(potential, system) if potential.chunks is Chunks.CELLS else None
        )
        """If the box may be cut only between cells: their number along each axis."""
        self._bound: dict[Any, tuple[Terms, sweep.Round, Terms]] = {}
        self._passes: list[tuple[Terms, sweep.Round]] = []

    def load(self) -> None:
        self._potential.load()
        sweep.sweep.load()
        if not self.cells:
            _LISTERS[self._potential.chunks].load()

    def make_lists(self, tiles: int, atoms: Reals, *given: Any) -> None:
        """For one of so many `tiles`, from all the domain's atoms, and the further fields of a `Listing`."""
        self.atoms, self._has_ids, listing = (
            atoms,
            not self.looks_around,
            pair_lists.Listing(atoms, *given),
        )
        if self.cells:
            self._frame = cell_lists.build(listing, self.cells, tiles)
        else:
            own = self._potential
            _LISTERS[own.chunks](listing, own.chunk_atoms, own.is_halved)

    def evaluate(self, domain: "Domain", scene: Scene, vote: int) -> tuple[Reals, int]:
        """The totals of this worker's rows, whose points are in place, and the highest vote."""
        if domain is not getattr(self, "_domain", None):
            self._bound.clear()
        self._domain, self._scene, self.tally = domain, scene, scene.tally
        state = domain.tile.state
        state[VOTE], state[MUST_CAST] = vote, True
        self.points, self.rows = domain.points, slice(domain.first, domain.end)
        if not self._has_ids:
            self.ids, self._has_ids = domain.shared("ids", 1), True
            self.ids[self.rows, 0] = self.atoms[self.rows, ID]
        return self._potential.evaluate(self), state.item(VOTE)

    def compiled(self) -> list[Term]:
        """Calls that do what the last `evaluate` did, which was no tally. There may be none."""
        passes, domain, calls = self._potential.passes(self), self._domain, []
        self._passes.clear()
        for each in passes:
            bound = Terms(each.terms)
            job = _round(bound, each.points, each is passes[-1])
            self._passes.append((bound, job))
            calls.append(domain.call_for(each.width, job))
            if each.then:
                calls.append(each.then(domain.tile.rows, domain.boxes(each.width).totals))
        return calls

    def name_passes(self) -> None:
        """Before those calls, so that tiles in the same one can help each other."""
        for at, (_, job) in enumerate(self._passes):
            job.name[0] = -self._domain.tile.standing[ROUND] - at

    def check_passes(self) -> None:
        if self._domain.tile.state[HAS_FAILED]:
            raise next(bound for bound, _ in self._passes if bound.has_failed).failure()

    @property
    def grid(self) -> cells.Grid:
        box, origin = self._scene.box, self._scene.origin
        return cells.Grid(self._frame, self._potential.cutoff, box[0] - origin, box)

    def shared(self, name: str, width: int) -> Reals:
        return self._domain.shared(name, width)

    def add_up(self, width: int, make: Callable[..., list[Term]], *given: Any) -> Reals:
        domain, tile = self._domain, self._domain.tile
        if (key := (width, make, given, self._potential.rounders)) not in self._bound:
            bound = Terms(make(self, *given))
            job = _round(bound, self.points, make == self._potential.terms)
            self._bound[key] = bound, job, Terms([domain.call_for(width, job)])
        bound, job, calls = self._bound[key]
        job.name[0], tile.clocks[SINCE], domain.width = tile.standing[ROUND], time.monotonic_ns(), width
        if not calls.call():
            raise broken_link()
        if tile.state[HAS_FAILED]:
            raise bound.failure()
        return domain.own_totals()


def _round(bound: Terms, points: Reals, is_last: bool) -> sweep.Round:
    return sweep.Round(bound.table, points, np.zeros(1, np.int64), np.array([int(is_last)]))


KERNELS = (sweep.sweep, pair_lists.list_neighbours)
"""The slowest to compile, for a pair style."""
