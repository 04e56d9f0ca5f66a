"""A ledger, and disks, that are lost or put back under readers, leaders and users' orders."""

import pytest
from msgspec import structs

from lockstep.controller.core.api.tombstones import DELETIONS_KEY
from lockstep.controller.core.membership.admin import SETTINGS_KEY
from lockstep.controller.core.membership.known_nodes import CENSUS_KEY
from lockstep.controller.core.runs.stored import RUNS_PREFIX
from lockstep.protocol import client
from lockstep.protocol.record import Phase
from tests.promises.checkers import p4_core_cap
from tests.promises.history import Elected, Granted, of
from tests.simulation import faults, resting
from tests.simulation.ordering import call
from tests.simulation.program import Program
from tests.simulation.stories import RUN, Story
from tests.simulation.verdict import judge
from tests.simulation.world import World


def restore(story, backup):
    story.begin(faults.kill_controllers, 1)
    story.begin(faults.restore_ledger, 0.5, backup)


def order(story, request, phase):
    """Only its reply shows that a repeat has arrived, so that the next order cannot overtake it."""
    is_repeat, replies = story.record.phase is phase, []

    def script():
        replies.append((yield from story.request(request)))

    story.spawn(script())
    story.run_until(lambda: story.record.phase is phase and (replies or not is_repeat))


def restored_before_its_nodes(story, backup):
    """Only a stranger to the run is up for 15 s."""
    for host in story.hosts:
        story.begin(faults.lose_power, 15, host)
    restore(story, backup)
    story.add_node("stranger", 2)
    story.wait(8)


def status_of(story):
    [status] = resting.cluster_status(story).runs
    return status


def test_no_grant_of_a_replaced_ledger_s_leader_is_accepted():
    story = Story(steps=999).reach(3)
    old = story.leader.machine
    pairs = [(name, each) for name in story.controllers if name != old for each in story.machines]
    story.network.cut([(old, "ledger"), *pairs])
    story.begin(faults.lose_ledger, 0.01)
    story.wait(5)
    new = of(story.history, Elected)[-1]
    assert all(each.ledger == new.ledger for each in of(story.history, Granted) if each.at > new.at)


def test_a_restored_ledger_does_not_deny_results_that_were_seen():
    story = Story(nodes=2).reach(3)
    backup = dict(story.ledger.keys)
    story.reach(8)
    story.begin(faults.kill_controllers, 1)
    story.begin(faults.restore_ledger, 0.5, backup)
    for host in story.hosts:
        host.stop()
    story.wait(15)
    [status] = resting.cluster_status(story).runs
    assert status.record.published >= 8 or status.incomplete


@pytest.mark.parametrize("nodes", [2, 3])
@pytest.mark.parametrize("paused", [False, True])
def test_a_node_that_has_been_off_since_the_backup_does_not_vouch_for_it(paused, nodes):
    story = Story(nodes=nodes, steps=999).reach(3)
    story.owners[RUN].holds = int(paused)
    if paused:
        order(story, client.Pause(RUN), Phase.PAUSED)
    stale, *current = story.hosts
    backup, story.owners[RUN].holds = dict(story.ledger.keys), 0
    stale.stop()
    current.append(story.add_node("machine-3", 2))
    story.reach(20)
    for host in current:
        host.stop()
    restore(story, backup)
    stale.restart()
    story.wait(15)
    assert "node-1" in status_of(story).incomplete
    for host in current:
        host.restart()
    story.wait(15)
    assert status_of(story).record.published >= 20 and not status_of(story).incomplete


@pytest.mark.parametrize("nodes", [2, 3])
def test_a_backup_does_not_deny_the_steps_that_a_later_resume_added(nodes):
    story = Story(nodes=nodes, steps=4).reach(3)
    story.wait(2)
    backup, (stale, *current) = dict(story.ledger.keys), story.hosts
    stale.stop()
    current.append(story.add_node("machine-3", 2))
    spec = structs.replace(story.record.spec, steps=8, nodes_min=2)
    story.spawn(story.request(client.Resume(RUN, spec)))
    story.reach(7)
    for host in current:
        host.stop()
    restore(story, backup)
    stale.restart()
    story.wait(15)
    status = status_of(story)
    assert "node-1" in status.incomplete and "may know" in status.reason
    for host in current:
        host.restart()
    story.wait(15)
    assert status_of(story).record.published == 7 and not status_of(story).incomplete


