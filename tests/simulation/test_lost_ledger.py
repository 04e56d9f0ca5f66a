"""Without the ledger, a node's record is only a lower bound on where its run has got to."""

from pathlib import Path

import pytest
from msgspec import msgpack, structs

from lockstep.controller.core.runs.stored import RUNS_PREFIX
from lockstep.errors import LockstepError
from lockstep.protocol import client
from lockstep.protocol.record import RECORD_FORMAT, Phase, Term
from lockstep.vault.util import threads
from lockstep.vault.util.files import Register
from tests.simulation import faults, storage
from tests.simulation.disk import ROOT
from tests.simulation.program import Program
from tests.simulation.stories import RUN, Story
from tests.simulation.users import Client
from tests.simulation.world import World


def test_nodes_with_stale_records_do_not_fork_the_run():
    story = Story(nodes=4, partitions=1, steps=120).reach(3)
    first = story.holders()
    for host in first:
        host.stop()
        story.reach(story.audit.published[RUN] + 8)
    last = [host for host in story.hosts if host not in first]
    for host in last:
        host.stop()
    story.wait(1)
    seen = story.audit.published[RUN]
    story.begin(faults.lose_ledger, 1)
    story.wait(2)
    for host in first:
        host.start()
    story.wait(60)
    assert "may know a later state" in story.reason
    for host in last:
        host.start()
    story.reach(seen + 1).finish()


def test_an_operator_can_give_up_on_a_holder_that_is_gone():
    story = Story(nodes=3, partitions=1).reach(3)
    _, partner = story.holders()
    story.begin(faults.destroy_machine, 0, partner)
    story.begin(faults.lose_ledger, 1)
    story.wait(30)
    assert partner.name in story.reason
    story.spawn(story.request(client.Drain(partner.name, give_up=True)))
    story.reach(29).finish()


def test_a_deleted_run_stays_deleted_when_a_node_that_missed_it_joins_first():
    story = Story(steps=6).reach(5)
    story.wait(2)
    stale = story.host(story.record.keepers[0])
    stale.stop()
    story.spawn(story.request(client.Delete(RUN)))
    story.wait(3)
    others = [host for host in story.hosts if host is not stale]
    for host in others:
        host.stop()
    story.begin(faults.lose_ledger, 1)
    stale.start()
    story.wait(20)
    for host in others:
        host.start()
    story.wait(20)
    assert story.record.phase is Phase.DELETED
    assert list(storage.traces(story, RUN)) == []


@pytest.mark.parametrize("steps_later", [0, 1, 10])
def test_a_backup_from_before_an_earlier_loss_gives_way_to_the_nodes(steps_later):
    """The backup has a commit that no node heard of, and the nodes have since redone that step."""
    story = Story(steps=40).reach(3)
    story.run_until(lambda: story.record.published > 3, every_s=0.00001)
    story.begin(faults.kill_controllers, 1)
    backup, unheard = dict(story.ledger.keys), story.record.published
    story.begin(faults.lose_ledger, 0.5)
    story.wait(0.9)
    assert all(host.disk.records[RUN].published < unheard for host in story.hosts)
    story.recover()
    story.wait(0.1)
    story.run_until(lambda: story.record.published >= unheard - 1 + steps_later)
    story.begin(faults.restore_ledger, 0, backup)
    story.finish()


def test_an_emptied_disk_is_no_witness_although_an_old_ledger_shows_it_an_old_generation():
    story = Story(costs_s=(0.4, 0.1)).reach(3)
    story.begin(faults.kill_node, 0, story.hosts[3])
    story.run_until(lambda: story.record.phase is Phase.RECOVERING, every_s=0.0001)
    cancelled = structs.replace(story.record, phase=Phase.CANCELLED)
    backup = story.ledger.keys | {RUNS_PREFIX + RUN: msgpack.encode(cancelled)}
    story.reach(6).begin(faults.kill_controllers, 3)
    story.wait(2)
    story.begin(faults.empty_disk, 0, story.hosts[0])
    story.begin(faults.restore_ledger, 0, backup)
    for host in story.hosts[1:]:
        story.begin(faults.cut_from_controllers, 4.5, host, "both")
    story.finish()


@pytest.mark.parametrize("unkept", [1, 3])
def test_a_step_is_saved_although_no_disk_has_the_record_that_allowed_it(unkept, monkeypatch):
    def saving_only_seals(register, value, twice=False, save=Register.save):
        save(register, value, twice) if isinstance(value, list) else threads.sleep(1000)

    story = Story().reach(3)
    story.wait(0.1)
    with monkeypatch.context() as patch:
        patch.setattr(Register, "save", saving_only_seals)
        story.reach(3 + unkept)
        story.run_until(lambda: story.record.saved == 6 + unkept)
        story.begin(faults.lose_ledger, 0.5)
        story.begin(faults.lose_all_power, 1)
        story.wait(0.1)
    story.finish()


def test_no_generation_goes_on_once_a_node_knows_a_leader_that_the_ledger_does_not():
    """That leader had the same epoch, so it may have run the same generation on another plan."""
    story = Story().reach(3)
    stranger = story.add_node("machine-9", 2)
    stranger.stop()
    term = structs.replace(story.leader.core.election.term, holder="forgotten")
    Register(stranger.file_system(), Path(ROOT, "term"), Term).save(term)
    generation = story.record.generation
    stranger.restart()
    story.wait(5)
    assert story.record.attempt > generation
    story.finish()


