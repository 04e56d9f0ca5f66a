"""Answers users: checks who may do what, and turns requests into edits of records."""

import functools
import itertools
import re
from collections.abc import Callable, Mapping
from dataclasses import dataclass

from msgspec import structs

from lockstep.controller.core.api import batch_job, statuses
from lockstep.controller.core.api.tombstones import Tombstones
from lockstep.controller.core.consensus.fenced_key import LeaderContext
from lockstep.controller.core.effects import Close, HandOn, LinkId, Tell
from lockstep.controller.core.membership.admin import Registrar
from lockstep.controller.core.membership.known_nodes import Known, KnownNodes
from lockstep.controller.core.membership.nodes import Membership, machines
from lockstep.controller.core.runs import edits, orders
from lockstep.controller.core.runs.coordinator import Coordinator, Edit
from lockstep.controller.core.runs.registry import RunRegistry
from lockstep.controller.core.sharing.usage import Usage
from lockstep.protocol import client, serials
from lockstep.protocol.client import Delete, NotNow, Refused, RunStatus
from lockstep.protocol.orders import SUBMITTED, OrderRegister
from lockstep.protocol.record import Phase, RunRecord
from lockstep.protocol.steering import SteeringNote
from lockstep.words import count, few

_STATUS_EVERY_S = 0.2
_HARMLESS = client.Survey | client.Inspect | client.Watch | client.Revoke | client.Suspend


@dataclass(frozen=True)
class User:
    name: str
    serial: str
    admin: bool


@dataclass
class _Watcher:
    run: Coordinator
    seen_step: int = -1


