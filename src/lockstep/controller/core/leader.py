"""One term in office: greets nodes, routes what they say, and answers reports with grants."""

from collections.abc import Mapping

from lockstep.controller.core.api.requests import ClientApi, User
from lockstep.controller.core.api.tombstones import DELETIONS_KEY, Tombstones
from lockstep.controller.core.consensus.fenced_key import LeaderContext
from lockstep.controller.core.effects import Close, LinkId
from lockstep.controller.core.membership.admin import SETTINGS_KEY, Settings
from lockstep.controller.core.membership.known_nodes import CENSUS_KEY, KnownNodes
from lockstep.controller.core.membership.nodes import Membership, NodeState
from lockstep.controller.core.runs.registry import RunRegistry
from lockstep.controller.core.runs.stored import RUNS_PREFIX, read_record
from lockstep.protocol import control


class Leader:
    def __init__(
        self,
        name: str,
        version: str,
        office: LeaderContext,
        users: Mapping[LinkId, User],
        present_at: Mapping[str, float],
        ledger: Mapping[str, bytes],
        now: float,
    ) -> None:
        self.office = office
        self.roster = Membership(office, version, present_at, now)
        self._settings = Settings(office, self.roster, ledger.get(SETTINGS_KEY))
        self._census = KnownNodes(office, self.roster, ledger.get(CENSUS_KEY))
        self.docket = RunRegistry(office, self.roster, self._census, now)
        self._tombstones = Tombstones(office, self.roster, self.docket, ledger.get(DELETIONS_KEY))
        parts = (self.roster, self.docket, self._settings, self._census, self._tombstones)
        self.desk = ClientApi(name, office, *parts, users)
        self.docket.on_phase = self.desk.on_phase
        for key, value in sorted(ledger.items()):
            if key.startswith(RUNS_PREFIX):
                self.docket.add(read_record(ledger, key.removeprefix(RUNS_PREFIX)), value, now)

    def on_node(self, link: LinkId, message: control.FromNode, may_grant: bool, now: float) -> None:
        if isinstance(message, control.Hello):
            self._on_hello(link, message, now)
        if (node := self.roster.on_link(link)) is None:
            return
        if self.roster.refusal(node.member.name):
            self.roster.heard(node, now)
            return
        match message:
            case control.Report() if message.nonce > node.report.nonce:
                self.roster.reported(node, message, now)
                self._on_report(node, message, may_grant, now)
            case (
                control.Progress()
                | control.Inventory()
                | control.Fatal()
                | control.Broken()
                | control.Duplicated()
            ):
                if run := self.docket.runs.get(message.run):
                    run.on_node(node.member.name, message, now)
                    self.docket.touch(run)
            case control.Recalled(record=record) if not self._tombstones.covers(record):
                self._census.recall(record.plan.members)
                self.docket.recall(node.member.name, record, now)
            case control.Reached(peer=peer):
                self.roster.reached(node, peer)

    def on_closed(self, link: LinkId) -> None:
        self.desk.on_closed(link)
        self.roster.closed(link)

    def tick(self, now: float) -> None:
        self.roster.tick(now)
        self._settings.tick(now)
        self._census.tick(now)
        self._tombstones.tick(now)
        self.docket.tick(now)
        self.desk.tick(now)

    def settle(self, now: float) -> None:
        self._settings.settle(now)
        self.roster.settle()
        self._tombstones.settle()
        self.docket.settle(now)

    def validate(self) -> None:
        self.roster.validate()
        self.docket.validate()

    def _on_hello(self, link: LinkId, hello: control.Hello, now: float) -> None:
        name, epoch = hello.member.name, self.office.term.epoch
        if not self.roster.join(link, hello, now):
            self.office.out.append(Close(link))
            return
        self._settings.greet(hello)
        if self.roster.refusal(name):
            return
        self._tombstones.greet(hello)
        for run_id, theirs in hello.marks.items():
            if run_id not in self.docket.runs or theirs > self.docket.runs[run_id].record.mark:
                self.roster.tell(name, control.Recall(epoch, run_id))
        for run in self.docket.runs.values():
            run.greet(name, hello.marks.get(run.record.id))

    def _on_report(
        self, node: NodeState, report: control.Report, may_grant: bool, now: float
    ) -> None:
        name = node.member.name
        for run in filter(None, map(self.docket.runs.get, report.disk.unrecorded)):
            run.remind(name)
        meters = {meter.run: meter for meter in report.meters if meter.run in self.docket.open}
        for run_id, meter in meters.items():
            self.docket.open[run_id].on_meter(name, meter, now)
        if not may_grant:
            return
        runs = [self.docket.open[run_id] for run_id in meters]
        tenants = [r for r in runs if r.record.phase.active and name in r.record.plan.workers]
        shares = []
        counts = self.docket.queue.divide(node.cores, [r.record.id for r in tenants], report.nonce)
        for run, cores in zip(tenants, counts, strict=True) if name in self.roster.up else ():
            split = run.accounts.steer(name, cores, run.record.spec, meters[run.record.id], now)
            shares.append(
                control.Share(run.record.id, (split.simulation, cores - split.simulation))
            )
        shares.sort(key=lambda share: self.docket.ranks.get(share.run, 0))  # The order of turns.
        self.roster.tell(name, control.Grant(self.office.term.epoch, report.nonce, shares))
