"""A recovery repeats only the costly tasks whose outputs or inputs were lost."""

import pytest

from lockstep.node.core.scheduling import memo
from lockstep.protocol.graph import Side
from lockstep.protocol.peer import Pace, Steal
from tests.simulation.ordering import call
from tests.simulation.stories import RUN, Story
from tests.simulation.test_steering import steer

SHORT_TASKS = 110  # In a step. Workers then take them without the agent.


def lose_a_node_late_in_a_step(**options):
    """Steps of 16 s. Returns the story, and the seconds from the loss until the step is saved."""
    story = Story(8, (8.0, 0.1), "auto", **{"partitions": 32, "tasks": 16, "steps": 4} | options)
    story.reach(1)
    story.wait(11)
    step, lost_at = story.record.saved + 1, story.clock.now
    story.hosts[5].stop()
    story.run_until(lambda: story.record.saved >= step)
    return story, story.clock.now - lost_at


@pytest.mark.parametrize("tasks", [16, SHORT_TASKS])
def test_survivors_do_not_begin_their_step_again(monkeypatch, tasks):
    story, waited_s = lose_a_node_late_in_a_step(deterministic=True, tasks=tasks)
    story.finish()
    monkeypatch.setattr(memo, "_MEMORY_SHARE", 0)
    forgetful, longer_s = lose_a_node_late_in_a_step(deterministic=True, tasks=tasks)
    assert waited_s < longer_s - 8
    assert story.record.totals.repeated_core_s < 0.3 * forgetful.record.totals.repeated_core_s


@pytest.mark.parametrize(("seed", "tasks"), [(0, 16), (1, 16), (2, SHORT_TASKS)])
def test_tasks_that_come_out_differently_still_make_one_history(seed, tasks):
    story, _ = lose_a_node_late_in_a_step(seed=seed, deterministic=False, tasks=tasks)
    story.finish()


def test_a_node_that_has_kept_work_gets_the_tasks_of_one_with_the_same_load():
    story = Story(4, (8.0, 0.1), "auto", partitions=16, tasks=16, deterministic=True).reach(0)
    story.wait(5)
    story.hosts[3].stop()
    story.recover()
    story.wait(0.5)
    owner, thief = (host.agent.node.runs[RUN].attempt.shipping for host in story.hosts[:2])
    assert thief.pace.is_ahead
    for is_ahead in (False, True):
        pace = Pace(load_s=owner.pace.load_s, is_ahead=is_ahead)
        steal = Steal(RUN, story.record.generation, [], 1, pace, [*Side])
        owner.on_steal(story.hosts[1].name, steal, story.hosts[0].agent.now)
        assert len(owner.away) == is_ahead


def test_a_recovery_does_not_undo_the_move_of_the_step_that_it_interrupts():
    story = Story(6, (2.0, 0.1), "auto", partitions=24)
    story.hosts[0].speed = 0.6

    def owners(layout):
        return [layout.owner(partition) for partition in range(24)]

    def computing():
        return owners(story.record.plan.placement(story.record.saved + 1))

    story.reach(0)
    story.run_until(lambda: computing() != owners(story.record.plan.layout(story.record.saved)))
    before, lost = computing(), story.hosts[3]
    lost.stop()
    story.recover()
    assert {a for a, b in zip(before, computing(), strict=True) if a != b} == {lost.name}


def test_a_steer_leaves_no_notes_behind_that_nothing_drops():
    story = Story(2, (0.04, 0.04), steps=200, tasks=4).reach(5)
    run = story.hosts[0].agent.node.runs[RUN]
    notes, most = run.memo._notes, 0
    for step in range(6, 20):
        story.reach(step)
        most = max(most, notes.nbytes)
    assert call(story, steer(story.record.spec, 1)).record
    story.reach(100)
    assert notes.nbytes < 3 * most
