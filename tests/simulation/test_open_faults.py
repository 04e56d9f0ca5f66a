"""Faults that are known, and not mended. The README lists them."""

import functools

import pytest

from tests.simulation import faults
from tests.simulation.program import Program
from tests.simulation.stories import RUN, Story
from tests.simulation.test_draining_after_losses import ask, cancelled_with_a_silent_pair, status_of
from tests.simulation.test_forks import forked
from tests.simulation.world import World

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


@open_fault(reason="either of two voters may have gone on alone, if the ledger is a backup")
def test_a_run_on_two_machines_goes_on_with_a_drained_third_when_one_dies_with_the_leader():
    story = World(0, cores=[2] * 3)
    story.submit(RUN, Program(3, 999, lambda *_: 0.1), "static:1")
    story.run_until(lambda: story.audit.published[RUN] >= 3)
    dead, _, drained = story.hosts
    ask(story, drained)
    story.run_until(lambda: status_of(story, drained).state == "drained")
    dead.stop()
    story.spawn(faults.kill_leader(story, 100))
    before = story.audit.published[RUN]
    story.clock.run_for(30)
    assert story.audit.published[RUN] > before + 4


@open_fault(reason="orders are sorted by epoch, and a restored ledger's epochs go back")
def test_a_drain_after_a_restore_outlasts_an_older_order_that_a_silent_node_brings_back():
    story = Story(nodes=5, steps=1000, policy="auto").reach(3)
    witness, others, name = story.hosts[0], story.hosts[1:], story.hosts[4].name
    backup = dict(story.ledger.keys)
    for host in others:
        story.begin(faults.lose_power, 45, host)
    for _ in range(3):
        story.begin(faults.kill_leader, 1)
        story.wait(10)
    ask(story, story.hosts[4], draining=False)
    story.wait(5)
    story.begin(faults.lose_power, 40, witness)
    story.begin(faults.restore_ledger, 1, backup)
    story.wait(25)
    ask(story, story.hosts[4])
    story.run_until(lambda: story.leader.core.leader.membership.draining == {name})
    story.wait(40)
    assert story.leader.core.leader.membership.draining == {name}
