"""Which nodes of a crew can work for a run, and for how long a recovery waits for the others."""

from collections.abc import Sequence

from lockstep.controller.core.membership.nodes import Membership
from lockstep.controller.core.placement.planner import Planner
from lockstep.protocol.record import RunRecord
from lockstep.words import few

_GRACE_S = 2.0  # Most programs load within it, which spares a move. The others get none.
_HUNG_S, _HUNG_FACTOR = 15.0, 8  # As for a task: beyond so many times the others' loading.
_USUAL_STEP_S = 15.0  # For a leader that has measured none.


def can_work(name: str, run: str, membership: Membership) -> bool:
    """Whether a node is up and has loaded the run's program. No other is given partitions."""
    node = membership.up.get(name)
    return node is not None and any(m.run == run and m.loaded for m in node.report.meters)


class Readiness:
    """Follows the crew through one recovery."""

    def __init__(self, membership: Membership, planner: Planner) -> None:
        self.ready: list[str] = []
        self._membership = membership
        self._planner = planner
        self._grew_at = 0.0
        self._began_at: float | None = None

    def awaited(self, record: RunRecord, crew: Sequence[str], is_start: bool, now: float) -> str:
        """Why no attempt should begin on the `ready` nodes yet, if so.

        A start waits for all, unless some seem to hang while most have loaded the same program.
        """
        if not crew:
            return "waiting for a node with cores"
        ready = [name for name in crew if can_work(name, record.id, self._membership)]
        self._began_at = self._began_at or now
        if len(ready) > len(self.ready):
            self._grew_at = now
            if is_start and not self.ready:
                self._planner.load_s = now - self._began_at
        self.ready = ready
        if len(ready) == len(crew) or (not is_start and self._suffice(record, crew, now)):
            return ""
        patience_s = _HUNG_S + _HUNG_FACTOR * (self._grew_at - self._began_at)
        is_overdue = 2 * len(ready) >= len(crew) and now - self._grew_at > patience_s
        if is_start and is_overdue and self._planner.fits(record, ready):
            return ""
        return f"loading the program on {few(sorted(set(crew).difference(ready)))}"

    def _have_room(self, record: RunRecord) -> bool:
        """Whether the ready nodes are known to hold the run. A new leader has only its record."""
        if not self._planner.fits(record, self.ready):
            return False
        if not record.peak_bytes:
            is_measured = self._planner.costs.measured_bytes is not None
            return is_measured or record.spec.snapshot_bytes > 0
        room = sum(self._membership.up[name].hello.memory_bytes for name in self.ready)
        return record.peak_bytes * len(record.plan.owners) <= room

    def _suffice(self, record: RunRecord, crew: Sequence[str], now: float) -> bool:
        if not (self.ready and self._have_room(record)):
            return False
        up = self._membership.up
        cores, all_cores = (sum(up[name].cores for name in each) for each in (self.ready, crew))
        # A minority first waits for as long as a step would take it.
        step_s = (self._planner.costs.cpu_s or _USUAL_STEP_S * all_cores) / cores
        grace_s = _GRACE_S * (self._planner.load_s < _GRACE_S)
        wait_s = grace_s if 2 * cores >= all_cores else max(_GRACE_S, step_s)
        return now - self._grew_at >= wait_s
