"""Any ledger may be a backup. If a run goes on from one all the same, it stops when that shows."""

import pytest
from msgspec import msgpack

from lockstep.controller.core.membership.admin import SETTINGS_KEY
from lockstep.protocol import client
from lockstep.protocol.control import Broken
from lockstep.protocol.record import Phase
from tests.simulation import faults
from tests.simulation.stories import RUN, Story
from tests.simulation.test_draining_after_losses import ask, status_of


def old_ledger_meets_old_nodes(failover=True, lost=False, cut=False):
    """One node of each pair misses twelve steps. Then only those two are up."""
    story = Story(steps=80, costs_s=(0.4, 0.1)).reach(3)
    early = [story.holders(0)[1], story.holders(3)[1]]
    late = [host for host in story.hosts if host not in early]
    backup = {} if lost else dict(story.ledger.keys)
    for host in early:
        if cut:
            story.begin(faults.cut_from_all, 30, host, "both")
        else:
            story.begin(faults.lose_power, 30, host)
    if failover:
        story.wait(4)
        story.begin(faults.kill_leader, 1)
    story.reach(15)
    for host in late:
        story.begin(faults.lose_power, 200, host)
    story.begin(faults.restore_ledger, 1, backup)
    story.wait(100)
    return story, late


@pytest.mark.parametrize("cut", [False, True])
@pytest.mark.parametrize(("failover", "lost"), [(False, False), (True, False), (True, True)])
def test_a_run_waits_for_the_nodes_that_may_know_a_later_state(failover, lost, cut):
    story, late = old_ledger_meets_old_nodes(failover, lost, cut)
    assert "may know a later state" in story.reason
    assert all(host.name in story.reason for host in late)
    story.finish()


def test_a_record_from_before_the_first_attempt_does_not_start_the_run_again():
    story = Story(nodes=3, partitions=2)
    records = lambda: (host.disk.records.get(RUN) for host in story.hosts)  # noqa: E731
    story.run_until(lambda: all(each and each.phase.active for each in records()), every_s=0.001)
    images = {host: host.disk.image() for host in story.hosts}
    silent, emptied = story.reach(5).holders()
    [bystander] = set(story.hosts) - {silent, emptied}
    assert not images[bystander].records[RUN].plan.layouts
    story.begin(faults.lose_power, 60, silent)
    story.begin(faults.empty_disk, 1, emptied)
    story.begin(faults.old_disk, 1, bystander, images[bystander])
    story.begin(faults.lose_ledger, 0.5)
    story.wait(50)
    assert f"{silent.name} may know a later state" in story.reason
    story.finish()


def test_a_node_that_a_run_waits_for_can_be_drained_although_the_ledger_has_forgotten_it():
    story = Story(nodes=4)
    story.run_until(lambda: all(RUN in host.disk.records for host in story.hosts), every_s=0.001)
    gone = next(host for host in story.hosts if host.name not in story.record.keepers)
    story.begin(faults.destroy_machine, 0, gone)
    story.begin(faults.lose_ledger, 0.1)
    for name in story.record.keepers:
        story.begin(faults.lose_power, 1, story.host(name))
    story.wait(20)
    assert f"{gone.name} may know a later state" in story.reason
    story.spawn(story.request(client.Drain(gone.name, give_up=True)))
    story.reach(5)


def test_a_run_that_is_younger_than_the_backup_comes_back_with_its_nodes():
    story = Story(nodes=2)
    story.run_until(lambda: story.ledger.keys)
    backup = dict(story.ledger.keys)
    assert RUN not in story.audit.records
    for host in story.reach(5).hosts:
        story.begin(faults.lose_power, 60, host)
    story.begin(faults.restore_ledger, 0.5, backup)
    story.wait(1)
    for index in range(2, 5):
        story.add_node(f"machine-{index}", 2)
    story.wait(55)
    assert RUN not in story.leader.core.leader.registry.runs
    story.finish()


@pytest.mark.parametrize("phase", [Phase.UPLOADING, Phase.QUEUED])
@pytest.mark.parametrize("resumed", [False, True])
def test_new_keepers_cannot_vouch_that_a_run_has_never_begun(phase, resumed):
    """The backup is older than the first attempt, and all who took part in that are off."""
    story = Story(nodes=2)
    story.run_until(lambda: RUN in story.audit.records and story.record.phase is phase, 10, 0.0001)
    backup = dict(story.ledger.keys)
    for host in story.reach(5).hosts:
        story.begin(faults.lose_power, 60, host)
    story.begin(faults.restore_ledger, 0.5, backup)
    story.wait(1)
    for index in range(2, 5):
        story.add_node(f"machine-{index}", 2)
    story.wait(15)
    if resumed:  # Its owner then uploads the program again, as `lockstep resume` does.
        story.spawn(story.request(client.Cancel(RUN)))
    story.wait(40)
    assert not any(host.disk.files for host in story.hosts[2:])
    story.finish()


