"""Seats runs on nodes: where they already are, alone if there is room, and else evenly."""

import heapq
import math
from collections.abc import Iterable, Mapping, Sequence, Set
from dataclasses import dataclass

from lockstep.controller.core.membership.nodes import NodeState
from lockstep.controller.core.membership.speeds import too_slow

_WORTH_A_MOVE = 0.15  # Of a node's cores.
_WORTH_A_TRADE = 1.5  # One run's gain, over the other's loss.
_HEADROOM = 2  # Over a run's peak, before it gets less memory than it has had.
_SAME_MEMORY = 0.99  # Like machines differ a little in what they report.


@dataclass(frozen=True)
class PackingRequest:
    size: int  # In nodes.
    claim: float  # Cores on each of them.
    memory_bytes: float  # On each of them.
    crew: Sequence[str]  # Its nodes so far.
    kept: Set[str] = frozenset()  # Those of them that it must not leave.
    moves: bool = False  # Its policy takes its work off a slow node.
    trades: bool = True  # Not once it has nodes, until this leader has seen it save a step.
    barred: Set[str] = frozenset()
    peak_bytes: int = 0  # On one node, if it has been measured.
    owners: Set[str] = frozenset()  # They have its partitions, also for some steps after it leaves.


def slow_nodes(nodes: Mapping[str, NodeState]) -> frozenset[str]:
    return too_slow({name: n.report.speed * n.report.clock for name, n in nodes.items()}, ())


def seat(
    parties: Mapping[str, PackingRequest], nodes: Mapping[str, NodeState], shunned: Set[str]
) -> dict[str, list[str]]:
    """The `shunned` nodes were slow lately, and may seem well only because they are idle."""
    return _Seating(parties, nodes, shunned).run()


