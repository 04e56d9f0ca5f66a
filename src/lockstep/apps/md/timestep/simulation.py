"""The graph of one step: cells deal their atoms out to domains, these repeat the timestep, and the
cells collect the next piece.

The piece keeps the forces at its positions, so a step evaluates them once for each timestep.
"""

import functools
import itertools
from collections.abc import Callable, Iterable, Sequence
from typing import Any

import numpy as np

import lockstep
from lockstep.apps.atoms import snapshot
from lockstep.apps.kernels import exact_sums, grouping
from lockstep.apps.kernels.kernel import Reals
from lockstep.apps.md.domains import charts
from lockstep.apps.md.domains.domains import Division, Links
from lockstep.apps.md.forces import Potential
from lockstep.apps.md.timestep import accidents, anchors, halo, layout, neighbour_lists
from lockstep.apps.md.timestep.former.integrator import BlowUp, Integrator
from lockstep.apps.md.timestep.layout import (
    ANCHOR,
    ATOM,
    ENERGY,
    FORCE,
    FULL_TALLY,
    ID,
    TALLY,
    VIRIAL,
)
from lockstep.apps.md.timestep.second_try import Outcome, SecondTry
from lockstep.apps.md.timestep.timestep import State, Timestep

STATE = (snapshot.IDS, snapshot.TYPES, snapshot.POSITIONS, snapshot.VELOCITIES, snapshot.IMAGES)
"""The blocks that a step needs to start from."""

_PIECE = (*STATE, snapshot.FORCES, snapshot.ENERGIES, snapshot.SUMS)
_STATE = len(State._fields)
_NO_CHART = np.empty((0, 0))

Blocks = Sequence[Any]
Piece = dict[str, Any]


