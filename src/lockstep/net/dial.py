"""Opens asyncio links over TLS, and accepts them."""

import asyncio
import contextlib
import functools
import socket
from collections.abc import Callable, Mapping
from typing import Any

from lockstep.errors import LockstepError
from lockstep.net.credentials import Credential, Identity, Role, WrongPeer, identity_of
from lockstep.net.link import Link
from lockstep.net.tls import Address, format_address, tune

SILENCE_S = 4.0
"""A link breaks when the other machine acknowledges nothing for this long."""

HANDSHAKE_S = 60.0  # Long, because a busy process is not a dead machine.
_BACKLOG = 4096
_ACCEPT_AGAIN_S = 0.1

SIDE_DOOR = b"H"
"""Sent before the handshake, which begins with another byte, by a link that wants a thread."""

Door = Callable[[socket.socket], object]


async def dial(
    link: Link[Any], credential: Credential, host: str, port: int, role: Role, connect_s: float
) -> bool:
    """Connects `link` to a server of `role`, or closes it. Nothing is sent to another role."""
    loop = asyncio.get_running_loop()

    def check(transport: asyncio.Transport) -> None:
        if _identify(transport, link) not in (None, role):
            link.close()

    link.on_open = check
    try:
        async with asyncio.timeout(connect_s):
            plain = await _connect(host, port)
        async with asyncio.timeout(HANDSHAKE_S):  # The loop's own limit would look like a reset.
            await loop.create_connection(
                lambda: link,
                sock=plain,
                ssl=credential.client_context(),
                server_hostname="",
                ssl_handshake_timeout=2 * HANDSHAKE_S,
            )
    except OSError as error:
        link.close(error)
    return not link.closed


async def listen(
    credential: Credential,
    bind: str,
    port: int,
    new_link: Callable[[], Link[Any]],
    admit: Callable[[Link[Any], Identity], None],
) -> asyncio.Server:
    """`admit` sees each authenticated link before its first message, and may close it."""
    try:
        server = await asyncio.get_running_loop().create_server(
            functools.partial(_accepted, new_link, admit),
            bind,
            port,
            ssl=credential.server_context(),
            ssl_handshake_timeout=HANDSHAKE_S,
            backlog=_BACKLOG,
        )
    except OSError as error:
        raise _cannot_listen((bind, port), error) from None
    for listener in server.sockets:
        tune(listener, SILENCE_S)  # Accepted sockets inherit it.
    return server


class SharedPort:
    """Listens like `listen`, but a connection whose first byte names one of `doors` goes there."""

    def __init__(
        self,
        credential: Credential,
        address: Address,
        new_link: Callable[[], Link[Any]],
        admit: Callable[[Link[Any], Identity], None],
        doors: Mapping[bytes, Door],
    ) -> None:
        self._context = credential.server_context()
        self._accepted = functools.partial(_accepted, new_link, admit)
        self._doors = doors
        family = socket.AF_INET6 if ":" in address[0] else socket.AF_INET
        try:
            self._listener = socket.create_server(address, family=family, backlog=_BACKLOG)
        except OSError as error:
            raise _cannot_listen(address, error) from None
        self._listener.setblocking(False)
        tune(self._listener, SILENCE_S)
        self.port: int = self._listener.getsockname()[1]
        self.addresses: set[str] = set()  # By which callers have reached it.

    async def serve(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            while True:
                await _readable(self._listener)
                try:
                    tasks.create_task(self._sort(self._listener.accept()[0]))
                except OSError:  # Out of descriptors, or the caller has gone.
                    await asyncio.sleep(_ACCEPT_AGAIN_S)

    async def _sort(self, connection: socket.socket) -> None:
        try:
            async with asyncio.timeout(HANDSHAKE_S):
                await _readable(connection)
            self.addresses.add(connection.getsockname()[0])
            if door := self._doors.get(connection.recv(1, socket.MSG_PEEK)):
                connection.recv(1)
        except OSError:
            connection.close()
            return
        if door:
            door(connection)
            return
        with contextlib.suppress(OSError):
            await asyncio.get_running_loop().connect_accepted_socket(
                self._accepted, connection, ssl=self._context, ssl_handshake_timeout=HANDSHAKE_S
            )


async def _readable(connection: socket.socket) -> None:
    loop, ready = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(connection.fileno(), ready.set)
    try:
        await ready.wait()
    finally:
        loop.remove_reader(connection.fileno())


def _cannot_listen(address: Address, error: OSError) -> LockstepError:
    return LockstepError(f"cannot listen on {format_address(*address)}: {error.strerror}")


def _accepted(
    new_link: Callable[[], Link[Any]], admit: Callable[[Link[Any], Identity], None]
) -> Link[Any]:
    link = new_link()

    def opened(transport: asyncio.Transport) -> None:
        if _identify(transport, link) is not None:
            admit(link, identity_of(transport.get_extra_info("ssl_object")))

    link.on_open = opened
    return link


def _identify(transport: asyncio.Transport, link: Link[Any]) -> Role | None:
    try:
        return identity_of(transport.get_extra_info("ssl_object")).role
    except WrongPeer:
        link.close()
        return None


async def _connect(host: str, port: int) -> socket.socket:
    plain = socket.socket(socket.AF_INET6 if ":" in host else socket.AF_INET)
    try:
        plain.setblocking(False)
        tune(plain, SILENCE_S)
        await asyncio.get_running_loop().sock_connect(plain, (host, port))
    except BaseException:
        plain.close()
        raise
    return plain
