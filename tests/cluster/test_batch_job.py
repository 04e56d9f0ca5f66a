"""The batch job under a stand-in for Slurm, which needs no root and fails on request."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

import psutil
import pytest

from lockstep import connect
from lockstep.cluster.hosts import probe
from lockstep.cluster.slurm import ending, job_monitor
from lockstep.linux.cpus import usable_cpus
from tests.cluster.batch import Batch
from tests.cluster.rig import lockstep, processes_in, refusal, reserve_ports, words_of
from tests.gang import rings
from tests.processes import frozen, kill
from tests.waiting import eventually

pytestmark = [
    pytest.mark.skipif(len(usable_cpus()) < 2, reason="needs two cores"),
    pytest.mark.real_cores,
]

SINFO = 'echo "$SLURM_JOB_NODELIST" | tr , "\\n" | sed -E "s/n(.)/& 127.0.0.\\1/"'
SQUEUE = """
for host in $(echo "$SLURM_JOB_NODELIST" | tr , ' '); do
    [ -e "$SITE/$host-has-left" ] || echo $host
done | paste -sd,
"""
SCONTROL = """
case $1-$2 in
show-hostnames) echo "$3" | tr , "\\n" ;;
show-job) cat "$SITE/job" ;;
*) echo "$*" >>"$SITE/requests" ;;
esac
"""
SRUN = """
[ "$1" = --help ] && exec echo "  --oom-kill-step[=0|1]"
echo "$*" >>"$SITE/steps"
while [ "${1#--}" != "$1" ]; do
    case $1 in --nodelist=*) hosts=$(echo "${1#*=}" | tr , ' ') ;; esac
    shift
done
export SLURM_CPUS_ON_NODE=1
case $hosts in
*\\ *) for host in $hosts; do
        [ -e "$SITE/$host-dies" ] && touch "$SITE/$host-is-down" && exit 1
    done
    for host in $hosts; do SLURMD_NODENAME=$host "$@" & done; wait ;;
*) [ -e "$SITE/$hosts-is-down" ] && echo "Required node not available" >&2 && exit 1; exec "$@" ;;
esac
"""


def free_job_id():
    """A job's ports follow from its id."""
    for number in range(os.getpid(), os.getpid() + 400):
        if reserve_ports(10_000 + number % 400 * 50, 30):
            return str(number)
    raise AssertionError("no ports are free")


def lead_from(site, name):
    """A run that loses its leader with its second machine waits until that machine is drained."""
    [access] = site.glob("my out.jobs/*/access.pem")
    while (leader := connect(access).status().leader) != name:
        words = {"controller", f"--name={leader}"}
        kill([each for each in processes_in(site) if words <= set(words_of(each))])


def processes_of(site, name):
    [share] = site.glob(f"my out.jobs/*/hosts/{name}.json")
    [host] = [each for each in processes_in(site) if str(share) in words_of(each)]
    return [host, *host.children(recursive=True)]


def kill_host(site, name, slurm_knows=True):
    (site / f"{name}-is-down").touch()
    if slurm_knows:
        (site / f"{name}-has-left").touch()
    kill(processes_of(site, name))


@pytest.fixture
def site(tmp_path, monkeypatch, etcd_program):
    (tools := tmp_path / "bin").mkdir()
    scripts = {"sinfo": SINFO, "srun": SRUN, "squeue": SQUEUE, "scontrol": SCONTROL}
    for name, script in scripts.items():
        (tools / name).write_text(f"#!/bin/sh\n{script}\n")
        (tools / name).chmod(0o755)
    monkeypatch.setenv("PATH", str(tools), prepend=":")
    monkeypatch.setenv("SITE", str(tmp_path))
    monkeypatch.setenv("SLURM_JOB_ID", free_job_id())
    monkeypatch.setenv("SLURM_JOB_NODELIST", "n1,n2")
    yield tmp_path
    kill(processes_in(tmp_path))


def begin(batch, steps, *options, restarts=0):
    with batch.log.open("a") as log:
        return subprocess.Popen(
            ["bash", *batch.command(steps, "--stand-in", *options)],
            stdout=log,
            stderr=log,
            env={**os.environ, "SLURM_RESTART_COUNT": str(restarts)},
        )


