"""Gets a worker room for its outputs, mostly without waiting for the agent."""

from lockstep.protocol.arena import aligned
from lockstep.protocol.work import Allocate
from lockstep.worker.line import Line

SLAB_BYTES_MIN = 1 << 20
SLAB_BYTES_MAX = 8 << 20
_TASKS_A_SLAB = 6  # Each order wakes the agent.


class Slabs:
    """Cuts blocks from a slab. The next slab is ordered between tasks, and is there in time."""

    def __init__(self, agent: Line) -> None:
        self._agent = agent
        self._at = self._end = 0
        self._ordered = 0
        self._task_bytes = 0

    def allocate(self, nbytes: int) -> int:
        if not nbytes:
            return 0
        nbytes = aligned(nbytes)
        self._task_bytes += nbytes
        self._collect()
        if self._at + nbytes > self._end:
            slab = nbytes <= SLAB_BYTES_MIN // 4
            self._agent.tell(Allocate(SLAB_BYTES_MIN if slab else nbytes, slab))
            answer = self._agent.allocated()
            if answer.refusal:
                raise MemoryError(answer.refusal)
            if not slab:
                return answer.offset
            self._at, self._end = answer.offset, answer.offset + SLAB_BYTES_MIN
        offset, self._at = self._at, self._at + nbytes
        return offset

    def order_next(self) -> Allocate | None:
        """After a task: asks for a slab, if another such task would not fit."""
        used, self._task_bytes = self._task_bytes, 0
        wanted = aligned(used + used // 8)
        if self._ordered or used <= self._end - self._at or wanted > SLAB_BYTES_MAX:
            return None
        self._at = self._end = 0
        self._ordered = max(wanted * min(_TASKS_A_SLAB, SLAB_BYTES_MAX // wanted), SLAB_BYTES_MIN)
        return Allocate(self._ordered, slab=True)

    def _collect(self) -> None:
        if self._ordered:
            answer = self._agent.allocated()
            if not answer.refusal:
                self._at, self._end = answer.offset, answer.offset + self._ordered
            self._ordered = 0
