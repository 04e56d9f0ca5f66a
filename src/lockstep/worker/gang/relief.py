"""Lets suspended tasks go on when a rank stands still, since one may hold a lock that it needs.

That rank lends nothing, and may be on any node. So all launchers hear of it, and their ranks and
guests then have the cores in turn. See journal/bugs/suspended-task-holds-a-lock.md.
"""

import signal
import time
from collections.abc import Callable, Collection, Sequence

from lockstep.board import Gates, freezing
from lockstep.linux import syscalls
from lockstep.protocol import work

SLICE_S = 0.02
_STEPS_MAX = 3  # Each costs some seconds.
_OVERDUE_S, _OVERDUE_TURNS = 10.0, 3
_TOPIC, _NAP_S = "stands still", 2e-4


def is_a_standstill(notice: work.Fenced) -> bool:
    return notice.topic.startswith(_TOPIC)


class Relief:
    def __init__(self, gates: Gates | None, tell: Callable[[work.Fenced], None]) -> None:
        self.usual_s = 0.0  # The length of the last turn.
        self._gates, self._tell = gates, tell
        self._topic = ""  # Of the last standstill.
        self._steps: set[int] = set()  # Those in which it has given slices.

    @property
    def is_frequent(self) -> bool:
        """Whether the ranks had better suspend no more tasks."""
        return len(self._steps) >= _STEPS_MAX

    def look(self, turn: work.Turn, age_s: float, stands_still: bool) -> None:
        """A rank that spins for a lock looks busy, so a turn that is overdue counts too."""
        is_overdue = age_s > max(_OVERDUE_S, _OVERDUE_TURNS * self.usual_s)
        if (stands_still or is_overdue) and self._topic != (topic := _topic_of(turn)):
            self._topic = topic
            self._tell(work.Fenced(b"", topic))

    def hear(self, notice: work.Fenced) -> None:
        self._topic = notice.topic

    def freeze_company(self, cores: Collection[int]) -> None:
        """Of the guests that keep their ranks from those cores."""
        if not (gates := self._gates):
            return
        for core in cores:
            if gates.has_company(core) and not gates.is_frozen(core) and gates.process(core):
                freezing.freeze(gates, core, gates.process(core))

    def give_slice(self, turn: work.Turn, cores: Collection[int], ranks: Sequence[int]) -> bool:
        """Stops the `ranks` while the guests of their `cores` run. Returns whether it has."""
        if not (gates := self._gates) or self._topic != _topic_of(turn):
            return False
        if not any(map(gates.is_suspended, cores)):
            return False
        threads = [syscalls.Thread(each) for pid in ranks for each in syscalls.threads_below(pid)]
        if any(each.is_stopped() for each in threads):  # By somebody else.
            return False
        if not turn.launch:  # New ranks always wait for each other asleep.
            self._steps.add(turn.step)
        syscalls.signal_trees(ranks, signal.SIGSTOP)
        _await(lambda: not any(each.is_runnable() for each in threads))
        for core in (cores := [*filter(gates.is_suspended, cores)]):  # A loan ends by itself.
            gates.host(core, False)
            freezing.thaw(gates, core, gates.process(core))
        time.sleep(SLICE_S)
        for core in cores:
            gates.host(core, True)
        self.freeze_company(cores)
        _await(lambda: not sum(map(gates.evict, cores)))
        syscalls.signal_trees(ranks, signal.SIGCONT)
        return True


def _topic_of(turn: work.Turn) -> str:
    return f"{_TOPIC} {'before' if turn.launch else 'in'} {turn.step}"


def _await(holds: Callable[[], bool]) -> None:
    """For a slice at most, since a guest may wait for the board's lock, which a rank may have."""
    until = time.monotonic() + SLICE_S
    while not holds() and time.monotonic() < until:
        time.sleep(_NAP_S)
