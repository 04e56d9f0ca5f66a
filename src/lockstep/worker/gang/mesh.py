"""Gives the ranks of a gang without MPI encrypted links to each other.

Ranks run a user's code, so they never hold a node's credential. The first rank makes one for this
gang alone, which reaches the others over the nodes' own links, together with the ports.
"""

import base64
import contextlib
import os
import socket
import ssl
import tempfile
from collections.abc import Collection, Sequence
from pathlib import Path

from lockstep.errors import LockstepError
from lockstep.net import libssl, tls
from lockstep.worker.gang.tls_link import TlsLink

_HANDSHAKE_S = 10.0
_SILENCE_S = 60.0
_NUMBER_BYTES = 4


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
    pmi: int, rank: int, hosts: Sequence[str], peers: Collection[int], scratch: Path
) -> dict[int, TlsLink]:
    """`hosts` has each rank's address. Of two ranks, the later one calls."""
    if libssl.lib is None:
        raise LockstepError("links between ranks need OpenSSL as a shared library")
    directory, links = _Directory(pmi), {}
    family = socket.getaddrinfo(hosts[rank], 0, type=socket.SOCK_STREAM)[0][0]
    with socket.create_server((hosts[rank], 0), family=family, backlog=4096) as listener:
        directory.put(f"port-{rank}", b"%d" % listener.getsockname()[1])
        if rank == 0:
            directory.put("credential", _new_credential(scratch))
        directory.ask(b"barrier_in")
        context = _context(directory.get("credential"), scratch)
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


def _new_credential(scratch: Path) -> bytes:
    from lockstep.net.authority import Authority  # Few gangs need its slow import.
    from lockstep.net.credentials import Role

    with tempfile.TemporaryDirectory(dir=scratch) as folder:
        return Authority(Path(folder)).issue(Role.NODE, "gang").read_bytes()


def _context(credential: bytes, scratch: Path) -> int:
    model = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    model.minimum_version, model.num_tickets = ssl.TLSVersion.TLSv1_3, 0
    model.verify_mode = ssl.CERT_REQUIRED
    with tempfile.NamedTemporaryFile(dir=scratch, buffering=0) as file:
        file.write(credential)
        model.load_verify_locations(file.name)
        return libssl.copy_context(model, Path(file.name))
