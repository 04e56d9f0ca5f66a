"""Which of a node's ranks is on which of a turn's rows, and what that time has gone to."""

import contextlib
import os
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import NoReturn

from lockstep.board import Gates
from lockstep.linux import syscalls
from lockstep.net.frames import Channel
from lockstep.protocol import work
from lockstep.protocol.gang import RankReport, rings, roams
from lockstep.worker.gang import baton
from lockstep.worker.gang.files.printed import Printed
from lockstep.worker.gang.messages import Begin, FromRank, Parked

_NAP_S = 50e-6
_EVICTING_S = 0.02  # After that, each rank waits for its own core.


@dataclass(eq=False)
class Child:
    rank: int
    pid: int
    link: Channel[FromRank]
    output: Printed
    errors: Printed
    cpus: frozenset[int] = frozenset()
    row: int = 0
    cpu_s: float = 0.0  # In its last turn.
    report: RankReport | None = None  # Once it has parked in this turn.
    earlier: RankReport | None = None  # Of this step, before it joined again.
    parked: Parked | None = None
    stopped_looks: int = 0
    is_closing: bool = False
    waits: int = 0  # As of the last look.


class Seating:
    """A rank's *seat* is its place among the `children`."""

    def __init__(
        self,
        children: list[Child],
        batons: baton.Batons,
        gates: Gates | None,
        turn: work.Turn,
        tell: Callable[[work.Vacated], None],
        mourn: Callable[[Child], NoReturn],
    ) -> None:
        self.queued: list[int] = []  # Seats that wait for a row, the next one last.
        self._children, self._batons, self._gates = children, batons, gates
        self._turn, self._tell, self._mourn = turn, tell, mourn
        self._first_rows: list[int] = []
        self._held_since: dict[int, float] = {}  # By row.
        self._began_at = self._vacated_s = 0.0
        self._offered: list[int] = []  # Rows that wait for a rank.
        self._recalled: set[int] = set()
        self._is_open = self._takes_joiners = self._may_roam = False
        if gates:
            baton.lend_through(gates)

    def prepare(self, turn: work.Turn) -> None:
        """Suspends the tasks that are running on the ranks' cores."""
        self._turn, self._began_at, self._vacated_s = turn, time.monotonic(), 0.0
        self._first_rows = turn.present or [*range(len(turn.cpus))]
        self._held_since = dict.fromkeys(self._first_rows, self._began_at)
        self._offered, self._recalled = [], set()
        cores, until = self._hosted_cores(), self._began_at + _EVICTING_S
        while self._gates and sum(map(self._gates.evict, cores)) and time.monotonic() < until:
            time.sleep(_NAP_S)

    def wake(self, may_queue: bool) -> None:
        """If they `may_queue`, ranks that outnumber the rows run one after the other."""
        turn, rows, children = self._turn, self._first_rows, self._children
        rows = rows[: len(children)]
        sharing = [[*ring] for ring in rings(len(children), len(rows))]
        if may_queue and len(children) > len(rows):
            self.queued = sorted(range(len(children)), key=lambda seat: children[seat].cpu_s)
            sharing = [[self.queued.pop()] for _ in rows]
        for child in children:
            child.report = child.earlier = None
            child.cpus = frozenset() if self._may_roam else child.cpus
        self._may_roam = roams(len(children), len(rows)) and not (self.queued or turn.present)
        self._batons.let_roam(self._may_roam)
        for row, ring in zip(rows, sharing, strict=True):
            for seat in ring:
                self._place(seat, row)
        # The rank on this process's own core may take it, and would then wait for unwoken ones.
        here = syscalls.current_cpu()
        in_turn = sorted(zip(rows, sharing, strict=True), key=lambda its: turn.cpus[its[0]] == here)
        self._batons.start([ring for _, ring in in_turn], turn.is_pinned)
        self._is_open = self._takes_joiners = turn.present is not None

    def on_report(self, child: Child, report: RankReport) -> None:
        if earlier := child.earlier:
            report.cpu_s += earlier.cpu_s
            report.delay_s += earlier.delay_s
            report.waited_s += earlier.waited_s
            report.probed = earlier.probed
        child.report, child.cpu_s, report.row = report, report.cpu_s, child.row
        if self.queued:  # Its row goes to the costliest of the ranks that are left.
            self._place(seat := self.queued.pop(), child.row)
            self._batons.start([[seat]], self._turn.is_pinned, self._children.index(child))
        elif self._is_open and not self._awake_on(child.row):
            self._takes_joiners &= child.row in self._recalled  # Or else the step is ending.
            if child.row != self._first_rows[0]:
                await_sleep([child.pid])
                self._vacate(child.row)
        self.seat_joiners()

    def hear(self, request: work.Offer | work.Recall) -> None:
        """One that comes after the turn's end is void, since all its rows then go back."""
        if not self._is_open:
            return
        row = request.core
        if isinstance(request, work.Offer):
            self._held_since[row] = time.monotonic()
            self._offered.append(row)
            self.seat_joiners()
        elif row in self._offered:
            self._offered.remove(row)
            self._vacate(row)
        elif row in self._held_since:
            self._recalled.add(row)
            for seat in self._awake_on(row):
                self._batons.should_leave(seat)[0] = True

    def _hosted_cores(self) -> list[int]:
        return [self._turn.gates[row] for row in self._held_since] if self._turn.gates else []

    def close(self) -> None:
        self._is_open, self._offered = False, []

    def seat_joiners(self) -> None:
        """Gives the offered rows to ranks that have ended the step, and have saved nothing."""
        while self._offered and not self._takes_joiners:
            self._vacate(self._offered.pop())
        if not self._offered:
            return
        children = self._children
        bound = self._batons.in_rings_of(n for n, each in enumerate(children) if not each.report)
        free = [n for n, each in enumerate(children) if n not in bound and _may_join(each.report)]
        while self._offered and free:
            row = self._offered.pop()
            seat = next((n for n in free if children[n].row == row), free[0])
            free.remove(seat)
            children[seat].earlier, children[seat].report = children[seat].report, None
            self._place(seat, row, is_joining=True)
            self._batons.start([[seat]], self._turn.is_pinned)

    def account_for(self, reports: list[RankReport], may_replay: bool) -> work.Turned:
        waits_s, now = self._batons.take_waits_s(), time.monotonic()
        for report, (polled_s, lent_s) in zip(reports, waits_s, strict=True):
            on_cpu = report.cpu_s / (report.cpu_s + report.delay_s or 1)  # Its own are wall time.
            report.waited_s = min(max((report.waited_s - lent_s) * on_cpu, polled_s), report.cpu_s)
        wall_s = self._vacated_s + sum(now - since for since in self._held_since.values())
        cpu_s = sum(each.cpu_s - each.waited_s for each in reports)
        cost_s = max(0.0, wall_s - sum(each.delay_s for each in reports))
        usage = work.Usage(wall_s, cost_s, cpu_s)
        turned = work.Turned(reports, usage, now - self._began_at, may_replay)
        turned.lent_s = max(0.0, sum(lent_s for _, lent_s in waits_s))
        turned.waits_s = max(0.0, sum(map(sum, waits_s)))
        turned.spells = self._batons.take_spells()
        turned.may_lend = not (self._gates and self._gates.have_refused())
        return turned

    def _awake_on(self, row: int) -> list[int]:
        return [n for n, each in enumerate(self._children) if each.row == row and not each.report]

    def _vacate(self, row: int) -> None:
        self._vacated_s += time.monotonic() - self._held_since.pop(row)
        self._recalled.discard(row)
        self._tell(work.Vacated(row))

    def _place(self, seat: int, row: int, is_joining: bool = False) -> None:
        turn, child = self._turn, self._children[seat]
        child.row = row
        self._batons.lend_at(seat, turn.gates[row] if turn.gates else None)
        self._batons.should_leave(seat)[0] = False
        has_all = len(self._children) == 1 and turn.present is None  # It may have threads.
        cpus = frozenset(turn.cpus if has_all else [turn.cpus[row]])
        try:
            if turn.is_pinned and child.cpus != cpus:
                child.cpus = cpus
                for thread in syscalls.threads_below(child.pid):
                    with contextlib.suppress(ProcessLookupError):
                        os.sched_setaffinity(thread, cpus)
            if turn.launch is None:
                begin = Begin(
                    turn.step,
                    turn.wants_state,
                    turn.is_replay,
                    turn.seats[row],
                    len(self._first_rows),
                    all_are_idle=turn.all_are_idle,
                    is_probed=turn.is_probed and not is_joining,
                    is_retry=turn.is_retry,
                    is_last=turn.is_last,
                    is_joining=is_joining,
                )
                child.link.send(begin)
        except ConnectionError:
            self._mourn(child)


def await_sleep(pids: Iterable[int]) -> None:
    """A rank reports before it sleeps, and this process often takes its core in between."""
    for rank in map(syscalls.Thread, pids):
        while rank.is_runnable():
            time.sleep(_NAP_S)


def _may_join(report: RankReport | None) -> bool:
    """What it has saved lies in its row's memory, and must be claimed from there."""
    return bool(report and not report.has_left and not any((report.pieces or {}).values()))
