"""One worker's hold on a domain: its shared arrays, their renewal, and a round over its pairs.

Every holder of an atom moves it, so positions never travel. In a round, two domains swap their
totals for the atoms that both hold. That message is cut into *stripes*, each for one worker's link.
"""

import functools
import math
import time
from collections.abc import Callable
from typing import Any

import numpy as np

from lockstep.apps.atoms.snapshot import System
from lockstep.apps.kernels import terms
from lockstep.apps.kernels.kernel import Indices, Reals
from lockstep.apps.md.forces import FORCES
from lockstep.apps.md.forces.neighbours import FAR, WIDTH
from lockstep.apps.md.integrate.course import CLOCK, Course
from lockstep.apps.md.timestep import sorting, sweep, tile, ulimits
from lockstep.apps.md.timestep.chunks import BLOCK, QUEUE, Lists
from lockstep.apps.md.timestep.crew import MEETING, Crew
from lockstep.apps.md.timestep.division import SHAPE, Layout
from lockstep.apps.md.timestep.layout import ATOM, POINT
from lockstep.apps.md.timestep.mail import Mail
from lockstep.apps.md.timestep.post import Post
from lockstep.apps.md.timestep.rounds import Rounds
from lockstep.apps.md.timestep.tiling import Tiling

_ROWS_MIN, _ROWS_MAX = 1 << 20, 1 << 25
_MANY_COPIES, _ROUTES_MAX = 500, 1 << 30  # In a tiny box, each image has a route to every other.
_STRIPE_ROWS = 512  # Their forces fill one TLS record.
_SPANS_MAX = 1 << 24
_SIDE, _HELD, _WITH_ARRIVALS = range(3)  # The census. Its last entry is there for each side.


def _copies_max(system: System, looks_around: bool) -> int:
    margins = 2 * system.cutoff * (1 + looks_around)
    return math.prod(math.ceil(1 + margins / length) for length in system.periods)


