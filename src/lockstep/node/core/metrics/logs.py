"""Gathers a run's measured costs and its task trace, for the vault to keep."""

from collections import defaultdict

import msgspec

from lockstep.node.core.effects import AskVault, Effect
from lockstep.node.core.scheduling.ready_queue import (
    GangTurn,
    Item,
    OwnTask,
    StolenTask,
    WorkerLease,
)
from lockstep.node.core.scheduling.steps import Stage
from lockstep.protocol.uses import Spent, by_name
from lockstep.protocol.vault import Append
from lockstep.protocol.work import Called, Reply, Served, Span, Turned

_encoder = msgspec.json.Encoder()


class RunLogs:
    def __init__(self, run: str, out: list[Effect]) -> None:
        self._run = run
        self._out = out
        self._lines: defaultdict[str, list[object]] = defaultdict(list)

    def part_done(self, generation: int, stage: Stage, partition: int) -> None:
        tally = stage.tallies[partition]
        self._lines["costs"].append(
            {
                "generation": generation,
                "side": stage.flow.side,
                "step": stage.flow.step,
                "partition": partition,
                "cost_s": round(tally.cost_s, 6),
                "tasks": tally.tasks,
                "rounds": tally.rounds,
                "nbytes": tally.nbytes,
            }
        )

    def row_done(
        self, item: Item, row: int, reply: Reply, now: float, held_s: float, unix_offset_s: float
    ) -> None:
        if isinstance(item, WorkerLease):
            spans = reply.spans if isinstance(reply, Served) else []
        else:
            partition = item.part.partition if isinstance(item, OwnTask) else -1
            partition = item.ranks[0] if isinstance(item, GangTurn) else partition
            name = f"{item.name} (for {item.owner})" if isinstance(item, StolenTask) else item.name
            wall_s = reply.usage.wall_s if isinstance(reply, Called) and not item.wide else held_s
            wall_s = reply.turn_s if isinstance(reply, Turned) else wall_s
            spans = [Span(item.lane.side, item.step, partition, name, now, wall_s)]
        for span in spans:
            times = [round(span.ended_at + unix_offset_s - span.wall_s, 6), round(span.wall_s, 6)]
            where = [span.side, span.step, span.partition, row]
            self._lines["trace"].append([span.name, *where, *times])

    def spent(self, spent: Spent, unix_s: float) -> None:
        core_s = {name: each for name, each in by_name(spent.core_s).items() if each}
        self._lines["waits"].append([round(unix_s, 6), core_s, dict(spent.senders)])

    def flush(self) -> None:
        for log, lines in self._lines.items():
            self._out.append(AskVault(Append(self._run, log, _encoder.encode_lines(lines))))
        self._lines.clear()
