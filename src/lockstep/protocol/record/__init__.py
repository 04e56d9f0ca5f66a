"""A run's one ledger record, and its parts.

In reading order: names, spec, plan, run_record.
"""

from lockstep.protocol.record.names import Copy, Key, Kind, Member, Term
from lockstep.protocol.record.plan import Extent, Homes, Plan, Restore
from lockstep.protocol.record.run_record import (
    RECORD_FORMAT,
    Fallback,
    Mark,
    Phase,
    ProgramUse,
    ReleaseUse,
    Remnant,
    RunRecord,
    SavedStep,
    Totals,
    Unheard,
)
from lockstep.protocol.record.spec import (
    LAG_STEPS_MAX,
    PARTITIONS_MAX,
    SNAPSHOTS_IN_MEMORY,
    RunSpec,
    steps_if_ended_by,
)

__all__ = [
    "LAG_STEPS_MAX",
    "PARTITIONS_MAX",
    "RECORD_FORMAT",
    "SNAPSHOTS_IN_MEMORY",
    "Copy",
    "Extent",
    "Fallback",
    "Homes",
    "Key",
    "Kind",
    "Mark",
    "Member",
    "Phase",
    "Plan",
    "ProgramUse",
    "ReleaseUse",
    "Remnant",
    "Restore",
    "RunRecord",
    "RunSpec",
    "SavedStep",
    "Term",
    "Totals",
    "Unheard",
    "steps_if_ended_by",
]
