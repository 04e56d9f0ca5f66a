"""Talks to whichever controller leads."""

import copy
import errno
import logging
import os
import queue
import secrets
import socket
import ssl
import struct
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import closing, suppress
from typing import TypeVar

import msgspec

from lockstep.client.access import Access
from lockstep.errors import LockstepError
from lockstep.net import tls
from lockstep.net.credentials import Role
from lockstep.net.frames import REQUEST_BYTES_MAX, Channel, Codec
from lockstep.protocol.client import (
    NO_TICKET,
    Cancel,
    ClusterStatus,
    Drain,
    FromJob,
    Inspect,
    JobsOwn,
    NotNow,
    Pause,
    Refused,
    Reply,
    Request,
    Resume,
    RunStatus,
    Sent,
    Survey,
    Watch,
)

T = TypeVar("T")

PATIENCE_S = 20.0
"""Several failovers long."""
_ANSWER_S = 10.0
_SILENCE_S = 1.0  # A leader sends a watcher several statuses in this time.
_RETRY_S = (0.02, 0.25)
_RESET_AT_CLOSE, _CLOSE_IN_ORDER = (struct.pack("ii", is_set, 0) for is_set in (1, 0))

_REPLIES: Codec[Reply] = Codec(Reply)


class Unreachable(LockstepError):
    """No controller answered as the leader. The request may or may not have taken effect."""

    is_down = False
    """No controller listens, so no wait would help unless one is started."""


class Leader:
    """Asks all controllers at once, so that a frozen one costs no time. Safe across threads."""

    def __init__(
        self,
        access: Access,
        patience_s: float = PATIENCE_S,
        check: Callable[[], None] = lambda: None,
    ) -> None:
        """`check` is called while waiting, and may raise to end the wait."""
        self.access = access
        self._check = check
        self._patience_s = patience_s
        self._watched: set[str] = set()
        self._say: Callable[[str], object] | None = None

    def patient(self, say: Callable[[str], object]) -> "Leader":
        """For one who already follows a run: it waits for a leader for good, and `say`s so."""
        leader = copy.copy(self)
        leader._say = say
        return leader

    def ask(self, request: Request) -> RunStatus:
        """For a request about one run."""
        return _expect(self.call(request), RunStatus)

    def survey(self, days: tuple[int, int] | None = None) -> ClusterStatus:
        return _expect(self.call(Survey(days=days)), ClusterStatus)

    def call(self, request: Request) -> RunStatus | ClusterStatus:
        if isinstance(request, Drain):
            known = _expect(self.call(Survey(request.node)), ClusterStatus)
            request = msgspec.structs.replace(request, after=known.orders_about_node)
        if isinstance(request, Pause | Cancel | Resume | Drain) and request.ticket == NO_TICKET:
            request = msgspec.structs.replace(request, ticket=new_ticket())
        channel, reply = self._race(request)
        channel.close()
        return reply

    def watch(self, run: str) -> Iterator[RunStatus]:
        """Statuses for as long as one leader keeps sending them."""
        request = Watch(run, run in self._watched)
        channel, first = self._race(request)
        self._watched.add(run)
        with closing(channel):
            channel.socket.settimeout(_SILENCE_S)
            reply: Reply = first
            while isinstance(reply, RunStatus):
                yield reply
                try:
                    reply = channel.receive()
                except OSError:
                    return

    def _race(self, request: Request) -> tuple[Channel[Reply], RunStatus | ClusterStatus]:
        while True:
            try:
                return _Race(self.access, request).run(self._patience_s, self._check)
            except Unreachable as error:
                if self._say is None:
                    raise
                self._say(str(error))


def new_ticket() -> bytes:
    return secrets.token_bytes(len(NO_TICKET))


def warn_of_wait(why: str) -> None:
    logging.getLogger(__name__).warning("Still waiting: %s", why)


def _expect(reply: object, kind: type[T]) -> T:
    if not isinstance(reply, kind):
        raise LockstepError(f"the leader sent a {type(reply).__name__}, not a {kind.__name__}")
    return reply


def _sendable(request: Sent) -> Sent:
    """A controller drops the link for one that it cannot read, which looks like no leader."""
    try:
        msgspec.msgpack.decode(sent := msgspec.msgpack.encode(request), type=type(request))
    except (msgspec.MsgspecError, TypeError, ValueError, OverflowError) as error:
        raise LockstepError(f"the request cannot be sent: {error}") from None
    if len(sent) > REQUEST_BYTES_MAX:
        raise LockstepError(
            f"a request has at most {REQUEST_BYTES_MAX:,} bytes, not {len(sent):,}: "
            "shorten the program's identity, or whatever else is that long"
        )
    return request


