"""The eighteen safety rules, each as the execution that it closes."""

import itertools
import os
import subprocess
import sys

import pytest
from msgspec import structs

from lockstep.controller.core.consensus.election import LEASE_S
from lockstep.errors import LockstepError
from lockstep.linux import cpus
from lockstep.node.core import events
from lockstep.node.core.fencing import Follower
from lockstep.protocol import client
from lockstep.protocol.control import GRANT_VALID_S, Grant, Order, Share
from lockstep.protocol.graph import START
from lockstep.protocol.record import Kind, Phase, Term
from lockstep.vault.rules import Urgency
from tests.client import test_output_folder as output_folder
from tests.promises.checkers import resumptions, saved_snapshots
from tests.promises.history import Elected, Granted, Running, of
from tests.simulation import faults
from tests.simulation.program import Program
from tests.simulation.stories import RUN, Story
from tests.simulation.verdict import judge

TERM = Term("ledger", 5, "holder")


def pieces(host):
    return {key for key in host.disk.files if key.kind is Kind.PIECE}


def last_on_two_machines(story):
    return max(each.step for each in saved_snapshots(story.history))


def test_rule_01_the_core_table_holds_the_cap_whatever_is_granted():
    story = Story(policy="lend", tasks=16).reach(2)
    table = story.hosts[0].agent.node.table
    table.validate = lambda: None
    table.grant = lambda shares, grant=table.grant: grant([Share(RUN, (30, 30))])
    story.reach(8)
    assert story.owned(story.hosts[0]) == (30, 30)
    assert max(each.threads for each in of(story.history, Running)) == 2


def test_rule_02_a_core_stays_locked_while_a_worker_of_a_dead_agent_lives(tmp_path, monkeypatch):
    (tmp_path / "cpu0").mkdir()
    monkeypatch.setattr(cpus, "_CPUS", tmp_path)
    monkeypatch.setattr(cpus, "_LOCK_WAIT_S", 0.0)
    [lock] = cpus.lock_cpus([0], 1).values()
    command = [sys.executable, "-c", "import sys; sys.stdin.read()"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, pass_fds=[lock]):
        os.close(lock)  # The agent dies.
        with pytest.raises(LockstepError, match="in use by another"):
            cpus.lock_cpus([0], 1)
    os.close(cpus.lock_cpus([0], 1)[0])


@pytest.mark.parametrize(
    ("change", "late_s"),
    [
        ({"epoch": 4}, 0),
        ({"nonce": 1}, 0),
        ({"shares": [Share("a", (2, 1)), Share("b", (1, 1))]}, 0),
        ({"shares": [Share("a", (9, -5))]}, 0),
        ({}, GRANT_VALID_S + 0.01),
    ],
)
def test_rule_03_a_grant_must_answer_the_one_fresh_report(change, late_s):
    follower = Follower(TERM, cores=4, first_nonce=0)
    follower.follow("leader", TERM)
    follower.ask(0.0)
    good = Grant(5, follower.ask(1.0), [Share("a", (2, 2))])
    assert not follower.accepts("leader", structs.replace(good, **change), 1.0 + late_s)
    assert follower.accepts("leader", good, 1.0)
    assert not follower.accepts("leader", good, 1.0)


@pytest.mark.parametrize("jump_s", [0, 3600])
def test_rule_04_no_grant_lands_once_a_successor_may_exist(jump_s):
    story = Story().reach(2)
    old, cut_at = story.leader, story.clock.now
    story.begin(faults.scramble_grants, 10)
    story.begin(faults.cut_leader, 10, ["ledger"])
    story.wait(0.5)
    for standby in story.controllers.values():
        standby.offset_s += jump_s * (standby is not old)
    story.finish()
    last_at = max(each.at for each in of(story.history, Granted) if each.epoch == 1)
    assert last_at < cut_at + LEASE_S
    assert last_at < of(story.history, Elected)[1].at


def test_rule_05_a_cut_off_node_keeps_its_grant_and_obeys_no_old_epoch():
    story = Story().reach(2)
    host, old = story.hosts[0], story.leader
    story.begin(faults.cut_from_controllers, 5, host, "both")
    story.wait(4.9)
    assert story.owned(host) == (1, 1)
    story.wait(3)
    story.begin(faults.pause_leader, 4)
    story.wait(3.9)
    node = host.agent.node
    node.handle(
        events.FromController(
            old.machine, Order(1, structs.replace(story.record, phase=Phase.DELETED))
        ),
        0,
    )
    assert node.runs[RUN].record.phase is Phase.RUNNING
    story.begin(faults.kill_node, 0, host)
    story.wait(0)
    assert host.agent.node.follower.term.epoch == 2
    assert not host.agent.node.follower.accepts(old.machine, Grant(1, 1, []), 0)
    story.finish()


