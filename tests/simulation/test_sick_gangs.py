"""A sick node costs a gang no more than a dead one, and one with wrong numbers is found out."""

import functools

import pytest

from lockstep.protocol.record import Phase
from lockstep.protocol.work import Turn
from tests.simulation import faults, sickness
from tests.simulation.scenario import elastic_gangs, gangs
from tests.simulation.test_gangs import GangStory
from tests.simulation.test_sick_nodes import FOR_EVER_S, survey
from tests.simulation.test_wrong_numbers import first_wrong_step

KINDS = pytest.mark.parametrize("ranks_max", [0, 99], ids=["fixed", "elastic"])


def started(nodes=6, ranks=10, steps=10_000, costs_s=(2.0, 0.3), **options):
    return GangStory(nodes, ranks, costs_s, steps, **{"state_bytes": 1000} | options)


def ail_ranks(host, fate, when=lambda turn: True):
    """Its analysis's tasks stay well, and so give nothing away."""
    host.ailment = lambda work: fate if isinstance(work, Turn) and when(work) else ""


def steps_in(story, seconds):
    """Saved ones, since a gang's results may come in pairs."""
    before = story.record.saved
    story.wait(seconds)
    return story.record.saved - before


@functools.cache
def steps_without_a_node(ranks_max):
    story = started(ranks_max=ranks_max).reach(2)
    story.begin(faults.lose_power, FOR_EVER_S, story.hosts[2])
    story.wait(30)
    return steps_in(story, 60)


@KINDS
@pytest.mark.parametrize(
    ("ailment", "why"),
    [
        ("dies", "for run run, since"),
        ("hangs", "since ranks hang there"),
        ("breaks", "since the connections of its ranks keep breaking"),
        (sickness.crawl_disk, "since its disk is far slower"),
        (sickness.flap, "since it was out of reach"),
    ],
)
def test_a_sick_node_costs_no_more_than_a_dead_one(ailment, why, ranks_max):
    story = started(ranks_max=ranks_max).reach(2)
    if callable(ailment):
        story.begin(ailment, FOR_EVER_S, story.hosts[2])
    else:
        ail_ranks(story.hosts[2], ailment)
    story.wait(24)
    [(name, [line])] = survey(story).items()
    assert name == "node-2" and why in line
    assert steps_in(story, 60) >= steps_without_a_node(ranks_max) - 1
    assert story.record.totals.recoveries <= 3


@pytest.mark.parametrize("kind", [gangs, elastic_gangs])
def test_the_promises_hold_beside_a_sick_node(kind):
    outcomes = {seed: kind(seed, like=sickness.sicken)[1] for seed in (0, 1, 151, 152, 161)}
    assert {seed: problems for seed, problems in outcomes.items() if problems} == {}


def test_a_node_that_loses_a_rank_only_once_in_a_step_is_set_aside_too():
    story, steps = started(steps=20), {3, 6, 9, 12}

    def strikes(turn):
        return not turn.launch and turn.step in steps and not steps.remove(turn.step)

    ail_ranks(story.hosts[1], "dies", strikes)
    story.finish()
    assert story.record.totals.recoveries == 2


@pytest.mark.parametrize("fate", ["dies", "hangs"])
@pytest.mark.parametrize(("nodes", "sick"), [(2, [0]), (6, [1, 4])])
def test_a_gang_outlives_its_sick_machines(nodes, sick, fate):
    story = started(nodes, 2 * nodes, steps=8)
    for index in sick:
        ail_ranks(story.hosts[index], fate)
    story.finish()


@pytest.mark.parametrize("cores", [1, 2])
@pytest.mark.parametrize("ranks_max", [0, 1])
def test_a_hung_task_of_the_analysis_holds_no_gang_up(ranks_max, cores):
    story = started(3, 6, steps=12, costs_s=(1.0, 0.3), ranks_max=ranks_max).reach(2)
    host, fates = story.holders()[0], ["hangs"] * cores
    host.ailment = lambda work: fates.pop() if fates and not isinstance(work, Turn) else ""
    story.finish()
    assert not fates


def test_three_losses_of_all_launchers_in_one_step_fail_no_run():
    story = started(3, 6, steps=3, costs_s=(9.0, 0.01)).reach(0)
    for _ in range(3):
        story.wait(3)
        for pool in [pool for host in story.hosts for pool in host.agent.pools.values()]:
            for launcher in [each for each in pool.workers.values() if each.effect]:
                pool.kill(launcher)
        for host in story.hosts:
            host.agent.wake()
    story.finish()
    assert story.record.totals.recoveries == 3


@KINDS
@pytest.mark.parametrize("nodes", [3, 6])
def test_a_step_outlives_as_many_kills_as_a_task_does(nodes, ranks_max):
    story = started(nodes, 12, steps=3, costs_s=(9.0, 0.01), ranks_max=ranks_max).reach(0)
    for _ in range(7):
        story.wait(2)
        pools = ((host, pool) for host in story.hosts for pool in host.agent.pools.values())
        busy = ((*at, each) for at in pools for each in at[1].workers.values() if each.effect)
        host, pool, launcher = next(busy)
        pool.kill(launcher)
        story.faults_begun += 1
        host.agent.wake()
    assert story.record.saved <= 1
    story.finish()
    assert story.record.totals.recoveries >= 7


