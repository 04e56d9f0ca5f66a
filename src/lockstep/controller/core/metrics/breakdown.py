"""Adds up how a run's nodes have spent their time lately, and traces waits to their causes.

A node that waits for another says only that. What the other was doing meanwhile shows in the
difference between the two nodes' accounts. See journal/idle-time.md.
"""

import functools
from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple, TypeVar

from lockstep.protocol import uses
from lockstep.protocol.control import Work
from lockstep.protocol.graph import Side
from lockstep.protocol.uses import Amounts, Awaited, Spent, Use

T = TypeVar("T")

_PERIODS_MIN, _PERIODS_MAX, _PERIOD_S = 3, 6, 0.7
_HOT = 2.0
_NAMES_MAX = 4096  # Of tasks and nodes in one period, however long it lasts.
FOR_OTHERS = (Use.WAIT_HALO, Use.WAIT_COMMIT, Use.NO_PARTITION)
_OWN = [use for use in Use if use not in FOR_OTHERS]


class Verdict(NamedTuple):
    kind: str = ""  # Of the cause that it names, if any.
    line: str = ""


@dataclass
class _Period:
    """From one result to a later one. Whole steps hide the phases within each."""

    began_at: float
    ended_at: float = 0.0
    steps: int = 0
    costs_s: Amounts = ()  # Of those steps, by `Side`.
    nodes: dict[str, Amounts] = field(default_factory=dict)
    tasks: list[tuple[Awaited, float]] = field(default_factory=list)
    senders: list[tuple[str, float]] = field(default_factory=list)
    purposes: list[tuple[str, float]] = field(default_factory=list)
    works: Sequence[Work] = ()  # Of the last step that was simulated.


class Window:
    """The last few periods. All amounts are core-seconds."""

    def __init__(self, periods: Sequence[_Period]) -> None:
        self.step_s = (periods[-1].ended_at - periods[0].began_at) / sum(p.steps for p in periods)
        self.nodes: dict[str, Amounts] = {}
        for period in periods:
            for node, core_s in period.nodes.items():
                self.nodes[node] = uses.add(self.nodes.get(node, ()), core_s)
        self.nodes = {
            node: tuple(max(0.0, each) for each in core_s) for node, core_s in self.nodes.items()
        }
        self.total = [sum(core_s[use] for core_s in self.nodes.values()) for use in Use]
        self.costs_s = functools.reduce(uses.add, (period.costs_s for period in periods))
        self.tasks = _summed(each for period in periods for each in period.tasks)
        self.senders = _summed(each for period in periods for each in period.senders)
        self.purposes = _summed(each for period in periods for each in period.purposes)
        self.width = max(1, sum(work.width for work in periods[-1].works))
        self._works = [period.works for period in periods]

    @property
    def efficiency(self) -> float:
        return (self.total[Use.SIMULATION] + self.total[Use.ANALYSIS]) / sum(self.total)

    @functools.cached_property
    def critical(self) -> str:
        """The node that waits least for the others, and so sets their pace."""
        return min(self._shares, key=lambda node: sum(self._shares[node][u] for u in FOR_OTHERS))

    @functools.cached_property
    def lost(self) -> list[float]:
        """The time outside the program's code, by the use that caused it.

        Under `SIMULATION` and `ANALYSIS` stand waits for a node that has more of that work. Under
        `WAIT_HALO` and `WAIT_COMMIT` remains what even the critical node waits.
        """
        lost = [0.0, 0.0, *self.total[2:]]
        critical = self._shares[self.critical]
        common = sum(critical[use] for use in FOR_OTHERS)
        for node, shares in self._shares.items():
            waiting = sum(shares[use] for use in FOR_OTHERS)
            excess = [(use, critical[use] - shares[use]) for use in _OWN]
            excess = [(use, share) for use, share in excess if share > 0]
            if waiting <= common or not excess:
                continue
            caused_s = (waiting - common) * sum(self.nodes[node])
            for use in FOR_OTHERS:
                lost[use] -= caused_s * shares[use] / waiting
            # A node without a partition would idle however the critical node spent its time.
            unused_s = caused_s * shares[Use.NO_PARTITION] / waiting
            lost[Use.SIMULATION] += unused_s
            caused_s -= unused_s
            whole = sum(share for _, share in excess)
            for use, share in excess:
                lost[use] += caused_s * share / whole
        return lost

    @functools.cached_property
    def hot(self) -> dict[int, float]:
        """The partitions that cost far more to simulate than the others' mean, and how many times.

        Each counts with its cheapest step, so that one stray delay makes no partition hot.
        """
        costs: dict[int, float] = {}
        for work in (work for works in self._works for work in works):
            for partition, cost_s in zip(work.partitions, work.costs_s, strict=True):
                costs[partition] = min(cost_s, costs.get(partition, cost_s))
        whole_s, others = sum(costs.values()), len(costs) - 1
        ratios = {at: s * others / (whole_s - s) for at, s in costs.items() if s < whole_s}
        return {partition: ratio for partition, ratio in ratios.items() if ratio >= _HOT}

    def worst(self, *among: Use) -> str:
        """The node with the largest share of these."""
        return max(self._shares, key=lambda node: sum(self._shares[node][use] for use in among))

    def awaited(self, side: Side) -> tuple[Awaited, float] | None:
        tasks = [each for each in self.tasks.items() if each[0].side is side]
        return max(tasks, key=lambda each: each[1], default=None)

    @functools.cached_property
    def _shares(self) -> dict[str, list[float]]:
        wholes = {node: sum(core_s) for node, core_s in self.nodes.items()}
        return {
            n: [each / wholes[n] for each in self.nodes[n]] for n in sorted(wholes) if wholes[n]
        }


