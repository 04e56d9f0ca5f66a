"""Notices a disk that neither works nor fails: its writes just do not end.

The agent times a small check, so this also holds if every thread of the vault is stuck.
"""

from lockstep.protocol import vault

_EVERY_S = 2.0
_PATIENCE_S = 15.0
_SLOW_FACTOR = 3
_MEMORY_S = 3600.0


class DiskWatch:
    def __init__(self) -> None:
        self._requests = 0  # With the vault now.
        self._waited_s: float | None = None  # For the check that is under way.
        self._due_at = 0.0
        self._patience_s = _PATIENCE_S
        self._patient_until = 0.0

    @property
    def hung(self) -> bool:
        return self._waited_s is not None and self._waited_s > self._patience_s

    def count(self, requests: int) -> None:
        """So many more are with the vault, or fewer."""
        self._requests += requests

    def tick(self, in_use: bool, elapsed_s: float, now: float) -> vault.Check | None:
        """Returns the next check, if one is due. A disk that nothing uses is left in peace."""
        if self._waited_s is not None:
            self._waited_s += min(elapsed_s, 1.0)  # Beyond that, this process was held up itself.
        elif not (in_use or self._requests):
            self._due_at = now + _EVERY_S
        elif now >= self._due_at:
            self._waited_s = 0.0
            return vault.Check()
        return None

    def checked(self, now: float) -> None:
        """A disk that is only slow earns patience, or it would be set aside at every step."""
        earned_s = _SLOW_FACTOR * min(self._waited_s or 0.0, self._patience_s)
        if earned_s > self._patience_s or now > self._patient_until:
            self._patience_s, self._patient_until = max(earned_s, _PATIENCE_S), now + _MEMORY_S
        self._waited_s, self._due_at = None, now + _EVERY_S
