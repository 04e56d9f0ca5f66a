"""Decides which node runs each rank of a gang. See journal/gang-cores.md.

Ranks wait for each other all the time, so a step lasts as long as the slowest core needs for its
ranks. That is the gang's *pace*: 1 if each has a healthy core to itself.
An elastic gang has its ranks wherever it has partitions, so only those are placed.
"""

import heapq
import itertools
import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Collection, Mapping, Sequence

from lockstep.controller.core.placement.balance import Balancer
from lockstep.protocol.record import RunSpec

_SLOW_BELOW, _WELL_ABOVE = 0.7, 0.85  # Of the median speed. Smaller differences are mostly noise.
_FEEBLE_BELOW, _ABLE_ABOVE = 0.45, 0.6  # Of the median clock, in an elastic gang.
_EMPTY_BYTES = 1 << 20  # An empty piece still has its tasks, which cost as much as so many bytes,
_EMPTY_PIECE = 0.65  # or among small pieces this share of the mean.
_GAIN_MIN = 1.2  # A move starts all ranks again.
_LAUNCH_S, _LAUNCH_TURNS = 0.2, 0.3
_SAVING_BYTE_S = 3e-9
_UNSHIPPED = 0.5  # Of a node's excess of analysis: what other nodes do not take over.
_SHARE_MIN = 0.05  # Of the nodes, or of their power. See journal/hundreds-of-machines.md.


def place(
    count: int,
    before: Sequence[str],
    cores: Mapping[str, int],
    speeds: Mapping[str, float],
    returned: Collection[str] = (),
) -> list[str]:
    """Fills all nodes evenly, so that each has its part of the analysis and of the spare cores.

    As few ranks move as can. The nodes that have `returned` get some, however slow they seem.
    """
    loads = Counter(before)
    speeds = _relative(speeds, loads, returned)
    pace, rooms = _best_pace(count, cores, speeds)
    empty = {name for name in rooms if not loads[name] and speeds[name] == 1}
    is_owed = empty if len(loads) < count else empty.intersection(returned)
    if before and _pace(loads, cores, speeds) < _GAIN_MIN * pace and not is_owed:
        return list(before)
    shares = Counter[str]()
    in_turn = sorted(+rooms, key=lambda name: (name not in returned, -loads[name], -rooms[name]))
    emptiest = [(0.0, at, name) for at, name in enumerate(in_turn)]
    for _ in range(count):
        _, at, name = emptiest[0]
        shares[name] += 1
        heapq.heapreplace(emptiest, (shares[name] / rooms[name], at, name))
    owners = _staying(before, shares) or [""] * count
    heirs = (shares - loads).elements()  # In rows, since consecutive ranks are mostly neighbours.
    return [owner or next(heirs) for owner in owners]


def deal(
    costs: Sequence[float],
    before: Sequence[str],
    cores: Mapping[str, int],
    speeds: Mapping[str, float],
    returned: Collection[str] = (),
) -> list[str]:
    """Independent ranks, the costliest first, each to the node that has least to do."""
    speeds = _relative(speeds, Counter(before), returned)

    def step_s(owners: Sequence[str]) -> float:
        loads: defaultdict[str, list[float]] = defaultdict(list)
        for name, cost in zip(owners, costs, strict=True):
            loads[name].append(cost / speeds[name])
        return max(max(*its, sum(its) / cores[name]) for name, its in loads.items())

    in_turn = sorted(cores, key=lambda name: (name not in returned, -speeds[name]))
    emptiest, owners = [(0.0, at, name) for at, name in enumerate(in_turn)], [""] * len(costs)
    for rank in sorted(range(len(costs)), key=lambda rank: -costs[rank]):
        load_s, at, owners[rank] = emptiest[0]
        rate = cores[owners[rank]] * speeds[owners[rank]]
        heapq.heapreplace(emptiest, (load_s + costs[rank] / rate, at, owners[rank]))
    may_stay = before and {*returned} <= {*before} <= cores.keys()
    return list(before) if may_stay and step_s(before) < _GAIN_MIN * step_s(owners) else owners


def choose_nodes(
    spec: RunSpec,
    before: Sequence[str],
    cores: Mapping[str, int],
    speeds: Mapping[str, float],
    clocks: Mapping[str, float],
    returned: Collection[str] = (),
) -> dict[str, int]:
    """An elastic gang's, with their cores. It leaves out those that would slow the others.

    Its ranks can give a slower processor less work, so only a very low clock counts against a node.
    """
    loads, usual = Counter(before), statistics.median_high(clocks.values())
    speeds = dict(speeds)
    for name, clock in clocks.items():
        if clock >= usual * (_FEEBLE_BELOW if loads[name] else _ABLE_ABOVE):
            speeds[name] *= usual / clock
    speeds, total, power, slowest = _relative(speeds, loads, returned), 0, 0.0, 1.0
    for name in sorted(cores, key=lambda name: (-speeds[name], -cores[name]))[: spec.partitions]:
        total += cores[name]
        if (with_it := min(total, spec.ranks_max) * speeds[name]) > power:
            power, slowest = with_it, speeds[name]
    fast = (name for name in cores if speeds[name] >= slowest)
    in_turn = sorted(fast, key=lambda name: (name not in returned, not loads[name], -cores[name]))
    chosen = {name: cores[name] for name in in_turn[: spec.partitions]}
    if matter(newcomers := chosen.keys() - loads.keys(), chosen, returned):
        return chosen
    return {name: count for name, count in chosen.items() if name not in newcomers}


