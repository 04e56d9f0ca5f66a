"""The one wire format: a 4-byte length, then a typed MessagePack message."""

import socket
import struct
from collections.abc import Callable
from typing import Any, Generic, TypeVar

import msgspec

T = TypeVar("T")

HEADER = struct.Struct("<I")
FRAME_BYTES_MAX = 1 << 30
REQUEST_BYTES_MAX = 1 << 20
"""For frames from users."""

_encoder = msgspec.msgpack.Encoder()


class ProtocolError(ConnectionError):
    """The other side sent something that is too large or malformed. The link is dropped."""


def frame(message: object) -> bytes:
    body = _encoder.encode(message)
    return HEADER.pack(len(body)) + body


class Codec(Generic[T]):
    """Reads frames of one type, which is usually a union of messages."""

    def __init__(self, kind: Any, bytes_max: int = FRAME_BYTES_MAX) -> None:
        self._decoder: msgspec.msgpack.Decoder[T] = msgspec.msgpack.Decoder(kind)
        self._bytes_max = bytes_max

    def read(self, take: Callable[[int], bytes | bytearray]) -> T:
        """The next message of a blocking link. `take` gives exactly as many bytes as asked."""
        return self.decode(take(self.length(take(HEADER.size))))

    def length(self, buffer: bytes | bytearray, at: int = 0) -> int:
        length: int = HEADER.unpack_from(buffer, at)[0]
        if length > self._bytes_max:
            raise ProtocolError(f"a message of {length:,} bytes is over {self._bytes_max:,}")
        return length

    def decode(self, body: bytes | bytearray | memoryview) -> T:
        try:
            return self._decoder.decode(body)
        except (msgspec.DecodeError, RecursionError, UnicodeDecodeError) as error:
            raise ProtocolError(f"a malformed message: {error}") from None


class Channel(Generic[T]):
    """Frames over a blocking socket. A closed or broken socket raises `OSError`."""

    def __init__(self, connection: socket.socket, codec: Codec[T]) -> None:
        self.socket = connection
        self.codec = codec
        self._reader = connection.makefile("rb")

    def send(self, message: object) -> None:
        self.socket.sendall(frame(message))

    def receive(self) -> T:
        return self.codec.read(self._read)

    def receive_into(self, buffer: memoryview) -> None:
        """Reads raw bytes that follow a frame."""
        if self._reader.readinto(buffer) < buffer.nbytes:
            raise ConnectionResetError("the other side closed the link")

    def close(self) -> None:
        self._reader.close()
        self.socket.close()

    def _read(self, nbytes: int) -> bytes:
        data = self._reader.read(nbytes)
        if len(data) < nbytes:
            raise ConnectionResetError("the other side closed the link")
        return data
