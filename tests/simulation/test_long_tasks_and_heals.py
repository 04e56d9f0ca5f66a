"""P5 where one task fills most of a step of 15 s. Only such a task counts as work here."""

import itertools
from unittest import mock

import pytest

from lockstep.node.core.stealing.comparisons import Comparisons
from lockstep.protocol.graph import Side
from tests.promises.checkers import RESUME_S, p5_cut_off
from tests.promises.history import Healed
from tests.simulation import faults, sickness, workers
from tests.simulation.gangs import GangProgram
from tests.simulation.program import Program
from tests.simulation.stories import RUN
from tests.simulation.test_returning_in_time import cut, longest_wait_s
from tests.simulation.world import World


@pytest.fixture(autouse=True)
def brief_tasks_do_not_count(monkeypatch):
    end = workers.Pool._end

    def end_unnoted(pool, worker, task):
        with monkeypatch.context() as patch:
            if task[-1].cost_s < 0.01:
                patch.setattr(pool._agent.host, "worked", lambda run, side: None)
            end(pool, worker, task)

    monkeypatch.setattr(workers.Pool, "_end", end_unnoted)


@pytest.mark.parametrize(
    ("cores", "costs_s", "phase_s", "cut_s", "victim"),
    [
        pytest.param([1] * 4, (12, 3), 1, 25, -1, id="later steps have the cores"),
        pytest.param([1] * 4, (13, 2), 11, 3, -1, id="a brief task is ready first"),
        pytest.param([1] * 4, (13, 2), 9, 40, 0, id="the ready task waits on a thief"),
        pytest.param([1] * 3, (3, 12), 2, 4, -1, id="the analysis is long"),
        pytest.param([2] * 3, (14.5, 0.5), 1, 18, -1, id="all tasks have just begun"),
        pytest.param([1] * 3, (14.5, 0.5), 5, 40, 0, id="a thief has just begun the last"),
    ],
)
@pytest.mark.parametrize("is_bundled", [True, False])
def test_all_resumes_with_slack(cores, costs_s, phase_s, cut_s, victim, is_bundled):
    world = World(0, cores, controllers=1)
    program = Program(
        sum(cores), 10_000, lambda side, *_: costs_s[side], tasks=1, is_bundled=is_bundled
    )
    world.submit(RUN, program, nodes_min=len(cores))
    world.run_until(lambda: world.audit.published[RUN] >= 2, limit_s=300, every_s=0.1)
    world.clock.run_for(phase_s)
    cut(world, world.hosts[victim], cut_s)
    assert longest_wait_s(world) < 26


def test_a_gang_s_first_result_does_not_wait_a_step_for_its_last_tasks():
    """The node that makes the result is done with its own part long before another."""

    def cost_s(side, step, partition):
        return (10, 5 if partition == 1 else 0.5)[side]

    world = World(0, [1] * 4, controllers=1)
    world.submit(RUN, GangProgram(4, 10_000, cost_s, 1, state_bytes=1000), nodes_min=4)
    world.run_until(lambda: world.audit.published[RUN] >= 2, limit_s=300, every_s=0.1)
    world.clock.run_for(11)
    cut(world, world.hosts[-1])
    assert longest_wait_s(world) < 20


def test_an_older_result_does_not_let_a_gang_suspend_a_healed_node_s_first_analysis():
    world = World(0, [1] * 4, controllers=1)
    about = (4, 10_000, lambda side, *_: (10.8, 3.5)[side], 1)
    world.submit(RUN, GangProgram(*about, state_bytes=1000, waits=0.1), nodes_min=4)
    world.run_until(lambda: world.audit.published[RUN] >= 2, limit_s=300, every_s=0.1)
    world.clock.run_for(1)
    cut(world, world.hosts[1])
    assert longest_wait_s(world) < 26


def test_a_node_that_has_its_rank_back_gives_its_first_analysis_to_no_spare_node():
    world = World(0, [1] * 4, controllers=1)
    program = GangProgram(1, 10_000, lambda side, *_: (12, 0.5)[side], 1, state_bytes=1000)
    world.submit(RUN, program, nodes_min=4)
    world.run_until(lambda: world.audit.published[RUN] >= 2, limit_s=300, every_s=0.1)
    cut(world, world.host(*world.audit.records[RUN].plan.layouts[-1].nodes))
    assert longest_wait_s(world) < 25


