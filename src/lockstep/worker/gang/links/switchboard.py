"""Connects one rank's links, and connects them again after a reset. See journal/gang-links.md.

Of two ranks, the later one calls. Threads do the work, since a rank may be asleep or in a long
computation when another needs its last message again.
"""

import contextlib
import errno
import hmac
import os
import select
import socket
import struct
import threading
import time
from collections import Counter, deque
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import NamedTuple

from lockstep.net import tls
from lockstep.net.resending import OVERDUE_S, Patience, is_final
from lockstep.worker.gang import baton
from lockstep.worker.gang.links.line import Line
from lockstep.worker.gang.links.stream import Stream
from lockstep.worker.gang.links.tls_link import Context, TlsLink

THREAD_NAME = "lockstep switchboard"

_SILENCE_S = 60.0
_PROBE_S = 2  # So soon, a caller that only waits learns of a reset that reached just the other end.
_CALLERS_MAX, _NAP_S = 32, 2e-4
_WINDOW_BYTES = 1 << 20
_GREETING = struct.Struct("!3I2Q")
_SIGNATURE_BYTES = 32
_INQUIRY = 0
"""A call that leaves its line as it is, and is answered with the bytes that were sent on it."""


class Address(NamedTuple):
    host: str
    port: int
    knock: bytes = b""  # Sent first, where the port is shared.


class _Greeting(NamedTuple):
    sender: int
    receiver: int
    line: int  # Two ranks may have several.
    call: int  # Each is taken once, except `_INQUIRY`.
    received: int  # All the bytes that its sender has got on that line.


