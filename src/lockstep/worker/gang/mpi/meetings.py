"""Barriers of some of a gang's nodes. A fence would need all of them."""

from collections import defaultdict
from collections.abc import Callable

from lockstep.protocol import work

_TOPIC = "meets"


def is_of_a_meeting(notice: work.Fenced) -> bool:
    return notice.topic.startswith(_TOPIC)


class Meetings:
    def __init__(self, node: int, tell: Callable[[work.Fenced], None]) -> None:
        self._node, self._tell = node, tell
        self._present = defaultdict[int, set[int]](set)
        self._waiting: dict[int, tuple[set[int], Callable[[], None]]] = {}

    def enter(self, meeting: int, nodes: set[int], then: Callable[[], None]) -> None:
        """`then` is called once all `nodes` have entered the meeting of this number."""
        self._waiting[meeting] = nodes, then
        if len(nodes) > 1:
            self._tell(work.Fenced(b"", f"{_TOPIC} {meeting} {self._node}"))
        self._note(meeting, self._node)

    def hear(self, notice: work.Fenced) -> None:
        self._note(*map(int, notice.topic.split()[1:]))

    def _note(self, meeting: int, node: int) -> None:
        self._present[meeting].add(node)
        if meeting in self._waiting and self._waiting[meeting][0] <= self._present[meeting]:
            del self._present[meeting]
            self._waiting.pop(meeting)[1]()
