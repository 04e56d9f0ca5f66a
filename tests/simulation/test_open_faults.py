"""Faults that are known, and not mended. The README lists them."""

import functools

import pytest

from tests.promises.history import Elected, Granted, of
from tests.simulation import faults, resting
from tests.simulation.stories import RUN, Story

open_fault = functools.partial(pytest.mark.xfail, strict=True, raises=AssertionError)


@open_fault(reason="a leader cannot know at once that its ledger was replaced")
def test_no_grant_of_a_replaced_ledger_s_leader_is_accepted():
    story = Story(steps=999).reach(3)
    old = story.leader.machine
    pairs = [(name, each) for name in story.controllers if name != old for each in story.machines]
    story.network.cut([(old, "ledger"), *pairs])
    story.begin(faults.lose_ledger, 0.01)
    story.wait(5)
    new = of(story.history, Elected)[-1]
    assert all(each.ledger == new.ledger for each in of(story.history, Granted) if each.at > new.at)


@open_fault(reason="a backup looks current until a node that knows more is up")
def test_a_restored_ledger_does_not_deny_results_that_were_seen():
    story = Story(nodes=2).reach(3)
    backup = dict(story.ledger.keys)
    story.reach(8)
    story.begin(faults.kill_controllers, 1)
    story.begin(faults.restore_ledger, 0.5, backup)
    for host in story.hosts:
        host.stop()
    story.wait(15)
    [status] = resting.cluster_status(story).runs
    assert status.record.published >= 8 or status.incomplete


@open_fault(reason="nothing shows that ledger and disks were put back together")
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
