"""Gives the ranks of a gang without MPI encrypted links to each other.

Ranks run a user's code, so they never hold a node's credential. The first rank draws a key for this
gang alone, which reaches the others over the nodes' own links, together with the ports.
"""

import base64
import contextlib
import os
import secrets
import socket
from collections.abc import Collection, Sequence

from lockstep.errors import LockstepError
from lockstep.net import libssl, tls
from lockstep.worker.gang.tls_link import Context, TlsLink

_HANDSHAKE_S = 10.0
_SILENCE_S = 60.0
_NUMBER_BYTES, _KEY_BYTES = 4, 32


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
    """`hosts` has each rank's address. Of two ranks, the later one calls."""
    if libssl.lib is None:
        raise LockstepError("links between ranks need OpenSSL as a shared library")
    directory, links = _Directory(pmi), {}
    family = socket.getaddrinfo(hosts[rank], 0, type=socket.SOCK_STREAM)[0][0]
    with socket.create_server((hosts[rank], 0), family=family, backlog=4096) as listener:
        directory.put(f"port-{rank}", b"%d" % listener.getsockname()[1])
        if rank == 0:
            directory.put("key", secrets.token_bytes(_KEY_BYTES))
        directory.ask(b"barrier_in")
        context = Context(directory.get("key"))
        for peer in sorted(each for each in peers if each < rank):
            plain = socket.create_connection((hosts[peer], int(directory.get(f"port-{peer}"))))
            tls.tune(plain, _SILENCE_S)
            links[peer] = TlsLink(plain, context, True, _SILENCE_S)
            while not links[peer].send(rank.to_bytes(_NUMBER_BYTES)):
                os.sched_yield()
        while len(links) < len(peers):
            plain, number = listener.accept()[0], bytearray(_NUMBER_BYTES)
            with contextlib.suppress(OSError):  # A stranger must not stop the gang.
                tls.tune(plain, _SILENCE_S)
                link = TlsLink(plain, context, False, _HANDSHAKE_S)
                while not link.receive_into(number):
                    os.sched_yield()
                links[int.from_bytes(number)] = link
    return links
