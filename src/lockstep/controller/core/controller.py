"""A whole controller, without I/O. The shell calls `on_...` for each event, then `settle`."""

import functools
from collections.abc import Callable

from lockstep.controller.core.api.requests import User
from lockstep.controller.core.consensus.election import Election
from lockstep.controller.core.consensus.fenced_key import LeaderContext
from lockstep.controller.core.effects import Close, Effect, LinkId, Read, Tell
from lockstep.controller.core.leader import Leader
from lockstep.protocol import client, control
from lockstep.protocol.record import Term
from lockstep.protocol.releases import work_together

TICK_S = 0.1
_REACH_WINDOW_S = 2.5


class Controller:
    def __init__(
        self,
        name: str,
        version: str,
        token: Callable[[], str],
        unix_offset_s: float = 0.0,
        is_jobs: bool = False,
    ) -> None:
        """`token` gives a fresh random string each time."""
        self._out: list[Effect] = []
        self.election = Election(name, token, self._out)
        self.leader: Leader | None = None
        self._name = name
        self._version = version
        self._unix_offset_s = unix_offset_s
        self._is_jobs = is_jobs
        self._nodes: dict[LinkId, tuple[str, float]] = {}  # With when each was last present.
        self._present_at: dict[str, float] = {}
        self._strangers: set[str] = set()  # The nodes that run another release.
        self._users: dict[LinkId, User] = {}
        self._loading: Term | None = None

    def settle(self, now: float) -> list[Effect]:
        term = self.election.term
        if self.leader is not None and self.leader.context.term != term:
            self.leader = None
            self._out += [Close(link) for link in self._users]  # They must find the new leader.
        if self.leader is not None:
            self.leader.settle(now)
        elif term is not None and self._loading != term:
            self._loading = term
            self._out.append(Read("", functools.partial(self._on_loaded, term)))
        effects = self._out[:]
        self._out.clear()
        return effects

    def validate(self) -> None:
        """Checks the invariants, which hold after `settle`."""
        if self.leader is not None:
            assert self.leader.context.term == self.election.term, "it acts for a term that is over"
            self.leader.validate()

    def on_tick(self, now: float) -> None:
        heard = {name for name, at in self._nodes.values() if now - at < _REACH_WINDOW_S}
        # One of another release would refuse the nodes, so it leaves the lead to the others.
        strangers = heard & self._strangers
        self.election.reach, self.election.defers = (
            len(heard - strangers),
            2 * len(strangers) > len(heard),
        )
        self.election.tick(now)
        if self.leader is not None:
            self.leader.tick(now)
            if self.election.may_be_replaced(now):  # Its watchers would wait on old news.
                self._out += [Close(link) for link in self._users]

    def on_node(self, link: LinkId, message: control.FromNode, now: float) -> None:
        if isinstance(message, control.Present):
            # A node that is present and yet silent may follow a term that the ledger has lost.
            if (leader := self.leader) and (
                link not in self._nodes or leader.membership.is_silent(message.name)
            ):
                self._out.append(Tell(link, control.Leading(leader.context.term, self._version)))
            self._nodes[link] = (message.name, now)
            self._present_at[message.name] = now
            self._strangers.discard(message.name)
            if not work_together(message.version, self._version):
                self._strangers.add(message.name)
        elif isinstance(message, control.Outranked):
            if message.term != self.election.term:
                self.election.outranked(message.term, now)
        elif self.leader is not None:
            self.leader.on_node(link, message, self.election.may_grant(now), now)

    def on_request(self, link: LinkId, user: User, request: client.Sent, now: float) -> None:
        self._users[link] = user
        if self.leader is None:
            self._out.append(Tell(link, client.NotNow(f"{self._name} is a standby")))
        elif self.election.may_be_replaced(now):
            self._out.append(Tell(link, client.NotNow(f"{self._name} cannot reach the ledger")))
        else:
            self.leader.desk.on_request(link, user, request, now)

    def on_closed(self, link: LinkId) -> None:
        self._nodes.pop(link, None)
        self._users.pop(link, None)
        if self.leader is not None:
            self.leader.on_closed(link)

    def _on_loaded(self, term: Term, ledger: dict[str, bytes] | None, now: float) -> None:
        self._loading = None
        if ledger is not None and term == self.election.term:
            context = LeaderContext(
                term, self._out, self.election.deposed, self._unix_offset_s, self._is_jobs
            )
            links = (self._users, self._present_at)
            self.leader = Leader(self._name, self._version, context, *links, ledger, now)
            self._out += [Tell(link, control.Leading(term, self._version)) for link in self._nodes]
