"""A node's partitions stay in a few consecutive runs, so its links do not grow with the cluster."""

import itertools
import random
from collections import Counter

import pytest

from lockstep.controller.core.placement import balance
from lockstep.controller.core.placement.geometry import Geometry
from lockstep.protocol.control import Work
from lockstep.protocol.graph import Side
from lockstep.protocol.layout import Topology
from tests.simulation.program import Program
from tests.simulation.world import World


def line(of):
    return Geometry(Topology(), len(of))


def cluster(nodes):
    capacity = {f"n{index}": 32.0 for index in range(nodes)}
    return capacity, balance.split(line(costs := [1.0] * 8 * nodes), costs, capacity)


def measured(*steps):
    costs = balance.Costs(count := len(steps[0]))
    for each in steps:
        costs.learn(Side.SIMULATION, Work(0, b"", 0, 0, list(range(count)), each, [1000] * count))
    return costs


def runs_of(owners):
    return Counter(owner for owner, _ in itertools.groupby(owners))


def peak(owners, costs, capacity):
    load = Counter()
    for owner, cost in zip(owners, costs, strict=True):
        load[owner] += cost / capacity[owner]
    return max(load.values()) * sum(capacity.values()) / sum(costs)


@pytest.mark.parametrize("nodes", [27, 64, 512])
def test_a_spot_that_goes_round_leaves_no_scatter(nodes):
    capacity, owners = cluster(nodes)
    noise = random.Random(nodes)
    for step in range(40):
        hot = {(step * nodes // 5 + each) % len(owners) for each in range(nodes)}
        costs = [(3 if p in hot else 1) * noise.uniform(0.95, 1.05) for p in range(len(owners))]
        owners = balance.rebalance(line(costs), owners, measured(costs, costs), capacity)
        runs = runs_of(owners)
        assert max(runs.values()) <= 4
        assert runs.total() < 1.3 * nodes
        assert peak(owners, costs, capacity) < 1.35


def test_nodes_in_balance_keep_their_partitions():
    capacity, before = cluster(512)
    costs = [2.0 if 100 <= p < 140 else 1.0 for p in range(len(before))]
    after = balance.rebalance(line(costs), before, measured(costs, costs), capacity)
    assert peak(after, costs, capacity) < 1.25
    assert sum(a != b for a, b in zip(before, after, strict=True)) < len(before) / 10


def test_nodes_of_unlike_sizes_get_their_shares():
    capacity = {f"n{index}": (8.0, 32.0)[index % 2] for index in range(40)}
    costs = [1.0] * 1600
    owners = balance.split(line(costs), costs, dict.fromkeys(capacity, 1))
    owners = balance.fit(line(costs), owners, costs, capacity)
    assert peak(owners, costs, capacity) < 1.13


def test_a_lost_machines_partitions_are_spread_and_come_back():
    capacity, before = cluster(512)
    costs = [1.0] * len(before)
    left = {name: 32.0 for index, name in enumerate(capacity) if index // 16 != 7}
    during = balance.repair(line(costs), before, costs, left)
    assert all(new == old for new, old in zip(during, before, strict=True) if old in left)
    assert Counter(during).keys() == left.keys()
    assert max(Counter(during).values()) == 9
    after = balance.fit(line(costs), during, costs, capacity)
    assert runs_of(after) == dict.fromkeys(capacity, 1)


@pytest.mark.parametrize(("piece_bytes", "moves"), [(1000, False), (400_000_000, True)])
def test_partitions_move_only_where_shipping_falls_short(piece_bytes, moves):
    def cost_s(side, step, partition):
        return 3.0 if partition < 8 else 1.0

    world = World(0, [4] * 20, controllers=1)
    world.submit("run", Program(80, 12, cost_s, 8, piece_bytes), nodes_min=20)
    world.run_until(lambda: world.audit.published["run"] == 11, every_s=0.5)
    assert bool(world.audit.records["run"].totals.partitions_moved) == moves
