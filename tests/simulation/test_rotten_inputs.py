"""Nothing that a task computes from a rotten file of its program is saved or published."""

import functools
import os
from pathlib import Path

import pytest

from lockstep.node.core.replication import tree
from lockstep.protocol.peer import Vouch
from lockstep.protocol.record import Kind, Phase
from lockstep.protocol.work import Call, Raised
from tests.simulation import faults
from tests.simulation.agent import Agent
from tests.simulation.disk import ROOT
from tests.simulation.program import Program, _reduce, code_of, value_of
from tests.simulation.stories import RUN, Story
from tests.simulation.users import BUNDLE_DIGEST
from tests.simulation.verdict import judge
from tests.simulation.workers import Pool

PATH = Path(ROOT, "runs", RUN, "bundles", BUNDLE_DIGEST.hex(), "program.py")


def rot(host):
    with host.file_system().open(PATH, os.O_RDWR) as file:
        file.write_at(b"rot", 0)


@pytest.fixture(autouse=True)
def misled(monkeypatch):
    """The tasks that have ended beside a rotten file. Their outputs are wrong."""
    end, call, tasks, here = Pool._end, Program.call, [], []

    def noting_host(pool, *arguments):
        here[:] = [pool._agent.host]
        end(pool, *arguments)

    def reading_file(program, message, random):
        if here[0].file_system().size(PATH):
            tasks.append(message)
            program = Program(**vars(program) | {"deterministic": False})
        return call(program, message, random)

    monkeypatch.setattr(Pool, "_end", noting_host)
    monkeypatch.setattr(Program, "call", reading_file)
    return tasks


@pytest.mark.parametrize("seed", range(4))
def test_an_input_that_rots_under_a_loaded_program_changes_no_result(misled, seed):
    story = Story(nodes=3, steps=12, seed=seed, deterministic=True).reach(3)
    story.wait(seed / 7)
    rot(story.hosts[seed % 3])
    story.finish()
    assert misled and story.record.totals.recoveries == 1


def test_a_node_that_only_runs_the_tasks_of_others_returns_no_wrong_output(misled):
    story = Story(3, (1, 1), "auto", steps=12, partitions=1, tasks=12, deterministic=True).reach(2)
    guests = [host for host in story.hosts if host.name not in story.record.plan.owners]
    assert guests
    for host in guests:
        rot(host)
    story.finish()
    assert misled


def test_files_that_a_restart_of_the_program_mends_still_count_as_rotten(misled):
    story = Story(nodes=2, costs_s=(4, 4), steps=6, tasks=8, deterministic=True).reach(1)
    story.wait(0.5)
    rot(host := story.hosts[0])
    story.run_until(lambda: misled, every_s=0.001)
    host.agent.pools[RUN].kill_server()
    story.finish()


def test_a_program_that_keeps_changing_its_files_fails_and_names_the_file():
    story = Story(nodes=2, steps=99).reach(1)
    host = story.hosts[0]

    def has_failed():
        if host.agent.node.runs[RUN].program == "loaded":
            rot(host)
        return story.record.phase is Phase.FAILED

    story.run_until(has_failed, limit_s=30)
    assert "the file program.py of the program changed on its disk" in story.record.error
    assert "must not write to its own files" in story.record.error


def test_a_task_is_not_blamed_while_another_node_has_a_rotten_file():
    story = Story(nodes=2, costs_s=(4, 0.01), flaw="raises").reach(0)
    _, other = story.holders()
    story.run_until(lambda: story.audit.published[RUN] == 1)
    rot(other)
    story.run_until(lambda: story.audit.failures[RUN])
    assert story.audit.failures[RUN][0].totals.recoveries


@pytest.mark.parametrize("is_end", [False, True])
def test_a_task_that_a_bad_halo_misleads_neither_fails_nor_ends_the_run(monkeypatch, is_end):
    story = Story(nodes=2, costs_s=(4, 0.01), flaw="raises", steps=5).reach(0)
    _, other = story.holders()
    story.run_until(lambda: story.audit.published[RUN] == 1)
    reply, generation = Pool._reply, story.record.generation

    def raising(pool, worker, message):
        reply(pool, worker, Raised("", is_end=is_end) if isinstance(message, Raised) else message)

    monkeypatch.setattr(Pool, "_reply", raising)
    rot(other)
    story.run_until(lambda: story.record.generation > generation or story.record.phase.stopped)
    record = story.record
    assert (record.phase, record.error, record.spec.steps) == (Phase.RECOVERING, "", 5)


