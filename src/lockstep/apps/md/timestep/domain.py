"""One worker's hold on a domain: its shared arrays, and the renewal of its tiles.

Every domain that holds an atom moves it, so positions never travel between nodes. In a round, two
domains swap their totals for the atoms that both hold. That message is cut into *stripes*, each for
one worker's link.
"""

import functools
import math
from collections.abc import Callable
from typing import Any

import numpy as np

from lockstep.apps.atoms.snapshot import System
from lockstep.apps.atoms.units import UNITS
from lockstep.apps.kernels import terms
from lockstep.apps.kernels.kernel import Indices, Reals
from lockstep.apps.md.forces import FORCES
from lockstep.apps.md.forces.neighbours import FAR, WIDTH
from lockstep.apps.md.integrate.course import CLOCK, Course
from lockstep.apps.md.timestep import sorting, sweep, tile, ulimits
from lockstep.apps.md.timestep.chunks import BLOCK, QUEUE, Lists
from lockstep.apps.md.timestep.crew import LINE, Crew
from lockstep.apps.md.timestep.division import Layout, Tiled
from lockstep.apps.md.timestep.layout import ATOM, POINT
from lockstep.apps.md.timestep.mail import Mail
from lockstep.apps.md.timestep.post import Post
from lockstep.apps.md.timestep.rounds import Rounds
from lockstep.apps.md.timestep.tiling import Tiling

