"""A blocking link between a vault and a peer: frames, and the raw bytes that follow them."""

import contextlib
import math
import mmap
from collections.abc import Iterator
from typing import Generic, TypeVar

from lockstep.net.frames import Codec, frame
from lockstep.protocol.bulk import CHUNK_BYTES, Chunk
from lockstep.vault.transfer.network import Transport
from lockstep.vault.util import threads

T = TypeVar("T")

_SMALL_BYTES = 1 << 14
_UNSENT_BYTES_MAX = 1 << 18


class Wire(Generic[T]):
    """For one thread, except `abort`, `silent_s` and `waits_since`."""

    def __init__(self, transport: Transport, codec: Codec[T]) -> None:
        self.codec = codec
        self.stream = transport.stream
        self.silent_s, self.abort, self.close = transport.silent_s, transport.abort, transport.close
        self.waits_since = math.inf  # For a message.
        self._plain = memoryview(mmap.mmap(-1, CHUNK_BYTES, mmap.MAP_PRIVATE))
        self._unread = self._plain[:0]
        self._unsent = bytearray()

    def send(self, message: object) -> None:
        self.write(frame(message))
        self.flush()

    def write(self, data: Chunk) -> None:
        if len(data) < _SMALL_BYTES and len(self._unsent) < _UNSENT_BYTES_MAX:
            self._unsent += data
        else:
            self._write_unsent()
            self.stream.write(data)

    def flush(self) -> None:
        self._write_unsent()
        self.stream.flush()

    def receive(self) -> T:
        with self.waiting():
            return self.codec.read(self._read)

    @contextlib.contextmanager
    def waiting(self) -> Iterator[None]:
        """For the peer's answer, which a watcher may find overdue."""
        self.waits_since = threads.now()
        try:
            yield
        finally:
            self.waits_since = math.inf

    def chunks(self, nbytes: int, more: int = 0, offset: int = 0) -> Iterator[Chunk]:
        """Each is valid until the next one is taken. `more` bytes are sure to follow at once.

        Written to a file from `offset` on, they split no page, which the kernel might have to read.
        """
        while nbytes:
            if not self._unread:
                self._unread = self._plain[: min(nbytes + more, CHUNK_BYTES - offset % CHUNK_BYTES)]
                self.stream.fill(self._unread)
            chunk, self._unread = self._unread[:nbytes], self._unread[nbytes:]
            nbytes, offset = nbytes - len(chunk), offset + len(chunk)
            yield chunk

    def _read(self, nbytes: int) -> bytearray:
        data = bytearray()
        for chunk in self.chunks(nbytes):
            data += chunk
        return data

    def _write_unsent(self) -> None:
        if self._unsent:
            unsent, self._unsent = self._unsent, bytearray()
            self.stream.write(unsent)
