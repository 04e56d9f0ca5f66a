"""Shares the cluster among runs: which of them run, on how many nodes, and with what claim."""

import heapq
import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence, Set
from dataclasses import dataclass, replace

from lockstep import words
from lockstep.controller.core.membership.nodes import NodeState
from lockstep.controller.core.metrics.totals import Accounts
from lockstep.controller.core.sharing import caps, fair_share, gang_size, memory, packing
from lockstep.controller.core.sharing.fair_share import Demand
from lockstep.protocol.gang import with_spares
from lockstep.protocol.record import SNAPSHOTS_IN_MEMORY, Phase, RunRecord

ALLOCATE_EVERY_S = 0.5
SNAPSHOTS_ON_DISK_MIN = 2 * 3

_RUNS_PER_NODE_MIN, _CORES_PER_RUN_MIN = 4, 2
_LATER_RUNS_SHARE = 0.5
"""Of the memory and the seats. The rest stays free for users who have nothing running."""

_READY_WEIGHT = 0.5
"""Tasks come in bursts, and a core for each one that waits would idle in between."""

_OVERBOOKING = 1.5
_GROW_ABOVE, _SHRINK_BELOW = 0.25, 0.1  # Of a node.

_RANKS_A_CORE_MAX = 4  # However slow the network, since each has a process.
_MEMORY_SLACK = 1.5

_HEALED_S = 30.0
"""For so long after a node heals, it keeps its seats and its runs give up no other node."""

_PATIENCE_S = 30.0  # For so long, a run that is blocked keeps its cores.
_SHUNNED_S = 600.0  # For so long after a node was slow, no run leaves another node for its cores.


def refusal(record: RunRecord, nodes: Sequence[NodeState]) -> str:
    """Why a run can never fit on these nodes, if so."""
    size = record.spec.snapshot_bytes
    rooms = sorted((node.hello.memory_bytes for node in nodes if node.cores), reverse=True)
    volumes = {node.report.disk.volume or node.member.name: node.report.disk for node in nodes}
    disk = sum(each.free_bytes for each in volumes.values())
    most, every = record.spec.nodes_max or len(rooms), f"the {len(nodes)} nodes have"
    whose = f"nodes_max = {most} leaves it" if most < len(rooms) else every
    limits = [("memory", SNAPSHOTS_IN_MEMORY, sum(rooms[:most]), whose)]
    # Once it has run, its own copies take up some of the disk, even if no step was saved.
    if record.reach < record.first_result and not record.programs:
        limits.append(("free disk", SNAPSHOTS_ON_DISK_MIN, disk, every))
    for what, count, there_is, whose in limits:
        if size * count > there_is:
            return (
                f"snapshots of {size / 1e9:.2f} GB need {size * count / 1e9:.2f} GB of {what} "
                f"({count} at a time), and {whose} {there_is / 1e9:.2f} GB"
            )
    return ""


@dataclass(frozen=True)
class Candidate:
    """A run that is queued or active."""

    record: RunRecord
    accounts: Accounts
    crew: Sequence[str]
    step_bytes: int | None = 0  # Of its snapshot and carried state, once this leader has seen one.
    is_blocked: bool = False  # It waits for silent machines, or for a program that is lost.
    barred: Set[str] = frozenset()  # The nodes that must get none of its tasks.
    size: gang_size.GangSize | None = None


