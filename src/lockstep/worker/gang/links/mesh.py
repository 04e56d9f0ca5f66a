"""Gives the ranks of a gang without MPI encrypted links to each other.

Ranks run a user's code, so they never hold a node's credential. The first rank draws a key for this
launch alone, which reaches the others over the nodes' own links.
"""

import base64
import functools
import secrets
import socket
from collections.abc import Collection

from lockstep.errors import LockstepError
from lockstep.net import libssl
from lockstep.protocol.gang import KNOCK, RANK_DOOR, Launch
from lockstep.protocol.layout import unpack_indices
from lockstep.worker.gang.links.door import Doorway
from lockstep.worker.gang.links.line import Line
from lockstep.worker.gang.links.switchboard import Address, Switchboard
from lockstep.worker.gang.links.tls_link import TlsLink

_KEY_BYTES = 32
_LOOPBACK = "127.0.0.1"


class Directory:
    """A client of the launcher's `Pmi`."""

    def __init__(self, fd: int) -> None:
        (link := socket.socket(fileno=fd)).setblocking(True)  # Whatever default the program has.
        self._link = link.makefile("rwb")

    def put(self, key: str, value: bytes) -> None:
        self.ask(b"put key=%s value=%s" % (key.encode(), base64.b64encode(value)))

    def get(self, key: str) -> bytes:
        """It is empty if nobody has put it."""
        return base64.b64decode(self.ask(b"get key=%s" % key.encode()).partition(b"rc=0 value=")[2])

    def ask(self, command: bytes) -> bytes:
        self._link.write(b"cmd=%s\n" % command)
        self._link.flush()
        return self._link.readline()


class Mesh:
    """One rank's part. Across hosts, calls go to the nodes' ports and come through `doorway`."""

    def __init__(
        self, directory: Directory, rank: int, launch: Launch, doorway: Doorway, last: "Mesh | None"
    ) -> None:
        """Waits for all ranks. It takes over the connections of this process's `last` launch."""
        if libssl.lib is None:
            raise LockstepError("links between ranks need OpenSSL as a shared library")
        self._directory, self._rank = directory, rank
        self._launch, self._owners = launch, unpack_indices(launch.owners)
        self._is_on_one_host = len({*launch.hosts}) == 1
        if self._is_on_one_host:
            listener = socket.create_server((_LOOPBACK, 0), backlog=4096)
            listener.setblocking(True)
            directory.put(f"port-{rank}", b"%d" % listener.getsockname()[1])
        else:
            listener = doorway.dup()
        if rank == 0:
            directory.put("key", secrets.token_bytes(_KEY_BYTES))
        lines = last._retire(rank) if last else []
        directory.ask(b"barrier_in")
        self._gang = directory.ask(b"get_my_kvsname").partition(b"kvsname=")[2].strip()
        lines = last._renumber(lines) if last else []
        self._switchboard = Switchboard(rank, listener, directory.get("key"), lines)

    def connect(self, peers: Collection[int]) -> dict[int, TlsLink]:
        return self._switchboard.link({peer: self._address_of(peer) for peer in sorted(peers)})

    def _address_of(self, peer: int) -> Address:
        if self._is_on_one_host:
            return Address(_LOOPBACK, int(self._directory.get(f"port-{peer}")))
        node, knock = self._owners[peer], RANK_DOOR + KNOCK.pack(self._gang, peer)
        return Address(self._launch.hosts[node], self._launch.ports[node], knock)

    def _retire(self, new_rank: int) -> list[Line]:
        """Tells the others this node's new numbers, and to which of them a line is unfit."""
        lines, unfit = self._switchboard.retire()
        if not self._rank or self._owners[self._rank - 1] != self._launch.node:
            self._directory.put(self._key_of(self._launch.node), b"%d" % (new_rank - self._rank))
        if unfit:
            self._directory.put(f"unfit-{new_rank}", b" ".join(b"%d" % each for each in unfit))
        return lines

    def _renumber(self, lines: list[Line]) -> list[Line]:
        """Those that both ends keep. The others are closed."""
        get, kept = functools.cache(self._directory.get), []
        for line in lines:
            shift = get(self._key_of(self._owners[line.peer]))
            line.peer += int(shift or 0)
            if shift and self._rank not in map(int, get(f"unfit-{line.peer}").split()):
                kept.append(line)
            else:
                line.close()
        return kept

    def _key_of(self, node: int) -> str:
        return f"shift-{self._gang.decode()}-{node}"