@pytest.mark.parametrize("nodes", [3, 4, 6])
def test_one_machine_that_stays_off_leaves_no_doubt_about_a_finished_run(nodes):
    for number in range(nodes):
        story = Story(nodes=nodes, steps=4).reach(3)
        story.wait(2)
        story.hosts[number].stop()
        story.begin(faults.kill_controllers, 1)
        story.wait(7)
        assert not status_of(story).incomplete


@pytest.mark.parametrize("dead", [0, 1])
def test_a_failover_in_a_long_step_keeps_no_reader_waiting(dead):
    story = Story(nodes=3, costs_s=(60, 0.1)).reach(0)
    for host in story.hosts[:dead]:
        host.stop()
    story.begin(faults.kill_leader, 100)
    story.wait(6)
    assert not status_of(story).incomplete


def test_a_released_lease_in_a_backup_does_not_cut_a_later_one_short():
    story = Story(steps=999).reach(3)
    story.begin(faults.stop_leader, 1)
    story.wait(0.1)
    backup = dict(story.ledger.keys)
    story.wait(3)
    story.begin(faults.kill_leader, 1)
    story.wait(6)
    old = story.leader.machine
    pairs = [(name, each) for name in story.controllers if name != old for each in story.machines]
    story.network.cut([(old, "ledger"), *pairs])
    story.begin(faults.restore_ledger, 0.01, backup)
    story.wait(5)
    new = of(story.history, Elected)[-1]
    assert all(each.ledger == new.ledger for each in of(story.history, Granted) if each.at > new.at)
    assert not list(p4_core_cap(story.history))


@pytest.mark.parametrize("left", ["up", "restarted", "back late"])
def test_one_node_that_knows_of_later_results_stops_a_run_that_was_put_back(left):
    story = Story(nodes=3, costs_s=(0.02, 0.02), steps=999).reach(3)
    story.begin(faults.kill_controllers, 2)
    story.wait(1.5)
    keepers = [story.host(name) for name in story.record.keepers]
    [third] = (host for host in story.hosts if host not in keepers)
    backup, images = dict(story.ledger.keys), [host.disk.image() for host in keepers]
    story.reach(20).begin(faults.kill_controllers, 3)
    story.wait(1)
    story.begin(faults.restore_ledger, 0.5, backup)
    for host, image in zip(keepers, images, strict=True):
        story.begin(faults.old_disk, 1, host, image)
    if left != "up":
        story.begin(faults.lose_power, 1 if left == "restarted" else 20, third)
    story.run_until(lambda: story.audit.failures[RUN], limit_s=60)
    assert story.audit.failures[RUN][0].published >= 20


@pytest.mark.parametrize(
    ("stop", "phase"), [(client.Cancel, Phase.CANCELLED), (client.Pause, Phase.PAUSED)]
)
def test_a_stop_that_a_restored_ledger_confirmed_outlasts_its_leader(stop, phase):
    story = Story(nodes=2, steps=999).reach(3)
    backup, story.owners[RUN].holds = dict(story.ledger.keys), 1
    order(story, client.Pause(RUN), Phase.PAUSED)
    order(story, client.Resume(RUN), Phase.RUNNING)
    story.reach(12)
    for host in story.hosts:
        story.begin(faults.lose_power, 20, host)
    restore(story, backup)
    story.add_node("stranger", 2)
    story.spawn(story.request(stop(RUN)), 8)
    story.wait(12)
    story.begin(faults.kill_controllers, 1)
    story.wait(30)
    record = status_of(story).record
    assert record.phase is phase and record.published >= 12


