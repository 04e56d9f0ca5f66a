"""Finds the hosts that do not answer this one. MPI itself would wait for a quarter of an hour."""

import contextlib
import functools
import socket
import struct
from collections.abc import Sequence
from pathlib import Path

_RETRIES_MIN = 2


def timeouts() -> int:
    """How often TCP has waited in vain on this host. It is far quicker than `unanswered`."""
    with contextlib.suppress(OSError, ValueError):
        names, counts, *_ = map(str.split, Path("/proc/net/netstat").read_text().splitlines())
        return int(counts[names.index("TCPTimeouts")])
    return 0


def unanswered(hosts: Sequence[str]) -> list[int]:
    """The indices of those to which TCP keeps sending the same bytes."""
    silent = set()
    for table in ("tcp", "tcp6"):
        with contextlib.suppress(OSError):
            for line in Path("/proc/net", table).read_text().splitlines()[1:]:
                _, _, remote, _, _, _, retries, *_ = line.split()
                if int(retries, 16) >= _RETRIES_MIN:
                    words = [int(remote[at : at + 8], 16) for at in range(0, remote.index(":"), 8)]
                    silent.add(struct.pack(f"={len(words)}I", *words))
    return [at for at, host in enumerate(hosts) if silent and silent & _addresses(host)]


@functools.cache
def _addresses(host: str) -> set[bytes]:
    with contextlib.suppress(OSError):
        found = socket.getaddrinfo(host, None)
        return {socket.inet_pton(family, str(address[0])) for family, *_, address in found}
    return set()
