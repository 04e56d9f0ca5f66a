"""What a batch job does with the saved steps, and the checkpoints, of the job before it."""

import json
import os
import shutil
import signal
import subprocess
from types import SimpleNamespace

import pytest

from lockstep import connect
from lockstep.cluster.hosts.left_data import Left
from lockstep.cluster.slurm import job_monitor, slurm, starts, takeover
from lockstep.cluster.slurm.absent_hosts import Elsewhere
from lockstep.cluster.supervisor import lockstep_command
from lockstep.errors import LockstepError
from lockstep.linux.cpus import usable_cpus
from lockstep.protocol.record import Phase
from tests.client.test_steering import OWN
from tests.cluster.batch import Batch
from tests.cluster.rig import lockstep, processes_in
from tests.cluster.test_batch_job import (
    SINFO,
    begin,
    describe_job,
    kill_after_more_steps,
    kill_host,
    pytestmark,
    site,
)
from tests.processes import kill
from tests.waiting import eventually

__all__ = ["pytestmark", "site"]

CHAIN = """
import os, pathlib, time
import lockstep

@lockstep.task
def draw(before, number):
    return before[-8:] + (b"%8d" % number if number < {exact_steps} else os.urandom(8))

@lockstep.task
def report(number, heads):
    if number == {fails_at}:
        files = pathlib.Path({site!r}).glob("*.jobs/[0-9]*/**/access.pem")
        [run] = lockstep.connect(max(files, key=os.path.getmtime)).runs()
        while run.status().record.saved < number:  # So that there is a saved step to lose.
            time.sleep(0.05)
        raise ValueError("a typo")
    return [head.hex() for head in heads]

def start(step):
    step.save("head", bytes(8))

def simulate(step):
    assert {simulates}, "broken"
    step.save("head", draw(step.previous("head"), step.number))

def analyse(step):
    step.publish("heads", report(step.number, step.gather(step.snapshot("head"))))

program = lockstep.Program(
    start=start, simulate=simulate, analyse=analyse, partitions=2, steps={steps}, keep_last=True
)
"""


def write_chain(site, fails_at=None, steps=12, exact_steps=0, simulates=True):
    choices = {"fails_at": fails_at, "exact_steps": exact_steps, "simulates": simulates}
    text = CHAIN.format(steps=steps, site=str(site), **choices)
    (program := site / "chain.py").write_text(text)
    return program


def run_chain(batch, *options, **choices):
    """Always under one job id, as in an allocation of `salloc`."""
    program = write_chain(batch.out.parent, **choices)
    command = ["cluster", "job", program, batch.out, "--data", batch.data, "--stand-in"]
    return lockstep(*command, *options, check=False)


def seen(site):
    """The saved steps that any job has noted."""
    return {step for each in starts.earlier(site / "my out.jobs") for step in each.seen().snapshots}


def test_an_error_in_the_analysis_costs_no_saved_step(site):
    batch = Batch(site)
    for _ in range(2):
        failed = run_chain(batch, fails_at=5)
        assert failed.returncode == 1 and "a typo" in failed.stderr, failed.stdout + failed.stderr
    before = batch.lines()
    assert list(batch.out.glob("snapshots/*.stopped.snapshot"))
    mended = run_chain(batch)
    assert mended.returncode == 0, mended.stdout + mended.stderr
    assert len(before) == 5 and batch.lines()[:5] == before and len(batch.lines()) == 12
    assert not (batch.out / "superseded").exists() and not list(batch.data.glob("*/*"))


def test_saved_steps_are_dropped_for_another_program_or_by_an_order(site):
    """The first, only while the folder has no result."""
    batch = Batch(site)
    other = write_chain(site, fails_at=0).rename(site / "other.py")
    command = ["cluster", "job", other, batch.out, "--data", batch.data, "--stand-in"]
    assert lockstep(*command, check=False).returncode == 1
    assert "takes over" not in run_chain(batch, fails_at=3).stdout
    assert "add --give-up-copies" in run_chain(batch, fails_at=3).stderr
    assert "begins at step 0" in run_chain(batch, "--give-up-copies", fails_at=3).stdout


