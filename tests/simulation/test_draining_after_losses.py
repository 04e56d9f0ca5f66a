"""A drain ends once what its node holds is on two other machines, whatever else is lost."""

import pytest
from msgspec import structs

from lockstep.controller.core.placement import home_pairs
from lockstep.protocol import client
from lockstep.protocol.record import Kind, Phase
from tests.promises.checkers import saved_snapshots
from tests.simulation import faults, storage
from tests.simulation.ordering import call
from tests.simulation.program import Program
from tests.simulation.stories import RUN, Story
from tests.simulation.world import World


def status_of(story, host):
    nodes = story.leader.core.leader.desk._cluster_status(story.leader.now).nodes
    return next(each for each in nodes if each.member.name == host.name)


def ask(story, host, draining=True):
    story.audit.searches.clear()  # As when a fault begins: each change is worth a search.
    story.spawn(story.request(client.Drain(host.name, draining=draining)))


def drain(story, host, limit_s=30):
    record = story.record
    keys = {*storage.stored(record)}
    if record.phase.stopped:
        keys.update(key for key in host.disk.files if key.step <= record.saved)
    held = [key for key in keys if host.machine in story.audit.holders(key)]
    ask(story, host)
    story.run_until(lambda: status_of(story, host).state == "drained", limit_s=limit_s)
    needed = [key for key in held if not story.record.is_obsolete(key)]
    assert [key for key in needed if len(story.audit.holders(key) - {host.machine}) < 2] == []
    return needed


def lose_disks(story, hosts):
    for host in hosts:
        story.begin(faults.empty_disk, 1, host)
    story.wait(15)


def finished(steps=100):
    with storage.keeping_every(10):
        story = Story(nodes=6, costs_s=(0.01, 0.01), steps=steps)
    story.run_until(lambda: RUN in story.audit.records and story.record.phase is Phase.FINISHED)
    story.wait(5)
    return story


@pytest.mark.parametrize("steps", [10, 100])
@pytest.mark.parametrize("partition", [0, 3, 5])
def test_every_node_can_be_drained_after_a_stopped_run_lost_a_pair(steps, partition):
    story = finished(steps)
    lose_disks(story, story.holders(partition))
    assert story.leader.core.leader.registry.runs[RUN].unmended.startswith("every copy of")
    moved = []
    for host in story.hosts:
        moved += drain(story, host)
        ask(story, host, draining=False)
        story.wait(1)
    assert moved


def test_what_is_left_of_a_run_outlives_all_its_holders_and_a_leader():
    story = finished()
    lose_disks(story, story.holders(5))
    left = {key for host in story.hosts for key in host.disk.files}
    left = {key for key in left if not story.record.is_obsolete(key)}
    newcomers = [story.add_node(f"machine-{n}", 2) for n in range(6, 9)]
    for host in story.hosts[:7]:
        drain(story, host)
        story.begin(faults.destroy_machine, 0, host)
        story.begin(faults.kill_leader, 1)
        story.wait(15)
    machines = {host.machine for host in newcomers[1:]}
    assert left and all(story.audit.holders(key) == machines for key in left)


def test_a_run_whose_pair_is_silent_resumes_without_the_nodes_that_were_drained_meanwhile():
    story = Story(nodes=6).reach(4)
    story.begin(faults.pause_run, 150)
    story.run_until(lambda: story.record.phase.stopped)
    silent, leaving = story.holders(0), story.holders(5)
    assert not set(silent) & set(leaving)
    for host in silent:
        story.begin(faults.kill_node, 100, host)
    story.wait(15)
    for host in leaving:
        drain(story, host)
    for host in leaving:
        story.begin(faults.empty_disk, 1, host)
    story.wait(5)
    for host in leaving:
        ask(story, host, draining=False)
    story.reach(29).finish()


def cancelled_with_a_silent_pair(story, unheard_s=0):
    """Also returns a node whose partner is silent too. For `unheard_s` no controller is up."""
    story.reach(4).owners[RUN].holds = 1
    leaving, partner = story.holders(5)
    if unheard_s:
        story.begin(faults.kill_controllers, unheard_s)
        story.wait(unheard_s)
    for host in (*story.holders(0), partner):
        host.stop()
    story.wait(1)
    story.spawn(story.request(client.Cancel(RUN)))
    story.wait(15)
    assert story.record.phase is Phase.CANCELLED
    return story, leaving