class Queue:
    """All that it knows is measured again within seconds, so none of it is in the ledger."""

    def __init__(self) -> None:
        self.rationed: dict[str, str] = {}  # Why a run waits, or has less than it could use.
        self.nodes_max: dict[str, int] = {}  # By run, or 0. Not even a node that heals adds to it.
        self.round_trip_s = 0.0  # Between nodes.
        self._sizes: dict[str, int] = {}
        self._appetites: dict[str, Demand] = {}
        self.allowed: dict[str, caps.Allowance] = {}  # By user, for those who have a cap.
        self._claims: dict[str, float] = {}  # Cores on each node of its crew.
        self._seats: dict[str, dict[str, float]] = {}  # By run and node: until when it is kept.
        self._had: dict[str, dict[str, float]] = {}  # The same: when it was last in the crew.
        self._shunned: dict[str, float] = {}  # By node: until when.
        self._waiting_since: dict[str, float] = {}
        self._dormant: set[str] = set()  # They keep their nodes, where others have their cores.

    def divide(self, cores: int, runs: Sequence[str], turn: int) -> list[int]:
        """A node's cores, among the runs that work on it."""
        claims = {run: self._claims.get(run, 1.0) for run in runs if run not in self._dormant}
        counts = dict(
            zip(claims, fair_share.apportion(cores, [*claims.values()], turn), strict=True)
        )
        return [counts.get(run, 0) for run in runs]

    def allocate(
        self,
        entrants: Sequence[Candidate],
        nodes: Mapping[str, NodeState],
        now: float,
        user_caps: Mapping[str, int] = {},
    ) -> dict[str, list[str]]:
        """The crew of each run that should be running."""
        if not nodes:
            self.rationed, self.allowed = {}, {}
            return {}
        room = _Room(nodes)
        back = self._welcome_back(entrants, nodes, now)
        entrants = self._within_caps(entrants, back, nodes, user_caps)
        self._find_dormant(entrants, now)
        self._appetites = {each.record.id: self._measure(each, room, now) for each in entrants}
        self._size_gangs(entrants, room)
        held = {
            e.record.id: [n for n in e.crew if n in nodes and n not in e.barred] for e in entrants
        }
        healed: dict[str, set[str]] = {}
        for each in entrants:
            run, most = each.record.id, each.record.spec.nodes_max or None
            healed[run] = set([name for name in back[run] if name not in each.barred][:most])
            held[run].extend(sorted(healed[run].difference(held[run])))
        self._shunned = {name: until for name, until in self._shunned.items() if now < until}
        self._shunned |= dict.fromkeys(packing.slow_nodes(nodes), now + _SHUNNED_S)
        records = sorted((each.record for each in entrants), key=lambda r: (r.submitted_at, r.id))
        records, misfits = [each for each in records if room.may_hold(each)], set[str]()
        while True:
            parties = self._parties(entrants, room, held, healed, misfits)
            if self._limit_gangs(entrants, room, {run: p.size for run, p in parties.items()}):
                continue
            admitted = [record for record in records if record.id in parties]
            parties, crews = memory.seat(admitted, parties, nodes, self._shunned.keys())
            if not (misfit := memory.misfit(admitted, crews, nodes)):
                break
            misfits.add(misfit)
        self._sizes = {run: party.size for run, party in parties.items()}
        self._claims = {run: p.claim or self._claims.get(run, 1.0) for run, p in parties.items()}
        return crews

    def _size_gangs(self, entrants: Sequence[Candidate], room: "_Room") -> None:
        """Holds each to the size that would be best if it had the cluster to itself."""
        self.nodes_max = {each.record.id: each.record.spec.nodes_max for each in entrants}
        for each in entrants:
            if each.size:
                each.size.face(each.record, self.round_trip_s, room.node_cores)
        self._limit_gangs(entrants, room, {e.record.id: room.ceiling(e.record) for e in entrants})

    def _limit_gangs(
        self, entrants: Sequence[Candidate], room: "_Room", offers: Mapping[str, int]
    ) -> bool:
        """Returns whether one declines a part of its offer. Two nodes can be worse than 1 or 20."""
        before = dict(room.limits)
        for each in entrants:
            record, run = each.record, each.record.id
            if each.size and run in offers and gang_size.is_sized(record.spec):
                most = min(offers[run], room.ceiling(record))
                if most == room.limits.get(run):  # It has what it chose.
                    continue
                held = self._sizes.get(run, len(each.crew))
                size = each.size.choose(record, min(room.least(each), most), most, held)
                if size < most:
                    room.limits[run] = size
                is_tight = each.size.is_harmed_by(size + 1, size)
                self.nodes_max[run] = size if is_tight else 0
        return room.limits != before

    def _within_caps(
        self,
        entrants: Sequence[Candidate],
        healed: Mapping[str, Sequence[str]],
        nodes: Mapping[str, NodeState],
        cap: Mapping[str, int],
    ) -> Sequence[Candidate]:
        own, crews = defaultdict[str, list[caps.Tenant]](list), [each.crew for each in entrants]
        capped = (each for each in entrants if each.record.user in cap)
        for each in sorted(capped, key=lambda each: (each.record.submitted_at, each.record.id)):
            own[each.record.user].append(_tenant(each, healed[each.record.id]))
        self.allowed = {user: caps.allowance(cap[user], own[user], crews, nodes) for user in own}
        others = {user: nodes.keys() - each.nodes for user, each in self.allowed.items()}
        return [
            replace(e, barred=e.barred | others[e.record.user]) if e.record.user in others else e
            for e in entrants
        ]

    def _hold_to_caps(self, wants: dict[str, float], users: Mapping[str, str]) -> set[str]:
        """Lowers the wants of those runs, and returns the ones that it has."""
        capped = set[str]()
        for user, allowed in self.allowed.items():
            own = {run: wants[run] for run in users if users[run] == user}
            most = fair_share.level([*own.values()], allowed.cores)
            capped |= {run for run, want in own.items() if want > most}
            wants |= {run: min(want, most) for run, want in own.items()}
        return capped

    def _parties(
        self,
        entrants: Sequence[Candidate],
        room: "_Room",
        held: Mapping[str, list[str]],
        healed: Mapping[str, set[str]],
        misfits: Set[str],
    ) -> dict[str, packing.PackingRequest]:
        """What each run that is admitted should get. No nodes have memory for the `misfits`."""
        self.rationed = {}
        wants = {each.record.id: self._want(each, room) for each in entrants}
        # Only some runs can have the largest nodes, so a sum of wants counts average ones.
        records = [each.record for each in entrants]
        usual = {r.id: min(wants[r.id], room.ceiling(r) * room.node_cores) for r in records}
        admitted = self._admit(records, usual, room, misfits)
        users = {record.id: record.user for record in admitted}
        capped = self._hold_to_caps(wants, users)
        fair = fair_share.fair_shares({run: wants[run] for run in users}, users, room.cores)
        for run, share in fair.items():
            if run in capped and share >= wants[run]:
                cap = words.count(self.allowed[users[run]].cap, "core")
                self.rationed[run] = f"held to {users[run]}'s cap of {cap}"
            elif share < usual[run] and len(fair) > 1:
                self.rationed[run] = (
                    f"held to its fair share of {words.count(max(round(share), 1), 'core')}"
                )
        barred = {each.record.id: each.barred for each in entrants}
        sizes = {r.id: _size(r, fair[r.id], len(held[r.id]), room) for r in admitted}
        sparing = {e.record.id for e in entrants if _spares_a_node(e, sizes, room)}
        _round_down(sizes, admitted, sparing, fair, held, room)
        for each in (each for each in entrants if each.record.id in sizes):
            # However little it stated, it gives up no node whose memory it needs.
            run, nbytes = each.record.id, each.step_bytes
            needed = room.nodes_for((nbytes or 0) * SNAPSHOTS_IN_MEMORY)
            if nbytes is None and each.record.saved >= 0:  # Only the last leader knew.
                needed = each.record.spec.nodes_max or room.nodes
            sizes[run] = max(sizes[run], min(needed, len(held[run])))
            if run in self._dormant:  # It may go on at any moment, and then needs their memory.
                sizes[run] = max(sizes[run], min(len(each.crew), room.nodes))
        for record in (each for each in admitted if healed[each.id]):
            run, crew = record.id, len(held[record.id])
            sizes[run] = max(sizes[run], min(crew, self.nodes_max[run] or crew), len(healed[run]))
        self._spend_idle_nodes([r for r in admitted if r.id not in self._dormant], sizes, room)
        for record in (each for each in admitted if each.user in self.allowed):
            sizes[record.id] = min(sizes[record.id], len(self.allowed[record.user].nodes))
        unmeasured = {each.record.id for each in entrants if each.crew and each.step_bytes is None}
        return {
            r.id: packing.PackingRequest(
                sizes[r.id],
                fair[r.id] / sizes[r.id],
                memory.stated(r) / sizes[r.id],
                held[r.id],
                healed[r.id],
                r.spec.policy.moves,
                r.id not in unmeasured,
                barred[r.id],
                r.peak_bytes,
                r.plan.owners if r.phase is Phase.RUNNING else frozenset(),
            )
            for r in admitted
        }

    def _find_dormant(self, entrants: Sequence[Candidate], now: float) -> None:
        """Such a wait may last until an operator comes. It ends only with the recovery."""
        before = self._waiting_since
        self._waiting_since = {
            each.record.id: before.get(each.record.id, now)
            for each in entrants
            if each.record.phase is Phase.RECOVERING
            and (each.is_blocked or each.record.id in before)
        }
        self._dormant = {run for run, at in self._waiting_since.items() if now - at >= _PATIENCE_S}

    def _welcome_back(
        self, entrants: Sequence[Candidate], nodes: Mapping[str, NodeState], now: float
    ) -> dict[str, list[str]]:
        """A node that heals works for its runs again, even if a spare has taken its place."""
        before, self._seats, healed, unheard = self._seats, {}, {}, {}
        for each in entrants:
            run, seats = each.record.id, before.get(each.record.id, {})
            # The plan remembers for the next leader, but can miss a loss while the ledger is down.
            # A node that the run gave up may have been cut off already, unless it has spoken since.
            had = self._had.get(run, {}) | dict.fromkeys(each.crew, now)
            absent = [name for name in (*seats, *had) if name not in nodes]
            unheard[run] = {
                n: at for n, at in had.items() if n in nodes and nodes[n].heard_at <= at
            }
            kept = (*absent, *each.record.plan.away, *each.record.plan.excused)
            seats = seats | dict.fromkeys(kept, now + _HEALED_S)
            self._seats[run] = {name: until for name, until in seats.items() if now < until}
            healed[run] = [name for name in self._seats[run] if name in nodes]
        self._had = unheard
        return healed

    def _measure(self, entrant: Candidate, room: "_Room", now: float) -> Demand:
        record, accounts = entrant.record, entrant.accounts
        if (appetite := self._appetites.get(record.id)) is None:
            # After a failover, the nodes that a run has are the best guess.
            guess = len(entrant.crew) * room.node_cores or record.spec.ranks_max
            guess = guess or fair_share.TASKS_PER_PARTITION * record.spec.partitions
            return Demand(guess, now)
        if record.phase is not Phase.RUNNING:
            appetite.sampled_at = now
            return appetite
        meters = filter(None, map(accounts.meters.get, record.plan.workers))
        tasks = sum(
            # A wide task holds only the cores that it was granted, and so shows no want of more.
            max(gauge.running + _READY_WEIGHT * gauge.ready, gauge.wide * room.node_cores)
            for meter in meters
            for gauge in meter.gauges
        )
        appetite.sample(tasks, accounts.step_s(), now)
        return appetite

    def _want(self, entrant: Candidate, room: "_Room") -> float:
        """A run in its last step wants nothing, so that its heirs have loaded when it ends."""
        record = entrant.record
        if record.id in self._dormant:
            return 0.0
        if record.phase is Phase.RUNNING and record.saved >= max(record.last_step - 1, 0):
            return 0.0
        ranks = record.spec.ranks  # Those that share a core do not show.
        return min(max(ranks, self._appetites[record.id].cores), room.cores_max(record))

    def _admit(
        self, records: list[RunRecord], wants: Mapping[str, float], room: "_Room", misfits: Set[str]
    ) -> list[RunRecord]:
        """Each user's first run starts at once, and a later one when that user is short of work."""
        records.sort(key=lambda record: (record.submitted_at, record.id))
        admitted = [record for record in records if record.phase.active]
        lines: defaultdict[str, list[RunRecord]] = defaultdict(list)
        for record in records:
            if record.phase is Phase.QUEUED and record.spec.nodes_min <= room.nodes:
                allowed = self.allowed.get(record.user)
                if allowed and _can_never_fit(record, allowed):
                    self.rationed[record.id] = _beyond_cap(record, [], wants, allowed)
                else:
                    lines[record.user].append(record)
        running = Counter(record.user for record in admitted)
        waiting: dict[str, RunRecord] = {}  # Smaller runs must not keep these out for ever.
        while lines:
            user = min(lines, key=lambda u: (running[u], lines[u][0].submitted_at))
            record = lines[user][0]
            lack = _waiting_for_memory(record) * (record.id in misfits)
            beyond = _beyond_cap(record, admitted, wants, self.allowed.get(user))
            obstacle = beyond or _obstacle(record, admitted, wants, room) or lack
            delayed = (run for run, w in waiting.items() if _may_delay(record, w, admitted, room))
            if not obstacle and (run := next(delayed, "")):
                obstacle = f"waiting behind {run}, whose room it could take"
            if obstacle:
                self.rationed |= dict.fromkeys((each.id for each in lines.pop(user)), obstacle)
                if not (running[user] or beyond):
                    waiting[record.id] = record
                continue
            admitted.append(lines[user].pop(0))
            running[user] += 1
            if not lines[user]:
                del lines[user]
        return admitted

    def _spend_idle_nodes(
        self, admitted: list[RunRecord], sizes: dict[str, int], room: "_Room"
    ) -> None:
        """One at a time, to the user who has the fewest."""
        limits: defaultdict[str, dict[str, int]] = defaultdict(dict)
        for record in admitted:
            reach = math.ceil(self._appetites[record.id].reach / room.node_cores)
            limit = min(max(reach, record.spec.nodes_min), room.ceiling(record))
            if allowed := self.allowed.get(record.user):
                limit = min(limit, len(allowed.nodes))
            limits[record.user][record.id] = limit
        users = sorted((sum(sizes[run] for run in runs), user) for user, runs in limits.items())
        idle = room.nodes - sum(sizes[record.id] for record in admitted)
        while idle > 0 and users:
            count, user = heapq.heappop(users)
            if growing := [run for run, limit in limits[user].items() if sizes[run] < limit]:
                sizes[min(growing, key=sizes.__getitem__)] += 1
                idle -= 1
                heapq.heappush(users, (count + 1, user))