@KINDS
@pytest.mark.parametrize("nodes", [2, 3])
def test_no_number_of_kills_on_one_machine_fails_a_run(nodes, ranks_max):
    story = started(nodes, 6, steps=3, costs_s=(9.0, 0.01), ranks_max=ranks_max).reach(0)
    agent = story.hosts[1].agent
    for _ in range(20):
        story.wait(2)
        for pool in agent.pools.values():
            for worker in [*pool.workers.values()]:
                pool.kill(worker)
        agent.wake()
    story.finish()
    assert story.record.totals.recoveries == 2


def test_connections_that_break_for_minutes_stop_no_run():
    story = started(3, 6, steps=8, launch_s=3).reach(2)
    for host in story.hosts:
        ail_ranks(host, "breaks", lambda turn: story.clock.now < 150)
    story.wait(150)
    assert story.reach(7).record.totals.recoveries > 30


def test_a_rank_that_blocks_wherever_it_runs_costs_one_restart_and_no_node():
    story = started(steps=12)
    for host in story.hosts:

        def has_rank_0(turn, name=host.name):
            return turn.step % 3 == 2 and story.record.plan.placement(turn.step).owner(0) == name

        ail_ranks(host, "dawdles", has_rank_0)
    story.reach(3)
    assert not survey(story)
    story.finish()
    assert story.record.totals.recoveries == 1


def test_a_step_that_blocks_on_many_machines_is_never_interrupted():
    story = started(steps=5)
    for host in story.hosts[:3]:
        ail_ranks(host, "dawdles", lambda turn: turn.step == 2)
    story.finish()
    assert not story.record.totals.recoveries


@KINDS
@pytest.mark.parametrize(("nodes", "wrong"), [(3, [0]), (6, [2, 3])])
def test_wrong_nodes_are_set_aside_before_their_first_step_is_saved(nodes, wrong, ranks_max):
    story = started(nodes, 2 * nodes, steps=5, ranks_max=ranks_max)
    for index in wrong:
        ail_ranks(story.hosts[index], "errs")
        story.erring.add(f"node-{index}")
    story.finish()
    assert not story.record.steps_in_doubt
    assert [*survey(story)] == [f"node-{index}" for index in wrong]


def test_a_node_that_goes_wrong_is_found_and_its_steps_are_named():
    story = started(4, 8, costs_s=(0.2, 0.02)).reach(40)
    assert sum(turn.is_probed for turn in story.new_steps()) * 0.01 < 40 * 0.2 / 100
    ail_ranks(story.hosts[1], "errs")
    story.run_until(lambda: any(each.last for each in story.record.doubts))
    story.wait(5)
    [doubt] = story.record.steps_in_doubt
    assert doubt.nodes == ("node-1",) and doubt.first <= first_wrong_step(story) <= doubt.last < 60
    assert "node-1" not in story.record.plan.workers


def test_a_fault_that_comes_and_goes_is_not_dated_by_the_last_probe_that_it_passed():
    story = started(4, 8, costs_s=(0.2, 0.02)).reach(10)
    story.run_until(lambda: story.new_steps()[-1].is_probed, every_s=0.001)
    story.wait(0.3)
    ail_ranks(story.hosts[1], "errs")
    story.wait(0.5)
    ail_ranks(story.hosts[1], "")
    story.wait(10)
    assert not story.record.doubts
    ail_ranks(story.hosts[1], "errs")
    story.run_until(lambda: any(each.last for each in story.record.doubts))
    assert story.record.doubts[0].first <= first_wrong_step(story)


def test_a_wrong_node_that_joins_in_a_replay_does_not_fail_the_run():
    story = GangStory(costs_s=(0.5, 0.001)).leave_out_states(4)
    ail_ranks(story.hosts[1], "errs", lambda turn: turn.is_replay)
    story.begin(faults.kill_node, 3, story.hosts[3])
    story.reach(39)
    assert [each.nodes for each in story.record.doubts] == [("node-1",)]


def test_two_nodes_that_differ_go_on_and_say_so():
    story = started(2, 4, steps=4)
    ail_ranks(story.hosts[1], "errs")
    story.reach(3).wait(1)
    assert "the steps from 0 on, since node-0, node-1 differ on" in story.reason


def test_a_slow_node_that_returns_to_a_gang_as_the_leader_dies_gets_a_rank():
    story = GangStory(nodes=3, ranks=3, steps=999, state_bytes=1000).reach(8)
    story.begin(faults.cut_from_all, 6, healed := story.hosts[1])
    healed.speed = 0.3
    story.wait(5.9)
    story.run_until(lambda: healed.name in story.record.plan.crew, every_s=0.0005)
    story.begin(faults.kill_leader, 3)
    story.run_until(lambda: healed.name in story.loads, limit_s=35)


@KINDS
def test_a_node_that_has_gone_again_gets_no_ranks_before_its_eviction(ranks_max):
    story = started(costs_s=(0.9, 0.1), ranks_max=ranks_max).reach(2)
    story.begin(sickness.flap, FOR_EVER_S, story.hosts[2])
    story.wait(46)
    assert story.record.totals.recoveries == 1


def test_a_node_is_taken_back_when_that_loses_no_work():
    story = started(4, 6, costs_s=(8.0, 0.1)).reach(1)
    story.begin(faults.kill_node, 22, story.hosts[1])
    story.wait(22)
    saved = story.record.saved
    story.run_until(lambda: story.record.saved > saved, every_s=0.01)
    assert story.record.totals.recoveries == 1 or story.record.phase is Phase.RECOVERING
    story.run_until(lambda: "node-1" in story.loads, limit_s=1)
