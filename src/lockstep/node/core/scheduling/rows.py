"""Who holds each of a node's cores. `core_table` decides that, and this module keeps the books.

Each core has a row, and a second one whose index is higher by the number of cores. A task on the
second is the core's *host*. The first then has a suspended *guest* or is vacant, and no other run
gets it. A guest does not count as running: its gate lets it go on only while the host sleeps.
"""

from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass
from enum import Enum, auto

from lockstep.node.core.scheduling.ready_queue import Item, ReadyQueue, Tenant
from lockstep.protocol.graph import Side


class Yield(Enum):
    """Whether a task makes way for another task."""

    NO = auto()
    ASKED = auto()
    ASLEEP = auto()  # Until it is told to go on.
    REFUSED = auto()  # No signal has stopped it in time.
    ENDING = auto()  # It is being killed, and will run again.


@dataclass(slots=True, eq=False)
class Row:
    index: int
    item: Item | None = None
    rows: tuple[int, ...] = ()  # Its own, and those that a wide task holds besides.
    started_at: float = 0.0
    earlier_s: float = 0.0  # Corrects `held_s` for the rows that have come and gone.
    away_s: float = 0.0  # For so long its task has been suspended, as of the last tick.
    yielding: Yield = Yield.NO

    def __post_init__(self) -> None:
        self.rows = self.rows or (self.index,)

    def begin(self, item: Item, now: float) -> None:
        self.item, self.started_at, self.earlier_s, self.away_s = item, now, 0.0, 0.0

    def held_s(self, now: float) -> float:
        return self.earlier_s + (now - self.started_at) * len(self.rows)

    def resize(self, rows: Iterable[int], now: float) -> None:
        held_s, self.rows = self.held_s(now), tuple(rows)
        self.earlier_s += held_s - self.held_s(now)


class Rows:
    def __init__(self, cores: int) -> None:
        self.rows = [Row(index) for index in range(cores)]
        self.free = self.rows[::-1]
        self.hosts: dict[int, Row] = {}  # By core.
        self.running: Counter[Tenant] = Counter()
        self._stopped: dict[tuple[str, int], Row] = {}  # Their cores have other rows meanwhile.

    def row(self, run: str, index: int) -> Row:
        core = index - len(self.rows)
        return self._stopped.get((run, index)) or (
            self.rows[index] if core < 0 else self.hosts[core]
        )

    def taken(self) -> list[Row]:
        """The rows that have a task, with the suspended ones."""
        rows = (*self.rows, *dict.fromkeys(self.hosts.values()), *self._stopped.values())
        return [row for row in rows if row.item]

    def items_of(self, run: str) -> list[Item]:
        return [row.item for row in self.taken() if row.item and row.item.lane.tenant[0] == run]

    def cores_of(self, row: Row) -> list[int]:
        return [index % len(self.rows) for index in row.rows]

    def host_of(self, lane: ReadyQueue) -> Row | None:
        return next(
            (row for row in self.hosts.values() if row.item and row.item.lane is lane), None
        )

    def cores_for(self, analysis: Tenant | None) -> list[int]:
        """Those that a gang could host: first the free ones, then those of its `analysis`."""
        rows = (r for r in self.rows if r.item and r.item.lane.tenant == analysis)
        busy = (
            r.index for r in rows if r.item and r.item.may_be_guest and r.index not in self.hosts
        )
        return [*sorted(row.index for row in self.free), *busy]

    def held_by(self, run: str) -> int:
        return sum(self.running[run, side] for side in Side)

    def has_suspended(self, run: str) -> bool:
        """Whether all its tasks are, for another run."""
        return any(name == run for name, _ in self._stopped)

    def suspended_of(self, tenant: Tenant) -> int:
        rows = (*self._stopped.values(), *(self.rows[core] for core in self.hosts))
        return sum(row.item.lane.tenant == tenant for row in rows if row.item)

    def host(self, item: Item, cores: list[int], now: float) -> Row:
        indices = tuple(len(self.rows) + core for core in cores)
        row = Row(indices[0], rows=indices)
        row.begin(item, now)
        self._cover(row, cores)
        return row

    def grow(self, host: Row, core: int, now: float) -> None:
        host.resize((*host.rows, len(self.rows) + core), now)
        self._cover(host, [core])

    def shrink(self, host: Row, core: int, now: float) -> None:
        assert host.item is not None and host.index != len(self.rows) + core
        host.resize((each for each in host.rows if each != len(self.rows) + core), now)
        if self.hosts.get(core) is host:  # Or else its run has just been suspended.
            self._uncover(host.item, [core])

    def suspend(self, run: str) -> None:
        """Frees the cores of a run whose processes are being stopped."""
        for row in (*dict.fromkeys(self.hosts.values()), *self.rows):
            if row.item and row.item.lane.tenant[0] == run:
                self._stopped[run, row.index] = row
                if row.index < len(self.rows):
                    self.rows[row.index] = Row(row.index)
                self._vacate(row, row.item)

    def resume(self, run: str) -> bool:
        """Gives suspended tasks their cores back, if all of those are free."""
        rows = [row for (name, _), row in self._stopped.items() if name == run]
        needed = {core for row in rows for core in self.cores_of(row)}
        if not needed <= {row.index for row in self.free}:
            return False
        for row in sorted(rows, key=lambda row: row.index):
            assert row.item is not None
            del self._stopped[run, row.index]
            if row.index >= len(self.rows):
                self._cover(row, self.cores_of(row))
            else:
                self.free = [each for each in self.free if each.index not in row.rows]
                self.rows[row.index] = row
                self.running[row.item.lane.tenant] += len(row.rows)
        return True

    def validate(self) -> None:
        held = [each for row in self.rows if row.item for each in row.rows]
        vacant = [core for core in self.hosts if not self.rows[core].item]
        free = [row.index for row in self.free]
        assert sorted(held + vacant + free) == list(range(len(self.rows)))
        assert sum(self.running.values()) == len({*held, *self.hosts})
        for core, host in self.hosts.items():
            assert host.item and core in self.cores_of(host)
            guest = self.rows[core].item
            assert not guest or (guest.lane.tenant in host.item.lane.family and guest.may_be_guest)

    def _release(self, run: str, row: Row) -> None:
        assert row.item is not None
        item, row.item, row.yielding = row.item, None, Yield.NO
        if not self._stopped.pop((run, row.index), None):
            self._vacate(row, item)
        row.rows = (row.index,)

    def _vacate(self, row: Row, item: Item) -> None:
        if row.index >= len(self.rows):
            self._uncover(item, self.cores_of(row))
        elif row.index not in self.hosts:
            self.running[item.lane.tenant] -= len(row.rows)
            self.free += [self.rows[each] for each in reversed(row.rows)]

    def _cover(self, host: Row, cores: list[int]) -> None:
        assert host.item is not None
        self.hosts |= dict.fromkeys(cores, host)
        self.free = [each for each in self.free if each.index not in self.hosts]
        self.running.subtract(self._tenants_on(cores))
        self.running[host.item.lane.tenant] += len(cores)

    def _uncover(self, host: Item, cores: list[int]) -> None:
        for core in cores:
            del self.hosts[core]
        self.free += [self.rows[core] for core in cores if not self.rows[core].item]
        self.running.update(self._tenants_on(cores))
        self.running[host.lane.tenant] -= len(cores)

    def _tenants_on(self, cores: list[int]) -> list[Tenant]:
        return [item.lane.tenant for core in cores if (item := self.rows[core].item)]