class Simulation:
    def __init__(
        self, potential: Potential, integrator: Integrator, reports: bool, force_max: float
    ) -> None:
        """If it `reports`, its pieces have the virial tensor. Larger forces get a second try."""
        self._potential, self._integrator, self._reports = potential, integrator, reports
        self._timestep = timestep = Timestep(potential, integrator, reports)
        self._advance, self._go_on = lockstep.task(timestep.advance), lockstep.task(timestep.go_on)
        self._measure = lockstep.task(outputs=3)(timestep.measure)
        self._deal, self._arrive = lockstep.task(self.deal), lockstep.task(self.arrive)
        self._collect = lockstep.task(self.collect)
        self._second_try = SecondTry(potential, integrator, timestep, atoms_of, force_max)

    def survive_blow_ups(self) -> None:
        """From now on, each piece has the block of `accidents`."""
        self._timestep.survives = True

    def warm_up(self) -> None:
        parts = (self._timestep, self._potential, self._integrator)
        for part in (anchors, charts, grouping, halo, neighbour_lists, *parts):
            part.load()

    def declare(self, post: "Post", piece: Piece, first: Any, count: int) -> Piece:
        """The piece `count` timesteps after the `first`. Both are in the frame of the step.

        With a `count` of 0, the forces are evaluated where the atoms are, as a stage's start needs.
        """
        links, step = post.links, post.step
        second, last = _later(first, count)
        blocks = [
            *map(piece.get, (*STATE, snapshot.GROUPS)),
            piece[snapshot.FORCES] if count else None,
        ]
        deal = self._deal.options(outputs=1 + len(links.nearby))
        variables = piece.get(snapshot.VARIABLES)
        shared, *dealt = deal(links.cell, blocks, first, variables, piece.get(accidents.BLOCK))
        fresh = [State(shared=shared if snapshot.VARIABLES in piece else None)] * len(links.domains)
        state = self._declare_timestep(post, fresh, post.to_domains(dealt), first, 0, count <= 1)

        def timestep(state: list[Blocks], first: Any, turn: Any, is_last: bool) -> list[Blocks]:
            inboxes = post.between_domains([each[_STATE:] for each in state])
            if self._integrator.measures:
                inboxes = self._declare_measuring(post, state, inboxes)
            before = [State(*each[:_STATE])._replace(points=None, sums=None) for each in state]
            return self._declare_timestep(post, before, inboxes, first, turn, is_last)

        if count > 1:
            ends = [*itertools.accumulate(map(len, state), initial=0)]

            def by_domain(blocks: Blocks) -> list[Blocks]:
                return [blocks[begin:end] for begin, end in itertools.pairwise(ends)]

            def body(blocks: Blocks, turn: Any) -> Blocks:
                return _flat(timestep(by_domain(blocks), second, turn, False))

            state = by_domain(step.repeat(count - 2, body, _flat(state)))
            state = timestep(state, first, count - 1, True)
        returned = post.to_cells([each[_STATE:] for each in state])
        states, span = [State(*each[:_STATE]) for each in state], (first, count)
        outcome = self._second_try.declare(
            step, post.next_hop(), post.division, (blocks, variables), span, returned, states
        )
        return self._declare_return(step, piece, outcome, last if count else None)

    def _declare_measuring(
        self, post: "Post", state: list[Blocks], inboxes: list[Blocks]
    ) -> list[Blocks]:
        measured = [
            self._measure(domain.chart, (*each[:_STATE],), inbox)
            for domain, each, inbox in zip(post.links.domains, state, inboxes, strict=True)
        ]
        total = self._total(post.step, [sums for _, _, sums in measured])
        return [(atoms, forces, total) for atoms, forces, _ in measured]

    def _declare_return(
        self, step: lockstep.Step, before: Piece, last: Outcome, timestep: Any
    ) -> Piece:
        piece, sums = {}, None
        if self._reports:  # It is rounded only as a whole, since a share depends on the domains.
            piece[snapshot.VIRIAL] = _share(step.allsum(last.virials), step.partition)
        if self._integrator.measures:
            shared = None if timestep is None else last.shared
            own = self._arrive(last.atoms, last.totals, piece.get(snapshot.VIRIAL), shared)
            sums = self._total(step, [own])
        more = [name for name in (snapshot.GROUPS, snapshot.VARIABLES) if name in before]
        more += [snapshot.VIRIALS] * (self._potential.tally_width > TALLY)
        more += [snapshot.DENSE] * self._potential.counts_dense
        more += [accidents.BLOCK] * self._timestep.survives
        collect = self._collect.options(outputs=len(_PIECE) + len(more))
        blocks = collect(last.atoms, last.totals, sums, timestep, last.shared, last.accident, more)
        return piece | dict(zip((*_PIECE, *more), blocks, strict=True))

    def _declare_timestep(
        self,
        post: "Post",
        before: list[State],
        inboxes: list[Blocks],
        first: Any,
        turn: Any,
        is_last: bool,
    ) -> list[Blocks]:
        """For each domain, a `State` and then its messages."""
        domains, rounds = post.links.domains, self._potential.rounds
        cells = [each.cells_chart if is_last else None for each in domains]
        name = "tally" if is_last else "begin" if before[0].atoms is None else "advance"

        def messages(at: int, done: int) -> int:
            return len(domains[at].cells if is_last and done == rounds else domains[at].partners)

        state = []
        for at, domain in enumerate(domains):
            advance = self._advance.options(name=name, outputs=_STATE + messages(at, 0))
            state.append(advance(domain.chart, cells[at], first, turn, (*before[at],), inboxes[at]))
        for done in range(1, rounds + 1):
            inboxes = post.between_domains([each[_STATE:] for each in state])
            for at, domain in enumerate(domains):
                outputs, given = 2 + messages(at, done), (*state[at][:_STATE],)
                go_on = self._go_on.options(name=f"{name}, round {done}", outputs=outputs)
                state[at][_STATE - 2 :] = go_on(domain.chart, cells[at], done, given, inboxes[at])
        return state

    def _total(self, step: lockstep.Step, own: Blocks) -> Any:
        combine = self._integrator.combine
        return step.allreduce(combine, _fold(combine, own)) if combine else step.allsum(own)

    def deal(
        self, where: bytes, piece: list[Any], timestep: int, shared: Any, accident: Any
    ) -> list[Any]:
        """What is `shared`, and the messages. Makes the first move, if the piece has forces."""
        atoms, forces, chart = atoms_of(piece), piece[-1], charts.read(where)
        try:
            if forces is not None and not accident:
                shared = self._integrator.start(atoms, forces, timestep, shared)
        except BlowUp as error:
            accident = self._timestep.survive(error, timestep)
        if accident:
            return [shared, *[accident] * (len(chart) - charts.PARTNERS)]
        anchors.drop(atoms, chart)
        leaving = charts.routes(atoms, ANCHOR, chart, overlapping=True)
        return [shared, *halo.send(atoms, halo.NO_PARTS, halo.NO_ROUTES, leaving)]

    def arrive(self, atoms: Reals, totals: Reals, virial: Any, shared: Any) -> Reals:
        """As `Timestep.measure`, for a cell."""
        virial = None if virial is None else virial[None]
        return self._integrator.measure(atoms, totals, _NO_CHART, virial, shared)

    def collect(
        self,
        atoms: Reals,
        totals: Reals,
        sums: Any,
        timestep: int | None,
        shared: Any,
        accident: Any,
        more: list[str],
    ) -> tuple[Any, ...]:
        """The piece. Its atoms are in the order of their ids, so few of its blocks change."""
        arrived, atoms = atoms, atoms.copy()
        if timestep is None:
            shared = self._integrator.set_up(shared, sums)
        elif not accident:
            try:
                shared = self._integrator.finish(atoms, totals, timestep, shared, sums)
            except BlowUp as error:
                atoms, accident = arrived, self._timestep.survive(error, timestep)
        everyone = np.arange(len(atoms), dtype=np.int32)
        [kinetic] = exact_sums.total(self._integrator.kinetic(atoms, everyone))
        return (
            *state_of(atoms),
            totals[:, :FORCE],
            totals[:, ENERGY],
            np.array([len(atoms), totals[:, ENERGY].sum(), kinetic, totals[:, VIRIAL].sum()]),
            *([atoms[:, layout.GROUPS].astype(np.int32)] if snapshot.GROUPS in more else []),
            *([shared] if snapshot.VARIABLES in more else []),
            *([totals[:, TALLY:FULL_TALLY]] if snapshot.VIRIALS in more else []),
            *([totals[:, -1].sum(keepdims=True)] if snapshot.DENSE in more else []),
            *([accident] if accidents.BLOCK in more else []),
        )


