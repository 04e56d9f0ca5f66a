"""Moves respect each node's memory."""

from collections import Counter

from msgspec import structs

from tests.simulation.program import Program
from tests.simulation.stories import RUN
from tests.simulation.world import World


def test_a_hot_spot_does_not_push_all_other_partitions_onto_one_node():
    def cost_s(side, step, partition):
        return 0.3 if step >= 3 and partition < 7 else 0.003

    world, program = World(0, cores=[1] * 8), Program(32, 16, cost_s, tasks=1)
    world.clock.run_for(5)
    for node in world.leader.core.leader.roster.nodes.values():
        node.hello = structs.replace(node.hello, memory_bytes=40 * program.piece_bytes)
    world.submit(RUN, program, nodes_min=8)
    most = 0
    for step in range(16):
        world.run_until(lambda step=step: world.audit.published[RUN] >= step)
        layout = world.audit.records[RUN].plan.layouts[-1]
        most = max(most, *Counter(map(layout.owner, range(32))).values())
    assert most <= 6 and len({layout.owner(each) for each in range(7)}) > 2
