"""No run loses its cores to another's long tasks, to its own kind of task, or to old news."""

from lockstep.controller.core.membership.health import Symptom
from lockstep.protocol import client
from lockstep.protocol.record import Phase
from tests.simulation.program import Program
from tests.simulation.stories import RUN, Story
from tests.simulation.world import World


def test_a_long_task_that_was_taken_for_a_short_one_is_suspended_in_every_turn():
    world = World(0, cores=[2, 0], controllers=1)
    world.submit("hog", Program(1, 9, lambda side, step, _: 1e6 if step == 3 else 0.002, tasks=2))
    world.clock.run_for(35)
    world.submit(RUN, Program(1, 10_000, lambda *_: 1, tasks=2))
    world.clock.run_for(5)
    for _ in range(3):
        before = world.audit.published[RUN]
        world.clock.run_for(65)
        assert world.audit.published[RUN] > before + 5


def test_a_run_of_wide_tasks_gets_its_share_of_a_busy_cluster():
    world = World(0, cores=[16] * 2, controllers=1)
    world.submit("first", Program(4, 10_000, lambda *_: 64, tasks=32))
    world.clock.run_for(10)
    costs_s = (32, 0.1)
    wide = Program(2, 10_000, lambda side, *_: costs_s[side], 1, wide=True, all_wide=True)
    world.submit(RUN, wide)
    # The first run is in its step 0, and hands a node over within four further steps.
    while world.audit.published["first"] < 4:
        assert world.clock.now < 300
        world.clock.run_for(1)
    world.clock.run_for(2)  # For the next grant.
    assert sum(world.leader.core.leader.registry.runs[RUN].accounts.cores()) >= 14


def test_a_queued_run_that_cannot_fit_keeps_no_sick_node_in_service():
    story = Story(nodes=6, steps=10_000).reach(1)
    story.spawn(story.request(client.Drain("node-5")))
    story.wait(2)
    story.submit("huge", Program(2, 9, lambda *_: 1), size=10**15)
    story.wait(3)
    membership = story.leader.core.leader.membership
    membership.charge("node-2", Symptom("its disk is slow", term_s=300))
    story.wait(2)
    assert story.audit.records["huge"].phase is Phase.QUEUED and "node-2" in membership.aside


def test_a_policy_that_moves_nothing_keeps_no_node_out_that_was_slow_under_another():
    story = Story(nodes=2).reach(1)
    planner = story.leader.core.leader.registry.runs[RUN].planner
    planner._benched = frozenset(crew := story.record.plan.crew)
    assert planner.afresh(story.record, crew, crew, ()).plan.owners == {*crew}


def test_an_idle_node_finds_out_that_it_is_no_longer_slow():
    story = Story(3, (0.5, 0.1), "auto", partitions=1, nodes_min=1, steps=10_000).reach(2)
    host = story.holders()[0]
    host.speed = 0.1
    story.run_until(lambda: host.name not in story.record.plan.workers, every_s=0.5)
    story.wait(3)
    host.speed = 1.0
    story.wait(15)
    assert story.leader.core.leader.membership.up[host.name].report.speed > 0.8
