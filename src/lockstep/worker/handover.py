"""A worker gets its run's memory as descriptors, since a confined one cannot open the agent's."""

import os
import socket

from msgspec import structs

from lockstep.protocol import work
from lockstep.protocol.arena import Source


class Handover:
    def __init__(self, line: socket.socket) -> None:
        self.line = line
        self._fds: list[int] = []

    def take(self, attach: work.Attach) -> work.Attach:
        """The message, with the descriptors that were sent ahead of it. Earlier ones are closed."""
        while self._fds:
            os.close(self._fds.pop())
        _, self._fds, _, _ = socket.recv_fds(self.line, 1, 2)
        if not self._fds:
            raise ConnectionResetError("the agent has closed the line")
        for fd in self._fds:
            os.set_inheritable(fd, False)
        return structs.replace(attach, source=Source("self", attach.source.serial, *self._fds))
