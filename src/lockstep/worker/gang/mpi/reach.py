"""How MPI's own connections get from this host to the others."""

import contextlib
import ctypes
import ipaddress
import socket
import time
from collections.abc import Callable, Iterator, Sequence

from lockstep.protocol.gang import MPI_PORTS, Launch

_TRIES, _TRY_S = 3, 1.2


class _Interface(ctypes.Structure):
    """The start of the C library's `struct ifaddrs`."""

    _fields_ = (
        ("next", ctypes.c_void_p),
        ("name", ctypes.c_char_p),
        ("flags", ctypes.c_uint),
        ("address", ctypes.c_void_p),
    )


def interface_of(own: str, hosts: Sequence[str]) -> str | None:
    """The interface with this node's address, or else the one that leads to the other `hosts`.

    Debian and Ubuntu give a host's own name as 127.0.1.1.
    """
    interfaces = dict(_interfaces())
    for address in _addresses(own):
        if address in interfaces:
            return interfaces[address]
    others = (address for host in hosts if host != own for address in _addresses(host))
    if (other := next(others, None)) is None:
        return "lo"
    family = socket.AF_INET6 if ":" in other else socket.AF_INET
    with socket.socket(family, socket.SOCK_DGRAM) as route, contextlib.suppress(OSError):
        route.connect((other, 1))  # That only looks the route up, and sends nothing.
        return interfaces.get(route.getsockname()[0])
    return None


def closed_path(
    launch: Launch, fence: Callable[[bytes], bytes], ports: range | None, matters: bool
) -> str:
    """Names a host that takes no call on a port that MPI may choose. Each node tries the next."""
    following = (launch.node + 1) % len(launch.hosts)
    own, host = launch.hosts[launch.node], launch.hosts[following]
    with _listening(own, ports) as offered:
        numbers = [*map(int, fence(b"%d %d " % (launch.node, offered)).split())]
        port = numbers[1::2][numbers[::2].index(following)]
        is_closed = all(
            matters
            and port
            and not _answers(host, port)
            and _answers(host, launch.ports[following])
            for _ in range(_TRIES)
        )
        text = f"{own} reaches only Lockstep's own ports on {host}. {MPI_PORTS}\n"
        if ports:
            text = (
                f"{own} cannot reach port {port} on {host}. Open the ports that the nodes' "
                f"environment gives to MPI, {ports[0]} to {ports[-1]}, between the hosts\n"
            )
        return fence(text.encode() * is_closed).decode().partition("\n")[0]


@contextlib.contextmanager
def _listening(own: str, ports: range | None) -> Iterator[int]:
    """Gives the port, or 0 if the ranks have taken all."""
    family = socket.AF_INET6 if ":" in own else socket.AF_INET
    for port in reversed(ports or [0]):
        try:
            listener = socket.create_server((own * own.startswith("127."), port), family=family)
        except OSError:
            continue
        with listener:
            yield listener.getsockname()[1]
        return
    yield 0


def _answers(host: str, port: int) -> bool:
    """A refusal takes as long as silence, since a fault may pass."""
    until = time.monotonic() + _TRY_S
    try:
        socket.create_connection((host, port), _TRY_S).close()
    except OSError:
        time.sleep(max(0.0, until - time.monotonic()))
        return False
    return True


def _addresses(host: str) -> list[str]:
    """Those that are not of loopback."""
    found = (str(each[4][0]) for each in socket.getaddrinfo(host, None))
    return [each for each in found if not ipaddress.ip_address(each).is_loopback]


def _interfaces() -> Iterator[tuple[str, str]]:
    """Each address of this host, with its interface's name."""
    libc, first = ctypes.CDLL(None), ctypes.c_void_p()
    libc.getifaddrs(ctypes.byref(first))
    places = {socket.AF_INET: (4, 4), socket.AF_INET6: (8, 16)}  # Offset and bytes.
    at = first.value
    while at:
        entry = _Interface.from_address(at)
        for family, (offset, nbytes) in places.items():
            if entry.address and ctypes.c_ushort.from_address(entry.address).value == family:
                packed = ctypes.string_at(entry.address + offset, nbytes)
                yield socket.inet_ntop(family, packed), entry.name.decode()
        at = entry.next
    libc.freeifaddrs(first)
