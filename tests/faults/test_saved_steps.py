"""Losses that leave one copy of a saved step alive, each in the exact state that endangers it.

The load is held at a step while the state is set up, so a slow machine cannot miss it.
"""

import contextlib
import shutil
import time

import pytest

import lockstep
from lockstep.client import access
from lockstep.cluster import admin
from lockstep.protocol import homes
from lockstep.protocol.record import Phase
from tests.cluster import rig
from tests.faults import catalogue, disks
from tests.faults.observers import now
from tests.faults.test_lost_machines import await_reason, holders, trial_on
from tests.waiting import eventually

pytestmark = pytest.mark.sandboxed

SILENCE_S = 22
"""Longer than any of the leader's timeouts, none of which may give up on a machine."""


def hold(trial, side="simulation", step=None):
    """Stops a program before a step, and returns that once all have heard of the one before."""
    while step is None:
        trial.stop_before(side, chosen := trial.record.published + 6)
        record = trial.run.status().record
        step = chosen if not record.may_start(chosen) else None  # Or it has slipped through.
    trial.stop_before(side, step)
    trial.until(f"result {step - 1}", lambda: len(trial.folder.lines) == step)
    trial.until("every reader", lambda: all(each.next_step == step for each in trial.readers))
    trial.until("the ledger", lambda: trial.record.published == step - 1)
    for disk in map(trial.lab.disk, trial.record.plan.holders):
        trial.until("the nodes", lambda disk=disk: disks.published(disk, trial.run.id) == step - 1)
    return step


def await_saved(trial, step):
    trial.until(f"step {step} on two disks", lambda: min(map(len, trial.machines_with(step))) > 1)


def outwait(trial):
    """Gives the run time to go on without the silent machines. Returns what it then says."""
    trial.until("a recovery", lambda: trial.record.phase is Phase.RECOVERING)
    deadline = now() + SILENCE_S
    trial.until("time to pass", lambda: now() > deadline)
    return trial.run.status().reason


def lose_the_disk_of_a_silent_holders_partner(trial, step, silent, partner, old):
    """The ledger never hears of the held step and the two after it, which the nodes save."""
    lab = trial.lab
    with contextlib.ExitStack() as off:
        with lab.down(*lab.controllers):
            trial.release("simulation")
            await_saved(trial, step + 2)
            off.enter_context(lab.down(silent))
            with lab.down(partner):
                trial.replace_disk(partner, old)
        reason = outwait(trial)
    trial.settle()
    trial.finish()
    assert silent in reason and "drain" in reason, reason


def test_a_step_survives_on_a_silent_holder_whose_partner_returns_with_an_old_disk(tmp_path):
    with trial_on(tmp_path, "gated") as trial:
        step = hold(trial)
        silent, partner = holders(trial)
        trial.lab.back_up(partner)
        lose_the_disk_of_a_silent_holders_partner(trial, step, silent, partner, old=True)


def test_a_step_survives_on_a_silent_new_holder_whose_partner_returns_with_an_empty_disk(tmp_path):
    """Partitions have just moved to the two, so the last step in the ledger needs neither."""
    with trial_on(tmp_path, "gated") as trial:
        pair = ("n2", "n3")
        step = trial.until("a move to both at once", lambda: move_partitions_to(trial, pair))
        lose_the_disk_of_a_silent_holders_partner(trial, step, *pair, old=False)


def move_partitions_to(trial, pair):
    """Holds the first step that they own, and returns it if they have become partners."""
    operator = access.find(trial.lab.access)
    for node in pair:
        admin.drain(operator, node)
    step = hold(trial)
    for node in pair:
        admin.drain(operator, node, draining=False)
    for node in pair:
        trial.until("its program", lambda node=node: catalogue.children(trial, node, "worker"))
    time.sleep(3)  # If only one has loaded it by then, the other finds its partner taken.
    while (layout := trial.record.plan.layout(step)).all_holders.isdisjoint(pair):
        step = hold(trial, step=step + 1)
    if layout.partner_of.get(pair[0]) == pair[1]:
        return step
    trial.release("simulation")
    trial.until("both", lambda: trial.record.plan.owners.issuperset(pair))
    return None


