"""Brings a rank the calls that ranks on other hosts make to its node's port.

So `rank.connect` needs no further port in a firewall. The agent hands each connection to the
launcher, and that to the rank. Neither carries its bytes.
"""

import contextlib
import select
import socket
import threading
from collections.abc import Sequence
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
        self._ways: list[socket.socket] = []  # By seat.
        self._by_rank: dict[int, socket.socket] = {}
        self._usher: tuple[threading.Thread, socket.socket] | None = None

    def add_way(self) -> Doorway:
        ours, theirs = socket.socketpair()
        self._ways.append(ours)
        return Doorway(fileno=theirs.detach())

    def open(self, agent: socket.socket, ranks: Sequence[int]) -> None:
        """Starts a thread, so the ranks must have been forked. Calls come between turns too."""
        self._by_rank = dict(zip(ranks, self._ways, strict=True))
        if not self._usher:
            line, (stop, stopped) = Doorway(fileno=agent.dup().detach()), socket.socketpair()
            thread = threading.Thread(target=self._pass_calls_on, args=[line, stopped], daemon=True)
            self._usher = thread, stop
            thread.start()

    def close(self) -> None:
        if self._usher:
            thread, stop = self._usher
            stop.close()
            thread.join()
        for way in self._ways:
            way.close()

    def _pass_calls_on(self, agent: Doorway, stopped: socket.socket) -> None:
        poller = select.poll()
        for each in (agent, stopped):
            poller.register(each, select.POLLIN)
        with agent, stopped, contextlib.suppress(ConnectionError):
            while stopped.fileno() not in dict(poller.poll()):
                connection, knock = agent.accept()
                with connection, contextlib.suppress(OSError, KeyError):
                    _, rank = KNOCK.unpack(knock)
                    socket.send_fds(self._by_rank[rank], [knock], [connection.fileno()])
