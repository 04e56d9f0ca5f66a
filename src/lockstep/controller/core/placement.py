"""Decides which node owns each partition, from what partitions cost and what nodes can do."""

import heapq
import itertools
import statistics
from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence

from lockstep.protocol.control import Work
from lockstep.protocol.graph import Side

OVERLOAD = 1.12
"""A node this far above the mean gives partitions away. Shipping evens out anything less."""

DRAIN_BELOW = 0.5
"""A node this much slower than the median would hold up every halo round, so it owns nothing."""

MESH_NODES = 17
"""Up to so many nodes are all linked for shipping anyway, so a partition may go to any of them."""

MOVE_BYTE_S = 4e-9
CHEAP = 0.01
"""Traffic that takes less than this share of the work is not worth avoiding."""

_POOL_LEEWAY = 1.08
_HORIZON_STEPS = 3
_RESPLIT_SHARE = 0.3


class Costs:
    """What each partition's last two steps cost, on a core of speed 1."""

    def __init__(self, partitions: int) -> None:
        self._last = [[0.0] * partitions for _ in Side]
        self._before = [[0.0] * partitions for _ in Side]
        self.nbytes = [0] * partitions
        self.steps_seen = 0

    def learn(self, side: Side, work: Work) -> None:
        last, before = self._last[side], self._before[side]
        for partition, cost_s, nbytes in zip(
            work.partitions, work.costs_s, work.nbytes, strict=True
        ):
            before[partition], last[partition] = last[partition], cost_s
            if side is Side.SIMULATION:
                self.nbytes[partition] = nbytes

    def last(self) -> list[float]:
        return [a + b for a, b in zip(*self._last, strict=True)]

    def ship_cheaply(self) -> bool:
        return MOVE_BYTE_S * sum(self.nbytes) <= CHEAP * sum(self.last())

    def before(self) -> list[float]:
        return [a + b for a, b in zip(*self._before, strict=True)]


def capacities(cores: Mapping[str, int], speeds: Mapping[str, float]) -> dict[str, float]:
    """Leaves out the slow nodes. Small differences of speed are noise, and are ignored."""
    typical = statistics.median_high(speeds.values())
    relative = {name: speeds[name] / typical for name in cores}
    return {
        name: cores[name] * (1.0 if speed > 0.85 else speed)
        for name, speed in relative.items()
        if speed >= DRAIN_BELOW
    }


def split(costs: Sequence[float], capacity: Mapping[str, float]) -> list[str]:
    """Consecutive runs of partitions, which keeps most neighbours on one node."""
    names, scale = list(capacity), sum(costs) / sum(capacity.values())
    ends = list(itertools.accumulate(scale * capacity[name] for name in names))
    owners, index, reached = [], 0, 0.0
    for cost in costs:
        while index + 1 < len(names) and reached + cost / 2 > ends[index]:
            index += 1
        owners.append(names[index])
        reached += cost
    return owners


def fit(owners: Sequence[str], costs: Sequence[float], capacity: Mapping[str, float]) -> list[str]:
    """Adapts a placement to another set of nodes."""
    if len(capacity) > MESH_NODES and not _is_outgrown(owners, capacity):
        return _recut(owners, costs, capacity)
    return repair(owners, costs, capacity)


def repair(
    owners: Sequence[str], costs: Sequence[float], capacity: Mapping[str, float]
) -> list[str]:
    """Like `fit`, but moves as few partitions as it can, wherever they fall."""
    if _is_outgrown(owners, capacity):
        return split(costs, capacity)
    return _Levelling(owners, costs, capacity).run([True] * len(owners))


def bequeath(
    owners: Sequence[str], partner_of: Mapping[str, str], capacity: Mapping[str, float]
) -> list[str] | None:
    """Gives all that a lost node owned to its partner, if each has one left to take it.

    That moves no piece and opens few links, and leaves the balance to shipping.
    """
    heirs = [owner if owner in capacity else partner_of[owner] for owner in owners]
    return None if _is_outgrown(owners, capacity) or set(heirs) - capacity.keys() else heirs


def rebalance(owners: Sequence[str], costs: Costs, capacity: Mapping[str, float]) -> list[str]:
    """Moves partitions off nodes that were overloaded twice running, where that repays the move."""
    last = costs.last()
    if set(owners) <= capacity.keys() and not (
        _overloaded(owners, last, capacity) & _overloaded(owners, costs.before(), capacity)
    ):
        return list(owners)
    repays = [n * MOVE_BYTE_S < c * _HORIZON_STEPS for n, c in zip(costs.nbytes, last, strict=True)]
    if len(capacity) <= MESH_NODES:
        return _Levelling(owners, last, capacity).run(repays)
    return _recut(owners, last, capacity)


def _is_outgrown(owners: Sequence[str], capacity: Mapping[str, float]) -> bool:
    """Whether so many nodes have come or gone that a placement is not worth keeping."""
    shares = sum(capacity[name] for name in set(owners) & capacity.keys()) / sum(capacity.values())
    orphans = sum(owner not in capacity for owner in owners)
    return shares < 1 - _RESPLIT_SHARE or orphans > _RESPLIT_SHARE * len(owners)


