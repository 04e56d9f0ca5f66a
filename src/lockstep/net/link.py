"""Frames over an asyncio transport, with raw bytes after them where a message says so."""

import asyncio
import logging
from collections import deque
from collections.abc import Callable, Iterable, Sequence
from typing import Generic, TypeVar

from lockstep.linux import syscalls
from lockstep.net import tls
from lockstep.net.frames import HEADER, Codec, ProtocolError, frame

T = TypeVar("T")

_CHUNK_BYTES = 1 << 18
"""Encrypted in one turn of the loop, so that a large block never delays a heartbeat."""

log = logging.getLogger(__name__)


def _ignore(*_: object) -> None:
    pass


class Link(asyncio.Protocol, Generic[T]):
    """Messages can be sent before the link is connected. After it is closed, they are dropped."""

    def __init__(
        self,
        codec: Codec[T],
        on_message: Callable[[T], None] = _ignore,
        on_close: Callable[[], None] = _ignore,
        on_open: Callable[[asyncio.Transport], None] = _ignore,
    ) -> None:
        self.codec = codec
        self.on_message = on_message
        self.on_close = on_close
        self.on_open = on_open
        self.closed = False
        self.error: Exception | None = None  # What closed it.
        self._nbytes = 0
        self._transport: asyncio.Transport | None = None
        self._blocked = True
        self._outbox: deque[tuple[bytes | memoryview, object]] = deque()
        self._inbox = bytearray()
        self._sinks: deque[memoryview] = deque()
        self._when_filled: Callable[[], None] = _ignore

    @property
    def backlog(self) -> int:
        """How many frames and blocks wait for the other side to read."""
        return len(self._outbox)

    @property
    def is_connected(self) -> bool:
        return self._transport is not None

    @property
    def is_sending(self) -> bool:
        """Whether to close it now would drop something that the other machine lacks."""
        if self._outbox or self._transport is None:
            return bool(self._outbox)
        connection = self._transport.get_extra_info("socket")
        unsent = self._transport.get_write_buffer_size()
        return bool(unsent or (connection and syscalls.unconfirmed_bytes(connection)))

    @property
    def round_trip_s(self) -> float:
        """The least lately, or 0."""
        connection = self._transport and self._transport.get_extra_info("socket")
        return syscalls.least_round_trip_s(connection) if connection and not self.closed else 0.0

    @property
    def worn(self) -> bool:
        """Its key is due for renewal. Python's `ssl` can do that only with a new link."""
        return self._nbytes > tls.KEY_BYTES

    def send(self, message: object, payload: Sequence[memoryview] = ()) -> None:
        """`message` is held until the payload's bytes have been copied out."""
        self._write(frame(message), payload, message)

    def send_all(self, messages: Iterable[object]) -> None:
        self._write(b"".join(map(frame, messages)), (), None)

    def _write(self, data: bytes, payload: Sequence[memoryview], owner: object) -> None:
        if self.closed:
            return
        self._nbytes += len(data) + sum(map(len, payload))
        if self._blocked or self._outbox or payload or len(data) > _CHUNK_BYTES:
            self._outbox.append((data, None))
            self._outbox.extend((part, owner) for part in payload)
            self._drain()
        else:
            assert self._transport is not None
            self._transport.write(data)

    def read_into(self, sinks: Iterable[memoryview], then: Callable[[], None]) -> None:
        """For `on_message`: the bytes after this frame fill `sinks`, and then `then` is called."""
        self._sinks.extend(sink for sink in sinks if sink.nbytes)
        if self._sinks:
            self._when_filled = then
        else:
            then()

    def close(self, error: Exception | None = None) -> None:
        if self.closed:
            return
        self.closed, self.error = True, error
        self._outbox.clear()
        self._sinks.clear()
        if self._transport is not None:
            self._transport.abort()
        on_close = self.on_close
        self.on_message = self.on_close = self.on_open = self._when_filled = _ignore
        on_close()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = transport  # type: ignore[assignment]  # uvloop's are not subclasses.
        assert self._transport is not None
        if self.closed:
            self._transport.abort()
            return
        self.on_open(self._transport)
        self.resume_writing()

    def connection_lost(self, exc: Exception | None) -> None:
        self.close(exc)

    def pause_writing(self) -> None:
        self._blocked = True

    def resume_writing(self) -> None:
        self._blocked = False
        self._drain()

    def data_received(self, data: bytes) -> None:
        self._nbytes += len(data)
        buffer: bytes | bytearray = data
        if self._inbox:
            self._inbox += data
            buffer = self._inbox
        try:
            used = self._consume(buffer)
        except ProtocolError as error:
            log.warning("dropped a link: %s", error)
            self.close()
            return
        if buffer is self._inbox:
            del self._inbox[:used]
        elif used < len(data):
            self._inbox += data[used:]

    def _consume(self, buffer: bytes | bytearray) -> int:
        at, end = 0, len(buffer)
        with memoryview(buffer) as view:
            while at < end and not self.closed:
                if self._sinks:
                    at += self._fill(view[at:])
                    continue
                body = at + HEADER.size
                if body > end or (after := body + self.codec.length(buffer, at)) > end:
                    break
                at = after
                self.on_message(self.codec.decode(view[body:after]))
        return at

    def _fill(self, data: memoryview) -> int:
        sink = self._sinks.popleft()
        count = min(len(sink), len(data))
        sink[:count] = data[:count]
        if count < len(sink):
            self._sinks.appendleft(sink[count:])
        elif not self._sinks:
            then, self._when_filled = self._when_filled, _ignore
            then()
        return count

    def _drain(self) -> None:
        if self._blocked or self.closed or not self._outbox:
            return
        assert self._transport is not None
        # An owner must outlive the copy. Any thread may free its memory as soon as it goes.
        parts, room = [], _CHUNK_BYTES
        while self._outbox and room:
            data, owner = self._outbox.popleft()
            if len(data) > room:
                self._outbox.appendleft((memoryview(data)[room:], owner))
                data = data[:room]
            parts.append((data, owner))
            room -= len(data)
        self._transport.write(b"".join([data for data, _ in parts]))
        if self._outbox and not self._blocked:
            self._blocked = True
            asyncio.get_running_loop().call_soon(self.resume_writing)