def test_a_takeover_that_hangs_in_the_earlier_program_goes_on_with_the_mended_one(site):
    batch, hang = Batch(site), "(number == 3 and time.sleep(1e6) or None)"
    program = write_chain(site, hang)
    command = ["cluster", "job", program, batch.out, "--data", batch.data, "--stand-in"]
    with subprocess.Popen([*lockstep_command(), *command]) as process:
        # On one core, the task that hangs may also hold up the steps before its own.
        eventually(lambda: (batch.lines() and 3 in seen(site)) or process.poll() is not None, 240)
        kill(processes_in(site))
    before = batch.lines()
    assert run_chain(batch).returncode == 0 and batch.lines()[: len(before)] == before


@pytest.mark.parametrize("options", [(), ("--give-up-copies",)], ids=["same disks", "empty disks"])
def test_the_next_job_has_a_change_that_was_confirmed_just_before_a_kill(site, options):
    batch, program, gate = Batch(site), site / "own.py", site / "gate"
    program.write_text(OWN.format(gate=str(gate)))
    command = ["cluster", "job", program, batch.out, "--data", batch.data, "--stand-in"]
    with subprocess.Popen([*lockstep_command(), *command]) as process:
        try:
            eventually(lambda: batch.lines() or process.poll() is not None, 240)
            process.send_signal(signal.SIGSTOP)
            lockstep("steer", batch.out, "factor=10", "--from-step=14")
        finally:
            kill(processes_in(site))
    gate.touch()
    if options:
        shutil.rmtree(batch.data)
    lockstep(*command, *options)
    assert [json.loads(each)["x"] for each in batch.lines()] == [*range(14), 140, 150, 160]


def test_the_copies_of_a_job_that_wrote_no_note_count_too(site, monkeypatch):
    """Like those of release 0.3.0."""
    batch = Batch(site)
    assert run_chain(batch, fails_at=3).returncode == 1
    next(site.glob("my out.jobs/*/job.json")).unlink()
    shutil.rmtree(batch.checkpoints)
    monkeypatch.setenv("SLURM_JOB_NODELIST", "n3,n4")
    assert "n1, n2 may still have copies" in run_chain(batch).stderr


def test_the_next_job_fetches_a_last_snapshot_that_did_not_arrive(site):
    batch = Batch(site)
    assert run_chain(batch, fails_at=11).returncode == 1
    shutil.rmtree(snapshots := batch.out / "snapshots")  # It has the snapshot of that stop.
    snapshots.touch()  # So that the snapshot cannot be written.
    assert run_chain(batch).returncode == 1 and len(before := batch.lines()) == 12
    snapshots.unlink()
    done = run_chain(batch)
    assert done.returncode == 0, done.stdout + done.stderr
    assert (snapshots / "step-000011.snapshot").exists() and batch.lines() == before
    assert batch.checkpointed()[0] == 11 and "has all 12 steps" in run_chain(batch).stdout


def test_a_job_that_finds_no_copies_and_fails_leaves_the_last_snapshot_due(site):
    batch = Batch(site)
    assert run_chain(batch, fails_at=11).returncode == 1
    shutil.rmtree(snapshots := batch.out / "snapshots")  # It has the snapshot of that stop.
    snapshots.touch()
    assert run_chain(batch).returncode == 1 and len(batch.lines()) == 12
    snapshots.unlink()
    shutil.rmtree(batch.data)
    (site / "n1-dies").touch()
    assert run_chain(batch).returncode == 1
    for each in site.glob("n1-*"):
        each.unlink()
    done = run_chain(batch)
    assert done.returncode == 0 and (snapshots / "step-000011.snapshot").exists(), done.stdout


def show_idle_hosts(site, *names):
    states = "".join(f"{name} idle\\n" for name in names)
    (site / "bin/sinfo").write_text(
        f'#!/bin/sh\ncase "$*" in *--states*) printf "{states}" ;; *) {SINFO} ;; esac\n'
    )


def end_after(batch, process, words):
    eventually(lambda: words in batch.said() or process.poll() is not None, 240)
    process.send_signal(signal.SIGUSR1)
    assert process.wait(240) == 0, batch.said()


