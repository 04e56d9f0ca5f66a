"""A run's figures for people: totals, and one line of statistics for each published step."""

from collections import Counter, deque
from collections.abc import Sequence, Set

from msgspec import structs

from lockstep.controller.core.grants import Split
from lockstep.controller.core.metrics.breakdown import Breakdown
from lockstep.protocol import uses
from lockstep.protocol.client import StepStats
from lockstep.protocol.control import Counters, Meter, Work
from lockstep.protocol.record import RunRecord, RunSpec, Totals
from lockstep.protocol.uses import Amounts, Spent, Use

_HISTORY_STEPS = 2000
_RECENT_STEPS = 4


class Accounts:
    def __init__(self, totals: Totals, unix_offset_s: float, open_core_s: float = 0.0) -> None:
        self.history: deque[StepStats] = deque(maxlen=_HISTORY_STEPS)
        self.meters: dict[str, Meter] = {}  # The latest from each node, of this generation.
        self.suspecting: set[str] = set()  # Those of them with an open vote.
        self.busy: dict[str, float] = {}  # Cores that the run recently kept busy, by node.
        self.splits: dict[str, Split] = {}
        self.breakdown = Breakdown()
        self._base = totals
        self._spent, self._services_cpu_s = totals.spent, totals.services_cpu_s
        self._spent_on_step: Amounts = ()
        self._sums: Counter[str] = Counter()
        self._unix_offset_s = unix_offset_s
        self._spent_at: dict[str, float] = {}
        self._metered_at: dict[str, float] = {}
        self.open_core_s = open_core_s  # Done in this generation, and not yet accepted.
        self._simulation_s: dict[int, float] = {}
        self._moved_at: float | None = None
        self._inherited = True  # The generation began under another leader, who counted it.

    def cores(self) -> tuple[int, int]:
        simulation = sum(split.simulation for split in self.splits.values())
        return simulation, sum(split.cores for split in self.splits.values()) - simulation

    def steer(self, node: str, cores: int, spec: RunSpec, meter: Meter, now: float) -> Split:
        """How a node is to divide the run's `cores`, after this report."""
        if node not in self.splits or self.splits[node].cores != cores:
            self.splits[node] = Split.first(spec.policy, cores)
        self.add("cores_moved", self.splits[node].steer(spec.policy, meter.gauges, spec.steps, now))
        return self.splits[node]

    def keep_splits(self, workers: Set[str]) -> None:
        self.splits = {name: each for name, each in self.splits.items() if name in workers}

    def step_s(self) -> float | None:
        """The recent time between results."""
        if (span := min(len(self.history) - 1, _RECENT_STEPS)) < 1:
            return None
        return (self.history[-1].published_s - self.history[-1 - span].published_s) / span

    def waited_s(self, now: float) -> float:
        """Since the last result, the run's admission, or this leader's first news of it."""
        return 0.0 if self._moved_at is None else now - self._moved_at

    def add(self, name: str, amount: float) -> None:
        self._sums[name] += amount  # type: ignore[assignment]  # A Counter adds floats, too.

    def admit(self, record: RunRecord, now: float) -> None:
        self.reset()
        self._base = Totals(
            now + self._unix_offset_s, record.published + 1, processors=self._base.processors
        )
        self.history.clear()
        self._moved_at = now

    def reset(self) -> None:
        self._base = Totals(processors=self._base.processors)
        self._spent = self._services_cpu_s = self._spent_on_step = ()
        self._sums.clear()

    @property
    def admitted(self) -> bool:
        return bool(self._base.admitted_at)

    def new_generation(self) -> None:
        if self.admitted:
            self.add("recoveries", 1)
            self.add("repeated_core_s", max(0.0, self.open_core_s))
        self.meters.clear()
        self.suspecting.clear()
        self._spent_at.clear()
        self.breakdown = Breakdown()
        self.open_core_s, self._inherited = 0.0, False

    def caught_up(self, node: str, unrecorded_s: float) -> None:
        """Takes what a node did between the last leader's last commit and its first meter here."""
        if self._inherited and node not in self.meters:
            self.open_core_s += unrecorded_s

    def metered(self, node: str, meter: Meter, owners: int, now: float) -> None:
        last, self.meters[node] = self.meters.get(node), meter
        (self.suspecting.add if meter.suspicions else self.suspecting.discard)(node)
        elapsed_s, self._metered_at[node] = now - self._metered_at.get(node, now), now
        if meter.processor and meter.processor not in (known := self._base.processors):
            processors = tuple(sorted([*known, meter.processor]))
            self._base = structs.replace(self._base, processors=processors)
        if self._moved_at is None:
            self._moved_at = now
        new = meter.counters
        old = last.counters if last else new if self._inherited else Counters()
        if new.busy_s < old.busy_s:  # The node has restarted.
            old = Counters()
        self.open_core_s += new.busy_s - old.busy_s
        self.add("repeated_core_s", new.repeated_core_s - old.repeated_core_s)
        self.add("paused_s", (new.paused_s - old.paused_s) / max(1, owners))
        self.add("tasks_shipped", max(0, new.tasks_shipped - old.tasks_shipped))
        self.add("bytes_moved", max(0, new.bytes_moved - old.bytes_moved))
        if split := self.splits.get(node):
            self.add("core_s", split.cores * elapsed_s)
            if meter.spent is None:
                core_s = [split.cores * elapsed_s * (use is Use.RECOVERY) for use in Use]
                self._spent_on_step = uses.add(self._spent_on_step, core_s)
        self.spend(node, meter.spent, now)
        if elapsed_s > 0.1:
            busy = uses.held_s(meter.spent.core_s if meter.spent else ()) / elapsed_s
            self.busy[node] = (self.busy.get(node, busy) + busy) / 2

    def spend(self, node: str, spent: Spent | None, now: float) -> None:
        if spent:
            self._spent_at[node] = now
            self.breakdown.add(node, spent)
            self._spent_on_step = uses.add(self._spent_on_step, spent.core_s)
            self._services_cpu_s = uses.add(self._services_cpu_s, spent.services_cpu_s)

    def close(self, now: float) -> None:
        """The run has ended. No node reports the time in which it waited to hear that."""
        last = self._spent_at
        core_s = sum(each.cores * (now - last.get(n, now)) for n, each in self.splits.items())
        tail = [core_s * (use is Use.WAIT_COMMIT) for use in Use]
        self._spent_on_step = uses.add(self._spent_on_step, tail)

    def saved(self, step: int, works: Sequence[Work]) -> None:
        self._simulation_s[step] = self._accept(works)
        self.breakdown.saved(works)

    def published(
        self, record: RunRecord, works: Sequence[Work], computed_at: float | None, now: float
    ) -> None:
        step, analysis_s = record.published, self._accept(works)
        latency_s = None if computed_at is None else now - computed_at
        simulation_s = self._simulation_s.pop(step, None)
        costs = simulation_s, analysis_s
        # Nodes keep their grants through a failover, and a new leader hears of them one by one.
        unheard = self._inherited and not self.splits.keys() >= set(record.plan.crew)
        cores: tuple[int | None, int | None] = (None, None) if unheard else self.cores()
        lag = record.saved - step + 1
        self._moved_at = now
        self.breakdown.published((simulation_s or 0.0, analysis_s), now)
        # A task's end takes back time that an earlier step was given. Later steps make that good.
        spent = uses.rounded(max(each, 0.0) for each in self._spent_on_step)
        self._spent_on_step = tuple(min(each, 0.0) for each in self._spent_on_step)
        self._spent = uses.add(self._spent, spent)
        self.history.append(
            StepStats(step, self.wall_s(now), latency_s, *costs, *cores, lag, spent)
        )

    def saw_lag(self, record: RunRecord) -> None:
        if (lag := record.saved - record.published) > self._base.lag_max:
            self._base = structs.replace(self._base, lag_max=lag)

    def totals(self, now: float) -> Totals:
        if not self.admitted:
            return self._base
        sums = {name: getattr(self._base, name) + amount for name, amount in self._sums.items()}
        # Nodes take back what they did not have to repeat, even if they never got to report it.
        sums["repeated_core_s"] = max(0.0, sums.get("repeated_core_s", self._base.repeated_core_s))
        sums["spent"] = uses.rounded(uses.add(self._spent, self._spent_on_step))
        sums["services_cpu_s"] = uses.rounded(self._services_cpu_s)
        return structs.replace(self._base, wall_s=self.wall_s(now), **sums)

    def _accept(self, works: Sequence[Work]) -> float:
        cost_s = sum(sum(work.costs_s) for work in works)
        self.open_core_s -= cost_s
        self.add("useful_core_s", sum(work.useful_core_s for work in works))
        return cost_s

    def wall_s(self, now: float) -> float:
        """It goes on from the last leader's count, even if this one's clock is behind."""
        wall_s = now + self._unix_offset_s - self._base.admitted_at
        self._unix_offset_s += max(0.0, self._base.wall_s - wall_s)
        return max(self._base.wall_s, wall_s)
