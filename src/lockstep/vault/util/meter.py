"""How much of the time something was going on."""

from lockstep.vault.util import threads


class Meter:
    """Any number of threads may be inside it at once."""

    def __init__(self) -> None:
        self._lock = threads.lock()
        self._inside = 0
        self._entered_at: dict[int, float] = {}  # By thread.
        self._since = self._read_at = threads.now()
        self._busy_s = 0.0
        self._thread_s = 0.0
        self._excused_s = 0.0
        self._share = 0.0

    def __enter__(self) -> None:
        self._move(1)
        self._entered_at[threads.ident()] = self._since

    def __exit__(self, *_: object) -> None:
        self._entered_at.pop(threads.ident(), None)
        self._move(-1)

    def outwait(self) -> None:
        """Returns once all who are inside now have left."""
        began = threads.now()
        while min(self._entered_at.copy().values(), default=began) < began:
            threads.sleep(0.05)

    def excuse(self, seconds: float) -> None:
        """Some of a thread's time inside was spent waiting for something else."""
        with self._lock:
            self._excused_s += seconds

    def read(self) -> float:
        """The share of the last few seconds."""
        self._move(0)
        with self._lock:
            span_s = max(self._since - self._read_at, 1e-9)
            excused_s = min(self._excused_s, self._thread_s)
            share = self._busy_s / span_s * (1 - excused_s / max(self._thread_s, 1e-9))
            self._share += (share - self._share) * min(span_s / 2, 1)
            self._excused_s -= excused_s
            self._read_at, self._busy_s, self._thread_s = self._since, 0.0, 0.0
            return self._share

    def _move(self, change: int) -> None:
        with self._lock:
            now = threads.now()
            self._busy_s += (now - self._since) * bool(self._inside)
            self._thread_s += (now - self._since) * self._inside
            self._since = now
            self._inside += change
