"""A gang's turn suspends its analysis, which then runs in the ranks' waits."""

import functools
from unittest import mock

import pytest

from lockstep.node.core import events
from lockstep.node.core.gang.following import Following
from tests.simulation import faults, scenario
from tests.simulation.gangs import GangProgram
from tests.simulation.program import Program
from tests.simulation.scenario import heal, play, waiting_gangs
from tests.simulation.test_gangs import GangStory
from tests.simulation.world import World


def story_with_waits(policy="auto", steps=20):
    """A step takes 3 s, of which the ranks wait for 1 s. Its analysis takes 0.8 s."""
    return GangStory(costs_s=(2.0, 0.8), steps=steps, policy=policy, waits=1 / 3, state_bytes=1000)


def guests(story):
    tables = [host.agent.node.table for host in story.hosts if host.agent]
    return [table.rows[core] for table in tables for core in table.hosts if table.rows[core].item]


def test_an_analysis_that_fits_the_waits_costs_no_time():
    (hosting := story_with_waits()).finish()
    assert hosting.step_s(5, 15) < 3.1
    (in_turns := story_with_waits("turns")).finish()
    assert in_turns.step_s(5, 15) > 3.7


@pytest.mark.parametrize(
    ("analysis_s", "wait_s", "lends"), [(0.02, 5e-5, False), (0.02, 2e-3, True), (0.2, 5e-5, True)]
)
def test_only_a_brief_analysis_beside_short_waits_runs_between_the_turns(analysis_s, wait_s, lends):
    kind = {"ranks_max": 99, "malleable": True, "state_bytes": 1000, "wait_s": wait_s}
    story, lent_s = GangStory(costs_s=(0.4, analysis_s), steps=20, waits=0.45, **kind).reach(4), 0
    while story.record.published < 14:
        story.clock.run_for(0.005)
        lent_s += 0.005 * bool(guests(story))
    assert (lent_s / 10 > 0.01) == lends


def test_a_user_s_analysis_runs_between_the_turns():
    options = {"costs_s": (2.0, 0.8), "steps": 10, "waits": 1 / 3, "state_bytes": 1000}
    (story := GangStory(is_bundled=False, **options)).finish()
    assert story.record.published == 9


def test_no_core_joins_a_turn_in_a_tick():
    """The turn could end before the shell shuts that core's gate, which would then stay shut."""
    world = World(0, cores=[8, 0])
    kind = {"ranks_max": 99, "malleable": True, "state_bytes": 1000}
    gang = GangProgram(8, 10_000, lambda side, *_: (1, 0.4)[side], **kind)
    world.submit("gang", gang)
    world.submit("other", Program(2, 10_000, lambda *_: 0.2))
    node = world.hosts[0].agent.node
    world.run_until(lambda: len(node.table.granted) == 2 and node.table.hosts and gang.turns[3:])
    with mock.patch.object(Following, "follow") as follow:
        node.handle(events.Tick(), world.clock.now)
        assert not follow.called
        node.settle(world.clock.now)
        assert follow.called


def test_no_result_waits_for_more_than_one_further_step():
    story = story_with_waits().reach(0)
    while story.record.published < 15:
        story.reach(story.record.published + 1)
        assert story.new_steps()[-1].step <= story.record.published + 1


@pytest.mark.parametrize(
    "fault", [faults.kill_worker, faults.kill_fork_server, faults.kill_node, faults.destroy_machine]
)
def test_a_fault_may_strike_while_tasks_are_guests(fault):
    story = story_with_waits().reach(4)
    story.run_until(lambda: guests(story))
    story.begin(fault, 3)
    story.finish()
    assert story.record.published == 19


@pytest.mark.parametrize("like", [play, heal])
@pytest.mark.parametrize("first", [0, 5])
def test_the_promises_hold(like, first):
    seeds = range(first, first + 5)
    outcomes = {n: waiting_gangs(n, like=like)[1] for n in seeds}
    assert {seed: problems for seed, problems in outcomes.items() if problems} == {}


@pytest.mark.parametrize("seed", range(4))
def test_they_hold_for_users_tasks_too(monkeypatch, seed):
    """The simulated workers assert that none is suspended."""
    if seed % 2:
        assert scenario.gangs(seed, waits=0.3, is_bundled=False)[1] == []
    else:
        monkeypatch.setattr(scenario, "Program", functools.partial(Program, is_bundled=False))
        assert play(seed)[1] == []


@pytest.mark.parametrize("like", [play, heal])
@pytest.mark.parametrize("seed", range(3))
def test_they_hold_where_the_ranks_mostly_wait(like, seed):
    kind = {"ranks_max": 999, "malleable": True} if seed % 3 else {}
    assert scenario.gangs(seed, like=like, waits=0.6, **kind)[1] == []
