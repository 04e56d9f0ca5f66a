"""The tasks that evaluate a many-body potential once, and use its forces.

A light partition evaluates each round in one task. A costly one cuts itself into chunks, which
carry all that they need, so any idle core of the cluster can take one.
"""

from collections.abc import Sequence
from typing import Any

import numpy as np

import lockstep
from lockstep.apps.md import chunks, grouping, reverse_halo
from lockstep.apps.md.forces import ManyBody
from lockstep.apps.md.halo import Place, joined
from lockstep.apps.md.kernel import Indices, Reals
from lockstep.apps.md.reverse_halo import Chunk, Points
from lockstep.apps.md.snapshot import System
from lockstep.apps.md.stage import Use

_CHUNK_S, _CHUNKS_MAX = 0.025, 1024
_SMALL_CHUNK_S, _SMALL_CHUNKS_MAX = (
    0.008,
    128,
)  # For small systems; the limit is for all partitions.
_LARGER = 10


class ManyBodyStage:
    halo = reverse_halo.HALO

    def __init__(
        self, name: str, system: System, potential: ManyBody, use: Use, tally: bool
    ) -> None:
        self._name, self._potential, self._use, self._tally = name, potential, use, tally
        self._box = np.array([system.origin, np.add(system.origin, system.lengths)])
        self._whole, self._apply = lockstep.task(self.whole), lockstep.task(self.apply)
        self._cut, self._join = lockstep.task(self.cut), lockstep.task(self.join)
        self._evaluate = lockstep.task(self.evaluate)

    def load(self) -> None:
        chunks.load()

    def declare(
        self, step: lockstep.Step, place: Place, state: Sequence[Any], *more: Any, outputs: int
    ) -> list[lockstep.Block]:
        """`state` is what `Halo.send` returned."""
        name, rounds, partners = self._name, self._potential.rounds, 1 + len(place.others)
        round_s = place.cost_s / (rounds + 1)
        round_s /= _LARGER if self._potential.works_on_ghosts else 1
        small = min(round_s / _SMALL_CHUNK_S, _SMALL_CHUNKS_MAX / step.partitions)
        count = round(max(small, min(round_s / _CHUNK_S, _CHUNKS_MAX)))
        given = (place.chart, state[0], place.exchange(step, state[1:]))
        for turn in range(rounds + 1):
            last = turn == rounds
            what = f"forces for {name}" if last else f"sums {turn + 1} for {name}"
            if count <= 1:
                whole = self._whole.options(name=what, outputs=2 + partners)
                arrived, points, *rows = whole(given, last)
            else:
                cut = self._cut.options(name=f"cut for {name}", outputs=3 + count)
                arrived, points, places, *parts = cut(given, count)
                evaluate = self._evaluate.options(name=f"chunk of {what}")
                join = self._join.options(name=f"join for {name}", outputs=partners)
                rows = join(points, places, [evaluate(part, last) for part in parts])
            returned = place.exchange(step, rows)
            if not last:
                replies = place.exchange(step, _reply.options(outputs=partners)(returned))
                given = (arrived, points, replies)
        apply = self._apply.options(name=name, outputs=outputs)
        blocks: list[lockstep.Block] = apply(place.chart, state[0], arrived, returned, *more)
        return blocks

    def whole(self, given: tuple[Any, Any, Any], last: bool) -> tuple[Any, ...]:
        arrived, points = _points(*given)
        values = self.evaluate(Chunk(points.rows, points.owned), last)
        return arrived, None if last else points, *points.send_home(values)

    def cut(self, given: tuple[Any, Any, Any], count: int) -> tuple[Any, ...]:
        arrived, points = _points(*given)
        places, parts = points.cut(self._potential.cutoff, count)
        return arrived, points, places, *parts

    def evaluate(self, chunk: Chunk, last: bool) -> Reals:
        return reverse_halo.evaluate(self._potential, self._box, chunk, last, self._tally)

    def join(self, points: Points, places: Indices, values: list[Reals]) -> list[Reals]:
        return points.send_home(points.join(places, values))

    def apply(
        self, chart: Reals, atoms: Reals, arrived: Reals, returned: list[Reals], *more: Any
    ) -> Sequence[Any]:
        atoms, (forces, _) = joined(atoms, arrived, not self._tally), reverse_halo.add_up(returned)
        if self._tally:
            forces = np.column_stack([forces, grouping.pairs_of(atoms, self._potential.cutoff)])
        return self._use(chart, atoms, forces, *more)


_reply = lockstep.task(reverse_halo.reply)


def _points(first: Reals, second: Any, messages: list[Reals]) -> tuple[Reals, Points]:
    """From the chart, the atoms and the halo, or from the round before and its replies."""
    if isinstance(second, Points):
        return first, second.with_totals(messages)
    return reverse_halo.gather(first, second, messages)
