"""A disk's error means that a copy may be there. `--disk-errors --seeds N` replays a seed."""

import errno
from unittest import mock

import pytest

from lockstep.controller.core.placement import home_pairs
from lockstep.protocol import client
from lockstep.protocol.record import Kind, Phase
from lockstep.vault.rules import Urgency
from lockstep.vault.store import archive
from lockstep.vault.store.interface import Unreadable
from lockstep.vault.store.segment import Segment
from lockstep.vault.transfer.repair import HomeRepair
from tests.promises.checkers import saved_snapshots
from tests.simulation import disk, faults, storage
from tests.simulation.disk_errors import ail, ailing, reason_of, short_of_copies, state_of
from tests.simulation.stories import RUN, Story
from tests.simulation.test_adoption import ahead_of_the_ledger, fast


@pytest.fixture(autouse=True)
def short_stripes():
    with mock.patch.object(home_pairs, "STRIPE_STEPS", 2), storage.keeping_every(3):
        yield


def writing(nodes=4, steps=8, **options):
    return Story(nodes, (0.05, 0.05), steps=steps, writes=lambda step: True, **options)


def finished(nodes=4):
    """With two homes of the same copies."""
    story = writing(nodes)
    story.finish()
    story.wait(3)
    return story, *map(story.host, story.record.plan.homes.pairs[0])


def drain(story, *hosts):
    for host in hosts:
        story.spawn(story.request(client.Drain(host.name)))


def is_drained(story, host):
    return state_of(story, host)[0] == "drained"


@pytest.mark.parametrize("seed", range(8))
def test_nothing_is_lost_or_changed(seed):
    assert ail(seed)[1] == []


@pytest.mark.parametrize("ailment", ["without inodes", "read-only", "full"])
def test_a_disk_that_takes_no_write_is_drained_of_its_last_copies(ailment):
    story, one, other = finished()
    story.begin(faults.empty_disk, 1, other)
    with ailing(story, one, ailment):
        drain(story, one)
        story.run_until(lambda: is_drained(story, one), limit_s=60, every_s=0.25)
        assert short_of_copies(story, without=one) == []


def test_copies_that_a_disk_refused_to_delete_go_once_it_lets_them():
    story, one, _ = finished()
    with mock.patch.object(archive.Archive, "remove", side_effect=OSError):
        drain(story, one)
        story.run_until(lambda: is_drained(story, one), limit_s=60, every_s=0.25)
        assert any(key.kind is Kind.WRITTEN for key in one.disk.results)
    story.wait(60)
    assert not any(key.kind is Kind.WRITTEN for key in one.disk.results)


@pytest.mark.parametrize("ailment", ["unreadable", "dead"])
def test_a_disk_that_cannot_be_read_is_not_drained_of_its_last_copies(ailment):
    story, one, other = finished()
    story.begin(faults.empty_disk, 1, other)
    with ailing(story, one, ailment):
        drain(story, one)
        for _ in range(50):
            story.wait(1)
            assert not is_drained(story, one)
        assert "short of copies" in reason_of(story) and "no good copy" not in reason_of(story)
    story.run_until(lambda: is_drained(story, one), limit_s=60, every_s=0.25)
    assert short_of_copies(story, without=one) == []


def test_a_drain_ends_only_once_both_homes_have_read_its_copies_back():
    story, one, other = finished()
    key = next(k for k in one.disk.results if k.kind is Kind.WRITTEN and k in other.disk.results)
    with mock.patch.object(archive.Archive, "read_back", side_effect=OSError):
        drain(story, one)
        story.wait(20)
        assert key in one.disk.results and "read them back" in state_of(story, one)[1]
    story.run_until(lambda: is_drained(story, one), limit_s=20, every_s=0.25)


@pytest.mark.parametrize("ailment", ["dead", "read-only"])
def test_the_failed_disk_of_an_idle_node_is_replaced(ailment):
    story, one, _ = finished()
    with ailing(story, one, ailment):
        story.wait(50)
        assert one.name not in story.record.plan.homes.nodes
        assert short_of_copies(story, without=one) == []


@pytest.mark.parametrize("room", [-1, Urgency.ESSENTIAL])
@pytest.mark.parametrize("nodes", [4, 6])
def test_copies_go_to_another_node_if_their_heir_is_full(nodes, room):
    story, one, other = finished(nodes)
    stores = [host.name for host in story.hosts if host is not one]
    heir = story.leader.core.leader.membership.racks_of(stores).partner(other.name)
    story.host(heir).drive.room = room
    story.begin(faults.destroy_machine, 0, one)
    story.run_until(lambda: f"the disk of {heir} is full" in reason_of(story), 30, every_s=0.25)
    story.run_until(lambda: not short_of_copies(story), limit_s=60, every_s=0.25)
    story.wait(20)
    plan = story.record.plan.serial
    story.wait(30)
    assert story.record.plan.serial == plan