class _Room:
    def __init__(self, nodes: Mapping[str, NodeState]) -> None:
        self.limits: dict[str, int] = {}  # By gang: more nodes would not make it faster.
        self.nodes = len(nodes)
        self.cores = sum(node.cores for node in nodes.values())
        self.node_cores = self.cores / self.nodes
        self.memory_bytes = sum(node.hello.memory_bytes for node in nodes.values())
        self.seats = max(_RUNS_PER_NODE_MIN * self.nodes, self.cores // _CORES_PER_RUN_MIN)
        self._largest_first = sorted((node.cores for node in nodes.values()), reverse=True)
        self._roomiest_first = sorted((n.hello.memory_bytes for n in nodes.values()), reverse=True)
        self._node_memory = statistics.median_low(self._roomiest_first)

    def may_hold(self, record: RunRecord) -> bool:
        most = record.spec.nodes_max or self.nodes
        return record.phase.active or memory.stated(record) <= sum(self._roomiest_first[:most])

    def part(self, record: RunRecord) -> float:
        """The most of a node's memory that the run needs, once it is spread as far as it can be."""
        most = min(record.spec.partitions, record.spec.nodes_max or self.nodes)
        return min(1.0, memory.stated(record) / sum(self._roomiest_first[-most:]))

    def floor(self, record: RunRecord) -> int:
        """The fewest nodes whose memory holds the run."""
        return min(self.nodes_for(memory.stated(record)), record.spec.nodes_max or self.nodes)

    def least(self, gang: Candidate) -> int:
        """The fewest nodes that may be chosen for its speed."""
        record, spec = gang.record, gang.record.spec
        meters = filter(None, map(gang.accounts.meters.get, record.plan.owners))
        used = _MEMORY_SLACK * sum(meter.peak_bytes for meter in meters)
        nbytes = max(int(used), (gang.step_bytes or 0) * SNAPSHOTS_IN_MEMORY)
        crowded = 0 if spec.ranks_max else spec.ranks / _RANKS_A_CORE_MAX / self.node_cores
        roomy = min(self.nodes_for(nbytes), len(record.plan.owners))
        return max(spec.nodes_min, self.floor(record), roomy, math.ceil(crowded))

    def nodes_for(self, nbytes: int) -> int:
        return min(self.nodes, max(1, math.ceil(nbytes / self._node_memory)))

    def ceiling(self, record: RunRecord) -> int:
        spec = record.spec
        most = spec.partitions
        if spec.is_gang and not spec.ranks_max:  # It spreads over all nodes, and links slow it.
            most = max(with_spares(math.ceil(most / self.node_cores)), self.floor(record))
        limit = self.limits.get(record.id, self.nodes)
        return min(limit, spec.nodes_max or max(most, spec.nodes_min))

    def cores_max(self, record: RunRecord) -> int:
        return sum(self._largest_first[: self.ceiling(record)])


def _waiting_for_memory(record: RunRecord) -> str:
    if nbytes := memory.stated(record):
        return f"waiting for memory: it needs {nbytes / 1e9:.1f} GB beside the other runs"
    return "waiting for memory: other runs need all of their nodes'"


def _obstacle(
    record: RunRecord, admitted: list[RunRecord], wants: Mapping[str, float], room: _Room
) -> str:
    if not admitted or not room.may_hold(record):
        return ""  # A run that can never fit is told so at once.
    by_user: defaultdict[str, float] = defaultdict(float)
    for each in admitted:
        by_user[each.user] += wants[each.id]
    own = by_user.pop(record.user, None)
    if own and own >= _OVERBOOKING * fair_share.level([*by_user.values(), math.inf], room.cores):
        return f"waiting for its turn: {record.user}'s other runs fill that user's fair share"
    part = 1.0 if own is None else _LATER_RUNS_SHARE
    if sum(map(memory.stated, (*admitted, record))) > part * room.memory_bytes:
        return _waiting_for_memory(record)
    if len(admitted) >= part * room.seats:
        return f"waiting for a place: {len(admitted)} runs share the {room.nodes} nodes"
    return ""


def _beyond_cap(
    record: RunRecord,
    admitted: list[RunRecord],
    wants: Mapping[str, float],
    allowed: caps.Allowance | None,
) -> str:
    if allowed is None:
        return ""
    own = [each for each in admitted if each.user == record.user]
    is_full = sum(wants[each.id] for each in own) >= allowed.cores
    lacks_memory = sum(map(memory.stated, (*own, record))) > allowed.memory_bytes
    if is_full or lacks_memory or record.spec.nodes_min > len(allowed.nodes):
        return f"waiting for room within {record.user}'s cap of {words.count(allowed.cap, 'core')}"
    return ""


def _can_never_fit(record: RunRecord, allowed: caps.Allowance) -> bool:
    """Such a run must hold up no later one."""
    return record.spec.nodes_min > allowed.nodes_max or memory.stated(record) > allowed.memory_max


def _tenant(entrant: Candidate, healed: Sequence[str]) -> caps.Tenant:
    record, measured = entrant.record, (entrant.step_bytes or 0) * SNAPSHOTS_IN_MEMORY
    # Until a resumed run has begun, the owners of its partitions only store them.
    has_begun = record.phase.active and entrant.accounts.admitted and record.totals.admitted_at
    is_unmeasured = has_begun and entrant.step_bytes is None and record.saved >= 0
    return caps.Tenant(
        record.phase.active,
        entrant.crew,
        {*healed},
        entrant.barred,
        record.spec.nodes_min,
        max(memory.stated(record), measured * record.phase.active),
        record.plan.owners if is_unmeasured else frozenset(),
    )


def _may_delay(
    record: RunRecord, waiting: RunRecord, admitted: list[RunRecord], room: _Room
) -> bool:
    """A run may pass one that waits, if that one fits beside all the runs that have passed it."""
    passing = [each for each in admitted if each.submitted_at > waiting.submitted_at]
    together = [waiting, record, *passing]
    fit = sum(map(room.part, together)) <= 1 and len(together) <= room.seats
    return record.submitted_at < waiting.submitted_at or not fit


def _size(record: RunRecord, cores: float, held: int, room: _Room) -> int:
    nodes = cores / room.node_cores
    stays = held and (not cores or held - 1 + _SHRINK_BELOW < nodes <= held + _GROW_ABOVE)
    size = held if stays else math.ceil(nodes - _SHRINK_BELOW)
    return max(room.floor(record), min(size, room.ceiling(record)))


def _spares_a_node(entrant: Candidate, sizes: Mapping[str, int], room: _Room) -> bool:
    """Whether it loses less with a node fewer than by sharing one."""
    if room.node_cores < 2:  # Where runs take turns on one core, all their nodes wait.
        return True
    size, nodes = entrant.size, sizes.get(entrant.record.id, 0)
    if not (size and nodes > 1 and gang_size.is_sized(entrant.record.spec)):
        return False
    return nodes > room.least(entrant) and not size.is_harmed_by(nodes - 1, nodes)


def _round_down(
    sizes: dict[str, int],
    admitted: Sequence[RunRecord],
    sparing: Set[str],
    fair: Mapping[str, float],
    held: Mapping[str, Sequence[str]],
    room: _Room,
) -> None:
    """Until no node need be shared, as far as the `sparing` runs can do that."""

    def surplus(run: str) -> float:
        return sizes[run] - fair[run] / room.node_cores

    staying = [record for record in admitted if fair[record.id]]
    above = [r.id for r in staying if surplus(r.id) > 0 and sizes[r.id] > room.floor(r)]
    above = [run for run in above if run in sparing]
    above.sort(key=lambda run: -surplus(run) - _GROW_ABOVE * (sizes[run] > len(held[run])))
    for run in above[: max(0, sum(sizes[record.id] for record in staying) - room.nodes)]:
        sizes[run] -= 1
