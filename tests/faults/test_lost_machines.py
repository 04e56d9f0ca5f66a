"""What a run does, and says, when machines go for good or their copies are really gone."""

import contextlib
import re

import pytest

import lockstep
from lockstep.client import access
from lockstep.cluster import admin
from lockstep.protocol.record import Phase
from tests.faults import catalogue, disks, sandbox
from tests.faults.lab import Lab, Shape
from tests.faults.trial import Trial
from tests.waiting import eventually

pytestmark = pytest.mark.sandboxed


def trial_on(folder, load="random", **shape):
    return Trial(Lab(folder, Shape("sqlite", **shape)), load, policy="lend")


def holders(trial):
    return trial.record.plan.layouts[-1].holders(0)


def await_reason(trial, *words):
    trial.until(f"{words}", lambda: all(word in trial.run.status().reason for word in words))


def wipe(trial, *nodes):
    for node in nodes:
        trial.replace_disk(node)


def test_without_faults_the_load_is_as_hard_as_the_other_tests_assume(tmp_path):
    with Trial(Lab(tmp_path, Shape("sqlite"))) as trial:
        for figure, least in (("lag_max", 3), ("tasks_shipped", 1), ("partitions_moved", 1)):
            trial.until(figure, lambda f=figure, n=least: getattr(trial.record.totals, f) >= n)
        trial.finish()


def test_a_run_goes_on_when_a_rack_with_a_holder_of_every_piece_dies_with_the_leader(tmp_path):
    with trial_on(tmp_path, nodes=4, racks="abac") as trial:
        trial.advance()
        with trial.lab.down("n0", "n2", trial.leader()):
            trial.advance()
            trial.until("new holders", lambda: trial.record.plan.holders == {"n1", "n3"})
        trial.settle()
        trial.finish()


@pytest.mark.parametrize("loss", ["wiped", "corrupted"])
def test_with_both_copies_gone_it_names_the_step_and_machines(tmp_path, loss):
    with trial_on(tmp_path) as trial:
        trial.advance()
        with trial.lab.down(*(pair := holders(trial))):
            for node in pair:
                if loss == "wiped":
                    wipe(trial, node)
                else:
                    catalogue.damage(trial, node, disks.flip_a_bit)
        eventually(lambda: trial.record.phase is Phase.FAILED)
        error = trial.record.error
        assert re.search(r"every copy of partition \d+ of step \d+", error), error
        assert all(f"machine {trial.lab.host[node]}" in error for node in pair), error
        if loss == "corrupted":  # The two that were wiped also kept the results.
            trial.client.wait(60)
            trial.judge(trial.record.published + 1)
        assert not lockstep.verify(trial.out).problems


def test_with_both_holders_silent_it_waits_and_names_them(tmp_path):
    with trial_on(tmp_path) as trial:
        trial.advance()
        pair = holders(trial)
        with trial.lab.frozen(trial.lab.processes(*pair)):
            await_reason(trial, "waiting for", *pair)
        trial.settle()
        trial.finish()


def test_meanwhile_another_node_can_be_drained_and_its_copies_are_not_missed(tmp_path):
    with trial_on(tmp_path, nodes=5) as trial:
        trial.advance()
        lab, pair = trial.lab, holders(trial)
        leaving = next(node for node in lab.nodes if node not in pair)
        with lab.frozen(lab.processes(*pair)):
            await_reason(trial, "waiting for", *pair)
            admin.drain(access.find(lab.access), leaving)
            with lab.down(leaving):
                wipe(trial, leaving)
        admin.drain(access.find(lab.access), leaving, draining=False)
        trial.settle()
        trial.finish()


def test_lost_copies_are_rebuilt_so_that_all_but_two_machines_can_go(tmp_path):
    with trial_on(tmp_path, nodes=5) as trial, contextlib.ExitStack() as gone:
        lab, left = trial.lab, list(trial.lab.nodes)
        while len(left) > 2:
            trial.advance()
            left.remove(keeper := trial.record.keepers[0])
            gone.enter_context(lab.down(keeper))
            wipe(trial, keeper)
        trial.settle(left)
        trial.finish()
        trial.run.fetch(tmp_path / "again")
        results = [(tmp_path / each / "results.jsonl").read_bytes() for each in ("out", "again")]
        assert results[0] == results[1]


def test_damaged_results_are_fetched_again_before_the_other_keeper_goes(tmp_path):
    with trial_on(tmp_path) as trial:
        trial.advance()
        trial.sacrifice, other = trial.record.keepers
        with catalogue.FAULTS["every_file_damaged"].inject(trial):
            trial.settle()
        with trial.lab.down(other):
            wipe(trial, other)
            trial.advance()
            trial.finish()


def test_the_last_machine_publishes_what_is_saved_once_the_other_is_given_up(tmp_path):
    with trial_on(tmp_path, nodes=2, cores=4) as trial:
        with catalogue.MOMENTS["full_lag"](trial), trial.lab.down("n0"), trial.given_up("n0"):
            saved = trial.record.saved
            await_reason(trial, "only h1 is up")
            trial.until("the saved steps", lambda: trial.readers[0].next_step > saved)
            wipe(trial, "n0")
        trial.settle()
        trial.finish()


def test_what_the_last_machine_published_is_computed_again_when_its_disk_is_lost(tmp_path):
    with trial_on(tmp_path, nodes=2, cores=4) as trial:
        with contextlib.ExitStack() as last_off:
            with catalogue.MOMENTS["full_lag"](trial), trial.lab.down("n0"), trial.given_up("n0"):
                saved = trial.record.saved
                trial.until("the saved steps", lambda: trial.readers[0].next_step > saved)
                last_off.enter_context(trial.lab.down("n1"))
                wipe(trial, "n1")
            trial.await_return("n0")
        trial.settle()
        trial.finish()


def test_two_nodes_of_one_machine_never_hold_both_copies(tmp_path):
    with trial_on(tmp_path, nodes=6, nodes_per_machine=2) as trial:
        trial.advance()
        with trial.lab.down(*(twins := trial.lab.on_host_of("n0"))):
            wipe(trial, *twins)
            trial.advance()
        trial.settle()
        trial.finish()


@pytest.mark.skipif(not sandbox.available(), reason="no user namespaces")
def test_a_full_disk_is_named(tmp_path):
    with trial_on(tmp_path, small_disks=True) as trial:
        with catalogue.FAULTS["disk_full"].inject(trial):
            await_reason(trial, "is full")
        trial.settle()
        trial.finish()