_ROWS_MIN, _ROWS_MAX = 1 << 20, 1 << 25
_STRIPE_ROWS = 512  # Their forces fill one TLS record.
_VIEWS_PER_COPY = 64  # Lists reach farther than the cutoff, and a box may shrink.
_SIDE, _HELD, _WITH_ARRIVALS = range(3)  # The census. Its last entry is there for each side.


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
        self.mail = Mail(crew, post, rows)
        self._leavers = crew.array("leavers", (seats, 2 * rows), np.int32)
        readers = (seats + len(post.seated)) // LINE * LINE + LINE
        self._dealt, self._seen = crew.array("counts of tiles", (2, seats, readers), np.int64)
        self._carried = crew.array("carried", (seats, 2 * len(post.seated)), np.int32)
        lists = Lists(
            crew.array("queues", (seats, QUEUE), np.int64),
            crew.array("chunks", (seats, 2, rows // BLOCK, 2), np.int32),
            crew.array("firsts", (seats, 8 * rows), np.int32),
            crew.array("others", (seats, 8 * rows * WIDTH), np.int32),
        )
        views = _VIEWS_PER_COPY * _copies_max(system, rounds.looks_around) * readers
        self.tile = tile.Tile(
            lists,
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
            post.votes,
        )
        self.tile.state[tile.CHUNK_NS] = 10**9  # Until it is known, any chunk is worth help.
        self.tiling = Tiling(crew, self.tile, rounds.cells, UNITS[system.units].spacing)
        self._tiled: Tiled | None = None
        self._tiles = 0
        """Of the tiles, when this worker last had one."""
        self.boxes: Callable[[int], sweep.Boxes] = functools.cache(self._boxes)
        """For the rounds of a width."""
        self.width = 0
        """That of the last round."""
        self.rows = slice(0, 0)
        """Of the tile's atoms, among the points."""
        self._own = 0, 0
        self.atoms: Reals = self._sides[0, :0]
        """Those that this worker moves."""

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
        self._note_side(side, sum(counts))
        self._crew.meet()

    def all_atoms(self) -> Reals:
        side, count = self._census[:_WITH_ARRIVALS].tolist()
        return np.asarray(self._sides[side, :count])

    @ulimits.blamed()
    def renew(self, old: Layout | None, new: Layout, lead: Reals) -> None:
        """Hands on the atoms that have crossed a border, sorts all, and lists their pairs."""
        crew, own, ids, rows = self._crew, self.tile, self.boxes(1), len(self.points)
        tiled, table, keys = self._deal(old, new, lead)
        readers = crew.seats + len(new.partners)
        heads = sorting.find_views(own, table, tiled.seen, readers, self._seen, rows)
        self.rows, shared = slice(*own.rows[:2].tolist()), (self.points, self.spots, ids.outbox)
        whole = sorting.add_ghosts(own, self.atoms, table, keys, tiled.bins, *shared)
        if stripes := self._lay_stripes(new.partners, heads.tolist()):
            sorting.swap_ids(own, ids.outbox, ids.inbox, False)
        near = (*whole, tiled.bins, new.reach, rows - WIDTH, own.lists, crew.worker)
        self._potential.make_lists(self, *near)
        if stripes:
            sorting.swap_ids(own, ids.outbox, ids.inbox, True)
        sorting.match(own, table, ids.inbox, self._carried)

    @property
    def spots(self) -> Reals:
        """During a renewal: each point's anchor and id."""
        return self.boxes(FORCES).totals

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

    def call_for(self, width: int, job: sweep.Round) -> terms.Term:
        return terms.call_of(sweep.sweep, self.tile, self.boxes(width), job)

    def own_totals(self) -> Reals:
        """Of the last round."""
        return self.boxes(self.width).totals[self.rows]

    def share_again(self) -> Reals:
        """Among other workers. Returns the last round's totals of this one's new rows."""
        crew, atoms = self._crew, self.all_atoms()
        self.width, tiles = crew.tell((self.width, self._tiles))
        self._own = first, end = crew.share(len(atoms), 2)
        self.atoms, self.rows = atoms[first:end], slice(first, end)
        counts, ghosts = self._seen[:tiles, -1], self._seen[:tiles, :tiles].sum(axis=0)
        spare = -counts % BLOCK + ghosts + -ghosts % BLOCK
        rows = np.arange(first, end) + (spare.cumsum() - spare).repeat(counts)[first:end]
        return np.asarray(self.boxes(self.width).totals[rows])

    def _deal(self, old: Layout | None, new: Layout, lead: Reals) -> tuple[Tiled, Reals, Indices]:
        """Gives this worker the atoms of its tile. The last two results are `sorting.deal`'s."""
        side, count = self._census[:_WITH_ARRIVALS].tolist()
        before, atoms = self._sides[side], self._sides[1 - side]
        ranges = [self._own if old else self._crew.share(count, 1)]
        for arrived in self.mail.swap(before[slice(*ranges[0])], lead, old, new):
            first = sorting.take_in(arrived, before, self._census[_WITH_ARRIVALS + side :])
            ranges.append((first, first + len(arrived)))
        self.tiling.fit(new, [before[first:end] for first, end in ranges], bool(old))
        tiled = self._tile_for(new)
        given = (np.array(ranges), lead, tiled.moved, tiled.bins, self._leavers, self._dealt)
        table, keys, first, count = sorting.deal(self.tile, before, *given, atoms)
        self._own, self.atoms = (first, first + len(keys)), atoms[first : first + len(keys)]
        self.tile.rows[2:] = first, 1 - side
        self._note_side(1 - side, count)
        return tiled, table, keys

    def _tile_for(self, layout: Layout) -> Tiled:
        tiled, boxes, own = self._tiled, self.tiling.boxes, self.tile
        if tiled and tiled.layout is layout and tiled.boxes is boxes:
            return tiled
        self._tiled = tiled = layout.tiled(boxes, self._crew.worker)
        ghostly, count, self._tiles = len(tiled.takers), len(tiled.seen), len(boxes)
        if count > len(own.views):
            raise MemoryError("a core shares too many atoms")
        own.views[:ghostly, tile.READER :] = tiled.takers
        own.views[ghostly:count, tile.READER] = self._crew.seats + tiled.places
        own.state[[tile.GHOST_VIEWS, tile.VIEWS]] = ghostly, count
        own.periods[1] = layout.space.periods
        return tiled

    def _note_side(self, side: int, count: int) -> None:
        """A meeting must follow."""
        if not self._crew.worker:
            self._census[_SIDE], self._census[_HELD] = side, count
            self._census[_WITH_ARRIVALS + side] = count

    def _lay_stripes(self, partners: list[int], heads: list[int]) -> int:
        """Returns how many this worker carries."""
        firsts = dict(zip(partners, heads, strict=False))
        sizes = {to: end - firsts[to] for to, end in zip(partners, heads[1:], strict=True)}
        lanes = self._post.open_lanes(sizes, _STRIPE_ROWS)
        for at, (to, (lane, count)) in enumerate(lanes.items()):
            ends = (firsts[to] + sizes[to] * each // count for each in (lane, lane + 1))
            self.tile.stripes[at, : tile.SENT] = *self._post.links[to].addresses, *ends
        self.tile.state[tile.STRIPES] = len(lanes)
        return len(lanes)

    def _boxes(self, width: int) -> sweep.Boxes:
        return sweep.Boxes(
            self._crew.array(f"parts {width}", (self._crew.seats, len(self.points), width)),
            self.shared(f"spare {width} {self._post.seat}", width),
            *(self.shared(f"{name} {width}", width) for name in ("outbox", "inbox", "totals")),
        )
