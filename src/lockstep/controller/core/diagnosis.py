"""Answers "why is my run slow?" in one line."""

import itertools
import statistics
from dataclasses import dataclass

from lockstep.controller.core import delays
from lockstep.controller.core.coordinator import Coordinator
from lockstep.controller.core.roster import NodeState, Roster
from lockstep.protocol import homes
from lockstep.protocol.client import StepStats
from lockstep.protocol.control import REPORT_EVERY_S
from lockstep.protocol.record import LAG_STEPS_MAX, Kind, Phase, RunRecord

_MEASURING = "measuring its first steps"
_SATURATED = 0.5
_WELL_USED = 0.8
_HELD_USEFULLY = 0.6
_SLOW = 0.7
_IN_TASKS = 0.5  # Unless its tasks, end to end, fill this much of a step, they are not the cause.
_HOT = 2.0
_LOPSIDED = 0.6
_SHORT_STEP_S = 0.03
_QUIET_S = 3 * REPORT_EVERY_S
_WINDOW_STEPS_MIN, _WINDOW_STEPS_MAX, _WINDOW_S = 3, 200, 2.0


@dataclass(frozen=True)
class _Recent:
    """The last few published steps. Whole steps hide the phases within each."""

    step_s: float
    work_s: float  # Core-seconds in a step's tasks.
    used: float  # Of the cores that it was granted.
    analysis: float  # Its part of the work.
    unpublished: float  # Computed steps that waited to be published, by Little's law.


def reason(run: Coordinator, roster: Roster, now: float) -> str:
    record = run.record
    match record.phase:
        case Phase.QUEUED if len(roster.up) < record.spec.nodes_min:
            return f"waiting for nodes: {len(roster.up)} of {record.spec.nodes_min} are up"
        case Phase.QUEUED:
            return "starting" if run.crew else run.rationed or "waiting for a node with cores"
        case Phase.RECOVERING:
            return run.waiting or (
                "asking the nodes what they hold" if record.attempt else "starting"
            )
        case Phase.RUNNING:
            names = sorted(record.plan.holders.union(record.writes_to, record.plan.crew))
            nodes = {name: roster.up[name] for name in names if name in roster.up}
            trouble = _halted(run, roster, nodes, now) or _lost_result(record, roster)
            return trouble or _delay(run, nodes, now) or _bottleneck(run, roster, nodes)
    error = record.error.partition("\n")[0].rstrip(":")
    return error or _lost_result(record, roster) or run.unmended


def _lost_result(record: RunRecord, roster: Roster) -> str:
    """A result that each of its keepers, or of its homes, has sought in vain if it is up."""
    stores = (name for name in (*record.keepers, *record.plan.homes.nodes) if name in roster.up)
    missing = {name: roster.up[name].report.disk.missing.get(record.id) for name in stores}
    for step in sorted({step for step in missing.values() if step is not None}):
        spread = step <= homes.spread_through(record)
        key = record.key(Kind.RESULT, step, 0)
        holders = homes.homes_of(record, key) if spread else record.keepers
        if {missing[name] for name in holders if name in missing} == {step}:
            return f"result {step} has no good copy on any node that is up"
    return ""


def _halted(run: Coordinator, roster: Roster, nodes: dict[str, NodeState], now: float) -> str:
    record = run.record
    if record.degraded:
        machine = record.plan.member[record.plan.layouts[0].nodes[0]].machine
        away = sorted({node.member.machine for node in roster.nodes.values()} - {machine})
        wanted = f"machine {away[0]} or another" if away else "a second machine"
        return f"waiting for {wanted}: only {machine} is up, and a step is saved on two"
    for name, node in nodes.items():
        if name in record.plan.holders and now - node.heard_at > _QUIET_S:
            return f"waiting for {name} (machine {node.member.machine}), which has gone silent"
    full = [name for name, node in nodes.items() if node.report.disk.full]
    return f"paused: the disk of {full[0]} is full" if full and _is_overdue(run, now) else ""


def _is_overdue(run: Coordinator, now: float) -> bool:
    """A disk can be too full for one run, and still have room for another."""
    return run.accounts.waited_s(now) > _QUIET_S + (run.accounts.step_s() or 0.0)


def _delay(run: Coordinator, nodes: dict[str, NodeState], now: float) -> str:
    record, accounts = run.record, run.accounts
    own = delays.long_task(record, accounts, nodes, now)
    if named := own or delays.held_cores(record, accounts, nodes):
        return named
    if not (nodes and delays.is_overdue(accounts, now)):
        return ""
    waiting = delays.no_result(record, accounts, _transfers(nodes), now)
    return waiting if accounts.step_s() else f"{_MEASURING}; {waiting}"


