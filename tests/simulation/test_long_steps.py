"""P5 for results, with steps as long as the longest that Lockstep is meant for."""

import random

import numpy as np
import pytest

from tests.promises.checkers import RESUME_S, first_results, p5_cut_off
from tests.promises.history import Healed
from tests.simulation import faults
from tests.simulation.program import Program
from tests.simulation.stories import RUN
from tests.simulation.world import World

STEP_S = 15
PARTITIONS = 12


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("hot", [1, 5], ids=["even", "hot spot"])
@pytest.mark.parametrize("cores", [(2, 2, 2, 1, 1), (1, 1, 1, 1)], ids=["mixed", "single"])
def test_a_result_comes_within_30_s_of_a_heal(cores, hot, seed):
    """The worst cut ends just as its recovery begins, so that the heal gains nothing."""

    def cost_s(side, step, partition):
        weight = hot if (partition - step // 9) % PARTITIONS < 2 else 1
        return STEP_S * sum(cores) * (0.8, 0.2)[side] * weight / (PARTITIONS - 2 + 2 * hot)

    world, rng = World(seed, cores), random.Random(seed)
    world.submit(RUN, Program(PARTITIONS, 1000, cost_s, tasks=16), nodes_min=len(cores))
    world.run_until(lambda: world.audit.published[RUN] >= 1, every_s=0.5)
    world.clock.run_for(rng.uniform(0, STEP_S))
    world.spawn(faults.cut_from_all(world, 3, host := rng.choice(world.hosts), "both"))
    world.clock.run_for(3.01)
    world.note(Healed, host.name, [RUN])
    host.reported.clear()  # A task that has just ended must not stand for all later ones.
    world.clock.run_for(RESUME_S + 1)
    [(_, _, waited_s)] = first_results(world.history)
    assert waited_s < RESUME_S and list(p5_cut_off(world.history)) == []


@pytest.mark.parametrize("policy", ["static:1", "lend", "grants", "auto:no-lend"])
def test_an_analysis_that_owns_no_core_does_not_wait_for_the_lag_limit(policy):
    world, costs_s = World(0, (1, 1)), (0.8 * STEP_S / 2, 0.2 * STEP_S / 2)
    world.submit(RUN, Program(4, 1000, lambda side, *_: costs_s[side], tasks=4), policy, 2)
    world.clock.run_for(5)
    world.spawn(faults.cut_from_all(world, 1, host := world.hosts[0], "both"))
    world.clock.run_for(1.01)
    world.note(Healed, host.name, [RUN])
    host.reported.clear()  # A task that has just ended must not stand for all later ones.
    world.clock.run_for(RESUME_S + 1)
    assert list(p5_cut_off(world.history)) == []


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("nodes", [3, 6])
def test_no_gap_between_results_is_much_longer_than_a_step(nodes, seed):
    """Analysis that is suddenly kept back doubles a gap, and a heal may come just before that."""

    def cost_s(side, step, partition):
        return STEP_S * 2 * nodes * (0.97, 0.03)[side] / PARTITIONS

    world, times = World(seed, (2,) * nodes), []
    world.submit(RUN, Program(PARTITIONS, 1000, cost_s, tasks=16), nodes_min=nodes - 1)
    world.run_until(lambda: world.audit.published[RUN] >= 1, every_s=0.5)
    world.spawn(faults.cut_from_all(world, 1000, world.hosts[-1], "both"))
    for last in range(2, 6):
        world.run_until(lambda last=last: world.audit.published[RUN] >= last, every_s=0.1)
        times.append(world.clock.now)
    assert np.diff(times).max() < 1.5 * STEP_S * nodes / (nodes - 1), np.diff(times)


@pytest.mark.parametrize(
    ("partitions", "step_s", "load_s", "phase_s"),
    [(4, 7, 0, 0.2), (4, 7, 0, 7), (1, 10, 0, 9), (4, 13, 200, 9)],
    ids=["early", "late", "none is left for it", "a program that loads slowly"],
)
def test_a_healed_node_gets_a_wide_task_before_it_has_a_partition(
    partitions, step_s, load_s, phase_s
):
    world, costs_s = World(0, (2,) * 4), (step_s, 0.1)
    program = Program(partitions, 1000, lambda side, *_: costs_s[side], 1, wide=True, all_wide=True)
    world.submit(RUN, program, nodes_min=partitions)
    world.run_until(lambda: world.audit.published[RUN] >= 1, every_s=0.5)
    host = world.hosts[partitions - 1]
    host.load_s = load_s or host.load_s
    others = [*world.controllers, *(each for each in world.machines if each != host.machine)]
    pairs = [pair for each in others for pair in ((host.machine, each), (each, host.machine))]
    world.network.cut(pairs)
    world.run_until(lambda: world.audit.records[RUN].saved >= 4, limit_s=300)
    world.clock.run_for(phase_s)
    world.network.heal(pairs)
    world.note(Healed, host.name, [RUN])
    host.reported.clear()
    world.clock.run_for(RESUME_S + 1)
    assert list(p5_cut_off(world.history)) == []
