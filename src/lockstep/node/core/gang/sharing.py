"""How a gang and its analysis share a node's cores. See journal/gang-pauses.md."""

from lockstep.node.core.scheduling.core_table import CoreTable
from lockstep.node.core.scheduling.costs import LENGTHY_S
from lockstep.protocol.gang import Figures, roams
from lockstep.protocol.graph import Side
from lockstep.protocol.record import RunRecord

_PATIENCE = 0.01
"""Of a step: for so long, cores may idle so that the last tasks of an analysis need not wait."""

_OVERDUE_S, _OVERDUE_LENGTHY_S = 3.0, 15.0
"""The same for the first result after a recovery, which must not wait for a further long step."""

_PAUSE_S = 0.05
"""What a step loses beyond the analysis's work, to its chains of tasks and to the services."""
_SPARE_FROM_CORES = 4
_SPARE_HYSTERESIS = 1.5
_FIRST_STEP_S = 3.0  # A guess, for the first launch. Short steps lose little before the second.

_SHORT_STEP_S = 2.0
"""After a longer one, a pause costs little and brings its result much sooner."""

MOVES_S = 0.05
"""What a malleable gang loses at least, if it gives up a core and takes it back."""

FENCE_S = 0.02
"""For so long, a gang that makes no pause keeps its rows while it waits for its other nodes."""


def wants_pause(record: RunRecord, figures: Figures) -> bool:
    """Whether the analysis gets all cores after the turn that begins with these `figures`."""
    is_short = record.spec.policy.name == "auto" and figures.turn_s < _SHORT_STEP_S
    return figures.needs_pause or figures.is_shared or not is_short


def wants_spare(record: RunRecord, cores: int, step_s: float, has_one: bool) -> bool:
    """Whether an elastic gang loses less by leaving a core to the rest than by pausing."""
    leeway = _SPARE_HYSTERESIS ** (1 if has_one else -1) if step_s else 1.0
    may_spare = record.spec.policy.name == "auto" and cores >= _SPARE_FROM_CORES
    return may_spare and (step_s or _FIRST_STEP_S) / (cores - 1) < leeway * _PAUSE_S


def patience_s(is_overdue: bool, step_s: float) -> float:
    overdue_s = _OVERDUE_LENGTHY_S if step_s > LENGTHY_S else _OVERDUE_S
    return max(_PATIENCE * step_s, overdue_s * is_overdue)


def cores_for(record: RunRecord, table: CoreTable) -> int:
    """Those that a gang's ranks may use on a node. Its first turn may come before its grant."""
    lends = record.spec.policy.lends
    if lends and record.id not in table.granted:
        return max(1, len(table.rows) // (len(table.granted) + 1))
    return max(
        1, sum(table.owned[record.id, side] for side in (Side if lends else [Side.SIMULATION]))
    )


def rows_for(ranks: int, record: RunRecord, table: CoreTable) -> int:
    """If the fullest row sets the pace, a gang takes no row that would not make that emptier."""
    cores = cores_for(record, table)
    if record.spec.threads > 1:
        return min(record.spec.threads, cores)
    if record.spec.independent or roams(ranks, cores):
        return min(ranks, cores)
    return -(-ranks // -(-ranks // cores))


class Courtesy:
    """Says when the analysis has had its turn."""

    def __init__(self) -> None:
        self._until: float | None = None

    def wait_s(
        self, waiting: int, busy: int, rows: int, limit_s: float, now: float
    ) -> float | None:
        """For how much longer the gang holds back. None means until something else happens.

        The analysis has `waiting` tasks, and runs on `busy` of the `rows` that the gang wants.
        """
        if waiting or 2 * busy > rows:
            return None
        if self._until is None:
            self._until = now + limit_s
            return self._until - now
        return None if now < self._until else 0.0

    def reset(self) -> None:
        self._until = None
