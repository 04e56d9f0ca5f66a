"""A potential as the *rounds* of a timestep. In each, some of its terms sweep over all chunks."""

from collections.abc import Callable
from typing import TYPE_CHECKING, Any, NamedTuple

from lockstep.apps.atoms.snapshot import System
from lockstep.apps.kernels import terms
from lockstep.apps.kernels.kernel import Kernel, Reals
from lockstep.apps.kernels.terms import Term, Terms
from lockstep.apps.md.forces import Chunks, Potential, cells
from lockstep.apps.md.forces.neighbours import WIDTH
from lockstep.apps.md.timestep import cell_lists, pair_lists, sweep
from lockstep.apps.md.timestep.layout import ID
from lockstep.apps.md.timestep.sweep import CHUNK, RoundIn

if TYPE_CHECKING:
    from lockstep.apps.md.timestep.domain import Domain

Sweep = tuple[Callable[..., int], tuple[Any, ...]]
"""A kernel, and what it gets after a `sweep.Round` and a vote."""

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
        self._terms: dict[Any, Terms] = {}

    def load(self) -> None:
        self._potential.load()
        _sweep.load()
        if not self.cells:
            _LISTERS[self._potential.chunks].load()

    def make_lists(self, atoms: Reals, *given: Any) -> None:
        """From all the domain's atoms, and the further fields of a `Listing`."""
        self.atoms, self._has_ids, listing = (
            atoms,
            not self.looks_around,
            pair_lists.Listing(atoms, *given),
        )
        if self.cells:
            self._frame = cell_lists.build(listing, self.cells)
        else:
            own = self._potential
            _LISTERS[own.chunks](listing, own.chunk_atoms, own.is_halved)

    def evaluate(self, domain: "Domain", scene: Scene, vote: int) -> tuple[Reals, int]:
        """The totals of this worker's rows, whose points are in place, and the highest vote."""
        if domain is not getattr(self, "_domain", None):
            self._terms.clear()
        self._domain, self._scene, self._vote, self.tally = domain, scene, vote, scene.tally
        self.points, self.rows = domain.points, slice(domain.first, domain.end)
        if not self._has_ids:
            self.ids, self._has_ids = domain.shared("ids", 1), True
            self.ids[self.rows, 0] = self.atoms[self.rows, ID]
        totals = self._potential.evaluate(self)
        return totals, self._vote

    @property
    def grid(self) -> cells.Grid:
        box, origin = self._scene.box, self._scene.origin
        return cells.Grid(self._frame, self._potential.cutoff, box[0] - origin, box)

    def shared(self, name: str, width: int) -> Reals:
        return self._domain.shared(name, width)

    def add_up(self, width: int, make: Callable[..., list[Term]], *given: Any) -> Reals:
        if not (bound := self._terms.get(key := (width, make, given, self._potential.rounders))):
            bound = self._terms[key] = Terms(make(self, *given))
        work, is_last = (_sweep.load(), (bound.table,)), make == self._potential.terms
        try:
            totals, self._vote = self._domain.add_up(work, width, self._vote, is_last)
        except _TermFailed:
            raise bound.failure() from None
        return totals


class _TermFailed(Exception):
    pass


@Kernel
def _sweep(job: RoundIn, vote: int, table: terms.Table) -> int:
    sweep.begin(job, vote)
    firsts, others, progress, out = job.lists.firsts, job.lists.others, job.progress, job.out
    while sweep.take_chunk(job):
        owner, first, end = progress[CHUNK], progress[CHUNK + 1], progress[CHUNK + 2]
        listed = others[owner, first * WIDTH : end * WIDTH]
        if not terms.add(table, firsts[owner, first:end], listed, out):
            raise _TermFailed
    return sweep.end(job)


KERNELS = (_sweep, pair_lists.list_neighbours)
"""The slowest to compile, for a pair style."""
