"""A potential as the *rounds* of a timestep. In each, some of its terms sweep over all chunks."""

import functools
import time
from collections.abc import Callable
from typing import TYPE_CHECKING, Any, NamedTuple

import numpy as np

from lockstep.apps.atoms.snapshot import System
from lockstep.apps.kernels.kernel import Reals
from lockstep.apps.kernels.terms import Term, Terms, load_calls, of_function, of_kernel
from lockstep.apps.md.forces import Chunks, Potential, cells
from lockstep.apps.md.timestep import cell_lists, pair_lists, shells, sweep
from lockstep.apps.md.timestep.crew import ROUND
from lockstep.apps.md.timestep.layout import ID
from lockstep.apps.md.timestep.tile import HAS_FAILED, MUST_CAST, SINCE, VOTE

if TYPE_CHECKING:
    from lockstep.apps.md.timestep.domain import Domain

_NOTHING = np.empty((0, 0))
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
        load_calls(sweep.sweep)
        if not self.cells:
            load_calls(_LISTERS[self._potential.chunks], shells.offer, shells.adopt)

    def lister(self, domain: "Domain", listing: pair_lists.Listing) -> Term:
        """The domain's renewals call it, and fill in the `ids` unless those are empty."""
        if domain is not getattr(self, "_domain", None):
            self._bound.clear()
        self._domain, self.points, own = domain, domain.points, self._potential
        self.ids = domain.shared("ids", 1) if self.looks_around else _NOTHING
        if not self.cells:
            return of_kernel(_LISTERS[own.chunks], listing, own.chunk_atoms, own.is_halved)
        self.atoms = domain.shared("in the frame", ID + 1)
        self._frame = cell_lists.frame_of(listing.bins, self.cells)
        return of_function(functools.partial(cell_lists.build, listing, self.cells))

    def evaluate(self, domain: "Domain", scene: Scene, vote: int) -> tuple[Reals, int]:
        """The totals of this worker's rows, whose points are in place, and the highest vote."""
        self._scene, self.tally, state = scene, scene.tally, domain.tile.state
        state[VOTE], state[MUST_CAST], domain.tile.periods[0] = vote, True, scene.lengths
        self._changed = self.points, _NOTHING
        if self.cells:
            self.atoms[self.rows], self._changed = (
                domain.atoms[:, : ID + 1],
                (self.points, self.atoms),
            )
        return self._potential.evaluate(self), state.item(VOTE)

    def compiled(self) -> list[list[Term]]:
        """Calls that do what the last `evaluate` did, which was no tally. There may be none.

        They come for each timestep of a *span*, from its last on. Only that one has exchanges.
        """
        passes, domain = self._potential.passes(self), self._domain
        self._passes.clear()
        for each in passes:
            bound = Terms(each.terms)
            self._passes.append(
                (bound, self._round(bound, each.points, _NOTHING, each is passes[-1]))
            )
        if not passes:
            return []
        whole, last, alone = (domain.depth + 1) // len(passes), [], []
        for each, (_, job) in zip(passes, self._passes, strict=True):
            then = (
                [each.then(domain.tile.rows, domain.boxes(each.width).totals)] if each.then else []
            )
            alone += [domain.call_for(each.width, job, is_alone=True), *then]
            if each is passes[-1] and whole > 1:
                last += [*domain.calls_to_catch_up(job), *then]
            else:
                last += [
                    domain.call_for(each.width, job, whole > 0 and each is not passes[-1]),
                    *then,
                ]
        return [last, *[alone] * (whole - 1)]

    @property
    def count(self) -> int:
        """In each of those timesteps."""
        return len(self._passes)

    def name_passes(self) -> None:
        """Before those calls, so that tiles in the same one can help each other."""
        for at, (_, job) in enumerate(self._passes):
            job.notes[sweep.NAME] = -self._domain.tile.standing[ROUND] - at

    def check_passes(self) -> None:
        if self._domain.tile.state[HAS_FAILED]:
            raise next(bound for bound, _ in self._passes if bound.has_failed).failure()

    @property
    def rows(self) -> slice:
        return self._domain.rows

    @property
    def grid(self) -> cells.Grid:
        box, origin = self._scene.box, self._scene.origin
        return cells.Grid(self._frame, self._potential.cutoff, box[0] - origin, box)

    def shared(self, name: str, width: int, are_points: bool = False) -> Reals:
        array, (points, more) = self._domain.shared(name, width), self._changed
        self._changed = (array, more) if are_points else (points, array)
        return array

    def add_up(self, width: int, make: Callable[..., list[Term]], *given: Any) -> Reals:
        domain, tile, changed = self._domain, self._domain.tile, self._changed
        if (key := (width, make, given, self._potential.rounders)) not in self._bound:
            bound = Terms(make(self, *given))
            job = self._round(bound, *changed, make == self._potential.terms)
            self._bound[key] = bound, job, Terms([domain.call_for(width, job)])
        (bound, job, calls), self._changed = self._bound[key], (_NOTHING, _NOTHING)
        job.notes[sweep.NAME], domain.width = tile.standing[ROUND], width
        tile.clocks[SINCE] = time.monotonic_ns()
        calls.call()
        if tile.state[HAS_FAILED]:
            raise bound.failure()
        return domain.own_totals()

    def _round(self, bound: Terms, points: Reals, more: Reals, is_last: bool) -> sweep.Round:
        notes = [0, is_last, 3 * bool(self.cells and more is self.atoms), not self.cells]
        return sweep.Round(bound.table, points, more, np.array(notes, np.int64))


KERNELS = (sweep.sweep, pair_lists.list_neighbours)
"""The slowest to compile, for a pair style."""