def test_a_stop_from_before_the_backup_is_not_repeated():
    story = Story(nodes=2, steps=999).reach(3)
    story.owners[RUN].holds = 1
    order(story, client.Cancel(RUN), Phase.CANCELLED)
    backup = dict(story.ledger.keys)
    order(story, client.Resume(RUN), Phase.RUNNING)
    restore(story.reach(12), backup)
    story.reach(30)


@pytest.mark.parametrize("keepers", ["up", "restarted", "one emptied"])
def test_the_loss_of_the_ledger_does_not_stop_a_run_that_never_started(keepers):
    world = World(0, cores=[2] * 3)
    world.submit(RUN, Program(4, 5, lambda *_: 0.1), nodes_min=4)
    world.clock.run_for(6)
    first, second = map(world.host, world.audit.records[RUN].keepers)
    world.spawn(faults.lose_ledger(world, 1))
    if keepers != "up":
        fault = faults.lose_power if keepers == "restarted" else faults.empty_disk
        world.spawn(fault(world, 1, first))
        world.spawn(faults.lose_power(world, 1, second))
    world.clock.run_for(20)
    world.add_node("machine-3", 2)
    assert judge(world) == [] and not world.audit.failures[RUN]


@pytest.mark.parametrize("stop", [client.Cancel, client.Pause])
@pytest.mark.parametrize("shown", [Phase.PAUSED, Phase.CANCELLED, Phase.FINISHED])
def test_a_stop_holds_although_the_backup_showed_the_run_as_stopped_already(stop, shown):
    story = Story(nodes=2, steps=4 if shown is Phase.FINISHED else 999).reach(3)
    story.owners[RUN].holds = 1
    order(story, client.Cancel(RUN) if shown is Phase.CANCELLED else client.Pause(RUN), shown)
    story.wait(2)
    backup = dict(story.ledger.keys)
    order(story, client.Resume(RUN, structs.replace(story.record.spec, steps=999)), Phase.RUNNING)
    restored_before_its_nodes(story.reach(12), backup)
    story.spawn(story.request(stop(RUN)))
    story.wait(2)
    assert status_of(story).record.phase is shown
    story.begin(faults.kill_controllers, 1)
    story.wait(20)
    record = status_of(story).record
    assert record.phase.stopped and 12 <= record.published <= 17
    order(story, client.Resume(RUN), Phase.RUNNING)
    story.reach(20)


@pytest.mark.parametrize("shown", [Phase.PAUSED, Phase.RUNNING])
def test_a_resume_holds_although_the_nodes_have_the_run_as_paused_later(shown):
    story = Story(nodes=2, steps=999).reach(3)
    story.owners[RUN].holds = 1
    if shown is Phase.PAUSED:
        order(story, client.Pause(RUN), shown)
    backup = dict(story.ledger.keys)
    order(story, client.Resume(RUN), Phase.RUNNING)
    order(story.reach(12), client.Pause(RUN), Phase.PAUSED)
    story.wait(1)
    restored_before_its_nodes(story, backup)
    story.spawn(story.request(client.Resume(RUN)))
    story.reach(25)


@pytest.mark.parametrize("shown", [Phase.CANCELLED, Phase.QUEUED])
def test_a_plain_resume_goes_on_with_the_program_that_came_after_the_backup(shown):
    story = Story(nodes=2, steps=999).reach(3)
    story.owners[RUN].holds = 1
    order(story, client.Pause(RUN), Phase.PAUSED)
    story.wait(1)
    backup, replies = dict(story.ledger.keys), []
    spec = structs.replace(story.record.spec, steps=500, nodes_min=2 + (shown is Phase.QUEUED))
    order(story, client.Resume(RUN, spec), Phase.QUEUED if spec.nodes_min > 2 else Phase.RUNNING)
    if shown is Phase.CANCELLED:
        order(story.reach(12), client.Cancel(RUN), shown)
    story.wait(1)
    restored_before_its_nodes(story, backup)

    def resume():
        replies.append((yield from story.request(client.Resume(RUN))))

    story.spawn(resume())
    story.reach(25)
    assert story.record.spec == spec and isinstance(replies[0], client.RunStatus)