class ClientApi:
    def __init__(
        self,
        name: str,
        context: LeaderContext,
        membership: Membership,
        registry: RunRegistry,
        registrar: Registrar,
        census: KnownNodes,
        tombstones: Tombstones,
        usage: Usage,
        users: Mapping[LinkId, User],
    ) -> None:
        self._name = name
        self._context = context
        self._membership = membership
        self._registry = registry
        self._registrar = registrar
        self._census = census
        self._tombstones = tombstones
        self._usage = usage
        self._users = users
        self._watchers: dict[LinkId, _Watcher] = {}
        self._status_at = 0.0
        self._survey: tuple[float, client.ClusterStatus] | None = None

    def on_request(self, link: LinkId, user: User, sent: client.Sent, now: float) -> None:
        if self._is_revoked(user):
            self._reply(link, Refused("this credential has been revoked"))
        elif isinstance(sent, client.FromJob):
            self._answer(link, user, sent.request, now)
        elif self._context.is_jobs and (refusal := batch_job.refusal(sent)):
            self._reply(link, Refused(refusal))
        else:
            self._answer(link, user, sent, now)

    def _answer(self, link: LinkId, user: User, request: client.Request, now: float) -> None:
        if self._registry.may_be_behind(now):
            self._reply(link, NotNow("the nodes have yet to say which runs they know", leads=True))
        elif not self._membership.nodes and not isinstance(request, _HARMLESS):
            reason = "no node is up to say whether the ledger is out of date"
            self._reply(link, NotNow(reason, leads=True))
        elif isinstance(request, client.Survey) and request.days:
            core_s = self._usage.core_s(range(request.days[0], request.days[1] + 1))
            self._reply(link, structs.replace(self._cluster_status(now), core_s=core_s))
        elif isinstance(request, client.Survey):
            self._reply(link, self._listing(request.node, now))
        elif isinstance(request, client.Administration):
            self._administer(link, user, request, now)
        elif self._tombstones.is_recent(request.run):
            gone = Refused(f"run {request.run} was deleted")
            self._reply(link, self._cluster_status(now) if isinstance(request, Delete) else gone)
        elif isinstance(request, client.Submit) and request.run not in self._registry.runs:
            self._submit(link, user, request, now)
        elif (run := self._registry.runs.get(request.run)) is None or not run.exists:
            # After the loss of a ledger, the run may be about to come back from the nodes.
            seen = isinstance(request, client.Watch) and request.seen
            unsure = seen or run is not None or self._membership.warming_up(now)
            reason = f"there is no run {request.run!r}: `lockstep list` shows their ids"
            self._reply(link, NotNow(reason) if unsure else Refused(reason))
        elif _needs_latest(request, run.record) and (why := self._not_yet(run, request)):
            self._reply(link, NotNow(why, leads=True))
        elif isinstance(request, client.Inspect):
            status = self._status(run, now)
            self._reply(link, structs.replace(status, record=run.record, unsettled=run.unsettled))
        elif isinstance(request, client.Watch):
            self._watchers[link] = watcher = _Watcher(run)
            self._update(link, watcher, self._status(run, now))
        elif user.name != run.record.user and not user.admin:
            self._reply(link, Refused(f"run {request.run} belongs to {run.record.user}"))
        elif isinstance(request, client.Prepare) and run.has_yet_to_search():
            why = f"run {request.run} cannot be changed yet, since {run.unsearched}"
            self._reply(link, NotNow(why, leads=True))  # It would replace a silent keeper.
        elif isinstance(request, client.Prepare | client.Submit) and not self._can_keep(
            run.record, now
        ):
            self._reply(link, NotNow("the nodes that keep the run's results are not up yet"))
        elif isinstance(request, orders.Order) and not _ends_upload(request, run.record):
            self._order(link, run, request)
        else:
            self._edit(link, run, functools.partial(self._change, run, request))

    def on_closed(self, link: LinkId) -> None:
        self._watchers.pop(link, None)

    def on_phase(self, now: float) -> None:
        self._status_at, self._survey = now, None
        self.tick(now)

    def tick(self, now: float) -> None:
        if now < self._status_at:
            return
        self._status_at = now + _STATUS_EVERY_S
        shared: dict[Coordinator, RunStatus] = {}  # Forty viewers share one.
        for link, watcher in self._watchers.items():
            if watcher.run not in shared:
                shared[watcher.run] = self._status(watcher.run, now)
            self._update(link, watcher, shared[watcher.run])

    def _reply(self, link: LinkId, reply: client.Reply) -> None:
        self._context.out.append(Tell(link, reply))

    def _update(self, link: LinkId, watcher: _Watcher, status: RunStatus) -> None:
        history, published = watcher.run.accounts.history, status.record.published
        unseen = itertools.takewhile(lambda each: each.step > watcher.seen_step, reversed(history))
        steps = [each for each in unseen if each.step <= published][::-1]
        watcher.seen_step = published
        self._reply(link, structs.replace(status, steps=steps) if steps else status)

    def _edit(
        self, link: LinkId, run: Coordinator, edit: Edit, then: Callable[[], None] | None = None
    ) -> None:
        """`then` takes the place of the reply, if the edit is committed."""

        def done(refusal: str, now: float) -> None:
            self._survey = None
            if isinstance(refusal, edits.NotYet):
                self._reply(link, NotNow(str(refusal), leads=True))
            elif refusal:
                self._reply(link, Refused(refusal))
            elif then:
                then()
            else:
                self._reply(link, self._status(run, now))

        run.edit(edit, done)
        self._registry.touch(run)

    def _order(self, link: LinkId, run: Coordinator, order: orders.Order) -> None:
        """The record takes it first, so that the run's nodes have a new spec before the voters."""
        registrar, unheard = self._registrar, self._registrar.unheard()

        def edit(committed: RunRecord) -> RunRecord | str:
            record = orders.obey(run.orders, committed)
            known = run.orders | record.obeyed
            if refusal := orders.late_repeat(order, known, record):
                return refusal
            lacks_program = isinstance(order, client.Resume) and order.topology is None
            lacks_program = lacks_program or isinstance(order, client.Steer)
            if lacks_program and orders.lacks_change(run.orders, record):
                return orders.LOST_CHANGE
            if isinstance(steered := edits.apply(order, record), str):
                return steered
            again = orders.entered(order, known.latest)
            is_repeat = steered == record and known | again == known
            if isinstance(order, client.Cancel) and not order.to_change:
                # The last cancel may be that of a resume, which takes its own back if it fails.
                is_repeat &= order.ticket in (client.NO_TICKET, *dict(record.tickets))
            # To stop a run loses nothing, so that need not wait for a version.
            if not (unheard or (is_repeat and registrar.is_own(known.latest))):
                new = orders.entered(order, version := registrar.next_version())
                if orders.is_change(order, run.orders, record, steered):
                    changes = known.changes | {self._context.term.holder: version}
                    new = structs.replace(new, steered=version, changes=changes)
                steered = structs.replace(steered, obeyed=record.obeyed | new)
                steered = orders.with_ticket(order, version, steered)
            return committed if steered == committed else steered

        def enter() -> None:
            registrar.enter(OrderRegister(runs={run.record.serial: run.record.obeyed}))
            if not (unheard or isinstance(order, client.Steer)):
                registrar.take_stance(run.record.serial, not isinstance(order, client.Resume))
            matter = functools.partial(orders.could_go_on, run.record) if _stops(order) else bool
            registrar.confirm(confirmed, _must_know(order, run.record), matter)

        def confirmed(absent: list[str], now: float) -> None:
            unaware = self._would_miss(run.record, order)
            if absent := unheard or absent or ([] if _stops(order) else unaware):
                self._reply(link, _unconfirmed(absent))
            elif self._context.is_jobs and isinstance(order, client.Steer):
                self._hand_on(link, self._status(run, now))
            else:
                self._reply(link, structs.replace(self._status(run, now), unaware=unaware))

        self._edit(link, run, edit, enter)

    def _hand_on(self, link: LinkId, status: RunStatus) -> None:
        """Replies once the run's steering will outlast the batch job."""

        def stored(trouble: str) -> None:
            self._reply(link, batch_job.unnoted(trouble) if trouble else status)

        note = SteeringNote(run=status.record.id, steering=status.record.spec.steering)
        self._context.out.append(HandOn(note, stored))

    def _submit(self, link: LinkId, user: User, request: client.Submit, now: float) -> None:
        if not re.fullmatch(r"[a-z0-9-]{1,64}", request.run):
            self._reply(link, Refused("a run's id has 1 to 64 of a-z, 0-9 and '-'"))
        elif problem := edits.check(request.spec, request.origin):
            self._reply(link, Refused(problem))
        elif machines(self._membership.stores().values()) < 2:
            self._reply(link, NotNow("fewer than two machines are up, so nothing can be saved"))
        else:
            submitted_at = self._registry.submission_time(now)
            record = edits.new_record(request, user.name, submitted_at)
            record = structs.replace(record, admitted_as=self._registry.next_serial())
            run = self._registry.add(record, None, now)
            # Now, since the nodes that were just counted may be evicted before the edit's turn.
            # The next submission counts these keepers, also if it comes before that commit.
            kept = run.record = self._with_live_keepers(run, run.record)
            self._edit(link, run, lambda _: kept)

    def _can_keep(self, record: RunRecord, now: float) -> bool:
        up = self._membership.up
        if machines(self._membership.stores().values()) < 2:
            return False  # A program with one copy could be lost after it was confirmed.
        return all(name in up for name in record.keepers) or not self._membership.warming_up(now)

    def _with_live_keepers(
        self, run: Coordinator, record: RunRecord, refusing: tuple[str, ...] = ()
    ) -> RunRecord:
        records = [each.record for each in self._registry.runs.values()]
        kept = [name for each in records if not each.phase.stopped for name in each.keepers]
        return run.planner.amend(
            run.planner.with_keepers(record, sorted(self._membership.up, key=kept.count), refusing)
        )

    def _change(
        self, run: Coordinator, request: client.Request, record: RunRecord
    ) -> RunRecord | str:
        match request:
            case client.Submit() if request.spec != record.spec and record.phase != Phase.DELETED:
                return f"run {record.id} exists already"
            case client.Submit() | client.Prepare() if record.phase != Phase.DELETED:
                epoch = self._context.term.epoch
                if (
                    request.is_new
                    and record.phase is Phase.UPLOADING
                    and record.confirmed_in != epoch
                ):
                    record = structs.replace(record, confirmed_in=epoch)  # It cannot have run.
                if record.phase.active:
                    return record
                refusing = request.refusing if isinstance(request, client.Prepare) else ()
                return self._with_live_keepers(run, record, refusing)
            case client.Resume() if record.phase is Phase.CANCELLED:
                return f"run {record.id} was cancelled while it was submitted"
            case client.Resume() if record.phase not in (Phase.UPLOADING, Phase.DELETED):
                return record  # The reply to the same request was lost.
            case client.Resume():
                first = orders.entered(request, SUBMITTED)
                record = structs.replace(record, obeyed=record.obeyed | first)
        return edits.apply(request, record)

    def _administer(
        self, link: LinkId, user: User, request: client.Administration, now: float
    ) -> None:
        if not user.admin:
            self._reply(link, Refused("only an administrator may do that"))
        elif isinstance(request, client.Drain) and not self._is_known(request.node):
            self._reply(link, Refused(f"there is no node {request.node!r}"))
        elif isinstance(request, client.Suspend):
            for run in self._registry.runs.values():
                run.suspension.begin(now)
                self._registry.touch(run)
            self._usage.store()
            self._administered(link, now)
        elif isinstance(request, client.Cap):
            self._cap(link, request)
        elif isinstance(request, client.Unlist):
            self._registrar.forget(request.nodes)
            self._census.forget(request.nodes, functools.partial(self._administered, link))
        elif isinstance(request, client.Revoke):
            revoked = frozenset((request.serial, *request.others))
            self._registrar.enter(OrderRegister(revoked=revoked))
            self._registrar.confirm(functools.partial(self._confirmed, link))
        elif refusal := self._registrar.drain(request):
            self._reply(link, Refused(refusal))
        elif request.give_up or request.node in self._membership.given_up:
            # That changes who counts for a quorum, so the reply only names those that one lacks.
            self._registrar.confirm(lambda absent, now: self._administered(link, now))
        else:
            self._registrar.confirm(functools.partial(self._confirmed, link))

    def _cap(self, link: LinkId, request: client.Cap) -> None:
        least = min((node.cores for node in self._census.nodes().values() if node.cores), default=1)
        if request.cores and not least <= request.cores < 2**31:
            why = f"a cap withholds whole nodes, so it needs at least {count(least, 'core')}"
            self._reply(link, Refused(why))
        elif unheard := self._registrar.unheard():
            self._reply(link, NotNow(f"no cap can be changed yet, {_lacking(unheard)}", leads=True))
        else:
            self._registrar.cap(request.user, request.cores)
            self._registrar.confirm(functools.partial(self._confirmed, link))

    def _listed(self) -> dict[str, Known]:
        """A lost ledger may not know a voter that orders wait for, which must be struck off."""
        return {name: Known(name, 0) for name in self._registrar.absent()} | self._census.nodes()

    def _is_known(self, node: str) -> bool:
        plans = (run.record.plan for run in self._registry.runs.values())
        named = node in self._membership.nodes or node in self._membership.draining
        named = named or node in self._listed()
        return named or any(node in plan.member or node in plan.away for plan in plans)

    def _confirmed(self, link: LinkId, absent: list[str], now: float) -> None:
        self._survey = None
        self._reply(link, _unconfirmed(absent) if absent else self._cluster_status(now))
        self._context.out.extend(
            Close(each) for each in self._watchers if self._is_revoked(self._users[each])
        )

    def _administered(self, link: LinkId, now: float) -> None:
        self._confirmed(link, [], now)

    def _not_yet(self, run: Coordinator, request: client.Request) -> str:
        head = f"run {run.record.id} cannot be changed yet"
        if run.may_be_old():
            return f"{head}, since {run.incomplete}"
        if isinstance(request, client.Steer) and run.unsearched:
            return f"{head}, since {run.unsearched}"
        registrar = self._registrar
        absent = registrar.unheard() or registrar.absent() or self._would_miss(run.record, request)
        return f"{head}, {_lacking(absent)}" if absent else ""

    def _would_miss(self, record: RunRecord, request: client.Request) -> list[str]:
        """No run waits for the register's quorum, so its own nodes must know a stop or a spec."""
        unaware = self._registrar.unaware(_must_know(request, record))
        return sorted(unaware) if orders.could_go_on(record, unaware) else []

    def _is_revoked(self, user: User) -> bool:
        return serials.is_revoked(user.name, user.serial, self._registrar.revoked)

    def _status(self, run: Coordinator, now: float) -> RunStatus:
        return statuses.of_run(run, self._membership, now)

    def _listing(self, node: str, now: float) -> client.ClusterStatus:
        about = self._registrar.orders_about(node)
        status = structs.replace(self._cluster_status(now), orders_about_node=about)
        if not node or any(each.member.name == node for each in status.nodes):
            return status
        runs = [run for run in self._registry.runs.values() if run.exists]
        unlisted = statuses.of_unlisted(node, self._membership, runs)
        return structs.replace(status, nodes=[*status.nodes, *unlisted])

    def _cluster_status(self, now: float) -> client.ClusterStatus:
        if self._survey is None or now - self._survey[0] > _STATUS_EVERY_S:
            runs = [
                r
                for r in self._registry.runs.values()
                if r.exists and r.record.phase != Phase.DELETED
            ]
            runs.sort(key=lambda run: run.record.submitted_at)
            status = client.ClusterStatus(
                self._name,
                self._context.term.epoch,
                statuses.of_nodes(self._listed(), self._membership, runs),
                [self._status(run, now) for run in runs],
                sorted(self._registrar.revoked),
                self._registrar.absent(),
                disputed=self._registrar.disputed,
                caps=self._registrar.caps,
            )
            self._survey = (now, status)
        return self._survey[1]


