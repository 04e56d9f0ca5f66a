"""Faults that are known, and not mended. The README lists them."""

import functools

import pytest

from lockstep.protocol.record import Phase
from tests.simulation import faults
from tests.simulation.program import Program
from tests.simulation.stories import RUN, Story
from tests.simulation.test_draining_after_losses import ask, cancelled_with_a_silent_pair, status_of
from tests.simulation.test_forks import forked
from tests.simulation.world import World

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


@open_fault(reason="keepers that never heard of a run look like keepers with emptied disks")
def test_a_run_whose_submission_only_a_restored_ledger_knows_starts_without_a_resume():
    world = World(0, cores=[2] * 3)
    world.clock.run_for(5)
    for host in world.hosts:
        world.spawn(faults.cut_from_controllers(world, 1, host, "both"))
    world.submit(RUN, Program(2, 3, lambda *_: 0.1))
    world.run_until(lambda: RUN in world.audit.records, every_s=0.001)
    backup = dict(world.ledger.keys)
    world.owners[RUN].pause()
    world.spawn(faults.kill_controllers(world, 1))
    world.spawn(faults.lose_ledger(world, 0.5))
    for host in world.hosts:
        world.spawn(faults.lose_power(world, 2, host))
    world.clock.run_for(10)
    world.spawn(faults.kill_controllers(world, 1))
    world.spawn(faults.restore_ledger(world, 0.5, backup))
    world.clock.run_for(10)
    world.owners[RUN].resume()
    world.run_until(lambda: world.audit.records[RUN].phase is Phase.FINISHED)
    assert [each.error for each in world.audit.failures[RUN]] == []