class Breakdown:
    """For one generation. Its first step includes the start, so the first period follows that."""

    def __init__(self) -> None:
        self.verdict = Verdict()
        self._judged: Window | None = None
        self._open: _Period | None = None
        self._periods: deque[_Period] = deque(maxlen=_PERIODS_MAX)
        self._works: Sequence[Work] = ()
        self._window: Window | None = None

    def add(self, node: str, spent: Spent) -> None:
        if period := self._open:
            period.nodes[node] = uses.add(period.nodes.get(node, ()), spent.core_s)
            period.tasks += spent.tasks
            period.senders += spent.senders
            period.purposes += spent.purposes
            if len(period.purposes) > _NAMES_MAX:
                period.purposes = _longest(period.purposes)
            if len(period.tasks) + len(period.senders) > _NAMES_MAX:
                period.tasks, period.senders = _longest(period.tasks), _longest(period.senders)

    def saved(self, works: Sequence[Work]) -> None:
        self._works = works

    def published(self, costs_s: Amounts, now: float) -> None:
        if period := self._open:
            period.steps += 1
            period.costs_s = uses.add(period.costs_s, costs_s)
            if now - period.began_at < _PERIOD_S:
                return
            period.ended_at, period.works = now, self._works
            self._periods.append(period)
        self._open, self._window = _Period(now), None

    def window(self) -> Window | None:
        if self._window is None and len(self._periods) >= _PERIODS_MIN:
            self._window = Window(self._periods)
        return self._window if self._window and any(self._window.total) else None

    def judge(self, window: Window, find: Callable[[Verdict], Verdict]) -> Verdict:
        """Once for each window, since it takes milliseconds. `find` gets the verdict before."""
        if window is not self._judged:
            self._judged, self.verdict = window, find(self.verdict)
        return self.verdict


def _summed(amounts: Iterable[tuple[T, float]]) -> dict[T, float]:
    sums: defaultdict[T, float] = defaultdict(float)
    for key, amount in amounts:
        sums[key] += amount
    return sums


def _longest(amounts: list[tuple[T, float]]) -> list[tuple[T, float]]:
    return sorted(_summed(amounts).items(), key=lambda each: -each[1])[: _NAMES_MAX // 4]
