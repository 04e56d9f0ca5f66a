"""How much this machine's network link carries, for all its processes together."""

import contextlib
import fcntl
import ipaddress
import math
import socket
import struct
from collections.abc import Iterator, Set
from pathlib import Path

_WINDOW_S = 0.5  # A shaped link lets a shorter burst pass at full speed.
_RECEIVED, _SENT = 0, 8  # The columns of bytes.
_SIOCGIFADDR = 0x8915


class Traffic:
    def __init__(self, table: Path = Path("/proc/net/dev")) -> None:
        self._table = table
        self._addresses: Set[str] = frozenset()
        self._interfaces: set[str] = set()
        self._totals: dict[str, tuple[int, int]] = {}
        self._read_at, self._rate = -math.inf, 0.0

    def rate(self, addresses: Set[str], now: float) -> float:
        """The bytes a second that an interface with such an address has lately carried each way."""
        if addresses != self._addresses:
            self._addresses, self._interfaces = frozenset(addresses), interfaces_with(addresses)
        if (elapsed_s := now - self._read_at) >= _WINDOW_S and self._interfaces:
            before, self._totals, self._read_at = self._totals, self._read(), now
            both_ways = (
                min(received - before[name][0], sent - before[name][1])
                for name, (received, sent) in self._totals.items()
                if name in before
            )
            self._rate = max([0, *both_ways]) / elapsed_s
        return self._rate

    def _read(self) -> dict[str, tuple[int, int]]:
        lines = self._table.read_text(errors="replace").splitlines()[2:]
        rows = {name.strip(): rest.split() for name, rest in (e.rsplit(":", 1) for e in lines)}
        own = self._interfaces & rows.keys()
        return {name: (int(rows[name][_RECEIVED]), int(rows[name][_SENT])) for name in own}


def interfaces_with(addresses: Set[str]) -> set[str]:
    """Loopback is no link. Of an interface's IPv4 addresses, only the first is known."""
    parsed = (ipaddress.ip_address(each.removeprefix("::ffff:")) for each in addresses)
    wanted = {each.packed for each in parsed if not each.is_loopback}
    return {name for name, address in _addresses() if address in wanted} if wanted else set()


def _addresses() -> Iterator[tuple[str, bytes]]:
    with contextlib.suppress(OSError), socket.socket(type=socket.SOCK_DGRAM) as asker:
        for _, name in socket.if_nameindex():
            with contextlib.suppress(OSError):  # It has none.
                request = struct.pack("40s", name.encode(errors="surrogateescape"))
                yield name, fcntl.ioctl(asker, _SIOCGIFADDR, request)[20:24]
    with contextlib.suppress(OSError):
        for line in Path("/proc/net/if_inet6").read_text(errors="replace").splitlines():
            yield line.split()[-1], bytes.fromhex(line.split()[0])