class Switchboard:
    """It and its links last until the next launch, also when the rank has left `main`."""

    def __init__(
        self, rank: int, listener: socket.socket, key: bytes, inherited: Iterable[Line] = ()
    ) -> None:
        self._rank, self._listener = rank, listener
        self._context, self._key = Context(key), hmac.digest(key, b"greetings", "sha256")
        self._lines = {(each.peer, each.number): each for each in inherited}
        self._addresses: dict[int, Address] = {}
        self._links = Counter[int]()  # By peer.
        self._called: dict[int, Line] = {}  # By file descriptor.
        self._events = select.epoll()
        self._events.register(listener, select.EPOLLIN)
        self._retiring = os.eventfd(0)
        self._events.register(self._retiring, select.EPOLLIN)
        self._is_retired = False
        listener.setblocking(False)
        self._server = _in_thread(self._serve)

    def link(self, peers: Mapping[int, Address]) -> dict[int, TlsLink]:
        """New links to the ranks that listen there. It waits until they have asked for them too."""
        links, waiting, uncalled, errors = {}, [], deque[Line](), list[OSError]()
        self._addresses |= peers
        for peer in peers:
            line, calls = self._line(peer, self._links[peer]), peer < self._rank
            self._links[peer] += 1
            if calls and line.is_inherited and line.connection:
                self._watch(line, line.connection.fileno())
            elif calls:
                uncalled.append(line)
            links[peer] = TlsLink(line.stream, self._context, calls)
            waiting.append(self._open(line, links[peer], calls))
        for _ in range(min(len(uncalled), _CALLERS_MAX)):
            _in_thread(self._call_all, uncalled, errors)
        while waiting := [each for each in waiting if next(each, False)]:
            if errors:  # The network's fault, and not the program's.
                baton.native.lockstep_note_broken(errors[0].errno or errno.ECONNRESET)
                raise errors[0]
            os.sched_yield()
            time.sleep(_NAP_S)  # The threads that call and answer need this core.
        return links

    def retire(self) -> tuple[list[Line], set[int]]:
        """The lines that the next launch may inherit, and the peers that must not keep theirs."""
        self._is_retired = True
        os.eventfd_write(self._retiring, 1)
        self._server.join()
        heirs = {key: line.hand_on() for key, line in [*self._lines.items()]}
        self._events.close()
        os.close(self._retiring)
        unfit = {peer for (peer, n), heir in heirs.items() if n < self._links[peer] and not heir}
        lines = [*filter(None, heirs.values())]
        for line in lines:
            if line.peer in unfit:
                line.close()
        return [line for line in lines if line.peer not in unfit], unfit

    def _open(self, line: Line, link: TlsLink, calls: bool) -> Iterator[bool]:
        """Yields for as long as it must wait."""
        if line.is_inherited:
            yield from line.stream.drop_until(self._signed(b"marker"), goes_first=calls)
        while not link.shake_hands():
            yield True
        line.has_session = True

    def _watch(self, line: Line, fd: int) -> None:
        self._called[fd] = line
        self._events.register(fd, select.EPOLLRDHUP)

    def _call_all(self, lines: deque[Line], errors: list[OSError]) -> None:
        """Several do so at once, since a rank that computes takes a time slice or two to answer."""
        try:
            with contextlib.suppress(IndexError):
                while not errors:
                    self._call(lines.popleft())
        except OSError as error:
            errors.append(error)

    def _line(self, peer: int, number: int) -> Line:
        known = self._lines.get((peer, number))
        return known or self._lines.setdefault((peer, number), Line(peer, number))

    def _serve(self) -> None:
        with self._listener:
            while True:
                look_at = time.monotonic() + OVERDUE_S
                while (left_s := look_at - time.monotonic()) > 0:
                    for fd, _ in self._events.poll(left_s):
                        if self._is_retired:
                            return
                        self._on_event(fd)
                for line in filter(Line.is_overdue, [*self._lines.values()]):
                    _in_thread(self._inquire, line)

    def _on_event(self, fd: int) -> None:
        if fd in self._called:
            self._events.unregister(fd)
            _in_thread(self._call, self._called.pop(fd))
        else:
            with contextlib.suppress(BlockingIOError, ConnectionError):
                _in_thread(self._answer, self._listener.accept()[0])

    def _inquire(self, line: Line) -> None:
        """Ends a connection that has swallowed bytes. The other rank may just be late."""
        host, port, knock = self._addresses[line.peer]
        with socket.create_connection((host, port), _SILENCE_S) as connection:
            connection.sendall(knock)
            self._greet(connection, line, _INQUIRY, 0)
            sent = self._hear(connection).received
        received = line.stream.counts().received
        time.sleep(OVERDUE_S / 2)
        if line.stream.counts().received == received < sent and line.connection:
            line.connection.shutdown(socket.SHUT_RDWR)

    def _call(self, line: Line) -> None:
        patience = Patience()
        while True:
            try:
                return self._dial(line)
            except OSError as error:
                if (pause_s := patience.next_pause_s(is_final(error))) is None:
                    raise
                time.sleep(pause_s)

    def _dial(self, line: Line) -> None:
        received, line.calls = line.hang_up(), line.calls + 1
        host, port, knock = self._addresses[line.peer]
        with socket.create_connection((host, port), None) as connection:
            _tune(connection)
            connection.sendall(knock)
            self._greet(connection, line, line.calls, received)
            theirs = self._hear(connection)
            if (theirs.sender, theirs.line, theirs.call) != (line.peer, line.number, line.calls):
                raise ConnectionResetError("another rank has answered")
            with line.lock:
                self._watch(line, line.go_on(connection, theirs.received))
            _repeat(line.stream, connection)

    def _answer(self, connection: socket.socket) -> None:
        with connection:
            _tune(connection)
            connection.settimeout(_SILENCE_S)
            theirs = self._hear(connection)
            with (line := self._line(theirs.sender, theirs.line)).lock:
                if theirs.call == _INQUIRY:
                    self._greet(connection, line, _INQUIRY, line.stream.counts().sent)
                if theirs.call <= line.calls or self._is_retired:
                    return
                line.calls = theirs.call
                self._greet(connection, line, line.calls, line.hang_up())
                line.go_on(connection, theirs.received)
            _repeat(line.stream, connection)

    def _greet(self, connection: socket.socket, line: Line, call: int, received: int) -> None:
        ours = _Greeting(self._rank, line.peer, line.number, call, received)
        connection.sendall(self._signed(_GREETING.pack(*ours)))

    def _hear(self, connection: socket.socket) -> _Greeting:
        data, size = b"", _GREETING.size + _SIGNATURE_BYTES
        while len(data) < size:
            if not (more := connection.recv(size - len(data))):
                raise ConnectionResetError("the other rank has hung up")
            data += more
        theirs = _Greeting._make(_GREETING.unpack_from(data))
        is_signed = hmac.compare_digest(data, self._signed(data[: _GREETING.size]))
        if not is_signed or theirs.receiver != self._rank:
            raise ConnectionResetError("the other side is no rank of this gang")
        return theirs

    def _signed(self, data: bytes) -> bytes:
        return data + hmac.digest(self._key, data, "sha256")


def _tune(connection: socket.socket) -> None:
    tls.tune(connection, _SILENCE_S)
    for option in (socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL):
        connection.setsockopt(socket.IPPROTO_TCP, option, _PROBE_S)
    # A rare long message must not wait for the window to grow. SO_RCVBUF would stop all growth.
    for least in (_WINDOW_BYTES, 1):
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, least)


def _repeat(stream: Stream, connection: socket.socket) -> None:
    """Until all is sent, or the connection has ended too."""
    (poller := select.poll()).register(connection, select.POLLOUT)
    while stream.repeat() and poller.poll()[0][1] == select.POLLOUT:
        pass


def _in_thread(work: Callable[..., None], *arguments: object) -> threading.Thread:
    """A stream that gets no connection fails by itself, and a stranger must not stop the gang."""

    def run() -> None:
        with contextlib.suppress(OSError):
            work(*arguments)

    (thread := threading.Thread(target=run, name=THREAD_NAME, daemon=True)).start()
    return thread
