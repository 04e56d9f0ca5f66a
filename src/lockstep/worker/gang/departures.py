"""What a gang's launchers tell each other of ranks that have left or failed.

One node cannot tell a rank that was left alone from one that waits for a slow rank's last work,
nor a bad network from the end of a rank elsewhere.
"""

from collections.abc import Callable

from lockstep.protocol import work

_LEFT, _QUIT, _FAILED, _WORKS = "left", "quit", "failed", "works"
_REPEAT_LOOKS = 2
_BEREFT_LOOKS = 6


class Departures:
    def __init__(self, tell: Callable[[work.Fenced], None]) -> None:
        self.complaint = ""  # Once a rank has left: the error, should the others wait for it.
        self.has_quit = False  # A rank's process has ended without MPI_Finalize.
        self.has_failed = False  # A rank has failed by itself, and its node reports that.
        self._tell = tell
        self._topics: set[str] = set()
        self._beats = 0  # How often some rank was seen at work since one has left.
        self._idle_looks = 0

    def on_left(self, complaint: str, has_quit: bool) -> None:
        self._spread(_QUIT if has_quit else _LEFT, complaint)

    def on_failed(self) -> None:
        self._spread(_FAILED)

    def hear(self, notice: work.Fenced) -> None:
        if notice.topic in self._topics:
            return
        self._topics.add(notice.topic)
        kind, _, beat = notice.topic.partition(" ")
        self.complaint = self.complaint or notice.data.decode(errors="replace")
        self.has_quit |= kind == _QUIT
        self.has_failed |= kind == _FAILED
        self._beats, self._idle_looks = max(self._beats, int(beat or 0)), 0

    def is_deserted(self, is_working: bool, has_lost_connection: bool) -> bool:
        """Once a second: whether the ranks wait in vain for one that has left."""
        self._idle_looks += bool(self.complaint)
        if is_working and self._idle_looks >= _REPEAT_LOOKS:
            self._spread(f"{_WORKS} {self._beats + 1}")
        is_bereft = self.has_quit and has_lost_connection
        return self._idle_looks > (_BEREFT_LOOKS if is_bereft else work.LEAVING_S)

    def _spread(self, topic: str, text: str = "") -> None:
        self.hear(notice := work.Fenced(text.encode(), topic))
        self._tell(notice)
