"""Computes timesteps again in one task, if their neighbour lists did not hold.

A domain's lists are renewed before the forces are known, and reach a fixed distance in the step's
frame. So a hard collision, or a box that shrinks fast, can outrun them, and the graph has no hop
in which to mend that. The domains then give up. One task takes all atoms as they were before, and
renews its lists whenever it must. Whether that happens depends on the atoms alone.

It does the same if the last forces are too large to add up exactly, where the domains must decide
no digit. At any earlier timestep, such a force has outrun the lists.
"""

import math
import sys
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np

import lockstep
from lockstep.apps.atoms.snapshot import TENSOR
from lockstep.apps.kernels import exact_sums
from lockstep.apps.kernels.kernel import Reals
from lockstep.apps.md.domains import charts
from lockstep.apps.md.domains.charts import FRAME, SKIN
from lockstep.apps.md.domains.domains import Division
from lockstep.apps.md.forces import Potential
from lockstep.apps.md.timestep import accidents, anchors, halo
from lockstep.apps.md.timestep.accidents import Accident
from lockstep.apps.md.timestep.former.integrator import BlowUp, Integrator
from lockstep.apps.md.timestep.layout import ENERGY, FORCE, ID
from lockstep.apps.md.timestep.neighbour_lists import Lists
from lockstep.apps.md.timestep.timestep import NO_SUMS, State, Timestep

_FAN_OUT = 16


class Outcome(NamedTuple):
    """What the domains leave for one partition. Each part is a block, or a list of them."""

    atoms: Any
    """Those of its cell."""
    totals: Any
    """Their forces and tallies."""
    virials: Any
    """`State.sums` of its own domains."""
    shared: Any
    accident: Any = None


class SecondTry:
    def __init__(
        self,
        potential: Potential,
        integrator: Integrator,
        timestep: Timestep,
        unpack: Callable[[list[Any]], Reals],
        force_max: float,
    ) -> None:
        """`unpack` makes atoms of a piece's blocks, which end with its forces."""
        self._potential, self._integrator = potential, integrator
        self._timestep, self._unpack = timestep, unpack
        self._force_max, self._again = force_max, lockstep.task(self.again)
        self._receive = lockstep.task(outputs=3)(self.receive)
        self._go_back = lockstep.task(outputs=2)(self.go_back)

    def declare(
        self,
        step: lockstep.Step,
        key: str,
        division: Division,
        before: tuple[list[Any], Any],
        span: tuple[Any, int],
        messages: Any,
        states: list[State],
    ) -> Outcome:
        """`before` are the piece's blocks and variables, and `span` its timestep and a count.

        The domains have ended in the `states`, and sent the `messages` to the partition's cell.
        """
        atoms, totals, has_failed = self._receive(messages)
        outcome = Outcome(atoms, totals, [each.sums for each in states], states[0].shared)
        own = accident = None
        # Otherwise no list is used twice.
        if span[1] > 1 or self._integrator.changes_box or self._force_max < math.inf:
            failures = step.allsum([has_failed])
        else:
            failures = None
        if self._timestep.survives:
            accident = accidents.earliest([each.renewed for each in states])
            accident = step.allreduce(accidents.earlier, accident)
        elif failures is None:
            return outcome
        if failures is not None:
            pieces = step.gather(_if_any(failures, before, accident))
            own = _scatter(step, key, self._again(pieces, division, *span))
        if accident is not None:
            own, accident = self._go_back(own, accident, before, span[0])
        atoms, totals, virial, shared = _choose(own, *outcome)
        return Outcome(atoms, totals, [virial], shared, accident)

    def go_back(
        self, again: list[Outcome] | None, accident: Accident | None, before: Any, first: int
    ) -> tuple[list[Outcome] | None, Accident | None]:
        """After an accident in either try, the outcome is the atoms as they were before."""
        if not (accident := again[0].accident if again else accident):
            return again, None
        blocks, shared = before
        atoms = self._unpack(blocks)
        totals = np.zeros((len(atoms), self._potential.tally_width + self._potential.counts_dense))
        totals[:, :FORCE], totals[:, ENERGY] = blocks[-1], np.nan
        virial = np.zeros((exact_sums.LIMBS, len(TENSOR)))
        accident = accident._replace(reached=first) if accident.reached is None else accident
        return [Outcome(atoms, totals, [virial], shared)], accident

    def receive(self, messages: list[Any]) -> tuple[Any, Any, float]:
        """A cell's atoms and their totals, and 1 if they need a second try."""
        if any(each is None for each in messages):
            return None, None, 1.0
        atoms = halo.arrivals(packed := halo.joined(messages))
        width = self._potential.tally_width + self._potential.counts_dense
        totals = halo.add_up(packed, width, halo.NO_PARTS, 0, atoms, *halo.NO_ROUTES)
        return atoms, totals, float(np.abs(totals[:, :FORCE]).max(initial=0) > self._force_max)

    def again(
        self, pieces: list[Any], division: Division, first: int, count: int
    ) -> list[Outcome] | None:
        """The outcome of a second try for each partition, if one is needed."""
        if pieces[0] is None:
            return None
        try:
            return self._repeat(pieces, division, first, count)
        except BlowUp as error:
            return [Outcome(None, None, None, None, self._timestep.survive(error, first))] * len(
                pieces
            )

    def _repeat(
        self, pieces: list[Any], division: Division, first: int, count: int
    ) -> list[Outcome]:
        span = f"timesteps {first} to {first + count}"
        print(f"One core computes {span} again, with new lists.", file=sys.stderr)
        atoms = np.concatenate([self._unpack(blocks) for blocks, _ in pieces])
        order = np.argsort(atoms[:, ID])
        atoms, shared = atoms[order], pieces[0][1]
        integrator, lists, chart = self._integrator, None, np.empty(0)
        if count:
            forces = np.concatenate([blocks[-1] for blocks, _ in pieces])[order]
            shared = integrator.start(atoms, forces, first, shared)
        for timestep in range(first + bool(count), first + count + 1):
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
            Outcome(
                *self.receive([message])[:2],
                [None if virial is None else virial * (at == 0)],
                shared,
            )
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
def _if_any(failures: float, value: Any, accident: Accident | None) -> Any:
    return value if failures and not accident else None


@lockstep.task(outputs=4)
def _choose(again: list[Outcome] | None, *first: Any) -> tuple[Any, ...]:
    atoms, totals, virials, shared, _ = again[0] if again else first
    return atoms, totals, None if virials[0] is None else sum(virials), shared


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
