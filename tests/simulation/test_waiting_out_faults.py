"""A fault that will pass does not fail a run, and asks nothing of its user."""

from pathlib import Path

from lockstep.protocol import client
from lockstep.protocol.record import Phase
from tests.simulation import faults, sickness
from tests.simulation.disk import ROOT
from tests.simulation.stories import RUN, Story
from tests.simulation.test_last_machine import left_alone


def test_workers_that_keep_dying_on_the_only_machine_that_is_up_do_not_fail_the_run():
    story, last, other = left_alone()
    story.begin(sickness.kill_workers, 1e6, last)
    story.go_on_without(other)
    story.wait(60)
    assert story.record.phase is Phase.RECOVERING
    assert "second machine" in story.reason and "failed in step" in story.reason
    other.restart()
    story.finish()


def test_the_program_comes_from_a_node_that_the_run_has_left():
    story = Story(nodes=5, costs_s=(0.1, 0.1), steps=200).reach(2)
    left = story.hosts[3]
    story.spawn(story.request(client.Drain(left.name)))
    story.run_until(lambda: left.name not in story.record.plan.member)
    story.begin(faults.lose_all_power, 2)
    story.wait(1)
    for host in story.hosts:
        if host is not left:
            host.file_system().remove_folder(Path(ROOT, "runs", RUN, "bundles"))
    story.reach(story.record.published + 5)
