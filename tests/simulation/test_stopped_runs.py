"""A stopped run keeps two copies of all that it needs, as its nodes go one after the other."""

from functools import partial
from unittest import mock

import pytest

from lockstep.controller.core.diagnosis import summary
from lockstep.controller.core.runs import edits
from lockstep.protocol import client, replicas
from lockstep.protocol.control import Disk
from lockstep.protocol.record import Phase
from lockstep.protocol.vault import DiskChanged
from tests.promises.checkers import saved_snapshots
from tests.simulation import faults, resting
from tests.simulation.stories import RUN, Story

STOPS = pytest.mark.parametrize("stop", [faults.pause_run, faults.cancel_run])


def last_saved(story):
    return max(each.step for each in saved_snapshots(story.history))


def stopped(stop):
    story = Story(nodes=5).reach(4)
    story.begin(stop, 100)
    story.run_until(lambda: story.record.phase.stopped)
    return story


@STOPS
@pytest.mark.parametrize("loss", [faults.destroy_machine, faults.empty_disk])
def test_it_resumes_after_both_holders_lost_their_disks_in_turn(stop, loss):
    story = stopped(stop)
    for host in story.holders():
        story.begin(loss, 1, host)
        story.wait(20)
    assert story.record.phase.stopped
    faults.replace_destroyed_machines(story)  # With empty disks. The run asks for five nodes.
    story.reach(29).finish()


@STOPS
def test_draining_takes_its_copies_along(stop):
    story = stopped(stop)
    for host in story.holders():
        story.spawn(story.request(client.Drain(host.name)))
        story.wait(10)
        assert host.name not in {*story.record.plan.holders, *story.record.keepers}
        story.begin(faults.destroy_machine, 0, host)
        story.wait(10)
        story.spawn(story.request(client.Drain(host.name, draining=False)))
    faults.replace_destroyed_machines(story)  # With empty disks. The run asks for five nodes.
    story.reach(29).finish()
    assert story.audit.published[RUN] == 29


@pytest.mark.parametrize("steps", [4, 30])
@pytest.mark.parametrize("off", [0, 1])
def test_a_run_from_the_time_of_two_machines_needs_neither_once_there_are_more(steps, off):
    story = Story(nodes=2, steps=steps).reach(3)
    story.begin(faults.pause_run, 1000)
    story.run_until(lambda: story.record.phase.stopped)
    first = [*story.hosts]
    for name in ("machine-2", "machine-3"):
        story.add_node(name, 2)
    story.wait(10)
    first[off].stop()
    story.begin(faults.kill_leader, 1)
    story.wait(20)
    assert not story.leader.core.leader.registry.runs[RUN].incomplete
    assert first[off].name not in story.record.plan.holders


def test_nothing_is_copied_while_its_holders_are_well():
    story = stopped(faults.pause_run)
    record = story.record
    story.begin(faults.kill_leader, 5)
    story.wait(60)
    assert story.record == record


@pytest.mark.parametrize("others_lost", [False, True])
def test_a_cancel_finds_the_steps_that_were_saved_in_that_instant(others_lost):
    story = Story(nodes=2, costs_s=(0.4, 0.1)).reach(3)
    story.run_until(lambda: last_saved(story) > story.record.saved, every_s=0.0001)
    story.owners[RUN].alive = False
    story.leader.core.leader.registry.runs[RUN].edit(partial(edits.apply, client.Cancel(RUN)))
    story.run_until(lambda: story.record.phase.stopped, every_s=0.0001)
    assert story.record.saved < last_saved(story)
    if others_lost:
        story.hosts[1].stop()
    story.wait(20)
    assert story.record.live[-1].step == last_saved(story) and story.record.settled


def test_a_node_that_has_copies_but_no_record_is_sent_it():
    story = stopped(faults.pause_run)
    stranger = story.add_node("machine-9", 2)
    story.wait(2)
    assert RUN not in stranger.disk.records
    stranger.agent.on_vault(DiskChanged(Disk(1 << 50, unrecorded=(RUN, "unknown"))))
    with mock.patch("lockstep.vault.service._differs", return_value=False):  # Or it corrects that.
        story.wait(2)
    assert stranger.disk.records == {RUN: story.record}


def test_a_pause_leaves_no_saved_step_unpublished():
    story = stopped(faults.pause_run)
    story.begin(faults.kill_node, 1, story.holders()[0])  # So that its disks are searched.
    story.wait(20)
    assert story.record.published == story.record.saved == last_saved(story)


@pytest.mark.parametrize("first", range(0, 20, 10))
def test_runs_at_rest_keep_two_copies_through_random_faults(first):
    outcomes = {seed: resting.rest(seed)[1] for seed in range(first, first + 10)}
    assert {seed: problems for seed, problems in outcomes.items() if problems} == {}


