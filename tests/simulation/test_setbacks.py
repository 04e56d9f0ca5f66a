"""No run recovers for ever without an error, and no burst of faults ends one."""

from lockstep.protocol import client
from lockstep.protocol.control import Broken
from lockstep.protocol.record import Phase
from tests.simulation import faults
from tests.simulation.stories import RUN, Story


def with_long_steps():
    return Story(costs_s=(70, 0.1), steps=4, nodes=3).reach(0)


def break_attempt(story):
    agent = story.hosts[1].agent
    agent.node.runs[RUN]._announce(Broken(RUN, story.record.generation, cause="lost a worker"))
    agent.wake()


def restart_a_holder(story):
    story.begin(faults.kill_node, 0, story.holders()[0])


def strike(story, fault, times, every_s):
    for _ in range(times):
        fault(story)
        story.wait(every_s)


def test_a_run_that_keeps_breaking_its_own_attempts_fails_with_the_cause():
    story = with_long_steps()
    strike(story, break_attempt, 4, 31)
    assert "has recovered 4 times without finishing a step" in story.reason
    strike(story, break_attempt, 1, 8)
    assert story.record.phase is Phase.FAILED
    assert story.record.error.endswith("last because node-1 lost a worker")
    story.spawn(story.request(client.Resume(RUN)))
    story.reach(1)


def test_a_finished_step_starts_the_count_again():
    story = with_long_steps()
    for step in (1, 2):
        strike(story, break_attempt, 4, 31)
        story.reach(step).wait(1)
        assert "has recovered" not in story.reason


def test_a_run_that_keeps_killing_its_nodes_outlasts_a_burst_and_then_fails():
    story = with_long_steps()
    strike(story, restart_a_holder, 40, 5)
    name = story.victim.name  # The leader hears of its restart or of its broken link first.
    causes = (f"{name} is gone or has restarted", f"lost its link to {name}")
    assert story.record.phase.active and any(cause in story.reason for cause in causes)
    strike(story, restart_a_holder, 90, 8)
    assert story.record.phase is Phase.FAILED and "without finishing a step" in story.record.error
