"""Names what costs a run most of its lost time, and what would help."""

import statistics
from collections import defaultdict
from collections.abc import Mapping
from typing import NamedTuple

from lockstep.controller.core.membership.nodes import NodeState
from lockstep.controller.core.metrics.breakdown import FOR_OTHERS, Window
from lockstep.protocol.graph import Side
from lockstep.protocol.record import RunRecord
from lockstep.protocol.uses import SERVICES, Use
from lockstep.words import count

WELL_USED = 0.8
_SLOW = 0.7
_LOPSIDED = 0.6
_MOSTLY = 0.5
_SHORT_STEP_S = 0.05

_AROUND = (Use.WORKER_OVERHEAD, *SERVICES, Use.OTHER_PROCESSES)
_OVERHEAD = (Use.WORKER_OVERHEAD, *SERVICES, Use.WAIT_DISPATCH)
_UNFOLDING = (Use.UNFOLDING, Use.WAIT_UNFOLDING)
_FOR_EACH_STEP = (*_OVERHEAD, *_UNFOLDING, Use.WAIT_DISK, Use.WAIT_COPY, Use.WAIT_COMMIT)
_DEPENDENCES = (Use.SIMULATION, Use.WAIT_TASK, Use.NO_PARTITION)


class Cause(NamedTuple):
    what: str
    advice: str


