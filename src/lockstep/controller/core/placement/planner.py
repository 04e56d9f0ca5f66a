"""Writes a run's plan: who works, who owns which partition from which step, and who keeps what."""

import itertools
import operator
from collections.abc import Callable, Collection, Iterable, Sequence
from typing import Any

from msgspec import structs

from lockstep.controller.core.membership.nodes import Membership
from lockstep.controller.core.membership.speeds import too_slow
from lockstep.controller.core.placement import balance, gangs, home_pairs, memory
from lockstep.controller.core.placement.costs import Costs
from lockstep.controller.core.placement.geometry import Geometry
from lockstep.controller.core.placement.replicas import (
    choose_arbiter,
    choose_keepers,
    choose_partners,
)
from lockstep.controller.core.placement.returns import Returns
from lockstep.controller.core.placement.room import Room
from lockstep.protocol.control import Work
from lockstep.protocol.graph import START, Side
from lockstep.protocol.layout import Layout, pack_indices
from lockstep.protocol.racks import Racks
from lockstep.protocol.record import SNAPSHOTS_IN_MEMORY, Kind, Phase, Restore, RunRecord

_STEPS_BEFORE_MOVES = 2
_PLACED_AHEAD = 2
"""Of the last saved step. The next one is under way by then, so no node waits for its layout."""
_LONG_STEP_S = 2.0  # Such a step hides the saving of the one before it.
_SHORT_STEP_S = 0.1  # Such steps need the whole lag limit to hide their commits.
_RESTLESS_STEPS = 16
_GANG_REST_STEPS = 8  # Between two moves on the same nodes.
_TABLES_MAX = 8  # Layouts and restores in one record. Each has two bytes for each partition.


