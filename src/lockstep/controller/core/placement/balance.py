"""Decides which node owns each partition, from what partitions cost and what nodes can do.

A node's rate is the cost that it works off in a second, and its load is its partitions' cost over
that. A step lasts about as long as the highest load.
"""

import heapq
import itertools
import math
import operator
import statistics
from collections import Counter, defaultdict, deque
from collections.abc import Mapping, Sequence

from lockstep.controller.core.placement.costs import Costs
from lockstep.controller.core.placement.geometry import Geometry, Place

_CLOCK_NOISE = 0.2

_GAIN_MIN = 0.03  # Of a step.
_PATIENCE_STEPS, _PATIENCE_S = 0.1, 0.05  # So much must have been lost before anything moves.
_STALENESS = 1.5  # A cut is out of date when it takes effect, by so many steps' mean change.
_HIDDEN = 1.3  # Of an even step. Up to this length, shipping does well enough.
_RISE = 0.15  # Of a node's share. A partition that gains more in a step is in a moving spot.
_DOUBT = 1.1  # A partition may cost so much more on another node, since rates are inexact.
_MOVE_BYTE_S = 4e-9
_HORIZON_STEPS = 10
_LEEWAY_MAX = 0.08
_NEARLY = 0.7  # Room for so much of a partition counts as one, lest noise leave a node empty.
_MESH_NODES = 17  # So many are all linked for shipping anyway, so a partition may go to any.

_RESPLIT_SHARE = 0.3
_NEAR_PARTITIONS = 8192  # Nodes beyond so many have no link to a lost one's neighbours anyway.
_INHERITANCE = 0.04  # Of a node's share: it takes about so much of what was lost, or one partition.

Rates = Mapping[str, float]


def denoised(clocks: Mapping[str, float]) -> dict[str, float]:
    """Probes cannot tell like CPUs apart. A true difference still shows, as a cost."""
    usual = statistics.median_high(clocks.values())
    return {n: usual if abs(math.log(x / usual)) < _CLOCK_NOISE else x for n, x in clocks.items()}


class Balancer:
    def __init__(self, geometry: Geometry) -> None:
        self.geometry = geometry
        self._places: dict[str, Place] = {}  # Kept for a node that is away, which so returns there.
        self._before: Sequence[float] = ()
        self._changes: deque[float] = deque([0.0], maxlen=8)
        self._lost_s = 0.0

    def cut(self, owners: Sequence[str], costs: Sequence[float], rates: Rates) -> list[str]:
        """A compact region for each node, in proportion to its rate and near its present one."""
        places = self._places
        places.update(self.geometry.centres(owners))
        if owners:
            load = _sums(owners, costs)
            fullest = sorted(load, key=lambda name: -load[name] / rates.get(name, 1e-9))
            for name, host in zip([n for n in rates if n not in places], itertools.cycle(fullest)):
                places[name] = places[host]
        cells, costs = range(len(costs)), _capped(costs, rates)
        # Unlike partitions leave any cut a little uneven, so one that is no worse may stay.
        leeway = min(_LEEWAY_MAX, (max(costs) / sum(costs) - 1 / len(costs)) * len(rates))
        cut = self.geometry.divide(cells, costs, _rooms(costs, rates), places, owners, leeway)
        return [cut[partition] for partition in cells]

    def repair(self, owners: Sequence[str], costs: Sequence[float], rates: Rates) -> list[str]:
        """Moves only what has lost its node, unless very many nodes have come or gone."""
        orphans = [partition for partition, owner in enumerate(owners) if owner not in rates]
        kept = sum(rates[name] for name in rates.keys() & owners) / sum(rates.values())
        if max(1 - kept, len(orphans) / len(costs)) > _RESPLIT_SHARE:
            return self.cut(owners, costs, rates)
        if not orphans:
            return list(owners)
        self._places.update(self.geometry.centres(owners))
        placed = self._spread(orphans, owners, costs, rates)
        return [placed.get(partition, owner) for partition, owner in enumerate(owners)]

    def rebalance(
        self, owners: Sequence[str], costs: Sequence[float], rates: Rates, seen: Costs
    ) -> Sequence[str]:
        """A new cut, if it pays. Call it once for each step."""
        level_s, loads = sum(costs) / sum(rates.values()), _loads(owners, costs, rates)
        peak_s, excess_s = max(loads.values()), _excess_s(loads, level_s)
        step_s = seen.step_s or peak_s
        # The more the fullest node idles, the less often it is the one that others wait for.
        loss_s = (peak_s - level_s) * min(1.0, peak_s / step_s) ** 2
        stale_s = _STALENESS * statistics.fmean(self._changes) * level_s
        rise = math.inf
        if self._before:
            scale, before = sum(costs) / sum(self._before), _loads(owners, self._before, rates)
            changes = {name: load - before[name] * scale for name, load in loads.items()}
            self._changes.append(_excess_s(changes, 0.0) / level_s)
            rise = max(map(operator.sub, costs, self._before))
        self._before = costs
        # Among many nodes a move opens new links, and shipping follows a moving spot for less.
        is_hidden = step_s < _HIDDEN * level_s
        if len(rates) > _MESH_NODES and is_hidden and rise > _RISE * sum(costs) / len(rates):
            return owners

        def gain_s(left_s: float) -> float:
            return loss_s * (1 - math.hypot(left_s, stale_s) / (excess_s or 1))

        def profit_s(new: Sequence[str]) -> float:
            price_s = _MOVE_BYTE_S * _most_bytes(owners, new, seen.nbytes) / _HORIZON_STEPS
            there = [
                c if a == b else c * _DOUBT for c, a, b in zip(costs, owners, new, strict=True)
            ]
            return gain_s(_excess_s(_loads(new, there, rates), level_s)) - price_s

        self._lost_s = self._lost_s + gain_s(0) if gain_s(0) > _GAIN_MIN * step_s else 0.0
        if self._lost_s < _PATIENCE_STEPS * step_s + _PATIENCE_S:
            return owners
        self._lost_s, best = 0.0, self.cut(owners, costs, rates)
        if len(rates) <= _MESH_NODES:  # Bricks of a few large partitions cannot come out level.
            best = max(best, _scatter(owners, costs, rates), key=profit_s)
        return best if profit_s(best) > _GAIN_MIN * step_s else owners

    def _spread(
        self, orphans: list[int], owners: Sequence[str], costs: Sequence[float], rates: Rates
    ) -> dict[int, str]:
        """Shares out what lost nodes owned: to spares, and in small parts to the nodes around it.

        Those have links to most of its neighbours already.
        """
        load, lost = _sums(owners, costs), sum(costs[each] for each in orphans)
        heirs = min(len(orphans), math.ceil(lost / sum(costs) * len(rates) / _INHERITANCE))
        anchors = {name: orphans[0] for name in rates if name not in load}
        near = itertools.islice(self.geometry.outwards(orphans), _NEAR_PARTITIONS)
        for partition in itertools.chain(near, range(len(owners))):
            if len(anchors) >= min(max(heirs, _MESH_NODES), len(rates)):
                break
            if owners[partition] in rates:
                anchors.setdefault(owners[partition], partition)
        emptiest = sorted((load[name] / rates[name], at, name) for at, name in enumerate(anchors))
        shares: defaultdict[str, float] = defaultdict(float)
        for cost in sorted((costs[each] for each in orphans), reverse=True):
            level, at, name = emptiest[0]
            shares[name] += cost
            heapq.heapreplace(emptiest, (level + cost / rates[name], at, name))
        places = {name: self.geometry.place(anchors[name]) for name in shares}
        return self.geometry.divide(orphans, costs, shares, places)