def test_a_job_that_is_killed_again_and_again_makes_one_trajectory(site):
    """Each job finds empty disks, as it does on other hosts."""
    batch = Batch(site)
    process = begin(batch, 100_000)
    eventually(lambda: len(batch.lines()) >= 3 or process.poll() is not None, 240)
    assert "another job writes" in refusal("cluster", "job", batch.program, batch.out)
    kill(processes_in(site))
    batch.note_the_end(origin=-1)
    shutil.rmtree(batch.checkpoints, ignore_errors=True)  # A slow machine has written one.
    shutil.rmtree(batch.data)

    process = begin(batch, 100_000, "--checkpoint-every=0.3", restarts=1)
    eventually(lambda: batch.said().count("Wrote") >= 4 or process.poll() is not None, 240)
    access = site / f"my out.jobs/{os.environ['SLURM_JOB_ID']}.1/access.pem"
    [run] = json.loads(lockstep("list", "--json", "--cluster", access).stdout)
    assert run["phase"] == "running" and len(list(batch.data.iterdir())) == 1
    kill(processes_in(site))
    assert batch.check_that_it_went_on() and "begins at step 0" in batch.said()

    shutil.rmtree(batch.data)
    newest, older, *_ = batch.checkpointed()
    piece = batch.checkpoints / f"step-{newest:06d}/piece-00002"
    piece.write_bytes(piece.read_bytes()[:-1])
    batch.note_the_end(origin=older)
    steps = len(batch.lines()) + 5
    assert begin(batch, steps, restarts=2).wait(240) == 0, batch.said()
    assert batch.check_that_it_went_on() and "the checkpoint before it is used" in batch.said()
    assert batch.checkpointed() == [steps - 1, older]

    (site / "steps").unlink()
    assert begin(batch, steps).wait(240) == 0 and f"has all {steps} steps" in batch.said()
    batch.program.write_text("seed = 5\n" + batch.program.read_text())
    assert "other settings (seed)" in refusal("cluster", "job", batch.program, batch.out)
    assert not (site / "steps").exists()


def test_a_gang_gets_the_job_s_cores_and_goes_on_from_a_checkpoint(site):
    pytest.importorskip("mpi4py")
    batch = Batch(site)

    def command(steps, *options):
        program = rings.ring(site, steps=steps, state_bytes=4 << 20)
        return [batch.script, program, batch.out, "--data", batch.data, *options]

    batch.command = command
    process = begin(batch, 100_000, "--checkpoint-every=0.3")
    eventually(lambda: max([0, *batch.checkpointed()]) > 50 or process.poll() is not None, 240)
    kill(processes_in(site))
    shutil.rmtree(batch.data)
    steps = max(len(batch.lines()), *batch.checkpointed()) + 5
    assert begin(batch, steps, restarts=1).wait(240) == 0, batch.said()
    assert "goes on from" in batch.said()
    assert [*map(json.loads, batch.lines())] == rings.expected(2, steps)


def kill_after_more_steps(batch, process):
    before = len(batch.lines())
    eventually(lambda: len(batch.lines()) >= before + 12 or process.poll() is not None, 240)
    assert process.poll() is None, batch.said()
    kill(processes_in(batch.out.parent))


@pytest.mark.parametrize("hosts", ["n1,n2", "n3,n2"])
def test_a_job_takes_over_the_copies_on_its_hosts(site, monkeypatch, hosts):
    batch = Batch(site)
    kill_after_more_steps(batch, begin(batch, 100_000, "--checkpoint-every=1000"))
    batch.note_a_kill()
    monkeypatch.setenv("SLURM_JOB_NODELIST", hosts)
    steps = len(batch.lines()) + 200
    process = begin(batch, steps, restarts=1)
    eventually(lambda: "goes on from" in batch.said() or process.poll() is not None, 240)
    process.send_signal(signal.SIGUSR1)
    assert process.wait(240) == 0, batch.said()
    assert batch.check_that_it_went_on() == [] and not batch.superseded_lines()
    assert [path.name for path in batch.data.glob("*/*")] == ([] if "n1" in hosts else ["n1"])


