"""The queue behind a run that never ends."""

import pytest

from lockstep.protocol.record import SNAPSHOTS_IN_MEMORY, Phase
from tests.sharing.test_turns import hog
from tests.simulation.program import Program
from tests.simulation.world import World

KEEPS_ITS_PLACE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="no run passes one that waits for memory"
)


@pytest.mark.parametrize("another_waits", [False, pytest.param(True, marks=KEEPS_ITS_PLACE)])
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