def matter(nodes: Collection[str], rates: Mapping[str, float], returned: Collection[str]) -> bool:
    """Whether they are worth a move. Among hundreds of nodes, one is always coming or going."""
    return (
        len(nodes) >= _SHARE_MIN * len(rates)
        or sum(rates.get(name, 0) for name in nodes) >= _SHARE_MIN * sum(rates.values())
        or any(name in returned for name in nodes)
    )


def spread(
    nbytes: Sequence[int], before: Sequence[str], cores: Mapping[str, int], balancer: Balancer
) -> list[str]:
    """An elastic gang's partitions: a compact region for each node, and none empty.

    Saving and analysing a piece cost about as much as it has `nbytes`.
    """
    floor = min(_EMPTY_BYTES, _EMPTY_PIECE * sum(nbytes) / len(nbytes)) or 1.0
    costs = [each + floor for each in nbytes]

    def peak(owners: Sequence[str]) -> float:
        loads = dict.fromkeys(cores, 0.0)
        for name, cost in zip(owners, costs, strict=True):
            loads[name] += cost / cores[name]
        return max(loads.values())

    may_stay, level = cores.keys() == {*before}, sum(costs) / sum(cores.values())
    if may_stay and peak(before) < _GAIN_MIN * level + max(costs) / min(cores.values()):
        return list(before)
    divide = balancer.repair if cores.keys() < {*before} else balancer.cut
    loads = Counter(owners := divide(before, costs, cores))
    for name in (each for each in cores if each not in loads):
        [(fullest, _)] = loads.most_common(1)
        owners[owners.index(fullest)] = name
        loads[fullest] -= 1
    return list(before) if may_stay and peak(before) < _GAIN_MIN * peak(owners) else owners


def gain_s(
    nbytes: Sequence[int],
    analysis_s: float,
    cores: Mapping[str, int],
    before: Sequence[str],
    after: Sequence[str],
) -> float:
    """By how much an elastic gang's step gets shorter if its partitions move so."""

    def peak_s(owners: Sequence[str]) -> float:
        loads = Counter[str]()
        for name, size in zip(owners, nbytes, strict=True):
            loads[name] += size
        byte_s = _UNSHIPPED * analysis_s / (sum(nbytes) or 1)
        return max(size * (_SAVING_BYTE_S + byte_s / cores[name]) for name, size in loads.items())

    return peak_s(before) - peak_s(after)


def launch_s(turn_s: float) -> float:
    """What it costs to start the ranks again. They also lose what they have tuned."""
    return _LAUNCH_S + _LAUNCH_TURNS * turn_s


def _relative(
    speeds: Mapping[str, float], loads: Counter[str], returned: Collection[str]
) -> dict[str, float]:
    """1 for all but the nodes that are clearly slow."""
    usual = statistics.median_high(speeds.values())
    return {
        name: each / usual if each < usual * (_SLOW_BELOW if loads[name] else _WELL_ABOVE) else 1.0
        for name, each in speeds.items()
    } | dict.fromkeys(returned, 1.0)


def _pace(loads: Counter[str], cores: Mapping[str, int], speeds: Mapping[str, float]) -> float:
    return max(
        math.ceil(ranks / cores[name]) / speeds[name] if name in cores else math.inf
        for name, ranks in loads.items()
    )


def _best_pace(
    count: int, cores: Mapping[str, int], speeds: Mapping[str, float]
) -> tuple[float, Counter[str]]:
    """With how many ranks each node can take at that pace."""
    pace, total, rooms = 0.0, 0, Counter(dict.fromkeys(cores, 0))
    layers = sorted((1 / speeds[name], 1, name) for name in cores)
    while total < count or layers[0][0] <= pace:
        pace, depth, name = layers[0]
        rooms[name] += cores[name]
        total += cores[name]
        heapq.heapreplace(layers, ((depth + 1) / speeds[name], depth + 1, name))
    return pace, rooms


def _staying(before: Sequence[str], rooms: Counter[str]) -> list[str]:
    """Each node keeps its longest rows of consecutive ranks. The others get no owner."""
    rows: defaultdict[str, list[list[int]]] = defaultdict(list)
    for name, ranks in itertools.groupby(range(len(before)), before.__getitem__):
        rows[name].append([*ranks])
    owners = [""] * len(before)
    for name, its in rows.items():
        for rank in [*itertools.chain(*sorted(its, key=len, reverse=True))][: rooms[name]]:
            owners[rank] = name
    return owners
