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
from collections.abc import Callable, Mapping
from typing import NamedTuple

from lockstep.net import tls
from lockstep.net.resending import OVERDUE_S, Patience, is_final
from lockstep.worker.gang import baton
from lockstep.worker.gang.links.stream import Counts, Stream
from lockstep.worker.gang.links.tls_link import Context, TlsLink

THREAD_NAME = "lockstep switchboard"

_SILENCE_S = 60.0
_PROBE_S = 2  # So soon, a caller that only waits learns of a reset that reached just the other end.
_PATIENCE_S = 5.0  # If a rank or a node was lost, the gang has been dismissed by then.
_CALLERS_MAX, _NAP_S = 32, 2e-4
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


class _Line:
    def __init__(self, peer: int, number: int) -> None:
        self.peer, self.number, self.calls = peer, number, 0
        self.stream, self.lock = Stream(_PATIENCE_S), threading.Lock()
        self.connection: socket.socket | None = None
        self.counts, self.starved_looks = Counts(), 0

    def is_overdue(self) -> bool:
        """Whether its rank has waited for it in vain for 1, 2, 4 or more such looks."""
        before, self.counts = self.counts, self.stream.counts()
        has_waited = before.empty_reads < self.counts.empty_reads
        is_starved = has_waited and before.received == self.counts.received
        self.starved_looks = (self.starved_looks + 1) * is_starved
        return self.starved_looks.bit_count() == 1

    def hang_up(self) -> int:
        received = self.stream.halt()
        if self.connection:
            self.connection.close()
        return received

    def go_on(self, connection: socket.socket, arrived: int) -> int:
        """Returns its own descriptor for the connection."""
        self.connection = connection.dup()
        self.stream.resume(self.connection, arrived)
        return self.connection.fileno()


class Switchboard:
    """It and its links last as long as the process, also when the rank has left `main`."""

    def __init__(self, rank: int, listener: socket.socket, key: bytes) -> None:
        self._rank, self._listener = rank, listener
        self._context, self._key = Context(key), hmac.digest(key, b"greetings", "sha256")
        self._lines: dict[tuple[int, int], _Line] = {}
        self._addresses: dict[int, Address] = {}
        self._links = Counter[int]()  # By peer.
        self._called: dict[int, _Line] = {}  # By file descriptor.
        self._events = select.epoll()
        self._events.register(listener, select.EPOLLIN)
        listener.setblocking(False)
        _in_thread(self._serve)

    def link(self, peers: Mapping[int, Address]) -> dict[int, TlsLink]:
        """New links to the ranks that listen there. It waits until they have asked for them too."""
        links, uncalled, errors = {}, deque[_Line](), list[OSError]()
        self._addresses |= peers
        for peer in peers:
            line, calls = self._line(peer, self._links[peer]), peer < self._rank
            self._links[peer] += 1
            uncalled += [line] * calls
            links[peer] = TlsLink(line.stream, self._context, calls)
        for _ in range(min(len(uncalled), _CALLERS_MAX)):
            _in_thread(self._call_all, uncalled, errors)
        waiting = [*links.values()]
        while waiting := [link for link in waiting if not link.shake_hands()]:
            if errors:  # The network's fault, and not the program's.
                baton.native.lockstep_note_broken(errors[0].errno or errno.ECONNRESET)
                raise errors[0]
            os.sched_yield()
            time.sleep(_NAP_S)  # The threads that call and answer need this core.
        return links

    def _call_all(self, lines: deque[_Line], errors: list[OSError]) -> None:
        """Several do so at once, since a rank that computes takes a time slice or two to answer."""
        try:
            with contextlib.suppress(IndexError):
                while not errors:
                    self._call(lines.popleft())
        except OSError as error:
            errors.append(error)

    def _line(self, peer: int, number: int) -> _Line:
        known = self._lines.get((peer, number))
        return known or self._lines.setdefault((peer, number), _Line(peer, number))

    def _serve(self) -> None:
        with self._listener:
            while True:
                look_at = time.monotonic() + OVERDUE_S
                while (left_s := look_at - time.monotonic()) > 0:
                    for fd, _ in self._events.poll(left_s):
                        self._on_event(fd)
                for line in filter(_Line.is_overdue, [*self._lines.values()]):
                    _in_thread(self._inquire, line)

    def _on_event(self, fd: int) -> None:
        if fd in self._called:
            self._events.unregister(fd)
            _in_thread(self._call, self._called.pop(fd))
        else:
            with contextlib.suppress(BlockingIOError, ConnectionError):
                _in_thread(self._answer, self._listener.accept()[0])

    def _inquire(self, line: _Line) -> None:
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

    def _call(self, line: _Line) -> None:
        patience = Patience()
        while True:
            try:
                return self._dial(line)
            except OSError as error:
                if (pause_s := patience.next_pause_s(is_final(error))) is None:
                    raise
                time.sleep(pause_s)

    def _dial(self, line: _Line) -> None:
        received, line.calls = line.hang_up(), line.calls + 1
        host, port, knock = self._addresses[line.peer]
        with socket.create_connection((host, port)) as connection:
            _tune(connection)
            connection.sendall(knock)
            self._greet(connection, line, line.calls, received)
            theirs = self._hear(connection)
            if (theirs.sender, theirs.line, theirs.call) != (line.peer, line.number, line.calls):
                raise ConnectionResetError("another rank has answered")
            self._called[fd := line.go_on(connection, theirs.received)] = line
            self._events.register(fd, select.EPOLLRDHUP)
            _repeat(line.stream, connection)

    def _answer(self, connection: socket.socket) -> None:
        with connection:
            _tune(connection)
            connection.settimeout(_SILENCE_S)
            theirs = self._hear(connection)
            with (line := self._line(theirs.sender, theirs.line)).lock:
                if theirs.call == _INQUIRY:
                    self._greet(connection, line, _INQUIRY, line.stream.counts().sent)
                if theirs.call <= line.calls:
                    return
                line.calls = theirs.call
                self._greet(connection, line, line.calls, line.hang_up())
                line.go_on(connection, theirs.received)
            _repeat(line.stream, connection)

    def _greet(self, connection: socket.socket, line: _Line, call: int, received: int) -> None:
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


def _repeat(stream: Stream, connection: socket.socket) -> None:
    """Until all is sent, or the connection has ended too."""
    (poller := select.poll()).register(connection, select.POLLOUT)
    while stream.repeat() and poller.poll()[0][1] == select.POLLOUT:
        pass


def _in_thread(work: Callable[..., None], *arguments: object) -> None:
    """A stream that gets no connection fails by itself, and a stranger must not stop the gang."""

    def run() -> None:
        with contextlib.suppress(OSError):
            work(*arguments)

    threading.Thread(target=run, name=THREAD_NAME, daemon=True).start()
