"""A run's share moves when there is a reason, and only then."""

from lockstep.controller.core.sharing.fair_share import Demand
from tests.simulation.program import Program
from tests.simulation.stories import RUN
from tests.simulation.world import World


def test_a_run_on_one_slow_node_moves_to_an_idle_one():
    world = World(0, cores=[1] * 3)
    world.submit(RUN, Program(1, 9999, lambda *_: 0.1, tasks=1, all_wide=True))
    world.run_until(lambda: world.audit.published[RUN] >= 3)
    world.clock.run_for(30)
    slow = world.audit.records[RUN].plan.layouts[-1].owner(0)
    world.host(slow).speed = 0.08
    world.clock.run_for(60)
    assert world.audit.records[RUN].plan.layouts[-1].owner(0) != slow


def test_the_demand_of_a_run_with_constant_costs_stands_still():
    demand, planned = Demand(16, 0.0), set()
    for tick in range(1, 400):  # Each step has 3 s of parallel tasks, and 3 s of a serial one.
        demand.sample(32 if tick % 12 < 6 else 1, 6.0, tick / 2)
        planned |= {round(demand.cores)} if tick > 200 else set()
    assert len(planned) == 1
