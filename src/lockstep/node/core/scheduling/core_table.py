"""The core table: a row for each core, and who runs on it.

A task runs only while it holds a row, so the cap holds whatever any controller says. A grant
only changes who gets the next free row, so no move ever costs a task its work. A worker on a shift
keeps its row from one short task to the next, until `steer` says that another program is owed it.
"""

import math
from collections import Counter
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from lockstep.node.core.scheduling.costs import UNKNOWN_TASK_S
from lockstep.node.core.scheduling.ready_queue import (
    Item,
    Priority,
    ReadyQueue,
    Rerun,
    Tenant,
    WorkerLease,
)
from lockstep.node.core.scheduling.rows import Row, Rows
from lockstep.protocol.control import LONG_TASK_S, Share
from lockstep.protocol.graph import Side

LINGER_S = 0.02
"""A worker on a shift waits this long for a task, unless another program wants its row."""

_LINGER_BESIDE_GANG_S = 0.002  # Only when it leaves does the agent see that the gang could go on.

BRIEF_SHARE = 0.02
"""A task this much shorter than most, such as a join, goes first whoever owns the core."""

LONG_GUEST_S = 0.25
"""A core that is idle between two halo rounds is not lent for longer than this."""

_GUEST_TASKS_MAX = 2
"""Another run may have it for as long as so many of its owner's tasks take, if that is more."""

_LOOKED_AT_MAX = 256
_CHARGED_MAX_S = 30.0  # Beside longer tasks, the runs take turns.


class Terms(NamedTuple):
    """On which workers take one program's short tasks. With lending, rows count for both."""

    keep: int = 0  # Between tasks, workers leave until this many are left.
    want: int = 0  # With fewer rows than this, they tell the agent of spare tasks.
    share: int = 0  # With lending: the rows that are this program's, when both have tasks.
    low: int = 0  # They tell the agent when fewer tasks than this are left.
    rivals: int = 0  # Up to so many leave, if the agent's own first task goes before theirs.
    rival: Priority = (0, 0)
    rival_s: float = 0.0
    linger_s: float = 0.0  # How long one that finds no task waits for one.


