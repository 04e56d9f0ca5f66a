"""Carries blocks from board to board, without the agent. See journal/halo-path.md.

A link serves one generation of one run in one direction, and has a thread at each end. Those
threads open it in Python, and then stay in the board's compiled loops, without the GIL.
One thread encrypts about 1 GB/s, so a link that falls behind opens extra links beside itself.
"""

import asyncio
import contextlib
import functools
import os
import select
import signal
import socket
import threading
import time
from collections.abc import Callable, Iterator, Mapping

from lockstep import linux
from lockstep.board import Board, Broken, Receiver, Sender
from lockstep.net import streams, tls
from lockstep.net.credentials import Credential, Role, WrongPeer
from lockstep.net.dial import HANDSHAKE_S, SIDE_DOOR, SILENCE_S
from lockstep.net.frames import Codec, frame
from lockstep.node.core import events
from lockstep.node.core.effects import CarryHalos
from lockstep.node.core.node import Node
from lockstep.protocol.peer import HaloHello

_HELLO: Codec[HaloHello] = Codec(HaloHello, 4096)
_WELCOME = b"!"
_LOOK_S = 0.25  # How often a quiet link checks that its other end is still there.
_IDLE_S = 30.0  # Neighbours change as partitions move.
_BYTES_BETWEEN_LOOKS = 1 << 24
_BACKLOGS_MAX = 20  # Between two looks.
_CORES_A_LINK = 4
_STRANGERS_MAX = 1024  # Links that are not yet authenticated.
_STACK_BYTES = 1 << 19

_Generation = tuple[str, int]


