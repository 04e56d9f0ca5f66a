"""One folder holds all that survives a lost pair of homes, and is completed when they return."""

import json
import shutil

import pytest

import lockstep
from lockstep.client import access, collect, copies, feed, links
from lockstep.cluster import admin
from lockstep.output import folder
from lockstep.output.output import Output
from lockstep.protocol import homes
from lockstep.protocol.record import Kind
from tests.faults.lab import Lab, Shape
from tests.waiting import eventually

STEPS, KEPT = 160, [0, 40, 80, 120]
PROGRAM = f"""
import lockstep

@lockstep.task
def grow(state):
    return state + state[:1]

@lockstep.task
def join(states):
    return b"".join(states)

def start(step):
    step.save("state", bytes([step.partition]))

def simulate(step):
    step.save("state", grow(step.previous("state")))

def analyse(step):
    step.publish("all", join(step.gather(step.snapshot("state"))))

program = lockstep.Program(
    start=start, simulate=simulate, analyse=analyse, partitions=8, steps={STEPS}, keep_every=40
)
"""


class Loss:
    """A finished run, and a pair of its homes that has no keeper."""

    def __init__(self, lab, tmp_path):
        eventually(lambda: len(lab.cluster.status().nodes) == 4)
        (path := tmp_path / "program.py").write_text(PROGRAM)
        self.lab, self.out, self.whole = lab, tmp_path / "out", tmp_path / "whole"
        self.run = lab.cluster.submit(path, nodes_min=4)
        self.run.fetch(self.whole, follow=True)
        record = self.run.status().record
        self.pair = next(p for p in record.plan.homes.pairs if not set(p) & set(record.keepers))

        def is_lost(kind, step, partition=0):
            return set(homes.homes_of(record, record.key(kind, step, partition))) == set(self.pair)

        spread = range(homes.spread_through(record) + 1)
        self.steps = [step for step in spread if is_lost(Kind.RESULT, step)]
        self.partitions = [each for each in range(8) if is_lost(Kind.KEPT, 0, each)]

        def is_spread():
            keys = [record.key(Kind.RESULT, step, 0) for step in self.steps]
            for name in record.keepers:
                with links.VaultClient(credential, record.plan.member[name]) as vault:
                    if any(vault.copies(keys)):
                        return False
            return True

        credential = access.find(lab.access).credential
        eventually(is_spread)

    def fetch_fails(self, match, **choices):
        with pytest.raises(lockstep.LockstepError, match=match):
            self.run.fetch(self.out, **choices)

    def check_survivors(self):
        whole = list(folder.whole_lines(self.whole / folder.RESULTS))
        expected = [line for step, line in enumerate(whole) if step not in self.steps]
        assert list(folder.whole_lines(self.out / folder.RESULTS)) == expected
        gaps = json.loads((self.out / "gaps.json").read_text())
        assert len(gaps) > 1
        assert [n for gap in gaps for n in range(gap["first"], gap["last"] + 1)] == self.steps
        assert folder.read_summary(self.out)["steps_missing"] == len(self.steps)
        assert len(lockstep.verify(self.out).problems) == len(gaps) + len(KEPT)
        for step in range(STEPS):
            assert folder.line_of(self.out, step) == (None if step in self.steps else whole[step])
        for step in KEPT:
            part = lockstep.read_snapshot(self.out / f"snapshots/step-{step:06}.incomplete")
            assert part.missing == self.partitions
            for each in set(range(8)).difference(part.missing):
                assert part.piece(each)["state"] == bytes([each]) * (step + 2)

    def check_complete(self):
        assert "steps_missing" not in self.run.fetch(self.out)
        assert lockstep.verify(self.out).problems == []
        assert not (self.out / "gaps.json").exists()
        assert contents(self.out) == contents(self.whole)


def contents(out):
    paths = [out / folder.RESULTS, out / folder.VALUES, out / folder.SEALS]
    paths += [*out.glob("files/*"), *out.glob("snapshots/*")]
    return {path.relative_to(out): path.read_bytes() for path in paths}


@pytest.fixture
def loss(tmp_path, monkeypatch):
    monkeypatch.setattr(feed, "_SEARCH_AFTER_S", 0.3)
    for module in (feed, copies, collect):
        monkeypatch.setattr(module, "PATIENCE_S", 4)
    with Lab(tmp_path, Shape("sqlite", nodes=4)) as lab:
        yield Loss(lab, tmp_path)


