"""What a program prints, and what its results ask for, outlasts the change from job to job."""

import json
import shutil
import signal
import subprocess

import pytest

from lockstep import connect, kept_steps, verify
from lockstep.client import checkpoint
from lockstep.cluster import daemon
from lockstep.cluster.hosts import remote
from lockstep.protocol.record import Phase
from tests.cluster.batch import Batch
from tests.cluster.rig import lockstep, refusal
from tests.cluster.test_batch_job import pytestmark, site
from tests.cluster.test_job_copies import seen
from tests.cluster.test_job_takeovers import job
from tests.waiting import eventually

__all__ = ["pytestmark", "site"]

PROGRAM = """
import os, time
import lockstep

@lockstep.task
def advance(x, number):
    while number == 5 and not os.path.exists("{site}/gate"):
        time.sleep(0.05)
    print("computed", number)
    return x + 1

def analyse(step):
    step.publish("x", step.reduce(max, step.snapshot("x")))
    if step.number == {asks_at}:
        step.publish({name!r}, "so it asks")

program = lockstep.Program(
    start=lambda step: step.save("x", 0),
    simulate=lambda step: step.save("x", advance(step.previous("x"), step.number)),
    analyse=analyse, partitions=1, steps=16, keep_on_request=12,
)
"""


def command(batch, name="other", asks_at=0, file="asking.py"):
    site = batch.out.parent
    (site / file).write_text(PROGRAM.format(site=site, name=name, asks_at=asks_at))
    return ["cluster", "job", site / file, batch.out, "--data", batch.data, "--stand-in"]


@pytest.mark.parametrize("fails_in", ["takeover", "killed job"])
def test_no_requeue_gets_past_a_result_that_fails_the_run(site, fails_in):
    words = command(batch := Batch(site), "run_failed", 5)
    with job(site, *words) as process:
        eventually(batch.lines, 240)
        if fails_in == "killed job":
            process.send_signal(signal.SIGSTOP)
            (site / "gate").touch()
            [run] = connect(next(site.glob("my out.jobs/*/access.pem"))).runs()
            eventually(lambda: run.status().record.phase is Phase.FAILED)
    (site / "gate").touch()
    failed = lockstep(*words, check=False)
    assert failed.returncode == 1 and "so it asks" in failed.stderr, failed.stdout
    assert json.loads(batch.lines()[-1])["step"] == 5
    lockstep(*words)
    assert len(batch.lines()) == 16


def test_a_job_keeps_prints_and_earlier_jobs_snapshots_and_refuses_another_program(site):
    words = command(batch := Batch(site), "keep_snapshots", 13)
    with job(site, *words):
        eventually(batch.lines, 240)
    (site / "gate").touch()
    said = lockstep(*words).stdout
    assert kept_steps(batch.out) == [*range(2, 14)] and not verify(batch.out).problems
    assert all(f": computed {step}\n" in said for step in range(16)), said
    assert "asking" in refusal(*command(batch, "keep_snapshots", 13, "another.py"))


def ungated(batch, asks_at, steps=100_000):
    (batch.out.parent / "gate").touch()
    words = command(batch, "keep_snapshots", asks_at)
    ends = "steps=16, keep_on_request=12", f"steps={steps}, keep_on_request=4"
    words[2].write_text(words[2].read_text().replace(*ends))
    return words


def kill_after_a_checkpoint(batch, words, step):
    """Then its hosts' disks are cleared. Returns the next job's first step."""
    with job(batch.out.parent, *words, "--checkpoint-every", "0.01"):
        eventually(lambda: max(batch.checkpointed(), default=-1) >= step, 240)
    shutil.rmtree(batch.data)
    return max(batch.checkpointed()) + 1


def test_a_later_result_keeps_the_snapshots_of_killed_jobs_whose_disks_are_cleared(site):
    first = kill_after_a_checkpoint(batch := Batch(site), ungated(batch, -1), 4)
    kill_after_a_checkpoint(batch, ungated(batch, first), first)
    lockstep(*ungated(batch, first, len(batch.lines()) + 1))
    assert kept_steps(batch.out) == [*range(first - 3, first + 1)]
    assert not verify(batch.out).problems


