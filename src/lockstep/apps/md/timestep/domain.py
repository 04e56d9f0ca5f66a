"""One worker's hold on a domain: its shared arrays, and the renewal of its tiles.

Every domain that holds an atom moves it, so positions need not travel between nodes. In a round,
two domains swap their totals for the atoms that both hold.
"""

import functools
import math
import time
from collections.abc import Callable
from typing import Any

import numpy as np

from lockstep.apps.atoms.snapshot import System
from lockstep.apps.atoms.units import UNITS
from lockstep.apps.kernels import terms
from lockstep.apps.kernels.kernel import Reals
from lockstep.apps.md.forces import FORCES
from lockstep.apps.md.forces.neighbours import FAR, WIDTH
from lockstep.apps.md.integrate.course import CLOCK, Course
from lockstep.apps.md.timestep import (
    anchors,
    pages,
    renewal,
    shells,
    shifts,
    sorting,
    sweep,
    tile,
    ulimits,
)
from lockstep.apps.md.timestep.chunks import BLOCK, LISTED, QUEUE, Lists
from lockstep.apps.md.timestep.crew import LINE, Crew
from lockstep.apps.md.timestep.depths import Depths
from lockstep.apps.md.timestep.division import Layout
from lockstep.apps.md.timestep.layout import ATOM, POINT
from lockstep.apps.md.timestep.mail import Mail
from lockstep.apps.md.timestep.matching import BOUNDS
from lockstep.apps.md.timestep.pair_lists import Listing
from lockstep.apps.md.timestep.post import Post
from lockstep.apps.md.timestep.rounds import Rounds
from lockstep.apps.md.timestep.sorting import SIDE, WITH_ARRIVALS
from lockstep.apps.md.timestep.tiling import Tiling

_ROWS_MIN, _ROWS_MAX = 1 << 20, 1 << 25
_VIEWS_PER_COPY = 64  # Lists reach farther than the cutoff, and a box may shrink.


def _copies_max(system: System, looks_around: bool) -> int:
    margins = 2 * system.cutoff * (1 + looks_around)
    return math.prod(math.ceil(1 + margins / length) for length in system.periods)


