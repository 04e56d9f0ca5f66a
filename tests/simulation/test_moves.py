"""A partition moves only where that shortens the steps."""

import pytest

from tests.simulation.halos import HaloLinks
from tests.simulation.program import Program
from tests.simulation.stories import RUN
from tests.simulation.world import World


@pytest.mark.parametrize(("delay_s", "moves"), [(0.001, True), (3.0, False)])
def test_partitions_stay_while_their_nodes_mostly_wait_for_the_network(delay_s, moves, monkeypatch):
    def cost_s(side, step, partition):
        return 0.25 * (1.5 if partition < 8 else 1) * world.random.uniform(0.9, 1.1)

    def flush(links, real=HaloLinks.flush):
        for end in links._sending:
            end._arrives_at = max(end._arrives_at, world.clock.now + 2 * delay_s)
        real(links)

    monkeypatch.setattr(HaloLinks, "flush", flush)
    world = World(0, [2] * 4, controllers=1)
    world.submit(RUN, Program(32, 14, cost_s), "auto:no-ship", nodes_min=4)
    world.run_until(lambda: world.audit.published[RUN] == 13, limit_s=300)
    assert bool(world.audit.records[RUN].totals.partitions_moved) == moves
