"""Blocking TLS 1.3 for bulk bytes, which keeps clear of the GIL.

Python's `ssl` takes the GIL back after each 16 KiB record, so threads together move no more than
one does. OpenSSL's own filters loop over the records of a whole megabyte instead:

    buffer (gathers records) - TLS - buffer (gathers system calls) - socket

See journal/bulk-transfers.md. The other side sees ordinary TLS.
"""

import contextlib
import ctypes
import errno
import functools
import os
import select
import socket
import ssl
import struct
from collections.abc import Callable
from typing import Any, Protocol

from lockstep.net import libssl
from lockstep.net.credentials import Credential, Identity, identity_of
from lockstep.net.libssl import lib
from lockstep.net.tls import KEY_BYTES
from lockstep.protocol.bulk import Chunk

_BURST_BYTES = 1 << 18
_RECORD_BYTES = 1 << 14  # The most that TLS allows.
_CALL_BYTES_MAX = 1 << 30


class Stream(Protocol):
    """For one thread. A link that fails raises `OSError`. The caller closes the socket last."""

    def set_timeout(self, seconds: float | None) -> None: ...

    def shake_hands(self) -> Identity: ...

    def write(self, data: Chunk) -> None: ...

    def flush(self) -> None: ...

    def fill(self, buffer: memoryview) -> None: ...

    def close(self) -> None: ...

    def native(self) -> tuple[int, ...] | None:
        """For compiled code: its BIO, `BIO_read`, `BIO_write`, `BIO_ctrl`, and its socket."""

    def count_written(self, nbytes: int) -> None:
        """Renews the key when that is due. `write` calls it."""


def opener(credential: Credential, server: bool) -> Callable[[socket.socket], Stream]:
    context = credential.server_context() if server else credential.client_context()
    if lib is None:
        return functools.partial(PortableStream, context, server)
    return functools.partial(NativeStream, libssl.copy_context(context, credential.path), server)


class Connection:
    """A client's stream, with the part of a socket's interface that a `Channel` uses."""

    def __init__(self, credential: Credential, plain: socket.socket, timeout_s: float) -> None:
        """It takes over the socket."""
        with contextlib.ExitStack() as stack:
            self.plain = stack.enter_context(plain)
            self._stream = opener(credential, server=False)(plain)
            stack.callback(self._stream.close)
            self.getpeername = plain.getpeername
            self.settimeout = self._stream.set_timeout
            self.settimeout(timeout_s)
            self.peer = self._stream.shake_hands()
            self.close = stack.pop_all().close

    def makefile(self, mode: str) -> "Connection":
        return self

    def sendall(self, data: Chunk) -> None:
        self._stream.write(data)
        self._stream.flush()

    def readinto(self, buffer: memoryview) -> int:
        self._stream.fill(buffer)
        return buffer.nbytes

    def read(self, nbytes: int) -> bytearray:
        self.readinto(memoryview(data := bytearray(nbytes)))
        return data


