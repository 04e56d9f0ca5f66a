"""One term in office: greets nodes, routes what they say, and answers reports with grants."""

from collections import Counter
from collections.abc import Mapping

from lockstep.controller.core.api.requests import ClientApi, User
from lockstep.controller.core.api.tombstones import DELETIONS_KEY, Tombstones
from lockstep.controller.core.consensus.fenced_key import LeaderContext
from lockstep.controller.core.effects import Close, LinkId
from lockstep.controller.core.membership.admin import SETTINGS_KEY, Registrar
from lockstep.controller.core.membership.health_key import HEALTH_KEY, HealthKey
from lockstep.controller.core.membership.known_nodes import CENSUS_KEY, KnownNodes
from lockstep.controller.core.membership.nodes import Membership, NodeState
from lockstep.controller.core.runs.registry import RunRegistry
from lockstep.controller.core.runs.slow_links import SlowLinks
from lockstep.controller.core.runs.stored import RUNS_PREFIX, read_record
from lockstep.controller.core.sharing.usage import Usage
from lockstep.protocol import control
from lockstep.protocol.orders import OrderRegister


class Leader:
    def __init__(
        self,
        name: str,
        version: str,
        context: LeaderContext,
        users: Mapping[LinkId, User],
        present_at: Mapping[str, float],
        ledger: Mapping[str, bytes],
        now: float,
    ) -> None:
        self.context = context
        self.membership = Membership(context, version, present_at, now)
        self._census = KnownNodes(context, self.membership, ledger.get(CENSUS_KEY))
        self.registrar = Registrar(context, self.membership, self._census, ledger.get(SETTINGS_KEY))
        self._health = HealthKey(context, self.membership.health, ledger.get(HEALTH_KEY))
        self.registry = RunRegistry(context, self.membership, self._census, now)
        self._slow_links = SlowLinks(self.membership, context.term.epoch)
        self._tombstones = Tombstones(
            context, self.membership, self.registry, ledger.get(DELETIONS_KEY)
        )
        parts = (self.membership, self.registry, self.registrar, self._census, self._tombstones)
        self._usage = usage = Usage(context, ledger, now)
        self.registrar.enter(OrderRegister(caps=usage.earlier_caps))
        self.registry.caps = lambda: self.registrar.caps
        self.desk = ClientApi(name, context, *parts, usage, users)
        self.registry.on_phase = self.desk.on_phase
        for key, value in sorted(ledger.items()):
            if key.startswith(RUNS_PREFIX):
                self.registry.add(read_record(ledger, key.removeprefix(RUNS_PREFIX)), value, now)

    def on_node(self, link: LinkId, message: control.FromNode, may_grant: bool, now: float) -> None:
        if isinstance(message, control.Hello):
            self._on_hello(link, message, now)
        if (node := self.membership.on_link(link)) is None:
            return
        if self.membership.refusal(node.member.name):
            self.membership.heard(node, now)
            return
        match message:
            case control.Report() if message.nonce > node.report.nonce:
                self.membership.reported(node, message, now)
                self._on_report(node, message, may_grant, now)
            case _ if isinstance(message, control.AboutRun):
                if run := self.registry.runs.get(message.run):
                    run.on_node(node.member.name, message, now)
                    self.registry.touch(run)
            case control.Recalled(record=record) if not self._tombstones.covers(record):
                self._census.recall(record.plan.members)
                self.registry.recall(node.member.name, record, now)
            case control.KeptOrders():
                self.registrar.on_kept(node.member.name, message)
            case control.Reached(peer=peer):
                self.membership.reached(node, peer)
                self.registry.round_trips.on_reached(node.member.name, message.round_trip_s)
            case control.LinkTimed():
                self._slow_links.on_timed(message)

    def on_closed(self, link: LinkId) -> None:
        self.desk.on_closed(link)
        self.membership.closed(link)

    def tick(self, now: float) -> None:
        self.membership.tick(now)
        self.registrar.tick(now)
        self._census.tick(now)
        self._health.tick(now)
        self._tombstones.tick(now)
        self._usage.tick(now, len(self.registry.open))
        self._slow_links.tick(self.registry.open, now)
        self.registry.tick(now)
        self.desk.tick(now)

    def settle(self, now: float) -> None:
        self.membership.settle()
        self._tombstones.settle()
        self.registry.follow(self.registrar.runs)
        self.registry.settle(now)
        self.registrar.settle(self._tombstones.known, now)

    def validate(self) -> None:
        self.membership.validate()
        self.registry.validate()

    def _on_hello(self, link: LinkId, hello: control.Hello, now: float) -> None:
        name, epoch = hello.member.name, self.context.term.epoch
        if not self.membership.join(link, hello, now):
            self.context.out.append(Close(link))
            return
        self.registrar.greet(hello)
        if self.membership.refusal(name):
            return
        self._tombstones.greet(hello)
        for run_id, theirs in hello.marks.items():
            if run_id not in self.registry.runs or theirs > self.registry.runs[run_id].record.mark:
                self.membership.tell(name, control.Recall(epoch, run_id))
        for run in self.registry.runs.values():
            run.greet(name, hello.marks.get(run.record.id))

    def _on_report(
        self, node: NodeState, report: control.Report, may_grant: bool, now: float
    ) -> None:
        name = node.member.name
        for run in filter(None, map(self.registry.runs.get, report.disk.unrecorded)):
            run.remind(name)
        meters = {meter.run: meter for meter in report.meters if meter.run in self.registry.open}
        for run_id, meter in meters.items():
            self.registry.open[run_id].on_meter(name, meter, now)
            self._slow_links.on_meter(name, meter, self.registry.open[run_id].record, now)
        if not may_grant:
            return
        runs = [self.registry.open[run_id] for run_id in meters]
        tenants = [r for r in runs if r.record.phase.active and name in r.record.plan.workers]
        shares, by_user = [], Counter[str]()
        counts = self.registry.queue.divide(
            node.cores, [r.record.id for r in tenants], report.nonce
        )
        for run, cores in zip(tenants, counts, strict=True) if name in self.membership.up else ():
            split = run.accounts.steer(name, cores, run.record.spec, meters[run.record.id], now)
            by_user[run.record.user] += cores
            sides = (split.simulation, cores - split.simulation)
            shares.append(control.Share(run.record.id, sides, run.planner.returns.is_urgent))
        self._usage.granted(name, by_user, now)
        shares.sort(key=lambda share: self.registry.ranks.get(share.run, 0))  # The order of turns.
        may_leave = report.is_leaving and not self.registry.is_moving_off(name)
        grant = control.Grant(self.context.term.epoch, report.nonce, shares, may_leave)
        self.membership.tell(name, grant)
