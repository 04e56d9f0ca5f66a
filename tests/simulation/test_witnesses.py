"""What a restarted node says proves nothing, neither that a step was saved nor that it was not."""

import pytest

from lockstep.controller.core.recovery import freshness
from lockstep.controller.core.runs.stored import read_record
from lockstep.protocol.record import Kind
from tests.promises.checkers import saved_snapshots
from tests.simulation import faults
from tests.simulation.stories import RUN, Story
from tests.simulation.verdict import judge


def one_pair_and_an_arbiter():
    story = Story(nodes=3, partitions=1, costs_s=(0.4, 0.1), steps=60).reach(3)
    return story, *story.holders(), story.host(story.record.plan.layouts[-1].arbiter)


def waits_for(story, host):
    return f"{host.name} may know a later state" in story.reason


@pytest.mark.parametrize("lost", [False, True], ids=["restored", "lost"])
def test_a_wiped_disk_and_an_old_ledger_do_not_publish_a_step_that_had_one_copy(lost):
    """No answer can show that the wiped disk lacked the second copy, so no result may exist."""
    story = Story(nodes=3, partitions=1, costs_s=(0.02, 0.02)).reach(5)
    backup = {} if lost else dict(story.ledger.keys)
    owner, partner = story.reach(8).holders()
    story.begin(faults.kill_controllers, 4)
    story.wait(3)
    single = max(key.step for key in owner.disk.files)
    assert single not in {key.step for key in (*partner.disk.files, *owner.disk.results)}
    story.begin(faults.empty_disk, 1, partner)
    story.begin(faults.restore_ledger, 0.5, backup)
    story.finish()


def test_a_restarted_holder_and_a_silent_arbiter_can_hide_saved_steps():
    """The other holder has been up all along, and has seen only a cut in the network."""
    story, restarted, witness, arbiter = one_pair_and_an_arbiter()
    story.begin(faults.kill_controllers, 2)
    story.wait(1.5)
    backup, image = dict(story.ledger.keys), restarted.disk.image()
    story.begin(faults.cut_from_all, 15, witness, "both")
    story.wait(12)
    assert story.holders() == [restarted, arbiter]
    assert max(each.step for each in saved_snapshots(story.history)) > 10
    story.begin(faults.lose_power, 60, arbiter)
    story.begin(faults.old_disk, 1, restarted, image)
    story.begin(faults.kill_controllers, 4)
    story.begin(faults.restore_ledger, 0.5, backup)
    story.wait(55)
    assert waits_for(story, arbiter)
    story.finish()


@pytest.mark.parametrize("restarts", [False, True])
def test_so_a_destroyed_arbiter_needs_an_operator_only_if_a_holder_has_restarted(restarts):
    story, holder, _, arbiter = one_pair_and_an_arbiter()
    story.begin(faults.kill_controllers, 4)
    story.begin(faults.destroy_machine, 0, arbiter)
    if restarts:
        story.begin(faults.lose_power, 3, holder)
    story.wait(15)
    assert waits_for(story, arbiter) == story.may_wait_for_the_dead == restarts
    story.finish()


def power_cut_with_one_machine_off(is_put_back):
    """If all others are put back to the cut, they answer as if nothing had happened since."""
    story = Story(nodes=8, costs_s=(0.1, 0.1), steps=40).reach(3)
    *others, off = story.hosts

    def cut_power():
        story.begin(faults.kill_controllers, 2)
        for host in story.hosts:
            story.begin(faults.lose_power, 2, host)
        story.wait(1)

    cut_power()
    backup, images = dict(story.ledger.keys), [host.disk.image() for host in others]
    published = story.record.published
    if is_put_back:
        story.reach(published + 12)
        cut_power()
        story.begin(faults.restore_ledger, 0.1, backup)
        for host, image in zip(others, images, strict=True):
            story.begin(faults.old_disk, 0.1, host, image)
    story.begin(faults.lose_power, 1000, off)
    story.wait(20)
    return story, off, read_record(story.ledger.keys, RUN), published


@pytest.mark.parametrize("is_put_back", [False, True])
def test_a_power_cut_looks_like_a_restore_that_only_the_silent_machine_can_reveal(is_put_back):
    story, off, record, published = power_cut_with_one_machine_off(is_put_back)
    assert waits_for(story, off) and record.published == published


def test_so_any_rule_that_goes_on_replaces_results_that_were_read(monkeypatch):
    """That no machine ever holds a whole snapshot does not prevent it."""
    monkeypatch.setattr(freshness, "may_know_more", lambda *_: [])
    story, off, record, published = power_cut_with_one_machine_off(is_put_back=True)
    assert not any(frozenset.intersection(*pairs) for pairs, _ in story.audit.pairings)
    remembered, step = off.disk.records[RUN], published + 10
    assert min(record.published, remembered.published) >= step and not record.error
    assert record.era(step) != remembered.era(step)


def a_third_machine_has_just_come():
    """Its layout is committed, and has not taken effect yet."""
    story = Story(nodes=2, partitions=6, costs_s=(1, 0.1), steps=20, policy="auto").reach(2)
    third = story.add_node("machine-2", 2)
    story.run_until(lambda: third.name in story.record.plan.holders)
    story.wait(0.1)
    assert third.name not in story.record.plan.layout(story.record.published + 3).voters
    return story


@pytest.mark.parametrize("victim", [0, 1])
def test_a_machine_that_dies_with_the_leader_costs_no_wait_as_soon_as_there_are_three(victim):
    story = a_third_machine_has_just_come()
    story.begin(faults.kill_leader, 1000)
    story.begin(faults.lose_power, 1000, story.hosts[victim])
    story.reach(19)


def test_so_from_then_on_no_machine_goes_on_alone():
    story = a_third_machine_has_just_come()
    last, *others = story.hosts
    backup, attempt = dict(story.ledger.keys), story.record.attempt
    for host in others:
        story.begin(faults.cut_from_all, 14, host, "both")
    story.wait(12)
    assert story.record.attempt == attempt and "one machine may not go on" in story.reason
    story.begin(faults.lose_power, 30, last)
    story.begin(faults.kill_controllers, 3)
    story.begin(faults.restore_ledger, 0.5, backup)
    story.finish()


def test_a_run_that_fails_after_its_stored_results_names_a_piece_that_was_destroyed():
    story = Story(nodes=4).reach(3)
    story.run_until(lambda: story.record.saved == story.record.published + 3)
    story.begin(faults.kill_controllers, 6)
    story.wait(5)
    first = story.record.published + 1
    story.begin(faults.ruin_piece, 0, story.record.key(Kind.PIECE, first, 3))
    for step in range(first, first + 3):
        story.begin(faults.ruin_piece, 0, story.record.key(Kind.CARRY, step, 3))
    assert judge(story) == []
    assert f"step {first}'s snapshot is lost" in story.record.error
    assert story.record.published > first
