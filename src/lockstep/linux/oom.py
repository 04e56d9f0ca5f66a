"""What the kernel kills when memory runs out, and whether it has."""

import contextlib
from collections import deque
from pathlib import Path

USER_CODE, AGENT, VAULT = 1000, 600, 300
"""In the order in which they should die, before the host's supervisor, controller and ledger.

Blocks lie in shared memory, which counts for no process. If killing the tasks does not free
enough, the agent must be next, since it holds those.
"""

_LOOKS_KEPT = 10  # A large process takes seconds to end.


def die_early(score: int) -> None:
    """Children inherit it. Only a privileged process could lower it again."""
    if int((path := Path("/proc/self/oom_score_adj")).read_text()) < score:
        path.write_text(str(score))


def count_kills() -> int:
    """Of the whole machine, in any cgroup, if the kernel tells."""
    with contextlib.suppress(OSError), Path("/proc/vmstat").open() as lines:
        return sum(int(line.split()[1]) for line in lines if line.startswith("oom_kill "))
    return 0


class Kills:
    """Its owner calls `look` once a second."""

    def __init__(self) -> None:
        self._counts = deque([count_kills()], _LOOKS_KEPT)

    def look(self) -> None:
        self._counts.append(count_kills())

    @property
    def count(self) -> int:
        return self._counts[-1]

    def are_recent(self) -> bool:
        return count_kills() > self._counts[0]
