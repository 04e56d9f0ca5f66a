"""Runs take turns where one's tasks hold the cores and do not end."""

import pytest

from lockstep.protocol.graph import Side
from lockstep.protocol.record import Phase
from tests.promises.history import Running, of
from tests.simulation.program import Program
from tests.simulation.stories import RUN
from tests.simulation.world import World


def hog(task_s, steps=9, **options):
    def cost_s(side, step, partition):
        return task_s if (side, step) == (Side.SIMULATION, 2) else 0.2

    return Program(2, steps, cost_s, tasks=1, **options)


def finish(world, run, limit_s):
    world.run_until(lambda: world.audit.records[run].phase is Phase.FINISHED, limit_s, every_s=1)
    assert all(each.threads <= each.cores for each in of(world.history, Running))
    assert not world.audit.records[run].totals.recoveries
    assert not any(host.interrupted for host in world.hosts)


@pytest.mark.parametrize("nodes_min", [1, 2])
@pytest.mark.parametrize(("cores", "wide"), [(1, False), (3, True)])
def test_a_hung_task_does_not_stop_another_user_s_run(cores, wide, nodes_min):
    world = World(0, cores=[cores] * 2)
    world.submit("hog", hog(1e6, all_wide=wide), nodes_min=2)
    world.clock.run_for(15)
    world.submit(RUN, Program(2, 3, lambda *_: 0.2), nodes_min=nodes_min)
    world.clock.run_for(5)
    finish(world, RUN, 300)


def test_tasks_that_are_only_long_lose_none_of_their_work():
    world = World(0, cores=[1, 1])
    world.submit("first", hog(100, steps=4), nodes_min=2)
    world.clock.run_for(15)
    world.submit(RUN, hog(100, steps=4), nodes_min=2)
    world.clock.run_for(5)
    finish(world, "first", 500)
    finish(world, RUN, 500)