class Planner:
    def __init__(self, membership: Membership, partitions: int) -> None:
        self.costs = Costs(partitions)
        self.granted: Callable[[str], int | None] = lambda node: None  # The run's cores there.
        self.returns = Returns(membership)
        self.room = Room(membership)
        self.load_s = 0.0  # What the quickest node took to load the program, if this leader saw it.
        self._membership = membership
        self._balancer: balance.Balancer | None = None
        self._clocks: dict[str, float] = {}  # Also of nodes that have gone.
        self._benched: frozenset[str] = frozenset()
        self._fitted: frozenset[str] | None = None  # The nodes that the last layout was made for.
        self._changes_seen = -1
        self._lapses_seen = membership.lapses
        self._moved_at = -_RESTLESS_STEPS  # The first step of the last move.
        self._turn_s = 0.0  # A gang's last, with its waits.
        self._housed: object = None  # What the homes were last found right for.

    def learn(self, record: RunRecord, side: Side, works: Sequence[Work]) -> None:
        for work in works:
            node = record.plan.placement(work.step).owner(work.partitions[0])
            self.costs.learn(side, node, work)
        if side is Side.SIMULATION:
            self.returns.would_replay = not all(work.has_state for work in works)
            self._turn_s = max(work.turn_s for work in works)

    def amend(self, record: RunRecord, also: Collection[str] = (), **changes: Any) -> RunRecord:
        """Changes the plan, and lists every node that the record then names, and `also` these."""
        plan = structs.replace(record.plan, **changes)
        if record.spec.is_gang:
            plan = structs.replace(
                plan, owed=tuple(sorted({*plan.owed, *plan.away, *plan.excused}))
            )
        if "layouts" in changes:  # The holders of partition 0 store results too.
            beside = (name for layout in plan.layouts for name in layout.holders(0))
            record = structs.replace(
                record, archives=(*dict.fromkeys((*record.archives, *beside)),)
            )
        up, known = self._membership.up, record.plan.member
        # A silent holder may return with an empty disk, and must still be asked what it has.
        silent = (restore.silent for restore in plan.restores)
        stores = (*record.archives, plan.arbiter, *plan.homes.nodes, *plan.homes.former)
        # Without a layout, any node that was once chosen may know of an attempt.
        chosen = plan.crew if plan.layouts else (*plan.crew, *plan.away)
        names = sorted(plan.voters.union(chosen, stores, plan.finishing, also, *silent))
        # A holder keeps its incarnation until a recovery: its return is no reason to trust it.
        running = record.phase is Phase.RUNNING
        fixed = record.plan.holders.union(record.writes_to) if running else ()
        members = tuple(
            known[name] if name in known and (name in fixed or name not in up) else up[name].member
            for name in names
            if name in known or name in up
        )
        if not changes and members == plan.members:
            return record
        return structs.replace(
            record, plan=structs.replace(plan, serial=record.revision + 1, members=members)
        )

    def with_keepers(
        self, record: RunRecord, preferred: Sequence[str] = (), refusing: Collection[str] = ()
    ) -> RunRecord:
        racks, holding = self._racks(record), (*record.keepers, *record.archives)
        if refusing and racks.machines(others := {*racks.stores}.difference(refusing)) > 1:
            racks = self._membership.racks_of(sorted(others))
        keepers = choose_keepers(holding, racks, preferred) or record.keepers
        archives = tuple(dict.fromkeys((*keepers, *record.archives)))
        replaced = record.plan.homes.pairs and set(keepers) != set(record.keepers)
        if not record.archives:
            record = self.amend(record, arbiter=choose_arbiter([keepers], (), racks))
        record = structs.replace(record, keepers=keepers, archives=archives)
        if replaced:
            return self.amend(record, homes=home_pairs.refill(record, record.plan.homes))
        return record

    def must_replace_keepers(self, record: RunRecord) -> bool:
        """Whether one is away or draining, or both are in one rack."""
        keepers, membership = record.keepers, self._membership
        fit = len(keepers) == 2 and self._racks(record).may_pair(*keepers)
        return not (fit and membership.unwilling.isdisjoint(keepers))

    def must_replace_holders(self, record: RunRecord) -> bool:
        """For a stopped run: whether another layout would better outlast the loss of a rack."""
        layout, racks = record.plan.layouts[-1], self._racks(record)
        pairs = (pair for each in record.plan.layouts for pair in each.partner_of.items())
        if not all(itertools.starmap(racks.may_pair, pairs)):
            return True
        arbiter = choose_arbiter(layout.partner_of.items(), [layout.arbiter], racks)
        return arbiter not in ("", layout.arbiter) or self._reserve(layout) != layout.reserve

    def with_homes(self, record: RunRecord) -> RunRecord:
        """Follows the membership and the latest layout."""
        if not home_pairs.are_needed(record):
            return record
        plan, state = record.plan, (self._membership.changes, self.room.refusing)
        if self._housed != (state, plan.layouts[-1], plan.homes.pairs):
            homes = home_pairs.arrange(record, self._membership.racks(), self.room)
            if homes is not plan.homes:
                return self.amend(record, homes=homes)
            self._housed = (state, plan.layouts[-1], homes.pairs)
        return record

    def afresh(
        self,
        record: RunRecord,
        crew: Sequence[str],
        ready: Sequence[str],
        restores: tuple[Restore, ...],
    ) -> RunRecord:
        """One layout for all of a new generation. Survivors keep what they were computing."""
        self.costs.on_recovery()
        record = home_pairs.with_losses(record, self._membership)
        balancer, (costs, rates) = self.balancer_of(record), self._measure(record, ready)
        reach = max((each.step for each in restores), default=-1)
        old = record.plan.placement(reach + 1) if record.plan.layouts else None
        before = _owners(old, record) if old else []
        partners = record.plan.layout(record.saved).partner_of if old else {}
        if record.spec.is_gang:
            owners = self._of_gang(record, before, [*rates])
        else:
            owners = (balancer.repair if old else balancer.cut)(before, costs, rates)
        owners = list(self._within_memory(record, owners, owners, costs, rates))
        # A node that got nothing has its share once the run is under way.
        self._fitted, self._changes_seen = frozenset(owners), -1
        layout = self._layout(record, START, owners, partners, rates)
        if self._fitted.isdisjoint(record.plan.owed):  # No further recovery would give them ranks.
            record = self._having_served(record, rates)
        record = self.with_keepers(record, layout.holders(0))
        placed = reach + _PLACED_AHEAD if self._places_late(record, ready) else None
        record = structs.replace(record, placed=placed)
        return self.with_homes(self._with_layout(record, layout, crew, restores))

    def rehouse(self, record: RunRecord, restores: tuple[Restore, ...]) -> RunRecord:
        """One layout for a stopped run. Nodes that can still store keep what they have."""
        stores, count = self._racks(record).stores, record.spec.partitions
        if not record.plan.layouts:
            keepers = choose_keepers(record.keepers, self._racks(record))
            owners = [keepers[each * len(keepers) // count] for each in range(count)]
            partners = dict(zip(keepers, reversed(keepers), strict=True))
            first = self._layout(record, START, owners, partners, ())
            return self._with_layout(record, first, (), restores)
        old = record.plan.layout(record.saved)
        spare = itertools.cycle(stores)
        heirs = {
            owner: next(name for name in (owner, partner, next(spare)) if name in stores)
            for owner, partner in old.partner_of.items()
        }
        owners = [heirs[each] for each in _owners(old, record)]
        layout = self._layout(record, START, owners, old.partner_of, ())
        return self._with_layout(record, layout, (), restores)

    def after_progress(self, old: RunRecord, record: RunRecord, ready: Sequence[str]) -> RunRecord:
        """Drops what is past, and places the steps that this record lets begin.

        `old` is the committed record, and `ready` the crew that has loaded the program.
        """
        if record.reach > old.reach:
            record = self._having_served(record, record.plan.placement(record.reach).nodes)
        plan, published = record.plan, record.published
        layouts = plan.layouts[plan.layouts.index(plan.layout(published)) :]
        restores = tuple(
            each
            for each in plan.restores
            if each.step > published
            or (each.step == published and (each.kind is Kind.CARRY or record.saved == published))
        )
        placed = max(old.last_placed, record.reach + _PLACED_AHEAD)
        late = self._places_late(record, ready)
        record = structs.replace(record, placed=placed if late else None)
        step = old.last_placed + 1
        has_room = len(layouts) + len(restores) < _TABLES_MAX
        if ready and has_room and record.may_start(step) and self._is_new(record, step):
            layouts += self._next_layout(record, step, old.last_credited + 1, ready)
        if layouts != plan.layouts or restores != plan.restores:
            record = self.amend(record, layouts=layouts, restores=restores)
        return self.end_filling(self.with_homes(record)) if ready else record

    def with_debts(self, record: RunRecord) -> RunRecord:
        """Owes ranks to a node that is due some and may have been cut off. A move is too slow."""
        since, self._lapses_seen = self._lapses_seen, self._membership.lapses
        if since == self._lapses_seen or not (record.spec.is_gang and self.returns.moves_slowly):
            return record
        plan, up = record.plan, self._membership.up
        crew, present = [n for n in plan.crew if n in up], plan.placement(record.reach + 1)
        lapsed = {name for name in crew if up[name].lapse > since}
        if lapsed or any(name in up and up[name].lapse > since for name in plan.away):
            self.returns.note_lapse()
        if not (lapsed := lapsed.difference(present.nodes, plan.owed)):
            return record
        _, rates = self._measure(record, crew)
        due = lapsed.intersection(self._of_gang(record, _owners(present, record), [*rates]))
        return self.amend(record, owed=tuple(sorted({*plan.owed, *due}))) if due else record

    def end_filling(self, record: RunRecord) -> RunRecord:
        homes = record.plan.homes
        if homes.filling is None or not home_pairs.are_filled(record, self._membership):
            return record
        return self.amend(record, homes=structs.replace(homes, filling=None))

    def _racks(self, record: RunRecord) -> Racks:
        """An active run waits for room, since its copies lie where they are computed."""
        return self._membership.racks() if record.phase.active else self.room.racks()

    def _having_served(self, record: RunRecord, nodes: Collection[str]) -> RunRecord:
        owed = tuple(
            name for name in record.plan.owed if name not in nodes or name in record.plan.away
        )
        return record if owed == record.plan.owed else self.amend(record, owed=owed)

    def _with_layout(
        self, record: RunRecord, layout: Layout, crew: Sequence[str], restores: tuple[Restore, ...]
    ) -> RunRecord:
        cleared = {"heirs": (), "vacated": (), "arbiter": ""}
        return self.amend(record, crew=tuple(crew), layouts=(layout,), restores=restores, **cleared)

    def _next_layout(
        self, record: RunRecord, step: int, held_from: int, ready: Sequence[str]
    ) -> tuple[Layout, ...]:
        last = record.plan.layouts[-1]
        if self._awaits_room(record, ready) or step <= last.first_step - last.early_steps:
            return ()
        before = _owners(last, record)
        owners: Sequence[str] = before
        balancer, (costs, rates) = self.balancer_of(record), self._measure(record, ready)
        if record.spec.is_gang:
            is_settled = step >= self._moved_at + _GANG_REST_STEPS
            is_urgent = gangs.matter(rates.keys() ^ (self._fitted or ()), rates, record.plan.owed)
            if is_settled or is_urgent or set(last.nodes).difference(rates):
                owners = self._of_gang(record, before, [*rates])
            if record.spec.ranks_max and owners != before and {*owners} == {*before}:
                owners = owners if self._repays_launch(record, step, before, owners) else before
        elif rates.keys() - (self._fitted or set(last.nodes)):
            owners = balancer.cut(before, costs, rates)
        elif set(last.nodes) - rates.keys():
            owners = balancer.repair(before, costs, rates)
        elif self._steers(record):
            owners = balancer.rebalance(before, costs, rates, self.costs)
        if owners != before:
            wanted, owners = owners, self._within_memory(record, owners, before, costs, rates)
            optional = owners is not wanted and set(last.nodes) == rates.keys()
            if optional and not balance.is_better(owners, before, costs, rates):
                owners = before
        self._fitted = frozenset(rates)
        if owners == before and self._changes_seen == self._membership.changes:
            return ()
        self._changes_seen = self._membership.changes
        if record.spec.is_gang and owners != before:
            # Ranks save a state and are probed in their last step, so they must know it beforehand.
            step += 1
            held_from = max(held_from, step)
        # No step of this layout has copies yet, so every node can go back to its mate for free.
        layout = self._layout(record, held_from, owners, {}, rates)
        roles = operator.attrgetter("partner_of", "arbiter", "reserve")
        if (owners == before and roles(layout) == roles(last)) or "" in layout.partners:
            return ()
        self._moved_at = step
        return (structs.replace(layout, early_steps=held_from - step),)

    def _of_gang(self, record: RunRecord, before: Sequence[str], crew: Sequence[str]) -> list[str]:
        policy, cores, speeds = record.spec.policy, {}, {}
        for name in crew:
            node, granted = self._membership.up[name], self.granted(name)
            count = node.cores if granted is None else max(granted, 1)
            cores[name] = min(count, policy.simulation_cores or count)
            speeds[name] = node.report.speed * self._clocks[name] if self._steers(record) else 1.0
        returned = {*record.plan.owed}.intersection(crew)
        if record.spec.ranks_max:
            clocks = {name: self._clocks[name] if self._steers(record) else 1.0 for name in crew}
            nodes = gangs.choose_nodes(record.spec, before, cores, speeds, clocks, returned)
            return gangs.spread(self._nbytes(record), before, nodes, self.balancer_of(record))
        if record.spec.independent:
            costs = self.costs.on_reference(self._clocks)
            return gangs.deal(costs, before, cores, speeds, returned)
        return gangs.place(record.spec.partitions, before, cores, speeds, returned)

    def _repays_launch(
        self, record: RunRecord, step: int, before: Sequence[str], owners: Sequence[str]
    ) -> bool:
        """On the same nodes. Only saving and analysis follow an elastic gang's partitions."""
        cores = {name: self._membership.up[name].cores for name in owners}
        gain_s = gangs.gain_s(self.costs.nbytes, self.costs.analysis_s, cores, before, owners)
        return gain_s * (record.last_step - step) > gangs.launch_s(self._turn_s)

    def _nbytes(self, record: RunRecord) -> Sequence[int]:
        """Of each piece. To learn them from the first step costs an uneven gang a launch."""
        weights = record.plan.topology.weights
        if self.costs.steps_seen or not any(weights):
            return self.costs.nbytes
        unit = record.spec.snapshot_bytes // sum(weights) or 1
        return [each * unit for each in weights]

    def _awaits_room(self, record: RunRecord, ready: Sequence[str]) -> bool:
        """Partitions leave a node only once enough of the crew has loaded to hold them."""
        loading = any(
            name in self._membership.up and name not in ready for name in record.plan.crew
        )
        leaving = set(record.plan.layouts[-1].nodes).difference(ready)
        return loading and bool(leaving) and not self.fits(record, ready)

    def fits(self, record: RunRecord, nodes: Iterable[str]) -> bool:
        """Whether their memory holds the run."""
        nbytes = max(self.costs.measured_bytes or 0, record.spec.snapshot_bytes)
        room = sum(self._membership.up[name].hello.memory_bytes for name in nodes)
        return nbytes * SNAPSHOTS_IN_MEMORY <= room

    def _within_memory(
        self,
        record: RunRecord,
        owners: Sequence[str],
        before: Sequence[str],
        costs: Sequence[float],
        rates: balance.Rates,
    ) -> Sequence[str]:
        nodes = ((name, self._membership.up[name]) for name in rates)
        rooms = {
            name: node.hello.memory_bytes / SNAPSHOTS_IN_MEMORY / max(len(node.report.meters), 1)
            for name, node in nodes
        }
        stated = [record.spec.snapshot_bytes // len(costs)] * len(costs)
        pieces = self.costs.nbytes if self.costs.steps_seen else stated
        nbytes = list(map(operator.add, pieces, self.costs.carried_bytes))
        return memory.within(owners, before, costs, nbytes, rooms)

    def _is_new(self, record: RunRecord, step: int) -> bool:
        """Whether a step begins from a piece that this attempt makes, and so can be handed over."""
        return not record.degraded and all(each.step < step - 1 for each in record.plan.restores)

    def _places_late(self, record: RunRecord, crew: Sequence[str]) -> bool:
        """A late layout knows more, but keeps the simulation from running far ahead of saving."""
        if not (record.spec.policy.moves and crew):
            return False
        cores = sorted((self._membership.up[name].cores for name in crew), reverse=True)
        working = cores if record.spec.policy.ships else cores[: record.spec.partitions]
        step_s = max(self.costs.cpu_s / sum(working), self._turn_s)
        restless = record.saved < self._moved_at + _RESTLESS_STEPS or not self._steers(record)
        return not step_s or step_s >= (_SHORT_STEP_S if restless else _LONG_STEP_S)

    def balancer_of(self, record: RunRecord) -> balance.Balancer:
        if self._balancer is None or self._balancer.geometry.topology != record.plan.topology:
            geometry = Geometry(record.plan.topology, record.spec.partitions)
            self._balancer = balance.Balancer(geometry)
        return self._balancer

    def _steers(self, record: RunRecord) -> bool:
        return record.spec.policy.moves and self.costs.steps_seen >= _STEPS_BEFORE_MOVES

    def _measure(self, record: RunRecord, crew: Sequence[str]) -> tuple[list[float], balance.Rates]:
        """The partitions' costs, and the rates of the nodes that are fit to own some."""
        nodes = {name: self._membership.up[name] for name in crew}
        self._clocks |= balance.denoised({name: node.report.clock for name, node in nodes.items()})
        speeds = {name: node.report.speed * self._clocks[name] for name, node in nodes.items()}
        if record.spec.policy.moves:
            self._benched = self._spared(record, too_slow(speeds, self._benched), crew)
        else:
            self._benched = frozenset()  # The run may have had another policy before.
        benched = self._benched.difference(record.plan.owed)
        cores = {name: node.cores for name, node in nodes.items() if name not in benched}
        cores = {
            n: its for n, its in cores.items() if not self.returns.keeps_out(record, n)
        } or cores
        if not self._steers(record):  # An idle CPU says too little of its speed under load.
            return [1.0] * record.spec.partitions, cores
        runs = max(1.0, sum(len(node.report.meters) for node in nodes.values()) / len(nodes))
        rates = {name: count * speeds[name] / runs for name, count in cores.items()}
        return self.costs.on_reference(self._clocks), rates

    def _spared(
        self, record: RunRecord, slow: frozenset[str], crew: Sequence[str]
    ) -> frozenset[str]:
        """The slow nodes, if the others are known to hold the run without them."""
        if self.costs.measured_bytes is None and not record.spec.snapshot_bytes:
            return slow - record.plan.owners if record.phase is Phase.RUNNING else frozenset()
        return slow if self.fits(record, set(crew) - slow) else frozenset()

    def _layout(
        self,
        record: RunRecord,
        step: int,
        owners: Sequence[str],
        partners: dict[str, str],
        workers: Iterable[str],
    ) -> Layout:
        index = {name: at for at, name in enumerate(dict.fromkeys(owners))}
        members = [self._membership.up[name].member for name in index]
        racks = self._racks(record)
        chosen = choose_partners(members, self._membership.stores(), partners, racks)
        # The loss of an arbiter costs a recovery, so a node that the run needs anyway is best.
        last = record.plan.layouts[-1] if record.plan.layouts else record.plan
        needed = (last.arbiter, *record.keepers, *record.plan.crew)
        arbiter = choose_arbiter(list(zip(index, chosen, strict=True)), needed, racks)
        indices = pack_indices(index[name] for name in owners)
        cores = sum(self._membership.up[name].cores for name in workers)
        layout = Layout(step, tuple(index), indices, chosen, arbiter=arbiter, cores=cores)
        return structs.replace(layout, reserve=self._reserve(layout))

    def _reserve(self, layout: Layout) -> str:
        """A node that is out of service and still up, if only that can be a third machine."""
        racks, holders = self._membership.racks(), layout.all_holders
        if layout.arbiter or racks.machines(holders) != 2:
            return ""
        return next((n for n in self._membership.up if racks.machines((*holders, n)) > 2), "")


def _owners(layout: Layout, record: RunRecord) -> list[str]:
    return [layout.owner(partition) for partition in range(record.spec.partitions)]
