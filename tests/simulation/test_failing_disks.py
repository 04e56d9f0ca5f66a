"""A program reads its files from the node's disk, and is not to blame when that disk fails."""

from pathlib import Path

import pytest

from lockstep.protocol import vault
from lockstep.protocol.record import Phase
from lockstep.vault.rules import Urgency
from tests.simulation import faults, resting
from tests.simulation.disk import ROOT, Disk
from tests.simulation.faults.disks import hang_disk, replace_disk
from tests.simulation.file_system import FileSystem
from tests.simulation.stories import RUN, Story
from tests.simulation.test_gangs import GangStory


@pytest.mark.parametrize("lasts_s", [0.1, 100])
@pytest.mark.parametrize("how", ["unpacking", "loading", "running"])
def test_a_run_outlives_a_disk_that_fails_under_its_program(how, lasts_s):
    story = Story().reach(3)
    host = story.hosts[1]
    host.drive.failing = True
    story.network.kernel.after(lasts_s, setattr, host.drive, "failing", False)
    run = host.agent.node.runs[RUN]
    if how == "running":
        run.fail(story.record.saved + 1, "OSError: [Errno 5] Input/output error")
    elif how == "loading":
        host.agent.pools[RUN].stop()
        run.on_program_failed("OSError: [Errno 5] Input/output error")
    else:
        host.agent.pools[RUN].kill_server()
    host.agent.wake()
    story.finish()


@pytest.mark.parametrize("lasts_s", [0.5, 100])
def test_a_run_starts_although_a_disk_fails_as_it_is_unpacked(lasts_s):
    story = Story()
    story.add_node("machine-4", 2)
    story.run_until(lambda: RUN in story.audit.records and story.record.plan.crew, every_s=0.0001)
    with faults.changed(story.host(story.record.plan.crew[-1]).drive, "failing", True):
        story.wait(lasts_s)
    story.finish()


def test_a_term_that_is_written_again_does_not_replace_a_newer_one():
    story = Story().reach(3)
    host = story.hosts[0]
    node = host.agent.node
    with faults.changed(host.drive, "failing", True):
        for _ in range(2):
            story.wait(0.05)
            term = node.follower.term
            story.begin(faults.stop_leader, 1)
            story.run_until(lambda old=term: node.follower.term != old, every_s=0.00005)
    term = node.follower.term
    story.wait(2)
    story.begin(faults.kill_controllers, 100)
    host.stop()
    host.restart()
    story.wait(1)
    assert host.agent.node is not node and host.agent.node.follower.term == term


@pytest.mark.parametrize("victim", range(4))
def test_a_run_goes_on_without_a_disk_that_hangs(victim):
    story = Story().reach(3)
    story.begin(hang_disk, 1000, story.hosts[victim])
    story.run_until(lambda: story.record.published >= 12, limit_s=30)
    assert story.record.totals.recoveries == 1


def test_a_disk_that_hangs_is_noticed_on_a_node_that_only_takes_second_copies():
    story = Story(nodes=0, partitions=1)
    story.add_node("machine-0", 2)
    story.add_node("machine-1", 0)
    story.add_node("machine-2", 0)
    story.reach(3).begin(hang_disk, 1000, story.holders()[1])
    story.run_until(lambda: story.record.published >= 12, limit_s=30)


@pytest.mark.parametrize("drained", [0, 1])
@pytest.mark.parametrize("paused", [False, True])
def test_a_disk_that_hangs_holds_up_no_drain(paused, drained):
    story = Story(steps=1000).reach(3)
    if paused:
        story.begin(faults.pause_run, 1000)
        story.run_until(lambda: story.record.phase.stopped)
    story.begin(hang_disk, 1000, story.holders()[0])
    assert resting.drain(story, story.holders()[drained]) == []


def test_disks_that_are_only_slow_are_not_set_aside_again_and_again():
    story = Story(steps=1000).reach(3)
    for _ in range(5):
        story.begin(hang_disk, 25, story.hosts[1])
        story.wait(35)
    assert story.record.totals.recoveries == 1


@pytest.mark.parametrize("times", [1, 100])
def test_a_block_that_changes_in_memory_is_blamed_on_no_disk(times):
    story = Story().reach(3)
    agent, altered = story.hosts[1].agent, set()
    answer = agent.vault._answer

    def alter(request, reply):
        if isinstance(request, vault.Send) and request.blobs and len(altered) < times:
            altered.add(request.generation)
            reply = vault.Failed(vault.Cause.ALTERED)
        answer(request, reply)

    agent.vault._answer = alter
    story.run_until(lambda: story.record.phase.stopped)
    assert story.record.phase is (Phase.FINISHED if times == 1 else Phase.FAILED)
    assert times == 1 or "writes outside its arrays" in story.record.error
    assert not [line for line in story.story if "disk" in line]


@pytest.mark.parametrize("seed", range(4))
def test_a_disk_that_says_it_is_full_only_when_a_batch_is_committed_has_not_failed(seed):
    """The owner's pieces and its partner's share a file, and so share a failed fsync."""
    story = Story(costs_s=(0.4, 0.1), seed=seed).reach(3)
    story.begin(faults.fill_disk, 10, story.holders()[1], Urgency.ESSENTIAL)
    story.reach(6)
    assert story.record.totals.recoveries == 0


def test_a_copy_that_a_node_fetches_after_its_inventory_counts():
    """A full disk holds the recovery up, while the emptied node fetches the pieces from it."""
    story = Story(nodes=2, costs_s=(0.4, 0.1)).reach(3)
    first, second = story.hosts
    story.wait(0.2)
    first.drive.room = -1
    story.begin(faults.empty_disk, 1, second)
    story.wait(4)
    assert story.record.phase is Phase.RECOVERING and second.disk.files
    story.begin(faults.empty_disk, 1, first)
    first.drive.room = Urgency.LATER
    story.wait(10)
    assert story.record.phase is Phase.RUNNING, story.record.error
    story.reach(story.record.saved + 2)


def test_a_data_folder_whose_maker_died_before_syncing_it_is_made_durable():
    story = Story().reach(1)
    host = story.hosts[1]
    host.stop()
    replace_disk(story, host, Disk())
    host.file_system().make_folder(Path(ROOT))
    host.restart()
    assert host.disk.durable(ROOT)


def test_a_burst_of_errors_holds_up_two_machines_for_less_time_than_a_heal_may_take():
    """Several runs that find one fault's damage together count as so many errors."""
    story = Story(nodes=2, steps=999).reach(3)
    membership, name = story.leader.core.leader.membership, story.hosts[1].name
    for _ in range(3):
        membership.blame_disk(name, membership.nodes[name].heard_at)
    story.wait(3)
    assert name not in membership.up
    held_at = story.record.saved
    story.run_until(lambda: story.record.saved > held_at, limit_s=22)


def test_no_power_cut_can_leave_two_of_a_gang_s_states_in_one_file(monkeypatch):
    """Their files are renamed and reused, and a name that is not durably gone may come back."""
    story, rename, shared = (
        GangStory(2, 2, steps=12, stored_bytes=530_000, state_bytes=1000),
        FileSystem.rename,
        [],
    )

    def checking(fs, old, new):
        rename(fs, old, new)
        for disk in (host.disk for host in story.hosts if new.suffix == ".block"):
            names = {*disk.inodes.items(), *disk.unsynced.items()}
            files = [inode for path, inode in names if inode and path.endswith(".block")]
            shared.append(len(files) - len({*files}))

    monkeypatch.setattr(FileSystem, "rename", checking)
    story.finish()
    assert shared and not any(shared)