class HaloLinks:
    node: Node  # Set once the agent knows its own port.

    def __init__(self, credential: Credential, wake: Callable[[], None], urgent: bool) -> None:
        """An `urgent` link's threads take a core from a task as soon as they have work."""
        self._loop = asyncio.get_running_loop()
        self._wake = wake
        self._urgent = urgent
        self._secure = [streams.opener(credential, server) for server in (False, True)]
        self._changed = threading.Condition()
        self._boards: Mapping[_Generation, Board] = {}
        self._sockets: dict[socket.socket, _Generation] = {}
        self._strangers = threading.Semaphore(_STRANGERS_MAX)
        cores = len(os.sched_getaffinity(0))
        self._extras = threading.Semaphore(cores // _CORES_A_LINK * urgent)
        nudges, self._nudge = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        self._loop.add_reader(nudges, self._on_nudge, nudges)
        threading.stack_size(_STACK_BYTES)
        linux.share_one_heap()

    def follow(self, boards: Mapping[_Generation, Board]) -> None:
        """Ends the links of every generation but these."""
        if boards != self._boards:
            with self._changed:
                self._boards = boards
                self._changed.notify_all()
                for connection, generation in self._sockets.items():
                    if generation not in boards:
                        with contextlib.suppress(OSError):
                            connection.shutdown(socket.SHUT_RDWR)

    def connect(self, order: CarryHalos) -> None:
        if not self._start(lambda: self._send(order)):
            self._on_ended(order, whole=False)

    def accept(self, connection: socket.socket) -> None:
        if not (hasattr(self, "node") and self._strangers.acquire(blocking=False)):
            connection.close()
        elif not self._start(lambda: self._receive(connection)):
            self._strangers.release()
            connection.close()

    def _start(self, work: Callable[[], None]) -> bool:
        def run() -> None:
            signal.pthread_sigmask(signal.SIG_BLOCK, (signal.SIGTERM, signal.SIGINT))
            if self._urgent:
                linux.ask_for_short_slices()
            work()

        try:
            threading.Thread(target=run, daemon=True).start()
        except RuntimeError:  # The system allows no more threads.
            return False
        return True

    def _send(self, order: CarryHalos, extra: bool = False) -> None:
        """An `extra` link is of interest to the node only if it may have lost a block."""
        peer, whole = order.peer, extra
        try:
            with (
                contextlib.suppress(OSError, Broken, MemoryError),
                socket.create_connection((peer.host, peer.port), SILENCE_S) as connection,
                self._serving(connection, (order.run, order.generation), wait=False) as board,
            ):
                tls.tune(connection, SILENCE_S)
                connection.sendall(SIDE_DOOR)
                with contextlib.closing(self._secure[False](connection)) as stream:
                    _shake_hands(stream)
                    generation = (order.run, order.generation)
                    stream.write(frame(HaloHello(peer.incarnation, *generation, self.node.me.name)))
                    stream.flush()
                    # Bytes that waited unread for the peer's board would make TCP give up.
                    stream.fill(memoryview(bytearray(_WELCOME)))
                    whole = False
                    self._send_until_idle(order, Sender(stream, board), stream, connection)
                    whole = True
        finally:
            if extra:
                self._extras.release()
            if not (extra and whole):
                with contextlib.suppress(RuntimeError):  # The agent is ending.
                    self._loop.call_soon_threadsafe(self._on_ended, order, whole)

    def _send_until_idle(
        self, order: CarryHalos, sender: Sender, stream: streams.Stream, connection: socket.socket
    ) -> None:
        used_at = time.monotonic()
        while time.monotonic() - used_at < _IDLE_S:
            sender.backlogs = 0
            if nbytes := sender.send(order.peer.name, _LOOK_S, _BYTES_BETWEEN_LOOKS):
                stream.count_written(nbytes)
                used_at = time.monotonic()
            elif linux.unconfirmed_bytes(connection):  # A closed socket loses them in silence.
                used_at = time.monotonic()
            if _has_ended(connection):
                raise ConnectionResetError("the other side closed the link")
            if sender.backlogs > _BACKLOGS_MAX:
                self._add_extra(order)

    def _add_extra(self, order: CarryHalos) -> None:
        if self._extras.acquire(blocking=False) and not self._start(
            lambda: self._send(order, extra=True)
        ):
            self._extras.release()

    def _receive(self, connection: socket.socket) -> None:
        with contextlib.suppress(OSError, MemoryError), connection, contextlib.ExitStack() as stack:
            try:
                stream = stack.enter_context(contextlib.closing(self._secure[True](connection)))
                _shake_hands(stream)
            finally:
                self._strangers.release()
            hello = _HELLO.read(functools.partial(_take, stream))
            if hello.incarnation != self.node.me.incarnation:
                return
            with self._serving(connection, (hello.run, hello.generation), wait=True) as board:
                stream.write(_WELCOME)
                stream.flush()
                with contextlib.suppress(Broken):
                    latency_s = linux.least_round_trip_s(connection) / 2
                    Receiver(stream, board).receive(self._nudge, hello.sender, latency_s)
                self._loop.call_soon_threadsafe(self._wake)
                _has_ended(connection, wait=True)  # A broken board is not the sender's to report.

    @contextlib.contextmanager
    def _serving(
        self, connection: socket.socket, generation: _Generation, wait: bool
    ) -> Iterator[Board]:
        """The sender may have heard of a generation first. If it is behind, it soon hangs up."""
        with self._changed:
            while (board := self._boards.get(generation)) is None:
                if not wait or _has_ended(connection):
                    raise ConnectionAbortedError("the generation has ended")
                self._changed.wait(_LOOK_S)
            self._sockets[connection] = generation
        try:
            yield board
        finally:
            with self._changed:
                del self._sockets[connection]

    def _on_ended(self, order: CarryHalos, whole: bool) -> None:
        self.node.handle(events.HaloLinkEnded(order, whole), time.monotonic())
        self._wake()

    def _on_nudge(self, nudges: int) -> None:
        os.read(nudges, 4096)
        self._wake()


def _take(stream: streams.Stream, nbytes: int) -> bytearray:
    stream.fill(memoryview(data := bytearray(nbytes)))
    return data


def _shake_hands(stream: streams.Stream) -> None:
    stream.set_timeout(HANDSHAKE_S)
    if (role := stream.shake_hands().role) is not Role.NODE:
        raise WrongPeer(f"a {role} is not a node")
    stream.set_timeout(None)


def _has_ended(connection: socket.socket, wait: bool = False) -> bool:
    poll = select.poll()
    poll.register(connection, select.POLLRDHUP)
    return bool(poll.poll(None if wait else 0))