def await_states(loss, wanted):
    def states():
        return {n.state for n in loss.lab.cluster.status().nodes if n.member.name in loss.pair}

    eventually(lambda: states() == {wanted})


def test_results_on_silent_homes_are_passed_only_on_request_and_filled_in_later(loss):
    with loss.lab.down(*loss.pair):
        await_states(loss, "silent")
        for follow in (True, False):
            loss.fetch_fails("may be on .* --allow-gaps", follow=follow)
            assert folder.last_step(loss.out) == loss.steps[0] - 1
        loss.fetch_fails("Everything else is in", allow_gaps=True)
        loss.check_survivors()
        loss.fetch_fails("Everything else is in")
        loss.check_survivors()
        seen = []
        with pytest.raises(lockstep.LockstepError, match="may be on"):
            seen.extend(each["step"] for each in loss.run.results(follow=False))
        assert seen == list(range(loss.steps[0]))
    await_states(loss, "up")
    loss.check_complete()


def test_frozen_homes_are_passed_on_request(loss, monkeypatch):
    monkeypatch.setattr(feed, "_SEARCH_AFTER_S", 3.0)
    with loss.lab.frozen(loss.lab.processes(*loss.pair)):
        await_states(loss, "silent")
        loss.fetch_fails("Everything else is in", allow_gaps=True)
    loss.check_survivors()


def test_forgotten_homes_withhold_nothing(loss):
    with loss.lab.down(*loss.pair):
        await_states(loss, "silent")
        for name in loss.pair:
            admin.forget(access.find(loss.lab.access), name)
        loss.fetch_fails("Everything else is in")
        loss.check_survivors()


def test_silent_homes_are_not_forgotten_with_the_ledger(loss):
    lab = loss.lab
    with lab.down(*loss.pair):
        with lab.down(*lab.controllers, *lab.members):
            lab.replace_disk(*lab.members, old=False)
        eventually(lambda: lab.cluster.status().runs)
        loss.fetch_fails("may be on .* --allow-gaps")
        assert folder.last_step(loss.out) == loss.steps[0] - 1


def empty_the_homes(loss):
    with loss.lab.down(*loss.pair):
        await_states(loss, "silent")
        for name in loss.pair:
            shutil.rmtree(loss.lab.disk(name) / "runs" / loss.run.id / "results")
            shutil.rmtree(loss.lab.disk(name) / "runs" / loss.run.id / "kept")
    await_states(loss, "up")


def test_a_follower_goes_past_a_gap_and_then_follows_the_running_run(loss, tmp_path):
    empty_the_homes(loss)
    gate, held, steps = tmp_path / "gate", STEPS + 10, STEPS + 20
    longer = PROGRAM.replace(f"steps={STEPS}", f"steps={steps}").replace(
        "    return state + state[:1]",
        f"    while len(state) > {held} and not os.path.exists({str(gate)!r}):\n"
        "        time.sleep(0.01)\n"
        "    return state + state[:1]",
    )
    (path := tmp_path / "program.py").write_text("import os, time\n" + longer)
    loss.run.resume(path)

    def open_the_gate(progress):
        if progress.written > STEPS:  # So the run cannot end before the follower is past the gaps.
            gate.touch()

    loss.fetch_fails("is gone: no node has a good copy", follow=True, observe=open_the_gate)
    lines = [json.loads(each) for each in folder.whole_lines(loss.out / folder.RESULTS)]
    assert [each["step"] for each in lines] == [n for n in range(steps) if n not in loss.steps]
    assert (loss.out / lines[-1]["all"]).stat().st_size == 8 * (steps + 1)
    gaps = json.loads((loss.out / "gaps.json").read_text())
    assert [n for gap in gaps for n in range(gap["first"], gap["last"] + 1)] == loss.steps


def test_homes_with_empty_disks_withhold_nothing_and_no_checkpoint(loss, tmp_path, caplog):
    empty_the_homes(loss)
    loss.fetch_fails("is gone: no node has a good copy")
    loss.check_survivors()
    assert loss.run.checkpoint(tmp_path / "saved", loss.out).is_dir()
    assert "is gone: no node has a good copy" in (warning := caplog.messages[-1])
    caplog.clear()
    with Output(loss.out):  # As a follower holds it.
        assert loss.run.checkpoint(tmp_path / "beside", loss.out).is_dir()
    assert warning in caplog.messages