def test_and_those_of_a_job_that_had_finished_its_run(site):
    for steps in 6, 8:
        lockstep(*ungated(batch := Batch(site), 6, steps))
    assert kept_steps(batch.out) == [3, 4, 5, 6]


def test_and_so_does_a_result_that_fails_the_run_beyond_which_steps_are_saved(site):
    lockstep(*ungated(batch := Batch(site), 6, 6))
    words, asks = ungated(batch, 6), """step.publish('keep_snapshots', "so it asks")"""
    fails = f'{asks}; step.publish("run_failed", linger(step.reduce(max, step.snapshot("x"))))'
    linger = "@lockstep.task\ndef linger(x):\n    return time.sleep(2) or True\n\ndef analyse"
    words[2].write_text(words[2].read_text().replace(asks, fails).replace("def analyse", linger))
    assert lockstep(*words, check=False).returncode == 1 and len(batch.lines()) == 7
    assert kept_steps(batch.out) == [3, 4, 5, 6]


def test_and_so_does_one_whose_job_is_killed_between_its_last_line_and_its_last_checkpoint(site):
    lockstep(*ungated(batch := Batch(site), 6, 6))
    with checkpoint.writing(batch.checkpoints), job(site, *ungated(batch, 6, 8)):
        eventually(lambda: len(batch.lines()) == 8, 240)
    shutil.rmtree(batch.data)
    assert "8 steps" in lockstep(*ungated(batch, 6, 8)).stdout
    assert kept_steps(batch.out) == [3, 4, 5, 6]


def test_and_so_does_one_that_fails_the_run_in_a_takeover(site):
    lockstep(*ungated(batch := Batch(site), 5, 3))
    words, asks = ungated(batch, 5), """step.publish('keep_snapshots', "so it asks")"""
    words[2].write_text(
        words[2].read_text().replace(asks, f'{asks}; step.publish("run_failed", 1)')
    )
    (site / "gate").unlink()
    with job(site, *words):
        eventually(lambda: 4 in seen(site), 240)
    (site / "gate").touch()
    failed = lockstep(*words, check=False)
    assert failed.returncode == 1 and "takes over" in failed.stdout and len(batch.lines()) == 6
    assert kept_steps(batch.out) == [2, 3, 4, 5]


def test_a_job_fails_if_a_snapshot_that_was_asked_for_is_gone(site):
    first = kill_after_a_checkpoint(batch := Batch(site), ungated(batch, -1), 4)
    shutil.rmtree(batch.checkpoints / "spare", ignore_errors=True)
    ended = lockstep(*ungated(batch, first, steps := len(batch.lines()) + 1), check=False)
    assert ended.returncode == 1 and f"result {first} asks to keep" in ended.stderr
    assert len(batch.lines()) == steps and len(verify(batch.out).problems) == 3
    assert "To do without it, delete" in ended.stderr
    assert "fetch" not in refusal("verify", batch.out)
    for note in batch.out.glob("snapshots/*.lost"):
        note.unlink()
    lockstep(*ungated(batch, first, steps))


def test_an_erase_after_a_plain_stop_does_not_claim_success(site):
    state = ["--slurm", "--state", site / "state"]
    lockstep("cluster", "start", *state, "--data", site / "data", "--stand-in")
    lockstep("cluster", "stop", *state)
    assert "nothing is erased" in refusal("cluster", "stop", *state, "--erase")


def test_a_job_without_a_path_hands_the_shell_s_on_and_needs_none_for_its_step(site, monkeypatch):
    script = lockstep("cluster", "sbatch").stdout.rpartition("exec ")[0] + "exec env"
    assert "\nPATH=/" in "\n" + subprocess.check_output(
        ["/bin/bash", "-c", script], env={}, text=True
    )
    monkeypatch.setattr(daemon, "spawn", lambda command, log: command)
    assert remote.begin_slurm_step("", ["n1"], site, site / "log", [])[-3] == "/bin/sh"