def _recut(
    owners: Sequence[str], costs: Sequence[float], capacity: Mapping[str, float]
) -> list[str]:
    """Pools the nodes that are out of balance, and cuts their partitions into new runs.

    A run has a bounded number of neighbours, so links do not grow with the cluster.
    """
    costs = _with_overheads(costs)
    pool = _pool(owners, costs, capacity)
    loose = [p for p, owner in enumerate(owners) if owner in pool or owner not in capacity]
    if not loose:
        return list(owners)
    cut = split([costs[each] for each in loose], pool)
    # Nodes of one size can trade runs, so each takes the one of which it has most already.
    heirs: dict[str, str] = {}
    idle = dict(pool)
    overlaps = Counter(zip(cut, (owners[each] for each in loose), strict=True))
    for (run, owner), _ in overlaps.most_common():
        if run not in heirs and idle.get(owner) == pool[run]:
            heirs[run] = owner
            del idle[owner]
    rest = sorted((run for run in pool if run not in heirs), key=pool.__getitem__)
    heirs.update(zip(rest, sorted(idle, key=pool.__getitem__), strict=True))
    placed = list(owners)
    for partition, run in zip(loose, cut, strict=True):
        placed[partition] = heirs[run]
    return placed


def _pool(
    owners: Sequence[str], costs: Sequence[float], capacity: Mapping[str, float]
) -> dict[str, float]:
    """The scattered, the overloaded and the idle, and as many more as they need to even out."""
    load, mean = _loads(owners, costs), sum(costs) / sum(capacity.values())
    runs = [
        (owner, sum(cost for _, cost in run))
        for owner, run in itertools.groupby(zip(owners, costs, strict=True), lambda pair: pair[0])
    ]
    counts = Counter(owner for owner, _ in runs)
    # A splinter can vanish only into the run beside it.
    beside = {
        before
        for (before, _), (owner, cost) in itertools.pairwise(runs)
        if counts[owner] > 1 and cost < load[owner] / 3
    }
    grain = _loads(owners, [cost * cost for cost in costs])  # Over a load: its typical partition.
    pool, settled = set(), []
    for name, cores in capacity.items():
        leeway = max((OVERLOAD - 1) * mean * cores, 0.6 * grain[name] / (load[name] or 1))
        if counts[name] == 1 and name not in beside and abs(load[name] - mean * cores) <= leeway:
            settled.append(name)
        else:
            pool.add(name)
    cores = sum(capacity[name] for name in capacity if name in pool)
    work = sum(costs) - sum(load[name] for name in settled)
    settled.sort(key=lambda name: load[name] / capacity[name])
    while settled and not mean * cores / _POOL_LEEWAY <= work <= mean * cores * _POOL_LEEWAY:
        name = settled.pop(0 if work > mean * cores else -1)
        pool.add(name)
        cores, work = cores + capacity[name], work + load[name]
    return {name: size for name, size in capacity.items() if name in pool}


def _with_overheads(costs: Sequence[float]) -> list[float]:
    floor = 0.01 * statistics.fmean(costs) or 1.0  # Even a free partition has some.
    return [max(cost, floor) for cost in costs]


def _loads(owners: Sequence[str], costs: Sequence[float]) -> defaultdict[str, float]:
    load: defaultdict[str, float] = defaultdict(float)
    for owner, cost in zip(owners, costs, strict=True):
        load[owner] += cost
    return load


def _overloaded(
    owners: Sequence[str], costs: Sequence[float], capacity: Mapping[str, float]
) -> set[str]:
    load = _loads(owners, costs)
    limit = OVERLOAD * sum(costs) / sum(capacity.values())
    return {name for name in load if load[name] > limit * capacity[name]}


class _Levelling:
    """Gives one partition at a time from the fullest node to the emptiest."""

    def __init__(
        self, owners: Sequence[str], costs: Sequence[float], capacity: Mapping[str, float]
    ) -> None:
        self._costs = _with_overheads(costs)
        self._owners = list(owners)
        self._capacity = capacity
        self._homes = split([1.0] * len(owners), capacity)
        self._held: dict[str, list[int]] = {name: [] for name in capacity}
        self._load = dict.fromkeys(capacity, 0.0)
        for partition, owner in enumerate(owners):
            if owner in capacity:
                self._held[owner].append(partition)
                self._load[owner] += self._costs[partition] / capacity[owner]
        self._emptiest = sorted((load, name) for name, load in self._load.items())

    def run(self, movable: list[bool]) -> list[str]:
        orphans = [p for p, owner in enumerate(self._owners) if owner not in self._capacity]
        for partition in sorted(orphans, key=lambda each: -self._costs[each]):
            self._give(partition, self._receiver())
        mean = sum(self._costs) / sum(self._capacity.values())
        fullest = sorted((-load, name) for name, load in self._load.items())
        while fullest:
            load, donor = heapq.heappop(fullest)
            receiver = self._receiver()
            if -load < mean * 1.02 and self._held[receiver]:
                break
            choices = [
                (self._peak_after(each, donor, receiver), each)
                for each in self._held[donor]
                if movable[each]
            ]
            if choices and (best := min(choices))[0] < 0.98 * self._load[donor]:
                partition = best[1]
                movable[partition] = False
                self._held[donor].remove(partition)
                self._change(donor, -self._costs[partition])
                self._give(partition, receiver)
                heapq.heappush(fullest, (-self._load[donor], donor))
        return self._owners

    def _peak_after(self, partition: int, donor: str, receiver: str) -> float:
        cost = self._costs[partition]
        peak = max(
            self._load[donor] - cost / self._capacity[donor],
            self._load[receiver] + cost / self._capacity[receiver],
        )
        # Going home undoes scatter, which costs halo traffic.
        return peak * (0.99 if self._homes[partition] == receiver else 1.0)

    def _receiver(self) -> str:
        while self._emptiest[0][0] != self._load[self._emptiest[0][1]]:
            heapq.heappop(self._emptiest)
        return self._emptiest[0][1]

    def _give(self, partition: int, node: str) -> None:
        self._owners[partition] = node
        self._held[node].append(partition)
        self._change(node, self._costs[partition])

    def _change(self, node: str, cost: float) -> None:
        self._load[node] += cost / self._capacity[node]
        heapq.heappush(self._emptiest, (self._load[node], node))
