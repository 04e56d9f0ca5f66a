"""A rank's TLS link. It calls OpenSSL directly, so that compiled code can use it too."""

import ctypes
import functools
import select
import socket
import time
from ctypes import c_int, c_void_p
from typing import Any

import numpy as np

from lockstep.model.gang import RankLink
from lockstep.net import libssl

_WAITS = {2: select.POLLIN, 3: select.POLLOUT}  # By the result of `SSL_get_error`.
_CALL_BYTES_MAX = 1 << 30
_SIGNATURES: dict[str, tuple[Any, ...]] = {  # The result, then the arguments after the first.
    "SSL_accept": (c_int,),
    "SSL_connect": (c_int,),
    "SSL_free": (None,),
    "SSL_get_error": (c_int, c_int),
    "SSL_is_init_finished": (c_int,),
    "SSL_key_update": (c_int, c_int),
    "SSL_new": (c_void_p,),
    "SSL_read": (c_int, c_void_p, c_int),
    "SSL_set_fd": (c_int, c_int),
    "SSL_set_read_ahead": (None, c_int),
    "SSL_write": (c_int, c_void_p, c_int),
}


@functools.cache
def _function(name: str) -> Any:
    result, *arguments = _SIGNATURES[name]
    return ctypes.CFUNCTYPE(result, c_void_p, *arguments)((name, libssl.lib))


class TlsLink(RankLink):
    def __init__(self, plain: socket.socket, context: int, calls: bool, timeout_s: float) -> None:
        """Makes the handshake, as the side that `calls` or as the other."""
        self._socket, self._session = plain, _function("SSL_new")(context)
        plain.setblocking(False)
        self._call("SSL_set_fd", plain.fileno())
        self._call("SSL_set_read_ahead", True)  # A record then takes one system call, and not two.
        functions = map(_function, ("SSL_read", "SSL_write", "SSL_get_error"))
        self.addresses = (self._session, *(ctypes.cast(each, c_void_p).value for each in functions))
        deadline, poller = time.monotonic() + timeout_s, select.poll()
        while (result := self._call("SSL_connect" if calls else "SSL_accept")) <= 0:
            poller.register(plain, self._awaited(result))
            if not poller.poll(max(deadline - time.monotonic(), 0) * 1000):
                raise TimeoutError("the other side did not finish the handshake")

    def __del__(self) -> None:
        self._call("SSL_free")
        self._socket.close()

    def send(self, data: Any) -> int:
        return self._move("SSL_write", np.frombuffer(data, np.uint8))

    def receive_into(self, room: Any) -> int:
        if memoryview(room).readonly:
            raise TypeError("receive_into() needs a buffer that can be written")
        return self._move("SSL_read", np.frombuffer(room, np.uint8))

    def renew_key(self) -> None:
        is_due = not self._call("SSL_is_init_finished")  # Nothing was sent since the last call.
        if not (is_due or self._call("SSL_key_update", 0)):
            raise ConnectionError(f"a link's key cannot be renewed: {libssl.take_error()}")

    def _move(self, name: str, data: Any) -> int:
        if not len(data):
            return 0
        if (moved := self._call(name, data.ctypes.data, min(len(data), _CALL_BYTES_MAX))) <= 0:
            self._awaited(moved)
        return max(moved, 0)

    def _awaited(self, result: int) -> int:
        if (error := self._call("SSL_get_error", result)) not in _WAITS:
            raise ConnectionResetError(libssl.take_error() or "the link to another rank has broken")
        return _WAITS[error]

    def _call(self, name: str, *arguments: Any) -> int:
        result: int = _function(name)(self._session, *arguments)
        return result
