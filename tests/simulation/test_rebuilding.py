"""A second fault strikes before the copies that the first one cost have been made again."""

from pathlib import Path

import pytest

from lockstep import durable
from lockstep.node.core.scheduling import memo
from lockstep.protocol import client
from lockstep.protocol.control import Broken
from lockstep.protocol.record import Kind, Phase
from lockstep.vault.rules import Urgency
from tests.promises.checkers import saved_snapshots
from tests.simulation import faults
from tests.simulation.disk import ROOT
from tests.simulation.stories import RUN, Story


def steps_on(host):
    return {key.step for key in host.disk.files if key.kind is Kind.PIECE}


def break_attempt(story, host):
    host.agent.node._tell_leader(Broken(RUN, story.record.generation, cause="lost a worker"))
    host.agent.wake()


def adopting_an_unsaved_step():
    """Every piece of the next step has a copy, but one pair has them only on its first disk."""
    story = Story(costs_s=(0.4, 0.1)).reach(3)
    first, second = story.holders()
    second.drive.room = Urgency.ESSENTIAL
    story.wait(2)
    unsaved = story.record.saved + 1
    assert unsaved in steps_on(first) - steps_on(second)
    story.begin(faults.lose_power, 25, second)
    second.drive.room = Urgency.LATER
    story.run_until(lambda: story.record.phase is Phase.RECOVERING, every_s=0.001)
    story.run_until(lambda: story.record.phase is Phase.RUNNING, every_s=0.0001)
    assert story.record.live[-1].step == unsaved
    return story, first


@pytest.mark.parametrize("loss", [faults.empty_disk, faults.destroy_machine])
def test_the_only_copy_of_an_adopted_step_is_lost_and_the_run_falls_back(loss):
    story, first = adopting_an_unsaved_step()
    story.begin(loss, 1, first)
    story.wait(15)
    assert story.reason.startswith("waiting for")
    if loss is faults.destroy_machine:  # Its partner has restarted, and so is no witness.
        story.wait(100)
        assert story.reason.startswith(f"waiting for {first.name}")
        story.spawn(story.request(client.Drain(first.name, give_up=True)))
    story.finish()


def test_an_adopted_step_is_not_published_before_it_has_two_copies():
    story, first = adopting_an_unsaved_step()
    adopted = story.record.live[-1]
    heir = story.host(story.record.plan.layouts[0].partner_of[first.name])
    heir.drive.room = Urgency.ESSENTIAL
    story.wait(10)
    assert story.record.saved == story.record.published == adopted.step - 1
    assert adopted.step - 1 in steps_on(first)
    heir.drive.room = Urgency.LATER
    story.finish()
    assert story.readers[RUN][0].lines[adopted.step].snapshot == adopted.digest.hex()


def test_a_former_holder_that_falls_silent_is_not_taken_for_lost():
    """A drain gives its pieces to others, and their one source dies before they have them."""
    story = Story(nodes=6, partitions=1).reach(3)
    source, former = sorted(story.holders(), key=lambda host: host.name)
    for host in (source, former):
        story.spawn(story.request(client.Drain(host.name)))
    story.run_until(lambda: len(story.leader.core.leader.membership.draining) == 2)
    for host in story.hosts:
        host.drive.room = Urgency.ESSENTIAL
    story.begin(faults.kill_node, 0, source)
    story.recover()
    assert former.name not in story.record.plan.holders and steps_on(former)
    story.begin(faults.lose_power, 20, former)
    story.begin(faults.empty_disk, 0, source)
    story.wait(15)
    assert story.reason.startswith(f"waiting for {former.name}"), story.reason
    for host in story.hosts:
        host.drive.room = Urgency.LATER
    story.finish()


def test_a_new_partner_that_missed_the_whole_attempt_is_still_a_witness(monkeypatch):
    # The recovery must end before the spare is evicted, however long ago it last reported.
    monkeypatch.setattr("lockstep.controller.core.recovery.round.INVENTORY_WAIT_S", 1.5)
    story = Story(nodes=2, costs_s=(0.4, 0.1)).reach(3)
    first, second = story.hosts
    spare = story.add_node("machine-2", 0)
    story.wait(1)
    story.begin(faults.cut_from_all, 12, second, "both")
    story.run_until(lambda: story.record.phase is Phase.RECOVERING, every_s=0.001)
    story.begin(faults.cut_from_all, 8, spare, "both")
    story.run_until(lambda: story.record.phase is Phase.RUNNING, every_s=0.001)
    assert story.holders() == [first, spare]
    story.begin(faults.destroy_machine, 0, first)
    story.finish()