def test_a_resume_from_before_the_backup_is_not_repeated():
    story = Story(nodes=2, steps=999).reach(3)
    story.owners[RUN].holds = 1
    order(story, client.Pause(RUN), Phase.PAUSED)
    story.begin(faults.kill_leader, 1)
    story.wait(6)
    order(story, client.Resume(RUN), Phase.RUNNING)
    backup = dict(story.ledger.keys)
    order(story.reach(12), client.Pause(RUN), Phase.PAUSED)
    story.wait(1)
    restored_before_its_nodes(story, backup)
    story.wait(20)
    assert status_of(story).record.phase is Phase.PAUSED


def test_a_run_is_not_changed_while_its_nodes_may_know_a_later_state():
    story = Story(nodes=2, steps=4).reach(3)
    story.wait(2)
    backup, spec = dict(story.ledger.keys), story.record.spec
    story.spawn(story.request(client.Resume(RUN, structs.replace(spec, steps=8))))
    story.reach(7).wait(2)
    restored_before_its_nodes(story, backup)
    story.spawn(story.request(client.Resume(RUN, structs.replace(spec, steps=12))))
    story.wait(2)
    assert status_of(story).record.spec == spec
    story.reach(11)


def test_nor_is_it_cancelled_for_a_change_that_would_be_refused():
    story = Story(nodes=2, steps=999).reach(3)
    restored_before_its_nodes(story, dict(story.ledger.keys))
    story.spawn(story.request(client.Cancel(RUN, to_change=True)))
    story.wait(2)
    assert status_of(story).record.phase.active
    story.run_until(lambda: story.record.phase is Phase.CANCELLED)


def test_a_run_that_only_a_backup_shows_as_stopped_is_not_deleted():
    story = Story(nodes=2, steps=999).reach(3)
    story.owners[RUN].holds = 1
    order(story, client.Pause(RUN), Phase.PAUSED)
    backup, replies = dict(story.ledger.keys), []
    order(story, client.Resume(RUN), Phase.RUNNING)
    restored_before_its_nodes(story.reach(12), backup)

    def delete():
        replies.append((yield from story.request(client.Delete(RUN))))

    story.spawn(delete())
    story.run_until(lambda: replies)
    assert isinstance(replies[0], client.Refused) and "cancel it first" in replies[0].reason
    story.reach(20)


@pytest.mark.parametrize("nodes", [2, 3])
def test_a_delete_after_a_failover_waits_only_for_a_node_that_could_have_gone_on(nodes):
    story = Story(nodes=nodes, steps=4).reach(3)
    story.wait(2)
    story.hosts[0].stop()
    story.begin(faults.kill_controllers, 1)
    story.wait(7)
    story.spawn(story.request(client.Delete(RUN)))
    if nodes == 2:
        story.wait(5)
        assert story.record.phase is Phase.FINISHED
        story.spawn(story.request(client.Drain(story.hosts[0].name, give_up=True)))
    story.run_until(lambda: story.record.phase is Phase.DELETED, limit_s=5)


def test_a_needless_stop_is_not_repeated_after_a_resume():
    story = Story(nodes=2, steps=999).reach(3)
    story.owners[RUN].holds = 1
    order(story, client.Pause(RUN), Phase.PAUSED)
    story.begin(faults.kill_leader, 1)
    revision = story.record.revision
    for _ in range(40):
        story.spawn(story.request(client.Pause(RUN)), 6)
    story.wait(10)
    assert story.record.revision == revision + 1
    backup = dict(story.ledger.keys)
    order(story, client.Resume(RUN), Phase.RUNNING)
    restore(story.reach(12), backup)
    story.reach(30)


def test_a_pause_during_the_upload_is_not_dropped():
    story = Story(nodes=2, steps=999)
    story.run_until(lambda: RUN in story.audit.records, every_s=0.0001)
    story.owners[RUN].pause()
    story.owners[RUN].holds = 1
    story.spawn(story.request(client.Pause(RUN)))
    story.wait(5)
    assert story.record.phase is Phase.UPLOADING
    story.owners[RUN].resume()
    story.run_until(lambda: story.record.phase is Phase.PAUSED, limit_s=30)


