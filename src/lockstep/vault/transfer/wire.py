"""A blocking link between a vault and a peer: frames, and the raw bytes that follow them."""

import contextlib
import mmap
import socket
import struct
import threading
from collections.abc import Callable, Iterator
from typing import Generic, TypeVar

from lockstep.net.frames import HEADER, Codec, frame
from lockstep.net.streams import Stream
from lockstep.protocol.bulk import CHUNK_BYTES, Chunk

T = TypeVar("T")

_SMALL_BYTES = 1 << 14
_UNSENT_BYTES_MAX = 1 << 18
_TCP_INFO = struct.Struct("=3xB20xI28xI")  # tcpi_probes, tcpi_unacked, tcpi_last_ack_recv.


class Wire(Generic[T]):
    """For one thread, except `abort` and `silent_s`."""

    def __init__(
        self, connection: socket.socket, secure: Callable[[socket.socket], Stream], codec: Codec[T]
    ) -> None:
        self.socket = connection
        self.codec = codec
        self.stream = secure(connection)
        self._plain = memoryview(mmap.mmap(-1, CHUNK_BYTES, mmap.MAP_PRIVATE))
        self._unread = self._plain[:0]
        self._unsent = bytearray()
        self._closing = threading.Lock()  # A closed descriptor's number may be another's by now.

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
        return self.codec.decode(self._read(self.codec.length(self._read(HEADER.size))))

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

    def silent_s(self) -> float:
        """For how long the other kernel has owed an acknowledgement.

        TCP_USER_TIMEOUT would also fire on a healthy peer whose slow disk keeps its window shut.
        """
        with self._closing, contextlib.suppress(OSError):
            info = self.socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
            probes, unacknowledged, since_ms = _TCP_INFO.unpack(info)
            if unacknowledged or probes > 1:
                return float(since_ms / 1000)
        return 0.0

    def abort(self) -> None:
        """Makes the owner's reads and writes fail."""
        with self._closing, contextlib.suppress(OSError):
            self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            self.socket.shutdown(socket.SHUT_RDWR)

    def close(self) -> None:
        with self._closing:
            self.stream.close()
            self.socket.close()

    def _read(self, nbytes: int) -> bytearray:
        data = bytearray()
        for chunk in self.chunks(nbytes):
            data += chunk
        return data

    def _write_unsent(self) -> None:
        if self._unsent:
            unsent, self._unsent = self._unsent, bytearray()
            self.stream.write(unsent)
