"""What a node writes to its log about a step that is stuck."""

from tests.simulation.faults.disks import fill_disk
from tests.simulation.stories import Story


def test_a_step_that_a_full_disk_holds_up_is_told_once():
    story = Story().reach(3)
    owner, partner = story.holders()
    story.begin(fill_disk, 100, partner, -1)
    story.wait(90)
    [told] = owner.agent.log
    assert told.startswith(f"run run has long waited for step {story.record.published + 1},")
    request = f"send a carry to {partner.name}"
    assert f"asked the vault to {request}" in told and f"managed to {request}" not in told
    assert "its analysis has 1 partition: 0 to compute and 1 to store" in told
    story.finish()


def test_steps_that_are_always_long_are_not_called_stuck():
    story = Story(costs_s=(60, 1), steps=6)
    story.reach(1)
    before = [len(host.agent.log) for host in story.hosts]
    story.reach(5)
    assert [len(host.agent.log) for host in story.hosts] == before
