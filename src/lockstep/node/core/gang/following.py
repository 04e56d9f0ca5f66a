"""Moves single cores into and out of a gang's turn. See journal/following-the-grants.md."""

from collections.abc import Callable

from lockstep.node.core.scheduling.core_table import CoreTable
from lockstep.node.core.scheduling.ready_queue import Tenant
from lockstep.node.core.scheduling.rows import Row
from lockstep.protocol.work import Offer, Recall

_PATIENCE, _PATIENCE_S_MIN = 0.005, 0.02
"""Of a step. Each move costs the ranks a new division, so a wish must last this long."""


class Following:
    """For one turn."""

    def __init__(
        self, step_s: float, tell: Callable[[Offer | Recall], None], wake: Callable[[float], None]
    ) -> None:
        self._patience_s = max(_PATIENCE * step_s, _PATIENCE_S_MIN)
        self._tell, self._wake = tell, wake
        self._target: int | None = None
        self._due_at: float | None = None
        self._recalled: set[int] = set()
        self._is_ending = False

    def on_vacated(self, core: int) -> None:
        self._is_ending |= core not in self._recalled
        self._recalled.discard(core)

    def follow(
        self, table: CoreTable, turn: Row, wanted: int, guests: Tenant | None, now: float
    ) -> None:
        """Before free cores are given out. It may suspend the tasks of `guests`."""
        if self._is_ending:
            return
        held = table.cores_of(turn)
        movable = [core for core in reversed(held[1:]) if core not in self._recalled]
        # A guest runs only in the waits. If another core idles, the ranks can have that instead.
        stuck = [core for core in movable if table.rows[core].item][: len(table.free)]
        target = self._target = self._target or len(held)
        if wanted == target and not stuck:
            self._due_at = None
        elif self._due_at is None:
            self._due_at = now + self._patience_s
            self._wake(self._patience_s)
        is_due = self._due_at is not None and now >= self._due_at
        if is_due:
            target, self._target, self._due_at = wanted, wanted, None
        # Both halves of a swap go out together, so that the ranks divide their work only once.
        lacking = target - len(held)
        swaps = is_due * min(len(stuck), max(0, len(table.free) - max(0, lacking)))
        for core in table.cores_for(guests)[: max(0, lacking + swaps)]:
            table.grow(turn, core, now)
            self._tell(Offer(core))
        surplus = max(1 + len(movable) - target, swaps)
        for core in sorted(movable, key=lambda core: not table.rows[core].item)[:surplus]:
            self._recalled.add(core)
            self._tell(Recall(core))
