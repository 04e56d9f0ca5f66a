"""Carries blocks from board to board, without the agent. See journal/halo-path.md.

A link serves one generation of one run in one direction, and has a thread at each end. Those
threads open it in Python, and then stay in the board's compiled loops, without the GIL.
One thread encrypts about 1 GB/s, so a link that falls behind opens extra links beside itself.

A link that loses its connection goes on over a new one, from the first block that did not arrive.
A link that ends leaves its connection to the next. See journal/lasting-links.md.
"""

import asyncio
import contextlib
import functools
import os
import secrets
import select
import signal
import socket
import struct
import threading
import time
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, field

from lockstep.board import Board, Broken, Receiver, Sender
from lockstep.linux import syscalls
from lockstep.net import resending, streams, tls
from lockstep.net.credentials import Credential, Role, WrongPeer
from lockstep.net.dial import HANDSHAKE_S, SIDE_DOOR, SILENCE_S
from lockstep.net.frames import Codec, frame
from lockstep.node.core import events
from lockstep.node.core.effects import CarryHalos
from lockstep.node.core.node import Node
from lockstep.protocol.peer import HaloHello
from lockstep.protocol.record import Member

_HELLO: Codec[HaloHello] = Codec(HaloHello, 4096)
_RECEIPT = struct.Struct("q")  # The one that answers a hello has all its bits inverted.
_LOOK_S = 0.25  # How often a quiet link checks that its other end is still there.
_HELLO_AGAIN_S = 10.0
_IDLE_S = 30.0  # Neighbours change as partitions move.
_BYTES_BETWEEN_LOOKS = 1 << 24
_BACKLOGS_MAX = 20  # Between two looks.
_CORES_A_LINK = 4
_STRANGERS_MAX = 1024  # Links that are not yet authenticated.
_STACK_BYTES = 1 << 19

_Generation = tuple[str, int]


@dataclass(eq=False)
class _Connection:
    socket: socket.socket
    stream: streams.Stream

    def close(self) -> None:
        self.stream.close()
        self.socket.close()


@dataclass(eq=False)
class _SendingEnd:
    order: CarryHalos
    id: int = field(default_factory=lambda: secrets.randbits(63))
    patience: resending.Patience = field(default_factory=resending.Patience)
    sender: Sender | None = None  # Once the other end has answered.


@dataclass
class _ReceivingEnd:
    received: int = 0
    socket: "socket.socket | None" = None  # The only one that may bring its blocks.


@dataclass
class _Served:
    """A generation's board, and the links that use it."""

    board: Board
    senders: set[Sender] = field(default_factory=set)
    receiving: dict[int, _ReceivingEnd] = field(default_factory=dict)
    sockets: set[socket.socket] = field(default_factory=set)


class _GenerationEnded(Exception):
    pass


class _Unanswered(Exception):
    """A hello may be lost, or the peer may not have its board yet, which is no fault."""