class _Seating:
    def __init__(
        self,
        parties: Mapping[str, PackingRequest],
        nodes: Mapping[str, NodeState],
        shunned: Set[str],
    ) -> None:
        self._parties = parties
        self._nodes = nodes
        self._order = {name: at for at, name in enumerate(nodes)}
        self._crews: dict[str, set[str]] = {run: set() for run in parties}
        self._tenants: dict[str, list[str]] = {name: [] for name in nodes}
        self._owned = {name for party in parties.values() for name in party.owners}
        self._slow = slow_nodes(nodes)
        self._shunned = shunned

    def run(self) -> dict[str, list[str]]:
        parties, crews = self._parties, self._crews
        for run, party in parties.items():
            for name in party.crew:
                self._enter(run, name)
        for run, party in parties.items():
            surplus = len(crews[run]) - party.size
            ranks = {n: (n not in party.owners, self._rank(n)) for n in crews[run] - party.kept}
            for name in heapq.nlargest(surplus, ranks, ranks.__getitem__):
                self._leave(run, name)
        for run in sorted(parties, key=lambda each: -parties[each].claim):
            for name in self._best(run, parties[run].size - len(crews[run]), self._nodes):
                self._enter(run, name)
        shared = [name for name, tenants in self._tenants.items() if len(tenants) > 1]
        for name in sorted(shared, key=self._rank, reverse=True):
            self._relieve(name)
        for run, party in parties.items():
            for name in sorted((crews[run] & self._slow) - party.kept) if party.moves else ():
                self._replace(run, name)
        self._trade()
        return {run: sorted(crew, key=self._order.__getitem__) for run, crew in crews.items()}

    def _trade(self) -> None:
        """Sizes count average nodes, so a run that is short of cores trades up its smallest."""
        parties, nodes = self._parties, self._nodes
        if len({node.cores for node in nodes.values()}) < 2:
            return
        # A run stays where it is in its last step, after a fault, and until it has been measured.
        free = {
            run for run, party in parties.items() if party.claim and not party.kept and party.trades
        }
        on_offer = [
            name
            for name, tenants in self._tenants.items()
            if len(tenants) < 2 and free.issuperset(tenants) and name not in self._slow
            if tenants or name not in self._shunned
        ]
        lacks = {run: self._lack(run) for run in parties if run in free}
        for run in sorted(lacks, key=lambda each: -lacks[each]):
            while trade := self._best_trade(run, on_offer, lacks):
                small, large = trade
                moves = [(run, small, large), *((o, large, small) for o in self._tenants[large])]
                for each, old, new in moves:
                    self._leave(each, old)
                    self._enter(each, new)
                lacks |= {each: self._lack(each) for each, _, _ in moves}

    def _best_trade(
        self, run: str, on_offer: Sequence[str], lacks: Mapping[str, float]
    ) -> tuple[str, str] | None:
        def cores(name: str) -> int:
            return self._nodes[name].cores

        def relief(each: str, added: int) -> float:
            """By the square, so that the runs end up short by equal parts of their shares."""
            party, lack = self._parties[each], lacks[each]
            return (max(lack, 0) ** 2 - max(lack - added, 0) ** 2) / (party.claim * party.size)

        crew = self._crews[run]
        small = min((name for name in on_offer if name in crew), key=cores, default=None)
        if small is None or lacks[run] <= _WORTH_A_MOVE * cores(small):
            return None
        gains = {}
        for name in on_offer:
            if (added := cores(name) - cores(small)) > 0 and name not in crew:
                loss = -sum(relief(other, -added) for other in self._tenants[name])
                moves = [(run, name), *((other, small) for other in self._tenants[name])]
                allowed = all(self._may_enter(*move) for move in moves)
                if allowed and (gain := relief(run, added) - _WORTH_A_TRADE * loss) > 0:
                    gains[name] = gain
        for large in sorted(gains, key=lambda name: (-gains[name], cores(name))):
            other_fits = all(self._suffices(each, small, large) for each in self._tenants[large])
            if other_fits and self._suffices(run, large, small):
                return small, large
        return None

    def _lack(self, run: str) -> float:
        """How many cores of its share its nodes do not give it."""
        party, claims_met = self._parties[run], (1 / self._pressure(n) for n in self._crews[run])
        return party.claim * (party.size - math.fsum(claims_met))

    def _suffices(self, run: str, new: str, old: str) -> bool:
        """Until it has been measured, a run may need all the memory that it has had."""
        party = self._parties[run]
        ample = max(_HEADROOM * party.peak_bytes or math.inf, party.memory_bytes)
        memory = [self._nodes[name].hello.memory_bytes for name in (new, old)]
        return memory[0] >= min(_SAME_MEMORY * memory[1], ample)

    def _replace(self, run: str, slow: str) -> None:
        """A run's planner compares only the run's own nodes, which may all be slow."""
        idle = (n for n in self._nodes if not self._tenants[n] and n not in self._slow)
        roomy = (n for n in idle if self._suffices(run, n, slow) and self._may_enter(run, n))
        if (target := next(iter(self._best(run, 1, roomy)), None)) and self._fits(run, target):
            self._leave(run, slow)
            self._enter(run, target)

    def _relieve(self, source: str) -> None:
        """A move starts the program on another node, so only a plain gain is worth it."""
        tenants = [run for run in self._tenants[source] if self._parties[run].claim]
        movable = [run for run in tenants if source not in self._parties[run].kept]
        if len(tenants) < 2 or not movable:
            return
        run = min(movable, key=lambda each: self._parties[each].claim)
        roomy = (name for name in self._nodes if self._suffices(run, name, source))
        for target in self._best(run, 1, roomy):
            added = self._parties[run].claim / self._nodes[target].cores
            pressure = self._pressure(source)
            evens = pressure > 1 and pressure - self._pressure(target) > added + _WORTH_A_MOVE
            alone = not self._tenants[target] and target not in self._slow
            if self._fits(run, target) and (evens or alone):
                self._leave(run, source)
                self._enter(run, target)

    def _best(self, run: str, count: int, among: Iterable[str]) -> list[str]:
        def rank(name: str) -> tuple[object, ...]:
            pressure, tenants, order = self._rank(name)
            is_new = name not in self._parties[run].owners
            doubts = (name in self._shunned, is_new, is_new and name in self._owned)
            return self._shortfall(run, name), pressure, tenants, doubts, order

        return heapq.nsmallest(count, (n for n in among if self._may_enter(run, n)), rank)

    def _may_enter(self, run: str, name: str) -> bool:
        return name not in self._crews[run] and name not in self._parties[run].barred

    def _rank(self, name: str) -> tuple[float, int, int]:
        return self._pressure(name), len(self._tenants[name]), self._order[name]

    def _pressure(self, name: str) -> float:
        claimed = sum(self._parties[run].claim for run in self._tenants[name])
        return claimed / self._nodes[name].cores

    def _fits(self, run: str, name: str) -> bool:
        return not self._shortfall(run, name)[1]

    def _shortfall(self, run: str, name: str) -> tuple[bool, bool]:
        """Whether the node lacks memory for the runs' snapshots, and for all that they use."""
        parties = [self._parties[each] for each in (run, *self._tenants[name])]
        there_is = self._nodes[name].hello.memory_bytes
        used = sum(max(each.memory_bytes, each.peak_bytes) for each in parties)
        return sum(each.memory_bytes for each in parties) > there_is, used > there_is

    def _enter(self, run: str, name: str) -> None:
        self._crews[run].add(name)
        self._tenants[name].append(run)

    def _leave(self, run: str, name: str) -> None:
        self._crews[run].remove(name)
        self._tenants[name].remove(run)
