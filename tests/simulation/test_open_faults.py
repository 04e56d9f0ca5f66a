"""Faults that are known, and not mended. The README lists them."""

import functools

import pytest

from tests.promises.checkers import p5_cut_off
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
