"""No order loses to an older one, whatever becomes of the ledger, and none waits without need."""

import itertools

import pytest
from msgspec import structs

from lockstep.controller.core.membership import quorum
from lockstep.protocol import client, control
from lockstep.protocol.layout import Topology
from lockstep.protocol.record import Phase
from tests.simulation import faults
from tests.simulation.ordering import call, give_orders
from tests.simulation.stories import RUN, Story
from tests.simulation.test_backups import order, restore, restored_before_its_nodes, status_of
from tests.simulation.world import World


def held(**options):
    story = Story(steps=99_999, **options).reach(3)
    story.owners[RUN].holds = 1
    return story


def switch_off(story, hosts, lasts_s):
    for host in hosts:
        story.begin(faults.lose_power, lasts_s, host)


def draining(story):
    return story.leader.core.leader.membership.draining


@pytest.mark.parametrize("first", range(0, 18, 6))
def test_the_last_confirmed_order_holds(first):
    outcomes = {seed: give_orders(seed)[1] for seed in range(first, first + 6)}
    assert {seed: problems for seed, problems in outcomes.items() if problems} == {}


@pytest.mark.parametrize("count", range(1, 6))
def test_every_read_meets_every_write(count):
    voters = tuple("abcde"[:count])
    subsets = [{*each} for size in range(6) for each in itertools.combinations(voters, size)]
    for gone, stored, heard in itertools.product(subsets, repeat=3):
        possible = len(gone) < count and gone.isdisjoint(stored | heard)
        if possible and not quorum.unstored([voters], stored, gone):
            assert heard & stored or quorum.unheard([voters], heard, heard | gone)


def test_a_drain_after_a_restore_outlasts_an_older_order_that_a_silent_node_brings_back():
    story = held(nodes=5, policy="auto")
    witness, others, name = story.hosts[0], story.hosts[1:], story.hosts[4].name
    backup = dict(story.ledger.keys)
    switch_off(story, others, 45)
    for _ in range(3):
        story.begin(faults.kill_leader, 1)
        story.wait(10)
    story.spawn(story.request(client.Drain(name, draining=False)))
    story.wait(5)
    switch_off(story, [witness], 40)
    story.begin(faults.restore_ledger, 1, backup)
    story.wait(25)
    story.spawn(story.request(client.Drain(name)))
    story.run_until(lambda: draining(story) == {name})
    story.wait(40)
    assert draining(story) == {name}


def test_an_emptied_disk_does_not_vote_until_it_has_caught_up():
    story = held(nodes=3)
    (stale, emptied, witness), backup = story.hosts, dict(story.ledger.keys)
    stale.stop()
    for _ in range(4):
        story.begin(faults.kill_leader, 1)
        story.wait(6)
    assert call(story, client.Drain(stale.name))
    witness.stop()
    story.begin(faults.empty_disk, 1, emptied)
    restore(story, backup)
    stale.restart()
    for _ in range(2):
        story.wait(6)
        assert not call(story, client.Drain(stale.name, draining=False))
        story.begin(faults.kill_leader, 1)
    witness.restart()
    assert call(story, client.Drain(stale.name, draining=False), 20) and not draining(story)


def test_a_pause_and_a_cancel_on_a_restored_ledger_do_not_outrank_a_later_program():
    story = held(nodes=2)
    old = structs.replace(story.record.spec, nodes_min=3)
    order(story, client.Pause(RUN), Phase.PAUSED)
    story.wait(1)
    order(story, client.Resume(RUN, old), Phase.QUEUED)
    backup, new = dict(story.ledger.keys), structs.replace(old, steps=500)
    order(story, client.Pause(RUN), Phase.PAUSED)
    order(story, client.Resume(RUN, new), Phase.QUEUED)
    story.wait(1)
    restored_before_its_nodes(story, backup)
    for machine in ("second stranger", "third stranger"):  # So the run is admitted.
        story.add_node(machine, 2)
    story.wait(2)
    for stop in (client.Pause, client.Cancel):
        call(story, stop(RUN), 1)
    story.wait(20)
    assert status_of(story).record.spec == new


def test_a_stop_just_after_a_change_of_leader_is_not_repeated_by_a_later_restore():
    story = held(nodes=2, costs_s=(10, 0.1))
    story.begin(faults.kill_leader, 1)
    order(story, client.Cancel(RUN), Phase.CANCELLED)
    backup = dict(story.ledger.keys)
    for _ in range(34):
        story.audit.searches.clear()
        order(story, client.Cancel(RUN), Phase.CANCELLED)
        order(story, client.Resume(RUN), Phase.RUNNING)
    story.wait(1)
    restore(story, backup)
    story.wait(15)
    assert status_of(story).record.phase is Phase.RUNNING


@pytest.mark.parametrize(
    "request_", [client.Cancel(RUN), client.Drain("node-0"), client.Revoke("0A")], ids=type
)
def test_an_order_acts_at_once_and_is_confirmed_only_by_a_quorum(request_):
    story = held(nodes=5)
    switch_off(story, story.hosts[2:], 15)
    assert not call(story, request_)
    status = call(story, client.Survey())
    assert status.revoked or draining(story) or story.record.phase is Phase.CANCELLED
    assert status.absent_voters == ["node-2", "node-3", "node-4"]
    assert call(story, request_, 20)


