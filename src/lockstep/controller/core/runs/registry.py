"""Every run that the leader knows: which are open, which need attention, and their crews."""

import functools
import itertools
from collections.abc import Callable, Mapping, Sequence

from lockstep.controller.core.consensus.fenced_key import LeaderContext
from lockstep.controller.core.membership.known_nodes import KnownNodes
from lockstep.controller.core.membership.nodes import Membership
from lockstep.controller.core.membership.round_trips import RoundTrips
from lockstep.controller.core.repair import shortage
from lockstep.controller.core.runs import crews, slow_disks
from lockstep.controller.core.runs.coordinator import Coordinator
from lockstep.controller.core.runs.engines import STRANDED, Engines
from lockstep.controller.core.runs.slow_links import SLOW_LINK
from lockstep.controller.core.sharing import caps, queue, rota
from lockstep.protocol.deletions import Serial
from lockstep.protocol.orders import RunOrders
from lockstep.protocol.record import SNAPSHOTS_IN_MEMORY, Phase, RunRecord
from lockstep.words import few

_STOPPED_EVERY_S = 1.0


class RunRegistry:
    def __init__(
        self, context: LeaderContext, membership: Membership, census: KnownNodes, now: float
    ) -> None:
        self.runs: dict[str, Coordinator] = {}
        self.open: dict[str, Coordinator] = {}  # The runs that are queued or active.
        self.deleted: dict[str, Coordinator] = {}  # Those whose record is still in the ledger.
        self.on_phase: Callable[[float], None] = lambda now: None
        self.queue = queue.Queue()
        self.round_trips = RoundTrips(membership, context.term.epoch)
        self.caps: Callable[[], Mapping[str, int]] = dict  # On users' cores.
        self.ranks: dict[str, int] = {}  # By active run: its place in the order of turns.
        self._context = context
        self._membership = membership
        self._census = census
        self._orders: Mapping[Serial, RunOrders] = {}
        self._touched: dict[str, Coordinator] = {}
        self._allocated: tuple[int, bool] | None = None
        self._stopped_at = self._allocate_at = self._disks_at = now
        # A term's holder is random, so not even a restored ledger gives a serial out twice.
        self._series = f"{context.term.holder}-{round(now * 1000):x}"
        self._numbers = itertools.count()
        self._recalling = 0  # Records that nodes have sent, and that are not in the ledger yet.

    def add(self, record: RunRecord, stored: bytes | None, now: float) -> Coordinator:
        run = self.runs[record.id] = Coordinator(
            self._context, self._membership, record, stored, now
        )
        run.on_commit = functools.partial(self._on_commit, run)
        run.open_records = lambda: (each.record for each in self.open.values())
        run.orders = self._orders.get(record.serial, run.orders)
        if stored:
            self._file(run)
        return run

    def follow(self, orders: Mapping[Serial, RunOrders]) -> None:
        """Gives each run its entry in the register of orders."""
        if orders is not self._orders:
            self._orders = orders
            for run in self.runs.values():
                if (entry := orders.get(run.record.serial, run.orders)) != run.orders:
                    run.orders = entry
                    self.touch(run)

    def submission_time(self, now: float) -> float:
        """It orders the queue, so it never goes back with this leader's clock."""
        earlier = (run.record.submitted_at + 1e-3 for run in self.open.values())
        return max([now + self._context.unix_offset_s, *earlier])

    def next_serial(self) -> Serial:
        return self._series, next(self._numbers)

    def erase(self, run: Coordinator) -> None:
        def landed(now: float) -> None:
            run.settle(now)  # Answers the requests that came meanwhile.
            # A cycle would wait for a rare full collection.
            run.on_commit, run.planner.granted = lambda old, now: None, lambda node: None
            del self.runs[run.record.id], self.deleted[run.record.id]

        run.erase(landed)

    def recall(self, node: str, theirs: RunRecord, now: float) -> None:
        def done(refusal: str, now: float) -> None:
            self._recalling -= 1

        run = self.runs.get(theirs.id) or self.add(theirs, None, now)
        run.on_recalled(node, theirs)
        self._recalling += 1
        run.edit(lambda record: record, done)
        self.touch(run)

    def may_be_behind(self, now: float) -> bool:
        """Any ledger may be a lost or an old one, until the nodes have said what they know."""
        membership, runs = self._membership, self.runs
        if self._recalling:
            return True
        return membership.is_gathering(now) and (
            membership.awaits_hello(now)
            or any(
                run not in runs or not runs[run].exists or theirs > runs[run].record.mark
                for node in membership.nodes.values()
                for run, theirs in node.hello.marks.items()
            )
        )

    def is_moving_off(self, node: str) -> bool:
        """Whether to stop a leaving node now would cost a recovery that it soon will not."""
        self._membership.settle()
        records = (run.record for run in self.open.values() if run.record.phase is Phase.RUNNING)
        return node in self._membership.leaving and any(
            node in each.plan.holders or node in each.writes_to
            for each in records
            if not each.quiescent  # At rest for a stop of the cluster.
        )

    def touch(self, run: Coordinator) -> None:
        self._touched[run.record.id] = run

    def tick(self, now: float) -> None:
        self.round_trips.tick(now)
        if now >= self._disks_at:
            self._disks_at = max(now, self._disks_at + slow_disks.LOOK_EVERY_S)
            records = (run.record for run in self.open.values())
            slow_disks.look([r for r in records if r.phase is Phase.RUNNING], self._membership)
        everything = now >= self._stopped_at
        if everything:
            self._stopped_at = now + _STOPPED_EVERY_S
        for run in (self.runs if everything else self.open | self.deleted).values():
            run.tick(now)
            self.touch(run)

    def settle(self, now: float) -> None:
        state = (self._membership.changes, self._membership.warming_up(now))
        if state != self._allocated or (self.open and now >= self._allocate_at):
            self._allocated, self._allocate_at = state, now + queue.ALLOCATE_EVERY_S
            self._allocate(now)
        while self._touched:
            self._touched.popitem()[1].settle(now)

    def validate(self) -> None:
        phases = {name: run.record.phase for name, run in self.runs.items() if run.exists}
        assert self.deleted.keys() == {n for n, each in phases.items() if each is Phase.DELETED}
        assert self.open.keys() == {n for n, each in phases.items() if _is_open(each)}
        for run in self.runs.values():
            run.validate()

    def _on_commit(self, run: Coordinator, old: RunRecord, now: float) -> None:
        record = run.record
        if record.phase is not old.phase or record.id not in self.open:
            self._file(run)
        if record.needs_bytes != old.needs_bytes or record.engine != old.engine:
            self._allocated = None
        self.touch(run)
        if record.phase is not old.phase:
            self.on_phase(now)

    def _file(self, run: Coordinator) -> None:
        record = run.record
        if record.phase is Phase.DELETED:
            self.deleted[record.id] = run
        is_open = _is_open(record.phase)
        if is_open != (record.id in self.open):
            self._allocated = None
        if is_open:
            self.open[record.id] = run
            self._membership.expect(len(record.plan.members))
        else:
            self.open.pop(record.id, None)
            run.assign(())

    def _allocate(self, now: float) -> None:
        membership, runs = self._membership, self.open
        workers = {
            name: run.record.plan.workers for name, run in runs.items() if run.record.phase.active
        }
        self.ranks = rota.ranks(workers, now + self._context.unix_offset_s)
        seated = {run_id: run.crew for run_id, run in runs.items() if run.record.phase.active}
        if membership.warming_up(now) and any(
            n not in membership.nodes for c in seated.values() for n in c
        ):
            return  # The runs keep their nodes until those have had time to say hello.
        memory = {run_id: _memory_bytes(run) for run_id, run in runs.items()}
        self._require(memory)
        membership.settle()
        engines = Engines(membership)
        barred = {
            run_id: engines.foreign(run.record).union(membership.barred(run_id, memory[run_id]))
            for run_id, run in runs.items()
        }
        too_large = self._too_large_for_now()
        entrants = [
            queue.Candidate(
                run.record,
                run.accounts,
                run.crew,
                run.planner.costs.measured_bytes,
                run.awaits_machines or bool(shortage.lost_program(run.record, membership)),
                barred[run_id],
                run.size,
            )
            for run_id, run in runs.items()
            if run_id not in too_large
        ]
        self.queue.round_trip_s = self.round_trips.usual_s
        chosen = self.queue.allocate(entrants, membership.workers(), now, self.caps())
        # A task that is shipped over a slow link holds its run up too.
        guests = {name for name, case in membership.aside.items() if case.why != SLOW_LINK.why}
        seats: dict[str, Sequence[str]] = {}
        for run_id, crew in chosen.items():
            aside = guests - barred[run_id] - membership.draining
            record, most = runs[run_id].record, self.queue.nodes_max.get(run_id, 0)
            seats[run_id] = crews.with_guests(record, crew, most, aside, membership, now)
        for user, allowed in self.queue.allowed.items() if guests else ():
            own = {each: crew for each, crew in seats.items() if runs[each].record.user == user}
            names = {name for crew in own.values() for name in crew}
            order = crews.spared_first([runs[each].record for each in own], names, membership, now)
            seats |= caps.trimmed(allowed, own, order, membership.up)
        for run_id, run in runs.items():
            rationed = too_large.get(run_id) or self.queue.rationed.get(run_id, "")
            run.assign(seats.get(run_id, ()), STRANDED if engines.strand(run.record) else rationed)
            run.outgrown = "" if membership.is_gathering(now) else engines.outgrown(run.record)
            self.touch(run)

    def _require(self, memory: Mapping[str, int]) -> None:
        """Keeps sick nodes in service for the runs that need them, if they would then suffice."""
        membership, needs = self._membership, [(0, 0)]
        there = [node for name, node in membership.up.items() if name not in membership.draining]
        room = sum(node.hello.memory_bytes for node in there if node.cores)
        for run_id, run in self.open.items():
            nodes_min, nbytes = run.record.spec.nodes_min, memory[run_id]
            if run.record.phase.active:
                needs.append((0, nbytes))
            elif nodes_min <= len(there) and nbytes <= room:
                needs.append((nodes_min, nbytes))
        active = (run.record for run in self.open.values() if run.record.phase.active)
        working = frozenset[str]().union(*(record.plan.crew for record in active))
        membership.require(max(e[0] for e in needs), max(e[1] for e in needs), working)

    def _too_large_for_now(self) -> dict[str, str]:
        """Why each queued run waits that does not fit on the nodes here, while others may come."""
        membership, reasons = self._membership, {}
        queued = [run.record for run in self.open.values() if run.record.phase is Phase.QUEUED]
        here = {name: membership.up[name] for name in membership.stores()} if queued else {}
        known = self._census.nodes().keys() if queued else set[str]()
        for record in queued:
            # After the loss of the ledger, only the record remembers some of the nodes.
            away = sorted((known | record.plan.member.keys()) - here.keys() - membership.given_up)
            could_grow = away and not 0 < record.spec.nodes_max <= len(here)
            if could_grow and (lack := queue.refusal(record, list(here.values()))):
                reasons[record.id] = f"waiting for {few(away)} to be in service: {lack}"
        return reasons


def _memory_bytes(run: Coordinator) -> int:
    measured = run.planner.costs.measured_bytes or 0
    return max(run.record.spec.snapshot_bytes, measured) * SNAPSHOTS_IN_MEMORY


def _is_open(phase: Phase) -> bool:
    return phase.active or phase is Phase.QUEUED