@pytest.mark.parametrize("fault", [faults.lose_power, faults.cut_from_all], ids=["off", "cut off"])
@pytest.mark.parametrize(("nodes", "partitions"), [(2, 2), (3, 3), (3, 1), (5, 1), (5, 2)])
@pytest.mark.parametrize("newcomer", [False, True])
def test_a_backup_that_looks_like_one_dead_machine_replaces_nothing(
    fault, nodes, partitions, newcomer
):
    """One machine is in every pair. The others miss all that it does, alone or with a newcomer."""
    story = Story(nodes=nodes, partitions=partitions).reach(3)
    story.run_until(lambda: story.record.saved == story.record.published + 3)
    backup, layout = dict(story.ledger.keys), story.record.plan.layouts[-1]
    hub = story.host(max(layout.partners, key=layout.partners.count))
    others, informed = [host for host in story.hosts if host is not hub], [hub]
    informed += [story.add_node("newcomer", 2)] if newcomer else []
    for host in others:
        story.begin(fault, 14, host, *["both"] * (fault is faults.cut_from_all))
    before = story.record.published
    story.wait(10)
    went_on = story.record.published > before + 1  # One result may have been under way.
    for host in informed:
        story.begin(faults.lose_power, 60, host)
    story.begin(faults.kill_controllers, 5)
    story.begin(faults.restore_ledger, 0.5, backup)
    story.wait(6)
    story.add_node("spare", 2)
    story.wait(44)
    assert not went_on or "may know a later state" in story.reason, story.reason
    story.wait(36)
    story.finish()
    assert not story.audit.failures[RUN]


def test_a_backup_and_any_number_of_old_disks_do_not_outweigh_one_silent_machine():
    story = Story(nodes=8, steps=40).reach(3)
    backup, images = dict(story.ledger.keys), {host: host.disk.image() for host in story.hosts}
    silent, *others = story.reach(10).hosts
    story.begin(faults.lose_power, 60, silent)
    for host in others:
        story.begin(faults.old_disk, 1, host, images[host])
    story.begin(faults.restore_ledger, 0.5, backup)
    story.wait(55)
    assert f"{silent.name} may know a later state" in story.reason


def forked(steps_on_the_fork, failover):
    """The operator wrongly gives up on the two nodes that know better."""
    story, late = old_ledger_meets_old_nodes(failover)
    coordinator = lambda: story.leader.core.leader.registry.runs[RUN]  # noqa: E731
    for host in late:
        story.spawn(story.request(client.Drain(host.name, give_up=True)))
    story.run_until(lambda: coordinator().record.published >= 3 + steps_on_the_fork)
    story.begin(faults.pause_run, 1000)
    story.wait(10)
    return story, late, coordinator


@pytest.mark.parametrize("failover", [False, True])
@pytest.mark.parametrize("steps_on_the_fork", [3, 40])
def test_a_run_stops_when_another_history_turns_up(steps_on_the_fork, failover):
    story, late, coordinator = forked(steps_on_the_fork, failover)
    # The ledger keeps the history that has got further.
    others = late if steps_on_the_fork > 12 else [h for h in story.hosts if h not in late]
    disks = [host.disk.image() for host in others]
    story.wait(150)
    record = coordinator().record
    assert record.phase is Phase.FAILED and record.rivals
    assert record.error.startswith("the run has two histories")
    for host, disk in zip(others, disks, strict=True):
        # A power cut brings back copies that the disk's own record had made obsolete.
        obsolete = disk.records[RUN].is_obsolete
        needed = {key: copy for key, copy in disk.files.items() if not obsolete(key)}
        assert (host.disk.files, host.disk.results) == (needed, disk.results)
    story.begin(faults.lose_ledger, 1)
    story.wait(20)
    assert coordinator().record.rivals


def test_a_node_with_the_other_history_is_not_called_drained():
    story, late, _ = forked(3, failover=False)
    story.run_until(lambda: story.record.rivals)
    for each in late:
        ask(story, each, draining=False)
    ask(story, host := next(each for each in story.hosts if each not in late))
    story.wait(30)
    assert "two histories" in status_of(story, host).reason
    story.spawn(story.request(client.Resume(RUN)))
    story.run_until(lambda: status_of(story, host).state == "drained")


def test_its_user_can_go_on_with_the_history_that_the_ledger_has():
    story, late, coordinator = forked(3, failover=True)
    story.run_until(lambda: story.record.rivals)
    story.wait(10)
    for host in late:
        story.spawn(story.request(client.Drain(host.name, draining=False)))
    story.spawn(story.request(client.Resume(RUN)))
    story.run_until(lambda: coordinator().record.phase is Phase.FINISHED)
    story.wait(2)
    assert all(host.disk.records[RUN].published == 79 for host in story.hosts)