def rot_under_the_last_analysis(ledger_is_lost):
    """No controller leads, so what the keepers store meanwhile stays for a recovery to find."""
    story = Story(nodes=2, costs_s=(0.02, 0.4), steps=4, deterministic=True).reach(0)
    story.run_until(lambda: story.record.saved == 3)
    story.begin(faults.kill_controllers, 4)
    _, other = story.holders()
    rot(other)
    story.wait(2)
    if ledger_is_lost:
        story.begin(faults.lose_ledger, 0.5)
    return story, other


@pytest.mark.parametrize("ledger_is_lost", [False, True])
def test_a_result_from_another_node_s_bad_file_does_not_stand_in_for_its_snapshot(
    misled, ledger_is_lost
):
    story, _ = rot_under_the_last_analysis(ledger_is_lost)
    for key in [key for key in story.hosts[0].disk.files if key.kind is Kind.PIECE]:
        story.begin(faults.ruin_piece, 0, key)
    assert misled and judge(story) == []


def test_nor_does_it_stop_the_run_when_the_ledger_and_a_keeper_are_lost(misled):
    story, other = rot_under_the_last_analysis(ledger_is_lost=True)
    story.begin(faults.empty_disk, 1, other)
    story.begin(faults.lose_power, 1, story.holders()[0])
    story.finish()
    assert misled and not story.audit.failures[RUN]


@pytest.mark.parametrize("partition", [2, 6])
def test_no_result_is_stored_while_a_node_far_from_partition_0_has_a_bad_file(
    misled, monkeypatch, partition
):
    monkeypatch.setattr(tree, "_FAN_IN", 2)
    end, analysed_on = Pool._end, []

    def counting(pool, worker, task):
        _, message, _ = task
        is_first_run = isinstance(message, Call) and not message.is_quiet
        if is_first_run and code_of(message).function is _reduce:
            analysed_on.append(pool._agent.host)
        end(pool, worker, task)

    monkeypatch.setattr(Pool, "_end", counting)
    story = Story(nodes=7, costs_s=(0.02, 0.4), steps=4, deterministic=True).reach(0)
    story.begin(faults.kill_controllers, 4)
    rot(owner := story.holders(partition)[0])
    spoilt = analysed_on.count(owner)
    story.wait(3)
    assert _reduce in [code_of(task).function for task in misled]
    stored = [each.blobs["result"] for host in story.hosts for each in host.disk.results.values()]
    right = Program(partitions=7, steps=spoilt, cost_s=None).expected()
    assert 0 < spoilt <= story.record.saved
    assert {(line.step, line.content) for line in map(value_of, stored)} == {*enumerate(right)}
    story.finish()


@pytest.mark.parametrize(("losses", "recoveries"), [(1, 0), (2, 1)])
def test_a_node_s_word_is_sent_again_once_if_its_link_breaks(monkeypatch, losses, recoveries):
    story = Story(nodes=3, steps=4).reach(2)
    deliver, lost = Agent._on_parcel, []

    def losing(agent, end, sender, parcel):
        is_word = any(isinstance(each, Vouch) for each in getattr(parcel, "messages", ()))
        if is_word and sender == story.holders(1)[0].name and len(lost) < losses:
            lost.append(parcel)
            end.other.give_up()
            end.close()
        else:
            deliver(agent, end, sender, parcel)

    root = story.holders()[0].agent
    for end in list(story.network.ends):
        if end.process is root and getattr(end.on_message, "func", None) == root._on_parcel:
            end.on_message = functools.partial(losing, root, *end.on_message.args)
    monkeypatch.setattr(Agent, "_on_parcel", losing)
    story.finish()
    assert (len(lost), story.record.totals.recoveries) == (losses, recoveries)
