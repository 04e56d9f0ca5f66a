"""What users are shown of a run and of a node."""

from collections.abc import Container, Mapping

from msgspec import structs

from lockstep.controller.core.diagnosis import probation, summary
from lockstep.controller.core.membership.known_nodes import Known
from lockstep.controller.core.membership.nodes import Membership
from lockstep.controller.core.recovery.round import failed_of_a_loss
from lockstep.controller.core.repair import retention, shortage, stopped_runs
from lockstep.controller.core.runs import orders
from lockstep.controller.core.runs.coordinator import Coordinator
from lockstep.protocol.client import NodeStatus, RunStatus
from lockstep.protocol.record import Member, Plan
from lockstep.words import few


def of_run(run: Coordinator, membership: Membership, now: float) -> RunStatus:
    record, accounts, up = run.record, run.accounts, membership.up
    active = record.phase.active
    meters = [accounts.meters.get(name) for name in record.plan.owners] if active else []
    simulated = min((meter.simulated if meter else -1 for meter in meters), default=-1)
    totals = accounts.totals(now) if active else record.totals
    stores = dict.fromkeys((*record.keepers, *record.archives))
    is_held = orders.lacks_change(run.orders, record)
    return RunStatus(
        structs.replace(record, plan=Plan(), totals=totals),
        max(simulated, record.saved),
        len(record.plan.crew) * active,
        accounts.cores() if active else (0, 0),
        (run.incomplete if is_held else "") or summary.reason(run, membership, now),
        [up[name].member for name in stores if name in up],
        unsettled=run.unsettled,
        incomplete=run.incomplete,
        diagnosis=accounts.breakdown.verdict.line,
        lost=failed_of_a_loss(record),
        alone=run.alone,
    )


def of_nodes(
    known: Mapping[str, Known], membership: Membership, runs: list[Coordinator]
) -> list[NodeStatus]:
    active = [run for run in runs if run.record.phase.active]
    listed = {**_awaited(runs, membership), **known}
    nodes = (
        _of_node(name, membership, active, runs)
        if name in membership.nodes
        else _absent(name, each)
        for name, each in sorted(listed.items(), key=lambda item: (len(item[0]), item[0]))
    )
    return [_with_risks(n, membership, runs, known) if n.state == "silent" else n for n in nodes]


def of_unlisted(name: str, membership: Membership, runs: list[Coordinator]) -> list[NodeStatus]:
    """A node that was forgotten, if a run names it."""
    named = [run.record.plan.member[name] for run in runs if name in run.record.plan.member]
    nodes = [_absent(name, Known(each.machine, 0)) for each in named[:1]]
    return [_with_risks(each, membership, runs, ()) for each in nodes]


def _awaited(runs: list[Coordinator], membership: Membership) -> dict[str, Known]:
    """The ledger may have forgotten a node that a run waits for."""
    return {
        each.name: Known(each.machine, 0)
        for run in runs
        if run.waiting or run.unmended or shortage.lost_result(run.record, membership)
        for each in run.record.plan.members
        if each.name not in membership.up and each.name not in membership.given_up
        if _at_risk(run, membership, each.name)
    }


def _at_risk(run: Coordinator, membership: Membership, name: str) -> str:
    return retention.at_risk(run.record, membership, run.accounts.meters, name, run.at_risk(name))


def _with_risks(
    node: NodeStatus, membership: Membership, runs: list[Coordinator], known: Container[str]
) -> NodeStatus:
    risks = ((run.record.id, _at_risk(run, membership, node.member.name)) for run in runs)
    at_risk = [f"{steps} in run {run}" for run, steps in risks if steps]
    return structs.replace(node, at_risk=at_risk, forgotten=node.member.name not in known)


def _absent(name: str, known: Known) -> NodeStatus:
    member = Member(name, known.machine, 0, "", 0, 0)
    return NodeStatus(member, "silent", known.cores, (0, 0), 0.0, 0.0, 0.0, 0, 0, 0, [])


def _of_node(
    name: str, membership: Membership, active: list[Coordinator], runs: list[Coordinator]
) -> NodeStatus:
    node, report = membership.nodes[name], membership.nodes[name].report
    state, reason = membership.trouble(name) or "up", membership.refusal(name)
    if state in ("up", "disk failing") and name in membership.draining:
        reason = next(filter(None, (_need(run, membership, name) for run in runs)), "")
        if not reason and name in membership.outgoing_voters:
            reason = "the quorum for orders, until another node votes in its place"
        state = "draining" if reason else "drained"
    here = [run for run in active if name in run.accounts.splits]
    splits = [run.accounts.splits[name] for run in here]
    simulation = sum(split.simulation for split in splits)
    held = sum(task.cores for task in report.long_tasks)  # Accounts see a task only as it ends.
    busy = max(held, sum(run.accounts.busy.get(name, 0.0) for run in here)) / (node.cores or 1)
    lags = [meter.gauges[0].position - meter.gauges[1].position for meter in report.meters]
    return NodeStatus(
        node.member,
        state,
        node.cores,
        (simulation, sum(split.cores for split in splits) - simulation),
        min(1.0, busy),
        report.speed,
        max([0.0, *lags]),
        report.memory_bytes,
        report.disk.free_bytes,
        report.grants_refused,
        [run.record.id for run in here],
        reason,
        aside=probation.of_node(name, membership),
        is_virtual=node.hello.is_virtual,
    )


def _need(run: Coordinator, membership: Membership, name: str) -> str:
    record = stopped_runs.as_if_queued(run.record) if run.mender else run.record
    if record.phase.active:
        holds = run.waiting or "it works for the run, or holds its latest snapshots"
    elif record.rivals:
        holds = "the run has two histories, and nothing is moved until it is resumed or deleted"
    elif run.mender is None:
        holds = stopped_runs.COPYING
    else:
        holds = run.mender.need(record, name) if record.plan.layouts else run.mender.need_vote()
    reason = retention.need(record, membership, run.accounts.meters, name, holds)
    if record.rivals and name in run.audience.nodes:
        reason = holds  # The record does not name the holders of the other history.
    if reason and name in membership.indispensable:
        reason = "a running run needs more memory than the other nodes have: pause it, or add one"
    elif reason and name in membership.stores():
        reason = "fewer than two other machines are in service"
    elif reason and (full := [n for n in membership.stores() if membership.up[n].report.disk.full]):
        reason += f"; no room is left on {few(full)}"
    return reason and f"run {record.id}: {reason}"
