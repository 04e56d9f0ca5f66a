"""A stream of bytes that outlives its TCP connections: Python's side of `stream.c`."""

import ctypes
import functools
import socket
from collections.abc import Iterator
from ctypes import c_char_p, c_double, c_int, c_int64, c_void_p
from typing import Any, NamedTuple

from lockstep.net import libssl
from lockstep.worker.gang.baton import native

_SOURCE_AND_SINK, _SHOULD_RETRY = 0x400, 8
_ROOM_BYTES = 1 << 16


@functools.cache
def _openssl(name: str, result: Any, *arguments: Any) -> Any:
    return ctypes.CFUNCTYPE(result, *arguments)((name, libssl.lib))


@functools.cache
def _own(name: str, result: Any, *arguments: Any) -> Any:
    return ctypes.CFUNCTYPE(result, *arguments)((f"lockstep_stream_{name}", native))


@functools.cache
def _bio_method() -> int:
    needed = (_openssl(f"BIO_{name}", None) for name in ("get_data", "clear_flags", "set_flags"))
    (c_void_p * 3).in_dll(native, "lockstep_bio")[:] = [ctypes.cast(f, c_void_p) for f in needed]
    method: int = _openssl("BIO_meth_new", c_void_p, c_int, c_char_p)(_SOURCE_AND_SINK, b"stream")
    for name in ("read", "write", "ctrl"):
        _openssl(f"BIO_meth_set_{name}", c_int, c_void_p, c_void_p)(method, _own(name, None))
    return method


class Counts(NamedTuple):
    sent: int = 0
    received: int = 0
    empty_reads: int = 0


class Stream:
    def __init__(self, patience_s: float) -> None:
        """Reading and writing fail once a connection has had no successor for so long."""
        self._handle = _own("new", c_void_p, c_double)(patience_s)

    def counts(self) -> Counts:
        return Counts(*(c_int64 * 3).from_address(self._handle))

    def bio(self) -> int:
        bio: int = _openssl("BIO_new", c_void_p, c_void_p)(_bio_method())
        _openssl("BIO_set_data", None, c_void_p, c_void_p)(bio, self._handle)
        _openssl("BIO_set_init", None, c_void_p, c_int)(bio, True)
        return bio

    def is_up(self) -> bool:
        return bool(_own("is_up", c_int, c_void_p)(self._handle))

    def drop_until(self, marker: bytes, goes_first: bool) -> Iterator[bool]:
        """Swaps a `marker` with the other end, and drops all before it. Yields while it waits.

        The second answers the first, and neither sends more until then. So a marker ends a read.
        """
        bio, room = self.bio(), ctypes.create_string_buffer(_ROOM_BYTES)
        unsent, tail = marker, b""

        def move(name: str, data: Any) -> int:
            moved: int = _openssl(name, c_int, c_void_p, c_char_p, c_int)(bio, data, len(data))
            may_retry = _openssl("BIO_test_flags", c_int, c_void_p, c_int)(bio, _SHOULD_RETRY)
            if moved <= 0 and not may_retry:
                raise ConnectionResetError("the link to another rank has broken")
            return max(moved, 0)

        try:
            while True:
                while tail != marker and (count := move("BIO_read", room)):
                    tail = (tail + ctypes.string_at(room, count))[-len(marker) :]
                if unsent and (goes_first or tail == marker):
                    unsent = unsent[move("BIO_write", unsent) :]
                if tail == marker and not unsent:
                    return
                yield True
        finally:
            _openssl("BIO_free", c_int, c_void_p)(bio)

    def close(self) -> None:
        """Frees its buffers, once it has halted. A link that still uses it then fails."""
        _own("close", None, c_void_p)(self._handle)

    def halt(self) -> int:
        """Lets go of its connection. Returns how many bytes have ever come."""
        return int(_own("halt", c_int64, c_void_p)(self._handle))

    def resume(self, connection: socket.socket, arrived: int) -> None:
        """`arrived` is from the other end's `halt`."""
        _own("resume", None, c_void_p, c_int, c_int64)(self._handle, connection.fileno(), arrived)

    def repeat(self) -> bool:
        """Sends some of what was lost, and says whether there is more."""
        return bool(_own("repeat", c_int, c_void_p)(self._handle))
