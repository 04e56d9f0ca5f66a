"""What administrators have decided for the whole cluster, kept in one ledger key.

Every node keeps a copy too, from which a ledger that was lost or restored gets it back.
"""

from collections import deque
from collections.abc import Callable

import msgspec
from msgspec import Struct, structs

from lockstep.controller.core.consensus.fenced_key import Entry, LeaderContext
from lockstep.controller.core.membership.nodes import Membership
from lockstep.errors import LockstepError
from lockstep.protocol import drains
from lockstep.protocol.client import Drain, Revoke
from lockstep.protocol.control import Drained, Hello, Revoked
from lockstep.protocol.drains import Decision, Drains, Service

SETTINGS_KEY = "settings"
SETTINGS_FORMAT = 2


class _Stored(Struct, frozen=True):
    format: int = SETTINGS_FORMAT
    revision: int = 0
    revoked: tuple[str, ...] = ()
    drains: Drains = {}
    draining: tuple[str, ...] = ()  # Only in format 1.


_Edit = Callable[[_Stored], _Stored]


class Settings:
    def __init__(
        self, context: LeaderContext, membership: Membership, stored: bytes | None
    ) -> None:
        self._stored = _decode(stored) if stored else _Stored()
        self._epoch = context.term.epoch
        self._membership = membership
        self._entry = Entry(context, SETTINGS_KEY, stored)
        self._edits: deque[tuple[_Edit, Callable[[float], None]]] = deque()
        self._apply_drains()

    @property
    def revoked(self) -> tuple[str, ...]:
        return self._stored.revoked

    def change(self, request: Drain | Revoke, done: Callable[[float], None]) -> None:
        if isinstance(request, Revoke):
            self._edits.append((lambda stored: _merged(stored, [request.serial], {}), done))
            return
        gone = request.give_up and not self._membership.is_linked(request.node)
        drained = Service.GIVEN_UP if gone else Service.DRAINING
        self._decide(request.node, drained if request.draining else Service.IN_SERVICE, done)

    def greet(self, hello: Hello) -> None:
        """Takes back what a node remembers and the ledger has lost, and tells it the rest."""
        self._brief(hello.member.name, _Stored())
        if self._membership.refusal(hello.member.name):
            return
        self._edits.append((lambda stored: _merged(stored, hello.revoked, hello.drains), _ignore))

    def tick(self, now: float) -> None:
        self._entry.tick(now)
        if not self._edits and not self._entry.busy:
            for name in filter(self._membership.is_linked, sorted(self._membership.given_up)):
                self._decide(name, Service.DRAINING, _ignore)  # It was not gone after all.

    def settle(self, now: float) -> None:
        while self._edits and not self._entry.busy:
            edit, done = self._edits.popleft()
            if (stored := edit(self._stored)) == self._stored:
                done(now)
            else:
                self._commit(structs.replace(stored, revision=stored.revision + 1), done)

    def _decide(self, node: str, service: Service, done: Callable[[float], None]) -> None:
        def edit(stored: _Stored) -> _Stored:
            decision = Decision(self._epoch, stored.revision + 1, service)
            return structs.replace(stored, drains=stored.drains | {node: decision})

        self._edits.append((edit, done))

    def _commit(self, stored: _Stored, done: Callable[[float], None]) -> None:
        def landed(now: float) -> None:
            old, self._stored = self._stored, stored
            if stored.drains != old.drains:
                self._apply_drains()
            for name in self._membership.nodes:
                self._brief(name, old)
            done(now)

        self._entry.write(stored, landed)

    def _apply_drains(self) -> None:
        services = {name: each.service for name, each in self._stored.drains.items()}
        self._membership.drain(
            (name for name, each in services.items() if each is not Service.IN_SERVICE),
            (name for name, each in services.items() if each is Service.GIVEN_UP),
        )

    def _brief(self, node: str, known: _Stored) -> None:
        if self.revoked != known.revoked:
            self._membership.tell(node, Revoked(self._epoch, list(self.revoked)))
        if self._stored.drains != known.drains:
            self._membership.tell(node, Drained(self._epoch, self._stored.drains))


def _decode(value: bytes) -> _Stored:
    stored = msgspec.msgpack.decode(value, type=_Stored)
    if not 1 <= stored.format <= SETTINGS_FORMAT:
        raise LockstepError(f"the ledger's settings have format {stored.format}: upgrade Lockstep")
    older = dict.fromkeys(stored.draining, Decision(0, 0, Service.DRAINING))
    return _Stored(revision=stored.revision, revoked=stored.revoked, drains=older | stored.drains)


def _merged(stored: _Stored, revoked: list[str], others: Drains) -> _Stored:
    serials = tuple(sorted({*stored.revoked, *revoked}))
    return structs.replace(stored, revoked=serials, drains=drains.merge(stored.drains, others))


def _ignore(now: float) -> None:
    pass