def test_an_old_ledger_and_nodes_that_were_off_since_do_not_replace_later_results(tmp_path):
    with trial_on(tmp_path, "gated") as trial, contextlib.ExitStack() as stale_off:
        lab, control = trial.lab, trial.lab.controllers + trial.lab.members
        hold(trial)
        partners = trial.record.plan.layouts[-1].partner_of
        stale = [node for node, partner in partners.items() if node > partner]
        current = sorted(set(lab.nodes) - set(stale))
        lab.back_up("m0")
        stale_off.enter_context(lab.down(*stale))
        trial.release("simulation")
        trial.advance()
        with lab.down(*current):
            with lab.down(*control):
                trial.replace_ledger(old=True)
                stale_off.close()
            reason = outwait(trial)
        trial.settle()
        trial.finish()
        assert all(node in reason for node in current), reason


@pytest.mark.parametrize("held", ["analysis", "simulation"], ids=["in the ledger", "unheard of"])
def test_a_lost_snapshot_whose_result_is_stored_costs_no_step(tmp_path, held):
    """The history has no `Destroyed`, which would excuse the loss of this step and later ones."""
    with trial_on(tmp_path, "gated") as trial:
        lab, run, step = trial.lab, trial.run.id, hold(trial, held)
        if held == "analysis":
            trial.until("a lag of 3", lambda: trial.record.saved == step + 2)
        with lab.down(*lab.controllers):
            trial.release(held)
            await_saved(trial, step + 2)
            for disk in map(lab.disk, trial.record.keepers):
                trial.until("the results", lambda disk=disk: step + 2 in disks.results(disk, run))
            with lab.down(*lab.nodes):
                for node in holders(trial):
                    disks.delete_pieces(lab.disk(node), step)
        trial.settle()
        trial.finish()


def test_the_disk_of_the_last_machine_takes_no_result_along(tmp_path):
    with trial_on(tmp_path, "gated", nodes=2) as trial:
        step = hold(trial, "analysis")
        trial.until("a lag of 3", lambda: trial.record.saved == step + 2)
        await_saved(trial, step + 2)
        with trial.lab.down("n0"):
            await_reason(trial, "as a result needs two copies")
            trial.release("analysis")
            with trial.lab.down("n1"):
                trial.replace_disk("n1")
                assert trial.record.published == step - 1
        trial.settle()
        trial.finish()


def test_resume_publishes_the_saved_steps_whose_results_went_with_a_lone_machine(tmp_path):
    """The analysis is not exact, so the run must first stop, and say that it cannot repeat them."""
    with trial_on(tmp_path, "gated", nodes=2) as trial:
        step = hold(trial, "analysis")
        trial.until("a lag of 3", lambda: trial.record.saved == step + 2)
        await_saved(trial, step + 2)
        with contextlib.ExitStack() as last_off:
            with trial.lab.down("n0"), trial.given_up("n0"):
                await_reason(trial, "only h1 is up")
                trial.release("analysis")
                trial.until("the saved steps", lambda: len(trial.folder.lines) == step + 3)
                trial.until(
                    "the readers", lambda: all(r.next_step == step + 3 for r in trial.readers)
                )
                seen = (trial.out / "results.jsonl").read_bytes().splitlines()[step:]
                last_off.enter_context(trial.lab.down("n1"))
                trial.replace_disk("n1")
            trial.await_return("n0")
        eventually(lambda: trial.record.phase is Phase.FAILED)
        assert f"result {step}" in trial.record.error, trial.record.error
        assert trial.client.wait(60) == 1

        trial.resume_without_results(step)
        trial.settle()
        trial.finish()
        aside = b"".join(path.read_bytes() for path in trial.out.glob("*/**/results.jsonl"))
        assert aside.splitlines() == seen