class Post:
    """Carries messages along one partition's links. Each call is one hop."""

    def __init__(self, step: lockstep.Step, links: Links, division: Division) -> None:
        """The `division` has the step's frame."""
        self.step, self.links, self.division, self._hops = step, links, division, 0

    def next_hop(self) -> str:
        self._hops += 1
        return f"hop {self._hops}"

    def to_domains(self, dealt: Blocks) -> list[Blocks]:
        cell, domains = self.step.partition, self.links.domains
        sent = [(cell, self.links.nearby, dealt)]
        return self._hop(sent, 1, [(each.cells, each.number) for each in domains], len(domains))

    def between_domains(self, outboxes: list[Blocks]) -> list[Blocks]:
        domains = self.links.domains
        sent = [(d.number, d.partners, out) for d, out in zip(domains, outboxes, strict=True)]
        wanted = [(each.partners, each.number) for each in domains]
        return self._hop(sent, len(domains), wanted, len(domains))

    def to_cells(self, outboxes: list[Blocks]) -> Blocks:
        domains = self.links.domains
        sent = [(d.number, d.cells, out) for d, out in zip(domains, outboxes, strict=True)]
        return self._hop(sent, len(domains), [(self.links.nearby, self.step.partition)], 1)[0]

    def _hop(
        self,
        sent: list[tuple[int, list[int], Blocks]],
        senders: int,
        wanted: list[tuple[list[int], int]],
        receivers: int,
    ) -> list[Blocks]:
        """A partition has so many `senders` and `receivers`, numbered one after another."""
        step, here, own, hop = self.step, self.step.partition, {}, self.next_hop()

        def key(source: int, target: int) -> str:
            return f"{hop} from {source} to {target}"

        for source, targets, blocks in sent:
            for target, block in zip(targets, blocks, strict=True):
                if target // receivers == here:
                    own[source, target] = block
                else:
                    step.send(key(source, target), block, target // receivers)
        return [
            [
                own[source, target]
                if source // senders == here
                else step.receive(key(source, target), source // senders)
                for source in sources
            ]
            for sources, target in wanted
        ]


def state_of(atoms: Reals) -> tuple[Any, ...]:
    """The blocks of `STATE`."""
    return (
        atoms[:, ID].astype(np.int64),
        atoms[:, layout.TYPE].astype(np.int32) + 1,
        atoms[:, :3],
        atoms[:, layout.VELOCITY : layout.VELOCITY + 3],
        atoms[:, layout.IMAGE : layout.IMAGE + 3].astype(np.int32),
    )


def atoms_of(piece: list[Any]) -> Reals:
    ids, types, positions, velocities, images, masks, _ = piece
    masks = np.zeros((len(ids), 1)) if masks is None else masks[:, None]
    columns = [positions, types[:, None] - 1, ids[:, None], velocities, images, masks, positions]
    return np.concatenate(columns, axis=1, out=np.empty((len(ids), ATOM)))


@lockstep.task(outputs=2)
def _later(first: int, count: int) -> tuple[int, int]:
    return first + 1, first + count


@lockstep.task
def _share(sums: Reals, partition: int) -> Reals:
    return np.zeros(sums.shape[1]) if partition else exact_sums.total(sums)


@lockstep.task
def _fold(combine: Callable[[Any, Any], Any], values: list[Any]) -> Any:
    return functools.reduce(combine, values)


def _flat(lists: Iterable[Blocks]) -> list[Any]:
    return [*itertools.chain.from_iterable(lists)]
