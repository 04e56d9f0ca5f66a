"""No result is published with one copy, and a lost one is made again from what is left of it."""

import pytest

from lockstep.controller.core.commit import Steps
from lockstep.protocol import client
from lockstep.protocol.control import Progress, Work
from lockstep.protocol.record import Kind, Phase
from tests.simulation import faults
from tests.simulation.ordering import call
from tests.simulation.stories import RUN, Story
from tests.simulation.test_kept_results import hosts_with, lost_results


def cut_short(nodes=3):
    """The power fails while the next result is on one disk. Returns its step, and that host."""
    story = Story(nodes, partitions=1).reach(2)
    step, (owner, partner) = story.record.published + 1, story.holders()
    key, send = story.record.key(Kind.RESULT, step, 0), owner.agent.vault.ask
    carry = story.record.key(Kind.CARRY, step, 0)

    def ask(request):
        if not (hasattr(request, "target") and request.key == key):
            send(request)

    owner.agent.vault.ask = ask
    story.run_until(lambda: key in owner.disk.results and carry in partner.disk.files)
    assert hosts_with(story, step) == [owner]
    story.begin(faults.lose_all_power, 1)
    return story, step, owner


@pytest.mark.parametrize("nodes", [2, 3, 5])
def test_a_result_that_a_power_cut_left_on_one_disk_is_copied_before_it_is_published(nodes):
    story, step, owner = cut_short(nodes)
    story.run_until(lambda: story.record.published >= step, every_s=0.0005)
    assert len(hosts_with(story, step)) > 1
    story.begin(faults.empty_disk, 1, owner)
    story.finish()
    assert not story.audit.failures[RUN]


@pytest.mark.parametrize("fault", [faults.kill_node, faults.pause_node, faults.lose_power])
def test_the_copy_goes_elsewhere_if_its_target_fails(fault):
    story, _, _ = cut_short(4)
    _, partner = story.holders()
    partner.drive.write_s = 0.3

    def is_copying():
        leader = story.leader and story.leader.core.leader
        return leader and "copying" in leader.registry.runs[RUN].waiting

    story.run_until(is_copying, every_s=0.001)
    story.begin(fault, 12, partner)
    story.finish()
    assert not story.audit.failures[RUN]


def left_behind(steps=8, **options):
    """A holder goes off with three saved steps, and the others finish."""
    story = Story(3, (0.05, 0.6), partitions=1, steps=steps, nodes_min=2, **options).reach(4)
    story.wait(0.2)
    assert (story.record.published, story.record.saved) == (4, 7)
    _, former = story.holders()
    former.stop()
    story.run_until(lambda: story.record.phase is Phase.FINISHED)
    story.wait(2)
    story.owners[RUN].holds = 1
    return story, former


def lose_the_others(story, former):
    for host in (each for each in story.hosts if each is not former):
        story.begin(faults.empty_disk, 1, host)
    assert lost_results(story)[:3] == [5, 6, 7]


@pytest.mark.parametrize("returns_after_s", [0, 1, 30])
def test_lost_results_are_computed_again_from_a_former_holder_s_pieces(returns_after_s):
    story, former = left_behind(deterministic=True)
    chain = story.record.chain
    lose_the_others(story, former)
    story.wait(returns_after_s)
    former.restart()
    story.run_until(lambda: story.record.published < 7, every_s=0.01)
    story.finish()
    assert lost_results(story) == [] and story.record.chain == chain


def test_the_run_stops_at_the_first_that_comes_out_differently():
    story, former = left_behind()
    lose_the_others(story, former)
    former.restart()
    story.run_until(lambda: story.record.phase is Phase.FAILED)
    assert story.record.published == 4 and "comes out differently" in story.record.error


def test_it_stops_before_a_later_result_of_which_not_even_the_hash_is_left():
    story, former = left_behind(steps=12, deterministic=True)
    lose_the_others(story, former)
    former.restart()
    story.run_until(lambda: story.record.phase is Phase.FAILED)
    assert story.record.published == 7 and lost_results(story) == []
    assert "result 8 may have been seen" in story.record.error
    story.owners[RUN].holds = 0
    assert call(story, client.Resume(RUN))
    story.finish()


def test_a_former_holder_deletes_its_old_pieces_if_nothing_was_lost():
    story, former = left_behind()
    former.restart()
    story.wait(15)
    assert not story.record.remnants and {key.step for key in former.disk.files} <= {7}


def test_only_its_owners_reports_save_a_step():
    record, steps = Story(2, (0.4, 0.1)).reach(1).record, Steps()
    one, other = record.plan.placement(step := record.saved + 1).nodes
    work = Work(step, bytes(16), 0.0, 0.0, [0], [0.0], [0])
    for node in (one, "stranger", other):
        assert steps.save_next(record) is None
        steps.add(record, node, Progress(RUN, record.generation, [work], [], []), 0.0)
    assert steps.save_next(record)[1] == [work, work]


@pytest.mark.xfail(strict=True, reason="going back would void the later results")
def test_a_lost_result_is_computed_again_while_later_ones_survive():
    story, former = left_behind(steps=12, deterministic=True)
    key = story.record.key(Kind.RESULT, 5, 0)
    for host in hosts_with(story, 5):
        host.stop()
        host.disk.erase([key])
        story.audit.destroyed(host, [key])
        host.restart()
    former.restart()
    story.wait(30)
    assert lost_results(story) == []
