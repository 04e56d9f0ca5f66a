"""Addresses, socket options, and blocking links."""

import socket
import ssl

from lockstep.errors import LockstepError
from lockstep.net.credentials import Credential, Role, WrongPeer, identity_of

Address = tuple[str, int]

KEY_BYTES = 64 << 30
"""AES-GCM is rated for about 360 GiB under one key (RFC 8446, 5.5), and a link lasts for days."""


def parse_address(text: str) -> Address:
    """Reads `host:port`, or `[host]:port` for IPv6."""
    host, _, port = text.strip().rpartition(":")
    host = host.removeprefix("[").removesuffix("]")
    if not (host and port.isdecimal() and len(port) <= 5 and 0 < int(port) < 1 << 16):
        raise LockstepError(f"{text!r} is not an address: write it as host:port")
    return host, int(port)


def format_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def tune(sock: socket.socket, timeout_s: float) -> None:
    """Sends at once, and breaks the link when the other machine is silent for `timeout_s`.

    Without the limit, TCP's backoff can keep a link dead for minutes after a cut has healed.
    """
    probe_s = max(1, int(timeout_s / 3))
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for option, value in (
        (socket.TCP_NODELAY, 1),
        (socket.TCP_KEEPIDLE, probe_s),
        (socket.TCP_KEEPINTVL, probe_s),
        (socket.TCP_USER_TIMEOUT, int(timeout_s * 1000)),
    ):
        sock.setsockopt(socket.IPPROTO_TCP, option, value)


def connect(
    credential: Credential,
    host: str,
    port: int,
    role: Role,
    timeout_s: float,
    connect_s: float = 0.0,
) -> ssl.SSLSocket:
    """Opens a link to a server of `role`, or raises `OSError`. The socket keeps the timeout.

    `connect_s` is a shorter one for the other kernel's answer, which no busy process delays.
    """
    context = credential.client_context()
    with socket.create_connection((host, port), connect_s or timeout_s) as plain:
        plain.settimeout(timeout_s)
        tune(plain, timeout_s)
        secure = context.wrap_socket(plain)
    try:
        if (found := identity_of(secure).role) is not role:
            raise WrongPeer(f"{format_address(host, port)} is a {found}, not a {role}")
    except BaseException:
        secure.close()
        raise
    return secure
