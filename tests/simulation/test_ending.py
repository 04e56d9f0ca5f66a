"""A program that says that it has ended finishes its run with the step before."""

from lockstep.protocol.control import Fatal
from lockstep.protocol.record import Phase
from tests.simulation.stories import RUN, Story


def say_ended(story, step):
    ended = Fatal(RUN, story.record.generation, step, "", is_end=True)
    coordinator = story.leader.core.leader.registry.runs[RUN]
    coordinator.on_node(story.holders()[0].name, ended, story.clock.now)


def test_the_run_is_finished_once_the_step_before_is_published():
    story = Story().reach(2)
    say_ended(story, 12)
    story.run_until(lambda: story.record.phase.stopped)
    record = story.record
    assert (record.phase, record.spec.steps, record.published) == (Phase.FINISHED, 12, 11)


def test_an_end_counts_for_nothing_if_the_step_before_is_computed_again():
    story = Story().reach(2)
    say_ended(story, 12)
    story.holders()[0].crash()
    story.reach(13)
    assert story.record.spec.steps == 30