def published_alone(**options):
    """One of two machines is given up. The other has published steps whose snapshots both have."""
    story = Story(nodes=2, **options).reach(3)
    story.run_until(lambda: story.record.saved == story.record.published + 3)
    last, other = story.hosts
    story.begin(faults.lose_power, 20, other)
    story.go_on_without(other)
    story.run_until(lambda: len(story.readers[RUN][0].lines) > story.record.saved)
    story.wait(2)
    return story, last


@pytest.mark.parametrize("steps", [30, 7])
def test_what_a_lone_machine_published_is_computed_again_when_its_disk_is_lost(steps):
    story, last = published_alone(deterministic=True, steps=steps)
    assert (story.record.phase is Phase.FINISHED) == (steps == 7)
    story.begin(faults.empty_disk, 20, last)  # Nothing waits for the other, so that comes first.
    story.wait(40)
    story.finish()
    assert all(len(host.disk.results) == steps for host in story.hosts)


def test_a_run_that_failed_with_its_lone_machine_can_resume_when_the_other_returns():
    story, last = published_alone(deterministic=True)
    story.begin(faults.empty_disk, 1, last)
    story.run_until(lambda: story.record.phase is Phase.FAILED)
    story.wait(40)
    story.spawn(story.request(client.Resume(RUN)))
    story.run_until(lambda: story.record.phase is Phase.FINISHED)
    assert [line.content for line in story.readers[RUN][0].lines[:7]] == story.programs[
        RUN
    ].expected()[:7]


def test_an_operator_can_give_up_on_a_lone_machine():
    story, last = published_alone(deterministic=True)
    story.begin(faults.lose_power, 200, last)
    story.add_node("machine-2", 2)
    story.wait(40)
    assert story.reason.startswith(f"waiting for {last.name}")
    story.spawn(story.request(client.Drain(last.name, give_up=True)))
    story.run_until(lambda: story.record.phase is Phase.FINISHED)
    story.finish()


def test_a_result_that_comes_out_differently_takes_the_place_of_the_first_only_on_resume():
    story, last = published_alone(deterministic=False)
    seen, owner = list(story.readers[RUN][0].lines), story.owners[RUN]
    owner.holds += 1
    story.begin(faults.empty_disk, 20, last)
    story.wait(100)
    assert story.record.phase is Phase.FAILED and "comes out differently" in story.record.error
    assert story.readers[RUN][0].lines == seen
    owner.holds -= 1
    story.finish()
    lines = story.readers[RUN][0].lines[: len(seen)]
    assert lines != seen and [each.snapshot for each in lines] == [each.snapshot for each in seen]


def test_an_attempt_that_breaks_by_itself_is_redone_and_no_node_is_set_aside():
    story = Story().reach(2)
    host = story.hosts[1]
    for _ in range(4):
        break_attempt(story, host)
        story.recover()
        assert host.name in story.record.plan.owners
    story.finish()


def test_work_that_is_lost_together_with_the_leader_counts_as_repeated(monkeypatch):
    monkeypatch.setattr(memo, "_MEMORY_SHARE", 0)

    def repeated_s(*together):
        story = Story(costs_s=(8, 0.1), tasks=40, steps=5).reach(1)
        story.wait(4)
        for fault in together:
            story.begin(fault, 5)
        story.begin(faults.lose_power, 100, story.hosts[3])
        story.reach(2)
        return story.record.totals.repeated_core_s

    alone_s = repeated_s()
    assert alone_s > 16
    assert 0.75 * alone_s < repeated_s(faults.kill_leader) < 1.25 * alone_s


def test_a_step_that_an_emptied_disk_helped_to_save_outlasts_a_second_recovery():
    """By then that node is no holder, and all that are can testify that they never had it."""
    story = Story(nodes=4, partitions=1, costs_s=(0.4, 0.1)).reach(3)
    survivor, emptied = story.holders()
    story.spawn(story.request(client.Drain(emptied.name)))
    story.run_until(lambda: story.leader.core.leader.membership.draining, every_s=0.001)
    story.begin(faults.kill_controllers, 3)
    story.wait(2)
    unheard = max(each.step for each in saved_snapshots(story.history))
    assert unheard > story.record.saved and unheard in steps_on(emptied)
    for host in story.hosts:  # They would prove that the step was saved.
        host.disk.erase([key for key in host.disk.results if key.step > story.record.published])
    story.begin(faults.empty_disk, 0, emptied)
    story.begin(faults.cut_from_controllers, 4, survivor, "out")  # Its news must come too late.
    for host in story.hosts:
        host.drive.room = Urgency.ESSENTIAL
    story.recover()
    assert story.record.saved < unheard
    assert story.record.reach == unheard and emptied.name not in story.record.plan.holders
    break_attempt(story, survivor)
    story.recover()
    assert story.record.reach == unheard
    for host in story.hosts:
        host.drive.room = Urgency.LATER
    story.finish()


