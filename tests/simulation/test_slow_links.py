"""A node whose link is slow is set aside, and no other is."""

import random

import pytest

from lockstep.node.core import events
from tests.simulation import faults, network
from tests.simulation.test_gangs import GangStory
from tests.simulation.test_sick_nodes import membership, running, steps_in, survey

_TRIAL_S = 15  # At this rate, each of its four timings lasts until it is given up.


@pytest.fixture
def throttle(monkeypatch):
    """Slows the copies between two machines, if `is_slow` for them, to so many bytes a second."""

    def slow_down(story, is_slow, rate=200):
        def crawl(end, message):
            ends = (end.process.machine, end.other and end.other.process.machine)
            if isinstance(message, bytes) and is_slow(*ends):
                end._arrives_at = max(end._arrives_at, story.clock.now) + len(message) / rate
            transmit(end, message)

        transmit = network.End._transmit
        monkeypatch.setattr(network.End, "_transmit", crawl)

    return slow_down


@pytest.mark.parametrize("ends", [(0, 1), (0,), (1,)], ids=["both ways", "out", "in"])
def test_a_node_with_a_slow_link_holds_no_run_up(throttle, ends):
    story = running(6, tasks=1, partitions=6)
    usual, slow = steps_in(story, 15), story.hosts[-1]
    throttle(story, lambda *pair: any(pair[each] == slow.machine for each in ends))
    story.wait(90)
    assert steps_in(story, 30) > usual / 2
    assert [*survey(story)] == [slow.name]


@pytest.mark.parametrize("waits", [0.0, 0.6])
def test_a_gang_leaves_a_slow_link_without_ending_the_step_that_it_stretches(throttle, waits):
    story = GangStory(5, costs_s=(2, 0.1), state_bytes=1000, ranks_max=99, waits=waits).reach(3)
    step_s, slow = story.step_s(1, 3), story.holders(2)[0]
    throttle(story, lambda *pair: slow.machine in pair)
    slow.clock = 0.01  # Simulated ranks send nothing, so this stretches their next step.
    story.wait(3 * step_s + _TRIAL_S)
    assert [*survey(story)] == [slow.name]
    story.finish()


def test_a_slow_network_accuses_nobody(throttle):
    story = running(4, tasks=1, partitions=4)
    throttle(story, lambda *_: True)
    story.wait(120)
    assert not (survey(story) or story.record.totals.recoveries)


@pytest.mark.parametrize("busy_s", [1, 4])
def test_links_that_are_busy_for_a_part_of_each_step_accuse_nobody(throttle, busy_s):
    story = GangStory(12, 24, (7, 0.1), steps=14, state_bytes=1000, ranks_max=99, waits=0.6)
    phases = {host.machine: random.Random(host.name).uniform(0, 7) for host in story.hosts}

    def is_busy(*pair):
        return any((story.clock.now + phases[end]) % 7 < busy_s for end in pair if end in phases)

    throttle(story, is_busy, rate=2e6)
    story.reach(12)
    assert not (survey(story) or story.record.totals.recoveries)


def test_a_link_that_its_own_traffic_fills_for_whole_steps_is_not_slow(throttle, monkeypatch):
    story = GangStory(6, 12, (5, 0.1), steps=9, state_bytes=1000, ranks_max=99, waits=0.6)
    throttle(story, lambda *pair: story.hosts[2].machine in pair, rate=2e6)  # What is left of it.
    monkeypatch.setattr(events.Tick, "traffic", property(lambda _: 20e6, lambda *_: None))
    story.reach(7)
    assert not (survey(story) or story.record.totals.recoveries)


@pytest.mark.parametrize("named", [True, False], ids=["named", "unnamed"])
def test_a_slow_rack_gets_no_other_node_set_aside_and_leaves_in_one_recovery(throttle, named):
    story = running(12, tasks=1, partitions=12, racks=lambda number: f"rack-{number // 3}" * named)
    slow = {host.machine: host.name for host in story.hosts[3:6]}
    throttle(story, lambda one, other: (one in slow) != (other in slow))
    story.wait(90)
    assert {*survey(story)} <= {*slow.values()} and story.record.totals.recoveries <= 1 + (
        not named
    )
    assert len(survey(story)) == len(slow) or not named


def test_all_nodes_behind_a_slow_link_leave_together(throttle):
    story = running(6, tasks=1, partitions=12)
    slow = [story.hosts[-1], story.add_node(story.hosts[-1].machine, 2)]
    story.wait(20)
    throttle(story, lambda *pair: slow[0].machine in pair)
    story.wait(60)
    assert [*survey(story)] == [host.name for host in slow] and story.record.totals.recoveries == 1


def test_a_link_that_stays_slow_costs_no_second_recovery(throttle):
    story = running(4, tasks=1, partitions=4, costs_s=(5, 1))
    throttle(story, lambda *pair: story.hosts[-1].machine in pair)
    story.wait(420)
    assert [*survey(story)] == ["node-3"] and story.record.totals.recoveries == 1


def test_a_first_cut_is_no_relapse_of_a_slow_link(throttle):
    story, until = running(4, tasks=1, partitions=4, costs_s=(5, 1)), 100
    slow = story.hosts[-1]
    throttle(story, lambda *pair: slow.machine in pair and story.clock.now < until)
    story.run_until(lambda: membership(story).aside, limit_s=until, every_s=1)
    story.run_until(lambda: not membership(story).aside, limit_s=400, every_s=1)
    story.begin(faults.cut_from_all, 10, slow)
    story.wait(10 + 30)
    assert not survey(story)