class _Race:
    """One request, put to every controller until one of them answers as the leader."""

    def __init__(self, access: Access, request: Request) -> None:
        self._access = access
        self._request = _sendable(
            FromJob(request) if access.is_jobs and isinstance(request, JobsOwn) else request
        )
        self._over = threading.Event()
        self._deciding = threading.Lock()
        self._winner: queue.SimpleQueue[tuple[Channel[Reply], RunStatus | ClusterStatus | Refused]]
        self._winner = queue.SimpleQueue()
        self._troubles = dict.fromkeys(access.controllers, "no answer")
        self._put_off = ""  # Why the leader itself has asked to wait.
        self._strangers: set[tls.Address] = set()
        self._unanswered: set[socket.socket] = set()
        self._ending = threading.Lock()  # Of those links.

    def run(
        self, patience_s: float, check: Callable[[], None]
    ) -> tuple[Channel[Reply], RunStatus | ClusterStatus]:
        self._access.credential.client_context()  # A bad file is reported at once.
        deadline = time.monotonic() + patience_s
        for address in self._troubles:
            threading.Thread(target=self._try, args=(address,), daemon=True).start()
        try:
            while time.monotonic() < deadline:
                if len(self._strangers) == len(self._troubles):
                    raise LockstepError(
                        f"{self._access.credential.path} is expired, or is for another cluster"
                    )
                try:
                    channel, reply = self._winner.get(timeout=0.1)
                except queue.Empty:
                    check()
                    continue
                if isinstance(reply, Refused):
                    channel.close()
                    raise LockstepError(reply.reason)
                return channel, reply
        finally:
            self._over.set()
            with self._ending:
                for link in self._unanswered:  # That wakes its thread, which resets it.
                    with suppress(OSError):
                        socket.socket.shutdown(link, socket.SHUT_RD)
        if why := self._put_off:
            raise Unreachable(f"the leader cannot take the request: {why}")
        troubles = (f"{tls.format_address(*at)}: {why}" for at, why in self._troubles.items())
        error = Unreachable(f"no controller leads the cluster ({'; '.join(troubles)})")
        error.is_down = {*self._troubles.values()} == {os.strerror(errno.ECONNREFUSED)}
        raise error

    def _try(self, address: tls.Address) -> None:
        wait_s, wait_max_s = _RETRY_S
        while not self._over.is_set():
            try:
                self._try_once(address)
            except ssl.SSLCertVerificationError:
                self._strangers.add(address)
                self._troubles[address] = "it belongs to another cluster"
            except OSError as error:
                self._troubles[address] = error.strerror or str(error)
            self._over.wait(wait_s)
            wait_s = min(wait_s * 1.3, wait_max_s)

    def _try_once(self, address: tls.Address) -> None:
        link = tls.connect(self._access.credential, *address, Role.CONTROLLER, _ANSWER_S)
        channel, won = Channel(link, _REPLIES), False
        try:
            if (reply := self._exchange(channel)) is not None:
                if isinstance(reply, NotNow):
                    self._troubles[address] = reply.reason
                    self._put_off = reply.reason if reply.leads else self._put_off
                elif won := self._deciding.acquire(blocking=False):
                    self._over.set()
                    self._winner.put((channel, reply))
        finally:
            if not won:
                channel.close()

    def _exchange(self, channel: Channel[Reply]) -> Reply | None:
        """A late copy could undo the next request. The kernel would send one even after a kill."""
        link = channel.socket
        link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _RESET_AT_CLOSE)
        with self._ending:
            if self._over.is_set():
                return None
            self._unanswered.add(link)
        try:
            channel.send(self._request)
            reply = channel.receive()
        finally:
            with self._ending:
                self._unanswered.remove(link)
        link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _CLOSE_IN_ORDER)
        return reply


def find_run(leader: Leader, id: str) -> RunStatus | None:
    """None only if there is no such run. Unlike the list, this waits for the nodes to tell."""
    try:
        return leader.ask(Inspect(id))
    except Unreachable:
        raise
    except LockstepError:
        if any(each.record.id == id for each in leader.survey().runs):
            raise
        return None
