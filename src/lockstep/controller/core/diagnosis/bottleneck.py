"""Names what costs a run most of its lost time, what would help, and how much."""

import math
import statistics
from collections import defaultdict
from collections.abc import Mapping
from typing import NamedTuple

from lockstep.controller.core.diagnosis import grain
from lockstep.controller.core.membership.nodes import NodeState
from lockstep.controller.core.metrics.breakdown import FOR_OTHERS, Verdict, Window
from lockstep.controller.core.sharing.gang_size import GangSize, is_sized
from lockstep.protocol import remedies
from lockstep.protocol.graph import Side
from lockstep.protocol.record import RunRecord
from lockstep.protocol.uses import SERVICES, Use, held_s
from lockstep.words import count

WELL_USED = 0.8
_STILL_POOR = 0.85  # Once a cause has been named.
_STICKY = 1.4  # So much larger must another cause be to take its place.
_SLOW = 0.7
_LOPSIDED = 0.6
_MOSTLY = 0.5
_WAITERS = 3  # While some nodes wait for their own copies, so many times more wait for those.
_SHORT_STEP_S = 0.05
_SHORT_TASKS = 0.1  # The work around such tasks, over that in them.
_NEAR_EMPTY = 0.1  # Of the runtime's work. With so little in its steps, no node is to blame.
_COSTLY = 0.2
_LONGER = 10  # The factor that is advised for the length of a step.

_AROUND = (Use.WORKER_OVERHEAD, *SERVICES, Use.OTHER_PROCESSES)
_SAVING = (Use.WAIT_DISK, Use.WAIT_COPY)
_UNFOLDING = (Use.UNFOLDING, Use.WAIT_UNFOLDING)
_FOR_EACH_STEP = (*_UNFOLDING, *_SAVING, Use.AGENT, Use.VAULT, Use.WAIT_DISPATCH, Use.WAIT_COMMIT)
_COMPUTING = (Use.SIMULATION, Use.ANALYSIS, Use.WORKER_OVERHEAD)


class Cause(NamedTuple):
    kind: str
    detail: str
    remedy: str
    gain: float | None = None  # By default, that of removing the cause's own time.


_FINE_GRAIN = Cause("short tasks", "the work around them and the waits for them add up", "")


def _gain_without(part_s: float, whole_s: float) -> float:
    return whole_s / max(whole_s - part_s, 0.001 * whole_s)


