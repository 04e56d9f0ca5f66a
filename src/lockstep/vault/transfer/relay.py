"""Passes a result from its home on to a reader, who thus needs to know only the keepers."""

import functools

from lockstep.net.frames import frame
from lockstep.net.vault_client import VaultClient
from lockstep.protocol import bulk, homes
from lockstep.protocol.record import Key, RunRecord
from lockstep.vault.transfer.links import Dialer, Links
from lockstep.vault.transfer.wire import Wire

_TIMEOUTS_S = (1.0, 5.0)
"""The first passes a frozen home within the reader's patience. The second is for a busy one."""


class _Cut(Exception):
    """Half a result has gone out, so the reader's link can carry nothing more."""


class Relay:
    """For one reader's link."""

    def __init__(self, wire: Wire[bulk.Request], dialer: Dialer, node: str) -> None:
        self._wire = wire
        self._node = node
        self._quick, self._patient = (Links(dialer, timeout_s) for timeout_s in _TIMEOUTS_S)

    def give(self, kept: RunRecord, key: Key) -> bool:
        """Returns whether some node had it."""
        names = (name for name in homes.sources(kept, key) if name != self._node)
        members = [kept.plan.member[name] for name in names if name in kept.plan.member]
        pass_on = functools.partial(self._pass_on, key)
        try:
            if any(self._quick.ask(member, pass_on) for member in members):
                return True
            slow = (m for m in members if isinstance(self._quick.failed.get(m), TimeoutError))
            return any(self._patient.ask(member, pass_on) for member in slow)
        except _Cut as cut:
            self._wire.abort()
            raise ConnectionAbortedError(str(cut)) from None

    def close(self) -> None:
        """Also forgets which nodes failed."""
        self._quick.close()
        self._patient.close()

    def _pass_on(self, key: Key, home: VaultClient) -> bool:
        for manifest, chunks in home.open_copies([key]):
            try:
                self._wire.write(frame(bulk.Found(manifest)))
                for chunk in chunks:
                    self._wire.write(chunk)
            except OSError as error:
                raise _Cut(error) from None
            return True
        return False
