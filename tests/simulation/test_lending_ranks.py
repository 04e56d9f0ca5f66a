"""A gang's turn suspends its analysis, which then runs in the ranks' waits."""

import pytest

from tests.simulation import faults
from tests.simulation.scenario import heal, play, waiting_gangs
from tests.simulation.test_gangs import GangStory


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