@pytest.mark.parametrize("loses_its_disk", [False, True])
def test_a_lone_machine_shows_no_step_that_may_never_have_been_on_two(loses_its_disk):
    story = Story(nodes=2, costs_s=(0.4, 0.1)).reach(3)
    last, other = story.holders()
    other.drive.room = Urgency.ESSENTIAL
    story.wait(3)
    saved = story.record.saved
    story.begin(faults.lose_power, 20, other)
    story.wait(19)
    adopted = story.record.live[-1]
    assert story.record.degraded and adopted.step == saved + 1
    assert story.record.published == story.record.saved == saved
    other.drive.room = Urgency.LATER
    if loses_its_disk:
        story.begin(faults.empty_disk, 2, last)
    story.finish()
    assert not story.audit.failures[RUN]
    assert (story.readers[RUN][0].lines[adopted.step].snapshot == adopted.digest.hex()) != (
        loses_its_disk
    )


def test_files_that_were_ruined_before_a_process_began_do_not_discredit_it():
    story = Story(nodes=2, costs_s=(0.4, 0.1)).reach(3)
    witness, silent = story.hosts
    ruined = Path(ROOT, "runs", RUN, "pieces", "99.segment")
    durable.replace_file(ruined, b"ruined", fs=witness.file_system())
    story.begin(faults.kill_node, 0, witness)
    story.recover()
    story.add_node("machine-2", 0)
    story.reach(story.record.reach + 2)
    witness.drive.room = Urgency.ESSENTIAL
    story.wait(3)
    story.begin(faults.lose_power, 1000, silent)
    witness.drive.room = Urgency.LATER
    began_at = story.clock.now
    story.recover()
    assert story.clock.now - began_at < 5
    story.reach(29)


def test_a_node_stays_aside_while_it_cannot_reach_the_machine_of_its_peer():
    """Otherwise the nodes of two machines take turns, with a recovery for each."""
    story = Story(nodes=2, steps=60)
    for machine in story.machines:
        story.add_node(machine, 2)
    story.reach(3).begin(faults.cut_from_peer, 20, *story.machines)
    membership = story.leader.core.leader.membership
    membership.nodes["node-0"].cut_from, membership.nodes["node-1"].cut_from = "node-1", "node-2"
    membership.drain(())
    story.wait(2)
    assert not {"node-0", "node-1"} & membership.up.keys()
    story.finish()
    assert len(membership.up) == 4


@pytest.mark.parametrize("seed", range(3))
def test_a_run_goes_on_without_a_machine_of_several_nodes_that_reaches_only_the_leader(seed):
    story = Story(nodes=3, partitions=24, steps=200, seed=seed, costs_s=(0.2, 0.2))
    for machine in story.machines * 3:
        story.add_node(machine, 2)
    story.reach(15)
    for other in story.machines[1:]:
        story.begin(faults.cut_from_peer, 60, story.machines[0], other)
    story.wait(30)
    saved = story.record.saved
    story.wait(10)
    assert story.record.saved > saved, story.reason
    story.finish()


@pytest.mark.parametrize("seed", range(3))
def test_a_holder_that_cannot_reach_the_source_of_a_copy_does_not_hold_the_run_up(seed):
    story = Story(nodes=5, seed=seed).reach(3)
    story.begin(faults.lose_power, 1000, story.holders()[1])
    for host in story.hosts:
        host.drive.room = Urgency.ESSENTIAL
    story.recover()
    key, reach = story.record.key(Kind.PIECE, story.record.saved, 0), story.record.reach
    holder = next(host for host in story.holders() if key not in host.disk.files)
    source = story.host(story.record.plan.restore(key.kind, key.step).source(0))
    story.begin(faults.cut_from_peer, 60, holder.machine, source.machine)
    for host in story.hosts:
        host.drive.room = Urgency.LATER
    story.run_until(lambda: story.record.published > reach, limit_s=30)


def test_a_node_that_others_cannot_connect_to_stays_aside():
    story = Story(nodes=4, steps=1000).reach(3)
    walled, network = story.hosts[3], story.network
    # Only who opens a link matters, as with a firewall.
    network.listeners = {
        at: p for at, p in network.listeners.items() if p not in walled.processes()
    }
    network.reset([end for end in network.ends if end.process is walled.agent.vault])
    story.wait(15)
    generation, published = story.record.generation, story.record.published
    story.wait(20)
    assert story.leader.core.leader.membership.trouble(walled.name) == "cut off"
    assert story.record.generation == generation and story.record.published > published


def test_a_run_whose_program_is_lost_says_how_to_go_on():
    story = Story(nodes=2).reach(3)
    story.begin(faults.lose_all_power, 2)
    story.wait(1)
    for host in story.hosts:
        fs = host.file_system()
        fs.remove_folder(Path(ROOT, "runs", RUN, "bundles"))
    story.run_until(lambda: f"`lockstep resume {RUN} FILE`" in story.reason, limit_s=60)
