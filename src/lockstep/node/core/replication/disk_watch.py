"""Notices a disk that gives errors, or whose writes just do not end.

The agent times a small check, so this also holds if every thread of the vault is stuck.
"""

from lockstep.protocol import vault

_EVERY_S = 2.0
_IDLE_EVERY_S = 30.0  # Stopped runs write nothing, and depend on the disk all the same.
_PATIENCE_S = 15.0
_SLOW_FACTOR = 3
_MEMORY_S = 3600.0


class DiskWatch:
    def __init__(self) -> None:
        self._requests = 0  # With the vault now.
        self._waited_s: float | None = None  # For the check that is under way.
        self._due_at = 0.0
        self._idle_s = 0.0  # Since the last check.
        self._has_failed = False
        self._patience_s = _PATIENCE_S
        self._patient_until = 0.0

    @property
    def failing(self) -> bool:
        is_hung = self._waited_s is not None and self._waited_s > self._patience_s
        return self._has_failed or is_hung

    def count(self, requests: int) -> None:
        """So many more are with the vault, or fewer."""
        self._requests += requests

    def tick(
        self, has_runs: bool, in_use: bool, elapsed_s: float, now: float
    ) -> vault.Check | None:
        """Returns the next check, if one is due. A disk without runs is left in peace."""
        self._idle_s += elapsed_s * has_runs
        if self._waited_s is not None:
            self._waited_s += min(elapsed_s, 1.0)  # Beyond that, this process was held up itself.
        elif not (in_use or self._requests or self._has_failed or self._idle_s > _IDLE_EVERY_S):
            self._due_at = now + _EVERY_S
        elif now >= self._due_at:
            self._waited_s = 0.0
            return vault.Check()
        return None

    def checked(self, reply: vault.Reply, now: float) -> None:
        """A disk that is only slow earns patience, or it would be set aside at every step."""
        self._has_failed, self._idle_s = isinstance(reply, vault.Failed), 0.0
        earned_s = _SLOW_FACTOR * min(self._waited_s or 0.0, self._patience_s)
        if earned_s > self._patience_s or now > self._patient_until:
            self._patience_s, self._patient_until = max(earned_s, _PATIENCE_S), now + _MEMORY_S
        self._waited_s, self._due_at = None, now + _EVERY_S
