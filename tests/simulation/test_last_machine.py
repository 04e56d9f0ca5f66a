"""No reader sees a result that has one copy, unless an operator has given the other machine up."""

from lockstep.protocol.record import Kind
from tests.simulation import faults, resting
from tests.simulation.stories import RUN, Story


def left_alone(**options):
    """Three saved steps wait for their results. Returns the story, the last host and the other."""
    story = Story(nodes=2, **options).reach(8)
    story.run_until(lambda: story.record.saved == story.record.published + 3)
    last, other = story.hosts
    other.stop()
    story.wait(10)
    return story, last, other


def give_up(story, host):
    story.go_on_without(host)
    story.run_until(lambda: story.record.published == story.record.saved)


def test_the_last_machine_holds_its_results_back_so_its_disk_takes_none_along():
    story, last, other = left_alone()
    assert story.record.published == story.record.saved - 3
    assert other.name in story.reason and "`lockstep drain --give-up`" in story.reason
    story.begin(faults.empty_disk, 1, last)
    other.restart()
    story.finish()
    assert not story.audit.failures[RUN]


def test_a_new_machine_releases_them():
    story, *_ = left_alone()
    story.add_node("machine-2", 2)
    story.reach(29)


def test_so_does_giving_up_the_other_machine():
    story, _, other = left_alone()
    give_up(story, other)
    assert story.record.degraded


def test_a_run_that_has_taken_results_back_does_not_deny_them():
    story, last, other = left_alone()
    give_up(story, other)
    seen = story.record.published
    story.begin(faults.empty_disk, 1, last)
    other.restart()
    story.run_until(lambda: story.record.published < seen, every_s=0.001)
    story.wait(0.3)
    [status] = resting.cluster_status(story).runs
    assert f"result {story.record.published + 1} was lost" in status.incomplete


def test_snapshots_are_deleted_again_although_a_result_is_lost_for_good():
    story, last, other = left_alone(steps=100)
    give_up(story, other)
    last.stop()
    last.disk.erase(keys := [story.record.key(Kind.RESULT, 5, 0)])
    story.begin(faults.empty_disk, 1, other)
    story.audit.destroyed(last, keys)
    for host in story.hosts:
        host.restart()
    story.reach(60)
    assert story.record.released >= 58