def test_rule_06_copies_are_on_two_machines_in_small_fixed_groups():
    story = Story(nodes=0, partitions=16)
    for index in range(8):
        story.add_node(f"machine-{index // 2}", 2)
    story.reach(5)
    pairs = {frozenset(host.machine for host in story.holders(each)) for each in range(16)}
    assert sorted(map(len, pairs)) == [2, 2]
    story.begin(faults.destroy_machine, 0, story.hosts[0])
    story.recover()
    assert all(len({host.machine for host in story.holders(each)}) == 2 for each in range(16))
    story.finish()


def test_rule_06_steps_reach_two_machines_in_step_order():
    story = Story(costs_s=(0.02, 0.01), partitions=2, nodes=2, steps=60)
    for host in story.hosts:
        host.drive.write_s = 0.2
    story.finish()
    saved = sorted(saved_snapshots(story.history), key=lambda each: each.saved_at)
    assert [each.step for each in saved] == list(range(60))


def test_rule_07_the_lag_bound_needs_no_controller():
    story = Story().reach(4)
    story.begin(faults.kill_controllers, 60)
    story.wait(59)
    published = story.record.published
    assert published + 2 <= last_on_two_machines(story) <= published + 3
    assert max(key.step for host in story.hosts for key in pieces(host)) <= published + 4
    story.finish()


def test_rule_08_room_for_the_oldest_step_is_enough_to_go_on():
    story = Story(nodes=2).reach(2)
    story.begin(faults.fill_disk, 1000, story.hosts[0], Urgency.OLDEST)
    story.reach(29)
    assert story.clock.now < 100 and story.record.totals.recoveries == 0


@pytest.mark.parametrize("room", [-1, Urgency.ESSENTIAL])
def test_rule_08_no_space_or_no_second_machine_pauses_the_run_and_says_so(room):
    story = Story(nodes=2).reach(2)
    story.begin(faults.fill_disk, 20, story.hosts[0], room)
    story.wait(19)
    assert story.reason == "paused: the disk of node-0 is full"
    story.reach(10).begin(faults.lose_power, 20, story.hosts[1])
    story.wait(19)
    assert story.reason.startswith("waiting for node-1 (machine machine-1) or another")
    story.finish()


def test_rule_09_writes_that_time_out_are_settled_and_saved_advances_by_one():
    story, records = Story().reach(0), []
    committed = story.audit._committed
    story.audit._committed = lambda record: (records.append(record), committed(record))
    story.ledger.doubt = 0.3
    story.finish()
    for old, new in itertools.pairwise(records):
        assert new.revision == old.revision + 1
        assert new.saved - old.saved in (0, 1)
        added = set(new.plan.layouts) - set(old.plan.layouts)
        assert all(layout.first_step in (START, old.published + 5) for layout in added)


def test_rule_10_only_a_committed_record_deletes():
    story = Story().reach(10)
    story.wait(0.2)
    assert min(key.step for key in pieces(story.hosts[0])) > 8
    story.spawn(story.request(client.Cancel(RUN)))
    story.owners[RUN].alive = False
    story.wait(2)
    held = [pieces(host) for host in story.hosts]
    story.begin(faults.lose_ledger, 1)
    story.wait(30)
    assert all(held) and held == [pieces(host) for host in story.hosts]
    story.spawn(story.request(client.Delete(RUN)))
    story.wait(3)
    assert not any(host.disk.files or host.disk.results for host in story.hosts)


@pytest.mark.parametrize("field", ["snapshot", "previous"])
def test_rule_11_a_result_that_does_not_follow_is_never_published(field, monkeypatch):
    def forged(program, call, random, real=Program.call):
        blobs, receipt = real(program, call, random)
        if receipt and receipt.step == 3:
            receipt = structs.replace(receipt, **{field: b"another"})
        return blobs, receipt

    monkeypatch.setattr(Program, "call", forged)
    story = Story().reach(2)
    story.wait(10)
    assert (story.record.phase, story.record.published) == (Phase.FAILED, 2)
    assert "result 3 does not match" in story.record.error
    assert [len(reader.lines) for reader in story.readers[RUN]] == [3, 3]