def test_machines_that_go_one_by_one_leave_a_quorum():
    story = held(nodes=7)
    for host in story.hosts[2:]:
        host.stop()
        story.wait(10)
    story.begin(faults.kill_controllers, 1)
    assert call(story, client.Cancel(RUN), 10)


def test_the_voters_of_a_backup_do_not_outvote_those_that_took_over():
    story = held(nodes=5)
    backup, early, late = dict(story.ledger.keys), story.hosts[:3], story.hosts[3:]
    late += [story.add_node(f"machine-{index}", 2) for index in (5, 6)]
    for host in early:
        host.stop()
        story.wait(10)
    assert call(story, client.Drain("node-0"))
    switch_off(story, late, 100)
    restore(story, backup)
    for host in early:
        host.restart()
    assert not call(story, client.Drain("node-0", draining=False), 20)


@pytest.mark.parametrize("forgets", [False, True], ids=["given up", "forgotten"])
def test_an_operator_gets_a_quorum_back_by_striking_off_the_dead(forgets):
    story = held(nodes=5)
    dead = story.hosts[2:]
    switch_off(story, dead, 1000)
    for host in dead:
        story.begin(faults.kill_controllers, 1)
        assert not call(story, client.Cancel(RUN), 10)
        strike = client.Unlist([host.name]) if forgets else client.Drain(host.name, give_up=True)
        assert call(story, strike)
    assert call(story, client.Cancel(RUN))
    story.wait(5)
    restore(story, {})
    assert call(story, client.Drain("node-0"), 10)
    assert forgets or draining(story) == {"node-0", *(host.name for host in dead)}


def test_a_dead_voter_that_a_lost_ledger_does_not_list_can_be_given_up():
    world = World(0, cores=[2] * 4)
    world.clock.run_for(6)
    for host in world.hosts[2:]:
        host.stop()
    world.spawn(faults.kill_controllers(world, 1))
    world.spawn(faults.lose_ledger(world, 0.5))
    assert not call(world, client.Revoke("0A"), 10)
    assert [each.state for each in call(world, client.Survey()).nodes].count("silent") == 2
    for host in world.hosts[2:]:
        assert isinstance(call(world, client.Drain(host.name, give_up=True)), client.ClusterStatus)
    assert call(world, client.Revoke("0A"))


def test_a_new_program_waits_for_nodes_that_could_go_on_with_the_old_one():
    story = held(nodes=7, partitions=1)
    switch_off(story, map(story.host, sorted(story.record.plan.holders)), 20)
    change = client.Resume(RUN, structs.replace(story.record.spec, nodes_min=1))
    assert call(story, client.Cancel(RUN)) and not call(story, change)
    assert call(story, change, 30).record.spec == change.spec


def test_a_run_does_not_go_back_to_its_old_program_if_no_node_has_the_new_one():
    story = Story(nodes=0, partitions=1, steps=5, nodes_min=8)
    story.owners[RUN].holds = 1
    for index in range(7):
        story.add_node(f"machine-{index}", 2)
    story.wait(10)
    old = story.record.spec
    backup, new = dict(story.ledger.keys), structs.replace(old, steps=8)
    assert call(story, client.Cancel(RUN)) and call(story, client.Resume(RUN, new))
    for host in [host for host in story.hosts if RUN in host.disk.records]:
        story.begin(faults.empty_disk, 1, host)
    restore(story, backup)
    story.add_node("machine-7", 2)
    story.wait(15)
    record = status_of(story).record
    assert record.phase is Phase.FAILED and record.attempt == 0
    assert "with its file again" in call(story, client.Resume(RUN)).reason
    assert call(story, client.Resume(RUN, new, Topology())).record.phase is not Phase.FAILED


def test_a_cluster_that_is_put_back_whole_does_just_what_it_does_after_a_power_cut():
    """So nothing inside can tell the two apart, although here only one has published more."""

    def life_after(goes_on):
        story = Story(nodes=3, costs_s=(0.02, 0.02), steps=999).reach(3)
        story.begin(faults.kill_controllers, 2)
        story.wait(1.5)
        backup, images = dict(story.ledger.keys), [host.disk.image() for host in story.hosts]
        if goes_on:
            story.reach(story.record.published + 20)
        published, said = story.audit.published[RUN], {}
        story.begin(faults.kill_controllers, 0.5)
        story.begin(faults.restore_ledger, 0.2, backup)
        for host, image in zip(story.hosts, images, strict=True):
            story.begin(faults.old_disk, 1, host, image)
        story.wait(0.4)
        stored = [story.ledger.keys.copy()]
        stored += [(h.disk.records.copy(), {*h.disk.files, *h.disk.results}) for h in story.hosts]

        def overhear(host, message):
            if isinstance(message, control.Hello):
                said.setdefault(host.name, (message.marks, message.orders, message.deletions))
            return message

        story.on_upstream = overhear
        story.wait(10)
        assert status_of(story).record.phase is Phase.RUNNING and len(said) == 3
        return published, (stored, said)

    (few, after_power_cut), (many, after_restore) = life_after(False), life_after(True)
    assert many >= few + 20 and after_restore == after_power_cut
