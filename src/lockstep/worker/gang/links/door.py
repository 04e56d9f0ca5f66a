"""Brings a rank the calls that ranks on other hosts make to its node's port.

So `rank.connect` needs no further port in a firewall. The agent hands each connection to the
launcher, and that to the rank. Neither carries its bytes.
"""

import contextlib
import socket
import threading
from typing import Any

from lockstep.protocol.gang import KNOCK


class Doorway(socket.socket):
    """A rank's end, which stands in for a listening socket."""

    def accept(self) -> tuple[socket.socket, Any]:
        knock, fds, _, _ = socket.recv_fds(self, KNOCK.size, 1)
        if not fds:
            raise ConnectionAbortedError("no connection has come")
        (connection := socket.socket(fileno=fds[0])).set_inheritable(False)
        return connection, knock


class Door:
    """The launcher's side."""

    def __init__(self) -> None:
        self._ways: dict[int, socket.socket] = {}

    def way_to(self, rank: int) -> Doorway:
        self._ways[rank], theirs = socket.socketpair()
        return Doorway(fileno=theirs.detach())

    def open(self, agent: socket.socket) -> None:
        """Starts a thread, so the ranks must have been forked. Calls come between turns too."""
        line = Doorway(fileno=agent.dup().detach())
        threading.Thread(target=self._usher, args=[line], daemon=True).start()

    def close(self) -> None:
        for way in self._ways.values():
            way.close()

    def _usher(self, agent: Doorway) -> None:
        with agent, contextlib.suppress(ConnectionError):
            while True:
                connection, knock = agent.accept()
                with connection, contextlib.suppress(OSError, KeyError):
                    _, rank = KNOCK.unpack(knock)
                    socket.send_fds(self._ways[rank], [knock], [connection.fileno()])