def _rows_for(system: System, looks_around: bool, domains: int, seats: int) -> int:
    """An atom can have many ghosts in every tile, and be in a message to every domain."""
    copies = _copies_max(system, looks_around)
    rows = min(
        max(max(_VIEWS_PER_COPY * copies * seats, domains) * system.atoms, _ROWS_MIN), _ROWS_MAX
    )
    # An odd number of blocks keeps the workers' arrays out of each other's cache sets.
    return (min(rows // BLOCK + 1000, ulimits.rows_allowed(seats) // BLOCK - 1) | 1) * BLOCK


def _lists(crew: Crew, name: str, rows: int, entries_per_row: int) -> Lists:
    seats, entries = crew.seats, entries_per_row * rows
    return Lists(
        crew.array(f"{name} queues", (seats, QUEUE), np.int64),
        crew.array(f"{name} chunks", (seats, 2, rows // BLOCK, 2), np.int32),
        crew.array(f"{name} firsts", (seats, entries), np.int32),
        crew.array(f"{name} others", (seats, entries * WIDTH), np.int32),
    )


class Domain:
    def __init__(self, crew: Crew, post: Post, system: System, rounds: Rounds) -> None:
        self.number, self._crew, self._post, self._potential = post.here, crew, post, rounds
        seats = crew.seats
        rows = _rows_for(system, rounds.looks_around, len(post.seated), seats)
        self._joins_pages = huge = 8 * POINT * system.atoms > pages.HUGE * len(post.seated)
        self._sides = crew.array("atoms", (2, rows, ATOM), may_be_huge=huge)
        self._census = crew.array("census", (WITH_ARRIVALS + 2,), np.int64)
        self.shared: Callable[[str, int], Reals] = functools.cache(
            lambda name, width: crew.array(name, (rows, width), may_be_huge=huge)
        )
        """A row for each point."""
        self.points = self.shared("points", POINT)
        self.points[-WIDTH:, :3] = FAR
        readers = (seats + 2 * len(post.seated)) // LINE * LINE + LINE
        views = _VIEWS_PER_COPY * _copies_max(system, rounds.looks_around) * readers
        self.tile = tile.Tile(
            _lists(crew, "own", rows, 8),
            crew.arrivals,
            crew.array("flags", (seats, tile.FLAGS), np.int64),
            crew.standing,
            np.zeros(4, np.int32),
            np.zeros(tile.STATE, np.int64),
            np.zeros(tile.CLOCKS, np.int64),
            np.zeros((2, 3)),
            crew.array(f"views {post.seat}", (min(views, rows), tile.VIEW), np.int64),
            crew.array(f"sent {post.seat}", (2 * rows,), np.int32),
            crew.array(f"receipts {post.seat}", (rows, 2), np.int32),
            np.zeros((2, rows // BLOCK + 1), np.int32),
            np.zeros((len(post.seated), tile.STRIPE), np.int64),
            crew.array(f"wires {post.seat}", (2, 4 * rows, 1)),
            post.votes,
        )
        self.tile.state[tile.CHUNK_NS] = 10**9  # Until it is known, any chunk is worth help.
        wide = _lists(crew, "wide", rows, 2)
        self._alone = self.tile._replace(lists=wide, stripes=self.tile.stripes[:0])
        self.depths, self.depth = Depths(rows), 0
        """That of the lists' `Layout`."""
        self.tiling = Tiling(crew, self.tile, rounds.cells, UNITS[system.units].spacing)
        self._boxes: dict[int, sweep.Boxes] = {}
        self.trial, self.owned = np.zeros(anchors.TRIAL), np.zeros(6)
        """The box, as the lists' `Layout` has it."""
        self._room = sorting.Room(
            self._sides,
            self._census,
            self.trial,
            crew.array("leavers", (seats, 2 * rows), np.int32),
            crew.array("dealt", (seats, readers), np.int64),
            crew.array("seen", (seats, readers), np.int64),
            crew.array("carried", (seats, BOUNDS * len(post.seated)), np.int32),
            self.points,
            self.boxes(FORCES).totals,
            self.boxes(1).outbox,
            self.boxes(1).inbox,
        )
        self.mail = Mail(crew, post, self.tile, self._room)
        self.renewal: terms.Terms | None = None
        """The calls that renew the lists, as long as no cut does more than shift."""
        self._mailing: list[terms.Term] = []
        self._tiles = 0
        """Their number, when this worker last had one."""
        self.width = 0
        """That of the last round."""

    @property
    def rows(self) -> slice:
        """Of the tile's atoms, among the points."""
        return slice(*self.tile.rows[:2].tolist())

    @property
    def atoms(self) -> Reals:
        """Those that this worker moves."""
        base, end, first, side = self.tile.rows.tolist()
        return np.asarray(self._sides[side, first : first + end - base])

    def report_for_depth(self) -> list[float]:
        """The lists of all seats count, since the crew may just have changed."""
        lists, entries = self.tile.lists, 0
        for queue, both in zip(lists.queues, lists.chunks, strict=True):
            for count, bounds in zip(queue[LISTED:].tolist(), both, strict=False):
                entries += count and int(bounds[count - 1, 1] - bounds[0, 0])
        return self.depths.report(self._crew, entries)

    @property
    def is_first_of_all(self) -> bool:
        return not (self.number or self._crew.worker)

    def everyone(self, value: Any) -> list[list[Any]]:
        """The value of each worker of each domain."""
        values = self._crew.gather(value)
        return list(self._crew.tell(None if self._crew.worker else self._post.gather(values)))

    @ulimits.blamed()
    def fill(self, atoms: Reals) -> None:
        """With atoms from anywhere in the box. The next renewal sends them to their holders."""
        side = 1 - int(self._census[SIDE])
        counts = self._crew.gather(len(atoms))
        if sum(counts) + 2 * BLOCK > len(self.points):
            raise MemoryError(f"a node cannot hold {sum(counts):,} atoms: use more nodes")
        self._sides[side, sum(counts[: self._crew.worker]) :][: len(atoms)] = atoms
        if not self._crew.worker:
            sorting.note_side(self._census, side, sum(counts))
        self._crew.meet()

    def all_atoms(self) -> Reals:
        side, count = self._census[:WITH_ARRIVALS].tolist()
        return np.asarray(self._sides[side, :count])

    @ulimits.blamed()
    def renew(self, old: Layout | None, new: Layout) -> None:
        """Hands on the atoms that have crossed a border, sorts all, and lists their pairs."""
        own, crew = self.tile, self._crew
        own.clocks[tile.SINCE] = time.monotonic_ns()
        if self.renewal and old is new and not self.tiling.is_uneven:
            self.renewal.call()
            return
        if not old:
            self.take_share(1)
        if not (old and np.array_equal(old.boxes, new.boxes)):
            self.mail.to_anywhere(self.atoms, old, new)
        else:
            terms.Terms(self._mailing if old is new else self.mail.to_neighbours(old, new)).call()
        arrived = self._sides[own.rows[3], slice(*own.state[tile.ARRIVED :][:2])]
        if self.tiling.fit(new, [self.atoms, arrived], bool(old)):
            self._release()
        tiled, self._tiles = self.tiling.tiled(new), crew.size
        far, self.owned[:], self.depth = len(self.points) - WIDTH, new.owned, new.depth
        listers = [
            self._potential.lister(
                self, Listing(bins, float(new.reach), far, each.lists, crew.worker)
            )
            for bins, each in [
                (tiled.bins, own),
                *[(tiled.wide_bins, self._alone)] * bool(new.depth),
            ]
        ]
        given = new, tiled, self._post, listers, self._potential.ids
        calls = renewal.calls_for(own, self._room, *given)
        terms.Terms(calls).call()
        if old is not new:
            self._mailing = self.mail.to_neighbours(new, new)
        report, shift = (terms.call_of(each, own, tiled) for each in (shifts.report, shifts.shift))
        self.renewal = terms.Terms([report, *self._mailing, shift, *calls])
        if self._joins_pages and old:
            self._join_pages()

    def part(self, width: int) -> Reals:
        """What this tile's terms add to."""
        return np.asarray(self.boxes(width).parts[self._crew.worker])

    @property
    def with_ghosts(self) -> slice:
        return slice(self.rows.start, self.tile.state.item(tile.GHOSTS_END))

    def course(self, variables: Reals, virial: Reals, sums: int) -> Course:
        arrays = self._sides, self.boxes(FORCES).totals, self.points, np.zeros(CLOCK, np.int64)
        owned = self._crew.array(f"owned {self._post.seat}", (len(self.points),), np.int32)
        return Course(
            self.tile.rows, *arrays, np.zeros(1), owned, variables, virial, np.zeros(sums)
        )

    def call_for(self, width: int, job: sweep.Round, is_alone: bool = False) -> terms.Term:
        own = self._alone if is_alone else self.tile
        return terms.call_of(sweep.sweep, own, self.boxes(width), job)

    def calls_to_catch_up(self, job: sweep.Round) -> list[terms.Term]:
        """A round of forces that follows timesteps without an exchange."""
        out, into = (self.shared(f"{name} of shells", shells.WIDTH) for name in ("outbox", "inbox"))
        boxes = self.boxes(FORCES)._replace(outbox=out, inbox=into)
        return [
            terms.call_of(shells.offer, self.tile, self._sides, self.owned, out),
            terms.call_of(sweep.sweep, self.tile, boxes, job),
            terms.call_of(shells.adopt, self.tile, self._sides, into),
        ]

    def own_totals(self) -> Reals:
        """Of the last round."""
        return self.boxes(self.width).totals[self.rows]

    def share_again(self) -> Reals:
        """Among other workers. Returns the last round's totals of this one's new rows."""
        self.width, tiles = self._crew.tell((self.width, self._tiles))
        (first, end), seen = self.take_share(2), self._room.seen
        counts, ghosts = seen[:tiles, -1], seen[:tiles, :tiles].sum(axis=0)
        spare = -counts % BLOCK + ghosts + -ghosts % BLOCK
        rows = np.arange(first, end) + (spare.cumsum() - spare).repeat(counts)[first:end]
        return np.asarray(self.boxes(self.width).totals[rows])

    def take_share(self, grain: int) -> tuple[int, int]:
        """Of all atoms, in place of a tile's."""
        side, count = self._census[:WITH_ARRIVALS].tolist()
        first, end = self._crew.share(count, grain)
        self.tile.rows[:] = first, end, first, side
        return first, end

    def boxes(self, width: int) -> sweep.Boxes:
        """For the rounds of that width."""
        if width not in self._boxes:
            shape = self._crew.seats, len(self.points), width
            names = f"spare {self._post.seat}", "outbox", "inbox", "totals"
            self._boxes[width] = sweep.Boxes(
                self._crew.array(f"parts {width}", shape),
                *(self.shared(f"{name} {width}", width) for name in names),
            )
        return self._boxes[width]

    def _join_pages(self) -> None:
        """Of the arrays that every timestep streams through. After a refusal it asks no more."""
        held, crew = len(self.all_atoms()), self._crew
        for each in (*self._sides, self.points, self.boxes(FORCES).totals):
            self._joins_pages &= pages.join(each[:held], crew.worker, crew.size)

    def _release(self) -> None:
        """A tile's rows shift with the cuts, so in time a worker would touch all its pages."""
        for boxes in self._boxes.values():
            for each in (boxes.spare, *boxes.parts[self._crew.worker :: self._crew.size]):
                pages.release(each)
