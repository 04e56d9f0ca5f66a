"""Faults that are known, and not mended. The README lists them."""

import functools

import pytest

from tests.simulation import faults
from tests.simulation.stories import RUN, Story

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
