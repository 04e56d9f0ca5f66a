"""Decides who wins a core when both of a run's programs have work for it."""

from collections.abc import Mapping, Sequence

from lockstep.node.core.scheduling.costs import LENGTHY_S
from lockstep.node.core.scheduling.ready_queue import OwnTask, ReadyQueue, StolenTask, Tenant
from lockstep.protocol.policy import Policy
from lockstep.protocol.record import RunRecord

# These two are in shares of a node's core time in one step.
_ALLOWED = 0.015
_EXCESS_MAX = 0.05

_TRADE_WASTE = 0.05
"""A shipped task counts as this much of an idle core, at both ends, so that both decide alike."""

_CALM_STEPS = 24
"""A reserve hides the waits that it fills. Only doing without tells, and that has to be rare."""

_SLIP_S = 3.0


class Backfill:
    """Decides whether a node keeps analysis back to fill the simulation's waits.

    That makes results a whole step later, however little is kept. So it starts only when waste
    beyond an allowance has added up, and ends after a row of steps within the allowance.
    """

    def __init__(self, cores: int) -> None:
        self._cores = max(cores, 1)
        self._steps_left = 1  # The first step that is measured has a reserve.
        self._excess = 0.0
        self._simulated = -1
        self._began_at = self._seen_at = 0.0
        self._waste = self._wasted_s = 0.0

    @property
    def wanted(self) -> bool:
        return self._steps_left > 0

    def add_idle(self, core_s: float) -> None:
        """Workers have held their rows for this long without a task."""
        self._wasted_s += core_s / self._cores

    def observe(self, simulated: int, idle: int, traded: int, now: float) -> None:
        """From now on, `idle` cores have no task, and `traded` tasks are away or guests here."""
        self._wasted_s += self._waste * (now - self._seen_at)
        self._waste, self._seen_at = (idle + _TRADE_WASTE * traded) / self._cores, now
        if simulated != self._simulated:
            # Step 0 says nothing, since there is no analysis yet to fill it.
            if self._simulated >= 0 and now > self._began_at:
                self._judge(self._wasted_s / (now - self._began_at))
            self._simulated, self._began_at, self._wasted_s = simulated, now, 0.0

    def _judge(self, waste: float) -> None:
        self._excess = max(0.0, self._excess + waste - _ALLOWED)
        if self._excess > (0.0 if self.wanted else _EXCESS_MAX):
            self._excess, self._steps_left = 0.0, _CALM_STEPS
        elif self.wanted:
            self._steps_left -= 1


class Deadline:
    """Lets a step wait for its analysis only `_SLIP_S` longer than the step before did.

    A reserve that began all at once would double one gap between results, however long steps are.
    Time in which the analysis already goes first is no wait, or each slip would grow by that too.
    """

    def __init__(self) -> None:
        self.has_passed = False
        self._simulated_at: dict[int, float] = {}
        self._waited_s = 0.0

    def observe(self, simulated: int, analysed: int, overdue: bool, now: float) -> None:
        """This node has computed its part of each side through those steps."""
        for step in [each for each in self._simulated_at if each <= analysed]:
            allowed_s = 0.0 if overdue else self._waited_s + _SLIP_S
            self._waited_s = min(now - self._simulated_at.pop(step), allowed_s)
        for step in range(analysed + 1, simulated + 1):
            self._simulated_at.setdefault(step, now)
        waiting_s = now - self._simulated_at.get(analysed + 1, now)
        self.has_passed = waiting_s > self._waited_s + _SLIP_S


def is_overdue(record: RunRecord) -> bool:
    """Whether readers have had no result since a recovery, which has already kept them waiting."""
    return record.published >= 0 and record.era(record.published) != record.generation


def would_delay_result(lane: ReadyQueue, record: RunRecord) -> bool:
    """Whether the last brief tasks of the next result could wait behind a lane's next long one."""
    task = lane.heap[0][2] if lane.heap else None
    if not (isinstance(task, OwnTask) and (task.predicted_s > LENGTHY_S or task.has_made_way)):
        return False
    first = min(task.step, lane.short.priority[0]) if lane.short.count else task.step
    return first > record.published + 1 and record.spec.policy.lends


def arrange(
    lanes: Sequence[ReadyQueue],
    policy: Policy,
    behind: int,
    owned: Mapping[Tenant, int],
    helped: bool,
    reserve: bool,
    overdue: bool,
) -> tuple[tuple[bool, bool], int]:
    """Whether each program's tasks may start, and how many cores the simulation borrows.

    `behind` counts the steps that this node has simulated and not yet analysed.
    `helped` says that other nodes are running some of its tasks. `reserve` is `Backfill.wanted`,
    and `overdue` is `is_overdue` or a `Deadline` that has passed.
    """
    simulation, analysis = lanes
    if policy.name == "turns":
        # A guest runs in the turn of its owner.
        return (behind <= 0 or _has_guest(simulation), behind > 0 or _has_guest(analysis)), 0
    late = behind >= (1 if overdue else 2)
    if policy.name != "auto" or not policy.lends:
        # An analysis that owns no core here would otherwise wait for the lag limit.
        starved = late and analysis.waiting and not owned[analysis.tenant]
        loan = -min(1, owned[simulation.tenant]) if starved else 0
    elif late:
        # Even while others help: the analysis may own no core here, and wait for the lag limit.
        loan = -owned[simulation.tenant]
    elif behind <= (1 if reserve else 0):
        # Analysis that is not yet due goes slowly, and so is left to fill the simulation's waits.
        loan = (owned[analysis.tenant] + 1) // 2
    elif helped:
        loan = 0  # Others run the analysis, while this node feeds its neighbours.
    else:
        # The simulation keeps some cores, or its neighbours would run out of halos.
        loan = -((owned[simulation.tenant] + 1) // 2)
    if _has_guest(analysis) and owned[simulation.tenant] + owned[analysis.tenant]:
        # A node without partitions is never behind, and would keep it waiting for good.
        loan = min(loan, owned[analysis.tenant] - 1)
    return (True, True), loan


def _has_guest(lane: ReadyQueue) -> bool:
    return bool(lane.heap) and isinstance(lane.heap[0][2], StolenTask)