class HaloLinks:
    node: Node  # Set once the agent knows its own port.

    def __init__(self, credential: Credential, wake: Callable[[], None], urgent: bool) -> None:
        """An `urgent` link's threads take a core from a task as soon as they have work."""
        self._loop = asyncio.get_running_loop()
        self._wake = wake
        self._urgent = urgent
        self._secure = [streams.opener(credential, server) for server in (False, True)]
        self._changed = threading.Condition()
        self._served: dict[_Generation, _Served] = {}
        self._boards: Mapping[_Generation, Board] = {}
        self._spare: dict[_Connection, Member] = {}
        self._strangers = threading.Semaphore(_STRANGERS_MAX)
        cores = len(os.sched_getaffinity(0))
        self._extras = threading.Semaphore(cores // _CORES_A_LINK * urgent)
        nudges, self._nudge = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        self._loop.add_reader(nudges, self._on_nudge, nudges)
        threading.stack_size(_STACK_BYTES)
        syscalls.share_one_heap()

    def follow(self, boards: Mapping[_Generation, Board]) -> None:
        """Ends the links of every generation but these."""
        if boards == self._boards:
            return
        with self._changed:
            old, self._boards = self._served, boards
            kept = {key: old.pop(key) for key in [*old] if old[key].board is boards.get(key)}
            self._served = {key: kept.get(key) or _Served(board) for key, board in boards.items()}
            self._changed.notify_all()
            for ended in old.values():
                for sender in ended.senders:
                    sender.stop()
                self._loop.call_later(_LOOK_S, self._cut_off, ended.sockets)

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
                syscalls.ask_for_short_slices()
            work()

        try:
            threading.Thread(target=run, daemon=True).start()
        except RuntimeError:  # The system allows no more threads.
            return False
        return True

    def _cut_off(self, sockets: set[socket.socket]) -> None:
        """Links that do not end by themselves must not keep an old board's memory."""
        with self._changed:
            for each in sockets:
                _shut_down(each)

    def _send(self, order: CarryHalos, extra: bool = False) -> None:
        """An `extra` link is of interest to the node only if it may have lost a block."""
        end, whole = _SendingEnd(order), False
        try:
            with contextlib.suppress(_GenerationEnded, Broken, MemoryError):
                whole = self._send_over_any_connection(end)
        finally:
            if sender := end.sender:
                sender.close()
            if extra:
                self._extras.release()
            if not extra or (sender and not whole):
                self._call_soon(self._on_ended, order, whole)

    def _send_over_any_connection(self, end: _SendingEnd) -> bool:
        """Returns whether the link ended without a fault."""
        while True:
            try:
                self._send_over_one_connection(end)
            except _Unanswered:
                continue
            except OSError as error:
                if (pause_s := end.patience.next_pause_s(resending.is_final(error))) is None:
                    return False
            else:
                return True
            time.sleep(pause_s)

    def _send_over_one_connection(self, end: _SendingEnd) -> None:
        peer, generation = end.order.peer, (end.order.run, end.order.generation)
        if generation not in self._served:
            raise _GenerationEnded
        hello = HaloHello(peer.incarnation, *generation, self.node.me.name, end.id)
        with contextlib.ExitStack() as on_failure:
            connection = self._take_spare(peer) or self._dial(peer)
            on_failure.callback(connection.close)
            with self._serving(connection.socket, generation, wait=False) as served:
                received = _greet(connection.stream, hello)
                sender = end.sender = end.sender or Sender(connection.stream, served.board)
                if received > sender.confirmed or received == sender.written:
                    end.patience.progressed()
                sender.resume(connection.stream, peer.name, received)
                with self._stoppable(sender, served):
                    self._send_until_idle(end, sender, connection)
                try:
                    sender.finish()
                except OSError:  # The other end may have forgotten the link, so it cannot resume.
                    return
            on_failure.pop_all()
        self._keep_spare(peer, connection)

    def _dial(self, peer: Member) -> _Connection:
        with contextlib.ExitStack() as on_failure:
            plain = socket.create_connection((peer.host, peer.port), SILENCE_S)
            on_failure.callback(plain.close)
            tls.tune(plain, SILENCE_S)
            plain.sendall(SIDE_DOOR)
            stream = self._secure[False](plain)
            on_failure.callback(stream.close)
            _shake_hands(stream)
            on_failure.pop_all()
        return _Connection(plain, stream)

    def _keep_spare(self, peer: Member, used: _Connection) -> None:
        spare = _Connection(used.socket, used.stream)  # No earlier timer knows this one.
        with self._changed:
            self._spare[spare] = peer
        self._call_soon(self._loop.call_later, _IDLE_S, self._close_spare, spare)

    def _close_spare(self, spare: _Connection) -> None:
        with self._changed:
            if self._spare.pop(spare, None):
                spare.close()

    def _take_spare(self, peer: Member) -> _Connection | None:
        with self._changed:
            for spare in [each for each, member in self._spare.items() if member == peer]:
                del self._spare[spare]
                if not (_has_ended(spare.socket) or syscalls.unconfirmed_bytes(spare.socket)):
                    return spare
                spare.close()
        return None

    @contextlib.contextmanager
    def _stoppable(self, sender: Sender, served: _Served) -> Iterator[None]:
        with self._changed:
            served.senders.add(sender)
        try:
            yield
        finally:
            with self._changed:
                served.senders.remove(sender)

    def _send_until_idle(self, end: _SendingEnd, sender: Sender, connection: _Connection) -> None:
        used_at = time.monotonic()
        while time.monotonic() - used_at < _IDLE_S or sender.confirmed < sender.written:
            sender.backlogs, confirmed = 0, sender.confirmed
            try:
                nbytes = sender.send(end.order.peer.name, _LOOK_S, _BYTES_BETWEEN_LOOKS)
            finally:
                if sender.confirmed > confirmed:
                    end.patience.progressed()
            if nbytes:
                connection.stream.count_written(nbytes)
                used_at = time.monotonic()
            if sender.stopped:
                return
            if _has_ended(connection.socket):
                number = connection.socket.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)
                raise OSError(number, "the connection has ended")
            waits = sender.confirmed < sender.written
            has_arrived = waits and not syscalls.unconfirmed_bytes(connection.socket)
            if end.patience.is_overdue(has_arrived, time.monotonic()):
                raise ConnectionAbortedError("no receipt has come")
            if sender.backlogs > _BACKLOGS_MAX:
                self._add_extra(end.order)

    def _add_extra(self, order: CarryHalos) -> None:
        if self._extras.acquire(blocking=False) and not self._start(
            lambda: self._send(order, extra=True)
        ):
            self._extras.release()

    def _receive(self, connection: socket.socket) -> None:
        endings = (OSError, MemoryError, _GenerationEnded)
        with contextlib.suppress(*endings), connection, contextlib.ExitStack() as stack:
            try:
                stream = stack.enter_context(contextlib.closing(self._secure[True](connection)))
                _shake_hands(stream)
            finally:
                self._strangers.release()
            take = functools.partial(_take, stream)
            while (hello := _HELLO.read(take)).incarnation == self.node.me.incarnation:
                self._receive_link(_Connection(connection, stream), hello)

    def _receive_link(self, connection: _Connection, hello: HaloHello) -> None:
        with (
            self._serving(connection.socket, (hello.run, hello.generation), wait=True) as served,
            self._taking_over(served, hello.link, connection.socket) as end,
        ):
            connection.stream.write(_RECEIPT.pack(~end.received))
            connection.stream.flush()
            latency_s = syscalls.least_round_trip_s(connection.socket) / 2
            with contextlib.suppress(Broken):
                receiver = Receiver(connection.stream, served.board)
                receiver.received = end.received
                try:
                    receiver.receive(self._nudge, hello.sender, latency_s)
                finally:
                    end.received = receiver.received
                served.receiving.pop(hello.link, None)
                return
            self._call_soon(self._wake)
            # A broken board is not the sender's to report, so its next hello gets no answer.
            with self._changed:
                self._changed.wait_for(lambda: served.board not in self._boards.values())
            raise _GenerationEnded

    @contextlib.contextmanager
    def _taking_over(
        self, served: _Served, link: int, connection: socket.socket
    ) -> Iterator[_ReceivingEnd]:
        """A link's count is final only once the thread of its last connection has let go."""
        with self._changed:
            end = served.receiving.setdefault(link, _ReceivingEnd())
            while end.socket:
                _shut_down(end.socket)
                self._changed.wait()
            end.socket = connection
        try:
            yield end
        finally:
            with self._changed:
                end.socket = None
                self._changed.notify_all()

    @contextlib.contextmanager
    def _serving(
        self, connection: socket.socket, generation: _Generation, wait: bool
    ) -> Iterator[_Served]:
        """The sender may have heard of a generation first. If it is behind, it soon hangs up."""
        with self._changed:
            while (served := self._served.get(generation)) is None:
                if not wait or _has_ended(connection):
                    raise _GenerationEnded
                self._changed.wait(_LOOK_S)
            served.sockets.add(connection)
        try:
            yield served
        finally:
            with self._changed:
                served.sockets.remove(connection)

    def _call_soon(self, callback: Callable[..., object], *arguments: object) -> None:
        with contextlib.suppress(RuntimeError):  # The agent is ending.
            self._loop.call_soon_threadsafe(callback, *arguments)

    def _on_ended(self, order: CarryHalos, whole: bool) -> None:
        self.node.handle(events.HaloLinkEnded(order, whole), time.monotonic())
        self._wake()

    def _on_nudge(self, nudges: int) -> None:
        os.read(nudges, 4096)
        self._wake()


