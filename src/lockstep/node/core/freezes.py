"""Keeps a freeze for another run's turn from changing what a user's code computes.

Such code may have noticed the stop, or the time that has passed, so nothing that it then returns
counts. It is ended when its run goes on, and mostly runs again on cores of the run's own. If it is
frozen again it goes on, to show whether it hangs. If it ends, its step is spared for twice as long.
See journal/suspending-tasks.md.
"""

from collections.abc import Iterable, Iterator

from lockstep.node.core.metrics.long_tasks import Sighting
from lockstep.node.core.scheduling.ready_queue import Item
from lockstep.node.core.scheduling.turns import STUCK_S
from lockstep.protocol.graph import Side


class Freezes:
    """Of one run on one node, across its attempts."""

    def __init__(self) -> None:
        self._spared_s: dict[tuple[Side, int], float] = {}  # By the steps that have been frozen.

    def allow(self, seen: Iterable[Sighting]) -> bool:
        """Whether the run may be frozen now, with these tasks."""
        users = [each for each in seen if not each.item.is_bundled]
        is_spared = any(each.ran_s < self._spared_s.get(_key(each), 0.0) for each in users)
        return not (users and (is_spared or max(each.ran_s for each in users) < STUCK_S))

    def on_thawed(self, seen: Iterable[Sighting]) -> Iterator[Sighting]:
        """Makes the users' tasks void, and yields those that are to be ended."""
        before = {*self._spared_s}
        for each in seen:
            if not each.item.is_bundled and (task := each.task()):
                task.is_void = True
                if _key(each) not in before:
                    self._spared_s[_key(each)], each.is_cut_off = 0.0, True
                    yield each

    def on_ended(self, task: Item, ran_s: float) -> None:
        """A void task has returned or died. Its own watchdog may have struck."""
        if (key := (task.lane.side, task.step)) in self._spared_s:
            self._spared_s[key] = max(self._spared_s[key], 2 * ran_s)


def _key(seen: Sighting) -> tuple[Side, int]:
    return seen.item.lane.side, seen.step