class CoreTable(Rows):
    def __init__(self, cores: int) -> None:
        super().__init__(cores)
        self.owned: Counter[Tenant] = Counter()
        self.granted: list[str] = []  # The runs, in the grant's order.
        self.urgent: set[str] = set()  # Those whose next result must not slip.
        self.last_ticket = 0  # The highest that a gang's turn has had here.
        self.overdue = Counter[str]()  # By run: the rows whose tasks may hang.
        self._expecting: set[str] = set()
        self._shifts: Counter[ReadyQueue] = Counter()
        self._typical_s = 0.0  # The mean of recent tasks.
        self._left_at: dict[str, float] = {}  # By run: when it last gave a row back.
        self._even_at: dict[str, float] = {}  # By run: when its share will have paid for its tasks.
        # For runs with wide tasks: the analysis's core-seconds before the latest one, and since.
        self._analysis_s: dict[str, list[float]] = {}

    @property
    def is_crowded(self) -> bool:
        """Whether runs outnumber cores."""
        return len(self.granted) > len(self.rows)

    def grant(self, shares: Sequence[Share]) -> None:
        self.granted = [share.run for share in shares]
        self.urgent = {share.run for share in shares if share.is_urgent}
        self.owned = Counter({(s.run, side): s.cores[side] for s in shares for side in Side})

    def expect(self, runs: set[str]) -> None:
        """These runs' simulations will want their cores back soon."""
        self._expecting = runs

    def note_overdue(self, rows: Counter[str]) -> None:
        self.overdue = rows

    def assign(self, lanes: Sequence[ReadyQueue], now: float) -> Iterator[tuple[Row, Item]]:
        """Gives out free rows: to owners first, then on loan."""
        self._follow_shifts()
        for gang in lanes:
            if gang.hosts and gang.waiting and not self.running[gang.tenant]:
                cores = self.cores_for(gang.family[Side.ANALYSIS])
                if len(cores) >= gang.width:
                    yield self._begin_hosting(gang, cores, now)
        while (
            self.free
            and (lane := self._next_lane(self._unbarred(_in_order(lanes), now))) is not None
        ):
            if lane.is_malleable:
                yield self._begin_hosting(lane, self.cores_for(None), now)
                continue
            if lane.width:  # So that each rank finds its caches and its memory where they were.
                self.free.sort(key=lambda row: -row.index)
                lane.ticket = None
            elif lane.siblings[Side.SIMULATION].width:
                self.free.sort(key=lambda row: row.index)
            row = self.free.pop()
            item = lane.start(row.index)
            if item.wide:
                unwanted = lane.borrows and not any(each.waiting for each in lanes)
                count = self._width(lane) - 1
                if unwanted and not lane.width:
                    spare = len(self.free) - self._kept_from(item, lanes, now)
                    count = min(max(count, spare), len(self.free))
                extra = [self.free.pop().index for _ in range(count)]
                row.rows = (row.index, *extra)
                run = lane.tenant[0]
                self._analysis_s[run] = [self._analysis_s.get(run, [0.0])[-1], 0.0]
            elif type(item) is WorkerLease:
                self._shifts[lane] += 1
            row.begin(item, now)
            self._typical_s += (item.predicted_s - self._typical_s) / 64
            self.running[lane.tenant] += len(row.rows)
            yield row, item
        for lane in lanes if self.hosts else ():
            yield from self._seat_guests(lane, now)

    def steer(self, lanes: Sequence[ReadyQueue]) -> None:
        """After `assign`: sets the terms on which workers go on without the agent."""
        for board, siblings in {lane.board: lane.siblings for lane in self._shifts}.items():
            free = [lane in lanes and lane.open and not lane.supervised for lane in siblings]
            wide = any(lane.heap and lane.heap[0][2].wide for lane in siblings)
            lending = all(free) and siblings[0].borrows and not wide
            terms = [
                self._terms(lane, siblings if lending else [lane], lanes) if is_free else Terms()
                for lane, is_free in zip(siblings, free, strict=True)
            ]
            board.steer(terms, lending, BRIEF_SHARE * self._typical_s)

    def idle(self, lanes: Sequence[ReadyQueue]) -> int:
        """How many rows have no task."""
        return len(self.free) + sum(lane.short.idle for lane in lanes)

    def shifts(self, lane: ReadyQueue) -> int:
        return self._shifts[lane]

    def beside_gang(self) -> set[int]:
        """The cores that a gang's turn leaves, if its run is alone on the node."""
        ranks = [self.cores_of(row) for row in self.taken() if row.item and row.item.lane.width]
        is_alone = ranks and len(self.granted) == 1
        return {*range(len(self.rows))}.difference(*ranks) if is_alone else set()

    def needed_by(self, lanes: Sequence[ReadyQueue]) -> int:
        """The rows without which one run's tasks cannot start, or get under half their share."""
        ready = [lane for lane in lanes if lane.waiting and lane.open]
        first = max((self._width(lane) if lane.head().wide else 1 for lane in ready), default=0)
        tasks = sum(lane.waiting + self.running[lane.tenant] for lane in ready)
        return max(first, min(tasks, sum(self.owned[lane.tenant] for lane in lanes)) // 2)

    def wide_tasks(self, lane: ReadyQueue) -> int:
        """One program's that run, or are among the next to. A gang's turn is none."""
        running = (row.item for row in self.taken() if row.item and row.item.lane is lane)
        waiting = (entry[2] for entry in lane.heap[:_LOOKED_AT_MAX])
        return 0 if lane.width else sum(item.wide for item in (*running, *waiting))

    def release(self, run: str, index: int, now: float, away_s: float = 0.0) -> tuple[Item, float]:
        """Frees a row. Returns what ran on it, with the core-seconds that it held.

        For `away_s` of them, its host or its guests had the cores.
        """
        row = self.row(run, index)
        item = row.item
        assert item is not None
        self._left_at[run] = now
        held_s = max(0.0, row.held_s(now) - away_s)
        if type(item) is WorkerLease:
            self._shifts -= Counter([item.lane])
            held_s = max(0.0, held_s + item.idle_before_s - item.lane.board.idle_s([index]))
        if item.lane.side is Side.ANALYSIS and (spent := self._analysis_s.get(item.lane.tenant[0])):
            spent[1] += held_s
        if self.is_crowded:
            since = max(row.started_at, now - _CHARGED_MAX_S)
            paid_s = (now - since) * len(row.rows) * len(self.granted) / len(self.rows)
            even_at = max(self._even_at.get(run, since), since) + paid_s
            self._even_at[run] = min(even_at, now + _CHARGED_MAX_S)
        self._release(run, row)
        return item, held_s

    def forget(self, run: str) -> bool:
        """Drops a run's counts, unless it still holds a row."""
        if self.held_by(run) or self.has_suspended(run):
            return False
        for side in Side:
            del self.running[run, side]
        self._analysis_s.pop(run, None)
        self._left_at.pop(run, None)
        self._even_at.pop(run, None)
        return True

    def validate(self) -> None:
        super().validate()
        assert sum(self.owned.values()) <= len(self.rows)

    def _begin_hosting(self, gang: ReadyQueue, cores: list[int], now: float) -> tuple[Row, Item]:
        item, gang.ticket, cores = gang.pop(), None, cores[: gang.width]
        if not gang.is_malleable:  # So that each rank finds its caches where they were.
            cores.sort()
        return self.host(item, cores, now), item

    def _vacant_for(self, lane: ReadyQueue) -> list[Row]:
        """The rows on which a gang's analysis can have guests."""
        gang = lane.siblings[Side.SIMULATION]
        if lane is gang or not gang.has_guests:
            return []
        return [
            self.rows[core]
            for core, host in self.hosts.items()
            if host.item and host.item.lane is gang and not self.rows[core].item
            # Its first core is never recalled, so a guest could be stuck there.
            if gang.keeps_cores or host.index != len(self.rows) + core
        ]

    def _seat_guests(self, lane: ReadyQueue, now: float) -> Iterator[tuple[Row, Item]]:
        for row in self._vacant_for(lane) if lane.open and lane.waiting else ():
            if not (lane.waiting and lane.head().may_be_guest):
                return
            row.begin(item := lane.start(row.index), now)
            if type(item) is WorkerLease:
                self._shifts[lane] += 1
            yield row, item

    def _follow_shifts(self) -> None:
        """Counts the rows that have gone over to their run's other program."""
        for lane in [each for seated in self._shifts for each in seated.siblings]:
            for index in lane.short.arrivals():
                row = self.row(lane.tenant[0], index)
                if isinstance(item := row.item, WorkerLease) and item.lane is not lane:
                    self._shifts += Counter({lane: 1, item.lane: -1})
                    if row is self.rows[index] and index not in self.hosts:
                        self.running.update({lane.tenant: 1, item.lane.tenant: -1})
                    item.follow(lane)

    def _terms(
        self, lane: ReadyQueue, sharing: Sequence[ReadyQueue], lanes: Sequence[ReadyQueue]
    ) -> Terms:
        """`sharing` are the programs whose tasks its rows take."""
        shifts, claim = sum(self._shifts[each] for each in sharing), sum(map(self.claim, sharing))
        others = [each for each in lanes if each not in sharing and each.waiting and each.open]
        if len(self.granted) > 1 and self._unused_by(lane.tenant[0]) >= 0:
            others = [
                each
                for each in others
                if not (self._has_its_share(each.tenant[0]) and _would_stall(each.head(), lane))
            ]
        # If it waits already, the rows that it is owed are on their way.
        unheld = len(self.free) * lane.borrows + len(self._vacant_for(lane))
        more = 0 if lane.waiting else max(claim, unheld)
        linger_s = _LINGER_BESIDE_GANG_S if lane.siblings[Side.SIMULATION].width else LINGER_S
        rival = lane.heap[0][2] if lane.heap else None
        owed = self._owed(sharing, -claim, others)
        if self.is_crowded and lane.waiting:  # Only the agent knows whether the run is then ahead.
            owed = max(owed, any(_would_stall(lane.head(), each) for each in others))
        return Terms(
            shifts - owed,
            shifts + more if more > 0 else 0,
            self.claim(lane) + self._shifts[lane],
            lane.low,
            len(lane.heap),
            *((rival.priority, rival.predicted_s) if rival else ((0, 0), 0.0)),
            0.0 if others or all(each.finished for each in sharing) else linger_s,
        )

    def claim(self, lane: ReadyQueue) -> int:
        """How many more rows are a program's to take."""
        return self.owned[lane.tenant] + lane.loan - self.running[lane.tenant]

    def _width(self, lane: ReadyQueue) -> int:
        if lane.width and (held := self.overdue[lane.tenant[0]]):  # Its other nodes would spin.
            return max(1, min(lane.width, sum(self.owned[each] for each in lane.family) - held))
        return lane.width or max(1, self.owned[lane.tenant])

    def _awaits_analysis(self, lane: ReadyQueue, lanes: Sequence[ReadyQueue]) -> bool:
        """Whether a wide task ends sooner if it lets the analysis finish, and takes its cores."""
        run, side = lane.tenant
        analysis = next((each for each in lanes if each.tenant == (run, Side.ANALYSIS)), None)
        if side is Side.ANALYSIS or not lane.borrows or not analysis or not analysis.open:
            return False
        if lane.width or not (analysis.waiting or self.running[analysis.tenant]):
            return False
        width, cost_s = self._width(lane), lane.head().predicted_s
        gain_s = cost_s / width - cost_s / (width + self.owned[analysis.tenant])
        before_s, since_s = self._analysis_s.get(run, (0.0, 0.0))
        next_s = analysis.head().predicted_s if analysis.waiting else 0.0
        return max(before_s, since_s + next_s) < gain_s  # As if the analysis could use one core.

    def _unused_by(self, run: str) -> int:
        """Of the rows that it owns. Negative while it borrows."""
        return sum(self.owned[run, side] for side in Side) - self.held_by(run)

    def _has_its_share(self, run: str) -> bool:
        return self._unused_by(run) <= 0 < self.held_by(run)

    def _unbarred(self, lanes: Sequence[ReadyQueue], now: float) -> Sequence[ReadyQueue]:
        def is_barred(lane: ReadyQueue) -> bool:
            # A late analysis goes first, so while that is barred, its simulation is too.
            due = lane.siblings if lane.side is Side.SIMULATION and lane.loan < 0 else [lane]
            if any(e.waiting and self._owed_time(e, lanes, now) >= len(self.free) for e in due):
                return True
            borrows = lane.waiting > 0 and self._has_its_share(lane.tenant[0])
            return borrows and self._kept_from(lane.head(), lanes, now) >= len(self.free)

        return lanes if len(self.granted) < 2 else [each for each in lanes if not is_barred(each)]

    def _owed_time(self, lane: ReadyQueue, lanes: Sequence[ReadyQueue], now: float) -> int:
        """Where runs outnumber cores: how many of much shorter tasks go before one that is ahead.

        A task each would leave them nearly no time. They keep their place between two tasks.
        """

        def is_ahead(run: str) -> bool:
            return now < self._even_at.get(run, now)

        def is_at_work(other: ReadyQueue) -> bool:
            away_s = now - self._left_at.get(other.tenant[0], -math.inf)
            # Its halos may wait behind a long task elsewhere, and it needs all its nodes at once.
            waits = other.tenant[0] in self._expecting and lane.head().predicted_s > LONG_TASK_S
            kept_s = _CHARGED_MAX_S if waits else LONG_GUEST_S
            return (other.open and other.waiting > 0) or away_s < kept_s

        if not self.is_crowded or not is_ahead(lane.tenant[0]):
            return 0
        runs = {o.tenant[0] for o in lanes if is_at_work(o) and _would_stall(lane.head(), o)}
        # They will stand still for as long as its task stays, so they may be that much ahead.
        own = self._even_at[lane.tenant[0]] + _stay_s(lane.head())
        return sum(not self.held_by(run) and self._even_at.get(run, now) < own for run in runs)

    def _kept_from(self, guest: Item, lanes: Sequence[ReadyQueue], now: float) -> int:
        """The idle rows that runs of much shorter tasks are about to want back.

        One that has been away for as long as the guest would stay is not expected.
        """
        owners = (each.tenant[0] for each in lanes if _would_stall(guest, each))
        return sum(
            max(0, self._unused_by(run))
            for run in set(owners)
            if self.held_by(run) or now - self._left_at.get(run, -math.inf) < _stay_s(guest)
        )

    def _next_lane(self, lanes: Sequence[ReadyQueue]) -> ReadyQueue | None:
        best, best_standing, gathering, gang = None, (False, False, 0), False, None
        for lane in lanes:
            if lane.keeps_rows:
                gathering, gang = True, lane.tenant[0]
            if not lane.waiting or not lane.open:
                continue
            claim, head = self.claim(lane), lane.head()
            if head.wide:
                if self.running[lane.tenant] or self._awaits_analysis(lane, lanes):
                    continue
                if lane.width or self.owned[lane.tenant]:
                    if len(self.free) >= self._width(lane):
                        return lane
                    gathering = True  # Its own cores must come back before it starts.
                    gang = lane.tenant[0] if lane.width else None  # Its other nodes spin meanwhile.
                    continue
            elif self._is_brief(head) and lane.tenant[0] != gang:
                return lane
            if claim > 0 or self._may_borrow(lane):
                standing = self._standing(lane)
                if best is None or standing > best_standing:
                    best, best_standing = lane, standing
        return None if gathering and not best_standing[0] else best

    def _standing(
        self, lane: ReadyQueue, freed: ReadyQueue | None = None
    ) -> tuple[bool, bool, int]:
        """A run's idle row goes to its other program before any other run, lest that starve."""
        claim = self.claim(lane) + (freed is lane)
        idle = int(freed is not None and freed.tenant in lane.family)
        for tenant in lane.family:
            idle += self.owned[tenant] - self.running[tenant]
        return claim > 0, idle > 0, claim

    def _is_brief(self, item: Item) -> bool:
        # Another node's step waits for a comparison, so no policy keeps that behind a long task.
        is_check = isinstance(item, Rerun) and item.is_check
        roams = item.lane.borrows or (is_check and item.lane.predictor.longest_s > LONG_GUEST_S)
        return roams and item.predicted_s < BRIEF_SHARE * self._typical_s

    def _may_borrow(self, lane: ReadyQueue) -> bool:
        if not self.owned[lane.tenant]:
            return True  # A node with one core, or a run that is leaving, must still finish.
        if not lane.borrows:
            return False
        run = lane.tenant[0]
        if lane.side is Side.ANALYSIS and lane.head().predicted_s > LONG_GUEST_S:
            # One of the simulation's cores stays free, so that its neighbours are not held up.
            own = self.running[lane.tenant] < self.owned[lane.tenant]
            return own or run not in self._expecting or len(self.free) > 1
        return True

    def _owed(self, sharing: Sequence[ReadyQueue], spare: int, others: Sequence[ReadyQueue]) -> int:
        """How many of these programs' rows `assign` would give to others, if they came free."""
        if not sharing[0].borrows and self.owned[sharing[0].tenant]:
            return max(0, spare)
        owed, outranked = 0, False
        for other in others:
            claim, head = self.claim(other), other.head()
            if claim > 0:
                owed += claim if head.wide else min(claim, other.waiting)
            outranks = all(self._outranks(other, lane) for lane in sharing if self._shifts[lane])
            outranked = outranked or self._is_brief(head) or outranks
        return max(outranked, min(owed, spare))

    def _outranks(self, other: ReadyQueue, lane: ReadyQueue) -> bool:
        """Whether `other` would win a row that `lane` has just given back."""
        wins = self._standing(other, freed=lane) > self._standing(lane, freed=lane)
        return wins and (self.claim(other) > 0 or self._may_borrow(other))


def _in_order(lanes: Sequence[ReadyQueue]) -> Sequence[ReadyQueue]:
    """Gangs get rows in one order on all nodes, or each could hold what another waits for."""
    waiting = [lane for lane in lanes if lane.width and lane.ticket is not None]
    later = sorted(waiting, key=lambda lane: (lane.ticket, lane.tenant))[1:]
    return [lane for lane in lanes if lane not in later] if later else lanes


def _stay_s(guest: Item) -> float:
    """One that was posted before any of its name had ended may stay for hours."""
    if guest.predicted_s == UNKNOWN_TASK_S:
        return math.inf
    return max(guest.predicted_s, guest.lane.predictor.longest_s)


def _would_stall(guest: Item, owner: ReadyQueue) -> bool:
    """Whether a task would keep a core for so long that another run's other nodes all wait."""
    if guest.lane.tenant[0] == owner.tenant[0]:
        return False
    usual_s = owner.siblings[Side.SIMULATION].predictor.longest_s
    return _stay_s(guest) > max(LONG_GUEST_S, _GUEST_TASKS_MAX * usual_s)