def test_a_frozen_job_is_fenced_off_and_harms_nothing_when_it_wakes(site, monkeypatch):
    batch = Batch(site)
    frozen = begin(batch, 100_000, "--checkpoint-every=0.3")
    eventually(lambda: batch.checkpointed() or frozen.poll() is not None, 240)
    [own] = site.glob("my out.jobs/writer-*/out")
    frozen.send_signal(signal.SIGSTOP)
    kill([each for each in processes_in(site) if each.pid != frozen.pid])
    batch.note_a_kill()
    (site / "job").write_text("JobId=1\n JobState=RUNNING Restarts=1")
    (site / "sitecustomize.py").write_text(
        "import sys\n"
        "if 'job' in sys.orig_argv:\n"
        "    from lockstep.cluster.slurm import job_lock\n"
        "    job_lock.PATIENCE_S = 1\n"
    )
    monkeypatch.setenv("PYTHONPATH", str(site))
    with (own / "results.jsonl").open("ab", buffering=0) as in_mid_write:
        process = begin(batch, 100_000, restarts=1)
        eventually(lambda: "goes on from" in batch.said() or process.poll() is not None, 240)
        in_mid_write.write(b"a line of the frozen job\n")
    assert not own.exists()
    frozen.send_signal(signal.SIGCONT)
    assert frozen.wait(60) == 1
    process.send_signal(signal.SIGUSR1)
    assert process.wait(240) == 0, batch.said()
    assert batch.check_that_it_went_on() == []


def test_copies_that_are_out_of_date_are_not_taken_over(site):
    batch, old = Batch(site), site / "old disks"
    process = begin(batch, 100_000, "--checkpoint-every=0.3")
    eventually(lambda: batch.checkpointed() or process.poll() is not None, 240)
    with frozen(processes_in(site)):
        shutil.copytree(batch.data, old, ignore=shutil.ignore_patterns("etcd"))
    kill_after_more_steps(batch, process)
    shutil.rmtree(batch.data)
    old.rename(batch.data)
    batch.note_the_end()
    assert begin(batch, len(batch.lines()) + 5, restarts=1).wait(240) == 0, batch.said()
    batch.check_that_it_went_on()
    assert "cannot go on from those copies" in batch.said() and not list(batch.data.glob("*/*"))


def test_failed_hosts_do_not_fail_the_job(site, monkeypatch):
    monkeypatch.setenv("SLURM_JOB_NODELIST", "n1,n2,n3")
    (site / "n3-is-down").touch()
    batch = Batch(site)
    process = begin(batch, 100_000)
    eventually(lambda: len(batch.lines()) >= 3 or process.poll() is not None, 240)
    lead_from(site, "n2")
    kill_host(site, "n2")
    process.send_signal(signal.SIGUSR1)
    assert process.wait(240) == 0, batch.said()
    assert batch.checkpointed()[0] == len(batch.lines()) - 1
    assert "starts without n3" in batch.said() and "did not reach n2" in batch.said()
    steps = (site / "steps").read_text().splitlines()
    [long_step] = [step for step in steps if "--no-kill" in step]
    assert "--oom-kill-step=0" in long_step and all("--mem=0" in step for step in steps)


def describe_job(site, **changes):
    fields = {"JobState": "RUNNING", "Requeue": 1, "Restarts": 0, "TimeLimit": "UNLIMITED"}
    words = (f"{name}={value}" for name, value in (fields | changes).items())
    (site / "job").write_text(f"JobId=1 JobName=JobState=FAILED\n   {' '.join(words)}\n")


def test_a_job_outlasts_a_host_that_dies_at_the_launch_and_uses_its_grace_time(site, monkeypatch):
    monkeypatch.setenv("SLURM_JOB_NODELIST", "n1,n2,n3")
    (site / "n2-dies").touch()
    describe_job(site)
    batch = Batch(site)
    process = begin(batch, 100_000)
    eventually(lambda: len(batch.lines()) >= 3 or process.poll() is not None, 240)
    assert "starts without n2" in batch.said()
    describe_job(site, PreemptTime="2030-01-01T00:00:00")
    for each in [*processes_of(site, "n1"), *processes_of(site, "n3")]:
        with contextlib.suppress(psutil.NoSuchProcess):
            each.terminate()  # Slurm warns every process of a step, and not the job's own.
    assert process.wait(240) == 0, batch.said()
    assert batch.checkpointed()[0] == len(batch.lines()) - 1
    assert (site / "requests").read_text() == f"requeue {os.environ['SLURM_JOB_ID']}\n"


