"""Runs that have saved nothing yet, or whose last steps only the disks know."""

from functools import partial

import msgspec
import pytest
from msgspec import structs

from lockstep.controller.core.runs import edits
from lockstep.controller.core.sharing import queue
from lockstep.protocol import client
from lockstep.protocol.control import Disk
from lockstep.protocol.record import Kind, Phase, RunSpec
from lockstep.vault.store.bundles import Bundles
from lockstep.vault.util import threads
from tests.promises.checkers import saved_snapshots
from tests.simulation import faults, resting
from tests.simulation.program import Program
from tests.simulation.stories import RUN, Story
from tests.simulation.users import BUNDLE_DIGEST
from tests.simulation.verdict import judge
from tests.simulation.world import World


def cancel(story):
    """At once, and nobody resumes it."""
    story.owners[RUN].holds += 1
    story.leader.core.leader.registry.runs[RUN].edit(partial(edits.apply, client.Cancel(RUN)))
    story.run_until(lambda: story.record.phase.stopped, every_s=0.0001)


def cancel_as_it_saves(story):
    """Returns the step that is on two disks, and not in the ledger."""

    def last():
        return max((each.step for each in saved_snapshots(story.history)), default=-1)

    story.run_until(lambda: RUN in story.audit.records and story.record.attempt)
    story.run_until(lambda: last() > story.record.saved, every_s=0.0001)
    cancel(story)
    assert story.record.saved < last()
    return last()


def queued(nodes, nodes_min):
    world = World(0, cores=[2] * nodes)
    world.submit(RUN, Program(4, 5, lambda *_: 0.1), nodes_min=nodes_min)
    world.clock.run_for(6)
    assert world.audit.records[RUN].phase is Phase.QUEUED
    return world


def node_status(world, name):
    return next(each for each in resting.cluster_status(world).nodes if each.member.name == name)


def test_a_run_that_is_cancelled_before_it_saves_comes_to_rest():
    story = Story(costs_s=(5, 0.1), steps=3)
    story.run_until(lambda: RUN in story.audit.records and story.record.attempt)
    cancel(story)
    story.wait(10)
    assert story.record.at_rest and story.record.reach == -1
    story.owners[RUN].holds = 0
    story.finish()


def test_a_first_step_that_only_the_disks_know_leaves_its_drained_holders():
    story = Story(costs_s=(0.4, 0.1), steps=5)
    assert cancel_as_it_saves(story) == 0
    for host in story.holders():
        assert resting.drain(story, host) == []
        story.begin(faults.empty_disk, 1, host)
        story.wait(3)
        story.spawn(story.request(client.Drain(host.name, draining=False)))
    assert story.record.saved == 0 and not [k for k in story.audit.lost if k.kind is Kind.PIECE]
    story.owners[RUN].holds = 0
    story.finish()


@pytest.mark.parametrize("change", ["identity", "steps"])
def test_a_resume_cannot_change_a_step_that_only_the_disks_know(change):
    story = Story(nodes=2, costs_s=(0.4, 0.1)).reach(3)
    step = cancel_as_it_saves(story)
    changes = {"identity": {f"rate from step {step}": "100"}, "steps": step}
    spec = structs.replace(story.record.spec, **{change: changes[change]})
    resume = partial(edits.apply, client.Resume(RUN, spec))
    assert isinstance(resume(story.record), edits.NotYet)
    story.run_until(lambda: story.record.settled)
    assert type(resume(story.record)) is str
    later = structs.replace(story.record.spec, identity={f"rate from step {step + 1}": "100"})
    assert edits.apply(client.Resume(RUN, later), story.record).phase is Phase.QUEUED


def test_a_queued_run_starts_after_its_keepers_have_died_one_by_one():
    world = queued(5, nodes_min=6)
    for name in world.audit.records[RUN].keepers:
        world.host(name).stop()
        world.clock.run_for(20)
    for index in range(5, 8):
        world.add_node(f"machine-{index}", 2)
    assert judge(world) == [] and world.audit.records[RUN].phase is Phase.FINISHED


