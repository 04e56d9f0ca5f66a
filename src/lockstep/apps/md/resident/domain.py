"""One worker's hold on a domain: its shared arrays, their renewal, and a round over its pairs.

Every holder of an atom moves it, so positions never travel. In a round, two domains swap their
totals for the atoms that both hold. That message is cut into *stripes*, each for one worker's link.
"""

import pickle
from collections.abc import Sequence
from typing import Any

import numpy as np

from lockstep.apps.kernels.kernel import Reals
from lockstep.apps.md.forces.columns import FAR, WIDTH
from lockstep.apps.md.resident import pair_lists, sorting, sweep, totals
from lockstep.apps.md.resident.chunks import BLOCK, QUEUE, Lists
from lockstep.apps.md.resident.crew import MEETING, Crew
from lockstep.apps.md.resident.division import SHAPE, Layout
from lockstep.apps.md.resident.post import Post, await_recovery
from lockstep.apps.md.resident.rounds import DENSITIES, FORCES, TALLIES, Form, Sweep
from lockstep.apps.md.timestep.layout import ATOM, POINT

_ROWS_MAX = 1 << 25
_ROWS_PER_ATOM = 64  # It has up to 8 copies in one domain, which overlap each other.
_STRIPE_ROWS = 680  # Their forces fill one TLS record.
_EVERYWHERE = np.repeat([-np.inf, np.inf], 3)


def _buffers(crew: Crew, rows: int, form: Form) -> list[Reals]:
    shapes = {"parts": (crew.seats, rows, form.width), "outbox": (rows, form.used)}
    shapes |= {"inbox": (rows, form.used), "totals": (rows, form.width)}
    return [crew.array(f"{name} {form.width}", shape) for name, shape in shapes.items()]