def test_a_backup_that_is_put_back_under_its_leader_lists_no_deleted_run():
    story = Story(nodes=3, steps=4).reach(3)
    story.wait(2)
    backup = dict(story.ledger.keys)
    order(story, client.Delete(RUN), Phase.DELETED)
    story.wait(2)
    for fault, *arguments in [(faults.restore_ledger, 0.1, backup), (faults.kill_leader, 1)]:
        story.begin(fault, *arguments)
        story.wait(6)
        assert not resting.cluster_status(story).runs
    assert RUNS_PREFIX + RUN not in story.ledger.keys


@pytest.mark.parametrize("fails_over", [False, True], ids=["one leader", "two leaders"])
@pytest.mark.parametrize("nodes", [3, 4])
def test_no_result_is_denied_of_which_only_a_silent_machine_has_heard(nodes, fails_over):
    story = Story(nodes, steps=999, deterministic=True).reach(3)
    story.wait(0.05)
    backup, (*deaf, informed) = dict(story.ledger.keys), story.hosts
    for host in deaf:
        story.begin(faults.cut_from_controllers, 1.5, host, "in")
    story.wait(1.2)
    seen, attempt = story.record.published, story.record.attempt
    assert seen > max(host.disk.records[RUN].published for host in deaf)
    informed.stop()
    restore(story, backup)
    story.run_until(lambda: story.record.published < seen)
    if fails_over:
        story.run_until(lambda: story.record.generation > attempt, every_s=0.0001)
        story.begin(faults.kill_leader, 1)
        story.wait(0.1)
        story.run_until(lambda: story.leader and story.leader.core.leader, every_s=0.001)
        membership = story.leader.core.leader.membership
        story.run_until(lambda: len(membership.nodes) == len(deaf), every_s=0.001)
        assert story.record.published < seen
    while (status := status_of(story)).record.published < seen:
        assert informed.name in status.incomplete
        story.wait(0.1)
    story.wait(5)
    assert not status_of(story).incomplete


@pytest.mark.parametrize("is_old", [False, True], ids=["fresh backup", "old backup"])
@pytest.mark.parametrize("recovers", [False, True], ids=["at once", "after the recovery"])
def test_nor_after_a_cancel(is_old, recovers):
    story = Story(4, steps=999, deterministic=True).reach(1)
    old = dict(story.ledger.keys)
    story.reach(3).wait(0.05)
    backup = old if is_old else dict(story.ledger.keys)
    informed = story.host(story.record.keepers[0])
    for host in (each for each in story.hosts if each is not informed):
        story.begin(faults.cut_from_controllers, 1.5, host, "in")
    story.wait(1.2)
    seen, attempt = story.record.published, story.record.attempt
    informed.stop()
    restore(story, backup)
    story.run_until(lambda: story.record.published < seen)
    story.run_until(lambda: not recovers or story.record.attempt > attempt, every_s=0.001)
    story.owners[RUN].holds = 1
    story.spawn(story.request(client.Cancel(RUN)))
    story.run_until(lambda: story.record.phase is Phase.CANCELLED)
    for _ in range(100):
        status = status_of(story)
        assert status.record.published >= seen or status.incomplete
        story.wait(0.1)
    assert call(story, client.Drain(informed.name, give_up=True))
    story.wait(8)
    assert not status_of(story).incomplete


def restored_without_the_informed_keeper():
    """It only cannot reach the controllers, so no broken link begins a recovery."""
    story = Story(4, steps=999, deterministic=True).reach(3)
    story.wait(0.05)
    backup, informed = dict(story.ledger.keys), story.host(story.record.keepers[0])
    for host in (each for each in story.hosts if each is not informed):
        story.begin(faults.cut_from_controllers, 1.5, host, "in")
    story.wait(1.2)
    seen = story.record.published
    story.begin(faults.cut_from_controllers, 100, informed, "both")
    restore(story, backup)
    story.run_until(lambda: story.record.published < seen)
    story.run_until(lambda: story.leader and story.leader.core.leader)
    story.run_until(lambda: len(story.leader.core.leader.membership.nodes) == 3)
    return story, seen