class Bottleneck:
    def __init__(
        self, record: RunRecord, window: Window, nodes: Mapping[str, NodeState], cores: int
    ) -> None:
        self._record = record
        self._window = window
        self._nodes = nodes
        self._cores = cores
        self._layout = record.plan.layout(record.published)
        reports = {name: nodes[name].report for name in window.nodes if name in nodes}
        usual = statistics.median_high([each.clock for each in reports.values()] or [1.0])
        speeds = {  # An idle CPU can be nearly twice as fast as a busy one of the same kind.
            name: each.speed * (each.clock / usual if each.clock < usual / 2 else 1)
            for name, each in reports.items()
        }
        typical = statistics.median_high(speeds.values() or [1.0])
        self._slow = {name: s / typical for name, s in speeds.items() if s / typical < _SLOW}

    def verdict(self) -> str:
        lost = self._lost()
        by_use = self._causes(lost)
        causes: defaultdict[Cause, float] = defaultdict(float)
        for use, cause in by_use.items():
            causes[cause] += lost[use]
        cause = max(causes, key=causes.__getitem__)
        # A run that keeps waiting for its copies would gain nothing from mending a larger loss.
        if lost[Use.WAIT_DISK] + lost[Use.WAIT_COPY] > (1 - WELL_USED) * sum(self._window.total):
            cause = by_use[Use.WAIT_DISK]
        # A slow node is worth a word even where the others make up for it.
        if self._window.efficiency >= WELL_USED and not (self._slow and cause == self._slowness()):
            return self._full_speed()
        share = causes[cause] / (sum(causes.values()) or 1)
        return f"{cause.what} ({share:.0%} of the lost time); {cause.advice}"

    def _causes(self, lost: list[float]) -> dict[Use, Cause]:
        by_use = {use: self._cause(use, lost) for use in Use}
        if self._window.step_s < _SHORT_STEP_S:
            rate = f"unfolding, saving and publishing {1 / self._window.step_s:.0f} a second"
            cause = Cause(f"short steps: {rate} is the limit", "put more timesteps in a step")
            by_use |= dict.fromkeys(_FOR_EACH_STEP, cause)
        return by_use

    def _lost(self) -> list[float]:
        window, total = self._window, self._window.total
        lost = list(window.lost)
        # A slow node sheds its work, and then seems to wait for the nodes that took it.
        # With fewer partitions than nodes, it would have had none at any speed.
        shedding = self._slow if self._record.spec.partitions >= len(window.nodes) else {}
        shed_s = sum(window.nodes[name][use] for name in shedding for use in FOR_OTHERS)
        waiting_s = sum(lost[use] for use in (Use.SIMULATION, Use.ANALYSIS, Use.NO_PARTITION))
        for use in (Use.SIMULATION, Use.ANALYSIS, Use.NO_PARTITION):
            moved_s = lost[use] * min(1.0, shed_s / (waiting_s or 1))
            lost[Use.OTHER_PROCESSES] += moved_s
            lost[use] -= moved_s
        # A wait for a task is in part a wait for what made it take longer.
        inside_s = sum(total[use] for use in (Use.SIMULATION, Use.ANALYSIS, Use.BLOCKED))
        held_s = inside_s + sum(total[use] for use in _AROUND) or 1
        for wait in (Use.WAIT_TASK, Use.WAIT_HALO, Use.WAIT_ANALYSIS):
            for use in _AROUND:
                lost[use] += lost[wait] * total[use] / held_s
            lost[wait] *= inside_s / held_s
        return lost

    def _cause(self, use: Use, lost: list[float]) -> Cause:
        window = self._window
        match use:
            case Use.SIMULATION | Use.WAIT_TASK | Use.NO_PARTITION:
                return self._dependences(lost)
            case Use.ANALYSIS | Use.WAIT_ANALYSIS:
                return self._analysis()
            case Use.WIDE_TASK:
                return self._wide()
            case Use.OTHER_PROCESSES:
                return self._slowness()
            case Use.WAIT_DISK | Use.WAIT_COPY:
                return self._saving()
            case Use.WAIT_NETWORK:
                return Cause(
                    f"network-bound: blocks from {self._sender()} are long on their way",
                    "exchange fewer or smaller halos, or use fewer nodes",
                )
            case Use.LINKS:
                return Cause(
                    "halos: sending them takes the tasks' cores",
                    "exchange fewer or smaller halos, or use fewer nodes",
                )
            case Use.VAULT:
                return Cause(
                    "saving: writing and sending copies takes the tasks' cores",
                    "save fewer or smaller snapshots",
                )
            case Use.WAIT_HALO:
                return Cause(
                    f"halos: the nodes wait for each other by turns, most for {self._sender()}",
                    "give each node more partitions, so that it has work meanwhile",
                )
            case Use.WAIT_MEMORY:
                return Cause(
                    "memory-bound: the simulation waits for the analysis to make room on "
                    + window.worst(use),
                    "use more nodes, or smaller snapshots",
                )
            case Use.WAIT_OTHER_RUN:
                node = self._nodes.get(name := window.worst(use))
                runs = [meter.run for meter in node.report.meters] if node else []
                other = next((f"run {r}" for r in runs if r != self._record.id), "another run")
                return Cause(
                    f"shared cores: it waits while {other} has the cores of {name}",
                    "wait for that run to end, or add nodes",
                )
            case Use.WAIT_POLICY:
                policy = self._record.spec.policy
                return Cause(f"policy {policy} leaves cores idle", "use the policy auto")
            case Use.UNFOLDING | Use.WAIT_UNFOLDING:
                return Cause(
                    "unfolding: declaring each step's tasks takes long",
                    "use lockstep.repeat, and compute only inside tasks",
                )
            case Use.BLOCKED:
                return Cause(
                    "blocked tasks: they hold their cores while they wait for a file or the like",
                    "read inputs once, in start()",
                )
            case Use.RECOVERY:
                loading = f"loading the program on {window.worst(use)}"
                return Cause(loading, "this passes by itself")
            case Use.WAIT_COMMIT:
                return Cause(
                    "publishing: every node waits for the others' copies and for the leader",
                    "put more timesteps in a step",
                )
        return Cause(
            "overhead-bound: the runtime's work around each task is the limit",
            "use longer tasks, or fewer partitions",
        )

    def _dependences(self, lost: list[float]) -> Cause:
        """Cores wait for the simulation's own tasks, on their node or on a busier one."""
        window, partitions = self._window, self._record.spec.partitions
        task, idle_s = window.awaited(Side.SIMULATION) or (None, 0.0)
        waits_s = window.total[Use.WAIT_TASK] + window.total[Use.WIDE_TASK]
        culprit = task if idle_s > _MOSTLY * waits_s else None
        uneven = lost[Use.SIMULATION] > _MOSTLY * sum(lost[use] for use in _DEPENDENCES)
        if task and task.wide:
            return self._wide()
        if culprit and culprit.serial:
            return Cause(
                f"serial task: cores wait for {culprit.name}, of partition {culprit.partition}",
                "split it into tasks that can run side by side",
            )
        if hot := self._hot(uneven):
            return hot
        if partitions < self._cores:
            return Cause(
                f"too few partitions: {partitions:,} for {count(self._cores, 'core')}",
                "use more partitions or tasks, or fewer nodes",
            )
        if uneven:
            moves = self._record.spec.policy.moves
            return Cause(
                f"uneven load: the others wait for {window.critical}, which has more work",
                "use more partitions" if moves else "use the policy auto, which moves work",
            )
        name = f", most for {task.name}" if task else ""
        return Cause(
            f"too few tasks are ready: they wait for each other{name}",
            "use more partitions or tasks, or fewer nodes",
        )

    def _hot(self, uneven: bool) -> Cause | None:
        """A partition that costs much is to blame only if cores wait for it, or for its node."""
        window, hot = self._window, self._window.hot
        if not hot:
            return None
        first = max(hot, key=hot.__getitem__)
        owner = self._layout.owner(first)
        waits = {task: s for task, s in window.tasks.items() if task.side is Side.SIMULATION}
        idle_s = sum(s for task, s in waits.items() if task.partition in hot)
        if idle_s <= _MOSTLY * sum(waits.values()) and not (uneven and owner == window.critical):
            return None
        if owner in self._slow:  # A slow CPU makes its partitions look hot.
            return self._slowness()
        more = f", and {len(hot) - 1:,} more cost over twice as much" * (len(hot) > 1)
        return Cause(
            f"hot partition: {first} on {owner} costs {hot[first]:.1f} times the others{more}",
            f"give {'them' if more else 'it'} more tasks, or use more partitions",
        )

    def _analysis(self) -> Cause:
        task, _ = self._window.awaited(Side.ANALYSIS) or (None, 0.0)
        name = f"task {task.name}" if task else f"work on {self._window.critical}"
        return Cause(
            f"analysis-bound: the simulation waits for the analysis, most for its {name}",
            "split the analysis into more tasks, or make it cheaper",
        )

    def _wide(self) -> Cause:
        tasks = {task: idle_s for task, idle_s in self._window.tasks.items() if task.wide}
        name = max(tasks, key=tasks.__getitem__).name if tasks else "it"
        return Cause(
            f"wide task: {name} runs on one node, and does not fill {count(self._cores, 'core')}",
            "give the run fewer nodes or cores, or a larger system",
        )

    def _slowness(self) -> Cause:
        if not self._slow:
            total = self._window.total
            had_s = total[Use.SIMULATION] + total[Use.ANALYSIS] + total[Use.WORKER_OVERHEAD]
            share = had_s / (had_s + total[Use.OTHER_PROCESSES] or 1)
            return Cause(
                f"other processes: they leave tasks only {share:.0%} of their cores' time",
                "stop what else runs on these CPUs, or raise the CPU quota",
            )
        name = min(self._slow, key=self._slow.__getitem__)
        return Cause(
            f"slow node: {name} runs at {self._slow[name]:.0%} of the others' speed",
            "look for other processes or throttling there, or drain it",
        )

    def _saving(self) -> Cause:
        """A second copy waits for the network and then for a disk. The vaults time both."""
        name = self._window.worst(Use.WAIT_DISK, Use.WAIT_COPY)
        partner = self._layout.partner_of.get(name, "")
        own = self._window.nodes[name]
        if own[Use.WAIT_COPY] > own[Use.WAIT_DISK] and {name, partner} <= self._nodes.keys():
            disks = self._nodes[name].report.disk, self._nodes[partner].report.disk
            if disks[0].send_busy > disks[1].write_busy:
                return Cause(
                    f"network-bound: {name} waits for its copies to reach {partner}",
                    "save fewer or smaller snapshots, or use more nodes",
                )
            name = partner
        return Cause(
            f"disk-bound: {name} takes long to write its copies",
            "save fewer or smaller snapshots, or use a faster disk",
        )

    def _sender(self) -> str:
        senders = self._window.senders
        return max(senders, key=senders.__getitem__, default=self._window.critical)

    def _full_speed(self) -> str:
        """Nothing is wrong: it would be faster only with more cores, or less work."""
        costs_s = self._window.costs_s
        analysis = costs_s[Side.ANALYSIS] / (sum(costs_s) or 1)
        if analysis > _LOPSIDED:
            return f"analysis-bound, with {analysis:.0%} of the work"
        if analysis < 1 - _LOPSIDED:
            return f"simulation-bound, with {1 - analysis:.0%} of the work"
        return "compute-bound, with the work even between the two programs"