@pytest.mark.parametrize(
    ("limit", "elapsed", "left_s"),
    [
        ("00:05:00", "00:00:05", 220),
        ("2-00:00:00", "1-23:00:00", 3300),
        ("00:20:00", "00:15:01", -1),
    ],
)
def test_a_job_keeps_five_minutes_for_its_end_or_a_quarter_of_its_time(
    site, limit, elapsed, left_s
):
    describe_job(site, TimeLimit=limit, RunTime=elapsed)
    end = ending.Ending(lambda: False)
    assert end.ask() == pytest.approx(left_s, abs=5) and end.is_near() == (left_s < 0)


def test_a_silent_host_is_given_up_only_once_slurm_has_taken_it_out_of_the_job(site):
    batch = Batch(site)
    process = begin(batch, 100_000)
    eventually(lambda: len(batch.lines()) >= 3 or process.poll() is not None, 240)
    (site / "bin/squeue").write_text(f'#!/bin/sh\n{SQUEUE}echo >>"$SITE/asked"\n')
    (asked := site / "asked").touch()
    lead_from(site, "n2")
    kill_host(site, "n2", slurm_knows=False)
    eventually(lambda: len(asked.read_text()) >= 2 or "gives up" in batch.said(), 240)
    assert "gives up" not in batch.said()
    (site / "n2-has-left").touch()
    process.send_signal(signal.SIGUSR1)
    assert process.wait(240) == 0 and "gives up on n2" in batch.said(), batch.said()


@pytest.mark.parametrize(
    ("lost", "code", "said"), [("n2", 0, "ends early"), ("n1", 1, "no controller leads")]
)
def test_a_job_that_cannot_go_on_gives_its_hosts_back(site, lost, code, said):
    """The ledger of two hosts is on the first."""
    batch = Batch(site)
    impatient = "from lockstep import cli, cluster; import lockstep.cluster.slurm.job_monitor; "
    impatient += "cluster.slurm.job_monitor.STUCK_S = 15; cli.main()"
    arguments = ["cluster", "job", *batch.command(100_000, "--stand-in")[1:]]
    with batch.log.open("w") as log:
        process = subprocess.Popen(
            [sys.executable, "-c", impatient, *arguments], stdout=log, stderr=log
        )
    eventually(lambda: len(batch.lines()) >= 3 or process.poll() is not None, 240)
    kill_host(site, lost)
    assert process.wait(240) == code and said in batch.said(), batch.said()
    assert code or batch.checkpointed()[0] == len(batch.lines()) - 1


def test_hosts_that_see_each_others_data_are_refused(site):
    batch = Batch(site)
    said = refusal("cluster", "job", *batch.command(5)[1:])
    assert "sees the files of" in said and "one shared file system" in said
    assert "--no-kill" not in (site / "steps").read_text()


def test_a_host_that_cannot_start_says_why_at_once(site, monkeypatch):
    no_etcd = "import lockstep.cluster.etcd_program as e; e.shutil.which = lambda *_, **__: None"
    (site / "sitecustomize.py").write_text(f"import sys\nif 'run' in sys.orig_argv: {no_etcd}")
    monkeypatch.setenv("PYTHONPATH", str(site), prepend=":")
    said = refusal("cluster", "job", *Batch(site).command(5)[1:], "--stand-in")
    assert "could not start n1 (" in said and "lockstep install-etcd" in said


def test_an_interface_that_the_hosts_lack_is_named(site):
    said = refusal("cluster", "start", "--slurm", "--state", site / "state", "--interface=nix0")
    assert "no interface nix0 with an IPv4 address: its interfaces are lo" in said


@pytest.mark.skipif(probe.file_system(Path("/dev/shm")) != "tmpfs", reason="needs a tmpfs")
def test_a_job_says_when_its_data_is_only_in_memory(site):
    batch = Batch(site)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as batch.data:
        assert begin(batch, 2, "--interface=lo").wait(240) == 0, batch.said()
    assert f"On n1, n2, {batch.data}" in batch.said() and "is only in memory" in batch.said()


@pytest.mark.parametrize("took_s", [0, 0.5, 3, 6, 60, 300])
def test_the_default_period_loses_at_most_15_minutes(took_s):
    assert job_monitor.period_s(took_s) + took_s <= 15 * 60
    assert took_s > 6 or took_s / job_monitor.period_s(took_s) <= 0.01
