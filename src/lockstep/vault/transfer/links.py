"""A vault's own requests to other vaults."""

import contextlib
from collections.abc import Callable
from typing import Self, TypeVar

from lockstep.errors import LockstepError
from lockstep.net.credentials import WrongPeer
from lockstep.net.vault_client import VaultClient
from lockstep.protocol.record import Member
from lockstep.vault.transfer.network import Network
from lockstep.vault.util import threads

T = TypeVar("T")

_OPEN_MAX = 8
_CONNECT_S = 2.0
"""More patience is for a busy process, and its kernel answers regardless."""


class Dialer:
    def __init__(self, network: Network, revoked: set[str]) -> None:
        self._network = network
        self._revoked = revoked

    def connect(self, member: Member, timeout_s: float) -> VaultClient:
        client = self._network.client(member, timeout_s, min(timeout_s, _CONNECT_S))
        if client.peer.serial in self._revoked:
            client.close()
            raise WrongPeer(f"the credential of node {member.name} has been revoked")
        return client


class RepeatDialer(Dialer):
    """For work that is tried again and again. A machine that is off delays only the first try.

    Otherwise each pass of a repair would wait for every such machine in turn.
    """

    def __init__(self, network: Network, revoked: set[str]) -> None:
        super().__init__(network, revoked)
        self._lock = threads.lock()
        self._silent: dict[Member, bool] = {}  # Whether a thread is trying it now.

    def connect(self, member: Member, timeout_s: float) -> VaultClient:
        with self._lock:
            if member in self._silent:
                if not self._silent[member]:
                    self._silent[member] = True
                    threads.spawn(self._probe, member, timeout_s)
                raise TimeoutError(f"node {member.name} has not answered since it timed out")
        return self._try(member, timeout_s)

    def _probe(self, member: Member, timeout_s: float) -> None:
        with contextlib.suppress(OSError, LockstepError):
            self._try(member, timeout_s).close()

    def _try(self, member: Member, timeout_s: float) -> VaultClient:
        silent = False
        try:
            return super().connect(member, timeout_s)
        except TimeoutError:
            silent = True
            raise
        finally:
            with self._lock:
                if silent:
                    self._silent[member] = False
                else:
                    self._silent.pop(member, None)


class Links:
    """For one thread and one piece of work. A node that fails costs it only one timeout."""

    def __init__(self, dialer: Dialer, timeout_s: float) -> None:
        self.failed: dict[Member, Exception] = {}
        self.unsure: set[str] = set()  # They answered, but could not read their disks.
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
        if client.is_unsure:
            self.unsure.add(member.name)
        if len(self._open) > _OPEN_MAX:
            self._open.pop(next(iter(self._open))).close()
        return answer
