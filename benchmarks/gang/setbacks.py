"""Says where a run's time goes under faults, from its record as a client sees that change."""

import contextlib
import itertools
import threading
import time
from typing import NamedTuple, Self

import lockstep
from lockstep.protocol.record import Phase

_CAUSES = (
    "work that a fault has undone",
    "noticing the fault",
    "work that a node's return has undone",
    "recoveries",
    "slower steps on fewer nodes",
    "the rest of each attempt's first step",
    "the rest of other steps",
)
_UNDONE, _NOTICING, _RETURNS, _RECOVERIES, _FEWER, _FIRST, _OTHERS = _CAUSES


class _State(NamedTuple):
    generation: int
    is_running: bool
    reach: int


class Timeline:
    """Enter it just after a step was saved."""

    def __init__(self, run: lockstep.Run) -> None:
        self._run = run
        self._changes: list[tuple[float, _State, int]] = []  # With the next step's count of nodes.
        self._faults: list[float] = []
        self._is_over = threading.Event()
        self._thread = threading.Thread(target=self._follow)

    def __enter__(self) -> Self:
        self._look()
        self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._is_over.set()
        self._thread.join()
        self._look()

    def note_fault(self, kind: str) -> None:
        if kind != "leader":  # That costs no recovery.
            self._faults.append(time.monotonic())

    def losses_s(self, calm_s: float) -> dict[str, float]:
        """By cause: the time beyond `calm_s` for each step."""
        losses, is_first, most = dict.fromkeys(_CAUSES, 0.0), False, self._changes[0][2]
        faults = self._faults[::-1]
        for (began, old, nodes), (ended, new, _) in itertools.pairwise(self._changes):
            steps, is_new = new.reach - old.reach, new.generation != old.generation
            lost_s = ended - began - steps * calm_s
            struck = None
            while is_new and faults and faults[-1] < ended:
                struck = faults.pop()
            if not old.is_running:
                losses[_RECOVERIES] += ended - began
                losses[_UNDONE] -= steps * calm_s  # It has found steps that were not yet saved.
            elif struck is not None:
                noticing_s = ended - max(began, struck)
                losses[_NOTICING] += noticing_s
                losses[_UNDONE] += lost_s - noticing_s
            elif steps:
                fewer_s = steps * calm_s * (most / nodes - 1)
                losses[_FEWER] += fewer_s
                losses[_FIRST if is_first else _OTHERS] += lost_s - fewer_s
            else:
                losses[_RETURNS] += lost_s
            is_first = is_new or not old.is_running
        return losses

    def _follow(self) -> None:
        while not self._is_over.wait(0.02):
            with contextlib.suppress(lockstep.LockstepError):
                self._look()

    def _look(self) -> None:
        record = self._run.status().record
        state = _State(record.generation, record.phase is Phase.RUNNING, record.reach)
        if not self._changes or self._changes[-1][1] != state:
            nodes = record.plan.placement(record.reach + 1).nodes
            self._changes.append((time.monotonic(), state, len(nodes)))