class Domain:
    def __init__(self, number: int, crew: Crew, post: Post, atoms: int) -> None:
        """The whole system has so many `atoms`."""
        self.number, self._crew, self._post = number, crew, post
        # An odd number of blocks keeps the workers' arrays out of each other's cache sets.
        rows, seats = min(_ROWS_PER_ATOM * atoms, _ROWS_MAX) + 1001 * BLOCK, crew.seats
        self._sides = crew.array("atoms", (2, rows, ATOM))
        self._census = crew.array("census", (3 + seats,), np.int64)
        """The side in use, its atoms, those with the new arrivals, and each worker's mail."""
        self.points, self.sloped = crew.array("points", (2, rows, POINT))
        self.points[-1, :3] = self.sloped[-1, :3] = FAR
        self._table = crew.array("table", (3, rows))
        self._mail = crew.array("mail", (seats, rows, ATOM))
        self._keys, self._routes = crew.array("keys", (2, rows), np.int32)
        self._starts = crew.array("starts", (_ROWS_PER_ATOM * atoms,), np.int32)
        self._columns = crew.array("columns", (seats, len(self._starts)), np.int32)
        self._shared, self._overlaps = crew.array("overlaps", (2, seats, rows), np.int32)
        self._marks = crew.array("marks", (rows // BLOCK,), np.int64)
        self._all_lists = self._lists = Lists(
            crew.array("queues", (seats, QUEUE), np.int64),
            crew.array("chunks", (seats, 2, rows // BLOCK, 4), np.int32),
            crew.array("firsts", (seats, 8 * rows), np.int32),
            crew.array("others", (seats, 8 * rows * WIDTH), np.int32),
            crew.array("blocks", (seats, rows), np.int32),
            crew.array("stamps", (seats, rows // BLOCK), np.int64),
        )
        self._buffers = {form: _buffers(crew, rows, form) for form in (DENSITIES, FORCES, TALLIES)}
        self._rounds: dict[Form, sweep.Round] = {}
        self.progress = np.zeros(sweep.PROGRESS, np.int64)
        self.first = self.end = 0
        self.atoms: Reals = self._sides[0, :0]
        """This worker's rows, which are those from `first` to `end`."""

    def everyone(self, value: Any) -> list[list[Any]]:
        """The value of each worker of each domain."""
        values = {self.number: self._crew.gather(value)}
        if not self._crew.worker:
            notes = self._post.swap(dict.fromkeys(self._post.links, pickle.dumps(values)))
            for note in notes.values():
                values |= pickle.loads(note)
        values = self._crew.gather(None if self._crew.worker else values)[0]
        return [values[domain] for domain in range(len(values))]

    def fill(self, atoms: Reals) -> None:
        """With atoms from anywhere in the box. The first renewal sends them to their holders."""
        counts = self._crew.gather(len(atoms))
        self._check_room(sum(counts))
        self._sides[0, sum(counts[: self._crew.worker]) :][: len(atoms)] = atoms
        self._census[1] = sum(counts)
        self._crew.meet()

    def all_atoms(self) -> Reals:
        side, count = self._census[:2].tolist()
        return np.asarray(self._sides[side, :count])

    def renew(self, old: Layout | None, new: Layout, lanes: Sequence[tuple[int, int]]) -> None:
        """Hands on the atoms that have crossed a border, sorts all, and lists their pairs.

        For each partner, `lanes` has this worker's place among those with a link, and their number.
        """
        crew, census = self._crew, self._census
        worker, size, (side, count) = crew.worker, crew.size, census[:2].tolist()
        before, (first, end), columns = (
            self._sides[side],
            crew.share(count, BLOCK),
            self._columns[worker],
        )
        owned, was = (old.owned, old.views) if old else (_EVERYWHERE, np.zeros_like(new.views))
        census[3 + worker] = sorting.address(
            before[first:end],
            owned,
            was,
            new.views,
            new.laps,
            new.domains,
            new.bins,
            self._mail[worker],
        )
        columns[: int(new.bins[SHAPE, 0] * new.bins[SHAPE, 1])] = 0
        sorting.find_bins(before[first:end], new.held, new.bins, self._keys[first:], columns)
        crew.meet()
        if not worker:
            arrived = self._swap_mail()
            self._check_room(count + len(arrived))
            before[count:][: len(arrived)], census[2] = arrived, count + len(arrived)
            sorting.find_bins(arrived, new.held, new.bins, self._keys[count:], columns)
        crew.meet()

        keys, mark, partners = (
            self._keys[: census[2]],
            int(crew.standing[MEETING]),
            len(new.partners),
        )
        shared, overlaps, atoms = (
            self._shared[worker],
            self._overlaps[worker],
            self._sides[1 - side],
        )
        order, first, count = sorting.order_columns(
            before, keys, self._columns[:size], worker, new.bins, self._starts
        )
        sorting.arrange(before, order, first, atoms, self.points, self._table)
        sorting.find_shared(self._table, first, first + len(order), new.overlaps, shared, overlaps)
        sorting.mark_border(shared, overlaps, new.places, partners, self._marks, mark)
        if not worker:
            census[:2] = 1 - side, count
        crew.meet()

        self.first, self.end = own = crew.share(count, BLOCK)
        self.atoms = atoms[self.first : self.end]
        if len(self._lists.queues) != size:
            self._lists = Lists._make(each[:size] for each in self._all_lists)
        spans, heads = sorting.join_shared(
            shared, self._overlaps[:size], worker, new.places, partners, self._routes
        )
        near = (self._table, self._starts, new.bins, new.reach)
        pair_lists.build(*near, *own, len(atoms) - 1, self._marks, mark, self._lists, worker)
        stripes = self._stripes(new.partners, heads.tolist(), lanes)
        crew.meet()
        found, self.progress[: sweep.END + 1] = np.empty((len(spans) + 1, 3), np.int32), own
        spans = found[: totals.own_spans(self._routes, spans, int(heads[-1]), *own, found)]
        common = (self._lists, crew.arrivals, crew.standing, self.progress, stripes, self._routes)
        for form, (parts, *boxes) in self._buffers.items():
            self._rounds[form] = sweep.Round(*common, spans, parts, parts[worker], *boxes)

    def add_up(self, terms: Sweep, form: Form, vote: int) -> tuple[Reals, int]:
        """One round: the totals of this worker's rows, and the highest of all workers' votes."""
        (kernel, arguments), job = terms, self._rounds[form]
        self._last = job.out, int(self._crew.standing[MEETING]) + 1
        if (vote := kernel(job, vote, *arguments)) == sweep.CUT_OFF:
            await_recovery(ConnectionResetError("the link to another rank has broken"))
        return job.totals[self.first : self.end], vote

    def parts(self) -> tuple[Reals, Any, int]:
        """What this worker has added in the last round, in the blocks whose stamps are that one."""
        out, stamp = self._last
        return out, self._lists.stamps[self._crew.worker], stamp

    def _stripes(
        self, partners: list[int], heads: list[int], lanes: Sequence[tuple[int, int]]
    ) -> Any:
        found = []
        for to, first, end, (lane, count) in zip(partners, heads, heads[1:], lanes, strict=False):
            if 0 <= lane < (count := min(count, -(-(end - first) // _STRIPE_ROWS))):
                ends = (first + (end - first) * each // count for each in (lane, lane + 1))
                found.append([*self._post.links[to].addresses, *ends, not lane, 0, 0])
        return np.array(found, np.int64).reshape(-1, sweep.STRIPE)

    def _swap_mail(self) -> Reals:
        counts = self._census[3 : 3 + self._crew.size].tolist()
        self._check_room(max(counts))
        mail = np.concatenate([self._mail[worker, :count] for worker, count in enumerate(counts)])
        addresses = mail[:, sorting.ADDRESS]
        parcels = self._post.swap({to: mail[addresses == to].tobytes() for to in self._post.links})
        arrived = (np.frombuffer(each).reshape(-1, ATOM) for each in parcels.values())
        return np.concatenate([mail[addresses == self.number], *arrived])

    def _check_room(self, atoms: int) -> None:
        if atoms > len(self.points) - 2 * BLOCK:
            raise MemoryError(f"a node cannot hold {atoms:,} atoms")
