"""One standby, whose reads of the ledger the test answers."""

import itertools

import pytest

from lockstep.controller.core.consensus.election import LEASE_S, MARGIN_S, VACANT_KEY, Election
from lockstep.controller.core.effects import Read, Swap
from tests.simulation import faults
from tests.simulation.stories import Story


def campaigns_at(blind_s, tick_s=0.05):
    """When it first tries to lead. Every read shows the same lease, but some fail."""
    out, tokens = [], map(str, itertools.count())
    Election("first", tokens.__next__, out).tick(0)
    out.pop().then({VACANT_KEY: b"1"}, 0)
    keys = {key: value for key, value in out.pop().put.items() if value}
    standby = Election("standby", tokens.__next__, out)
    for now in (tick * tick_s for tick in range(400)):
        standby.tick(now)
        while out:
            effect = out.pop()
            if isinstance(effect, Swap):
                return now
            assert isinstance(effect, Read)
            effect.then(None if 0 < now < blind_s else keys, now)
    raise AssertionError("it never tried to lead")


def test_a_lease_that_a_backup_may_have_put_back_is_waited_for_again():
    assert campaigns_at(blind_s=10) >= 10 + LEASE_S + MARGIN_S - 0.001


def test_an_election_within_the_ledger_does_not_delay_a_failover():
    assert campaigns_at(blind_s=1.5) < LEASE_S + MARGIN_S + 0.3


@pytest.mark.parametrize("tick_s", [0.3, 0.6, 1.5])
def test_a_standby_whose_every_tick_is_late_takes_over_all_the_same(tick_s):
    """As on crowded CPUs. Each may be a jump of its clock, so it counts only for the margin."""
    assert round(campaigns_at(0, tick_s) / tick_s) in (11, 12)


def test_a_controller_of_another_release_leaves_the_lead_to_the_others():
    story = Story(steps=999).reach(1)
    odd, other = (each for each in story.controllers.values() if each is not story.leader)
    odd.core._version = "0.0.1"
    story.wait(2)
    other.core.election._abstain_until = other.now + 4  # So that it would lose the race.
    story.begin(faults.kill_leader, 100)
    story.run_until(lambda: story.leader is other, limit_s=20)
    assert other.core.election.term.epoch == 2


def test_a_clock_that_is_behind_changes_neither_the_queue_nor_a_run_s_time():
    story = Story(steps=999).reach(3)
    for each in story.controllers.values():
        each.core._unix_offset_s -= 3600
    story.begin(faults.kill_leader, 100)
    before = story.reach(12).record
    assert story.reach(20).record.totals.wall_s > before.totals.wall_s + 2
    leader = story.leader
    assert leader.core.leader.registry.submission_time(leader.now) > before.submitted_at
