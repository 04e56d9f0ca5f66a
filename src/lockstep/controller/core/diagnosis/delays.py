"""Says what a run waits for while its results are overdue.

The other verdicts rest on published steps, and so still describe the time before the delay.
"""

from collections.abc import Mapping

from lockstep.controller.core.membership.nodes import NodeState
from lockstep.controller.core.metrics.totals import Accounts
from lockstep.protocol.control import LONG_TASK_S, LongTask
from lockstep.protocol.graph import START
from lockstep.protocol.record import RunRecord
from lockstep.words import count

_OVERDUE_STEPS = 3
_OVERDUE_FROM_S = 5.0

Nodes = Mapping[str, NodeState]


def is_overdue(accounts: Accounts, now: float) -> bool:
    return accounts.waited_s(now) > max(_OVERDUE_FROM_S, _OVERDUE_STEPS * (accounts.step_s() or 0))


def long_task(record: RunRecord, accounts: Accounts, nodes: Nodes, now: float) -> str:
    """The run's own task that holds it up. One that takes its usual time holds up nothing."""
    tasks = [
        (task, name)
        for name, node in nodes.items()
        for task in node.report.long_tasks
        if task.run == record.id
    ]
    if not tasks:
        return ""
    task, node = max(tasks, key=lambda each: each[0].rank())
    if not (is_overdue(accounts, now) or (task.late and task.age_s > (accounts.step_s() or 0))):
        return ""
    cores = sum(each.cores for each, _ in tasks)
    others = f"; tasks over {LONG_TASK_S:.0f} s hold {cores} cores" * (cores > 1)
    return f"long task: {_describe(task, node)}{others}"


def held_cores(record: RunRecord, accounts: Accounts, nodes: Nodes) -> str:
    """Another run's task on a core that this run was granted, and has a task ready for."""
    for name, node in nodes.items():
        others = [task for task in node.report.long_tasks if task.cores and task.run != record.id]
        meter, split = accounts.meters.get(name), accounts.splits.get(name)
        if others and meter and any(gauge.ready for gauge in meter.gauges):
            held = sum(task.cores for task in others)
            if held > node.cores - max(1, split.cores if split else 0):
                task = max(others, key=LongTask.rank)
                return (
                    f"waiting for cores: run {task.run} holds {task.cores} of "
                    f"{count(node.cores, 'core')} on {name}, and its {_describe(task, name)}"
                )
    return ""


def no_result(record: RunRecord, accounts: Accounts, cause: str, now: float) -> str:
    """For a delay that no single task explains."""
    step = record.published + 1
    if not cause:
        simulated = min(
            (accounts.meters[n].simulated for n in _owners(record, accounts)), default=-1
        )
        stage = (
            "analysis" if record.saved >= step else "saving" if simulated >= step else "simulation"
        )
        cause = f"it waits for the {stage} of step {step}, with {_busy(accounts)} busy"
    step_s = accounts.step_s()
    usual = f", where a step took {duration(step_s)}" if step_s else ""
    return f"no result for {duration(accounts.waited_s(now))}{usual}: {cause}"


def _busy(accounts: Accounts) -> str:
    """A task keeps a core that was taken back, and a node that has left keeps its last meter."""
    busy = held = 0
    for name, split in accounts.splits.items():
        meter = accounts.meters.get(name)
        running = sum(gauge.running for gauge in meter.gauges) if meter else 0
        busy, held = busy + running, held + max(running, split.cores)
    return f"{busy} of {count(held, 'core')}"


def _owners(record: RunRecord, accounts: Accounts) -> frozenset[str]:
    return record.plan.owners.intersection(accounts.meters)


def _describe(task: LongTask, node: str) -> str:
    step = "the start" if task.step == START else f"step {task.step}"
    partition = "shipped" if task.partition is None else f"partition {task.partition}"
    usual = f", where {duration(task.usual_s)} is usual" if task.late and task.usual_s else ""
    return (
        f"{task.side} task {task.name} ({step}, {partition}, on {node}) "
        f"has run for {duration(task.age_s)}{usual}"
    )


def duration(seconds: float) -> str:
    if seconds < 1:
        return f"{max(1, round(seconds * 1000))} ms"
    if seconds < 120:
        return f"{seconds:.0f} s"
    return f"{seconds / 60:.0f} min" if seconds < 7200 else f"{seconds / 3600:.1f} h"
