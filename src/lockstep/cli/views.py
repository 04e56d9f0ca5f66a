"""Runs and nodes as text, and as the JSON that scripts read."""

from collections.abc import Iterable, Sequence
from typing import Any

from msgspec import structs

from lockstep.cli.live import plain
from lockstep.client.outline import outline
from lockstep.protocol.client import ClusterStatus, NodeStatus, RunStatus
from lockstep.protocol.drains import dispute
from lockstep.words import count

_NODE_ROWS_MAX = 32


def run_fields(status: RunStatus) -> dict[str, Any]:
    record = status.record
    return outline(status) | {
        "submitted_at": record.submitted_at,
        "cores": dict(zip(("simulation", "analysis"), status.cores, strict=True)),
        "degraded": record.degraded,
        "error": record.error,
        "totals": record.totals,
    }


def cluster_fields(status: ClusterStatus) -> dict[str, Any]:
    return {
        "leader": status.leader,
        "epoch": status.epoch,
        "ledger": status.ledger,
        "disputed": status.disputed,
        "nodes": [_node_fields(node) for node in status.nodes],
        "runs": [run_fields(run) for run in status.runs],
    }


def _node_fields(node: NodeStatus) -> dict[str, Any]:
    fields = structs.asdict(node)
    return structs.asdict(fields.pop("member")) | fields


def run_text(status: RunStatus) -> str:
    record = status.record
    line = f"{record.id} is {record.phase}: {record.published + 1}/{record.spec.steps} published"
    if record.phase.active:
        line += f", lag {record.saved - record.published}, {count(status.nodes, 'node')}"
        line += ", cores {} sim + {} analysis".format(*status.cores)
    if status.reason and not record.error:
        line += f"; {status.reason}"
    return "\n".join(map(plain, [line, *record.error.splitlines()]))


def runs_table(runs: Sequence[RunStatus]) -> str:
    rows = [
        (
            run.record.id,
            run.record.user,
            run.record.phase,
            f"{run.record.published + 1}/{run.record.spec.steps}",
            run.nodes,
            "{}+{}".format(*run.cores),
            run.reason or run.record.error.partition("\n")[0],
        )
        for run in runs
    ]
    heads = ("RUN", "USER", "PHASE", "PUBLISHED", "NODES", "CORES", "WHY")
    return table([heads, *rows]) if rows else "There are no runs."


def cluster_text(status: ClusterStatus) -> str:
    """Of many nodes, it lists those that are in trouble or slow."""
    up = [node for node in status.nodes if node.state == "up"]
    lines = [
        f"{plain(status.leader)} leads, in epoch {status.epoch}. {len(up)} of "
        f"{count(len(status.nodes), 'node')} up, with {count(sum(n.cores for n in up), 'core')}."
    ]
    shown = sorted(status.nodes, key=lambda node: (_state(node) == "up", node.speed))
    del shown[_NODE_ROWS_MAX:]
    rows = [
        (
            node.member.name,
            node.member.machine,
            _state(node),
            "{}+{}/{}".format(*node.granted, node.cores),
            f"{node.busy:.0%}",
            f"{node.speed:.2f}",
            f"{node.disk_free_bytes / 1e9:.0f} GB",
        )
        for node in sorted(shown, key=lambda node: node.member.name)
    ]
    heads = ("NODE", "MACHINE", "STATE", "CORES", "BUSY", "SPEED", "DISK FREE")
    if rows:
        hidden = len(status.nodes) - len(shown)
        lines.append(table([heads, *rows]) + (f"\nand {hidden} more (--json)" if hidden else ""))
    if refused := [node for node in status.nodes if node.state == "refused"]:
        lines.append(plain(f"{refused[0].member.name} is refused, since {refused[0].reason}."))
    lines += [plain(f"{n.member.name} is {each}.") for n in status.nodes for each in n.aside]
    lines += [plain(f"{dispute(node)}.") for node in status.disputed]
    if status.ledger:
        lines.append(plain(f"The ledger: {status.ledger}."))
    live = [run for run in status.runs if not run.record.phase.stopped]
    return "\n\n".join([*lines, runs_table(live) if live else "No run is queued or running."])


def _state(node: NodeStatus) -> str:
    return "set aside" if node.aside and node.state == "up" else node.state


def table(rows: Iterable[Sequence[object]]) -> str:
    cells = [[plain(str(cell)) for cell in row] for row in rows]
    widths = [max(map(len, column)) for column in zip(*cells, strict=True)]
    return "\n".join("  ".join(map(str.ljust, row, widths)).rstrip() for row in cells)
