"""What every listing says of a run, as plain values for JSON."""

from typing import Any

from lockstep.protocol.client import RunStatus


def outline(status: RunStatus) -> dict[str, Any]:
    """`simulated`, `saved` and `published` are step numbers, and -1 before the first."""
    record = status.record
    return {
        "id": record.id,
        "name": record.spec.name,
        "user": record.user,
        "phase": record.phase,
        "policy": str(record.spec.policy),
        "steps": record.spec.steps,
        "simulated": status.simulated,
        "saved": record.saved,
        "published": record.published,
        "nodes": status.nodes,
        "reason": status.reason,
    }
