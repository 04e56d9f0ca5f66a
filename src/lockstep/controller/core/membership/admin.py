"""Keeps the register of orders in the ledger and on every node, so that no older order wins.

Any ledger may be a backup, so a leader first reads the register from a quorum's hellos. A node
says hello only once the leader's epoch is on its disk, and refuses one that is not the highest.
The leader then claims a ballot above all that it has read, and numbers orders once a quorum has
stored that. So its versions are above those of every earlier order, confirmed or not.
Only leaders whose quorums needed machines to be given up can miss each other: see `ballots`.
"""

import itertools
import zlib
from collections.abc import Callable, Iterable, Mapping, Set

import msgspec
from msgspec import Struct, structs

from lockstep.controller.core.consensus.fenced_key import Entry, LeaderContext
from lockstep.controller.core.effects import Note
from lockstep.controller.core.membership import drain_orders, quorum
from lockstep.controller.core.membership.drain_orders import Decisions, Proposal
from lockstep.controller.core.membership.known_nodes import KnownNodes
from lockstep.controller.core.membership.nodes import Membership
from lockstep.errors import LockstepError
from lockstep.protocol.ballots import Ballot, heirless
from lockstep.protocol.client import Drain
from lockstep.protocol.control import Hello, KeepOrders, KeptOrders, Revoked
from lockstep.protocol.deletions import Deletions, Serial
from lockstep.protocol.drains import DatedDecision, Decision, Service, Tickets, dispute
from lockstep.protocol.orders import (
    CapOrder,
    OrderRegister,
    RunOrders,
    Stance,
    Voters,
    overruled,
    standing,
)

SETTINGS_KEY = "settings"
SETTINGS_FORMAT = 6
_CHOOSE_EVERY_S = 1.0

Confirmed = Callable[[list[str], float], None]
"""Called with no names once a quorum has the register, or with the absent voters that it needs."""


class _Head(Struct, frozen=True):
    """What the ledger's key has beside the register's own fields."""

    format: int = SETTINGS_FORMAT
    revision: int = 0
    forgotten: frozenset[str] = frozenset()  # Voters that an operator has struck off the cluster.
    proposals: dict[str, Proposal] = {}  # By node.
    upheld: dict[str, Service] = {}  # For the nodes whose standing decisions differ.


class _OlderFields(Struct, frozen=True):
    draining: tuple[str, ...] = ()  # In format 1.
    provisional: dict[str, tuple[Service, DatedDecision | None]] = {}  # Until format 4.


class _Pending(Struct, frozen=True):
    revision: int
    done: Confirmed
    also: Set[str]
    matter: Callable[[Set[str]], bool]