def _take(stream: streams.Stream, nbytes: int) -> bytearray:
    stream.fill(memoryview(data := bytearray(nbytes)))
    return data


def _greet(stream: streams.Stream, hello: HaloHello) -> int:
    """Returns how many of the link's blocks the peer has, once its board is there.

    Bytes that waited unread for that board would make TCP give up.
    """
    stream.write(frame(hello))
    stream.flush()
    count = 0
    stream.set_timeout(_HELLO_AGAIN_S)
    try:
        while count >= 0:  # Receipts for the connection's last link may come first.
            [count] = _RECEIPT.unpack(_take(stream, _RECEIPT.size))
    except TimeoutError as error:
        if error.errno:  # It is TCP's.
            raise
        raise _Unanswered from None
    stream.set_timeout(None)
    return ~count


def _shut_down(connection: socket.socket) -> None:
    with contextlib.suppress(OSError):
        connection.shutdown(socket.SHUT_RDWR)


def _shake_hands(stream: streams.Stream) -> None:
    stream.set_timeout(HANDSHAKE_S)
    if (role := stream.shake_hands().role) is not Role.NODE:
        raise WrongPeer(f"a {role} is not a node")
    stream.set_timeout(None)


def _has_ended(connection: socket.socket) -> bool:
    poll = select.poll()
    poll.register(connection, select.POLLRDHUP)
    return bool(poll.poll(0))