def test_tasks_that_are_sampled_in_every_step_still_go_to_a_healed_node():
    """A short run cannot afford to compare its long tasks, so its samples cost nothing."""
    world = World(0, [2] * 3, controllers=1)
    program = Program(2, 14, lambda side, *_: (1.6, 6.4)[side], tasks=1)
    world.submit(RUN, program, "turns", nodes_min=3, nodes_max=3)
    world.run_until(lambda: world.audit.published[RUN] >= 2, limit_s=300, every_s=0.1)
    cut(world, world.hosts[0], 10)
    assert longest_wait_s(world) < 20


def healed(
    victims,
    phase_s,
    restarts=False,
    nodes=3,
    costs_s=(14, 4),
    steps=60,
    policy="auto",
    after=1,
    **options,
):
    """Nodes are cut off for 6 s. The first of them may restart meanwhile."""
    world = World(victims[0], [2] * nodes, controllers=1)
    program = Program(nodes, steps, lambda side, *_: costs_s[side], tasks=1, **options)
    world.submit(RUN, program, policy, nodes_min=nodes)
    world.run_until(lambda: world.audit.published[RUN] >= after, limit_s=300, every_s=0.2)
    world.clock.run_for(phase_s)
    hosts = [world.hosts[each] for each in victims]
    for host in hosts:
        world.spawn(faults.cut_from_all(world, 6, host, "both"))
    if restarts:
        world.spawn(faults.kill_node(world, 1, hosts[0]))
    world.clock.run_for(6.01)
    for host in hosts:
        world.note(Healed, host.name, [RUN])
        host.reported.clear()
    return world


def misses(world):
    world.clock.run_for(RESUME_S + 1)
    return list(p5_cut_off(world.history))


@pytest.mark.parametrize("phase_s", [0, 5])
def test_a_restarted_node_is_compared_on_its_first_long_task_and_delays_no_result(phase_s):
    assert misses(healed([2 * bool(phase_s)], phase_s, restarts=True, steps=10_000)) == []


@pytest.mark.parametrize("phase_s", [0, 1, 2])
def test_and_is_found_out_before_anything_that_it_computed_is_saved(phase_s):
    """The task's owner may lose patience first, and save the step without it."""
    world = healed([0], phase_s, restarts=True, steps=10_000)
    world.spawn(sickness.miscompute(world, 1e6, world.hosts[0]))
    world.run_until(lambda: world.audit.records[RUN].doubts, limit_s=900, every_s=1)
    assert [each.nodes for each in world.audit.records[RUN].doubts] == [("node-0",)]
    steps, lines = world.audit.records[RUN].saved + 1, world.readers[RUN][0].lines
    world.run_until(lambda: len(lines) >= steps, limit_s=300, every_s=1)
    assert [each.content for each in lines[:steps]] == Program(3, steps, None, tasks=1).expected()


@pytest.mark.parametrize(
    ("victims", "phase_s", "restarts"), [([1, 2], 2, False), ([1, 2], 8, False), ([2, 0], 0, True)]
)
def test_two_healed_nodes_both_work_in_time(victims, phase_s, restarts):
    assert misses(healed(victims, phase_s, restarts)) == []


def finds_out_a_sharer(phase_s):
    """Returns whether the two have shared a task of the simulation."""
    run_beside = Comparisons.run_beside
    with mock.patch.object(Comparisons, "run_beside", autospec=True, side_effect=run_beside) as spy:
        world = healed([1, 2], phase_s)
        world.spawn(sickness.miscompute(world, 1e6, world.hosts[1]))
        saved = world.audit.records[RUN].saved
        world.clock.run_for(10)
    if not any(each.args[1].lane.side is Side.SIMULATION for each in spy.call_args_list):
        return False
    world.run_until(lambda: world.audit.records[RUN].doubts, limit_s=900, every_s=1)
    assert world.audit.records[RUN].saved == saved
    assert [each.nodes for each in world.audit.records[RUN].doubts] == [("node-1",)]
    return True


def test_two_healed_nodes_that_share_a_task_check_each_other():
    assert sum(map(finds_out_a_sharer, range(4))) >= 2


