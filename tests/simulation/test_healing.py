"""P5 with spare nodes, several runs and several faults."""

import pytest

from lockstep.protocol import client
from tests.promises.checkers import RESUME_S, resumptions
from tests.simulation import faults
from tests.simulation.program import Program
from tests.simulation.scenario import heal
from tests.simulation.stories import Story


@pytest.mark.parametrize("seed", range(16))
def test_a_healed_node_works_again(seed):
    assert heal(seed)[1] == []


@pytest.mark.parametrize("failover", [False, True])
def test_a_spare_does_not_keep_the_seat_of_a_healed_node(failover):
    story = Story(nodes=2, policy="auto", steps=1000).reach(2)
    spare = story.add_node("machine-2", 2)
    story.begin(faults.cut_from_all, 15, story.hosts[1], "both")
    story.run_until(lambda: spare.name in story.record.plan.owners)
    if failover:
        story.begin(faults.kill_leader, 1)
    story.wait(15 + RESUME_S)
    waits_s = [waited_s for *_, waited_s in resumptions(story.history)]
    assert len(waits_s) == 2 and max(waits_s) < 5
    story.wait(RESUME_S)
    assert len(story.record.plan.crew) == 2


def test_a_node_that_is_evicted_and_back_while_the_ledger_is_down_keeps_its_seat():
    story = Story(nodes=2, policy="auto", steps=1000).reach(2)
    story.add_node("machine-2", 2)
    for standby in story.controllers.values():
        if standby is not story.leader:
            standby.pause()  # A new leader would not know of the eviction at all.
    story.begin(faults.stop_ledger, 7)
    story.wait(1)  # So a commit is under way, and the eviction waits behind it.
    story.begin(faults.cut_from_controllers, 4, story.hosts[1], "both")
    story.wait(20)
    assert story.hosts[1].name in story.record.plan.crew


def test_a_node_that_was_cut_off_and_drained_keeps_its_seat_through_a_failover():
    story = Story(nodes=2, policy="auto", steps=1000).reach(2)
    story.add_node("machine-2", 2)
    name = story.hosts[1].name
    story.begin(faults.cut_from_all, 15, story.hosts[1], "both")
    story.spawn(story.request(client.Drain(name)))
    story.wait(5)
    story.begin(faults.kill_leader, 1)
    story.spawn(story.request(client.Drain(name, draining=False)), 5)
    story.wait(10 + RESUME_S)
    waits_s = [waited_s for *_, waited_s in resumptions(story.history)]
    assert len(waits_s) == 2 and max(waits_s) < 5


@pytest.mark.parametrize("policy", ["lend", "turns"])
def test_a_run_with_one_core_on_a_node_is_not_starved_by_another_run(policy):
    """Its analysis owns no core, so it must get the simulation's before the other run does."""
    story = Story(nodes=0, policy="auto", partitions=6, costs_s=(0.2, 0.2), steps=10_000)
    story.add_node("machine-0", 2)
    story.add_node("machine-1", 0)
    story.reach(1).submit("late", Program(4, 10, lambda *_: 0.1), policy)
    story.run_until(lambda: story.audit.published["late"] == 9, limit_s=30)


def test_a_restarted_node_that_becomes_a_keeper_at_once_works_too():
    assert heal(923025)[1] == []
