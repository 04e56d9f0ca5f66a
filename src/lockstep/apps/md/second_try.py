"""Computes timesteps again in one task, if their neighbour lists did not hold.

A domain's lists are renewed before the forces are known, and reach a fixed distance in the step's
frame. So a hard collision, or a box that shrinks fast, can outrun them, and the graph has no hop
in which to mend that. The domains then give up. One task takes all atoms as they were before, and
renews its lists whenever it must. Whether that happens depends on the atoms alone.
"""

import math
import sys
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import numpy as np

import lockstep
from lockstep.apps.md import anchors, charts, halo
from lockstep.apps.md.charts import FRAME, SKIN
from lockstep.apps.md.domains import Division
from lockstep.apps.md.forces import Potential
from lockstep.apps.md.integrator import Integrator
from lockstep.apps.md.kernel import Reals
from lockstep.apps.md.layout import ID
from lockstep.apps.md.neighbour_lists import Lists
from lockstep.apps.md.timestep import NO_SUMS, Timestep

_FAN_OUT = 16


class Outcome(NamedTuple):
    """What the domains leave for one partition. Each part is a block, or a list of them."""

    messages: Any
    """For its cell. Those of domains that have given up are None."""
    virials: Any
    """`State.sums` of its own domains."""
    shared: Any


class SecondTry:
    def __init__(
        self,
        potential: Potential,
        integrator: Integrator,
        timestep: Timestep,
        unpack: Callable[[list[Any]], Reals],
    ) -> None:
        """`unpack` makes atoms of a piece's blocks, which end with its forces."""
        self._potential, self._integrator = potential, integrator
        self._timestep, self._unpack = timestep, unpack
        self._again = lockstep.task(self.again)

    def declare(
        self,
        step: lockstep.Step,
        key: str,
        division: Division,
        before: tuple[list[Any], Any],
        span: tuple[Any, int],
        outcome: Outcome,
    ) -> Outcome:
        """`before` are the piece's blocks and variables, and `span` its timestep and a count."""
        failures = step.allsum([_count_missing(outcome.messages)])
        pieces = step.gather(_if_any(failures, before))
        own = _scatter(step, key, self._again(pieces, division, *span))
        packed, virial, shared = _choose(own, *outcome)
        return Outcome([packed], [virial], shared)

    def again(
        self, pieces: list[Any], division: Division, first: int, count: int
    ) -> list[Outcome] | None:
        """For each partition."""
        if pieces[0] is None:
            return None
        span = f"timesteps {first + 1} to {first + count}"
        print(f"One core computes {span} again, with new lists.", file=sys.stderr)
        atoms = np.concatenate([self._unpack(blocks) for blocks, _ in pieces])
        order = np.argsort(atoms[:, ID])
        atoms, forces = atoms[order], np.concatenate([blocks[-1] for blocks, _ in pieces])[order]
        integrator, lists, chart = self._integrator, None, np.empty(0)
        shared = integrator.start(atoms, forces, first, pieces[0][1])
        for timestep in range(first + 1, first + count + 1):
            lost = integrator.skin_lost(shared)
            if lists is None or anchors.has_strayed(atoms, chart[FRAME, SKIN] - lost):
                where, cells = division.widened(division.system, lost).undivided()
                anchors.drop(atoms, chart := charts.read(where))
                lists = Lists.build(atoms, chart)
            if timestep == first + count:
                break
            virial, forces = self._evaluate(chart, None, atoms, lists, shared)
            sums = None
            if integrator.measures:
                sums = integrator.measure(atoms, forces, chart, virial, shared)
            _, shared = integrator.advance(atoms, forces, timestep, shared, sums)
        assert lists is not None
        virial, _, *messages = self._evaluate(chart, cells, atoms, lists, shared)
        return [
            Outcome([message], [None if virial is None else virial * (at == 0)], shared)
            for at, message in enumerate(messages)
        ]

    def _evaluate(
        self, chart: Reals, cells: bytes | None, atoms: Reals, lists: Lists, shared: Any
    ) -> tuple[Any, ...]:
        """Without partners, a domain's parts are the totals."""
        points, sums = lists.place(atoms, chart), NO_SUMS
        self._integrator.view(points, chart, shared)
        if cells is not None:
            anchors.drop(atoms, chart)
        for done in range(self._potential.rounds + 1):
            given = (atoms, lists, None, shared, points, sums)
            found = self._timestep.evaluate(chart, cells, done, *given)
            if done < self._potential.rounds:
                sums = np.hstack([sums, found[1]]) if done else found[1]
        return found


@lockstep.task
def _count_missing(messages: Sequence[Reals | None]) -> float:
    return float(sum(each is None for each in messages))


@lockstep.task
def _if_any(failures: float, value: Any) -> Any:
    return value if failures else None


@lockstep.task(outputs=3)
def _choose(again: list[Outcome] | None, *first: Any) -> tuple[Any, ...]:
    messages, virials, shared = again[0] if again else first
    return halo.joined(messages), None if virials[0] is None else sum(virials), shared


def _scatter(step: lockstep.Step, key: str, items: Any) -> Any:
    """Hands partition 0's list down a tree, until each has a list of just its own item."""
    low, high = 0, step.partitions
    while high - low > 1:
        size = math.ceil((high - low) / _FAN_OUT)
        heads = range(low, high, size)
        if step.partition == low:
            items, *shares = _split.options(outputs=len(heads))(items, size, len(heads))
            for head, share in zip(heads[1:], shares, strict=True):
                step.send(key, share, head)
        elif step.partition in heads:
            items = step.receive(key, low)
        low = heads[(step.partition - low) // size]
        high = min(low + size, high)
    return items


@lockstep.task
def _split(items: list[Any] | None, size: int, count: int) -> list[Any]:
    return [items and items[at * size : (at + 1) * size] for at in range(count)]
