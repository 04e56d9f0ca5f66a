"""Gathers the figures of each run that a node reports to the leader."""

from msgspec import structs

from lockstep.node.core import events
from lockstep.node.core.run import NodeRun
from lockstep.node.core.scheduling.core_table import CoreTable
from lockstep.node.core.scheduling.speed import Speedometer
from lockstep.node.core.scheduling.turns import Turns
from lockstep.protocol.control import Counters, Gauge, Meter
from lockstep.protocol.graph import Side
from lockstep.protocol.uses import Amounts, Spent


class Meters:
    def __init__(
        self, unix_offset_s: float, table: CoreTable, speedometer: Speedometer, turns: Turns
    ) -> None:
        self.measured = events.Tick()  # What the shell has last measured.
        self._unix_offset_s = unix_offset_s
        self._table = table
        self._speedometer = speedometer
        self._turns = turns
        self._reported_cpu_s: dict[NodeRun, Amounts] = {}

    def on_tick(self, tick: events.Tick) -> None:
        self.measured = tick

    def read_all(self, runs: list[NodeRun], processor: str, now: float) -> list[Meter]:
        meters = [self._read(run, len(runs), processor, now) for run in runs]
        self._reported_cpu_s = dict.fromkeys(runs, self.measured.services_cpu_s)
        return meters

    def _read(self, run: NodeRun, runs: int, processor: str, now: float) -> Meter:
        record, attempt, loaded = run.record, run.attempt, run.program == "loaded"
        head = (record.id, record.generation, loaded)
        processor = processor if loaded else ""
        inspected = sorted(run.inspected)
        if attempt is None:
            idle = (Gauge(), Gauge())
            state = (*head, record.saved, idle, Counters(), 0, None, record.revision, processor)
            return Meter(*state, inspected=inspected)
        running = [self._table.running[record.id, side] for side in Side]
        speed = self._speedometer.share
        suspended = [self._table.suspended_of((record.id, side)) for side in Side]
        gauges = (
            attempt.simulation.gauge(running[Side.SIMULATION], speed, suspended[Side.SIMULATION]),
            attempt.analysis.gauge(running[Side.ANALYSIS], speed, suspended[Side.ANALYSIS]),
        )
        wide = [self._table.wide_tasks(lane) for lane in attempt.lanes]
        gauges = (
            structs.replace(gauges[0], wide=wide[0]),
            structs.replace(gauges[1], wide=wide[1]),
        )
        counters = Counters(
            run.busy_s + run.memo.spared_s,
            attempt.repeated_s - run.memo.spared_s,
            run.paused_s,
            attempt.shipping.tasks_shipped,
            sum(each.bytes_moved for each in (attempt.shipping, attempt.copies, attempt.handovers)),
        )
        stuck = None if any(running) or record.id in self._turns.suspended else run.stuck()
        simulated = attempt.simulation.computed_through()
        messages = attempt.handovers.in_flight + attempt.words.in_flight
        messages += attempt.gang.in_flight if attempt.gang else 0
        in_flight = attempt.board.in_flight() + messages
        held = 0 if stuck is None else attempt.board.held()
        waits = None if stuck is None else run.waits()
        figures = (*head, simulated, gauges, counters, in_flight, stuck, record.revision, processor)
        peak_bytes = attempt.board.peak + self.measured.private_bytes.get(record.id, 0)
        more = (
            held,
            waits,
            inspected,
            run.sampling.compared,
            peak_bytes,
            run.sampling.untold(record),
            attempt.comparisons.suspicions(),
            self.measured.traffic,
        )
        return Meter(*figures, self.spent(run, runs, now), *more)

    def spent(self, run: NodeRun, runs: int, now: float) -> Spent:
        """The node's active `runs` count equal parts of its services' time."""
        assert run.attempt is not None
        cpu_s, before_s = self.measured.services_cpu_s, self._reported_cpu_s.get(run, ())
        shares = tuple((a - b) / runs for a, b in zip(cpu_s, before_s, strict=False))
        self._reported_cpu_s[run] = cpu_s
        spent = run.attempt.waits.report(self._table, shares, now)
        if run.record.spec.trace:
            run.logs.spent(spent, now + self._unix_offset_s)
        return spent