def test_a_record_of_the_first_format_goes_on_and_a_newer_one_is_refused():
    def restart_with(number):
        story.begin(faults.kill_controllers, 1)
        story.wait(0.5)
        fields = msgpack.decode(story.ledger.keys[RUNS_PREFIX + RUN]) | {"format": number}
        for name in ("saving", "supersedes", "restarts", "fallback", "pledged", "open_core_s"):
            del fields[name]
        story.ledger.keys[RUNS_PREFIX + RUN] = msgpack.encode(fields)
        story.reach(story.record.published + 5)

    story = Story().reach(3)
    restart_with(1)
    assert story.record.format == RECORD_FORMAT
    with pytest.raises(LockstepError, match=f"has format {RECORD_FORMAT + 1}"):
        restart_with(RECORD_FORMAT + 1)


def test_revocations_come_back_from_the_nodes():
    story = Story(steps=60).reach(2)
    story.spawn(story.request(client.Revoke("0A")))
    story.wait(2)
    story.begin(faults.lose_ledger, 1)
    story.wait(15)
    replies = []

    def survey():
        replies.append((yield from story.request(client.Survey())))

    story.spawn(survey())
    story.wait(2)
    assert [reply.revoked for reply in replies] == [["0A"]]


@pytest.mark.parametrize("question", [client.Survey(), client.Inspect(RUN)], ids=["all", "one"])
@pytest.mark.parametrize("from_backup", [False, True], ids=["lost", "restored"])
def test_runs_are_not_shown_before_the_nodes_have_corrected_the_ledger(from_backup, question):
    story, shown = Story(steps=200).reach(2), []
    backup = dict(story.ledger.keys) if from_backup else {}
    story.reach(10)

    def poll():
        operator = Client(story, "operator")
        while True:
            reply = yield from operator.ask(question)
            shown.append([run.record.published for run in getattr(reply, "runs", [reply])])

    story.spawn(poll())
    leader = story.leader.core.leader
    story.begin(faults.restore_ledger, 1, backup)
    story.run_until(
        lambda: story.leader and story.leader.core.leader not in (leader, None), 9, 1e-4
    )
    for host in story.hosts:
        story.begin(faults.cut_from_controllers, 1.5, host, "out")
    story.wait(10)
    assert shown == sorted(shown) and shown[-1] > shown[0] >= [10]
    assert {len(runs) for runs in shown} == {1} and story.record.generation > 1000


def test_a_restored_ledger_does_not_undo_the_cancel_of_a_queued_run():
    world = World(0, cores=[2] * 4)
    world.submit(RUN, Program(4, 5, lambda *_: 0.1), nodes_min=5)
    world.clock.run_for(6)
    backup, world.owners[RUN].holds = dict(world.ledger.keys), 1
    world.spawn(world.request(client.Cancel(RUN)))
    world.clock.run_for(1)
    for name in world.audit.records[RUN].plan.member:
        world.spawn(faults.lose_power(world, 15, world.host(name)))
    world.spawn(faults.kill_controllers(world, 2))
    world.spawn(faults.restore_ledger(world, 0.5, backup))
    for index in range(4, 8):
        world.add_node(f"machine-{index}", 2)
    world.clock.run_for(40)
    record = world.leader.core.leader.registry.runs[RUN].record
    assert (record.phase, record.published) == (Phase.CANCELLED, -1)


def test_a_restored_ledger_takes_no_order_before_it_has_heard_a_node():
    story = Story(nodes=2, steps=999).reach(3)
    backup, story.owners[RUN].holds = dict(story.ledger.keys), 1
    story.reach(8)
    for host in story.hosts:
        story.begin(faults.lose_power, 15, host)
    story.begin(faults.kill_controllers, 1)
    story.begin(faults.restore_ledger, 0.5, backup)
    story.spawn(story.request(client.Cancel(RUN)), 8)
    story.wait(30)
    record = story.leader.core.leader.registry.runs[RUN].record
    assert record.phase is Phase.CANCELLED and record.published >= 8


@pytest.mark.parametrize(
    ("order", "phase"), [(client.Cancel, Phase.CANCELLED), (client.Pause, Phase.PAUSED)]
)
def test_an_order_to_stop_outlasts_the_later_record_that_the_nodes_bring(order, phase):
    story = Story(nodes=2, steps=999).reach(3)
    backup, story.owners[RUN].holds = dict(story.ledger.keys), 1
    story.reach(12)
    for host in story.hosts:
        story.begin(faults.lose_power, 15, host)
    story.begin(faults.kill_controllers, 1)
    story.begin(faults.restore_ledger, 0.5, backup)
    story.add_node("stranger", 2)
    story.spawn(story.request(order(RUN)), 8)
    story.wait(30)
    record = story.leader.core.leader.registry.runs[RUN].record
    assert record.phase is phase and record.published >= 12


def test_a_rebuild_that_takes_long_gives_no_short_list_of_runs(monkeypatch):
    story = Story(nodes=3, steps=2).reach(1)
    story.wait(2)
    call = story.ledger.call

    def queued(caller, effect):
        story.ledger.after(8 * getattr(effect, "can_wait", 0), call, caller, effect)

    monkeypatch.setattr(story.ledger, "call", queued)
    story.begin(faults.kill_controllers, 1)
    story.begin(faults.lose_ledger, 0.5)
    story.wait(1)
    listed = []

    def listing():
        listed.append((yield from story.request(client.Survey())))

    story.spawn(listing())
    story.wait(8)
    assert RUNS_PREFIX + RUN not in story.ledger.keys
    story.run_until(lambda: listed)
    assert [each.record.id for each in listed[0].runs] == [RUN]
