"""What runs leave behind. `python -m tests.simulation --storage --seeds N` replays a seed."""

import gc
import weakref
from collections import Counter
from random import Random
from unittest import mock

import msgspec
import pytest

from lockstep.controller.core.sharing.queue import Queue
from lockstep.node.core.replication.copies import Copies
from lockstep.protocol import client, homes
from lockstep.protocol.control import Hello
from lockstep.protocol.deletions import Deletions
from lockstep.protocol.record import Key, Kind, Phase
from lockstep.protocol.written import STRETCHES_MAX, WrittenSteps
from lockstep.vault.store.run import StoredRun
from tests.simulation import faults, storage
from tests.simulation.file_system import FileSystem
from tests.simulation.ordering import call
from tests.simulation.program import Program
from tests.simulation.stories import RUN, Story
from tests.simulation.test_draining_after_losses import ask, status_of
from tests.simulation.world import World

_BATCH = 10


@pytest.mark.parametrize("first", range(0, 40, _BATCH))
def test_lasting_copies_stay_and_deleted_runs_go(first):
    outcomes = {seed: storage.store(seed)[1] for seed in range(first, first + _BATCH)}
    assert {seed: problems for seed, problems in outcomes.items() if problems} == {}


@pytest.mark.parametrize("first", range(0, 20, _BATCH))
def test_so_do_the_files_that_results_name(first):
    outcomes = {seed: storage.write(seed)[1] for seed in range(first, first + _BATCH)}
    assert {seed: problems for seed, problems in outcomes.items() if problems} == {}


def test_the_audit_catches_a_result_that_does_not_wait_for_its_files():
    with (
        mock.patch.object(Copies, "is_written", lambda self, step: True),
        pytest.raises(AssertionError, match="was stored before Key"),
    ):
        Story(writes=lambda step: True).reach(3)


def test_files_outlive_one_machine_after_another_and_fill_all_disks_alike():
    story = Story(nodes=6, costs_s=(0.01, 0.01), steps=96, writes=lambda step: step % 2).reach(50)
    for host in story.hosts[:2]:
        story.begin(faults.destroy_machine, 0, host)
        story.wait(25)
    story.finish()
    settled(story)
    record = story.record
    written = [key for key in storage.stored(record) if key.kind is Kind.WRITTEN]
    assert len(written) == 48 * 6 and not story.audit.lost.intersection(written)
    assert record.written == WrittenSteps(((1, 96, 2),))
    of_one_rank = {homes.homes_of(record, key) for key in written if not key.partition}
    assert of_one_rank == {*record.plan.homes.pairs}


def test_a_run_that_writes_nothing_does_not_depend_on_its_homes():
    story = Story(costs_s=(0.01, 0.01)).reach(20)
    assert story.record.plan.homes.pairs and story.record.writes_to == story.record.keepers


@pytest.mark.parametrize("seed", range(20))
def test_the_written_steps_follow_from_the_results_however_often_they_are_published(seed):
    random = Random(seed)
    flags = [random.random() < 0.5 for _ in range(400)]
    states = [WrittenSteps()]
    for step, flag in enumerate(flags):
        states.append(states[-1].after(step, flag, step + 4))
    last = states[-1]
    assert last.all_from and len(last.stretches) <= STRETCHES_MAX + 3
    assert [step in last for step in range(last.all_from)] == flags[: last.all_from]
    for step in range(last.all_from):  # A way back has taken the run to this step.
        assert states[step + 3].after(step, flags[step], step + 4) == states[step + 1]


def test_the_seeds_catch_a_keeper_that_does_not_wait_for_the_homes():
    with mock.patch.object(StoredRun, "vouch", lambda self, key: True):
        assert any("and left" in "".join(storage.store(seed)[1]) for seed in range(10))


def settled(story):
    assert storage.settle(story, lambda: storage.misplaced(story, RUN)) == []
    held = Counter(host.name for host in story.hosts for _ in host.disk.results)
    return [held[host.name] for host in story.hosts]


def test_results_spread_over_the_run_s_nodes():
    story = Story(nodes=8, costs_s=(0.01, 0.01), steps=400)
    story.finish()
    assert max(settled(story)) <= 2 * 400 / 8 + 32  # The keepers also have the latest.


def test_a_node_is_drained_only_once_its_share_has_new_homes():
    with storage.keeping_every(4):
        story = Story(nodes=6, costs_s=(0.01, 0.01), steps=100)
    story.finish()
    leaving = story.host(story.record.plan.homes.pairs[2][0])
    story.spawn(story.request(client.Drain(leaving.name)))

    def is_drained():
        nodes = story.leader.core.leader.desk._cluster_status(story.leader.now).nodes
        return any(each.state == "drained" for each in nodes)

    story.run_until(is_drained)
    for key in storage.stored(story.record):
        assert len(story.audit.holders(key) - {leaving.machine}) >= 2


def test_kept_snapshots_outlive_one_machine_after_another():
    with storage.keeping_every(3):
        story = Story(nodes=6, steps=12).reach(7)
    for host in story.hosts[:4]:
        story.begin(faults.destroy_machine, 0, host)
        story.wait(25)
    story.finish()
    settled(story)
    kept = [key for key in storage.stored(story.record) if key.kind is Kind.KEPT]
    assert len(kept) == 4 * 6 and not story.audit.lost.intersection(kept)


