"""Seats runs on nodes: where they already are, alone if there is room, and else evenly."""

import heapq
from collections.abc import Mapping, Sequence, Set
from dataclasses import dataclass

from lockstep.controller.core.membership.nodes import NodeState
from lockstep.controller.core.membership.speeds import too_slow

_WORTH_A_MOVE = 0.15  # Of a node's cores.


@dataclass(frozen=True)
class PackingRequest:
    size: int  # In nodes.
    claim: float  # Cores on each of them.
    memory_bytes: float  # On each of them.
    crew: Sequence[str]  # Its nodes so far.
    kept: Set[str] = frozenset()  # Those of them that it must not leave.
    moves: bool = False  # Its policy takes its work off a slow node.


def seat(
    parties: Mapping[str, PackingRequest], nodes: Mapping[str, NodeState]
) -> dict[str, list[str]]:
    return _Seating(parties, nodes).run()


class _Seating:
    def __init__(
        self, parties: Mapping[str, PackingRequest], nodes: Mapping[str, NodeState]
    ) -> None:
        self._parties = parties
        self._nodes = nodes
        self._order = {name: at for at, name in enumerate(nodes)}
        self._crews: dict[str, set[str]] = {run: set() for run in parties}
        self._tenants: dict[str, list[str]] = {name: [] for name in nodes}
        speeds = {name: node.report.speed * node.report.clock for name, node in nodes.items()}
        self._slow = too_slow(speeds, ())

    def run(self) -> dict[str, list[str]]:
        parties, crews = self._parties, self._crews
        for run, party in parties.items():
            for name in party.crew:
                self._enter(run, name)
        for run, party in parties.items():
            surplus = len(crews[run]) - party.size
            for name in heapq.nlargest(surplus, crews[run] - party.kept, self._rank):
                self._leave(run, name)
        for run in sorted(parties, key=lambda each: -parties[each].claim):
            for name in self._best(run, parties[run].size - len(crews[run])):
                self._enter(run, name)
        shared = [name for name, tenants in self._tenants.items() if len(tenants) > 1]
        for name in sorted(shared, key=self._rank, reverse=True):
            self._relieve(name)
        for run, party in parties.items():
            for name in sorted((crews[run] & self._slow) - party.kept) if party.moves else ():
                self._replace(run, name)
        return {run: sorted(crew, key=self._order.__getitem__) for run, crew in crews.items()}

    def _replace(self, run: str, slow: str) -> None:
        """A run's planner compares only the run's own nodes, which may all be slow."""
        idle = (n for n in self._nodes if not self._tenants[n] and n not in self._slow)
        if target := next((name for name in idle if self._fits(run, name)), None):
            self._leave(run, slow)
            self._enter(run, target)

    def _relieve(self, source: str) -> None:
        """A move starts the program on another node, so only a plain gain is worth it."""
        tenants = [run for run in self._tenants[source] if self._parties[run].claim]
        movable = [run for run in tenants if source not in self._parties[run].kept]
        if len(tenants) < 2 or not movable:
            return
        run = min(movable, key=lambda each: self._parties[each].claim)
        for target in self._best(run, 1):
            added = self._parties[run].claim / self._nodes[target].cores
            pressure = self._pressure(source)
            evens = pressure > 1 and pressure - self._pressure(target) > added + _WORTH_A_MOVE
            alone = not self._tenants[target] and target not in self._slow
            if self._fits(run, target) and (evens or alone):
                self._leave(run, source)
                self._enter(run, target)

    def _best(self, run: str, count: int) -> list[str]:
        others = (name for name in self._nodes if name not in self._crews[run])
        return heapq.nsmallest(count, others, lambda n: (not self._fits(run, n), self._rank(n)))

    def _rank(self, name: str) -> tuple[float, int, int]:
        return self._pressure(name), len(self._tenants[name]), self._order[name]

    def _pressure(self, name: str) -> float:
        claimed = sum(self._parties[run].claim for run in self._tenants[name])
        return claimed / self._nodes[name].cores

    def _fits(self, run: str, name: str) -> bool:
        needed = sum(self._parties[each].memory_bytes for each in (run, *self._tenants[name]))
        return needed <= self._nodes[name].hello.memory_bytes

    def _enter(self, run: str, name: str) -> None:
        self._crews[run].add(name)
        self._tenants[name].append(run)

    def _leave(self, run: str, name: str) -> None:
        self._crews[run].remove(name)
        self._tenants[name].remove(run)