def test_a_keeper_s_inventory_from_before_the_attempt_ends_no_doubt():
    story, seen = restored_without_the_informed_keeper()
    while story.record.published < seen:
        assert status_of(story).incomplete
        story.wait(0.1)


def test_nor_does_another_leader_if_the_run_was_cancelled_before_its_recovery():
    story, seen = restored_without_the_informed_keeper()
    story.owners[RUN].holds = 1
    story.spawn(story.request(client.Cancel(RUN)))
    story.run_until(lambda: story.record.phase is Phase.CANCELLED)
    story.begin(faults.kill_leader, 1)
    story.wait(15)
    assert story.record.published >= seen or status_of(story).incomplete


def test_a_cancelled_run_s_doubt_ends_for_good_once_its_stored_results_are_published():
    story = Story(4, steps=999, deterministic=True).reach(3)
    story.owners[RUN].holds, silent = 1, story.hosts[-1]
    story.begin(faults.kill_controllers, 2)
    story.wait(1.5)
    silent.stop()
    stored = max(key.step for key in story.holders()[0].disk.results)
    assert stored > story.record.published
    story.spawn(story.request(client.Cancel(RUN)))
    story.run_until(lambda: story.record.phase is Phase.CANCELLED)
    for _ in range(100):
        status = status_of(story)
        assert status.record.published >= stored or silent.name in status.incomplete
        story.wait(0.1)
    assert not status.incomplete
    story.begin(faults.kill_leader, 1)
    story.wait(10)
    assert not status_of(story).incomplete


@pytest.mark.parametrize("key", [SETTINGS_KEY, CENSUS_KEY, DELETIONS_KEY])
def test_the_nodes_bring_back_a_key_that_rot_has_hidden(key):
    story = Story(nodes=4, steps=999).reach(3)
    story.submit("old", Program(1, 1, lambda *_: 0.01), "static:1")
    story.run_until(lambda: story.audit.published["old"] == 0)
    story.wait(2)
    assert call(story, client.Delete("old")) and call(story, client.Drain("node-3"))
    story.wait(10)
    restore(story, {name: each for name, each in story.ledger.keys.items() if name != key})
    story.wait(15)
    status = resting.cluster_status(story)
    assert key in story.ledger.keys and [run.record.id for run in status.runs] == [RUN]
    assert [each.state.startswith("drain") for each in status.nodes] == [False] * 3 + [True]


def test_a_result_of_which_only_a_silent_keeper_has_heard_is_not_replaced():
    story = Story(4, steps=999, deterministic=False).reach(3)
    story.wait(0.05)
    backup, informed = dict(story.ledger.keys), story.host(story.record.keepers[0])
    for host in (each for each in story.hosts if each is not informed):
        story.begin(faults.cut_from_controllers, 1.5, host, "in")
    story.wait(1.2)
    seen, attempt = story.record.published, story.record.attempt
    informed.stop()
    restore(story, backup)
    story.run_until(lambda: story.record.published < seen)
    story.run_until(lambda: story.record.attempt > attempt, every_s=0.001)
    assert story.record.published >= seen or seen in story.record.pledged


def test_a_node_brings_back_the_end_of_a_run_whose_last_steps_the_others_still_report():
    story = Story(4, (0.05, 0.05), steps=9, deterministic=True).reach(6)
    backup, (*deaf, informed) = dict(story.ledger.keys), story.hosts
    for host in deaf:
        story.begin(faults.cut_from_controllers, 1.5, host, "in")
    story.run_until(lambda: informed.disk.records[RUN].phase is Phase.FINISHED, limit_s=1.4)
    story.begin(faults.cut_from_controllers, 5, informed, "both")
    restore(story, backup)
    story.finish()