class NativeStream:
    def __init__(self, context: int, server: bool, connection: socket.socket) -> None:
        connection.setblocking(True)
        self._socket = connection
        self._until_rekey = self._until_request = KEY_BYTES
        self._session = ctypes.c_void_p()
        self._chain: int | None = None
        try:
            self._push(lib.BIO_new_socket(connection.fileno(), False))
            self._push(lib.BIO_new(lib.BIO_f_buffer()))
            lib.BIO_ctrl(self._chain, libssl.BIO_C_SET_BUFF_SIZE, _BURST_BYTES, None)
            self._push(lib.BIO_new_ssl(context, not server))
            lib.BIO_ctrl(self._chain, libssl.BIO_C_GET_SSL, 0, ctypes.byref(self._session))
            self._push(lib.BIO_new(lib.BIO_f_buffer()))
            lib.BIO_ctrl(self._chain, libssl.BIO_C_SET_BUFF_SIZE, _RECORD_BYTES, None)
        except OSError:
            self.close()
            raise

    def set_timeout(self, seconds: float | None) -> None:
        span = struct.pack("ll", *divmod(int((seconds or 0) * 1e6), 1_000_000))
        for option in (socket.SO_RCVTIMEO, socket.SO_SNDTIMEO):
            self._socket.setsockopt(socket.SOL_SOCKET, option, span)

    def shake_hands(self) -> Identity:
        self._call(lib.BIO_ctrl, libssl.BIO_C_DO_STATE_MACHINE, 0, None)
        self.flush()
        return libssl.identity_of(self._session)

    def native(self) -> tuple[int, ...] | None:
        functions = (self._chain or 0, lib.BIO_read, lib.BIO_write, lib.BIO_ctrl)
        addresses = (ctypes.cast(each, ctypes.c_void_p).value or 0 for each in functions)
        return *addresses, self._socket.fileno()

    def count_written(self, nbytes: int) -> None:
        self._until_rekey -= nbytes
        if self._until_rekey < 0 and self._chain:
            self._until_rekey = KEY_BYTES
            lib.SSL_key_update(self._session, 0)

    def write(self, data: Chunk) -> None:
        self.count_written(len(data))
        self._transfer(lib.BIO_write, data)

    def flush(self) -> None:
        self._call(lib.BIO_ctrl, libssl.BIO_CTRL_FLUSH, 0, None)

    def fill(self, buffer: memoryview) -> None:
        self._until_request -= buffer.nbytes
        if self._until_request < 0 and self._chain:  # Python's `ssl` renews a key only on request.
            self._until_request = KEY_BYTES
            lib.SSL_key_update(self._session, 1)
        self._transfer(lib.BIO_read, buffer)

    def close(self) -> None:
        chain, self._chain = self._chain, None
        lib.BIO_free_all(chain)

    def _push(self, bio: int | None) -> None:
        if not bio:
            raise OSError(errno.ENOMEM, f"OpenSSL could not open a link: {libssl.take_error()}")
        self._chain = lib.BIO_push(bio, self._chain) if self._chain else bio

    def _transfer(self, function: Any, data: Chunk) -> None:
        while data:
            count = self._call(function, _pointer(data), min(len(data), _CALL_BYTES_MAX))
            data = memoryview(data)[count:]

    def _call(self, function: Any, *arguments: object) -> int:
        while self._chain:
            ctypes.set_errno(0)
            count: int = function(self._chain, *arguments)
            if count > 0:
                return count
            number, reason = ctypes.get_errno(), libssl.take_error()
            if number == errno.EAGAIN:
                raise TimeoutError("the other side is silent")
            if number != errno.EINTR:
                if number and not reason:
                    raise OSError(number, os.strerror(number))
                raise ConnectionResetError(reason or "the other side closed the link")
        raise ConnectionAbortedError("the link is closed")


class PortableStream:
    """For a Python with OpenSSL built in, on a system with none. All links share about a core."""

    def __init__(self, context: ssl.SSLContext, server: bool, connection: socket.socket) -> None:
        connection.setblocking(True)
        self._socket = context.wrap_socket(connection.dup(), server, do_handshake_on_connect=False)
        self.set_timeout = self._socket.settimeout
        self.write = self._socket.sendall
        self.close = self._socket.close

    def shake_hands(self) -> Identity:
        self._socket.do_handshake()
        return identity_of(self._socket)

    def flush(self) -> None:
        pass

    def native(self) -> tuple[int, ...] | None:
        return None

    def has_input(self, wait_ms: int) -> bool:
        """For compiled code, which asks the BIO and the socket of a native stream."""
        poll = select.poll()
        poll.register(self._socket, select.POLLIN)
        return bool(self._socket.pending() or poll.poll(wait_ms))

    def count_written(self, nbytes: int) -> None:
        pass  # Python's `ssl` cannot renew a key.

    def fill(self, buffer: memoryview) -> None:
        while buffer:
            if not (count := self._socket.recv_into(buffer)):
                raise ConnectionResetError("the other side closed the link")
            buffer = buffer[count:]


def _pointer(data: Chunk) -> object:
    if isinstance(data, bytes) or memoryview(data).readonly:
        return bytes(data)
    return ctypes.byref(ctypes.c_char.from_buffer(data))
