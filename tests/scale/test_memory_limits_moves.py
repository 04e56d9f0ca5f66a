"""Moves respect each node's memory."""

from collections import Counter

from msgspec import structs

from lockstep.controller.core.placement.costs import Costs
from lockstep.protocol.control import Work
from lockstep.protocol.graph import Side
from tests.simulation import agent, faults
from tests.simulation.program import Program
from tests.simulation.stories import RUN
from tests.simulation.world import World


def test_a_hot_spot_does_not_push_all_other_partitions_onto_one_node():
    def cost_s(side, step, partition):
        return 0.3 if step >= 3 and partition < 7 else 0.003

    world, program = World(0, cores=[1] * 8), Program(32, 16, cost_s, tasks=1)
    world.clock.run_for(5)
    for node in world.leader.core.leader.membership.nodes.values():
        node.hello = structs.replace(node.hello, memory_bytes=40 * program.piece_bytes)
    world.submit(RUN, program, nodes_min=8)
    most = 0
    for step in range(16):
        world.run_until(lambda step=step: world.audit.published[RUN] >= step)
        layout = world.audit.records[RUN].plan.layouts[-1]
        most = max(most, *Counter(map(layout.owner, range(32))).values())
    assert most <= 6 and len({layout.owner(each) for each in range(7)}) > 2


def test_other_runs_do_not_take_nodes_whose_memory_a_run_has_turned_out_to_need():
    world, program = World(0, cores=[1] * 4), Program(16, 999, lambda *_: 0.05, tasks=1)
    world.clock.run_for(5)
    for node in world.leader.core.leader.membership.nodes.values():
        node.hello = structs.replace(node.hello, memory_bytes=26 * program.piece_bytes)
    world.submit(RUN, program, size=1)
    world.run_until(lambda: world.audit.published[RUN] >= 3)
    for index in range(3):
        world.submit(f"tiny-{index}", Program(4, 999, lambda *_: 0.2, tasks=1), size=1)
    world.clock.run_for(20)
    assert len(world.audit.records[RUN].plan.owners) == 4


def test_nor_do_they_take_them_from_a_new_leader_that_has_yet_to_measure_it(monkeypatch):
    program = Program(16, 999, lambda *_: 0.5, tasks=1)
    monkeypatch.setattr(agent, "_MEMORY_BYTES", 26 * program.piece_bytes)
    world = World(0, cores=[1] * 4)
    world.submit(RUN, program, size=1)
    world.run_until(lambda: world.audit.published[RUN] >= 3)
    for index in range(3):
        world.submit(f"tiny-{index}", Program(4, 999, lambda *_: 0.2, tasks=1), size=1)
    world.clock.run_for(20)
    world.spawn(faults.kill_leader(world, 1))
    for _ in range(20):
        world.clock.run_for(1)
        assert len(world.audit.records[RUN].plan.crew) == 4


def test_carried_state_counts_too():
    costs = Costs(2)
    for side, nbytes in zip(Side, (10, 1000), strict=True):
        costs.learn(side, "node", Work(0, b"", 0, 0, [1], [0.1], [nbytes]))
    assert (costs.carried_bytes, costs.total_bytes) == ([0, 1000], 1010)


def test_a_slow_node_keeps_the_partitions_that_no_other_has_room_for():
    world, program = World(0, cores=[2] * 2), Program(4, 999, lambda *_: 0.2, tasks=1)
    world.clock.run_for(5)
    for node in world.leader.core.leader.membership.nodes.values():
        node.hello = structs.replace(node.hello, memory_bytes=13 * program.piece_bytes)
    world.submit(RUN, program, nodes_min=2, size=1)
    world.run_until(lambda: world.audit.published[RUN] >= 3)
    world.hosts[1].speed = 0.1
    for step in range(4, 16):
        world.run_until(lambda step=step: world.audit.published[RUN] >= step)
        assert len(world.audit.records[RUN].plan.layouts[-1].partitions_of) == 2


def test_a_run_of_unstated_size_starts_on_a_slow_node_too():
    world, program = World(0, cores=[2] * 2), Program(4, 999, lambda *_: 0.2, tasks=1)
    world.hosts[1].speed = 0.1
    world.submit("other", Program(4, 3, lambda *_: 0.2, tasks=1), nodes_min=2)
    world.run_until(lambda: world.audit.published["other"] >= 2)  # A node measures itself at work.
    world.clock.run_for(1)
    for node in world.leader.core.leader.membership.nodes.values():
        node.hello = structs.replace(node.hello, memory_bytes=13 * program.piece_bytes)
    world.submit(RUN, program, nodes_min=2)
    owner = world.owners[RUN]
    owner._spec = structs.replace(owner._spec, snapshot_bytes=0)
    world.run_until(lambda: RUN in world.audit.records and world.audit.records[RUN].plan.layouts)
    assert len(world.audit.records[RUN].plan.layouts[0].partitions_of) == 2
