"""The queue behind a run that never ends."""

import pytest

from lockstep.protocol.record import SNAPSHOTS_IN_MEMORY, Phase
from tests.sharing.test_queue import GB, Floor
from tests.sharing.test_turns import hog
from tests.simulation.program import Program
from tests.simulation.world import World


@pytest.mark.parametrize("another_waits", [False, True])
def test_a_small_run_starts_beside_a_hung_one_that_has_most_memory(another_waits):
    world = World(0, cores=[4, 4], controllers=1)
    world.clock.run_for(5)
    memory = 2 * world.leader.core.leader.membership.up["node-0"].hello.memory_bytes
    size = int(0.6 * memory / SNAPSHOTS_IN_MEMORY)
    for name in ["hung", "large"][: 1 + another_waits]:
        world.submit(name, hog(1e6), size=size)
        world.clock.run_for(5)
    world.submit("small", Program(2, 3, lambda *_: 0.2))
    world.clock.run_for(90)
    assert world.audit.records["small"].phase is Phase.FINISHED


@pytest.mark.parametrize("partitions", [1, 64])
def test_no_stream_of_small_runs_delays_a_large_one_that_they_pass(partitions):
    floor = Floor(2)
    floor.submit("hung-0", load=8, snapshot_bytes=14 * GB)
    floor.submit("large-0", load=8, partitions=partitions, snapshot_bytes=7 * GB)
    for user in "abcdef":
        floor.submit(f"{user}-0", load=8, partitions=1, snapshot_bytes=2 * GB)
    passed = floor.play(2).keys() - {"hung-0"}
    assert passed and "large-0" not in passed
    del floor.runs["hung-0"]
    assert floor.play(1).keys() >= {"large-0", *passed}


def test_a_run_passes_one_that_waits_for_a_node_of_its_own_if_it_leaves_that_one():
    floor = Floor(2)
    floor.submit("hung-0", load=8, snapshot_bytes=11 * GB)
    floor.submit("refused-0", load=8)
    floor.play(1)
    floor.amend("refused-0", needs_bytes=50 * GB)
    floor.submit("small-0", load=8, snapshot_bytes=GB)
    crews = floor.play(1)
    assert crews["small-0"] and not crews["refused-0"]
    del floor.runs["hung-0"]
    assert floor.play(1)["refused-0"]
