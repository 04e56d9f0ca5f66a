"""A rank's TLS link. It calls OpenSSL directly, so that compiled code can use it too."""

import ctypes
import errno
import functools
import os
import ssl
from ctypes import c_int, c_long, c_uint, c_void_p
from typing import Any

import numpy as np

from lockstep.errors import LockstepError
from lockstep.model.gang import RankLink
from lockstep.net import libssl
from lockstep.worker.gang import baton
from lockstep.worker.gang.links.stream import Stream

_MUST_WAIT = (2, 3)  # Results of `SSL_get_error`.
_SET_MIN_VERSION, _ALERT = 123, 0x4000
_SET_MODE, _PARTIAL_WRITES_FROM_ANY_ADDRESS = 33, 1 | 2
_KEY_NAME = b"gang\0"
_CALL_BYTES_MAX = 1 << 30
_SIGNATURES: dict[str, tuple[Any, ...]] = {  # The result, then the arguments after the first.
    "SSL_CTX_set_ciphersuites": (c_int, c_void_p),
    "SSL_CTX_set_info_callback": (None, c_void_p),
    "SSL_CTX_set_psk_client_callback": (None, c_void_p),
    "SSL_CTX_set_psk_server_callback": (None, c_void_p),
    "SSL_accept": (c_int,),
    "SSL_connect": (c_int,),
    "SSL_ctrl": (c_long, c_int, c_long, c_void_p),
    "SSL_free": (None,),
    "SSL_get_error": (c_int, c_int),
    "SSL_is_init_finished": (c_int,),
    "SSL_key_update": (c_int, c_int),
    "SSL_new": (c_void_p,),
    "SSL_read": (c_int, c_void_p, c_int),
    "SSL_set_bio": (None, c_void_p, c_void_p),
    "SSL_set_read_ahead": (None, c_int),
    "SSL_set_verify": (None, c_int, c_void_p),
    "SSL_write": (c_int, c_void_p, c_int),
}


@functools.cache
def _function(name: str) -> Any:
    result, *arguments = _SIGNATURES[name]
    return ctypes.CFUNCTYPE(result, c_void_p, *arguments)((name, libssl.lib))


@ctypes.CFUNCTYPE(None, c_void_p, c_int, c_int)  # type: ignore[untyped-decorator]
def _on_event(session: int, kind: int, detail: int) -> None:
    """Only bytes that have changed on their way cause an alert, so the program is not to blame."""
    if kind & _ALERT:
        baton.native.lockstep_note_broken(errno.EBADMSG)


class Context:
    """For TLS 1.3 between those that know a key, and no others."""

    def __init__(self, key: bytes) -> None:
        def give_key(session: int, name: int, room: int, size: int) -> int:
            ctypes.memmove(room, key, len(key))
            return len(key)

        def give_name_and_key(session: int, hint: int, name: int, _: int, *rest: int) -> int:
            ctypes.memmove(name, _KEY_NAME, len(_KEY_NAME))
            return give_key(session, name, *rest)

        kinds = (c_uint, c_void_p, c_void_p, c_void_p, c_uint)
        self._server = ctypes.CFUNCTYPE(*kinds)(give_key)
        self._client = ctypes.CFUNCTYPE(*kinds, c_void_p, c_uint)(give_name_and_key)
        self.handle = handle = libssl.lib.SSL_CTX_new(libssl.lib.TLS_method())
        if not (
            handle
            and libssl.lib.SSL_CTX_ctrl(handle, _SET_MIN_VERSION, ssl.TLSVersion.TLSv1_3, None)
            and _function("SSL_CTX_set_ciphersuites")(handle, b"TLS_AES_128_GCM_SHA256")
        ):
            raise LockstepError(f"OpenSSL cannot link the ranks: {libssl.take_error()}")
        _function("SSL_CTX_set_psk_server_callback")(handle, self._server)
        _function("SSL_CTX_set_psk_client_callback")(handle, self._client)
        _function("SSL_CTX_set_info_callback")(handle, _on_event)
        libssl.lib.SSL_CTX_set_num_tickets(handle, 0)


class TlsLink(RankLink):
    def __init__(self, stream: Stream, context: Context, calls: bool) -> None:
        """As the side that `calls`, or as the other."""
        self._handshake = "SSL_connect" if calls else "SSL_accept"
        self._context, self._session = context, _function("SSL_new")(context.handle)
        self._call("SSL_set_bio", bio := stream.bio(), bio)
        self._call("SSL_set_read_ahead", True)  # A record then takes one system call, and not two.
        # Only the key will do: the caller trusts no certificate, and the other side has none.
        self._call("SSL_set_verify", calls, None)
        functions = map(_function, ("SSL_read", "SSL_write", "SSL_get_error"))
        self.addresses = (self._session, *(ctypes.cast(each, c_void_p).value for each in functions))

    def shake_hands(self) -> bool:
        """Never waits. Returns whether the link is ready."""
        if (result := self._call(self._handshake)) <= 0:
            self._check(result)
        return result > 0

    def __del__(self) -> None:
        self._call("SSL_free")

    def send(self, data: Any) -> int:
        self._call("SSL_ctrl", _SET_MODE, _PARTIAL_WRITES_FROM_ANY_ADDRESS, None)
        whole, sent = np.frombuffer(data, np.uint8), 0
        while moved := self._move("SSL_write", whole[sent:]):  # One record at a time.
            sent += moved
        return sent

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
            self._check(moved)
            os.sched_yield()  # So the rank counts as waiting, and one on its core may run.
        return max(moved, 0)

    def _check(self, result: int) -> None:
        if self._call("SSL_get_error", result) not in _MUST_WAIT:
            raise ConnectionResetError(libssl.take_error() or "the link to another rank has broken")

    def _call(self, name: str, *arguments: Any) -> int:
        result: int = _function(name)(self._session, *arguments)
        return result