def test_a_queued_run_does_not_wait_for_its_drained_arbiter():
    world = queued(4, nodes_min=5)
    record = world.audit.records[RUN]
    arbiter = world.host(record.plan.arbiter)
    assert resting.drain(world, arbiter) == []
    arbiter.stop()
    world.host(record.keepers[0]).stop()
    for index in range(4, 7):
        world.add_node(f"machine-{index}", 2)
    assert judge(world) == [] and world.audit.records[RUN].phase is Phase.FINISHED


@pytest.mark.parametrize("stop", [client.Pause, client.Cancel])
def test_a_drain_waits_for_the_program_of_a_run_that_was_stopped_in_the_queue(stop, monkeypatch):
    world, fetch = queued(4, nodes_min=5), Bundles.fetch
    world.owners[RUN].holds = 1
    world.spawn(world.request(stop(RUN)))
    world.run_until(lambda: world.audit.records[RUN].phase.stopped)

    def slowly(*arguments):
        threads.sleep(20)
        fetch(*arguments)

    monkeypatch.setattr(Bundles, "fetch", slowly)
    keeper = world.host(world.audit.records[RUN].keepers[0])
    assert resting.drain(world, keeper) == []
    assert sum(bool(host.disk.bundles) for host in world.hosts if host is not keeper) >= 2


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_an_abandoned_upload_holds_up_no_drain(is_cancelled):
    world = World(0, cores=[2] * 4)
    spec = RunSpec(name=RUN, bundle=BUNDLE_DIGEST, partitions=2, steps=2)
    world.spawn(world.request(client.Submit(RUN, spec)))
    world.clock.run_for(6)
    if is_cancelled:
        world.spawn(world.request(client.Cancel(RUN)))
        world.run_until(lambda: world.audit.records[RUN].phase.stopped)
    assert resting.drain(world, world.host(world.audit.records[RUN].keepers[0])) == []