class Bottleneck:
    def __init__(
        self,
        record: RunRecord,
        window: Window,
        nodes: Mapping[str, NodeState],
        cores: int,
        size: GangSize | None = None,
    ) -> None:
        self._record = record
        self._size = size
        self._window = window
        self._nodes = nodes
        self._cores = cores
        self._grain = grain.best(window, cores)
        self._layout = record.plan.layout(record.published)
        reports = {name: nodes[name].report for name in window.nodes if name in nodes}
        usual = statistics.median_high([each.clock for each in reports.values()] or [1.0])
        speeds = {  # An idle CPU can be nearly twice as fast as a busy one of the same kind.
            name: each.speed * (each.clock / usual if each.clock < usual / 2 else 1)
            for name, each in reports.items()
        }
        typical = statistics.median_high(speeds.values() or [1.0])
        self._slow = {name: s / typical for name, s in speeds.items() if s / typical < _SLOW}
        total = window.total
        runtime_s = total[Use.WORKER_OVERHEAD] + total[Use.UNFOLDING]
        if total[Use.SIMULATION] + total[Use.ANALYSIS] < _NEAR_EMPTY * runtime_s:
            self._slow = {}

    def verdict(self, before: Verdict) -> Verdict:
        verdict = self._of_the_largest_loss(before)
        return verdict._replace(line=verdict.line + self._costly_part())

    def _costly_part(self) -> str:
        """Of an analysis that has several, such as one measurement."""
        total, purposes = self._window.total, self._window.purposes
        if len(purposes) < 2:
            return ""
        name = max(purposes, key=purposes.__getitem__)
        analysis_s = max(total[Use.ANALYSIS], sum(purposes.values()))
        share = purposes[name] / (total[Use.SIMULATION] + analysis_s)
        return f"; `{name}` takes {share:.0%} of the computing time" * (share >= _COSTLY)

    def _of_the_largest_loss(self, before: Verdict) -> Verdict:
        lost, whole_s = self._lost(), sum(self._window.total)
        by_use = self._causes(lost)
        causes: defaultdict[str, float] = defaultdict(float)
        for use, cause in by_use.items():
            causes[cause.kind] += lost[use]
        kind = max(causes, key=lambda each: causes[each] * (_STICKY if each == before.kind else 1))
        cause = by_use[max((u for u in Use if by_use[u].kind == kind), key=lost.__getitem__)]
        # A run that keeps waiting for its copies would gain nothing from mending a larger loss.
        sticky = _STICKY if by_use[Use.WAIT_DISK].kind == before.kind else 1
        if sticky * sum(lost[use] for use in _SAVING) > (1 - WELL_USED) * whole_s:
            cause = by_use[Use.WAIT_DISK]
        # A slow node is worth a word even where the others make up for it.
        is_well = self._window.efficiency >= (_STILL_POOR if before.kind else WELL_USED)
        if is_well and cause.kind != "slow node":
            return Verdict("", self._full_speed())
        share = causes[cause.kind] / (sum(causes.values()) or 1)
        gain = cause.gain or _gain_without(causes[cause.kind], whole_s)
        line = f"{cause.kind}: {cause.detail} ({share:.0%} of the lost time)"
        if cause.remedy and gain >= grain.WORTHWHILE:
            advice = f"to be about {gain:.1f} times as fast, {cause.remedy}"
            return Verdict(cause.kind, f"{line}; {advice}")
        return self._without_remedy(Verdict(cause.kind, line), lost)

    def _without_remedy(self, loss: Verdict, lost: list[float]) -> Verdict:
        """The analysis's own time is no loss, but it is a cost that the user can cut."""
        total = self._window.total
        analysis_s = total[Use.ANALYSIS] + lost[Use.ANALYSIS] + lost[Use.WAIT_ANALYSIS]
        gain = _gain_without(analysis_s, sum(total))
        if gain < grain.WORTHWHILE:
            return Verdict(loss.kind, f"{loss.line}; no one change would gain much")
        advice = f"a cheaper analysis would make it up to {gain:.1f} times as fast"
        if total[Use.ANALYSIS] > _LOPSIDED * (total[Use.SIMULATION] + total[Use.ANALYSIS]):
            return Verdict("analysis-bound", f"{self._full_speed()}; {advice}")
        return Verdict(loss.kind, f"{loss.line}; {advice}")

    def _causes(self, lost: list[float]) -> dict[Use, Cause]:
        """Uses that have the same remedy are one cause."""
        window, by_use = self._window, {use: self._cause(use, lost) for use in Use}
        if self._grain.width < window.width or by_use[Use.WAIT_TASK] is _FINE_GRAIN:
            by_use[Use.LINKS] = by_use[Use.WORKER_OVERHEAD]
        if lost[Use.WAIT_COMMIT] < _WAITERS * sum(lost[use] for use in _SAVING):
            by_use[Use.WAIT_COMMIT] = by_use[Use.WAIT_COPY]
        if window.step_s < _SHORT_STEP_S:
            uses = (*_FOR_EACH_STEP, *grain.AROUND_TASKS)
            by_use |= dict.fromkeys(uses, self._short_steps(lost, uses))
        elif "step" in self._record.spec.remedies:  # Its users cannot change how a step is made.
            is_saving = sum(lost[u] for u in _SAVING) > _MOSTLY * sum(
                lost[u] for u in _FOR_EACH_STEP
            )
            others = [use for use in _FOR_EACH_STEP if not (is_saving and use in _SAVING)]
            by_use |= dict.fromkeys(others, self._short_steps(lost, _FOR_EACH_STEP))
        return by_use

    def _remedy(self, name: str, number: int = 0) -> str:
        return remedies.words(self._record.spec.remedies, name, number)

    def _short_steps(self, lost: list[float], uses: tuple[Use, ...]) -> Cause:
        """Longer steps also need less analysis for the same simulated time."""
        window, whole_s = self._window, sum(self._window.total)
        saved_s = (1 - 1 / _LONGER) * (window.total[Use.ANALYSIS] + sum(lost[u] for u in uses))
        return Cause(
            "short steps",
            f"unfolding, saving and publishing {1 / window.step_s:.2g} a second takes much time",
            self._remedy("step", _LONGER),
            whole_s / max(whole_s - saved_s, whole_s / _LONGER),
        )

    def _lost(self) -> list[float]:
        window, total = self._window, self._window.total
        lost = list(window.lost)
        # A slow node sheds its work, and then seems to wait for the nodes that took it.
        # With fewer partitions than nodes, it would have had none at any speed.
        # And if those nodes have idle cores themselves, the work that they took is not the limit.
        pace = window.nodes[window.critical]
        is_full = held_s(pace) > _LOPSIDED * sum(pace)
        is_shared = self._record.spec.partitions >= len(window.nodes)
        shedding = self._slow if is_full and is_shared else {}
        shed_s = sum(window.nodes[name][use] for name in shedding for use in FOR_OTHERS)
        waiting_s = sum(lost[use] for use in (Use.SIMULATION, Use.ANALYSIS, Use.NO_PARTITION))
        for use in (Use.SIMULATION, Use.ANALYSIS, Use.NO_PARTITION):
            moved_s = lost[use] * min(1.0, shed_s / (waiting_s or 1))
            lost[Use.OTHER_PROCESSES] += moved_s
            lost[use] -= moved_s
        # A wait for a task is in part a wait for what made it take longer.
        inside_s = sum(total[use] for use in (Use.SIMULATION, Use.ANALYSIS, Use.BLOCKED))
        taken_s = inside_s + sum(total[use] for use in _AROUND) or 1
        for wait in (Use.WAIT_TASK, Use.WAIT_HALO, Use.WAIT_ANALYSIS):
            for use in _AROUND:
                lost[use] += lost[wait] * total[use] / taken_s
            lost[wait] *= inside_s / taken_s
        return lost

    def _cause(self, use: Use, lost: list[float]) -> Cause:
        window = self._window
        match use:
            case Use.SIMULATION | Use.WAIT_TASK | Use.WAIT_HALO | Use.NO_PARTITION:
                return self._dependences(lost)
            case Use.ANALYSIS | Use.WAIT_ANALYSIS:
                return self._analysis()
            case Use.WIDE_TASK:
                return self._wide()
            case Use.WAIT_RANKS if self._slow:
                return self._slowness()
            case Use.WAIT_RANKS:
                return self._waiting_ranks()
            case Use.OTHER_PROCESSES:
                return self._slowness()
            case Use.WAIT_DISK | Use.WAIT_COPY:
                return self._saving()
            case Use.WAIT_NETWORK:
                detail = f"blocks from {self._sender()} are long on their way"
                return Cause("network-bound", detail, "use a faster network, or one node")
            case Use.LINKS:
                return Cause("halos", "sending them takes the tasks' cores", "use fewer nodes")
            case Use.VAULT:
                detail = "writing and sending copies takes the tasks' cores"
                return Cause("saving", detail, self._remedy("step", _LONGER))
            case Use.WAIT_MEMORY:
                return Cause(
                    "memory-bound",
                    f"the simulation waits for the analysis to make room on {window.worst(use)}",
                    "use more nodes, or smaller snapshots",
                )
            case Use.WAIT_OTHER_RUN:
                node = self._nodes.get(name := window.worst(use))
                runs = [meter.run for meter in node.report.meters] if node else []
                other = next((f"run {r}" for r in runs if r != self._record.id), "another run")
                detail = f"it waits while {other} has the cores of {name}"
                return Cause("shared cores", detail, "wait for that run to end, or add nodes")
            case Use.WAIT_POLICY:
                kind = f"policy {self._record.spec.policy} leaves cores idle"
                return Cause(kind, "tasks are ready meanwhile", "use the policy auto")
            case Use.UNFOLDING | Use.WAIT_UNFOLDING:
                detail = "declaring each step's tasks takes long"
                return Cause("unfolding", detail, self._remedy("unfolding"))
            case Use.BLOCKED:
                detail = "they hold their cores while they wait for a file or the like"
                return Cause("blocked tasks", detail, "read inputs once, in start()")
            case Use.RECOVERY:
                return Cause(f"loading the program on {window.worst(use)}", "this passes", "")
            case Use.WAIT_COMMIT:
                detail = "every node waits for the others' copies and for the leader"
                return Cause("publishing", detail, self._remedy("step", _LONGER))
        if self._grain.width < window.width:
            return self._regrained("too many tasks")
        return _FINE_GRAIN

    def _waiting_ranks(self) -> Cause:
        size, spec = self._size, self._record.spec
        detail = f"their shares of the work on {count(self._cores, 'core')} are small or uneven"
        cause = Cause("waiting ranks", detail, "")
        if size and size.waits_for_network():
            detail = f"the ranks wait for messages between {len(self._layout.nodes):,} nodes"
            cause = Cause("network-bound", detail, "use a network with a shorter round trip")
        if not (size and (fewer := size.fewer())) or fewer.gain < grain.WORTHWHILE:
            return cause
        remedy = f"use {count(fewer.nodes, 'node')}"
        if is_sized(spec) and fewer.nodes >= spec.nodes_min:
            remedy += ", as it will if enough steps remain"
        return cause._replace(remedy=remedy, gain=fewer.gain)

    def _dependences(self, lost: list[float]) -> Cause:
        """Cores wait for the simulation's own tasks, on their node or on a busier one."""
        window, spec, nodes = self._window, self._record.spec, len(self._window.nodes)
        task, idle_s = window.awaited(Side.SIMULATION) or (None, 0.0)
        waits_s = window.total[Use.WAIT_TASK] + window.total[Use.WIDE_TASK]
        culprit = task if idle_s > _MOSTLY * waits_s else None
        uneven = lost[Use.SIMULATION] > _MOSTLY * sum(lost[use] for use in grain.FOR_TASKS)
        if task and task.wide:
            return self._wide()
        if culprit and culprit.serial:
            detail = f"cores wait for {culprit.name}, of partition {culprit.partition}"
            return Cause("serial task", detail, self._remedy("serial"))
        if hot := self._hot(uneven):
            return hot
        if spec.partitions < nodes:
            return self._idle_nodes()
        if uneven and window.width >= self._cores:
            finer = self._remedy("partitions", 2 * spec.partitions)
            remedy = finer if spec.policy.moves else "use the policy auto, which moves work"
            detail = f"the others wait for {window.critical}, which has more work"
            return Cause("uneven load", detail, remedy)
        if self._grain.width > window.width:
            return self._regrained("too few tasks")
        around_s = sum(window.lost[use] for use in grain.AROUND_TASKS)
        if (
            self._grain.width == window.width
            and around_s > _SHORT_TASKS * window.total[Use.SIMULATION]
        ):
            return _FINE_GRAIN
        name = f", most for {task.name}" if task else ""
        return Cause("dependences", f"tasks wait for each other{name}", "")

    def _idle_nodes(self) -> Cause:
        """An elastic gang fills a node with one partition, but has no use for further ranks."""
        spec, cores, nodes = self._record.spec, self._cores, len(self._window.nodes)
        wanted, gain = cores if self._window.width < cores else nodes, None
        if spec.ranks_max:
            wanted = min(math.ceil(nodes * spec.ranks_max / max(cores, 1)), nodes)
            if wanted <= spec.partitions:
                detail = f"it can use {spec.ranks_max:,} of {count(cores, 'core')}"
                return Cause("small system", detail, "")
            gain = min(spec.ranks_max / max(cores, 1), 1) * nodes / spec.partitions
        detail = f"{spec.partitions:,} for {count(cores, 'core')} on {nodes:,} nodes"
        return Cause("too few partitions", detail, self._remedy("partitions", wanted), gain)

    def _regrained(self, kind: str) -> Cause:
        detail = f"{self._window.width:,} at a time for {count(self._cores, 'core')}"
        return Cause(kind, detail, self._remedy("tasks", self._grain.width), self._grain.gain)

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
        detail = f"{first} on {owner} costs {hot[first]:.1f} times the others{more}"
        wider = 2 * max(window.width, self._cores)
        return Cause("hot partition", detail, self._remedy("hot", wider))

    def _analysis(self) -> Cause:
        task, _ = self._window.awaited(Side.ANALYSIS) or (None, 0.0)
        name = f"task {task.name}" if task else f"work on {self._window.critical}"
        detail = f"the simulation waits for the analysis, most for its {name}"
        return Cause("analysis-bound", detail, self._remedy("analysis"))

    def _wide(self) -> Cause:
        tasks = {task: idle_s for task, idle_s in self._window.tasks.items() if task.wide}
        name = max(tasks, key=tasks.__getitem__).name if tasks else "it"
        detail = f"{name} runs on one node, and does not fill {count(self._cores, 'core')}"
        return Cause("wide task", detail, self._remedy("wide"))

    def _slowness(self) -> Cause:
        if not self._slow:
            total = self._window.total
            had_s = sum(total[use] for use in _COMPUTING)
            share = had_s / (had_s + total[Use.OTHER_PROCESSES] or 1)
            return Cause(
                "other processes",
                f"they leave tasks only {share:.0%} of their cores' time",
                "stop what else runs on these CPUs, or raise the CPU quota",
            )
        name = min(self._slow, key=self._slow.__getitem__)
        detail = f"{name} runs at {self._slow[name]:.0%} of the others' speed"
        return Cause("slow node", detail, "end the other processes or the throttling there")

    def _saving(self) -> Cause:
        """A second copy waits for the network and then for a disk. The vaults time both."""
        window = self._window
        name = window.worst(*_SAVING)
        partner, own = self._layout.partner_of.get(name, ""), window.nodes[name]
        # All idle time goes once the saving keeps up, whatever it was counted under.
        gain = sum(window.total) / max(held_s(window.total), 0.001 * sum(window.total))
        longer = self._remedy("step", math.ceil(2 * gain))
        if {name, partner} <= self._nodes.keys():
            here, there = self._nodes[name].report.disk, self._nodes[partner].report.disk
            writing_s = window.nodes[partner][Use.WAIT_DISK] if partner in window.nodes else 0.0
            is_far = own[Use.WAIT_COPY] > own[Use.WAIT_DISK]
            is_disk = there.write_busy > here.send_busy or writing_s > _MOSTLY * own[Use.WAIT_COPY]
            # On crowded cores a write is confirmed late although its disk is mostly idle.
            are_idle = max(here.write_busy, there.write_busy) < _MOSTLY * here.send_busy
            if (is_far and not is_disk) or (are_idle and here.send_busy > _MOSTLY):
                detail = f"{name} waits for its copies to reach {partner}"
                return Cause("network-bound", detail, f"{longer}, or use a faster network", gain)
            name = partner if is_far else name
        detail = f"{name} takes long to write its copies"
        return Cause(
            "disk-bound", detail, f"{longer}, or use a faster disk or smaller input files", gain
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