def test_a_damaged_checkpoint_stops_neither_later_ones_nor_the_next_job(site):
    batch = Batch(site)
    process = begin(batch, 100_000, "--checkpoint-every=1")
    eventually(lambda: batch.checkpointed() or process.poll() is not None, 240)
    process.send_signal(signal.SIGSTOP)
    damaged = batch.checkpointed()[0]
    (batch.checkpoints / f"step-{damaged:06d}/checkpoint.json").write_text("")
    process.send_signal(signal.SIGCONT)
    eventually(lambda: min(batch.checkpointed(), default=0) > damaged and batch.checkpointed()[1:])
    end_after(batch, process, "")

    def change_the_chain(path):
        head = json.loads((path / "checkpoint.json").read_text())
        chain = head["origin"]["chain"]
        head["origin"]["chain"] = "AB"[chain[0] == "A"] + chain[1:]
        (path / "checkpoint.json").write_text(json.dumps(head))

    for restarts, damage in enumerate([change_the_chain, lambda p: (p / "bundle.zip").unlink()], 1):
        newest, older = batch.checkpointed()
        damage(batch.checkpoints / f"step-{newest:06d}")
        batch.note_the_end(origin=older)
        assert begin(batch, len(batch.lines()) + 5, restarts=restarts).wait(240) == 0, batch.said()
        assert batch.check_that_it_went_on()
        assert list(batch.checkpoints.glob(f"damaged-step-{newest:06d}-*"))


@pytest.mark.skipif(len(usable_cpus()) < 3, reason="needs three cores")
def test_no_result_is_replaced_while_another_host_may_have_its_step(site, monkeypatch):
    """Of three hosts, each lacks some piece."""
    batch = Batch(site)
    monkeypatch.setenv("SLURM_JOB_NODELIST", "n1,n2,n3")
    kill_after_more_steps(batch, begin(batch, 100_000, "--checkpoint-every=1000"))
    batch.note_a_kill()
    before = batch.lines()

    monkeypatch.setenv("SLURM_JOB_NODELIST", "n3,n4,n5")
    show_idle_hosts(site, "n1", "n2", "n3")
    describe_job(site, Restarts=1)
    assert begin(batch, 100_000, restarts=1).wait(240) == 0, batch.said()
    id = os.environ["SLURM_JOB_ID"]
    requests = f"requeue {id}\nupdate JobId={id} ReqNodeList=n1,n2,n3\n"
    assert (site / "requests").read_text() == requests and batch.lines() == before

    monkeypatch.setenv("SLURM_JOB_NODELIST", "n4,n5")
    assert begin(batch, 100_000, restarts=2).wait(240) == 1
    assert "sbatch --nodelist=n1,n2,n3" in batch.said() and batch.lines() == before

    monkeypatch.setenv("SLURM_JOB_NODELIST", "n1,n2,n3")
    batch.log.unlink()
    describe_job(site, Restarts=3)
    process = begin(batch, 100_000, restarts=3)
    eventually(lambda: "goes on from" in batch.said() or process.poll() is not None, 240)
    describe_job(site, Restarts=3, PreemptTime="2030-01-01T00:00:00")
    end_after(batch, process, "")
    assert (site / "requests").read_text().endswith(f"update JobId={id} ReqNodeList=\n")
    assert batch.check_that_it_went_on() == [] and not batch.superseded_lines()


@pytest.mark.parametrize("is_exact", [True, False])
def test_other_hosts_go_on_with_the_same_results_or_by_an_order(site, monkeypatch, is_exact):
    batch = Batch(site, is_exact)
    kill_after_more_steps(batch, begin(batch, 100_000, "--checkpoint-every=1000"))
    batch.note_a_kill() if is_exact else batch.note_the_end()
    monkeypatch.setenv("SLURM_JOB_NODELIST", "n3,n4")
    order = [] if is_exact else ["--give-up-copies"]
    assert begin(batch, len(batch.lines()) + 5, *order, restarts=1).wait(240) == 0, batch.said()
    assert bool(batch.check_that_it_went_on()) == bool(batch.superseded_lines()) != is_exact
    assert "left on n1, n2 are no longer needed" in batch.said()


def fail_in_the_analysis(batch, step, **program):
    """Returns the arguments with which `run_chain` has the same program, which then works."""
    (fault := batch.out.with_name("fault")).touch()
    program["fails_at"] = f"({step} if os.path.exists({str(fault)!r}) else None)"
    assert "a typo" in run_chain(batch, **program).stderr
    fault.unlink()
    return program


