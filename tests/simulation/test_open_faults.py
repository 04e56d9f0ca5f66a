"""Faults that are known, and not mended. The README lists them."""

import functools

import pytest

from lockstep.protocol.record import Phase
from tests.simulation import faults
from tests.simulation.stories import RUN, Story
from tests.simulation.test_draining_after_losses import ask, status_of
from tests.simulation.test_forks import forked
from tests.simulation.test_unstarted_runs import cancel

open_fault = functools.partial(pytest.mark.xfail, strict=True, raises=AssertionError)


@open_fault(reason="inside the cluster, a restore of everything looks like a power cut")
def test_results_are_not_replaced_when_ledger_and_keepers_go_back_together():
    story = Story(nodes=2, costs_s=(0.02, 0.02), steps=999).reach(3)
    story.begin(faults.kill_controllers, 2)
    story.wait(1.5)
    backup, images = dict(story.ledger.keys), [host.disk.image() for host in story.hosts]
    story.reach(20)
    story.begin(faults.kill_controllers, 2)
    story.begin(faults.restore_ledger, 0.5, backup)
    for host, image in zip(story.hosts, images, strict=True):
        story.begin(faults.old_disk, 1, host, image)
    story.wait(15)
    assert story.audit.failures[RUN]


def is_drained(story, host):
    ask(story, host)
    story.wait(30)
    return status_of(story, host).state == "drained"


@open_fault(reason="to move copies would put one history over the other")
def test_a_node_of_a_run_with_two_histories_can_be_drained():
    story, late, _ = forked(3, failover=False)
    story.run_until(lambda: story.record.rivals)
    assert is_drained(story, late[0])


@open_fault(reason="a second copy would pass for proof that its step was saved")
def test_a_node_with_a_piece_s_only_copy_can_be_drained_while_a_pair_is_silent():
    story = Story(nodes=6).reach(4)
    leaving, partner = story.holders(5)
    for host in (*story.holders(0), partner):
        host.stop()
    story.wait(1)
    cancel(story)
    story.wait(15)
    assert story.record.phase is Phase.CANCELLED and is_drained(story, leaving)
