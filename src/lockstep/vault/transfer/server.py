"""Accepts links from nodes and clients, and decides who may stay."""

import contextlib
import logging
from collections.abc import Callable

from lockstep.errors import LockstepError
from lockstep.net.credentials import Identity, Role
from lockstep.net.frames import REQUEST_BYTES_MAX, Codec
from lockstep.protocol import bulk
from lockstep.vault.store.disk import DataFolder
from lockstep.vault.store.write_batch import Announce
from lockstep.vault.transfer.connection import LONG_REQUESTS, Connection
from lockstep.vault.transfer.links import Dialer
from lockstep.vault.transfer.network import Network
from lockstep.vault.transfer.wire import Wire
from lockstep.vault.util import threads
from lockstep.vault.util.batch_pool import RETRY_S

_TIMEOUT_S = 60.0
_STRANGERS_MAX = 1024
_LINKS_PER_USER_MAX = 256
_FROM_USERS: Codec[bulk.Request] = Codec(bulk.Request, REQUEST_BYTES_MAX)

log = logging.getLogger(__name__)


class Server:
    def __init__(
        self,
        network: Network,
        disk: DataFolder,
        revoked: set[str],
        announce: Announce,
        on_request: Callable[[], None],
    ) -> None:
        self._network = network
        self._disk = disk
        self._dialer = Dialer(network, revoked)
        self._revoked = revoked
        self._announce = announce
        self._on_request = on_request
        self._lock = threads.lock()
        self._strangers: dict[Wire[bulk.Request], None] = {}  # In a handshake, oldest first.
        self._visits: dict[Connection, None] = {}
        self.port = network.listen()

    def serve(self) -> None:
        while True:
            try:
                self._accept()
            except (OSError, RuntimeError) as error:  # Out of descriptors or threads, for now.
                log.warning("could not accept a link: %s", error)
                threads.sleep(RETRY_S)

    def evict(self) -> None:
        """Ends links of revoked credentials, and streams of a frozen sender that is fenced."""
        with self._lock:
            for visit in self._visits:
                if visit.peer.is_revoked(self._revoked) or visit.is_stale():
                    visit.wire.abort()

    def _accept(self) -> None:
        wire = Wire(self._network.accept(_TIMEOUT_S), _FROM_USERS)
        with self._lock:
            self._strangers[wire] = None
            if len(self._strangers) > _STRANGERS_MAX:
                del self._strangers[oldest := next(iter(self._strangers))]
                oldest.abort()
        threads.spawn(self._host, wire)

    def _host(self, wire: Wire[bulk.Request]) -> None:
        visit = None
        try:
            wire.stream.set_timeout(_TIMEOUT_S)
            peer = wire.stream.shake_hands()
            visit = Connection(wire, peer, self._disk, self._dialer, self._announce)
            self._admit(visit)
            wire.send(bulk.Welcome(self._disk.node))
            while True:
                request = wire.receive()
                self._on_request()
                visit.serve(request)
        except LockstepError as error:
            with contextlib.suppress(OSError):
                wire.send(bulk.Refused(str(error)))
        except OSError as error:
            log.debug("a link ended: %s", error)
        except Exception:  # No request, however odd, may take the node down.
            log.exception("dropped a link")
        finally:
            with self._lock:
                self._strangers.pop(wire, None)
                if visit:
                    self._visits.pop(visit, None)
            wire.close()

    def _admit(self, visit: Connection) -> None:
        with self._lock:
            self._check(visit.peer)
            self._strangers.pop(visit.wire, None)
            self._visits[visit] = None
        if visit.peer.role is Role.NODE:
            visit.wire.codec = LONG_REQUESTS
            visit.wire.stream.set_timeout(None)

    def _check(self, peer: Identity) -> None:
        if peer.is_revoked(self._revoked):
            raise LockstepError(f"the credential of {peer.name} has been revoked")
        if peer.role is Role.NODE:
            return
        if peer.role not in (Role.USER, Role.ADMIN):
            raise LockstepError(f"a credential for the role {peer.role} cannot read a node's data")
        if sum(visit.peer == peer for visit in self._visits) >= _LINKS_PER_USER_MAX:
            raise LockstepError(f"{peer.name} has {_LINKS_PER_USER_MAX} links open to this node")
