"""Answers "why is my run slow?" in one line."""

from lockstep.controller.core.diagnosis import delays, probation
from lockstep.controller.core.diagnosis.bottleneck import WELL_USED, Bottleneck
from lockstep.controller.core.membership.nodes import Membership, NodeState
from lockstep.controller.core.recovery.round import failed_of_a_loss
from lockstep.controller.core.repair import shortage
from lockstep.controller.core.runs.coordinator import Coordinator
from lockstep.controller.core.runs.engines import STRANDED
from lockstep.protocol.control import REPORT_EVERY_S
from lockstep.protocol.record import Phase
from lockstep.words import few

_MEASURING = "measuring its first steps"
_SATURATED = 0.5
_QUIET_S = 3 * REPORT_EVERY_S


def reason(run: Coordinator, membership: Membership, now: float) -> str:
    short = shortage.describe(run.record, membership, now)
    setbacks = run.setbacks.describe(run.record) if run.record.phase.active else ""
    sick = (*probation.of_run(run.record, membership), *map(str, run.record.steps_in_doubt))
    notes = (_state(run, membership, now), setbacks, short, *sick, _of_checkpoints(run))
    return "; ".join(filter(None, notes))


def _of_checkpoints(run: Coordinator) -> str:
    record = run.record
    if failed_of_a_loss(record) or (record.phase is Phase.RECOVERING and run.awaits_machines):
        return record.checkpoints.remedy
    return record.checkpoints.trouble and f"no recent checkpoint ({record.checkpoints.trouble})"


def _state(run: Coordinator, membership: Membership, now: float) -> str:
    record = run.record
    if record.phase.active and (lost := shortage.lost_program(record, membership)):
        return "; ".join(filter(None, (run.waiting, lost)))
    if record.phase.active and run.rationed == STRANDED and not run.awaits_machines:
        return STRANDED
    match record.phase:
        case Phase.QUEUED if len(membership.up) < record.spec.nodes_min:
            return f"waiting for nodes: {len(membership.up)} of {record.spec.nodes_min} are up"
        case Phase.QUEUED:
            return "starting" if run.crew else run.rationed or "waiting for a node with cores"
        case Phase.RECOVERING:
            usual = "asking the nodes what they hold" if record.attempt else "starting"
            up = (name for name in record.plan.member if name in membership.up)
            full = [name for name in up if membership.up[name].report.disk.full]
            return (run.waiting or usual) + (f"; the disk of {full[0]} is full" if full else "")
        case Phase.RUNNING:
            names = sorted(record.plan.holders.union(record.writes_to, record.plan.crew))
            nodes = {name: membership.up[name] for name in names if name in membership.up}
            trouble = _halted(run, membership, nodes, now) or shortage.lost_result(
                record, membership
            )
            return trouble or _delay(run, nodes, now) or _bottleneck(run, membership, nodes)
    error = record.error.partition("\n")[0].rstrip(":")
    return error or shortage.lost_result(record, membership) or run.unmended or run.incomplete


def _halted(
    run: Coordinator, membership: Membership, nodes: dict[str, NodeState], now: float
) -> str:
    record = run.record
    if record.degraded:
        machine = record.plan.member[record.plan.layouts[0].nodes[0]].machine
        away = sorted({node.member.machine for node in membership.nodes.values()} - {machine})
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


def _bottleneck(run: Coordinator, membership: Membership, nodes: dict[str, NodeState]) -> str:
    record = run.record
    if record.saved >= record.last_step:
        return "publishing its last steps"
    if (window := run.accounts.breakdown.window()) is None:
        return _MEASURING
    rationed, crew = f"; {run.rationed}" if run.rationed else "", set(record.plan.crew)
    # Figures from nodes that it is losing, or has lost, would blame the program.
    if leaving := sorted(record.plan.owners - crew):
        most = "five" if record.spec.is_gang else "four"
        return f"handing {few(leaving)} over, within {most} steps{rationed}"
    if any(any(core_s) for name, core_s in window.nodes.items() if name not in crew):
        return f"measuring its steps on fewer nodes{rationed}"
    if membership.starved and window.efficiency < WELL_USED:
        cause = f"overloaded: the nodes wait for a CPU, and report {membership.late_s:.1f} s late"
    else:
        cores = sum(run.accounts.cores())
        cause = run.accounts.breakdown.judge(
            window,
            lambda before: Bottleneck(record, window, nodes, cores, run.size).verdict(before),
        ).line
    return f"{cause}{rationed} (efficiency now {window.efficiency:.0%})"


def _transfers(nodes: dict[str, NodeState]) -> str:
    """For overdue results, while the breakdown still describes the steps before them."""
    disks = {name: node.report.disk for name, node in nodes.items()}
    writer = max(disks, key=lambda name: disks[name].write_busy)
    if disks[writer].write_busy > _SATURATED:
        return f"disk-bound: {writer} writes {disks[writer].write_busy:.0%} of the time"
    sender = max(disks, key=lambda name: disks[name].send_busy)
    if disks[sender].send_busy > _SATURATED:
        return f"network-bound: {sender} sends copies {disks[sender].send_busy:.0%} of the time"
    return ""
