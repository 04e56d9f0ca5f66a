"""On how many nodes a gang's steps are shortest. See journal/sizing-gangs.md.

More nodes share the work, and make each exchange between the ranks dearer. A gang begins where its
program's estimate and the network's round trip say. From then on its measured steps decide.
"""

import math
from collections import Counter, deque
from collections.abc import Callable, Sequence
from typing import NamedTuple

from lockstep.protocol.control import Work
from lockstep.protocol.gang import roams
from lockstep.protocol.record import RunRecord, RunSpec

_LINK_S, _MPI_S = 1e-4, 1e-5  # What a message costs beside the network's round trip.
_TRIPS_MAX = 6  # Over the usual: so long can exchanges take where machines stall.
_BYTE_S = 1e-8  # For a node to save it twice, on a poor network or disk.
_TICK_S = 1e-6  # No step is shorter.
_ALIKE = 1.2  # Sizes or speeds that are closer than this cannot be told apart.
_FAR = 1.5
_ERRORS = (
    0.5,
    2.0,
)  # By so much the estimate of the exchanges may be off, against that of the work.
_LEEWAY = 1.05  # In favour of all that is offered, since estimates know little of the analysis.
_NODE_PRICE = 0.04  # An exponent: twice the nodes must be 3% faster.
_GAIN_MIN = 0.02

_SAMPLE_S, _SAMPLES_MAX, _RECENT = 0.7, 64, 5
_MOVE_STEPS, _TRIAL_STEPS = 3, 6  # Until a move takes effect, and until it can be undone.
_FIRST_STEP_LOSS = 0.5  # Of a step, for the new lists and links after a launch.
_TRIAL_RATIO = 0.75
_PATIENCE, _PATIENCE_MAX = 10, 200  # Times what a trial is expected to cost.
_HOPE_MIN = 0.01  # Of the rest of the run: what a trial may cost that promises nothing.


class _Pace(NamedTuple):
    """A mean over some steps on the same nodes."""

    steps: float
    cores: float
    step_s: float
    waits_s: float  # In which the ranks waited, and no other work had their cores.
    simulation_s: float  # This and the next are core-seconds.
    analysis_s: float


class _Left(NamedTuple):
    """A size that the gang has had."""

    pace: _Pace
    at_s: float  # Of the measured time.


class Size(NamedTuple):
    nodes: int
    gain: float  # The present step's time, over that on so many.


def is_sized(spec: RunSpec) -> bool:
    """Whether the leader chooses its number of nodes by its steps."""
    return spec.is_gang and spec.policy.moves and not (spec.independent or spec.nodes_max)