def test_rule_12_one_machine_publishes_what_is_saved_and_keeps_the_snapshots():
    story = Story(nodes=2).reach(5)
    story.begin(faults.empty_disk, 30, story.hosts[1])
    story.go_on_without(story.hosts[1])
    first = story.record.published + 1
    story.wait(20)
    assert story.record.degraded and story.record.published == story.record.saved > first
    assert {key.step for key in pieces(story.hosts[0])} >= {first, story.record.saved}
    story.finish()  # Which also waits for two copies of every result.


def _down_to_two(**options):
    """One of three machines is off for a while, so either of the others may go on alone."""
    story = Story(nodes=3, partitions=2, **options).reach(1)
    [off] = set(story.hosts) - set(story.holders())
    story.begin(faults.lose_power, 12, off)
    story.recover()
    return story.reach(story.record.published + 2)


def test_rule_12_a_machine_that_was_alone_saved_nothing_and_is_not_waited_for():
    story = _down_to_two()
    alone, partner = story.holders()
    story.begin(faults.lose_power, 4, partner)
    story.go_on_without(partner)
    story.begin(faults.destroy_machine, 0, alone)
    story.finish()


def test_rule_12_an_adopted_step_that_a_lone_machine_has_not_published_is_not_waited_for():
    story = _down_to_two(costs_s=(0.4, 0.1))
    alone, partner = story.holders()
    partner.drive.room = Urgency.ESSENTIAL
    story.wait(2)
    saved = story.record.saved
    story.begin(faults.cut_from_all, 4, partner, "both")
    partner.drive.room = Urgency.LATER
    story.run_until(lambda: story.record.degraded)
    assert story.record.live[-1].step == saved + 1
    story.begin(faults.destroy_machine, 0, alone)
    story.finish()


def test_rule_13_a_client_makes_the_files_durable_before_their_line(tmp_path, monkeypatch):
    output_folder.test_files_and_seals_are_durable_before_their_line(tmp_path, monkeypatch)


def test_rule_14_a_step_on_two_machines_is_saved_though_the_ledger_never_heard():
    story = Story(costs_s=(0.4, 0.1)).reach(3)
    story.begin(faults.kill_controllers, 8)
    story.wait(7)
    unheard = last_on_two_machines(story)
    assert unheard > story.record.saved
    story.begin(faults.destroy_machine, 0, story.hosts[1])
    story.recover()
    adopted = story.record.live[-1]
    assert adopted.step == unheard
    story.finish()
    assert story.readers[RUN][0].lines[unheard].snapshot == adopted.digest.hex()


def test_rule_14_a_step_that_provably_had_one_copy_is_not_adopted():
    story = Story(nodes=2, costs_s=(0.4, 0.1)).reach(3)
    first, second = story.hosts
    second.drive.room = Urgency.ESSENTIAL
    story.wait(3)
    saved = story.record.saved
    assert {key.partition for key in pieces(first) if key.step == saved + 1} == {0, 1}
    for end in [end for end in story.network.ends if end.process is first.agent]:
        end.give_up()
    story.recover()
    assert story.record.saved == saved
    story.begin(faults.empty_disk, 1, first)
    second.drive.room = Urgency.LATER
    story.finish()


@pytest.mark.parametrize("silent_s", [12, 1000])
def test_rule_14_a_restarted_holder_is_not_believed_however_long_the_other_is_silent(silent_s):
    """Its disk may have been put back to just before the piece came."""
    story = Story(nodes=2, costs_s=(0.4, 0.1)).reach(3)
    first, second = story.hosts
    story.begin(faults.kill_controllers, 3)
    story.wait(0.1)
    image = first.disk.image()
    story.wait(2.5)
    assert last_on_two_machines(story) > story.record.saved
    story.begin(faults.old_disk, 0, first, image)
    story.begin(faults.lose_power, silent_s, second)
    story.wait(silent_s - 1)
    assert story.record.phase is Phase.RECOVERING and "node-1" in story.reason
    story.finish()