@pytest.mark.parametrize("step", [0, 3])
def test_other_hosts_do_not_replace_a_saved_step_that_was_not_published(site, monkeypatch, step):
    """The published steps do come out the same."""
    batch = Batch(site)
    program = fail_in_the_analysis(batch, step, exact_steps=step)
    monkeypatch.setenv("SLURM_JOB_NODELIST", "n3,n4")
    refused = run_chain(batch, **program)
    assert refused.returncode == 1 and "comes out differently" in refused.stderr
    assert len(batch.lines()) == step


def test_saved_steps_that_come_out_the_same_need_no_order(site, monkeypatch):
    batch = Batch(site)
    program = fail_in_the_analysis(batch, 0, exact_steps=12)
    monkeypatch.setenv("SLURM_JOB_NODELIST", "n3,n4")
    done = run_chain(batch, **program)
    assert "came out the same" in done.stdout and len(batch.lines()) == 12, done.stderr


@pytest.mark.parametrize("exact_steps", [0, 12])
def test_a_job_that_knows_no_step_beyond_its_checkpoint_compares_earlier_ones(
    site, monkeypatch, exact_steps
):
    """Hosts go on saving steps that nobody hears of, once the job's first host has failed."""
    batch = Batch(site)
    for steps in (3, 6):
        assert run_chain(batch, steps=steps, exact_steps=exact_steps).returncode == 0
    run = json.loads((batch.out / "run.json").read_text())["run"]
    starts.of_run(site / "my out.jobs", run).hold(["n3", "n4"])
    done = run_chain(batch, exact_steps=exact_steps)
    assert "computes steps 3 to 5 again" in done.stdout
    assert (done.returncode, len(batch.lines())) == ((0, 12) if exact_steps else (1, 6))


def test_a_job_asks_slurm_for_the_holders_before_it_computes_anything(site, monkeypatch):
    batch = Batch(site)
    program = fail_in_the_analysis(batch, 0, exact_steps=12)
    monkeypatch.setenv("SLURM_JOB_NODELIST", "n3,n4")
    show_idle_hosts(site, "n1", "n2")
    describe_job(site)
    asked = run_chain(batch, **program)
    assert asked.returncode == 0 and "The cluster is up" not in asked.stdout, asked.stderr
    assert (site / "requests").read_text().endswith("ReqNodeList=n1,n2\n")


@pytest.mark.parametrize(
    ("fields", "asked"),
    [
        ({"MinMemoryNode": "1G"}, "n1,n2"),
        ({"MinMemoryNode": "1G", "ExcNodeList": "n1"}, "n2"),
        ({"MinMemoryNode": "1G", "Partition": "other"}, None),
        ({"MinMemoryNode": "1G", "Features": "gpu"}, None),
        ({"MinMemoryNode": "9G"}, None),
    ],
)
def test_a_job_asks_only_for_hosts_that_it_can_be_given(site, monkeypatch, fields, asked):
    monkeypatch.setenv("SLURM_JOB_NODELIST", "n3,n4")
    show_idle_hosts(site, "n1", "n2")
    sinfo = site / "bin/sinfo"
    sinfo.write_text(sinfo.read_text().replace(" in *--states", " in *=other*) ;; *--states", 1))
    describe_job(site, MinMemoryNode="1G")
    (jobs := site / "jobs").mkdir()
    earlier = starts.State.make(jobs / "1.0")
    earlier.change(holders=("n1", "n2"), needs=slurm.Start.this().state().needs)
    describe_job(site, **fields)
    requests = []
    monkeypatch.setattr(slurm.Start, "requeue", lambda _, hosts: requests.append(",".join(hosts)))
    Elsewhere(earlier, {"n1", "n2"}, site, print).ask_slurm()
    assert requests == [asked] * bool(asked)