class GangSize:
    """For one run, from its start or resume. A new leader measures again."""

    def __init__(self, record: RunRecord) -> None:
        self._spec = record.spec
        self._is_inherited = record.phase.active  # Its size is the best guess.
        self._nodes: frozenset[str] = frozenset()
        self._samples: deque[_Pace] = deque(maxlen=_SAMPLES_MAX)  # On those nodes.
        self._open: list[_Pace] = []  # The steps of the next sample.
        self._pace: _Pace | None = None  # Of the latest samples, once there are two.
        self._left: dict[int, _Left] = {}
        self._last_size = 0  # Until it has been compared with the present one.
        self._hands_over = False  # Nodes that it has left still had its partitions' copies.
        self._expected_s = 0.0
        self._best: dict[int, _Pace] = {}  # By size: when it lost least. Networks have bad spells.
        self._visits = Counter[int]()
        self._last: tuple[object, float] = (None, 0.0)  # What would follow it, and when it ended.
        self._analysis_s = self._measured_s = 0.0
        self._launch_s, self._nbytes = 1.0, 0
        self._round_trip_s, self._node_cores = 0.0, 1.0

    def on_analysed(self, works: Sequence[Work]) -> None:
        self._analysis_s = sum(sum(work.costs_s) for work in works)

    def on_saved(
        self, record: RunRecord, works: Sequence[Work], at: float, cores_of: Callable[[str], int]
    ) -> None:
        """The record's last saved step was computed `at` that time."""
        self._spec, layout = record.spec, record.plan.placement(record.saved)
        if not record.spec.is_gang:
            return
        stint = (record.generation, layout.nodes, layout.owners)
        (expected, since), self._last = self._last, ((stint, record.saved + 1), at)
        turn_s, cores = max(work.turn_s for work in works), sum(map(cores_of, layout.nodes))
        self._nbytes = sum(sum(work.nbytes) for work in works)
        # A user's rank may leave its work to another process, whose CPU time is not counted.
        costs_s = [
            max(cost_s, 0.0 if record.spec.exchanges else work.engaged_core_s / len(work.costs_s))
            for work in works
            for cost_s in work.costs_s
        ]
        # Fixed ranks cannot even out their work, so the costliest sets the pace.
        simulation_s = sum(costs_s) if record.spec.ranks_max else max(costs_s) * len(costs_s)
        step = _Pace(1, max(cores, 1), at - since, 0.0, simulation_s, self._analysis_s)
        if self._nodes != frozenset(layout.nodes):
            self._leave_for(frozenset(layout.nodes))
        # A step that began in a hand-over counts only if it is far worse than was expected.
        is_unusual, self._hands_over = self._hands_over, record.plan.owners != self._nodes
        if expected != (stint, record.saved):
            is_unusual = True
            if isinstance(expected, tuple) and expected[0][0] == record.generation:
                self._launch_s = max(0.0, step.step_s - turn_s)
            if self._samples or self._open:
                return
            step = step._replace(step_s=turn_s + step.analysis_s / step.cores)
        if is_unusual and self._last_size and step.step_s < _FAR * self._expected_s:
            return
        ranks_s = simulation_s / self._at_once(step.cores)
        waits_s = min(turn_s - ranks_s, step.step_s - self._busy_s(step, step.cores))
        self._add(step._replace(waits_s=max(0.0, waits_s)))

    def face(self, record: RunRecord, round_trip_s: float, node_cores: float) -> None:
        """Tells it of the cluster as it is now."""
        self._spec, self._round_trip_s, self._node_cores = record.spec, round_trip_s, node_cores

    def choose(self, record: RunRecord, least: int, most: int, held: int) -> int:
        """A size within these bounds. The run was last given `held` nodes."""
        if not (self._pace or self._left or self._is_inherited):
            return self._safest(least, most)
        layouts, now = record.plan.layouts, len(self._nodes)
        if not (self._pace and layouts and self._nodes == frozenset(layouts[-1].nodes)):
            return max(least, min(held or most, most))
        best, steps = self._fastest(least, most), record.last_step - record.saved - _MOVE_STEPS
        if not least <= now <= most:
            return best if self.is_harmed_by(forced := max(least, min(now, most)), best) else forced
        if self._score(best) < (1 - _GAIN_MIN) * self._score(now):
            return best if self._pays(best, steps) else now
        nearest = (int(now * _TRIAL_RATIO), math.ceil(now / _TRIAL_RATIO))
        trials = {max(least, min(each, most)) for each in nearest} - {now}
        return min((e for e in trials if self._is_due(e, steps)), key=self._score, default=now)

    def is_harmed_by(self, other: int, nodes: int) -> bool:
        """Whether that size would plainly be slower than `nodes`."""
        if not (self._pace or self._spec.exchanges):
            return nodes > _ALIKE * other
        return self._step_s(other) > _ALIKE * self._step_s(nodes)

    def fewer(self) -> Size | None:
        """The best size below the present one."""
        if not self._pace or len(self._nodes) < 2:
            return None
        best = self._fastest(1, len(self._nodes) - 1)
        return Size(best, self._pace.step_s / self._step_s(best))

    def waits_for_network(self) -> bool:
        """Whether that explains much of the ranks' waits."""
        if not self._pace or len(self._nodes) < 2:
            return False
        if self._spec.exchanges:
            return _TRIPS_MAX * self._exchanges_s(len(self._nodes)) > self._pace.waits_s > 0
        return self._round_trip_s > _LINK_S and self._pace.waits_s > 0

    def _fastest(self, least: int, most: int) -> int:
        measured = (each for each in self._left if least <= each <= most)
        return min([*_sizes(least, most), *measured], key=self._score)

    def _safest(self, least: int, most: int) -> int:
        """The size that loses least against the best one, whichever way the estimates err."""
        if not self._spec.exchanges:
            return most
        regrets = dict.fromkeys(_sizes(least, most), 1.0)
        for error in _ERRORS:
            times_s = {nodes: self._estimate_s(nodes, error) for nodes in regrets}
            best_s = min(times_s.values())
            regrets = {n: max(regret, times_s[n] / best_s) for n, regret in regrets.items()}
        safest = min(regrets, key=regrets.__getitem__)
        return safest if _LEEWAY * regrets[safest] < regrets[most] else most

    def _estimate_s(self, nodes: int, error: float = 1.0) -> float:
        busy_s = self._spec.step_core_s / self._at_once(nodes * self._node_cores)
        saving_s = self._spec.snapshot_bytes * _BYTE_S / nodes
        return max(busy_s + error * self._exchanges_s(nodes), saving_s, _TICK_S)

    def _leave_for(self, nodes: frozenset[str]) -> None:
        if self._pace:
            self._expected_s = max(self._pace.step_s, self._step_s(len(nodes)))
            size = self._last_size = len(self._nodes)
            self._left = {n: each for n, each in self._left.items() if not _are_alike(n, size)}
            self._left[size] = _Left(self._pace, self._measured_s)
            self._visits[size] += 1
        self._nodes, self._pace, self._open = nodes, None, []
        self._samples.clear()

    def _add(self, step: _Pace) -> None:
        self._open.append(step)
        self._measured_s += step.step_s
        if sum(each.step_s for each in self._open) < _SAMPLE_S:
            return
        self._samples.append(_mean(self._open))
        self._open = []
        if len(self._samples) < 2:
            return
        ratios = [self._samples[at].step_s / self._pace.step_s for at in (-2, -1) if self._pace]
        if ratios and (min(ratios) > _FAR or max(ratios) < 1 / _FAR):  # The older ones are void.
            self._samples = deque([*self._samples][-2:], _SAMPLES_MAX)
        # Without the slowest, which may have met a stall.
        recent = sorted([*self._samples][-_RECENT:], key=lambda each: each.step_s)
        pace = self._pace = _mean(recent[:-1])
        size = len(self._nodes)
        if self._last_size:
            self._arrive(pace, size)
        self._best[size] = min(pace, self._best.get(size, pace), key=self._lost_s)

    def _arrive(self, pace: _Pace, size: int) -> None:
        """Takes the first pace after a move."""
        before, self._last_size = self._last_size, 0
        for nodes, left in self._left.items() if size > before else ():
            # The spell that drove it off the larger sizes may be over. That is believed once.
            scaled_s = left.pace.waits_s * math.log(size, nodes) if nodes > size else 0.0
            if pace.waits_s < scaled_s / _FAR and nodes in self._best:
                self._left[nodes] = left._replace(pace=self._best.pop(nodes))
        if _are_alike(before, size):
            return
        # So soon after a move, other work is due to the other size, and must not pass for drift.
        more_s = pace.simulation_s - self._left[before].pace.simulation_s

        def shifted(old: _Pace) -> _Pace:
            return old._replace(simulation_s=old.simulation_s + more_s)

        self._left = {n: each._replace(pace=shifted(each.pace)) for n, each in self._left.items()}
        self._best = {n: shifted(each) for n, each in self._best.items()}

    def _lost_s(self, pace: _Pace) -> float:
        return pace.step_s - self._busy_s(pace, pace.cores)

    def _score(self, nodes: int, now: _Pace | None = None) -> float:
        return self._step_s(nodes, now) * math.pow(nodes, _NODE_PRICE)

    def _step_s(self, nodes: int, now: _Pace | None = None) -> float:
        """From the nearest size that has been measured, with the work as it is `now`."""
        if (now := now or self._pace) is None:
            return self._estimate_s(nodes)
        size = len(self._nodes)
        known = {n: e.pace for n, e in self._left.items() if not _are_alike(n, size)} | {size: now}
        near = min(known, key=lambda n: (n == 1 < nodes, abs(math.log(n / nodes))))
        then = known[near]
        if near == 1:
            waits_s = self._exchanges_s(nodes)
        else:
            waits_s = then.waits_s * (math.log(nodes) / math.log(near) - 1)
        busy_s = self._busy_s(now, nodes * now.cores / size) - self._busy_s(then, then.cores)
        # Time between the turns may go to saving, which more nodes share too.
        saving_s = max(0.0, min(self._lost_s(then) - then.waits_s, self._nbytes * _BYTE_S / near))
        return max(then.step_s + busy_s + waits_s + saving_s * (near / nodes - 1), _TICK_S)

    def _exchanges_s(self, nodes: int) -> float:
        """Each takes about a round trip for each doubling of the nodes."""
        trip_s = self._round_trip_s + (_LINK_S if self._spec.ranks_max else _MPI_S)
        return self._spec.exchanges * trip_s * math.log2(nodes)

    def _at_once(self, cores: float) -> float:
        """How many cores the ranks keep busy. Fixed ones wait for the fullest."""
        ranks = self._spec.ranks
        if self._spec.ranks_max or roams(ranks, round(cores)):
            return min(ranks, cores)
        return ranks / math.ceil(ranks / cores)

    def _busy_s(self, work: _Pace, cores: float) -> float:
        return work.simulation_s / self._at_once(cores) + work.analysis_s / cores

    def _move_s(self, nodes: int) -> float:
        return self._launch_s + _FIRST_STEP_LOSS * self._step_s(nodes)

    def _pays(self, nodes: int, steps: int) -> bool:
        """Once staying has cost as much as a move, if the `steps` to come pay for one back too."""
        size, move_s, losses = len(self._nodes), self._move_s(nodes), [0.0]
        price = math.pow(size, _NODE_PRICE)
        for each in reversed(self._samples):
            if (loss_s := each.step_s - self._score(nodes, each) / price) <= 0:
                break
            losses.append(loss_s * each.steps)
        gain_s = self._step_s(size) - self._score(nodes) / price
        is_sure = sum(losses) - max(losses) > move_s or len(losses) > _SAMPLES_MAX
        return is_sure and gain_s * steps > 2 * move_s

    def _is_due(self, nodes: int, steps: int) -> bool:
        """Whether to try a size that does not seem better. Only measuring shows if it still is."""
        assert self._pace is not None
        pace, size = self._pace, len(self._nodes)
        if len(self._samples) < _RECENT:
            return False
        loss_s = max(0.0, self._step_s(nodes) - pace.step_s)
        cost_s = _TRIAL_STEPS * loss_s + 2 * self._move_s(size)
        beyond = ((n, best) for n, best in self._best.items() if (n - size) * (nodes - size) > 0)
        once_s = (self._busy_s(pace, n * pace.cores / size) + self._lost_s(b) for n, b in beyond)
        hope_s = pace.step_s - _ALIKE * min(once_s, default=math.inf)
        # Without estimates nothing but a trial tells work from a wait, so the first is early.
        patience, since_s = _PATIENCE * bool(self._spec.exchanges), 0.0
        for known in (n for n in self._left if _are_alike(n, nodes)):
            patience = _PATIENCE * self._visits[known] ** 2 if hope_s > 0 else _PATIENCE_MAX
            since_s = self._left[known].at_s
        has_rested = self._measured_s - since_s >= min(patience, _PATIENCE_MAX) * cost_s
        return has_rested and max(hope_s, _HOPE_MIN * pace.step_s) * steps >= cost_s


def _sizes(least: int, most: int) -> list[int]:
    """Not every one: they lie a fifth apart."""
    sizes = [least]
    while sizes[-1] < most:
        sizes.append(min(most, math.ceil(sizes[-1] * _ALIKE)))
    return sizes


def _are_alike(one: int, other: int) -> bool:
    return max(one, other) < _ALIKE * min(one, other)


def _mean(paces: Sequence[_Pace]) -> _Pace:
    steps = sum(each.steps for each in paces)
    columns = zip(*([value * each.steps for value in each[1:]] for each in paces), strict=True)
    return _Pace(steps, *(sum(column) / steps for column in columns))
