"""When a batch job must write its last checkpoint."""

import math
import time
from collections.abc import Callable

from lockstep.cluster.slurm.slurm import Start

_RESERVE_S = 300.0
_RESERVE_SHARE_MAX = 0.25


def reserve_s(limit_s: float) -> float:
    """The time that is kept for the last checkpoint. A short job must still get to run."""
    return min(_RESERVE_S, _RESERVE_SHARE_MAX * limit_s)


class Ending:
    def __init__(self, is_signalled: Callable[[], bool]) -> None:
        self.preempted = False
        self._is_signalled = is_signalled
        self._due_at = math.inf
        self._is_due = self._was_signalled = False

    def is_near(self) -> bool:
        if self._is_signalled() and not self._was_signalled:
            self._was_signalled = True
            self.ask()  # At some sites, that signal begins a grace time.
        return self._is_due or self.preempted or self._was_signalled

    @property
    def why(self) -> str:
        if self.preempted:
            return "it is preempted"
        if self._is_due:
            return "its time limit is near"
        return "it got SIGUSR1, from `scancel` or from the --signal that it was submitted with"

    def ask(self) -> float:
        """Returns the seconds that are left. A suspension or an operator can add to them."""
        if state := Start.this().state():
            self.preempted = state.preempted
            left_s = state.limit_s - state.elapsed_s - reserve_s(state.limit_s)
            self._due_at = time.monotonic() + left_s
        left_s = self._due_at - time.monotonic()
        self._is_due |= left_s <= 0
        return left_s