@pytest.mark.parametrize("fits", [True, False])
def test_a_run_is_refused_for_its_size_only_when_every_node_is_there(fits):
    world = World(0, cores=[2] * 4)
    world.clock.run_for(6)
    memory = world.leader.core.leader.membership.up["node-0"].hello.memory_bytes
    for host in world.hosts[2:]:
        world.spawn(faults.lose_power(world, 20, host))
    world.spawn(faults.kill_controllers(world, 1))
    world.submit(RUN, Program(4, 5, lambda *_: 0.1), size=memory // 2 if fits else memory)
    owner = world.owners[RUN]
    world.clock.run_for(15)
    assert owner.status.record.phase is Phase.QUEUED
    assert "waiting for node-2, node-3" in owner.status.reason
    world.run_until(lambda: owner.status.record.phase.stopped)
    assert owner.status.record.phase is (Phase.FINISHED if fits else Phase.FAILED)


def test_silent_nodes_that_have_the_only_copies_of_results_put_those_at_risk():
    story = Story(nodes=4, costs_s=(0.02, 0.02), policy="auto", steps=999).reach(70)
    cancel(story)
    story.wait(5)
    record = story.record
    pair = next(each for each in record.plan.homes.pairs if not set(each) & set(record.keepers))
    for name in pair:
        story.host(name).stop()
    story.wait(15)
    for name in pair:
        [risk] = node_status(story, name).at_risk
        assert f"results of steps 0 to {record.published}" in risk


def test_a_silent_node_whose_results_were_copied_again_puts_nothing_at_risk():
    story = Story(nodes=4, costs_s=(0.02, 0.02), policy="auto", steps=999).reach(70)
    cancel(story)
    story.wait(5)
    story.host(name := story.record.keepers[0]).stop()
    story.wait(20)
    assert node_status(story, name).at_risk == []


@pytest.mark.parametrize("step", [2**64 - 1, -(2**63), -7, 5])
def test_a_checkpoint_of_no_step_of_the_run_is_refused(step):
    world, replies = World(0, cores=[2] * 2), []
    spec = RunSpec(name=RUN, bundle=BUNDLE_DIGEST, partitions=2, steps=5)

    def submit():
        origin = client.Origin(step, bytes(16), bytes(16))
        replies.append((yield from world.request(client.Submit(RUN, spec, origin))))

    world.spawn(submit())
    world.run_until(lambda: replies)
    assert "one of the run's steps" in replies[0].reason


def test_new_voters_do_not_spare_a_run_the_check_of_free_disk():
    world = queued(4, nodes_min=5)
    world.host(world.audit.records[RUN].plan.arbiter).stop()
    world.run_until(lambda: world.audit.records[RUN].plan.layouts)
    nodes = list(world.leader.core.leader.membership.up.values())
    for node in nodes:
        node.report = structs.replace(node.report, disk=Disk(free_bytes=1))
    assert "free disk" in queue.refusal(world.audit.records[RUN], nodes)


def test_a_run_that_stopped_in_its_first_step_is_not_refused_for_the_disk_that_it_takes():
    story = Story(costs_s=(5, 0.1), steps=3)
    story.run_until(lambda: RUN in story.audit.records and story.record.attempt)
    cancel(story)
    nodes = list(story.leader.core.leader.membership.up.values())
    for node in nodes:
        node.report = structs.replace(node.report, disk=Disk(free_bytes=1))
    assert story.record.reach == -1 and not queue.refusal(story.record, nodes)
    assert "free disk" in queue.refusal(structs.replace(story.record, programs=()), nodes)


def test_a_resume_that_comes_too_early_is_told_to_try_again():
    story = Story(nodes=2, costs_s=(0.4, 0.1)).reach(3)
    step = cancel_as_it_saves(story)
    spec = structs.replace(story.record.spec, identity={f"rate from step {step + 9}": "100"})
    leader, user = story.leader.core.leader, story.owners[RUN].user
    leader.desk._reply = lambda link, reply: replies.append(msgspec.msgpack.encode(reply))
    replies = []
    leader.desk.on_request(0, user, client.Resume(RUN, spec), story.leader.now)
    story.run_until(lambda: replies, every_s=0.0001)
    assert isinstance(msgspec.msgpack.decode(replies[0], type=client.Reply), client.NotNow)


def test_a_run_whose_submission_only_a_restored_ledger_knows_starts_without_a_resume():
    world = World(0, cores=[2] * 3)
    world.clock.run_for(5)
    for host in world.hosts:
        world.spawn(faults.cut_from_controllers(world, 1, host, "both"))
    world.submit(RUN, Program(2, 3, lambda *_: 0.1))
    world.run_until(lambda: RUN in world.audit.records, every_s=0.001)
    backup = dict(world.ledger.keys)
    world.owners[RUN].pause()
    world.spawn(faults.kill_controllers(world, 1))
    world.spawn(faults.lose_ledger(world, 0.5))
    for host in world.hosts:
        world.spawn(faults.lose_power(world, 2, host))
    world.clock.run_for(10)
    world.spawn(faults.kill_controllers(world, 1))
    world.spawn(faults.restore_ledger(world, 0.5, backup))
    world.clock.run_for(10)
    world.owners[RUN].resume()
    world.run_until(lambda: world.audit.records[RUN].phase is Phase.FINISHED)
    assert [each.error for each in world.audit.failures[RUN]] == []


def test_a_node_that_hangs_while_it_loads_holds_no_start_up():
    story = Story(steps=6)
    story.hosts[1].load_s = 1e9
    story.run_until(lambda: story.audit.published[RUN] == 5, limit_s=120)
    assert "node-1" not in story.record.plan.owners