@pytest.mark.parametrize("silent", [0, 5], ids=["the keepers are silent", "a keeper leaves"])
@pytest.mark.parametrize("fails_over", [False, True])
def test_a_node_can_be_drained_while_a_recovery_waits_for_a_silent_pair(fails_over, silent):
    with storage.keeping_every(10):
        story = Story(6, (0.02, 0.05), steps=70).reach(60)
    (leaving, partner), pair = story.holders(5 - silent), story.holders(silent)
    for host in pair:
        host.stop()
    story.wait(10)
    pieces = [key for key in leaving.disk.files if not story.record.is_obsolete(key)]
    drain(story, leaving)
    assert story.record.phase is Phase.RECOVERING
    for key in (each for each in pieces if each.step <= story.record.saved):
        assert len(story.audit.holders(key) - {leaving.machine}) >= 2
    leaving.stop()
    story.begin(faults.empty_disk, 1, partner)
    if fails_over:
        story.begin(faults.kill_leader, 1)
    story.wait(10)
    for host in pair:
        host.restart()
    story.finish()


@pytest.mark.parametrize("unheard_s", [0, 2])
@pytest.mark.parametrize("late", [False, True], ids=["undone in the silence", "undone after it"])
def test_a_node_with_a_piece_s_only_copy_can_be_drained_while_a_pair_is_silent(unheard_s, late):
    costs_s = (0.4, 0.1) if unheard_s else (0.1, 0.4)
    story, leaving = cancelled_with_a_silent_pair(Story(6, costs_s, steps=12), unheard_s)
    saved = {each.step for each in saved_snapshots(story.history)}
    assert not unheard_s or max(saved) > story.record.saved
    pieces = [key for key in leaving.disk.files if key.kind is Kind.PIECE]
    others = {host.machine for host in story.hosts if host.agent} - {leaving.machine}
    assert not any(story.audit.holders(key) & others for key in pieces)
    drain(story, leaving)
    for key in pieces:
        needed = key.step in saved and not story.record.is_obsolete(key)
        assert not needed or len(story.audit.holders(key) & others) >= 2
    story.begin(faults.empty_disk, 1, leaving)
    if not late:
        ask(story, leaving, draining=False)
    for host in story.hosts:
        if host is not leaving and host.machine not in others:
            host.restart()
    story.owners[RUN].holds = 0
    if late:
        assert call(story, client.Drain(leaving.name))
        story.wait(1)  # The first request, which has no ticket, is repeated until it has a quorum.
        ask(story, leaving, draining=False)
    story.finish()


def test_a_node_that_is_drained_after_a_power_cut_is_not_waited_for():
    story = Story(nodes=5, steps=999).reach(4)
    story.owners[RUN].holds = 1
    late, leaving = story.holders(0)[0], story.holders(4)[0]
    for host in story.hosts:
        story.begin(faults.lose_power, 50 if host is late else 2, host)
    story.begin(faults.kill_controllers, 2)
    story.wait(15)
    story.spawn(story.request(client.Cancel(RUN)))
    ask(story, leaving)
    story.run_until(lambda: status_of(story, leaving).state == "drained", limit_s=90)
    leaving.stop()
    story.add_node("newcomer", 2)
    story.wait(50)
    story.spawn(story.request(client.Resume(RUN)))
    story.reach(20)


def test_a_power_cut_does_not_make_a_run_wait_for_a_node_that_was_drained_before_it():
    story = Story(nodes=6, steps=12)
    story, leaving = cancelled_with_a_silent_pair(story)
    silent = [host for host in story.hosts if not host.agent]
    drain(story, leaving)
    leaving.stop()
    story.begin(faults.lose_all_power, 2)
    for host in silent:
        host.restart()
    story.add_node("newcomer", 2)
    story.wait(30)
    assert leaving.name not in story.reason
    story.spawn(story.request(client.Resume(RUN)))
    story.reach(11)


def two_in_service_and_one_drained():
    story = Story(nodes=3, costs_s=(0.1, 0.1), steps=999, nodes_min=1).reach(3)
    ask(story, story.hosts[2])
    story.run_until(lambda: status_of(story, story.hosts[2]).state == "drained")
    return story


@pytest.mark.parametrize("is_stopped", [False, True])
def test_a_run_on_two_machines_goes_on_with_a_drained_third_when_one_dies_with_the_leader(
    is_stopped,
):
    story = two_in_service_and_one_drained()
    if is_stopped:
        story.spawn(story.request(client.Suspend()))
        story.run_until(lambda: story.record.at_rest)
        story.begin(faults.lose_all_power, 2)
    story.hosts[0].stop()
    story.begin(faults.kill_leader, 100)
    before = story.audit.published[RUN]
    story.wait(30)
    assert story.audit.published[RUN] > before + 4


def test_that_third_can_restart_and_work_again_without_a_recovery_but_is_no_witness():
    story = two_in_service_and_one_drained()
    generation, third = story.record.generation, story.hosts[2]
    story.begin(faults.kill_node, 0.1, third)
    ask(story, third, draining=False)
    story.run_until(lambda: third.name in story.record.plan.owners, limit_s=30)
    assert story.record.generation == generation < story.record.restarts[third.name]