def _bottleneck(run: Coordinator, roster: Roster, nodes: dict[str, NodeState]) -> str:
    record = run.record
    workers = {name: node for name, node in nodes.items() if name in run.accounts.splits}
    if record.saved >= record.last_step:
        return "publishing its last steps"
    recent = _recent(run)
    if recent is None or not workers:
        return _MEASURING
    if slow := _slow_node(workers, recent):
        return slow
    held = sum(run.accounts.busy.get(name, 0.0) for name in workers) / max(
        1, sum(run.accounts.cores())
    )
    # Work counts only once it is published, so `used` alone dips while a backlog builds up.
    if recent.used >= (_HELD_USEFULLY if held >= _WELL_USED else _WELL_USED):
        cause = _full_speed(recent)
    elif roster.starved:
        cause = f"overloaded: the nodes wait for a CPU, and report {roster.late_s:.1f} s late"
    elif held >= _WELL_USED:
        cause = "overhead-bound: tasks are too short, or the machines are overloaded"
    else:
        cause = _idleness(run, nodes, recent)
    rationed = f"; {run.rationed}" if run.rationed else ""
    return f"{cause}{rationed} (efficiency now {recent.used:.0%})"


def _recent(run: Coordinator) -> _Recent | None:
    """The first step's time includes the start, so a window only ever begins at its end."""
    window: list[StepStats] = []
    for before in itertools.islice(reversed(run.accounts.history), _WINDOW_STEPS_MAX + 1):
        span_s = window[0].published_s - before.published_s if window else 0.0
        enough = len(window) >= _WINDOW_STEPS_MIN and span_s >= _WINDOW_S
        if enough or (len(window) == _WINDOW_STEPS_MAX and span_s):
            break
        window.append(before)
    else:
        return None
    analysis_s = sum(each.analysis_core_s for each in window)
    work_s = analysis_s + sum(each.simulation_core_s for each in window)
    cores = statistics.fmean(each.simulation_cores + each.analysis_cores for each in window)
    return _Recent(
        span_s / len(window),
        work_s / len(window),
        min(1.0, work_s / (cores * span_s or 1)),
        analysis_s / (work_s or 1),
        sum(each.latency_s for each in window) / span_s,
    )


def _slow_node(workers: dict[str, NodeState], recent: _Recent) -> str:
    typical = statistics.median_high(node.report.speed for node in workers.values())
    name = min(workers, key=lambda each: workers[each].report.speed)
    # Near-empty tasks lose their cores to the node's own agent, and that costs the run nothing.
    longest_s = recent.work_s / workers[name].report.speed
    if recent.step_s < _SHORT_STEP_S or longest_s < _IN_TASKS * recent.step_s:
        return ""
    if (speed := workers[name].report.speed / typical) < _SLOW:
        return f"slow node: {name} runs at {speed:.0%} of the others' speed"
    return f"slow nodes: tasks get only {typical:.0%} of their cores' time" * (typical < _SLOW)


def _transfers(nodes: dict[str, NodeState]) -> str:
    disks = {name: node.report.disk for name, node in nodes.items()}
    writer = max(disks, key=lambda name: disks[name].write_busy)
    if disks[writer].write_busy > _SATURATED:
        return f"disk-bound: {writer} writes {disks[writer].write_busy:.0%} of the time"
    sender = max(disks, key=lambda name: disks[name].send_busy)
    if disks[sender].send_busy > _SATURATED:
        return f"network-bound: {sender} sends copies {disks[sender].send_busy:.0%} of the time"
    return ""


def _idleness(run: Coordinator, nodes: dict[str, NodeState], recent: _Recent) -> str:
    meters = run.accounts.meters
    if short := [name for name in nodes if name in meters and meters[name].short_of_memory]:
        return f"memory-bound: the simulation waits for the analysis to make room on {short[0]}"
    if recent.step_s < _SHORT_STEP_S:
        return f"short steps: saving and publishing {1 / recent.step_s:.0f} a second is the limit"
    policy = run.record.spec.policy
    hint = _hot(run) or (
        "too few tasks are ready at a time, so use more partitions or tasks"
        if policy.lends
        else f"policy {policy} lends no cores"
    )
    if recent.unpublished > LAG_STEPS_MAX - 0.5:
        return _transfers(nodes) or f"analysis-bound: the simulation waits at the lag limit; {hint}"
    if recent.work_s < _IN_TASKS * recent.step_s:
        return _transfers(nodes) or (
            f"overhead-bound: a step takes {recent.step_s * 1000:,.0f} ms, "
            f"and all its tasks only {recent.work_s * 1000:,.0f} ms"
        )
    return hint if policy.lends else f"simulation-bound; {hint}"


def _hot(run: Coordinator) -> str:
    costs = run.planner.costs.last()
    partition = max(range(len(costs)), key=costs.__getitem__)
    others = (sum(costs) - costs[partition]) / max(len(costs) - 1, 1)
    if not others or (ratio := costs[partition] / others) < _HOT:
        return ""
    owner = run.record.plan.layouts[-1].owner(partition)
    return f"hot partition: {partition} on {owner} costs {ratio:.1f} times the others"


def _full_speed(recent: _Recent) -> str:
    """Nothing is wrong: it would be faster only with more cores, or less work."""
    if recent.analysis > _LOPSIDED:
        return f"analysis-bound, with {recent.analysis:.0%} of the work"
    if recent.analysis < 1 - _LOPSIDED:
        return f"simulation-bound, with {1 - recent.analysis:.0%} of the work"
    return "compute-bound, with the work even between the two programs"
