"""A vault's own requests to other vaults."""

import contextlib
from collections.abc import Callable
from typing import Self, TypeVar

from lockstep.errors import LockstepError
from lockstep.net.credentials import WrongPeer
from lockstep.net.vault_client import VaultClient
from lockstep.protocol.record import Member
from lockstep.vault.transfer.network import Network

T = TypeVar("T")

_OPEN_MAX = 8


class Dialer:
    def __init__(self, network: Network, revoked: set[str]) -> None:
        self._network = network
        self._revoked = revoked

    def connect(self, member: Member, timeout_s: float) -> VaultClient:
        client = self._network.client(member, timeout_s)
        if client.peer.serial in self._revoked:
            client.close()
            raise WrongPeer(f"the credential of node {member.name} has been revoked")
        return client


class Links:
    """For one thread and one piece of work. A node that fails costs it only one timeout."""

    def __init__(self, dialer: Dialer, timeout_s: float) -> None:
        self.failed: dict[Member, Exception] = {}
        self._dialer = dialer
        self.timeout_s = timeout_s
        self._open: dict[Member, VaultClient] = {}  # The last one used comes last.

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self.failed.clear()
        while self._open:
            self._open.popitem()[1].close()

    def ask(self, member: Member, talk: Callable[[VaultClient], T]) -> T | None:
        """None if the node fails, now or before."""
        if member in self.failed:
            return None
        with contextlib.ExitStack() as closing:
            try:
                client = self._open.pop(member, None)
                client = client or self._dialer.connect(member, self.timeout_s)
                closing.callback(client.close)
                answer = talk(client)
            except (OSError, LockstepError) as error:
                self.failed[member] = error
                return None
            closing.pop_all()
        self._open[member] = client
        if len(self._open) > _OPEN_MAX:
            self._open.pop(next(iter(self._open))).close()
        return answer