def test_rule_15_lost_copies_are_rebuilt_at_once_and_no_saved_step_is_simulated_again():
    story = Story(nodes=5).reach(5)
    story.run_until(lambda: story.record.saved == story.record.published + 3)
    owner, partner = story.holders()
    story.begin(faults.destroy_machine, 0, owner)
    story.recover()
    live = story.record.live
    story.wait(0.5)
    story.begin(faults.destroy_machine, 0, partner)
    story.finish()
    assert len(live) == 3
    for each in live:
        assert story.readers[RUN][0].lines[each.step].snapshot == each.digest.hex()


def test_rule_16_with_both_holders_silent_the_run_waits_and_names_them():
    story = Story().reach(5)
    holders = story.holders()
    for host in holders:
        story.begin(faults.lose_power, 300, host)
    story.wait(299)
    assert story.record.phase is Phase.RECOVERING
    assert all(f"{host.name} (machine {host.machine})" in story.reason for host in holders)
    story.finish()


def test_rule_16_with_both_copies_gone_the_run_fails_and_names_step_and_machines():
    story = Story().reach(5)
    holders = story.holders(3)
    for host in holders:
        story.begin(faults.empty_disk, 1, host)
    assert judge(story) == []
    assert f"of step {story.record.published + 1}'s snapshot is lost" in story.record.error
    assert all(host.machine in story.record.error for host in holders)


def test_rule_16_the_saved_steps_before_a_lost_one_are_still_published():
    story = Story().reach(5)
    story.wait(0.2)
    saved = story.record.saved
    for host in story.holders(3):
        keys = [key for key in pieces(host) if key.step == saved]
        host.disk.corrupt(keys)
        story.audit.destroyed(host, keys)
    story.begin(faults.kill_node, 0, story.hosts[0])
    assert judge(story) == []
    assert (story.record.phase, story.record.published) == (Phase.FAILED, saved - 1)
    assert saved - 1 > 5


@pytest.mark.parametrize(
    "fault", [faults.kill_leader, faults.pause_leader, faults.kill_controllers, faults.stop_ledger]
)
def test_rule_16_a_failover_alone_rolls_nothing_back(fault):
    story = Story().reach(5)
    generation = story.record.generation
    story.begin(fault, 10)
    story.finish()
    assert story.record.generation == generation


def test_rule_16_a_leader_steps_down_only_for_a_standby_that_reaches_more():
    story = Story(steps=100).reach(2)
    leader = story.leader
    story.begin(faults.cut_from_controllers, 10, story.hosts[0], "both")
    story.wait(15)
    assert story.leader is leader
    story.begin(faults.cut_leader, 10, ["machine-0"])
    story.wait(9)
    assert story.leader not in (leader, None)
    story.finish()


def test_rule_16_of_two_nodes_that_cannot_reach_each_other_one_is_evicted():
    story = Story().reach(2)
    story.begin(faults.cut_from_peer, 200, "machine-0", "machine-1")
    story.wait(100)
    assert story.record.phase is Phase.FINISHED
    assert len({"node-0", "node-1"} & story.record.plan.owners) == 1
    story.finish()


@pytest.mark.parametrize("policy", ["auto", "static:1", "turns"])
@pytest.mark.parametrize("step_s", [1, 15])
def test_rule_17_a_returning_node_gets_tasks_of_both_programs_at_once(policy, step_s):
    story = Story(costs_s=(step_s, step_s), policy=policy, tasks=4, steps=30 if step_s < 2 else 9)
    story.reach(1).begin(faults.cut_from_all, 20, story.hosts[2], "both")
    story.finish()
    waits_s = [waited_s for *_, waited_s in resumptions(story.history)]
    assert len(waits_s) == 2 and max(waits_s) < 30


def test_rule_17_an_overdue_shipped_task_is_run_by_its_owner():
    story = Story(policy="auto", partitions=2, tasks=16, costs_s=(1, 1)).reach(3)
    idle = [host for host in story.hosts if host.name not in story.record.plan.owners]
    assert idle and story.record.totals.tasks_shipped
    generation = story.record.generation
    for host in idle:
        host.speed = 1e-6
    story.finish()
    assert story.record.generation == generation


@pytest.mark.parametrize("fault", [faults.lose_ledger, faults.restore_ledger])
def test_rule_18_a_lost_or_old_ledger_is_rebuilt_from_the_nodes(fault):
    story = Story(steps=60).reach(5)
    story.begin(fault, 2)
    story.finish()
    assert any("rebuilt from a node's record" in line for line in story.story)
    assert all(host.disk.term == story.leader.core.election.term for host in story.hosts)
    assert story.leader.core.election.term.epoch > 1
