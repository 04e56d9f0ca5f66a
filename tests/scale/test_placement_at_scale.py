"""A node's partitions stay in a few consecutive runs, so its links do not grow with the cluster."""

import itertools
import random
from collections import Counter

import pytest

from lockstep.controller.core.placement import balance
from lockstep.controller.core.placement.costs import Costs
from lockstep.controller.core.placement.geometry import Geometry
from lockstep.protocol.layout import Topology


def line(partitions):
    return balance.Balancer(Geometry(Topology(), partitions))


def cluster(nodes):
    balancer, capacity = line(8 * nodes), {f"n{index}": 32.0 for index in range(nodes)}
    return balancer, capacity, balancer.cut((), [1.0] * 8 * nodes, capacity)


def runs_of(owners):
    return Counter(owner for owner, _ in itertools.groupby(owners))


def peak(owners, costs, capacity):
    load = Counter()
    for owner, cost in zip(owners, costs, strict=True):
        load[owner] += cost / capacity[owner]
    return max(load.values()) * sum(capacity.values()) / sum(costs)


@pytest.mark.parametrize("nodes", [27, 64, 512])
def test_a_spot_that_goes_round_leaves_no_scatter(nodes):
    balancer, capacity, owners = cluster(nodes)
    noise = random.Random(nodes)
    for step in range(40):
        hot = {(step * nodes // 5 + each) % len(owners) for each in range(nodes)}
        costs = [(3 if p in hot else 1) * noise.uniform(0.95, 1.05) for p in range(len(owners))]
        owners = balancer.cut(owners, costs, capacity)
        runs = runs_of(owners)
        assert max(runs.values()) <= 4
        assert runs.total() < 1.3 * nodes
        assert peak(owners, costs, capacity) < 1.35


def test_nodes_in_balance_keep_their_partitions():
    balancer, capacity, before = cluster(512)
    costs = [2.0 if 100 <= p < 140 else 1.0 for p in range(len(before))]
    after = balancer.cut(before, costs, capacity)
    assert peak(after, costs, capacity) < 1.25
    assert sum(a != b for a, b in zip(before, after, strict=True)) < len(before) / 10


def test_nodes_of_unlike_sizes_get_their_shares():
    capacity = {f"n{index}": (8.0, 32.0)[index % 2] for index in range(40)}
    costs = [1.0] * 1600
    balancer = line(len(costs))
    owners = balancer.cut((), costs, dict.fromkeys(capacity, 1))
    owners = balancer.cut(owners, costs, capacity)
    assert peak(owners, costs, capacity) < 1.13


def test_a_lost_machines_partitions_are_spread_and_come_back():
    balancer, capacity, before = cluster(512)
    costs = [1.0] * len(before)
    left = {name: 32.0 for index, name in enumerate(capacity) if index // 16 != 7}
    during = balancer.repair(before, costs, left)
    assert all(new == old for new, old in zip(during, before, strict=True) if old in left)
    assert Counter(during).keys() == left.keys()
    assert max(Counter(during).values()) == 9
    after = balancer.cut(during, costs, capacity)
    assert runs_of(after) == dict.fromkeys(capacity, 1)


@pytest.mark.parametrize(
    ("speed", "step_s", "moves"), [(4, 15.0, False), (4, 40.0, True), (0, 15.0, True)]
)
def test_many_nodes_leave_a_moving_spot_to_shipping_while_that_hides_it(speed, step_s, moves):
    (balancer, capacity, owners), seen, moved = cluster(64), Costs(512), False
    rates = dict.fromkeys(capacity, 1.0)
    for step in range(4):
        seen.on_saved(step * step_s)
        costs = [5.0 if 0 <= p - speed * step < 64 else 1.0 for p in range(512)]
        moved |= step > 0 and balancer.rebalance(owners, costs, rates, seen) != owners
    assert moved == moves


def test_a_partition_worth_many_nodes_leaves_the_others_level():
    balancer, capacity, before = cluster(32)
    costs = [80.0 if p == 100 else 1.0 for p in range(len(before))]
    after = balancer.cut(before, costs, capacity)
    assert max(Counter(after).values()) <= 9
