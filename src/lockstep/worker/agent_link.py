"""A worker's line to its agent. Where one worker serves many virtual cores, requests queue up
here, and their replies go back together."""

import select
import socket
import time
from collections import deque

from lockstep.net.frames import HEADER, Codec, frame
from lockstep.protocol import work

_HOLD_S = 0.008
_READ_BYTES = 1 << 16


class Line:
    def __init__(self, link: socket.socket) -> None:
        self._link = link
        self._readable = select.poll()
        self._readable.register(link, select.POLLIN)
        self._codec: Codec[work.ToWorker] = Codec(work.ToWorker)
        self._inbox = bytearray()
        self._requests: deque[work.ToWorker] = deque()
        self._held: list[bytes] = []
        self._held_at = 0.0

    def next_request(self) -> work.ToWorker:
        while not self._requests:
            # A blocking `recv` would also wake whenever the agent reads, with no row to run on.
            self._readable.poll()
            self._read()
        return self._requests.popleft()

    def reply(self, reply: work.Reply) -> None:
        now = time.perf_counter()
        if not self._held:
            self._held_at = now
        self._held.append(frame(reply))
        if len(self._requests) < 2:
            self._read(socket.MSG_DONTWAIT)
        # The agent gets one task's time to refill the queue.
        if len(self._requests) < 2 or now - self._held_at > _HOLD_S:
            self._flush()

    def tell(self, message: work.FromWorker) -> None:
        self._held.append(frame(message))
        self._flush()

    def close(self) -> None:
        self._link.close()

    def _flush(self) -> None:
        self._link.sendall(b"".join(self._held))
        self._held.clear()

    def _read(self, flags: int = 0) -> None:
        try:
            data = self._link.recv(_READ_BYTES, flags)
        except BlockingIOError:
            return
        if not data:
            raise ConnectionResetError("the agent has closed the line")
        inbox = self._inbox
        inbox += data
        while len(inbox) >= HEADER.size:
            if (end := HEADER.size + self._codec.length(inbox)) > len(inbox):
                break
            self._requests.append(self._codec.decode(inbox[HEADER.size : end]))
            del inbox[:end]