def is_better(new: Sequence[str], old: Sequence[str], costs: Sequence[float], rates: Rates) -> bool:
    new_s, old_s = (max(_loads(each, costs, rates).values()) for each in (new, old))
    return new_s < (1 - _GAIN_MIN) * old_s


def moved(before: Sequence[str], after: Sequence[str]) -> int:
    return sum(map(operator.ne, before, after))


def _capped(costs: Sequence[float], rates: Rates) -> Sequence[float]:
    """However dear a partition is, it fills only one node, and the others share the rest."""
    cost, rate = sum(costs), sum(rates.values())
    fastest = sorted(rates.values(), reverse=True)
    for dearest, its in zip(
        heapq.nlargest(min(len(rates), len(costs)) - 1, costs), fastest, strict=False
    ):
        if dearest <= cost * its / rate:
            break
        cost, rate = cost - dearest, rate - its
    limit = cost * fastest[0] / rate
    return [min(each, limit) for each in costs]


def _rooms(costs: Sequence[float], rates: Rates) -> dict[str, float]:
    """The cost that each node can take under the lowest peak, in whole partitions of mean cost.

    Plain proportions would round up on a slow node as readily as on a fast one.
    """
    count, total = len(costs), sum(rates.values())
    low, high = count / total, (count + len(rates)) / total
    for _ in range(16):
        peak = (low + high) / 2
        fits = sum(int(peak * rate) for rate in rates.values()) >= count
        low, high = (low, peak) if fits else (peak, high)
    rooms = {name: int(high * rate) or high * rate > _NEARLY for name, rate in rates.items()}
    mean = sum(costs) / count
    return {name: room * mean for name, room in rooms.items() if room}


def _scatter(owners: Sequence[str], costs: Sequence[float], rates: Rates) -> list[str]:
    """Hands single partitions from the fullest node to the emptiest, wherever that lies."""
    owners, loads = list(owners), dict.fromkeys(rates, 0.0) | _loads(owners, costs, rates)
    while len(loads) > 1:
        donor, *_, taker = sorted(loads, key=loads.__getitem__, reverse=True)
        choices = (
            (max(loads[donor] - cost / rates[donor], loads[taker] + cost / rates[taker]), at)
            for at, cost in enumerate(costs)
            if owners[at] == donor
        )
        peak, at = min(choices, default=(math.inf, 0))
        if peak < (1 - _GAIN_MIN) * loads[donor]:
            owners[at] = taker
            loads[donor] -= costs[at] / rates[donor]
            loads[taker] += costs[at] / rates[taker]
        else:
            del loads[donor]
    return owners


def _sums(owners: Sequence[str], costs: Sequence[float]) -> defaultdict[str, float]:
    sums: defaultdict[str, float] = defaultdict(float)
    for owner, cost in zip(owners, costs, strict=True):
        sums[owner] += cost
    return sums


def _loads(owners: Sequence[str], costs: Sequence[float], rates: Rates) -> dict[str, float]:
    return {name: cost / rates[name] for name, cost in _sums(owners, costs).items()}


def _excess_s(loads: Mapping[str, float], level_s: float) -> float:
    """The highest load counts most. Where no cut can lower it, the others still count."""
    return math.hypot(*(load - level_s for load in loads.values() if load > level_s))


def _most_bytes(before: Sequence[str], after: Sequence[str], nbytes: Sequence[int]) -> int:
    """That any one node sends and receives."""
    traffic: Counter[str] = Counter()
    for old, new, size in zip(before, after, nbytes, strict=True):
        if old != new:
            traffic[old] += size
            traffic[new] += size
    return max(traffic.values(), default=0)
