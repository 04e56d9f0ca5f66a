"""Decides which node owns each partition, from what partitions cost and what nodes can do."""

import heapq
import itertools
import math
import operator
import statistics
from collections import Counter, defaultdict, deque
from collections.abc import Mapping, Sequence

from lockstep.controller.core.placement.geometry import Geometry
from lockstep.protocol.control import Work
from lockstep.protocol.graph import Side

OVERLOAD = 1.12
"""A node this far above the mean gives partitions away. Shipping evens out anything less."""

GROSS_OVERLOAD = 1.4
"""This much is no noise, and is answered after one step."""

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
_FINE = 1 / 16  # Of a node's share. Bricks of such partitions come out level.
_NEAR_PARTITIONS = 8192  # Nodes beyond so many have no link to a lost one's neighbours anyway.
_INHERITANCE = 0.04  # Of a node's share: it takes about so much of what was lost, or one partition.


class Costs:
    """What each partition's last two steps cost, on a core of speed 1."""

    def __init__(self, partitions: int) -> None:
        self._last = [[0.0] * partitions for _ in Side]
        self._before = [[0.0] * partitions for _ in Side]
        self.nbytes = [0] * partitions
        self.steps_seen = 0
        self._saved_at: deque[float] = deque(maxlen=4)

    @property
    def step_s(self) -> float:
        """The recent time between saved steps, or 0."""
        times = self._saved_at
        return (times[-1] - times[0]) / (len(times) - 1) if len(times) > 1 else 0.0

    def on_saved(self, now: float) -> None:
        self.steps_seen += 1
        self._saved_at.append(now)

    def on_recovery(self) -> None:
        self._saved_at.clear()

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


def split(geometry: Geometry, costs: Sequence[float], capacity: Mapping[str, float]) -> list[str]:
    """A compact region for each node, which keeps most neighbours together."""
    owners = geometry.divide(range(len(costs)), costs, capacity)
    return [owners[partition] for partition in range(len(costs))]


def fit(
    geometry: Geometry, owners: Sequence[str], costs: Sequence[float], capacity: Mapping[str, float]
) -> list[str]:
    """Adapts a placement to another set of nodes."""
    costs = _with_overheads(costs)
    if _is_outgrown(owners, capacity) or _suits_bricks(costs, capacity):
        return _recut(geometry, owners, costs, capacity, capacity)
    if len(capacity) > MESH_NODES:
        whole = _recut(geometry, owners, costs, capacity, capacity)
        part = _recut(geometry, owners, costs, capacity, _pool(geometry, owners, costs, capacity))
        # Cutting all anew gives the better shapes, and so is worth more moves.
        return whole if moved(owners, whole) <= 2 * moved(owners, part) else part
    return repair(geometry, owners, costs, capacity)


def repair(
    geometry: Geometry, owners: Sequence[str], costs: Sequence[float], capacity: Mapping[str, float]
) -> list[str]:
    """Like `fit`, but moves as few partitions as it can."""
    costs = _with_overheads(costs)
    if _is_outgrown(owners, capacity):
        return _recut(geometry, owners, costs, capacity, capacity)
    owners = _spread_orphans(geometry, owners, costs, capacity)
    if len(capacity) > MESH_NODES or _suits_bricks(costs, capacity):
        return owners
    return _Levelling(geometry, owners, costs, capacity).run([True] * len(owners))


def rebalance(
    geometry: Geometry, owners: Sequence[str], costs: Costs, capacity: Mapping[str, float]
) -> list[str]:
    """Moves partitions off nodes that are overloaded, where that repays the move."""
    last = costs.last()
    if set(owners) <= capacity.keys() and not _is_uneven(owners, costs, capacity):
        return list(owners)
    repays = [n * MOVE_BYTE_S < c * _HORIZON_STEPS for n, c in zip(costs.nbytes, last, strict=True)]
    last = _with_overheads(last)
    if len(capacity) > MESH_NODES or (_suits_bricks(last, capacity) and any(repays)):
        return fit(geometry, owners, last, capacity)
    owners = _spread_orphans(geometry, owners, last, capacity)
    return _Levelling(geometry, owners, last, capacity).run(repays)


def moved(before: Sequence[str], after: Sequence[str]) -> int:
    return sum(map(operator.ne, before, after))


def _suits_bricks(costs: Sequence[float], capacity: Mapping[str, float]) -> bool:
    """Whether it is best to cut the whole run anew: a few nodes, each with many partitions."""
    return len(capacity) <= MESH_NODES and max(costs) <= _FINE * sum(costs) / len(capacity)


def _is_outgrown(owners: Sequence[str], capacity: Mapping[str, float]) -> bool:
    """Whether so many nodes have come or gone that a placement is not worth keeping."""
    shares = sum(capacity[name] for name in set(owners) & capacity.keys()) / sum(capacity.values())
    orphans = sum(owner not in capacity for owner in owners)
    return shares < 1 - _RESPLIT_SHARE or orphans > _RESPLIT_SHARE * len(owners)


