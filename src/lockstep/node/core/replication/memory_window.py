"""How many steps a node simulates beyond the last published one, so that their pieces fit.

The lag limit allows four. Each holds its pieces in memory until it is analysed, so a slow
analysis of growing snapshots must make the simulation wait sooner.
"""

from lockstep.protocol.control import Thrift
from lockstep.protocol.record import LAG_STEPS_MAX

_RETRY_STEPS = 64
"""Memory may have been short only for a while. Each failed try waits twice as long."""


class MemoryWindow:
    """For one run on one node, across its attempts. The next step to publish is always allowed."""

    def __init__(self, memory_bytes: int) -> None:
        self.thrift = Thrift.NONE  # For the next attempt.
        self._thrift_now = Thrift.NONE
        # The last published step when all nodes were told of it. One that joins later has not been.
        self._told_at = self._began_told_at = -1
        self._memory_bytes = memory_bytes
        self._ceiling: int | None = None  # Set when memory runs out in spite of the forecast.
        self._retry_steps = _RETRY_STEPS
        self._retry_at = 0
        self._published = -1
        self._pieces: dict[int, tuple[int, int, int]] = {}  # By partition: step, size, forecast.
        self._forecast_bytes = 0
        self._furthest = -1  # The last step that this attempt has begun or loaded.
        self._has_run_ahead = False
        self._narrowed = False

    @property
    def steps(self) -> int:
        """One snapshot's worth of memory is left for the program's other blocks."""
        if self._thrift_now is Thrift.STRICT:
            return 1
        fitting = self._memory_bytes // max(self._forecast_bytes, 1) - 1
        return max(1, min(fitting, self._ceiling or fitting))

    def begin_attempt(self, published: int) -> None:
        self._published = published
        self._thrift_now, self._began_told_at = self.thrift, self._told_at
        self._pieces, self._forecast_bytes, self._furthest = {}, 0, -1
        self._has_run_ahead = self._narrowed = False

    def on_published(self, published: int) -> None:
        self._published = published
        for partition in [p for p, (step, *_) in self._pieces.items() if step < published]:
            self._forecast_bytes -= self._pieces.pop(partition)[2]  # It has moved away.
        if self._ceiling and published >= self._retry_at and not self._narrowed:
            self._ceiling = self._ceiling + 1 if self._ceiling < LAG_STEPS_MAX else None
            self._retry_at = published + self._retry_steps

    def on_piece(self, step: int, partition: int, nbytes: int) -> None:
        """The next piece is expected to grow as much as this one did."""
        last_step, last_bytes, last_forecast = self._pieces.get(partition, (-1, nbytes, 0))
        if step > last_step:
            forecast = max(nbytes, 2 * nbytes - last_bytes)
            self._pieces[partition] = step, nbytes, forecast
            self._forecast_bytes += forecast - last_forecast

    def admit(self, step: int) -> bool:
        """Whether a piece of `step` may be made or loaded now. If so, it is counted."""
        ahead = step - self._published
        if ahead > self.steps:
            return False
        self._furthest = max(self._furthest, step)
        self._has_run_ahead |= ahead > 1
        return True

    def narrow(self) -> bool:
        """Memory has run out. Returns whether another attempt, with fewer steps, can help."""
        if self._has_run_ahead and not self._narrowed:
            self._narrowed = True
            self._ceiling = max(1, self._furthest - self._published - 1)
            self._retry_steps *= 2
            self._retry_at = self._published + self._retry_steps
        return self._narrowed

    def retreat(self, has_stalled: bool) -> str:
        """Memory has run out. Says how another attempt may need less, unless all has been tried."""
        if self.narrow():
            return "will simulate fewer steps ahead of the analysis"
        if has_stalled and self._thrift_now is Thrift.NONE:
            self.economise(Thrift.FEW_UNREAD)
            return "will keep fewer unread blocks"
        # Other nodes may have run ahead and sent their blocks, even if this one has not.
        if self._thrift_now is Thrift.STRICT and self._began_told_at == self._published:
            return ""
        self.economise(Thrift.STRICT)
        return "will have the run go one step at a time"

    def economise(self, thrift: Thrift) -> None:
        self.thrift = max(self.thrift, thrift)
        self._told_at = self._published
