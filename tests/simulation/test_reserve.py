"""Analysis is kept back only where the simulation has waits for it to fill."""

import random
import statistics

import pytest

from lockstep.node.core.scheduling.priority import Backfill
from tests.simulation.program import Program
from tests.simulation.stories import RUN
from tests.simulation.verdict import judge
from tests.simulation.world import World


def decisions(wastes, step_s=1.0):
    """Whether a node of 100 cores has a reserve after each step, given idle and traded cores."""
    reserve, found = Backfill(100), []
    for step, waste in enumerate([*wastes, (0, 0)]):
        reserve.observe(step, *waste, step * step_s)
        found.append(reserve.wanted)
    return found[1:]


@pytest.mark.parametrize("step_s", [0.01, 1.0, 100.0])
def test_a_reserve_starts_with_waste_and_outlasts_it(step_s):
    found = decisions([(0, 0)] * 3 + [(10, 0)] * 2 + [(0, 0)] * 30, step_s)
    assert found == [False] * 3 + [True] * 25 + [False] * 7


def test_slight_waste_starts_a_reserve_only_if_it_lasts():
    assert not any(decisions([(0, 0), (4, 0), (0, 0)] * 20))
    assert decisions([(0, 0)] + [(4, 0)] * 4)[-1]


def test_only_heavy_shipping_counts_as_waste():
    assert not any(decisions([(0, 10)] * 50))
    assert all(decisions([(0, 60)] * 50))


@pytest.mark.parametrize(("hot", "prompt"), [(1, True), (8, False)])
def test_results_wait_for_the_next_step_only_under_skew(hot, prompt):
    def cost_s(side, step, partition):
        return 0.4 * (hot if partition == 0 else 1)

    world = World(0, cores=[4] * 3)
    world.submit(RUN, Program(12, 30, cost_s, tasks=8), "auto:no-move", nodes_min=3)
    world.run_until(lambda: world.audit.published[RUN] >= 20, limit_s=300)
    steps = list(world.leader.core.leader.registry.runs[RUN].accounts.history)[5:]
    step_s = (steps[-1].published_s - steps[0].published_s) / (len(steps) - 1)
    latency_s = statistics.median(each.latency_s for each in steps)
    assert (latency_s < 0.9 * step_s) == prompt, latency_s / step_s
    assert judge(world) == []


@pytest.mark.parametrize("can_be_suspended", [True, False])
def test_the_simulation_does_not_wait_for_its_cores_behind_long_tasks(can_be_suspended):
    def cost_s(side, step, partition):
        return (4, 2)[side] * random.Random(hash((side, step, partition))).lognormvariate(0, 0.3)

    world = World(0, cores=[8] * 2)
    program = Program(4, 100, cost_s, tasks=5, has_threads=not can_be_suspended)
    world.submit(RUN, program, nodes_min=2)
    world.run_until(lambda: world.audit.published[RUN] >= 2)
    node, looks = world.hosts[0].agent.node, ""
    while world.audit.published[RUN] < 20:
        world.clock.run_for(0.01)
        simulation, analysis = node.runs[RUN].attempt.lanes
        is_owed = simulation.heap and simulation.loan > 0 and node.table.claim(simulation) > 0
        looks += "w" if is_owed and node.table.running[analysis.tenant] else "."
    assert ("w" * 10 not in looks) == can_be_suspended
    assert judge(world) == []