@pytest.mark.skipif(len(usable_cpus()) < 3, reason="needs three cores")
@pytest.mark.parametrize("is_first_host", [False, True])
def test_a_host_that_once_failed_gives_the_run_no_second_history(site, monkeypatch, is_first_host):
    """Of one partition, its disk has every piece. A first host takes the job's process along."""
    batch = Batch(site, partitions=1)
    monkeypatch.setenv("SLURM_JOB_NODELIST", "n1,n2,n3")
    process = begin(batch, 100_000, "--checkpoint-every=1000")
    eventually(lambda: batch.lines() or process.poll() is not None, 240)
    [run] = connect(next(site.glob("my out.jobs/*/access.pem"))).runs()
    failed = run.status().record.plan.layouts[-1].holders(0)[0]
    if is_first_host:
        process.kill()  # Its hosts go on.
        process.wait()
        state = starts.of_run(site / "my out.jobs", run.id)
        with monkeypatch.context() as first:
            first.setenv("SLURMD_NODENAME", failed)
            state.note_progress(run.status().record)
    kill_host(site, failed, slurm_knows=False)
    published = run.status().record.published
    eventually(lambda: run.status().record.published > published + 8, 240)
    states = [each["state"] for each in run.results(follow=False)]
    kill(processes_in(site))
    (site / f"{failed}-is-down").unlink()

    monkeypatch.setenv("SLURM_JOB_NODELIST", f"{failed},n4")
    assert begin(batch, 100_000, restarts=1).wait(240) == 1, batch.said()
    monkeypatch.setenv("SLURM_JOB_NODELIST", "n1,n2,n3")
    process = begin(batch, 100_000, restarts=2)
    end_after(batch, process, "goes on from")
    assert [json.loads(line)["state"] for line in batch.lines()[: len(states)]] == states


@pytest.mark.skipif(len(usable_cpus()) < 3, reason="needs three cores")
def test_a_host_that_failed_when_no_job_watched_is_known_to_be_behind(site, monkeypatch):
    """Nothing marks it as the first host, and of the two that went on, one has lost its disk."""
    batch = Batch(site, partitions=1)
    monkeypatch.setenv("SLURM_JOB_NODELIST", "n1,n2,n3")
    process = begin(batch, 100_000, "--checkpoint-every=1000")
    eventually(lambda: batch.lines() or process.poll() is not None, 240)
    [run] = connect(next(site.glob("my out.jobs/*/access.pem"))).runs()
    failed = run.status().record.plan.layouts[-1].holders(0)[0]
    process.kill()  # Its hosts go on.
    process.wait()
    kill_host(site, failed, slurm_knows=False)
    published = run.status().record.published
    eventually(lambda: run.status().record.published > published + 8, 240)
    kill(processes_in(site))
    (site / f"{failed}-is-down").unlink()
    emptied = min({"n1", "n2", "n3"} - {failed})
    shutil.rmtree(next(batch.data.glob(f"*/{emptied}")))

    monkeypatch.setenv("SLURM_JOB_NODELIST", f"{failed},{emptied}")
    before = batch.lines()
    assert begin(batch, published + 20, restarts=1).wait(240) == 1, batch.said()
    assert "the copies are out of date" in batch.said() and batch.lines() == before


def test_a_takeover_leaves_alone_another_jobs_folder_of_the_same_name(site, monkeypatch):
    """Slurm uses its ids again."""
    ours, theirs = Batch(site), Batch(site)
    theirs.out = site / "their out"
    programs = {}
    for batch, hosts in ((ours, "n1,n2"), (theirs, "n3,n4")):
        monkeypatch.setenv("SLURM_JOB_NODELIST", hosts)
        programs[batch] = fail_in_the_analysis(batch, 3)
    monkeypatch.setenv("SLURM_JOB_NODELIST", "n1,n3")
    assert run_chain(ours, **programs[ours]).returncode == 0
    assert sorted(each.name for each in ours.data.glob("*/*")) == ["n2", "n3", "n4"]


def test_a_job_that_began_at_a_copied_checkpoint_may_fail_in_its_first_step(site):
    first, branch = Batch(site), Batch(site)
    branch.out = site / "branch"
    assert run_chain(first, steps=3).returncode == 0
    shutil.copytree(first.checkpoints, site / "branch.checkpoints")
    assert "broken" in run_chain(branch, simulates="step.number < 3").stderr
    done = run_chain(branch)
    assert "Steps 3 to 11 are in" in done.stdout, done.stderr


def test_a_takeover_waits_for_a_host_of_its_job_that_is_silent_for_a_while(site):
    (site / "n1-has-left").touch()
    assert takeover._absence_check({"n1", "n2"})({"n1", "n2", "n3"}) == {"n1", "n3"}