def test_that_third_can_be_switched_off_at_no_cost_and_any_other_takes_its_place():
    story = two_in_service_and_one_drained()
    generation = story.record.generation
    story.hosts[2].stop()
    story.wait(10)
    assert story.record.generation == generation
    story.hosts[0].stop()
    story.wait(10)
    story.add_node("newcomer", 2)
    story.reach(story.record.published + 8)


def test_a_running_run_that_has_lost_results_lets_its_nodes_go():
    story = Story(nodes=6, costs_s=(0.1, 0.1), steps=100_000).reach(100)
    first = [key for key in storage.stored(story.record) if key.step < 20]
    for host in story.hosts:
        host.disk.erase(first)
        vault = host.agent.vault
        vault.threads.spawn(vault.service._disk.run(RUN).doubt)  # As after the daily check.
    for host in story.hosts[:3]:
        ask(story, host)
        story.run_until(lambda host=host: status_of(story, host).state == "drained", limit_s=30)
    assert story.record.phase is Phase.RUNNING


def test_a_drain_says_which_run_waits_for_a_full_disk():
    story = finished()
    lose_disks(story, story.holders(0))
    leaving, *others = reversed(story.hosts)
    for host in others:
        story.begin(faults.fill_disk, 40, host)
    story.wait(1)
    ask(story, leaving)
    story.wait(30)
    status = status_of(story, leaving)
    assert status.state == "draining" and status.reason.startswith(f"run {RUN}: ")
    assert "no room is left on" in status.reason
    story.wait(10)
    assert drain(story, leaving)


def test_a_drain_says_that_too_few_machines_are_left():
    story = Story(nodes=2, steps=3).reach(2)
    ask(story, story.hosts[0])
    story.wait(10)
    reason = f"run {RUN}: fewer than two other machines are in service"
    assert status_of(story, story.hosts[0]).reason == reason


def test_a_keeper_of_a_run_with_short_steps_stays_drained():
    story = Story(nodes=4, costs_s=(0.002, 0.002), steps=100_000).reach(50)
    keeper = story.host(story.record.keepers[0])
    drain(story, keeper, limit_s=4)
    for _ in range(20):
        story.wait(0.1)
        assert status_of(story, keeper).state == "drained"


@pytest.mark.parametrize("stuck_at", range(15, 22))
def test_a_former_keeper_does_not_wait_for_a_step_that_is_not_simulated(stuck_at):
    """The run gets its homes at step 16, and they count as filled only some steps later."""
    story = World(0, cores=[2] * 5)
    program = Program(5, 100, lambda side, step, _: 1e6 if step >= stuck_at else 0.1)
    story.submit(RUN, program, "static:1", nodes_min=5)
    story.run_until(lambda: story.audit.published[RUN] >= 0)
    keeper = story.host(story.audit.records[RUN].keepers[0])
    ask(story, keeper)
    story.run_until(lambda: story.audit.published[RUN] == stuck_at - 1)
    story.clock.run_for(5)
    assert status_of(story, keeper).state == "drained"
    for key in storage.stored(story.audit.records[RUN]):
        assert len(story.audit.holders(key) - {keeper.machine}) >= 2


def test_a_former_keeper_waits_for_the_results_that_it_was_sent_and_that_are_not_published():
    story = Story(nodes=4, steps=1000).reach(24)
    record = story.record
    homes = structs.replace(record.plan.homes, serial=7, filling=record.published + 4)
    record = structs.replace(record, plan=structs.replace(record.plan, homes=homes))
    record = structs.replace(record, saved=record.published)
    meter = next(iter(story.leader.core.leader.registry.runs[RUN].accounts.meters.values()))

    def ahead(revision, simulated):
        meters = dict.fromkeys(
            record.plan.owners, structs.replace(meter, revision=7, simulated=record.published)
        )
        changed = {"revision": revision, "simulated": record.published + simulated}
        meters[min(meters)] = structs.replace(meter, **changed)
        return home_pairs.last_sent(record, meters) - record.published

    assert [ahead(7, 0), ahead(7, 2), ahead(7, 9), ahead(6, 0)] == [0, 2, 4, 4]


@pytest.mark.parametrize("nodes", [6, 8])
def test_a_restarted_node_can_be_drained_under_a_new_leader_while_its_partner_is_silent(nodes):
    story, leaving = cancelled_with_a_silent_pair(Story(nodes), unheard_s=2)
    story.begin(faults.kill_node, 1, leaving)
    story.begin(faults.kill_leader, 1)
    story.wait(10)
    drain(story, leaving)
    for host in story.hosts:
        if not host.agent:
            host.restart()
    leaving.stop()
    story.owners[RUN].holds = 0
    story.spawn(story.request(client.Resume(RUN, structs.replace(story.record.spec, nodes_min=1))))
    story.finish()
