"""The one Slurm step in which all hosts of a cluster run."""

import subprocess
import threading
from collections.abc import Callable, Sequence
from pathlib import Path

from lockstep.cluster.hosts import remote
from lockstep.cluster.hosts.hosts import Share

_LAUNCHES_MAX = 4

Check = Callable[[list[Share]], dict[str, str]]
"""Asks some hosts how they are, and returns what is wrong, by host."""


class Step:
    """Is launched again if it ends, which its cluster takes for a restart of every host.

    Slurm ends a step at the start of a grace time, and if a host dies while it is launched.
    """

    def __init__(
        self, state: Path, on_end: Callable[[], object] = lambda: None, is_jobs: bool = False
    ) -> None:
        self.log = state / "srun.log"
        self.state = state
        self.failed: dict[str, str] = {}  # By host: why it is left out from now on.
        self.has_ended = False  # For good.
        self._on_end = on_end
        # A job's data folder has its id, unless it takes over an earlier job's on purpose.
        self._options = ["--adopt", f"--note-attempts={state.absolute()}"] if is_jobs else []
        self._lock = threading.Lock()
        self._closed = False

    def begin(self, python: str, shares: Sequence[Share], check: Check) -> None:
        threading.Thread(target=self._keep, args=(python, shares, check), daemon=True).start()

    def close(self) -> None:
        """It runs on, but is not launched again."""
        with self._lock:
            self._closed = True

    def _keep(self, python: str, shares: Sequence[Share], check: Check) -> None:
        try:
            for _ in range(_LAUNCHES_MAX):
                if not (srun := self._launch(python, [share.name for share in shares])):
                    return
                status = srun.wait()
                if self._closed:
                    return
                self._on_end()
                if status:
                    self.failed |= check([s for s in shares if s.name not in self.failed])
        finally:
            self.has_ended = True

    def _launch(self, python: str, names: list[str]) -> subprocess.Popen[bytes] | None:
        names = [name for name in names if name not in self.failed]
        with self._lock:
            if self._closed or not names:
                return None
            shares = self.state.absolute() / "hosts"
            return remote.begin_slurm_step(python, names, shares, self.log, self._options)