def _spread_orphans(
    geometry: Geometry, owners: Sequence[str], costs: Sequence[float], capacity: Mapping[str, float]
) -> list[str]:
    """Shares out what lost nodes owned: to spares, and in small parts to the nodes around it.

    Those have links to most of its neighbours already.
    """
    orphans = [partition for partition, owner in enumerate(owners) if owner not in capacity]
    if not orphans:
        return list(owners)
    load, lost = loads(owners, costs), sum(costs[each] for each in orphans)
    heirs = min(len(orphans), math.ceil(lost / sum(costs) * len(capacity) / _INHERITANCE))
    anchors = {name: orphans[0] for name in capacity if name not in load}
    wanted = min(max(heirs, MESH_NODES), len(capacity))
    near = itertools.islice(geometry.outwards(orphans), _NEAR_PARTITIONS)
    for partition in itertools.chain(near, range(len(owners))):
        if len(anchors) >= wanted:
            break
        if owners[partition] in capacity:
            anchors.setdefault(owners[partition], partition)
    emptiest = sorted((load[name] / capacity[name], at, name) for at, name in enumerate(anchors))
    shares: defaultdict[str, float] = defaultdict(float)
    for cost in sorted((costs[each] for each in orphans), reverse=True):
        level, at, name = emptiest[0]
        shares[name] += cost
        heapq.heapreplace(emptiest, (level + cost / capacity[name], at, name))
    placed = geometry.divide(orphans, costs, shares, anchors)
    return [placed.get(partition, owner) for partition, owner in enumerate(owners)]


def _recut(
    geometry: Geometry,
    owners: Sequence[str],
    costs: Sequence[float],
    capacity: Mapping[str, float],
    pool: Mapping[str, float],
) -> list[str]:
    """Cuts the partitions of the nodes in `pool`, and of lost nodes, into new regions.

    A region has a bounded number of neighbours, so links do not grow with the cluster.
    """
    loose = [p for p, owner in enumerate(owners) if owner in pool or owner not in capacity]
    if not loose:
        return list(owners)
    cut = geometry.divide(loose, costs, pool)
    # Nodes of one size can trade regions, so each takes the one of which it has most already.
    heirs: dict[str, str] = {}
    idle = dict(pool)
    for (region, owner), _ in Counter((cut[each], owners[each]) for each in loose).most_common():
        if region not in heirs and idle.get(owner) == pool[region]:
            heirs[region] = owner
            del idle[owner]
    rest = sorted((region for region in pool if region not in heirs), key=pool.__getitem__)
    heirs.update(zip(rest, sorted(idle, key=pool.__getitem__), strict=True))
    return [heirs[cut[p]] if p in cut else owner for p, owner in enumerate(owners)]


def _pool(
    geometry: Geometry, owners: Sequence[str], costs: Sequence[float], capacity: Mapping[str, float]
) -> dict[str, float]:
    """The scattered, the overloaded and the idle, and as many more as they need to even out."""
    load, mean = loads(owners, costs), sum(costs) / sum(capacity.values())
    regions = list(geometry.regions(owners))
    counts = Counter(owners[region[0]] for region in regions)
    # A splinter can vanish only into a region beside it.
    beside = {
        owners[geometry.beside(region[0])[-1]]
        for region in regions
        if sum(costs[each] for each in region) < load[owners[region[0]]] / 3
    }
    grain = loads(owners, [cost * cost for cost in costs])  # Over a load: its typical partition.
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


def loads(owners: Sequence[str], costs: Sequence[float]) -> defaultdict[str, float]:
    load: defaultdict[str, float] = defaultdict(float)
    for owner, cost in zip(owners, costs, strict=True):
        load[owner] += cost
    return load


def _is_uneven(owners: Sequence[str], costs: Costs, capacity: Mapping[str, float]) -> bool:
    """Whether some node was grossly overloaded in the last step, or overloaded twice running."""

    def relative(costs: Sequence[float]) -> dict[str, float]:
        mean = sum(costs) / sum(capacity.values()) or 1.0
        return {name: load / capacity[name] / mean for name, load in loads(owners, costs).items()}

    last, before = relative(costs.last()), relative(costs.before())
    return any(last[n] > GROSS_OVERLOAD or min(last[n], before[n]) > OVERLOAD for n in last)


class _Levelling:
    """Gives one partition at a time from the fullest node to the emptiest."""

    def __init__(
        self,
        geometry: Geometry,
        owners: Sequence[str],
        costs: Sequence[float],
        capacity: Mapping[str, float],
    ) -> None:
        self._geometry = geometry
        self._costs = costs
        self._owners = list(owners)
        self._capacity = capacity
        self._held: dict[str, list[int]] = {name: [] for name in capacity}
        self._load = dict.fromkeys(capacity, 0.0)
        for partition, owner in enumerate(owners):
            self._held[owner].append(partition)
            self._load[owner] += costs[partition] / capacity[owner]
        self._emptiest = sorted((load, name) for name, load in self._load.items())

    def run(self, movable: list[bool]) -> list[str]:
        mean = sum(self._costs) / sum(self._capacity.values())
        fullest = sorted((-load, name) for name, load in self._load.items())
        while fullest:
            load, donor = heapq.heappop(fullest)
            receiver = self._receiver()
            if -load < mean * 1.02 and self._held[receiver]:
                break
            choices = [
                (peak * (1 + 0.02 * self._faces_cut(each, donor, receiver)), each)
                for each in self._held[donor]
                if movable[each]
                and (peak := self._peak_after(each, donor, receiver)) < 0.98 * self._load[donor]
            ]
            if choices:
                _, partition = min(choices)
                movable[partition] = False
                self._held[donor].remove(partition)
                self._change(donor, -self._costs[partition])
                self._give(partition, receiver)
                heapq.heappush(fullest, (-self._load[donor], donor))
        return self._owners

    def _peak_after(self, partition: int, donor: str, receiver: str) -> float:
        cost = self._costs[partition]
        return max(
            self._load[donor] - cost / self._capacity[donor],
            self._load[receiver] + cost / self._capacity[receiver],
        )

    def _faces_cut(self, partition: int, donor: str, receiver: str) -> float:
        """The share of a partition's faces that its move would add to the halo traffic."""
        around = [self._owners[each] for each in self._geometry.beside(partition)]
        return (around.count(donor) - around.count(receiver)) / len(around)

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