class Registrar:
    def __init__(
        self,
        context: LeaderContext,
        membership: Membership,
        census: KnownNodes,
        stored: bytes | None,
    ) -> None:
        self._head, self._stored = _decode(stored) if stored else (_Head(), OrderRegister())
        self._known = self._stored  # With what is not in the ledger yet.
        self._forgotten = self._head.forgotten
        self._proposals = dict(self._head.proposals)
        self._own: set[str] = set()  # Those of `_proposals` that this leader was asked for.
        self._is_due = False  # For a write.
        self._term = context.term
        self._out = context.out
        self._membership = membership
        self._census = census
        self._entry = Entry(context, SETTINGS_KEY, stored)
        # Leaders that know nothing of each other may have the same ballot number.
        self._counts = itertools.count(1 + zlib.crc32(context.term.holder.encode()) // 2)
        self._remembering: set[str] = set()  # The nodes whose hello had a whole register.
        self._read_in: int | None = None  # The first revision that has all that a quorum knew.
        self._claim = self._ballot = Ballot()  # The first becomes the second by a quorum.
        self._numbers_from: int | None = None  # The first revision after that.
        self._is_outbid = True  # Also after the read, by a machine that had been given up.
        self._kept: dict[str, int] = {}  # By node: the revision on its disk.
        self._waiting: list[_Pending] = []
        self._choose_at = 0.0
        self._voters_noted: object = None
        self._apply_drains()

    @property
    def revoked(self) -> frozenset[str]:
        return self._known.revoked

    @property
    def caps(self) -> dict[str, int]:
        return {user: each.cores for user, each in self._known.caps.items() if each.cores}

    @property
    def runs(self) -> Mapping[Serial, RunOrders]:
        """It is replaced when it changes."""
        return self._known.runs

    @property
    def disputed(self) -> list[str]:
        differing = sorted(self._head.upheld.keys() - self._head.proposals.keys())
        return [n for n in differing if drain_orders.is_disputed(self._stored.decisions[n])]

    def orders_about(self, node: str) -> int:
        """For `Drain.after`."""
        return drain_orders.tickets(self._decisions(node), self._proposals.get(node)).count

    def unheard(self) -> list[str]:
        """The voters for lack of whose word no order can get a version yet."""
        if self._numbers_from is not None:
            return []
        return self.absent() or sorted(self._membership.nodes)

    def absent(self) -> list[str]:
        """The voters for lack of whom no order can be confirmed now."""
        voters = self._voters()
        able = set(filter(self._is_able, itertools.chain(*voters)))
        return self._unread() or quorum.unstored(voters, able, self._gone())

    def unaware(self, nodes: Set[str]) -> set[str]:
        """Those that would miss an order now, and may return."""
        return set(itertools.filterfalse(self._is_able, nodes - self._gone()))

    def next_version(self) -> int:
        assert self._ballot.number
        return self._ballot.version(next(self._counts))

    def is_own(self, version: int) -> bool:
        """If so, no node can have a later order, not even one that was never confirmed."""
        return version > self._ballot.version(0)

    def enter(self, news: OrderRegister) -> None:
        if (known := self._known | news.upgraded()) != self._known:
            self._known, self._is_due = known.ranked(self._known), True

    def cap(self, user: str, cores: int) -> None:
        """0 lifts it."""
        self.enter(OrderRegister(caps={user: CapOrder(self.next_version(), cores)}))

    def take_stance(self, run: Serial, stops: bool) -> None:
        """Enters that a run was last told to stop, or to go on, whatever else is known of it."""
        holder, old = self._term.holder, standing(self.runs.get(run, RunOrders()).stances)
        if [(self.is_own(each.version), each.stops) for each in old.values()] != [(True, stops)]:
            stances = overruled(old) | {holder: Stance(self.next_version(), False, stops)}
            self.enter(OrderRegister(runs={run: RunOrders(stances=stances)}))

    def drain(self, request: Drain) -> str:
        """Returns why it is refused, if so."""
        node, decisions = request.node, self._decisions(request.node)
        proposal = self._standing().get(node)
        if drain_orders.is_late(request, decisions, proposal):
            services = {proposal.service} if proposal else drain_orders.services(decisions)
            if {each is not Service.IN_SERVICE for each in services} == {request.draining}:
                return ""
            since = "taken back into service" if request.draining else "drained"
            return f"{node} was {since} by a later order, which holds"
        gone = request.give_up and not self._membership.is_linked(node)
        drained = Service.GIVEN_UP if gone else Service.DRAINING
        service = drained if request.draining else Service.IN_SERVICE
        tickets = (proposal.tickets if proposal else Tickets()) + drain_orders.ticket_of(request)
        if self._numbers_from is None:  # To give voters up may be the only way to a quorum.
            self._own.add(node)
            self._propose(node, Proposal(service, drain_orders.versions(decisions), tickets))
        else:
            self._decide(node, service, tickets, self._term.holder)
        return ""

    def forget(self, nodes: Iterable[str]) -> None:
        self._forgotten, self._is_due = self._forgotten.union(nodes), True

    def confirm(
        self,
        done: Confirmed,
        also: Set[str] = frozenset(),
        matter: Callable[[Set[str]], bool] = bool,
    ) -> None:
        """For all that has been entered so far.

        It `also` waits for these nodes, while those that lack it `matter` and one of them is able.
        """
        self._waiting.append(_Pending(self._next_revision(), done, also, matter))

    def greet(self, hello: Hello) -> None:
        """Takes back what a node remembers and the ledger has lost, and tells it the rest."""
        name = hello.member.name
        self._kept.pop(name, None)  # It may have another disk.
        if not self._membership.refusal(name):
            self.enter(hello.orders)
            theirs = hello.orders.ballot
            self._is_outbid |= theirs.number >= self._claim.number and theirs != self._claim
            if hello.orders.voters.sets:
                self._remembering.add(name)
        self._brief([name], self._stored.since(hello.orders))

    def on_kept(self, node: str, kept: KeptOrders) -> None:
        if kept.epoch == self._term.epoch:
            self._kept[node] = max(kept.revision, self._kept.get(node, 0))

    def tick(self, now: float) -> None:
        self._entry.tick(now)
        if self._is_due or self._entry.busy:
            return
        for name in filter(self._membership.is_linked, sorted(self._membership.given_up)):
            if self._numbers_from is not None:
                back = drain_orders.with_return(self._decisions(name))
                self.enter(OrderRegister(decisions={name: back}))
            elif proposal := self._proposals.get(name):
                self._propose(name, structs.replace(proposal, service=Service.DRAINING))
        if self._numbers_from is not None and now >= self._choose_at:
            self._choose_at = now + _CHOOSE_EVERY_S
            self._change_voters(now)

    def settle(self, deleted: Deletions, now: float) -> None:
        if self._is_outbid and self._membership.up and not self._unread():
            self._claim_ballot()
        if self._numbers_from is None and self._read_in and self._has_quorum(self._read_in):
            self._begin_numbering()
        if self._is_due and not self._entry.busy:
            self._known = self._known.without(deleted)
            self._commit()
        self._note_outgoing_voters()
        waiting, self._waiting = self._waiting, []
        for each in waiting:
            behind = {name for name in each.also if self._kept.get(name, 0) < each.revision}
            is_awaited = any(map(self._is_able, behind)) and each.matter(behind)
            landed = each.revision <= self._head.revision and not is_awaited
            if landed and self._is_confirmed(each.revision):
                each.done([], now)
            elif landed and (absent := self.absent()):
                each.done(absent, now)
            else:
                self._waiting.append(each)

    def _note_outgoing_voters(self) -> None:
        membership, sets = self._membership, self._stored.voters.sets
        if (state := (membership.changes, membership.draining, sets)) != self._voters_noted:
            self._voters_noted = state
            leaving = membership.draining.intersection(itertools.chain(*sets))
            new = quorum.choose(membership, self._machines(), sets[-1]) if leaving else ()
            membership.outgoing_voters = leaving.difference(new) if len(new) > 1 else frozenset()

    def _unread(self) -> list[str]:
        """The silent voters that may know an order that this leader does not."""
        if self._read_in is not None:
            return []
        nodes, refusal = self._membership.nodes, self._membership.refusal
        answered = {name for name in nodes if not refusal(name)}
        remembering = self._remembering if self._known.voters.sets else answered
        return quorum.unheard(self._voters(), remembering, answered | self._gone())

    def _voters(self) -> tuple[tuple[str, ...], ...]:
        """A new cluster has yet to choose them, and so has one that was just upgraded."""
        if self._known.voters.sets:
            return self._known.voters.sets
        machine_of = self._machines()
        return (quorum.spread(sorted(machine_of), machine_of),)

    def _machines(self) -> dict[str, str]:
        return {name: each.machine for name, each in self._census.nodes().items()}

    def _is_able(self, name: str) -> bool:
        membership = self._membership
        listens = membership.is_linked(name) and not membership.refusal(name)
        return listens and not membership.nodes[name].report.disk_failing

    def _gone(self) -> set[str]:
        struck = self._membership.given_up | self._forgotten
        return {name for name in struck if not self._membership.is_linked(name)}

    def _next_revision(self) -> int:
        """The first that has all that is known now."""
        return self._head.revision + self._entry.busy + self._is_due

    def _is_confirmed(self, revision: int) -> bool:
        first = self._numbers_from
        return first is not None and self._has_quorum(max(revision, first))

    def _has_quorum(self, revision: int) -> bool:
        voters = self._voters()
        stored = {name for name in itertools.chain(*voters) if self._kept.get(name, 0) >= revision}
        return not quorum.unstored(voters, stored, self._gone())

    def _claim_ballot(self) -> None:
        self._claim = self._known.ballot.successor(self._term.holder, self._term.epoch)
        lineage = {self._claim: heirless(self._known.lineage)}
        self.enter(OrderRegister(ballot=self._claim, lineage=lineage))
        self._read_in, self._numbers_from, self._is_outbid = self._next_revision(), None, False

    def _begin_numbering(self) -> None:
        self._ballot = self._claim
        self._is_due |= bool(self._proposals)
        proposals, self._proposals = self._standing(), {}
        for node, each in proposals.items():
            # An earlier leader's may be of any age, so it gets no place in the lineage.
            holder = self._term.holder if node in self._own else f"before {self._term.holder}"
            self._decide(node, each.service, each.tickets, holder)
        self._numbers_from = self._next_revision()

    def _decisions(self, node: str) -> Decisions:
        return self._known.decisions.get(node, {})

    def _propose(self, node: str, proposal: Proposal) -> None:
        self._proposals[node] = proposal
        self._is_due |= self._entry.busy or self._proposals != self._head.proposals

    def _standing(self) -> dict[str, Proposal]:
        return {
            node: each
            for node, each in self._proposals.items()
            if each.still_holds(self._decisions(node), node in self._own)
        }

    def _decide(self, node: str, service: Service, new: Tickets, holder: str) -> None:
        decisions = self._decisions(node)
        tickets = drain_orders.tickets(decisions) + new
        old = [
            (self.is_own(e.version), e.in_force, e.tickets) for e in standing(decisions).values()
        ]
        if old != [(True, service, tickets)] or holder not in standing(decisions):
            decision = Decision(self.next_version(), False, service, tickets=tickets)
            news = drain_orders.replacing(decisions, holder, decision)
            self.enter(OrderRegister(decisions={node: news}))

    def _change_voters(self, now: float) -> None:
        """Both sets vote until both know of it, or a later leader could ask only the old one."""
        sets, membership = self._known.voters.sets, self._membership
        if len(sets) > 1:
            wanted = sets[1:] if self._is_confirmed(self._head.revision) else sets
        else:
            [old] = self._voters()
            new = quorum.choose(membership, self._machines(), old)
            stays = {*new} == {*old} or len(new) < 2 or membership.is_gathering(now)
            wanted = (old,) if stays else (old, new)
        if wanted != sets and len(wanted[0]) > 1:
            self.enter(OrderRegister(voters=Voters(self.next_version(), wanted)))

    def _commit(self) -> None:
        self._forgotten &= self._gone() & {*itertools.chain(*self._voters())}
        self._proposals, before = self._standing(), self._services()
        upheld = {
            node: drain_orders.upheld(each, before.get(node))
            for node, each in self._known.decisions.items()
            if len(drain_orders.services(each)) > 1
        }
        revision = self._head.revision + 1
        head = _Head(SETTINGS_FORMAT, revision, self._forgotten, self._standing(), upheld)
        stored, self._is_due = self._known, False

        def landed(now: float) -> None:
            named = self.disputed
            old, self._head, self._stored = self._stored, head, stored
            self._out.extend(Note(dispute(node)) for node in self.disputed if node not in named)
            self._apply_drains()
            self._brief(self._membership.nodes, stored.since(old))

        self._entry.write(structs.asdict(head) | structs.asdict(stored), landed)

    def _services(self) -> dict[str, Service]:
        """By the ledger."""
        head = self._head
        decided = {
            node: drain_orders.upheld(each, head.upheld.get(node))
            for node, each in self._stored.decisions.items()
        }
        return decided | {node: each.service for node, each in head.proposals.items()}

    def _apply_drains(self) -> None:
        services = self._services()
        draining = {name for name, each in services.items() if each is not Service.IN_SERVICE}
        given_up = {name for name, each in services.items() if each is Service.GIVEN_UP}
        if draining != self._membership.draining or given_up != self._membership.given_up:
            self._membership.drain(draining, given_up)

    def _brief(self, nodes: Iterable[str], news: OrderRegister) -> None:
        epoch, revision = self._term.epoch, self._head.revision
        if self._read_in is None or revision < self._read_in:
            # An emptied node votes again once it knows the voters, and must have caught up by then.
            news = structs.replace(news, voters=Voters())
        command = KeepOrders(epoch, revision, news)
        for name in nodes:
            self._membership.tell(name, command)
            if news.revoked and self._membership.refusal(name):
                self._membership.tell(name, Revoked(epoch, sorted(self._stored.revoked)))


def _decode(value: bytes) -> tuple[_Head, OrderRegister]:
    head = msgspec.msgpack.decode(value, type=_Head)
    if not 1 <= head.format <= SETTINGS_FORMAT:
        raise LockstepError(f"the ledger's settings have format {head.format}: upgrade Lockstep")
    register = msgspec.msgpack.decode(value, type=OrderRegister)
    if head.format >= 5:
        return head, register
    older = msgspec.msgpack.decode(value, type=_OlderFields)
    proposals = {
        node: Proposal(service, (last.upgraded().version,) if last else ())
        for node, (service, last) in older.provisional.items()
    }
    drains = dict.fromkeys(older.draining, DatedDecision(0, 0, Service.DRAINING))
    register = (register | OrderRegister(drains=drains)).upgraded().ranked(OrderRegister())
    return structs.replace(head, proposals=proposals), register