def test_the_seeds_catch_holders_that_fetch_nothing():
    with mock.patch.object(replicas, "is_at_rest", lambda record: False):
        assert any("only one copy" in "".join(resting.rest(seed)[1]) for seed in range(10))


def test_a_queued_run_takes_its_checkpoint_along_when_its_keepers_are_drained():
    story = Story(steps=1).reach(0)
    story.spawn(resting.queue_checkpoint(story))
    story.wait(3)
    for name in story.audit.records[resting.QUEUED].keepers:
        assert resting.drain(story, story.host(name)) == []
        story.begin(faults.empty_disk, 1, story.host(name))
    story.wait(5)
    assert list(resting.single_copies(story)) == []
    assert not [key for key in story.audit.lost if key.run == resting.QUEUED]


def test_an_emptied_disk_is_refilled_although_the_leader_changes_meanwhile():
    story = stopped(faults.pause_run)
    one, other = story.holders()
    story.begin(faults.kill_node, 20, other)
    story.begin(faults.empty_disk, 1, one)
    story.wait(10)
    assert "short of copies" in story.reason and one.name in story.reason
    story.begin(faults.kill_controllers, 1)
    story.wait(25)
    assert list(resting.single_copies(story)) == [] and story.reason == ""


def test_an_emptied_disk_is_refilled_while_another_pair_is_silent():
    story = stopped(faults.pause_run)
    for host in story.holders(0):
        story.begin(faults.kill_node, 100, host)
    story.wait(10)
    story.begin(faults.empty_disk, 1, story.holders(2)[0])
    story.wait(10)
    assert "waiting for" in story.leader.core.leader.registry.runs[RUN].unmended
    assert "out of reach" in story.reason and list(resting.single_copies(story)) == []


def test_an_emptied_disk_is_refilled_while_a_resumed_run_loads_its_program():
    story = stopped(faults.pause_run)
    for host in story.hosts:
        host.load_s = 1000
    story.spawn(story.request(client.Resume(RUN)))
    story.wait(2)
    story.begin(faults.empty_disk, 1, story.holders()[0])
    story.wait(5)
    assert story.record.phase is Phase.RECOVERING and list(resting.single_copies(story)) == []


def test_the_status_names_a_result_that_every_keeper_lacks():
    story = stopped(faults.pause_run)
    story.wait(15)  # Until the vaults have nothing new to say themselves.
    first, _ = story.record.keepers
    reasons = ["", f"its copies on {first} are being checked"]  # The other may have the last one.
    for keeper, reason in zip(story.record.keepers, reasons, strict=True):
        assert story.reason == reason
        story.host(keeper).agent.on_vault(DiskChanged(Disk(1 << 50, missing={RUN: 2})))
        story.wait(2)
    assert story.reason.startswith("result 2 has no good copy")


@pytest.mark.parametrize("also", [None, faults.kill_controllers, faults.lose_ledger])
@pytest.mark.parametrize("stop", [faults.pause_run, faults.cancel_run])
def test_the_status_never_calls_a_run_whole_that_is_not(stop, also):
    story = stopped(stop)
    story.wait(5)
    host = story.holders()[0]
    host.drive.write_s = 1.0  # Large pieces take a while to fetch.
    story.begin(faults.empty_disk, 4, host)
    story.wait(3)
    if also:
        story.begin(also, 0.1)
    silent = []
    for _ in range(300):
        story.wait(0.05)
        leader = story.leader and story.leader.core.leader
        if leader and RUN in leader.registry.runs and list(resting.single_copies(story)):
            reason = summary.reason(leader.registry.runs[RUN], leader.membership, story.clock.now)
            silent += [round(story.clock.now, 2)] * (not reason)
    assert not silent, f"no word for {len(silent) * 0.05:.2f} s, from {silent[0]} to {silent[-1]}"


def test_nodes_that_restart_in_turn_do_not_put_off_the_copies_of_a_dead_one():
    story = Story(nodes=6).reach(4)
    story.owners[RUN].alive = False
    story.spawn(story.request(client.Cancel(RUN)))
    story.wait(2)
    dead = story.holders()[0]
    layout = story.record.plan.layouts[-1]
    pairs = [set(layout.holders(each)) for each in range(6)]
    apart = [h for h in story.hosts if not any({h.name, dead.name} <= pair for pair in pairs)]
    first = apart[0]
    second = next(h for h in apart if not any({h.name, first.name} <= pair for pair in pairs))
    dead.stop()
    for turn in range(12):
        story.spawn(faults.kill_node(story, 4.5, (first, second)[turn % 2]), 2.4 * turn + 0.01)
    story.wait(25)
    assert dead.name not in story.record.plan.holders