def test_a_lost_ledger_is_noticed_after_a_thousand_recoveries_under_one_leader():
    story = Story(nodes=4, partitions=1, steps=120).reach(3)
    for _ in range(1001):
        owner = story.holders()[0].agent
        owner.node._tell_leader(Broken(RUN, story.record.generation, cause="lost a worker"))
        owner.wake()
        story.recover()
    story.audit.recoveries = 0
    first = story.holders()
    for host in first:
        host.stop()
        story.reach(story.audit.published[RUN] + 8)
    last = [host for host in story.hosts if host not in first]
    for host in last:
        story.begin(faults.lose_power, 60, host)
    story.begin(faults.lose_ledger, 1)
    story.wait(2)
    for host in first:
        host.start()
    story.wait(50)
    assert "may know a later state" in story.reason
    story.finish()


@pytest.mark.parametrize("from_backup", [False, True])
def test_drains_come_back_from_the_nodes(from_backup):
    story = Story(nodes=5, steps=1000, policy="auto").reach(3)
    kept, undone = (host.name for host in story.hosts[3:])
    story.spawn(story.request(client.Drain(undone)))
    story.wait(2)
    backup = dict(story.ledger.keys) if from_backup else {}
    story.begin(faults.lose_power, 20, story.hosts[0])  # It misses both changes.
    story.spawn(story.request(client.Drain(kept)))
    story.spawn(story.request(client.Drain(undone, draining=False)))
    story.wait(10)
    story.begin(faults.restore_ledger, 1, backup)
    story.begin(faults.lose_all_power, 1)
    story.wait(40)
    assert story.leader.core.leader.membership.draining == {kept}
    assert kept not in {*story.record.plan.holders, *story.record.plan.crew}


def test_settings_of_the_first_format_keep_their_drains():
    story = Story(nodes=5, steps=1000).reach(3)
    story.begin(faults.kill_controllers, 1)
    story.wait(0.5)
    fields = {"format": 1, "revision": 4, "revoked": ["0A"], "draining": ["node-4"]}
    story.ledger.keys[SETTINGS_KEY] = msgpack.encode(fields)
    story.wait(10)
    story.begin(faults.lose_ledger, 1)
    story.wait(15)
    assert story.leader.core.leader.membership.draining == {"node-4"}


def test_a_node_that_a_first_start_waits_for_is_asked_when_it_returns_drained_and_empty():
    story = Story(nodes=0, partitions=5)
    for index in range(5):
        story.add_node(f"machine-{index}", 2).load_s = 1000
    story.run_until(lambda: all(RUN in host.disk.records for host in story.hosts))
    voters = {*story.record.keepers, story.record.plan.arbiter}
    away = next(host for host in story.hosts if host.name not in voters)
    story.spawn(story.request(client.Drain(away.name)), 3)
    story.begin(faults.empty_disk, 30, away)
    story.wait(5)
    assert story.record.plan.away == (away.name,) and not story.record.plan.layouts
    for host in story.hosts:
        host.load_s = 0.3
        story.begin(faults.kill_node, 1, host)
    story.begin(faults.lose_ledger, 0.5)
    story.wait(15)
    assert f"{away.name} may know a later state" in story.reason
    story.finish()


@pytest.mark.parametrize("ours", ["up", "off", "emptied"])
@pytest.mark.parametrize("has_finished", [False, True])
def test_a_run_stops_when_its_old_keepers_bring_a_longer_history(has_finished, ours):
    """The shorter one's nodes cannot say so if they are away, but the ledger knows it too."""
    story = Story(steps=20 if has_finished else 80, costs_s=(0.4, 0.1)).reach(3)
    keepers = [story.holders(0)[0], story.holders(3)[0]]
    others, backup = [h for h in story.hosts if h not in keepers], dict(story.ledger.keys)
    for host in others:
        story.begin(faults.lose_power, 40, host)
    assert {*story.reach(19).record.keepers} == {host.name for host in keepers}
    story.wait(0.5)
    for host in keepers:
        host.stop()
    story.begin(faults.kill_controllers, 2)
    story.begin(faults.restore_ledger, 1, backup)
    story.wait(50)
    run = lambda: story.leader.core.leader.registry.runs[RUN]  # noqa: E731
    for host in keepers:
        story.spawn(story.request(client.Drain(host.name, give_up=True)))
    story.run_until(lambda: run().record.published == 9)
    for host in () if ours == "up" else others:
        story.begin(*((faults.lose_power, 99) if ours == "off" else (faults.empty_disk, 1)), host)
    for host in keepers:
        host.restart()
    story.wait(20)
    assert run().record.published >= 19
    assert run().record.error.startswith("the run has two histories")


def test_a_run_with_two_histories_says_why_nobody_can_learn_how_far_it_got():
    story, _, _ = forked(3, failover=False)
    story.run_until(lambda: story.record.rivals)
    story.wait(1)
    assert not story.record.settled
    assert "two histories" in story.leader.core.leader.registry.runs[RUN].unsettled
