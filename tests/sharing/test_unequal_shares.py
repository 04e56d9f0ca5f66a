"""Shares are cores, also where nodes differ in size."""

import random
from dataclasses import replace
from unittest import mock

import pytest
from msgspec import structs

from lockstep.controller.core.sharing.queue import Queue
from tests.sharing.test_queue import GB, Floor
from tests.simulation.program import Program
from tests.simulation.stories import RUN
from tests.simulation.world import World


def floor_of(sizes):
    floor = Floor(len(sizes))
    for node, cores in zip(floor.nodes.values(), sizes, strict=True):
        node.hello = structs.replace(node.hello, cores=cores, memory_bytes=cores * 6 * GB)
    return floor


@pytest.mark.parametrize("seed", range(12))
def test_users_get_equal_cores_and_then_stay_where_they_are(seed):
    pick = random.Random(seed)
    kinds = pick.sample([1, 2, 8, 16, 64], pick.choice([2, 3]))
    sizes = [cores for cores in kinds for _ in range(pick.randint(4, 12))]
    floor, users = floor_of(sizes), pick.randint(2, 5)
    for user in range(users):
        floor.submit(f"user{user}-0", load=5000)
        floor.play(2)
    crews = floor.play(10)
    assert min(floor.cores_by_user().values()) >= sum(sizes) / users - max(sizes)
    assert all(floor.play(1) == crews for _ in range(5))


def test_a_run_of_few_nodes_takes_the_large_ones_if_it_can_fill_them():
    floor = floor_of([2] * 4 + [8] * 4)
    floor.submit("ann-0", load=100, nodes_max=3)
    floor.play(10)
    assert floor.cores_by_user() == {"ann": 24}


@pytest.mark.parametrize(("step_bytes", "cores"), [(GB, 20), (30 * GB, 32), (None, 32)])
def test_a_run_trades_no_node_whose_memory_it_may_need(step_bytes, cores):
    floor = floor_of([8] * 4 + [2] * 4)
    floor.submit("ann-0", load=100, nodes_max=4)
    floor.play(2)
    floor.runs["ann-0"] = replace(floor.runs["ann-0"], step_bytes=step_bytes)
    floor.submit("bob-0", load=100, nodes_max=4)
    floor.play(10)
    assert floor.cores_by_user() == {"ann": cores, "bob": 40 - cores}


def test_a_run_does_not_go_back_to_a_large_node_that_is_slow_only_under_load():
    floor = floor_of([8, 2, 2])
    floor.submit("ann-0", load=100, partitions=1)
    assert floor.play(2)["ann-0"] == ["n00"]
    node, well = floor.nodes["n00"], floor.nodes["n00"].report
    node.report = structs.replace(well, speed=0.1)
    crews = floor.play(1)
    node.report = well
    assert floor.play(60) == crews == {"ann-0": ["n01"]}
    assert floor.play(600)["ann-0"] == ["n00"]


def test_partitions_leave_a_node_only_when_enough_others_have_loaded_to_hold_them():
    world = World(0, cores=[2] * 3, controllers=1)
    world.clock.run_for(6)
    world.hosts[2].load_s = 30
    memory = world.leader.core.leader.roster.up["node-0"].hello.memory_bytes
    with mock.patch.object(Queue, "allocate", lambda *_: {RUN: crew}):
        crew = ["node-0", "node-1"]
        world.submit(RUN, Program(4, 10_000, lambda *_: 0.1), size=memory // 4)
        world.run_until(lambda: world.audit.published[RUN] >= 3)
        crew = ["node-0", "node-2"]  # As after a trade.
        world.run_until(lambda: "node-1" not in world.audit.records[RUN].plan.layouts[-1].nodes, 60)
    assert set(world.audit.records[RUN].plan.layouts[-1].nodes) == set(crew)
