"""Gives the ranks of a gang without MPI encrypted links to each other.

Ranks run a user's code, so they never hold a node's credential. The first rank draws a key for this
gang alone, which reaches the others over the nodes' own links.
"""

import base64
import secrets
import socket
from collections.abc import Collection

from lockstep.errors import LockstepError
from lockstep.net import libssl
from lockstep.protocol.gang import KNOCK, RANK_DOOR, Launch
from lockstep.protocol.layout import unpack_indices
from lockstep.worker.gang.links.switchboard import Address, Switchboard
from lockstep.worker.gang.links.tls_link import TlsLink

_KEY_BYTES = 32
_LOOPBACK = "127.0.0.1"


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


class Mesh:
    """One rank's part. Across hosts, calls go to the nodes' ports and come through `doorway`."""

    def __init__(self, pmi: int, rank: int, launch: Launch, doorway: socket.socket) -> None:
        """Waits for all ranks."""
        if libssl.lib is None:
            raise LockstepError("links between ranks need OpenSSL as a shared library")
        self._directory = directory = _Directory(pmi)
        self._launch, self._owners = launch, unpack_indices(launch.owners)
        self._is_on_one_host, listener = len({*launch.hosts}) == 1, doorway
        if self._is_on_one_host:
            listener = socket.create_server((_LOOPBACK, 0), backlog=4096)
            directory.put(f"port-{rank}", b"%d" % listener.getsockname()[1])
        if rank == 0:
            directory.put("key", secrets.token_bytes(_KEY_BYTES))
        directory.ask(b"barrier_in")
        self._gang = directory.ask(b"get_my_kvsname").partition(b"kvsname=")[2].strip()
        self._switchboard = Switchboard(rank, listener, directory.get("key"))

    def connect(self, peers: Collection[int]) -> dict[int, TlsLink]:
        return self._switchboard.link({peer: self._address_of(peer) for peer in sorted(peers)})

    def _address_of(self, peer: int) -> Address:
        if self._is_on_one_host:
            return Address(_LOOPBACK, int(self._directory.get(f"port-{peer}")))
        node, knock = self._owners[peer], RANK_DOOR + KNOCK.pack(self._gang, peer)
        return Address(self._launch.hosts[node], self._launch.ports[node], knock)