def test_a_cluster_is_the_same_size_after_many_deleted_runs():
    story, hellos = Story(nodes=3, steps=1).reach(0), []
    story.on_upstream = lambda host, said: hellos.append(said) or said

    def size_after(runs):
        for run in runs:
            story.submit(run, Program(2, 1, lambda *_: 0.01))
            story.owners[run].user = story.owners[RUN].user  # Each user's core-seconds stay.
            story.run_until(lambda run=run: story.audit.published[run] == 0)
            story.wait(0.1)
            story.spawn(story.request(client.Delete(run)))
            story.wait(1)
        story.hosts[0].stop()
        story.hosts[0].start()
        story.wait(3)
        assert not [trace for run in runs for trace in storage.traces(story, run)]
        hello = [each for each in hellos if isinstance(each, Hello)][-1]
        kept = [value for key, value in story.ledger.keys.items() if not key.startswith("lead/")]
        return len(msgspec.msgpack.encode(hello)) + sum(map(len, kept))

    assert size_after([f"a{n:02}" for n in range(10)]) + 16 > size_after(
        [f"b{n:02}" for n in range(50)]
    )


@pytest.mark.parametrize("loses_ledger", [False, True])
def test_a_disk_from_before_a_deletion_revives_nothing(loses_ledger):
    story = Story().reach(3)
    host = story.holders()[0]
    image = host.disk.image()
    story.finish()
    story.spawn(story.request(client.Delete(RUN)))
    story.wait(5)
    if loses_ledger:
        story.begin(faults.lose_ledger, 1)
    story.begin(faults.old_disk, 1, host, image)
    story.wait(20)
    assert list(storage.traces(story, RUN)) == []


def test_a_run_that_the_ledger_has_lost_is_not_taken_for_deleted():
    story = Story(steps=2).reach(1)
    for run in ("second", "third"):
        story.submit(run, Program(2, 1, lambda *_: 0.01))
        story.wait(4)
    for run in (RUN, "third"):
        story.spawn(story.request(client.Delete(run)))
    story.wait(3)
    story.begin(faults.lose_ledger, 1)
    story.wait(20)
    runs = story.leader.core.leader.registry.runs
    assert {name: run.record.phase for name, run in runs.items()} == {"second": Phase.FINISHED}
    assert len(story.audit.holders(runs["second"].record.key(Kind.RESULT, 0, 0))) == 2


def test_deletions_merge_into_ranges():
    odd, even = (Deletions.of(("a", n) for n in range(first, 9, 2)) for first in (1, 0))
    assert (odd | even | Deletions.of([("b", 3)])).ranges == {"a": ((0, 8),), "b": ((3, 3),)}
    assert [n for n in range(-1, 10) if ("a", n) in odd] == [1, 3, 5, 7]
    assert ("b", 1) not in odd


def test_a_home_does_not_vouch_for_a_large_copy_whose_commit_is_under_way():
    story = Story(costs_s=(0.01, 0.01), steps=40, stored_bytes=530_000).reach(0)
    vouched = []

    def ask(fs, path, target, real=FileSystem.rename):
        real(fs, path, target)
        if target.parent.name == "large":
            step, _, generation = map(int, target.name.split("-"))
            fs.threads.spawn(vouch, fs, Key(RUN, step, Kind.RESULT, 0, generation))

    def vouch(fs, key):
        if fs.threads.process.service._disk.run(RUN).vouch(key):
            vouched.append(key in fs.disk.results)

    with mock.patch.object(FileSystem, "rename", ask):
        story.reach(39).wait(2)
    assert vouched and all(vouched)


@pytest.mark.parametrize("is_drained", [False, True])
def test_a_home_is_replaced_while_its_run_finishes_no_step(is_drained):
    story = World(0, cores=[2] * 6)
    program = Program(6, 999, lambda side, step, _: 1e6 if step >= 100 else 0.01)
    story.submit(RUN, program, "static:1")
    story.run_until(lambda: story.audit.published[RUN] >= 64)
    run = story.leader.core.leader.registry.runs[RUN]
    pair = [story.host(name) for name in run.record.plan.homes.pairs[2]]
    crew = [host.name for host in story.hosts if host not in pair]
    with mock.patch.object(Queue, "allocate", lambda *_: {RUN: crew}):  # As for another user.
        story.run_until(lambda: story.audit.published[RUN] == 99)
        assert not {host.name for host in pair} & run.record.plan.holders
        assert {host.name for host in pair} <= {*run.record.plan.homes.nodes}
        for host in pair:
            if is_drained:
                ask(story, host)
                story.run_until(lambda host=host: status_of(story, host).state == "drained", 30)
            story.spawn(faults.destroy_machine(story, 0, host))
            story.clock.run_for(15)
    assert all(len(story.audit.holders(key)) >= 2 for key in storage.stored(run.record))


def test_a_deleted_run_leaves_the_leader_s_memory_without_a_collection():
    """The controller collects so rarely that old garbage stays for thousands of runs."""
    story = Story(steps=3).reach(2)
    story.wait(2)
    run = weakref.ref(story.leader.core.leader.registry.runs[RUN])
    gc.disable()
    try:
        assert call(story, client.Delete(RUN))
        story.wait(2)
        assert run() is None
    finally:
        gc.enable()
