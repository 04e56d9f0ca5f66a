"""Gives the ranks of a gang without MPI encrypted links to each other.

Ranks run a user's code, so they never hold a node's credential. The first rank draws a key for this
gang alone, which reaches the others over the nodes' own links, together with the ports.
"""

import base64
import functools
import secrets
import socket
from collections.abc import Collection, Sequence

from lockstep.errors import LockstepError
from lockstep.net import libssl
from lockstep.worker.gang.switchboard import Switchboard
from lockstep.worker.gang.tls_link import TlsLink

_KEY_BYTES = 32


class _Directory:
    """A client of the launcher's `Pmi`."""

    def __init__(self, fd: int) -> None:
        self._link = socket.socket(fileno=fd).makefile("rwb")

    def put(self, key: str, value: bytes) -> None:
        self.ask(b"put key=%s value=%s" % (key.encode(), base64.b64encode(value)))

    def get(self, key: str) -> bytes:
        return base64.b64decode(self.ask(b"get key=%s" % key.encode()).partition(b" value=")[2])

    def ask(self, command: bytes) -> bytes:
        self._link.write(b"cmd=%s\n" % command)
        self._link.flush()
        return self._link.readline()


def connect(
    pmi: int, rank: int, hosts: Sequence[str], peers: Collection[int]
) -> dict[int, TlsLink]:
    """`hosts` has each rank's address. The first call waits for all ranks."""
    directory, switchboard = _join(pmi, rank, hosts[rank])
    ports = {peer: int(directory.get(f"port-{peer}")) for peer in sorted(peers)}
    return switchboard.link({peer: (hosts[peer], port) for peer, port in ports.items()})


@functools.cache
def _join(pmi: int, rank: int, host: str) -> tuple[_Directory, Switchboard]:
    if libssl.lib is None:
        raise LockstepError("links between ranks need OpenSSL as a shared library")
    directory = _Directory(pmi)
    family = socket.getaddrinfo(host, 0, type=socket.SOCK_STREAM)[0][0]
    listener = socket.create_server((host, 0), family=family, backlog=4096)
    directory.put(f"port-{rank}", b"%d" % listener.getsockname()[1])
    if rank == 0:
        directory.put("key", secrets.token_bytes(_KEY_BYTES))
    directory.ask(b"barrier_in")
    return directory, Switchboard(rank, listener, directory.get("key"))