def _needs_latest(request: client.Request, record: RunRecord) -> bool:
    """By now the run may be running, or have another program than a backup would go on with."""
    if record.phase is Phase.DELETED or _ends_upload(request, record):
        return False
    return _changes_spec(request) or isinstance(request, client.Resume | Delete)


def _changes_spec(request: client.Request) -> bool:
    if isinstance(request, client.Inspect | client.Cancel):
        return request.to_change
    if isinstance(request, client.Steer):
        return True
    return isinstance(request, client.Resume) and request.spec is not None


def _stops(request: client.Request) -> bool:
    return isinstance(request, client.Pause | client.Cancel) and not _changes_spec(request)


def _must_know(request: client.Request, record: RunRecord) -> frozenset[str]:
    return orders.voters(record) if _changes_spec(request) or _stops(request) else frozenset()


def _ends_upload(request: client.Request, record: RunRecord) -> bool:
    return isinstance(request, client.Resume) and (request.first or record.phase is Phase.UPLOADING)


def _unconfirmed(absent: list[str]) -> NotNow:
    why = f"it has taken effect, but may not last, {_lacking(absent)}"
    return NotNow(why, leads=True)


def _lacking(absent: list[str]) -> str:
    remedy = "start them, or `lockstep drain --give-up` those that are gone for good"
    return f"since too few machines can confirm an order without {few(absent)}: {remedy}"
