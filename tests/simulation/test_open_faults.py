"""Faults that are known, and not mended. The README lists them."""

import functools

import pytest

from tests.promises.checkers import p5_cut_off
from tests.simulation import faults
from tests.simulation.stories import Story
from tests.simulation.test_draining_after_losses import ask, status_of
from tests.simulation.test_forks import forked
from tests.simulation.test_returning_in_time import returning_to_one_rank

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


@open_fault(reason="they take turns, and three steps of 15 s do not fit into 30 s")
def test_all_simulate_in_time_when_three_nodes_return_to_a_gang_of_one_rank_with_long_steps():
    assert list(p5_cut_off(returning_to_one_rank(3, 15).history)) == []


@open_fault(reason="its plan has only two machines, and the dead one may have gone on alone")
def test_a_run_goes_on_if_a_machine_and_the_leader_die_just_as_the_third_machine_returns():
    story = Story(nodes=3, policy="auto", steps=1000).reach(2)
    story.begin(faults.cut_from_all, 4, story.hosts[2], "both")
    story.wait(4.1)
    story.begin(faults.kill_leader, 2)
    story.begin(faults.destroy_machine, 0, story.hosts[1])
    story.wait(30)
    assert "may know a later state" not in story.reason
