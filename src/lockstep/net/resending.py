"""Links that outlive their connections, without I/O. See journal/lasting-links.md.

The sender numbers its messages, and keeps each until a receipt covers it. When a connection ends,
it dials again, asks for a receipt, and sends the rest. The receiver takes each once, in order.
"""

import errno
from collections import deque
from collections.abc import Callable, Hashable
from typing import Generic, Protocol, TypeVar

OVERDUE_S = 2.0
"""A connection is replaced if its bytes have all arrived, and no receipt follows for this long."""

RECEIPT_DELAY_S = 0.1
"""One receipt does for all small messages of so long a time."""

_PAUSES_S = (0.0, 0.05, 0.1, 0.2, 0.4, 0.8, 1.6)  # Together less than a silent link is given.
_OVERDUE_FACTOR_MAX = 8
_NO_PATH = (errno.EHOSTUNREACH, errno.ENETUNREACH, errno.EHOSTDOWN)


def is_final(error: BaseException | None) -> bool:
    """Whether the other process is gone or its machine is silent, so that no new try can help."""
    no_path = isinstance(error, OSError) and error.errno in _NO_PATH
    return no_path or isinstance(error, ConnectionRefusedError | TimeoutError)


class Patience:
    """Says when a link replaces its connection, and when it gives up."""

    def __init__(self) -> None:
        self.progressed()

    def progressed(self) -> None:
        self._failures = 0
        self._waits_since: float | None = None

    def next_pause_s(self, final: bool) -> float | None:
        """After a connection has ended: how long until the next, or None if the link is broken."""
        self._waits_since = None
        self._failures += 1
        return None if final or self._failures > len(_PAUSES_S) else _PAUSES_S[self._failures - 1]

    def is_overdue(self, lacks_only_receipt: bool, now: float) -> bool:
        """The limit grows with each failure, since the other side may just be slow."""
        if not lacks_only_receipt:
            self._waits_since = None
            return False
        if self._waits_since is None:
            self._waits_since = now
        return now - self._waits_since >= OVERDUE_S * min(1 << self._failures, _OVERDUE_FACTOR_MAX)


class Connection(Protocol):
    @property
    def is_sending(self) -> bool: ...

    @property
    def worn(self) -> bool: ...

    def close(self) -> None: ...


C = TypeVar("C", bound=Connection)
T = TypeVar("T")


class Outgoing(Generic[C, T]):
    """A link's sending end. Each of its connections calls `on_receipt`, and last `on_closed`."""

    def __init__(
        self,
        dial: Callable[["Outgoing[C, T]", float], C],
        write: Callable[[C, list[T], int, int], None],
        on_broken: Callable[[], None],
        first: int = 0,
    ) -> None:
        """`dial` connects after a pause. `write` gets a message, its number and the oldest kept.

        `first` must be above every number that this process has sent to the same receiver.
        """
        self.kept: deque[list[T]] = deque()
        self._dial = dial
        self._write = write
        self._on_broken = on_broken
        self._confirmed = self._written = first
        self._patience = Patience()
        self._closed = self._resuming = False
        self.connection = dial(self, 0.0)

    @property
    def next_number(self) -> int:
        return self._confirmed + len(self.kept)

    def send(self, message: list[T]) -> None:
        self.kept.append(message)
        self._write_on()

    def close(self) -> None:
        """Drops what is kept, and reports nothing."""
        self._closed = True
        self._confirmed = self._written = self.next_number
        self.kept.clear()
        self.connection.close()

    def watch(self, now: float) -> None:
        waits = self._resuming or bool(self.kept)
        if self._patience.is_overdue(waits and not self.connection.is_sending, now):
            self.connection.close()

    def on_receipt(self, expected: int) -> None:
        """The receiver has every message before this one."""
        if self._closed or not self._confirmed <= expected <= self.next_number:
            return
        if expected > self._confirmed or not self.kept:
            self._patience.progressed()
        for _ in range(expected - self._confirmed):
            self.kept.popleft()
        self._confirmed, self._written = expected, max(expected, self._written)
        self._resuming = False
        if self.connection.worn and expected == self._written:
            self.connection.close()
        self._write_on()

    def on_closed(self, final: bool) -> None:
        if self._closed:
            return
        if (pause_s := self._patience.next_pause_s(final)) is None:
            self.close()
            self._on_broken()
        else:
            self.connection, self._written = self._dial(self, pause_s), self._confirmed
            self._resuming = True
            self._write(self.connection, [], self._confirmed - 1, self._confirmed)  # A repeat.

    def _write_on(self) -> None:
        while self._written < self.next_number and not (self._resuming or self.connection.worn):
            number, self._written = self._written, self._written + 1
            message = self.kept[number - self._confirmed]
            self._write(self.connection, message, number, self._confirmed)


class Incoming:
    """The receiving ends of a process's links."""

    def __init__(self) -> None:
        self.expected: dict[Hashable, int] = {}  # By sender.

    def takes(self, sender: Hashable, number: int, oldest: int) -> bool:
        """Whether a message is the next. What came before the `oldest` will not be sent again."""
        expected = max(self.expected.get(sender, oldest), oldest)
        self.expected[sender] = expected + (number == expected)
        return number == expected

    def lacks(self, sender: Hashable, number: int) -> bool:
        """After `takes`: whether the message came too early, because one before it was lost."""
        return number >= self.expected[sender]
