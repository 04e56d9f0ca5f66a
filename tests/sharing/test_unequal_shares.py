"""Shares are cores, also where nodes differ in size."""

import random
from unittest import mock

import pytest
from msgspec import structs

from lockstep.controller.core.sharing.queue import Queue
from tests.sharing.test_queue import GB, Floor
from tests.simulation.program import Program
from tests.simulation.stories import RUN
from tests.simulation.world import World


def floor_of(sizes, memory=lambda cores: 60 * GB):
    floor = Floor(len(sizes))
    for node, cores in zip(floor.nodes.values(), sizes, strict=True):
        node.hello = structs.replace(node.hello, cores=cores, memory_bytes=memory(cores))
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


@pytest.mark.parametrize(
    ("sizes", "gigabytes"), [([8, 2, 2], {8: 60, 2: 9}), ([2, 8], {2: 60, 8: 9})]
)
def test_a_run_is_not_traded_onto_a_node_with_less_memory(sizes, gigabytes):
    floor = floor_of(sizes, lambda cores: gigabytes[cores] * GB)
    floor.submit("ann-0", load=3, partitions=1)
    assert floor.play(10)["ann-0"] == ["n00"]
    floor.submit("bob-0", load=100, partitions=1)
    assert floor.play(10)["ann-0"] == ["n00"]


def test_users_get_equal_cores_where_the_larger_nodes_have_more_memory():
    floor = floor_of([8] * 4 + [2] * 4, lambda cores: cores * 4 * GB)
    for run in ("ann-0", "bob-0"):
        floor.submit(run, load=100)
        floor.amend(run, peak_bytes=GB)
        floor.play(10)
    assert min(floor.cores_by_user().values()) >= 20 - 8


def test_one_large_node_keeps_no_run_of_a_sweep_waiting():
    floor = floor_of([32] + [4] * 7)
    for number in range(8):
        floor.submit(f"ann-{number}", load=100, nodes_max=1)
    assert sorted(floor.play(10).values()) == [[name] for name in floor.nodes]
    assert not floor.queue.rationed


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
    memory = world.leader.core.leader.membership.up["node-0"].hello.memory_bytes
    with mock.patch.object(Queue, "allocate", lambda *_: {RUN: crew}):
        crew = ["node-0", "node-1"]
        world.submit(RUN, Program(4, 10_000, lambda *_: 0.1), size=memory // 4)
        world.run_until(lambda: world.audit.published[RUN] >= 3)
        crew = ["node-0", "node-2"]  # As after a trade.
        world.run_until(lambda: "node-1" not in world.audit.records[RUN].plan.layouts[-1].nodes, 60)
    assert set(world.audit.records[RUN].plan.layouts[-1].nodes) == set(crew)


@pytest.mark.parametrize(("gigabytes", "nodes_used"), [(1, 1), (60, 2)])
def test_a_run_moves_to_a_freed_node_only_if_that_has_as_much_memory(gigabytes, nodes_used):
    floor = Floor(2)
    small = floor.nodes["n01"]
    small.hello = structs.replace(small.hello, memory_bytes=gigabytes * GB)
    for run in ("ann-0", "carl-0", "bob-0"):
        floor.submit(run, load=100, partitions=1)
        crews = floor.play(10)
    assert crews["ann-0"] == crews["bob-0"] == ["n00"]
    del floor.runs["carl-0"]
    assert len({name for crew in floor.play(10).values() for name in crew}) == nodes_used


def test_a_small_idle_node_hides_no_roomy_one():
    floor = Floor(3)
    small = floor.nodes["n01"]
    small.hello = structs.replace(small.hello, memory_bytes=50 * GB)
    for run in ("ann-0", "carl-0", "dora-0", "bob-0"):
        floor.submit(run, load=100, partitions=1)
        crews = floor.play(10)
    assert crews["ann-0"] == crews["bob-0"] == ["n00"]
    del floor.runs["carl-0"], floor.runs["dora-0"]
    assert sorted(floor.play(10).values()) == [["n00"], ["n02"]]