def test_no_copies_move_if_no_node_has_more_room():
    story, one, _ = finished()
    for host in story.hosts:
        host.drive.room = Urgency.ESSENTIAL
    story.begin(faults.destroy_machine, 0, one)
    story.wait(10)
    pairs = story.record.plan.homes.pairs
    story.wait(40)
    assert story.record.plan.homes.pairs == pairs and "is full" in reason_of(story)


def with_a_home():
    story = writing(steps=999).reach(12)
    return story, story.host(story.record.plan.homes.pairs[0][0])


@pytest.mark.parametrize("fault", [faults.destroy_machine, faults.empty_disk])
def test_no_new_step_is_saved_until_a_lost_home_s_copies_are_made_again(fault):
    story, home = with_a_home()
    with mock.patch.object(HomeRepair, "_pass", return_value=False):
        story.begin(fault, 1, home)
        story.recover()
        reach = story.record.reach
        story.wait(15)
        assert story.record.saved == story.record.published == reach and short_of_copies(story)
        assert "short of copies" in story.reason
    story.run_until(lambda: story.record.saved > reach, every_s=0.001)
    assert short_of_copies(story) == [] and story.record.totals.recoveries == 1


def test_a_run_that_stops_meanwhile_does_not_wait_for_copies_that_have_come_since():
    story, home = with_a_home()
    story.owners[RUN].holds = 1
    with mock.patch.object(HomeRepair, "_pass", return_value=False):
        story.begin(faults.destroy_machine, 0, home)
        story.recover()
        story.spawn(story.request(client.Cancel(RUN)))
        story.run_until(lambda: story.record.phase.stopped)
    story.run_until(lambda: story.record.plan.homes.filling is None)
    story.add_node("newcomer", 2)
    story.owners[RUN].holds = 0
    story.reach(story.record.reach + 2)


@pytest.mark.parametrize("restarts", [False, True])
def test_a_run_goes_on_once_the_lost_home_is_back_with_its_disk(restarts):
    (story, home), real = with_a_home(), HomeRepair._pass

    def only_its_own(repair, *arguments):
        return repair._node == home.name and real(repair, *arguments)

    with mock.patch.object(HomeRepair, "_pass", only_its_own):
        story.begin(faults.cut_from_all, 8, home, "both")
        if restarts:
            story.begin(faults.kill_node, 1, home)
        story.recover()
        reach = story.record.reach
        story.run_until(lambda: story.record.published > reach, limit_s=15)


def test_a_saved_step_whose_last_copy_cannot_be_read_is_waited_for():
    story = fast()
    ahead_of_the_ledger(story)
    saved, (owner, partner) = saved_snapshots(story.history), story.holders(3)
    story.begin(faults.empty_disk, 1, partner)
    with mock.patch.object(Segment, "raw_chunks", _failing_on(owner)):
        story.wait(20)
        assert story.record.phase is Phase.RECOVERING
        assert f"the disk of {owner.name} gives errors" in story.reason
    story.finish()
    lines = story.readers[RUN][0].lines
    assert all(lines[each.step].snapshot == each.digest for each in saved)


def _failing_on(host):
    """Only its pieces' bytes, so the node stays in service."""
    real = Segment.raw_chunks

    def raw_chunks(segment, *arguments):
        if segment._fs.disk is host.disk:
            raise Unreadable(arguments[0], OSError(errno.EIO, "Input/output error"))
        yield from real(segment, *arguments)

    return raw_chunks


def test_void_files_go_before_their_step_is_analysed_again():
    story = Story(2, (0.05, 0.05), partitions=2, steps=999, writes=lambda step: True).reach(2)
    with mock.patch("lockstep.controller.core.commit.Steps.publish_next", return_value=None):
        story.wait(2)
        story.begin(faults.kill_node, 1, story.hosts[0])
        story.recover()
        story.wait(4)
        record = story.record
        keys = [key for host in story.hosts for key in host.disk.results]
        assert any(key.kind is Kind.WRITTEN and key.step > record.published for key in keys)
        assert not any(map(record.is_obsolete, keys))


def test_the_simulated_disk_keeps_damage_that_strikes_during_an_fsync():
    """Otherwise the next fsync brings it back, and the audit takes that for a deletion."""
    story = Story().reach(2)
    host = story.hosts[0]

    def syncing():
        segments = (each for path, each in host.disk.inodes.items() if path.endswith(".segment"))
        synced = (disk._entries(inode.durable) for inode in segments if inode.syncing)
        return [manifest.key for entries in synced for manifest, _, _ in entries]

    host.drive.write_s = 0.2
    story.run_until(syncing, every_s=0.001)
    host.disk.corrupt(keys := syncing())
    story.run_until(lambda: {*keys}.isdisjoint(syncing()) and not host.agent.vault.fs.syncing)
    assert host.disk.files.keys().isdisjoint(keys)


def test_a_repair_pauses_on_a_disk_that_takes_no_record():
    story, one, other = finished()
    story.begin(faults.empty_disk, 1, other)
    passes = mock.patch.object(HomeRepair, "_pass", autospec=True, side_effect=HomeRepair._pass)
    with ailing(story, one, "dead"), passes as counted:
        drain(story, one)
        story.wait(15)
    assert counted.call_count < 100
