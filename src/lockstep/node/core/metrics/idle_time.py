"""Puts each core-second of one attempt on one node down to its use. See journal/idle-time.md.

The board counts the idle time, and knows which task or block ended it. This module says whose
tasks matter at each moment, and adds what only the agent knows.
"""

import heapq
from collections import defaultdict
from collections.abc import Mapping, Sequence
from typing import TypeVar

from lockstep.board import Board, Stopwatch
from lockstep.node.core.scheduling.core_table import CoreTable
from lockstep.node.core.scheduling.partition_graph import Part
from lockstep.node.core.scheduling.ready_queue import (
    GangTurn,
    Item,
    OwnTask,
    ReadyQueue,
    Rerun,
    Unfolding,
    WorkerLease,
)
from lockstep.node.core.scheduling.steps import Pipeline, Stage
from lockstep.protocol import uses
from lockstep.protocol.graph import Side
from lockstep.protocol.uses import Amounts, Awaited, Spent, Use
from lockstep.protocol.work import Called, Reply, Turned

T = TypeVar("T")

_NAMED_MAX = 4
_WATCHED = {Use.WAIT_TASK: Side.SIMULATION, Use.WAIT_ANALYSIS: Side.ANALYSIS}
_PARTS = {
    "off_cpu_s": Use.OTHER_PROCESSES,
    "blocked_s": Use.BLOCKED,
    "overhead_s": Use.WORKER_OVERHEAD,
}


