"""Gives the ranks of a gang without MPI encrypted links to each other.

Ranks run a user's code, so they never hold a node's credential. The first rank makes one for this
gang alone, which reaches the others over the nodes' own links, together with the ports.
"""

import base64
import contextlib
import socket
import ssl
import tempfile
from collections.abc import Collection, Sequence
from pathlib import Path

from lockstep.net import tls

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
) -> dict[int, ssl.SSLSocket]:
    """`hosts` has each rank's address. Of two ranks, the later one calls."""
    directory, links = _Directory(pmi), {}
    family = socket.getaddrinfo(hosts[rank], 0, type=socket.SOCK_STREAM)[0][0]
    with socket.create_server((hosts[rank], 0), family=family, backlog=4096) as listener:
        directory.put(f"port-{rank}", b"%d" % listener.getsockname()[1])
        if rank == 0:
            directory.put("credential", _new_credential(scratch))
        directory.ask(b"barrier_in")
        credential = directory.get("credential")
        client = _context(ssl.PROTOCOL_TLS_CLIENT, credential, scratch)
        server = _context(ssl.PROTOCOL_TLS_SERVER, credential, scratch)
        server.num_tickets = 0
        for peer in sorted(each for each in peers if each < rank):
            plain = socket.create_connection((hosts[peer], int(directory.get(f"port-{peer}"))))
            tls.tune(plain, _SILENCE_S)
            links[peer] = client.wrap_socket(plain)
            links[peer].sendall(rank.to_bytes(_NUMBER_BYTES))
        while len(links) < len(peers):
            plain = listener.accept()[0]
            with plain, contextlib.suppress(OSError):  # A stranger must not stop the gang.
                plain.settimeout(_HANDSHAKE_S)
                tls.tune(plain, _SILENCE_S)
                link = server.wrap_socket(plain, server_side=True)
                link.settimeout(None)
                if (peer := int.from_bytes(link.recv(_NUMBER_BYTES))) > rank:
                    links[peer] = link
    return links


def _new_credential(scratch: Path) -> bytes:
    from lockstep.net.authority import Authority  # Few gangs need its slow import.
    from lockstep.net.credentials import Role

    with tempfile.TemporaryDirectory(dir=scratch) as folder:
        return Authority(Path(folder)).issue(Role.NODE, "gang").read_bytes()


def _context(side: int, credential: bytes, scratch: Path) -> ssl.SSLContext:
    context = ssl.SSLContext(side)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.check_hostname, context.verify_mode = False, ssl.CERT_REQUIRED
    with tempfile.NamedTemporaryFile(dir=scratch, buffering=0) as file:
        file.write(credential)
        context.load_cert_chain(file.name)
        context.load_verify_locations(file.name)
    return context
