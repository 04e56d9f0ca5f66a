"""One end of what lies below a link: a stream, and the connection that now carries it."""

import socket
import threading

from lockstep.worker.gang.links.stream import Stream

_PATIENCE_S = 5.0  # If a rank or a node was lost, the launch is over by then.


class Line:
    """It serves one launch, and can then `hand_on` its stream."""

    def __init__(self, peer: int, number: int, stream: Stream | None = None) -> None:
        self.peer, self.number, self.calls = peer, number, 0
        self.stream, self.lock = stream or Stream(_PATIENCE_S), threading.RLock()
        self.connection: socket.socket | None = None
        self.is_inherited = stream is not None  # It may still have bytes of the launch before.
        self.has_session = False
        self._counts, self._starved_looks = self.stream.counts(), 0
        self._is_over = False

    def is_overdue(self) -> bool:
        """Whether its rank has waited for it in vain for 1, 2, 4 or more such looks."""
        before, self._counts = self._counts, self.stream.counts()
        has_waited = before.empty_reads < self._counts.empty_reads
        is_starved = has_waited and before.received == self._counts.received
        self._starved_looks = (self._starved_looks + 1) * is_starved
        return self._starved_looks.bit_count() == 1

    def hang_up(self) -> int:
        with self.lock:
            self._require_use()
            received = self.stream.halt()
            if self.connection:
                self.connection.close()
            return received

    def go_on(self, connection: socket.socket, arrived: int) -> int:
        """Returns its own descriptor for the connection."""
        with self.lock:
            self._require_use()
            self.connection = connection.dup()
            self.stream.resume(self.connection, arrived)
            return self.connection.fileno()

    def hand_on(self) -> "Line | None":
        """To a line of the next launch, if it has served this one and is whole. Or it closes."""
        with self.lock:
            if not (self.has_session and self.stream.is_up()):
                self.close()
                return None
            heir = Line(self.peer, self.number, self.stream)
            heir.connection, self.connection, self._is_over = self.connection, None, True
            return heir

    def close(self) -> None:
        with self.lock:
            self.hang_up()
            self.stream.close()
            self._is_over = True

    def _require_use(self) -> None:
        if self._is_over:  # A thread of the last launch has come late.
            raise ConnectionRefusedError("the launch is over")