def test_a_job_does_not_call_a_folder_with_missing_steps_complete(site):
    batch = Batch(site)
    assert run_chain(batch).returncode == 0
    lines = (results := batch.out / "results.jsonl").read_bytes().splitlines(keepends=True)
    results.write_bytes(b"".join(lines[:3] + lines[5:]))
    again = run_chain(batch)
    assert again.returncode == 1 and "steps 3 to 4 are missing" in again.stderr
    (batch.out / "gaps.json").write_text('[{"first": 3, "last": 4, "reason": "they are gone"}]')
    again = run_chain(batch)
    assert again.returncode == 1 and "they are gone" in again.stderr

    shutil.rmtree(batch.out)
    again = run_chain(batch, steps=15)
    assert again.returncode == 1 and "has lost the results" in again.stderr
    shutil.rmtree(site / "my out.jobs")  # Now the checkpoint could be anyone's.
    assert "Steps 12 to 14 are in" in run_chain(batch, steps=15).stdout


def test_a_folder_that_has_moved_without_its_checkpoints_does_not_begin_again(site):
    batch = Batch(site)
    assert run_chain(batch, steps=3).returncode == 0
    lines, moved = batch.lines(), batch.out.rename(site / "moved")
    batch.out.symlink_to(moved)
    refused = run_chain(batch)
    assert refused.returncode == 1 and f"{moved}.checkpoints and {moved}.jobs" in refused.stderr
    for suffix in (".checkpoints", ".jobs"):
        shutil.rmtree(f"{moved}{suffix}")
        shutil.move(f"{batch.out}{suffix}", f"{moved}{suffix}")
    assert run_chain(batch).returncode == 0 and batch.lines()[:3] == lines


def test_a_copy_of_a_jobs_folders_does_not_own_its_hosts_data(site):
    batch = Batch(site)
    process = begin(batch, 100_000)
    eventually(lambda: batch.lines() or process.poll() is not None, 240)
    kill(processes_in(site))
    jobs, run = site / "my out.jobs", json.loads((batch.out / "run.json").read_text())["run"]
    copy = shutil.copytree(jobs, site / "copy.jobs", symlinks=True)
    assert starts.left_data(copy, run).visit("n1") == Left()
    renamed = jobs.rename(site / "renamed.jobs")
    assert starts.left_data(copy, run).visit("n1") == Left()
    assert starts.left_data(renamed, run).visit("n1").data
    batch.out = shutil.copytree(batch.out, site / "copy")
    refused = lockstep("cluster", "job", batch.program, batch.out, "--stand-in", check=False)
    [inode] = copy.glob("*/inode")
    assert refused.returncode == 1 and f"delete {inode}" in refused.stderr
    inode.unlink()  # It was moved from another file system.
    assert starts.left_data(copy, run).visit("n1").data


def test_a_takeover_has_no_deadline_while_the_run_computes(monkeypatch):
    def status(phase):
        record = SimpleNamespace(saved=9, published=9, phase=phase, degraded=False)
        return SimpleNamespace(record=record, reason="a reason")

    now = [0.0]
    monkeypatch.setattr(job_monitor, "time", SimpleNamespace(monotonic=lambda: now[0]))
    check = job_monitor.progress_check()
    for now[0] in (0, 1000, 5000):
        check(status(Phase.RUNNING))
    now[0] += 601
    with pytest.raises(LockstepError, match="does not get on"):
        check(status(Phase.RECOVERING))


@pytest.mark.parametrize(
    ("record", "start"),
    [
        ("JobId={id} JobName=a\n Restarts=0\n", ("{id}", 0)),
        (
            "JobId=3 ArrayJobId={id} ArrayTaskId=1 JobName=a\n Restarts=0\n\n"
            "JobId={id} ArrayJobId={id} ArrayTaskId=2 JobName=Restarts=9\n Restarts=4\n",
            ("{id}_2", 4),
        ),
    ],
)
def test_a_job_does_not_take_itself_for_the_one_that_submitted_it(site, monkeypatch, record, start):
    for name in ("ARRAY_JOB_ID", "ARRAY_TASK_ID", "RESTART_COUNT"):
        monkeypatch.setenv(f"SLURM_{name}", "7")
    id = os.environ["SLURM_JOB_ID"]
    (site / "job").write_text(record.format(id=id))
    slurm.use_own_ids()
    assert slurm.Start.this() == slurm.Start("", start[0].format(id=id), start[1])