class Waits:
    def __init__(self, board: Board, pipelines: Sequence[Pipeline]) -> None:
        self._stopwatch = Stopwatch(board)
        self._pipelines = pipelines
        self._lanes = [pipeline.lane for pipeline in pipelines]
        self._core_s = [0.0] * len(Use)
        self._tasks: defaultdict[tuple[Side, str, int], float] = defaultdict(float)
        self._stages: dict[Side, Stage] = {}  # The latest in which a graph has ended.
        self._wide: set[str] = set()
        self._counted_s: dict[
            Item, float
        ] = {}  # Of the tasks that were running at the last report.
        self._limit = Use.WAIT_TASK
        self._state = (0, 0, self._limit, Use.WAIT_DISPATCH)

    def observe(self, table: CoreTable, limit: Use) -> None:
        """After cores have been given out. `limit` is what a core without a task waits for."""
        tenants = self._lanes[0].family
        held = table.running[tenants[0]] + table.running[tenants[1]]
        granted = max(table.owned[tenants[0]] + table.owned[tenants[1]], held)
        if not granted and limit not in (Use.NO_PARTITION, Use.RECOVERY):
            # The node has more runs than cores, and it is another's turn.
            granted, limit = 1, limit if table.free else Use.WAIT_OTHER_RUN
        simulation, analysis = self._lanes
        # A long analysis task leaves a core free on purpose, and that one waits for the simulation.
        queued = len(simulation.heap) + len(analysis.heap) * (
            not (table.free and analysis.borrows) or limit is not Use.WAIT_TASK
        )
        cores = granted - held + table.shifts(simulation) + table.shifts(analysis)
        loading = limit is Use.RECOVERY
        obstacle = limit if loading else _obstacle(self._lanes, table, granted - held)
        state = (cores, queued, limit, obstacle)
        if state != self._state:
            self._follow(state)

    def posted(self, side: Side) -> None:
        if _WATCHED.get(self._limit) is side:
            self.explain(Use.WAIT_UNFOLDING if side is Side.SIMULATION else Use.WAIT_ANALYSIS)

    def credited(self) -> None:
        """A partition may go on, perhaps while others on this node still wait for halos."""
        if self._limit is Use.WAIT_TASK:
            self.explain(Use.WAIT_COMMIT)

    def explain(self, use: Use) -> None:
        """Something has arrived that the idle cores have waited for."""
        self._core_s[use] += self._stopwatch.explain()

    def ended(self, part: Part, stage: Stage) -> None:
        self._harvest(part)
        self._stages[part.flow.side] = stage

    def finished(self, item: Item, reply: Reply, held_s: float) -> None:
        """For what the agent gave a row to. The board counts a shift's tasks."""
        core_s, use = self._core_s, _use_of(item)
        core_s[use] += held_s - self._counted_s.pop(item, 0.0)
        if isinstance(reply, Turned) and use is Use.SIMULATION:
            lost_s = max(0.0, held_s - reply.usage.useful_s)
            taken_s = min(lost_s, max(0.0, reply.usage.wall_s - reply.usage.cost_s))
            core_s[use] -= lost_s
            core_s[Use.OTHER_PROCESSES] += taken_s
            core_s[Use.WAIT_RANKS] += lost_s - taken_s
        if not isinstance(reply, Called):
            return
        usage = reply.usage
        useful_s = 0.0 if isinstance(item, OwnTask) and item.job.builtin else usage.useful_s
        off_cpu_s = usage.wall_s - usage.cost_s
        core_s[use] -= held_s - useful_s
        if item.wide:
            if isinstance(item, OwnTask):
                self._wide.add(item.job.kind)
                self._tasks[item.lane.side, item.job.kind, item.part.partition] += held_s - useful_s
            core_s[Use.WIDE_TASK] += held_s - useful_s
        else:
            core_s[Use.OTHER_PROCESSES] += off_cpu_s
            core_s[Use.BLOCKED] += usage.blocked_s
            core_s[Use.WORKER_OVERHEAD] += held_s - useful_s - off_cpu_s - usage.blocked_s

    def report(self, table: CoreTable, services_cpu_s: Amounts, now: float) -> Spent:
        self._follow(self._state)
        self._count_running(table, now)
        core_s, times = self._core_s, self._stopwatch.times()
        for side in Side:
            core_s[side] += times["busy_s"][side] - sum(times[name][side] for name in _PARTS)
        for name, use in _PARTS.items():
            core_s[use] += sum(times[name])
        # The kernel does not say who took a task's CPU. The services took at most what they used.
        taken = min(1.0, max(0.0, core_s[Use.OTHER_PROCESSES]) / (sum(services_cpu_s) or 1))
        for use, cpu_s in zip(uses.SERVICES, services_cpu_s, strict=False):
            core_s[use] = taken * cpu_s
            core_s[Use.OTHER_PROCESSES] -= taken * cpu_s
        senders = {}
        for node, late_s, in_transit_s in self._stopwatch.senders():
            core_s[Use.WAIT_HALO] += late_s[Side.SIMULATION]
            core_s[Use.WAIT_COMMIT] += late_s[Side.ANALYSIS]
            core_s[Use.WAIT_NETWORK] += in_transit_s
            senders[node] = sum(late_s) + in_transit_s
        purposes = defaultdict[str, float](float)
        for pipeline in self._pipelines:
            for stage in pipeline.stages.values():
                for part in stage.flow.parts.values():
                    self._harvest(part)
            for name, useful_s in pipeline.useful_s.items():
                if useful_s > 0 and pipeline.lane.side is Side.ANALYSIS:
                    purposes[uses.purpose_of(name)] += useful_s
            pipeline.useful_s.clear()
        tasks = [(self._describe(*task), idle_s) for task, idle_s in _longest(self._tasks)]
        self._core_s = [0.0] * len(Use)
        self._tasks.clear()
        amounts = uses.rounded(core_s), uses.rounded(services_cpu_s)
        return Spent(*amounts, tasks, _longest(senders), _longest(purposes))

    def _follow(self, state: tuple[int, int, Use, Use]) -> None:
        cores, queued, limit, _ = state
        if limit is not self._limit or limit not in _WATCHED:
            self.explain(self._limit)
        self._core_s[self._state[-1]] += self._stopwatch.watch(cores, queued, _WATCHED.get(limit))
        self._state, self._limit = state, limit

    def _count_running(self, table: CoreTable, now: float) -> None:
        counted_s, self._counted_s = self._counted_s, {}
        for row in table.taken():
            if (item := row.item) and item.lane in self._lanes and type(item) is not WorkerLease:
                self._counted_s[item] = held_s = row.held_s(now) - row.away_s
                self._core_s[_use_of(item)] += held_s - counted_s.get(item, 0.0)

    def _harvest(self, part: Part) -> None:
        side = part.flow.side
        for name, idle_s in part.posting.awaited():
            self._core_s[Use.WAIT_TASK if side is Side.SIMULATION else Use.WAIT_ANALYSIS] += idle_s
            self._tasks[side, name, part.partition] += idle_s

    def _describe(self, side: Side, name: str, partition: int) -> Awaited:
        tallies = self._stages[side].tallies if side in self._stages else {}
        others = [tally for at, tally in tallies.items() if at != partition]
        serial = bool(others) and not any(tally.has(name) for tally in others)
        return Awaited(side, name, partition, name in self._wide, serial)


def _use_of(item: Item) -> Use:
    if type(item) is Rerun and item.is_check:
        return Use.WORKER_OVERHEAD
    if isinstance(item, GangTurn) and (item.turn.launch or item.turn.is_replay):
        return Use.RECOVERY
    return Use.UNFOLDING if type(item) is Unfolding else Use(item.lane.side)


def _obstacle(lanes: Sequence[ReadyQueue], table: CoreTable, unused: int) -> Use:
    """What keeps a ready task from one of the run's `unused` cores."""
    if unused > len(table.free):
        return Use.WAIT_OTHER_RUN
    for lane in lanes:
        if not (lane.borrows and lane.open):
            return Use.WAIT_POLICY
        if lane.heap and lane.heap[0][2].wide:
            return Use.WIDE_TASK
    return Use.WAIT_DISPATCH


def _longest(idle_s: Mapping[T, float]) -> list[tuple[T, float]]:
    return heapq.nlargest(_NAMED_MAX, idle_s.items(), key=lambda each: each[1])
