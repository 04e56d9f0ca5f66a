"""A batch job that gets every piece of the job before it, but neither keeper of its results."""

import shutil
import subprocess
from types import SimpleNamespace

import pytest

from lockstep import connect, verify
from lockstep.cluster.slurm import starts, takeover
from lockstep.cluster.supervisor import lockstep_command
from lockstep.linux.cpus import usable_cpus
from lockstep.output.output import Output
from tests.cluster.batch import Batch
from tests.cluster.rig import lockstep, processes_in, words_of
from tests.cluster.test_batch_job import pytestmark, site
from tests.cluster.test_job_copies import show_idle_hosts
from tests.cluster.test_job_takeovers import job, taken_over
from tests.processes import frozen, kill
from tests.waiting import eventually

__all__ = ["pytestmark", "site"]

NOISY = """
import os, time
import lockstep

@lockstep.task
def draw(_):
    return os.urandom(8)

@lockstep.task
def report(number, heads):
    while os.path.exists(f"{site}/hold-{{number}}"):
        time.sleep(0.05)
    return [head.hex() for head in (*heads, os.urandom(8))]

program = lockstep.Program(
    start=lambda step: step.save("head", bytes(8)),
    simulate=lambda step: step.save("head", draw(step.previous("head"))),
    analyse=lambda step: step.publish("x", report(step.number, step.gather(step.snapshot("head")))),
    partitions=1,
    steps=14,
)
"""


def is_vault(process):
    return "lockstep.vault" in words_of(process)


def kill_first_job(site, monkeypatch, behind):
    """Also returns a job's command, what gives it its hosts, and the last saved steps."""
    batch, usual = Batch(site), (srun := site / "bin/srun").read_text()

    def allot(cores):
        for host, count in cores.items():
            (site / f"{host}-cores").write_text(str(count))
        monkeypatch.setenv("SLURM_JOB_NODELIST", ",".join(cores))

    own = 'SLURM_CPUS_ON_NODE=$(cat "$SITE/$host-cores")'
    # Sorted by switch, n5 lies between the two others, which are then mates and the keepers.
    switch = "SLURM_TOPOLOGY_ADDR_PATTERN=switch.node "
    switch += "SLURM_TOPOLOGY_ADDR=$(echo $hosts | tr 135246 a-f)"
    usual = usual.replace('exec "$@"', f'exec env {switch} "$@"')
    srun.write_text(usual.replace("SLURMD_NODENAME=", f"{own} SLURMD_NODENAME="))
    show_idle_hosts(site, "n1", "n2", "n3", "n4", "n5", "n6")
    (program := site / "noisy.py").write_text(NOISY.format(site=site))
    command = ["cluster", "job", program, batch.out, "--data", batch.data, "--stand-in"]
    for step in (5, 6):
        (site / f"hold-{step}").touch()
    allot({"n3": 0, "n4": 0, "n5": 3})  # Two tasks hold a core each.
    with subprocess.Popen([*lockstep_command(), *command]) as process:
        try:
            eventually(lambda: len(batch.lines()) == 5 or process.poll() is not None, 240)
            [run] = connect(next(site.glob("my out.jobs/*/access.pem"))).runs()
            eventually(lambda: run.status().record.saved >= 7, 240)
            assert run.status().record.keepers == ("n3", "n4")
            live, disk = run.status().record.live, next(batch.data.glob("*/n5/node"))
            if "folder" in behind:
                process.kill()
            if "disk" in behind:
                with frozen(filter(is_vault, processes_in(site))):
                    shutil.copytree(disk, site / "disk")
            if behind:
                (site / "hold-5").unlink()
            if "folder" in behind:
                eventually(lambda: run.status().record.saved >= 8, 240)
            elif behind:
                eventually(lambda: len(batch.lines()) == 6, 240)
        finally:
            kill(processes_in(site))
    if "disk" in behind:  # Its disk has not heard of the last result.
        shutil.rmtree(disk)
        (site / "disk").rename(disk)
    if "results" in behind:  # Only the keepers have the last result.
        shutil.rmtree(next(disk.glob("runs/*/results")))
    for hold in site.glob("hold-*"):
        hold.unlink()
    return batch, command, allot, live


@pytest.mark.skipif(len(usable_cpus()) < 3, reason="needs three cores")
@pytest.mark.parametrize(
    ("second", "behind", "advice"),
    [
        ({"n5": 1, "n6": 1}, "", ""),
        ({"n5": 1, "n6": 1}, "disk", "n3,n4,n5"),
        ({"n1": 1, "n2": 0, "n5": 0}, "folder and results", "n1,n2,n3,n4,n5"),
        ({"n1": 1, "n2": 0, "n5": 0}, "folder", ""),
    ],
    ids=["level", "behind", "moved", "moved, with the result beside its piece"],
)
def test_it_goes_on_or_leaves_the_copies_fit_for_the_job_that_it_advises(
    site, monkeypatch, second, behind, advice
):
    batch, command, allot, _ = kill_first_job(site, monkeypatch, behind)
    before = batch.lines()

    allot(second)
    if advice:
        refused = lockstep(*command, check=False)
        assert "takes over" in refused.stdout and f"--nodelist={advice}`" in refused.stderr
        allot({host: int(host >= "n3") for host in advice.split(",")})
    done = lockstep(*command)
    assert batch.lines()[: len(before)] == before and len(batch.lines()) == 14, done.stdout
    assert not (batch.out / "superseded").exists()


@pytest.mark.skipif(len(usable_cpus()) < 4, reason="needs four cores")
def test_a_result_that_only_its_keepers_had_is_no_obstacle_after_a_takeover_is_killed(
    site, monkeypatch
):
    """That takeover has made the result again, so the run has two histories."""
    batch, command, allot, live = kill_first_job(site, monkeypatch, "folder and disk")
    before = batch.lines()
    (hold := site / "hold-7").touch()
    allot({"n5": 2, "n6": 2})  # The held task takes a core on either.
    with job(site, *command):
        eventually(lambda: (record := taken_over(site)) and record.published == 6, 100)
    hold.unlink()
    allot({"n3": 0, "n4": 0, "n5": 1, "n6": 1})
    done = lockstep(*command)
    assert batch.lines()[:5] == before and len(batch.lines()) == 14, done.stdout
    with Output(batch.out) as output:
        assert all(output.seal_at(each.step).snapshot == each.digest.hex() for each in live)
    assert verify(batch.out).problems == []


def test_a_former_keeper_does_not_stand_in_for_the_present_ones(tmp_path, monkeypatch):
    keepers = ("n1", "n3")
    record = SimpleNamespace(
        attempt=1, published=4, last_credited=8, keepers=keepers, archives=(*keepers, "n2")
    )
    run = SimpleNamespace(status=lambda: SimpleNamespace(record=record))
    monkeypatch.setattr(takeover, "Leader", lambda _: None)
    monkeypatch.setattr(takeover, "find_run", lambda *_: record)
    monkeypatch.setattr(takeover, "Run", lambda *_: run)
    monkeypatch.setattr(takeover.folder, "last_step", lambda _: 5)
    with pytest.raises(takeover.Lacking, match="only n1, n3 can have result 5"):
        takeover.bring_to_rest(None, "run", None, tmp_path, {"n2", "n4"}, starts.Seen(), print)