@contextlib.contextmanager
def with_keepers_apart(tmp_path):
    """They do not share a piece. Also yields the step before which the simulation is held."""
    trial = trial_on(tmp_path, "gated", nodes=5)
    # It goes step by step, or it might get so far that its first results move on to their homes.
    trial.stop_before("simulation", step := 2)
    with trial:
        lab = trial.lab
        hold(trial, step=step)
        # Keepers are mates, which hold the same pieces. A stand-in stays when the mate returns.
        with lab.down(former := trial.record.keepers[0]):
            trial.replace_disk(former)
            trial.until("another keeper", lambda: former not in trial.record.keepers)
        trial.until("its program", lambda: catalogue.children(trial, former, "worker"))
        while former not in trial.record.plan.layouts[-1].all_holders:
            assert step < 24, "the move"
            step = hold(trial, step=step + 1)
        step = hold(trial, step=step + 6)
        assert homes.spread_through(trial.record) < 0
        pairs = trial.record.plan.layout(step - 1).partner_of.items()
        assert not any(set(trial.record.keepers).issuperset(pair) for pair in pairs)
        yield trial, step


def test_both_keepers_lose_their_disks_and_the_results_of_live_snapshots_are_left(tmp_path):
    with with_keepers_apart(tmp_path) as (trial, step):
        lab, run, keepers = trial.lab, trial.run.id, trial.record.keepers
        with lab.down(*lab.controllers):
            trial.stop_before("simulation", step + 1)
            for disk in map(lab.disk, (*keepers, *holders(trial))):
                trial.until("the result", lambda disk=disk: step in disks.results(disk, run))
            with lab.down(*keepers):
                for node in keepers:
                    trial.replace_disk(node)
        trial.release("simulation")
        trial.settle()
        trial.finish(first=step - 1)


def test_with_every_copy_of_results_lost_fetch_names_those_steps_and_gets_the_rest(tmp_path):
    with with_keepers_apart(tmp_path) as (trial, step):
        lab, record = trial.lab, trial.record
        with lab.down(*record.archives):
            for node in record.archives:
                if node in record.keepers:
                    trial.replace_disk(node)
                else:
                    shutil.rmtree(lab.disk(node) / "runs" / record.id / "results", True)
        trial.release("simulation")
        trial.settle()

        fetch = ("fetch", trial.run.id, out := tmp_path / "again", "--cluster", lab.access)
        complaint = rig.lockstep(*fetch, check=False).stderr
        gone = f"steps 0 to {step - 1} is gone"
        assert gone in complaint
        trial.finish(first=step)
        with pytest.raises(lockstep.LockstepError, match=gone):
            trial.run.fetch(out)
        lines = [(each / "results.jsonl").read_bytes().splitlines() for each in (trial.out, out)]
        assert lines[0][step:] == lines[1]
        [problem] = lockstep.verify(out).problems
        assert gone in problem
        trial.run.fetch(later := tmp_path / "later", start=step)
        assert f"lacks steps 0 to {step - 1}." in rig.lockstep("verify", later).stdout
        with pytest.raises(lockstep.LockstepError, match="choose a new one"):
            trial.run.fetch(later, start=step - 1)


def test_after_a_clean_stop_a_run_goes_on_without_a_machine_that_stays_off(tmp_path):
    with trial_on(tmp_path, nodes=3) as trial, contextlib.ExitStack() as off:
        lab, (absent, _) = trial.lab, holders(trial)
        assert admin.suspend(access.find(lab.access)) == []
        with lab.down(*lab.nodes, *lab.controllers, *lab.members):
            off.enter_context(lab.down(absent))
        trial.settle(set(lab.nodes) - {absent})
        trial.finish()


def test_after_a_power_cut_it_waits_until_that_machine_is_given_up_in_so_many_words(tmp_path):
    with trial_on(tmp_path, "gated", nodes=3) as trial, contextlib.ExitStack() as off:
        lab, step, (absent, _) = trial.lab, hold(trial), holders(trial)
        drain = ("drain", absent, "--cluster", lab.access)
        assert "not silent" in rig.lockstep(*drain, "--give-up", check=False).stderr
        with lab.down(*lab.nodes, *lab.controllers, *lab.members):
            off.enter_context(lab.down(absent))
        trial.release("simulation")
        await_reason(trial, absent, "--give-up")
        risk = f"every step from {step} on in run {trial.run.id}"
        refusal = rig.lockstep(*drain, check=False)
        assert refusal.returncode == 1 and risk in refusal.stderr
        assert trial.record.phase is Phase.RECOVERING
        assert risk in rig.lockstep(*drain, "--give-up").stdout
        trial.settle(set(lab.nodes) - {absent})
        trial.finish()