@pytest.mark.parametrize(("victims", "phase_s"), [([1, 0], 4), ([2, 1], 10)])
def test_a_healed_owner_of_two_partitions_gives_a_task_to_another_healed_node(victims, phase_s):
    assert misses(healed(victims, phase_s, restarts=True, after=2)) == []


@pytest.mark.parametrize(
    ("victims", "phase_s"), [([0, 1], 0), ([2, 0], 5), ([2, 0], 7), ([1, 0], 6), ([0, 1], 9)]
)
def test_also_if_only_one_task_of_the_step_is_left_to_compute(victims, phase_s):
    assert misses(healed(victims, phase_s, restarts=True)) == []


def test_also_if_neither_of_them_restarts():
    assert [miss for phase_s in (0, 4, 5) for miss in misses(healed([1, 2], phase_s))] == []


@pytest.mark.parametrize(("victim", "phase_s"), [(0, 0), (1, 2)])
def test_a_healed_node_relieves_the_fullest_owner_if_no_other_will(victim, phase_s):
    assert misses(healed([victim], phase_s, nodes=4, costs_s=(14, 11), policy="static:1")) == []


def test_a_result_comes_in_time_if_both_programs_have_long_tasks_on_all_cores():
    for phase_s, victim in itertools.product([2, 1, 3], range(4)):
        assert misses(healed([victim], phase_s, nodes=4, costs_s=(14, 12))) == []


@pytest.mark.parametrize("is_bundled", [True, False])
def test_the_lost_step_does_not_wait_to_begin_behind_its_own_analysis(is_bundled):
    world = healed([2], 0, nodes=4, costs_s=(14, 12), is_bundled=is_bundled)
    assert misses(world) == []


def test_a_task_that_makes_way_for_that_loses_no_work():
    """Whether one must depends on which tasks have just begun, so each victim is tried."""
    worlds = (healed([victim], 2, nodes=4, costs_s=(14, 12)) for victim in range(4))
    world, agent = next((w, h.agent) for w in worlds for h in w.hosts if h.agent.node.table.hosts)
    table = agent.node.table
    [row] = [table.rows[core] for core in table.hosts]
    task, worker = row.item, agent.pools[RUN].workers[row.index]
    world.run_until(lambda: row.index not in table.hosts)
    world.clock.run_for(0.01)
    assert task.step == 3 and row.item is task and worker.pace == 1


@pytest.mark.parametrize("kind", [{"has_threads": True}, {"is_bundled": False}], ids=str)
def test_one_that_cannot_be_suspended_is_ended_and_the_result_comes_in_time(kind):
    for phase_s, victim in itertools.product([2, 1, 3], range(4)):
        world = healed([victim], phase_s, nodes=4, costs_s=(14, 12), **kind)
        assert misses(world) == []
        assert not any(host.agent.node.table.suspended_of((RUN, 0)) for host in world.hosts)


@pytest.mark.parametrize("after", [3, 4, 7])
def test_after_a_cut_that_costs_no_recovery_no_result_waits_for_a_further_turn(after):
    """In calm, this gang begins some turns just before the last brief tasks of a result."""
    world = World(0, [1] * 4, controllers=1)
    about = (4, 10_000, lambda side, step, at: (14.3, 0.6 if at == 1 else 0.3)[side], 1)
    world.submit(RUN, GangProgram(*about, state_bytes=1000), nodes_min=4)
    world.run_until(lambda: world.audit.published[RUN] >= after, limit_s=300, every_s=0.05)
    cut(world, world.hosts[2], 1)
    assert longest_wait_s(world) < 20
    assert world.audit.records[RUN].totals.recoveries == 0


def test_a_step_without_a_pause_does_not_make_a_lending_gang_seem_to_have_time():
    world = World(4, [1] * 4, controllers=1)
    about = (4, 10_000, lambda *_: 7, 1)
    world.submit(RUN, GangProgram(*about, state_bytes=1000, waits=0.1), nodes_min=4)
    world.run_until(lambda: world.audit.published[RUN] >= 2, limit_s=300, every_s=0.1)
    world.clock.run_for(4)
    cut(world, world.hosts[3], 3)
    assert longest_wait_s(world) < 26