def _rows_for(system: System, looks_around: bool, domains: int, seats: int) -> int:
    """An atom can have many copies in every domain, each of which shares its totals with all."""
    copies = _copies_max(system, looks_around)
    rows = min(max(copies**2 * domains * system.atoms, _ROWS_MIN), _ROWS_MAX)
    # An odd number of blocks keeps the workers' arrays out of each other's cache sets.
    return (min(rows // BLOCK + 1000, ulimits.rows_allowed(seats) // BLOCK - 1) | 1) * BLOCK


class Domain:
    def __init__(self, crew: Crew, post: Post, system: System, rounds: Rounds) -> None:
        self.number, self._crew, self._post, self._potential = post.here, crew, post, rounds
        seats = crew.seats
        rows = _rows_for(system, rounds.looks_around, len(post.seated), seats)
        self._sides = crew.array("atoms", (2, rows, ATOM))
        self._census = crew.array("census", (_WITH_ARRIVALS + 2,), np.int64)
        self.shared: Callable[[str, int], Reals] = functools.cache(
            lambda name, width: crew.array(name, (rows, width))
        )
        """A row for each point."""
        self.points = self.shared("points", POINT)
        self.points[-WIDTH:, :3] = FAR
        self._table = crew.array("table", (3, rows))
        self.mail = Mail(crew, post, rows)
        routes, copies = rows, _copies_max(system, rounds.looks_around)
        if len(post.seated) == 1 and copies > _MANY_COPIES:  # Only routes to others need rows.
            routes = max(rows, min(copies**2 * system.atoms, _ROUTES_MAX))
        self._keys = crew.array("keys", (rows,), np.int32)
        self._routes = crew.array("routes", (routes,), np.int32)
        self._starts = crew.array("starts", (32 * rows,), np.int32)
        self._columns = crew.array("columns", (seats, len(self._starts)), np.int32)
        self._shared, self._overlaps = crew.array("overlaps", (2, seats, routes), np.int32)
        self._marks = crew.array("marks", (rows // BLOCK,), np.int64)
        lists = Lists(
            crew.array("queues", (seats, QUEUE), np.int64),
            crew.array("chunks", (seats, 2, rows // BLOCK, 4), np.int32),
            crew.array("firsts", (seats, 8 * rows), np.int32),
            crew.array("others", (seats, 8 * rows * WIDTH), np.int32),
            crew.array("blocks", (seats, rows), np.int32),
        )
        self.tile = tile.Tile(
            lists,
            crew.arrivals,
            crew.array("flags", (seats, tile.FLAGS), np.int64),
            self._routes,
            crew.array("touched", (seats, rows // BLOCK + 1), np.int32),
            crew.array("carried", (seats, 2 * len(post.seated)), np.int32),
            crew.standing,
            np.zeros(3, np.int32),
            np.zeros(tile.STATE, np.int64),
            np.zeros(tile.CLOCKS, np.int64),
            np.zeros(rows // BLOCK, np.int64),
            np.zeros((2, rows // BLOCK + 1), np.int32),
            np.zeros((min(routes, _SPANS_MAX), 3), np.int32),
            np.zeros((len(post.seated), tile.STRIPE), np.int64),
            post.votes,
        )
        self.tile.state[tile.CHUNK_NS] = 10**9  # Until it is known, any chunk is worth help.
        self.tiling = Tiling(crew, self.tile, not rounds.cells)
        self.boxes: Callable[[int], sweep.Boxes] = functools.cache(self._boxes)
        """For the rounds of a width."""
        self.width = 0
        """That of the last round."""
        self.first = self.end = 0
        self.atoms: Reals = self._sides[0, :0]
        """The rows of this worker's tile, which are those from `first` to `end`."""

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
        side = 1 - int(self._census[_SIDE])
        counts = self._crew.gather(len(atoms))
        if sum(counts) + 2 * BLOCK > len(self.points):
            raise MemoryError(f"a node cannot hold {sum(counts):,} atoms: use more nodes")
        self._sides[side, sum(counts[: self._crew.worker]) :][: len(atoms)] = atoms
        self._turn_to(side, sum(counts))

    def all_atoms(self) -> Reals:
        side, count = self._census[:_WITH_ARRIVALS].tolist()
        return np.asarray(self._sides[side, :count])

    @ulimits.blamed()
    def renew(self, old: Layout | None, new: Layout, lead: Reals) -> None:
        """Hands on the atoms that have crossed a border, sorts all, and lists their pairs."""
        crew, (side, count) = self._crew, self._census[:_WITH_ARRIVALS].tolist()
        worker, size, partners = crew.worker, crew.size, len(new.partners)
        before, atoms = self._sides[side], self._sides[1 - side]
        self.tiling.post()
        keys, mark = self._swap_atoms(side, count, old, new, lead), int(crew.standing[MEETING])
        shared, overlaps = self._shared[worker], self._overlaps[worker]
        order, first, count = sorting.order_columns(
            before, keys, self._columns[:size], worker, new.bins, self._starts
        )
        sorting.arrange(before, lead, order, first, atoms, self.points, self._table)
        sorting.find_shared(self._table, first, first + len(order), new.overlaps, shared, overlaps)
        sorting.mark_border(shared, overlaps, new.places, partners, self._marks, mark)
        self._turn_to(1 - side, count)

        spans, heads = sorting.join_shared(
            shared, self._overlaps[:size], worker, new.places, partners, self._routes
        )
        self._lay_stripes(new.partners, heads := heads.tolist())
        self._sorted = 1 - side, count, new, mark, spans, heads[-1]
        self._make_tiles()

    def even_out(self) -> bool:
        """Cuts the tiles again if that pays, which leaves no totals. Returns whether it has."""
        self.tiling.post()
        self._crew.meet()
        if is_uneven := self.tiling.is_uneven():
            self._make_tiles()
        else:
            self._crew.meet()
        return is_uneven

    def course(self) -> Course:
        arrays = self._sides, self.boxes(FORCES).totals, self.points
        return Course(self.tile.rows, *arrays, np.zeros(CLOCK, np.int64), np.zeros(1))

    def call_for(self, width: int, job: sweep.Round) -> terms.Term:
        return terms.call_of(sweep.sweep, self.tile, self.boxes(width), job)

    def own_totals(self) -> Reals:
        """Of the last round."""
        return self.boxes(self.width).totals[self.first : self.end]

    def share_again(self) -> Reals:
        """Among other workers. Returns the last round's totals of this one's new rows."""
        atoms, self.width = self.all_atoms(), self._crew.tell(self.width)
        self.first, self.end = self._crew.share(len(atoms), BLOCK)
        self.atoms = atoms[self.first : self.end]
        return self.own_totals()

    def part(self) -> tuple[Reals, Indices]:
        """What this tile's chunks have added in the last round, and in which blocks."""
        worker, count = self._crew.worker, self.tile.state[tile.BLOCKS]
        return self.boxes(self.width).parts[worker], self.tile.touched[worker, :count]

    def _make_tiles(self) -> None:
        side, count, layout, mark, spans, mirrored = self._sorted
        atoms, crew, began = self._sides[side], self._crew, time.perf_counter_ns()
        self.first, self.end = own = self.tiling.cut(count)
        self.atoms, self.tile.rows[:] = atoms[self.first : self.end], (*own, side)
        near = (atoms[:count], self._table, self._starts, layout.bins, layout.reach, *own)
        self._potential.make_lists(
            crew.size, *near, len(atoms) - WIDTH, self._marks, mark, self.tile.lists, crew.worker
        )
        self.tiling.listing_ns = time.perf_counter_ns() - began
        if len(spans) >= len(self.tile.spans):
            raise MemoryError("a domain shares too many atoms")
        tile.find_peers(self.tile, count, spans, mirrored)

    def _swap_atoms(
        self, side: int, count: int, old: Layout | None, new: Layout, lead: Reals
    ) -> Any:
        """Appends those that arrive. Returns the bins of all, as from `sorting.find_bins`."""
        atoms, total = self._sides[side], self._census[_WITH_ARRIVALS + side :]
        first, end = (self.first, self.end) if old else self._crew.share(count, BLOCK)
        columns = self._columns[self._crew.worker]
        deep, across, high = map(int, new.bins[SHAPE])
        if deep * across * high >= len(self._starts):
            raise MemoryError("a node cannot hold so large a part of the box")
        columns[: deep * across] = 0
        sorting.find_bins(atoms[first:end], lead, new.held, new.bins, self._keys[first:], columns)
        for arrived in self.mail.swap(atoms[first:end], lead, old, new):
            first = sorting.take_in(arrived, atoms, total)
            sorting.find_bins(arrived, lead, new.held, new.bins, self._keys[first:], columns)
        self._crew.meet()
        return self._keys[: total[0]]

    def _turn_to(self, side: int, count: int) -> None:
        if not self._crew.worker:
            self._census[[_SIDE, _HELD, _WITH_ARRIVALS + side]] = side, count, count
        self._crew.meet()

    def _lay_stripes(self, partners: list[int], heads: list[int]) -> None:
        firsts = dict(zip(partners, heads, strict=False))
        sizes = {to: end - firsts[to] for to, end in zip(partners, heads[1:], strict=True)}
        lanes = self._post.open_lanes(sizes, _STRIPE_ROWS)
        for at, (to, (lane, count)) in enumerate(lanes.items()):
            ends = (firsts[to] + sizes[to] * each // count for each in (lane, lane + 1))
            self.tile.stripes[at, : tile.SENT] = *self._post.links[to].addresses, *ends
        self.tile.state[tile.STRIPES] = len(lanes)

    def _boxes(self, width: int) -> sweep.Boxes:
        crew, rows = self._crew, len(self.points)
        return sweep.Boxes(
            crew.array(f"parts {width}", (crew.seats, rows, width)),
            self.shared(f"spare {width} {self._post.seat}", width),
            *(self.shared(f"{name} {width}", width) for name in ("outbox", "inbox", "totals")),
        )
