"""Messages to the agent, in the order in which they were told."""

import contextlib
import socket
import threading

from lockstep.net.frames import frame
from lockstep.protocol.vault import FromVault


class Outbox:
    """Telling never waits, even for a frozen agent, and a burst costs one system call."""

    def __init__(self, agent: socket.socket) -> None:
        self._agent = agent
        self._changed = threading.Condition(threading.Lock())
        self._frames: list[bytes] = []

    def tell(self, message: FromVault) -> None:
        data = frame(message)
        with self._changed:
            self._frames.append(data)
            self._changed.notify()

    def serve(self) -> None:
        with contextlib.suppress(OSError):  # The reading thread sees the end too.
            while True:
                with self._changed:
                    self._changed.wait_for(lambda: self._frames)
                    frames, self._frames = self._frames, []
                self._agent.sendall(b"".join(frames))
