"""One program's open steps on one node: their graphs, their ready tasks and their costs."""

import math
from collections import defaultdict

from lockstep.node.core.scheduling.costs import Tally
from lockstep.node.core.scheduling.partition_graph import Flow, Part
from lockstep.node.core.scheduling.ready_queue import OwnTask, ReadyQueue
from lockstep.node.core.scheduling.reuse import Graphs
from lockstep.protocol.control import Gauge, Work
from lockstep.protocol.graph import Blob, Packed, add_digests
from lockstep.protocol.layout import Layout
from lockstep.protocol.work import Usage

SHORT_S = 0.1
"""Workers take tasks below this by themselves. Longer ones repay a choice by the agent."""


class Stage:
    """This node's share of one step of one program."""

    def __init__(self, flow: Flow, partitions: list[int]) -> None:
        self.flow = flow
        self.partitions = partitions
        self.tallies: dict[int, Tally] = {}
        self.digests: list[bytes] = []
        self.computing = len(partitions)
        self.storing = len(partitions)
        self.computed_at = 0.0
        self.has_state, self.turn_s, self.engaged_core_s = True, 0.0, 0.0  # Of a gang's.
        self._width = 0

    def add(self, partition: int, graph: Packed, costs: dict[str, float]) -> None:
        self.tallies[partition] = Tally(graph, costs)
        self._width += graph.width

    def computed(self, partition: int, digest: bytes, nbytes: int, now: float) -> None:
        self.tallies[partition].close(nbytes)
        self.digests.append(digest)
        self.computing -= 1
        self.computed_at = now

    def stored(self) -> None:
        self.storing -= 1

    def work(self, now: float) -> Work:
        tallies = [self.tallies[partition] for partition in self.partitions]
        return Work(
            self.flow.step,
            add_digests(*self.digests),
            sum(tally.useful_s for tally in tallies),
            now - self.computed_at,
            self.partitions,
            [tally.cost_s for tally in tallies],
            [tally.nbytes for tally in tallies],
            self._width,
            self.has_state,
            self.turn_s,
            self.engaged_core_s,
        )


class Pipeline:
    def __init__(self, here: str, lane: ReadyQueue, first_step: int, shifts: bool) -> None:
        """Without `shifts`, no task counts as short."""
        self.lane = lane
        self.stages: dict[int, Stage] = {}  # In step order.
        self.next_step = first_step  # The first that is not open yet.
        self.graphs = Graphs()
        self.useful_s = defaultdict[str, float](float)  # By task name, since the last report.
        self._here = here
        self._shifts = shifts
        self._predictor = lane.predictor
        self._unreported: list[Usage] = []
        self._last_cost_s: dict[int, float] = {}

    def open(self, layout: Layout) -> Stage:
        step, partitions = self.next_step, layout.partitions_of.get(self._here, [])
        self.graphs.keep_only(partitions)
        lane = self.lane
        flow = Flow(lane.board, lane.side, step, self._here, len(partitions), layout.owner)
        self.stages[step] = stage = Stage(flow, partitions)
        self.next_step += 1
        return stage

    def close_through(self, step: int) -> None:
        self.next_step = max(self.next_step, step + 1)
        self.lane.board.close_through(self.lane.side, step)
        for each in [each for each in self.stages if each <= step]:
            stage = self.stages.pop(each)
            self._last_cost_s = {p: tally.cost_s for p, tally in stage.tallies.items()}

    def add(self, stage: Stage, partition: int, graph: Packed, piece: dict[str, Blob]) -> Part:
        part = Part(stage.flow, partition, graph, piece)
        costs = {name: self._predict(part, name) for name in part.counts}
        stage.add(partition, graph, costs)
        return part

    def finish(self, item: OwnTask, outputs: list[Blob], usage: Usage) -> None:
        useful_s = 0.0 if item.job.builtin else usage.useful_s
        nbytes = sum([blob.nbytes for blob in outputs])
        self._learn(item.part, item.job.kind, 1, nbytes, usage.cost_s, useful_s)
        item.job.finish(outputs)

    def harvest(self, part: Part) -> None:
        """Counts the tasks that workers have run by themselves."""
        for name, count, nbytes, times in part.posting.harvest():
            usage = Usage(*times)
            self._unreported.append(usage)
            self._learn(part, name, count, nbytes, usage.cost_s, usage.useful_s)

    def unreported(self) -> list[Usage]:
        """Harvests all, and gives what has been harvested since the last call."""
        for stage in self.stages.values() if self._shifts else ():
            for part in stage.flow.parts.values():
                self.harvest(part)
        found, self._unreported = self._unreported, []
        return found

    def validate(self) -> None:
        self.lane.validate()
        assert [*self.stages] == [*range(self.next_step - len(self.stages), self.next_step)]
        for stage in self.stages.values():
            done = sum(tally.done for tally in stage.tallies.values())
            assert stage.computing + done == len(stage.partitions), "a partition ran twice"
            assert stage.computing <= stage.storing, "a piece was stored before it was made"

    def _learn(
        self, part: Part, name: str, count: int, nbytes: int, cost_s: float, useful_s: float
    ) -> None:
        self._predictor.learn(name, part.partition, cost_s / count, nbytes)
        self.useful_s[name] += useful_s
        self.stages[part.flow.step].tallies[part.partition].add(name, count, cost_s, useful_s)
        if self._shifts:
            self._predict(part, name)

    def _predict(self, part: Part, name: str) -> float:
        cost_s = self._predictor.cost_s(name, part.partition)
        if self._shifts:
            nbytes = self._predictor.shippable_bytes(name, cost_s)
            part.posting.predict(name, cost_s, cost_s < SHORT_S, nbytes)
        return cost_s

    def computed_through(self) -> int:
        """The last step up to which this node has nothing left to compute."""
        unfinished = (step for step, stage in self.stages.items() if stage.computing)
        return next(unfinished, self.next_step) - 1

    def done_work(self, now: float) -> list[Work]:
        stages = self.stages.values()
        return [stage.work(now) for stage in stages if stage.partitions and not stage.storing]

    def gauge(self, running: int, speed: float, suspended: int = 0) -> Gauge:
        first = self.computed_through() + 1
        position = float(first)
        costs = dict(self._last_cost_s)
        partitions = list(costs)
        for step, stage in self.stages.items():
            if step <= first:
                partitions = stage.partitions
                costs.update((p, tally.estimate_s()) for p, tally in stage.tallies.items())
            if step >= first and stage.partitions:
                done = math.fsum(tally.fraction() for tally in stage.tallies.values())
                position += done / len(stage.partitions)
        cost_s = sum(costs.get(partition, 0.0) for partition in partitions) / speed
        measured = bool(self._predictor.output_bytes)  # Before that, the cost is a guess.
        return Gauge(cost_s * measured, position, self.lane.waiting + suspended, running)
