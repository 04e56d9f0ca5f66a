"""A client's links to the vaults, for copies that many nodes have a share of."""

import socket
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from typing import Any

from lockstep.client.leader import Leader
from lockstep.net import streams, tls
from lockstep.net.credentials import Credential, Identity, Role, WrongPeer
from lockstep.net.vault_client import Unavailable, VaultClient
from lockstep.protocol.bulk import Chunk, Manifest
from lockstep.protocol.record import Key, Member

_LINKS_MAX = 256  # Many accounts may have only 1,024 open files.


class LinkFailed(Exception):
    """Unlike an `OSError` of the output folder's disk, this is reason to try another node."""


class BulkClient(VaultClient):
    """Its TLS keeps clear of the GIL, so several threads move more than one does."""

    def interrupt(self) -> None:
        """From another thread, which must not touch the state of TLS."""
        self._link.plain.shutdown(socket.SHUT_RDWR)

    def _connect(self, credential: Credential, connect_s: float) -> tuple[Any, Identity]:
        address = self.member.host, self.member.vault_port
        plain = socket.create_connection(address, connect_s or self._timeout_s)
        tls.tune(plain, self._timeout_s)
        self._link = link = streams.Connection(credential, plain, self._timeout_s)
        if link.peer.role is not Role.NODE:
            link.close()
            raise WrongPeer(f"{tls.format_address(*address)} is a {link.peer.role}, not a node")
        return link, link.peer


class Links:
    """To the vaults. They stay open, since a grid's partitions change their node in every row."""

    def __init__(self, leader: Leader, share: int = 1) -> None:
        """So many of these `share` the process's open files."""
        self._idle_max = _LINKS_MAX // share
        self._credential = leader.access.credential
        self._idle: dict[tuple[str, float], VaultClient] = {}  # The least recently used first.

    def read(
        self, member: Member, keys: list[Key], timeout_s: float, with_bytes: bool = True
    ) -> Iterator[tuple[Manifest, Iterator[Chunk]]]:
        """Those of `keys` that a node has. It raises `LinkFailed` for any fault of the link.

        So it does after the last of them, if the node's disk may have hidden another.
        """

        def watched(chunks: Iterator[Chunk]) -> Iterator[Chunk]:
            with _link():
                yield from chunks

        with _link(), ExitStack() as unless_read_out:
            vault = self._idle.pop((member.name, timeout_s), None)
            vault = vault or BulkClient(self._credential, member, timeout_s)
            unless_read_out.callback(vault.close)
            for manifest, chunks in vault.open_copies(keys, with_bytes):
                yield manifest, watched(chunks)
            if vault.is_unsure:
                raise Unavailable(f"node {member.name} cannot read its disk")
            unless_read_out.pop_all()
        self._idle[member.name, timeout_s] = vault
        self.close(but=self._idle_max)

    def close(self, but: int = 0) -> None:
        while len(self._idle) > but:
            self._idle.pop(next(iter(self._idle))).close()


@contextmanager
def _link() -> Iterator[None]:
    try:
        yield
    except (OSError, Unavailable) as error:
        raise LinkFailed from error
