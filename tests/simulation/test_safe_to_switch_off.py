"""A node is called drained only when neither a run's memory nor the quorum needs it."""

from lockstep.protocol import client
from lockstep.protocol.record import SNAPSHOTS_IN_MEMORY, Phase
from tests.simulation import agent, faults
from tests.simulation.ordering import call
from tests.simulation.stories import RUN, Story
from tests.simulation.test_draining_after_losses import ask, status_of
from tests.simulation.test_sick_nodes import FOR_EVER_S
from tests.simulation.world import World


def test_nodes_that_go_off_as_their_drains_end_leave_a_quorum():
    world = World(0, [2] * 7)
    world.clock.run_for(10)
    leaving = {*world.hosts[3:]}
    for host in world.hosts[3:]:
        ask(world, host)
    while leaving and world.clock.now < 60:
        world.clock.run_for(0.05)
        for host in sorted(leaving, key=lambda each: each.name):
            if status_of(world, host).state == "drained":
                leaving.remove(host)
                world.spawn(faults.kill_node(world, FOR_EVER_S, host))
    world.clock.run_for(10)
    assert not leaving and not call(world, client.Survey()).absent_voters


def test_a_drain_waits_while_a_run_needs_the_node_s_memory(monkeypatch):
    monkeypatch.setattr(agent, "_MEMORY_BYTES", 4_000_000 * SNAPSHOTS_IN_MEMORY)
    story = Story(3, (0.2, 0.1), "auto", partitions=6, steps=999, piece_bytes=1_500_000).reach(3)
    ask(story, host := story.hosts[2])
    story.reach(20)
    assert host.name in story.record.plan.owners and "memory" in status_of(story, host).reason
    story.owners[RUN].holds = 1
    call(story, client.Pause(RUN))
    story.run_until(lambda: status_of(story, host).state == "drained", limit_s=60)
    assert story.record.phase is Phase.PAUSED and not story.record.totals.recoveries


def test_a_leader_that_was_held_up_takes_that_for_no_node_s_cut():
    story = Story().reach(3)
    membership = story.leader.core.leader.membership
    before = membership.lapses
    story.begin(faults.pause_leader, 0.8)
    story.wait(3)
    assert story.leader.core.leader.membership is membership and membership.lapses == before


def test_a_drain_that_waits_for_memory_puts_no_work_back_on_a_drained_node(monkeypatch):
    monkeypatch.setattr(agent, "_MEMORY_BYTES", 4_000_000 * SNAPSHOTS_IN_MEMORY)
    story = Story(4, (0.2, 0.1), "auto", partitions=6, steps=999, piece_bytes=1_000_000).reach(3)
    ask(story, gone := story.hosts[3])
    story.run_until(lambda: status_of(story, gone).state == "drained", limit_s=60)
    ask(story, story.hosts[2])
    story.reach(story.record.published + 15)
    assert [status_of(story, host).state for host in story.hosts[2:]] == ["draining", "drained"]
