"""Faults that are known, and not mended. The README lists them."""

import functools

import pytest

from tests.promises.checkers import RESUME_S, p5_cut_off
from tests.simulation import faults
from tests.simulation.scenario import gangs, heal
from tests.simulation.stories import Story
from tests.simulation.test_draining_after_losses import ask, cancelled_with_a_silent_pair, status_of
from tests.simulation.test_forks import forked
from tests.simulation.test_gangs import GangStory

open_fault = functools.partial(pytest.mark.xfail, strict=True, raises=AssertionError)


def is_drained(story, host):
    ask(story, host)
    story.wait(30)
    return status_of(story, host).state == "drained"


@open_fault(reason="a disk holds only one history of a run")
def test_a_node_of_a_run_with_two_histories_can_be_drained():
    story, late, _ = forked(3, failover=False)
    story.run_until(lambda: story.record.rivals)
    assert is_drained(story, late[0])


@open_fault(reason="the piece is beyond the lag limit, unless the ledger is a backup")
def test_a_restarted_node_can_be_drained_under_a_new_leader_while_its_partner_is_silent():
    story, leaving = cancelled_with_a_silent_pair(Story(nodes=6), unheard_s=2)
    story.begin(faults.kill_node, 1, leaving)
    story.begin(faults.kill_leader, 1)
    story.wait(10)
    assert is_drained(story, leaving)


@open_fault(reason="one recovery settles what all are owed, though only one of them gets the rank")
@pytest.mark.parametrize("ranks_max", [0, 99], ids=["fixed", "elastic"])
def test_all_simulate_again_when_more_nodes_return_than_a_gang_has_ranks(ranks_max):
    story = GangStory(6, 1, (8, 0.3), 999, state_bytes=1000, ranks_max=ranks_max).reach(2)
    for lasts_s in (14, 7):
        story.begin(faults.cut_from_all, lasts_s, story.host(*story.loads))
        story.wait(7)
    story.wait(RESUME_S + 1)
    assert list(p5_cut_off(story.history)) == []


@open_fault(reason="the next result comes too late")
def test_a_gang_goes_on_in_time_after_a_burst_of_faults():
    assert gangs(903905, like=heal)[1] == []
