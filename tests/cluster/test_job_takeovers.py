"""A takeover that is slow to start or is cut short, or whose run has lost something for good."""

import contextlib
import shutil
import subprocess
import sys
from types import SimpleNamespace

import pytest

from lockstep import LockstepError, connect
from lockstep.cluster.slurm import starts, takeover
from lockstep.cluster.supervisor import lockstep_command
from lockstep.linux.cpus import usable_cpus
from lockstep.output import folder, pending
from lockstep.output.output import Output
from lockstep.protocol.record import Phase
from tests.cluster.batch import Batch
from tests.cluster.rig import lockstep, processes_in
from tests.cluster.test_batch_job import pytestmark, site
from tests.cluster.test_job_copies import run_chain, seen, write_chain
from tests.processes import kill
from tests.waiting import eventually

__all__ = ["pytestmark", "site"]

LATE = """(case "$*" in *note-attempts*)
    while [ -e "$SITE/$host-is-late" ]; do sleep 0.1; done ;; esac
    SLURMD_NODENAME=$host exec "$@") &"""

# A job gives a late host up after a minute, which a slow machine can need for the rest.
PATIENT = """
import math, runpy
from lockstep.cluster import launch

launch.START_S = launch._STRAGGLER_S = math.inf
runpy.run_module("lockstep", run_name="__main__")
"""

CUT_OFF = """
import runpy
from lockstep.client import links
from lockstep.cluster.slurm import takeover

class Cut:
    refusals = 6

    def __new__(cls, *arguments):
        cls.refusals -= 1
        if cls.refusals >= 0:
            raise TimeoutError
        return Client(*arguments)

Client, links.VaultClient, takeover.VaultClient = links.VaultClient, Cut, Cut
runpy.run_module("lockstep", run_name="__main__")
"""


def command(batch, program):
    return ["cluster", "job", program, batch.out, "--data", batch.data, "--stand-in"]


@contextlib.contextmanager
def job(site, *words, start=None):
    """It is killed in the end, with its cluster."""
    with subprocess.Popen([*(start or lockstep_command()), *words]) as process:
        try:
            yield process
        finally:
            kill(processes_in(site))


def taken_over(site):
    """The record of the run in the latest takeover, if its cluster answers."""
    with contextlib.suppress(LockstepError, ValueError):
        newest = max(site.glob("*.jobs/*/takeover/access.pem"), key=lambda p: p.stat().st_mtime)
        [status] = connect(newest).status().runs
        return status.record


@pytest.mark.skipif(len(usable_cpus()) < 4, reason="needs four cores")
@pytest.mark.parametrize("is_changed", [False, True])
def test_the_run_neither_goes_far_nor_moves_unnoted_while_a_host_is_late(
    site, monkeypatch, is_changed
):
    batch, srun = Batch(site), site / "bin/srun"
    srun.write_text(srun.read_text().replace('SLURMD_NODENAME=$host "$@" &', LATE))
    words = command(batch, write_chain(site, steps=100_000))
    with job(site, *words) as process:
        eventually(lambda: batch.lines() or process.poll() is not None, 240)
    before = batch.lines()

    write_chain(site, steps=100_000, exact_steps=int(is_changed))
    monkeypatch.setenv("SLURM_JOB_NODELIST", "n1,n2,n3,n4")
    (late := site / "n4-is-late").touch()
    with job(site, *words, start=(sys.executable, "-c", PATIENT)) as process:
        eventually(lambda: (record := taken_over(site)) and record.phase.stopped, 240)
        earlier = starts.of_run(site / "my out.jobs", (old := taken_over(site)).id)
        assert earlier.note.holders == ("n1", "n2", "n3", "n4")
        late.unlink()
        eventually(lambda: batch.checkpointed() or process.poll() is not None, 240)
    assert batch.checkpointed()[0] >= old.saved and batch.lines()[: len(before)] == before
    assert len(folder.read_provenance(batch.out).versions) == 1 + is_changed


@pytest.mark.skipif(len(usable_cpus()) < 4, reason="needs four cores")
def test_a_run_that_was_cancelled_for_a_change_goes_on_if_that_is_taken_back(site, monkeypatch):
    batch, srun = Batch(site), site / "bin/srun"
    srun.write_text(srun.read_text().replace('SLURMD_NODENAME=$host "$@" &', LATE))
    (hold := site / "hold").touch()
    hang = f"(number == 3 and os.path.exists({str(hold)!r}) and time.sleep(1e6) or None)"
    with job(site, *(words := command(batch, write_chain(site, hang)))) as process:
        eventually(lambda: (batch.lines() and 3 in seen(site)) or process.poll() is not None, 240)

    write_chain(site, hang, exact_steps=1)
    monkeypatch.setenv("SLURM_JOB_NODELIST", "n1,n2,n3,n4")
    (site / "n4-is-late").touch()
    with job(site, *words, start=(sys.executable, "-c", PATIENT)):
        eventually(lambda: (record := taken_over(site)) and record.phase is Phase.CANCELLED, 240)

    hold.unlink()
    write_chain(site, hang)
    monkeypatch.setenv("SLURM_JOB_NODELIST", "n1,n2,n3")
    assert "cannot go on" not in lockstep(*words).stdout and len(batch.lines()) == 12


@pytest.mark.parametrize("hosts", ["n1,n2", "n1,n3"])
def test_a_kept_snapshot_that_no_checkpoint_brings_back_costs_no_saved_step(
    site, monkeypatch, hosts
):
    batch, program = Batch(site), write_chain(site, steps=100_000)
    program.write_text(program.read_text().replace("keep_last=True", "keep_every=50_000"))
    with job(site, *(words := command(batch, program)), "--checkpoint-every=1") as process:
        eventually(lambda: batch.checkpointed() or process.poll() is not None, 240)
    snapshot = batch.out / "snapshots/step-000000.snapshot"
    snapshot.rename(snapshot.with_suffix(".lost")).write_text("it is gone")
    for kept in batch.data.glob("*/*/node/runs/*/kept"):
        shutil.rmtree(kept)
    first, before = folder.read_provenance(batch.out).run, batch.lines()
    monkeypatch.setenv("SLURM_JOB_NODELIST", hosts)
    with job(site, *words, *["--give-up-copies"] * (hosts != "n1,n2")) as process:
        eventually(lambda: folder.read_provenance(batch.out).run != first or process.poll(), 240)
    assert batch.lines()[: len(before)] == before and not (batch.out / "superseded").exists()
    assert batch.checkpointed()[0] >= len(before)


def test_hosts_that_are_silent_for_a_while_are_not_taken_to_lack_what_they_have(site, monkeypatch):
    batch, program = Batch(site), write_chain(site, steps=100_000)
    program.write_text(program.read_text().replace("keep_last=True", "keep_every=50_000"))
    with job(site, *(words := command(batch, program))) as process:
        eventually(lambda: batch.lines() or process.poll() is not None, 240)
        eventually(lambda: not pending.steps(batch.out), 240)  # A snapshot follows its line.
    before, snapshot = batch.lines(), batch.out / "snapshots/step-000000.snapshot"
    snapshot.rename(snapshot.with_suffix(".lost")).write_text("it has yet to come")
    first = folder.read_provenance(batch.out).run
    with job(site, *words, start=(sys.executable, "-c", CUT_OFF)) as process:
        eventually(lambda: folder.read_provenance(batch.out).run != first or process.poll(), 240)
    assert batch.checkpointed() and snapshot.exists() and batch.lines()[: len(before)] == before


@pytest.mark.parametrize(("checkpointed", "goes_on"), [(-1, False), (3, False), (4, True)])
def test_lost_results_send_a_job_back_only_if_that_makes_them_again(
    tmp_path, checkpointed, goes_on
):
    with Output(tmp_path) as output:
        output.claim(folder.Provenance(run="r", name="r", partitions=1, steps=12, identity={}))
    (tmp_path / folder.RESULTS).write_text("".join(f'{{"step":{n}}}\n' for n in (0, 1, 2, 5, 6)))
    (tmp_path / folder.GAPS).write_text('[{"first": 3, "last": 4, "reason": "they are gone"}]')
    record = SimpleNamespace(published=6, phase=Phase.PAUSED)
    checkpoints = SimpleNamespace(out=tmp_path, last_step=checkpointed)
    assert takeover._is_past_mending(record, checkpoints) is goes_on


def test_a_folder_that_has_lost_a_kept_snapshot_is_no_success(site):
    batch = Batch(site)
    assert run_chain(batch, steps=3).returncode == 0
    (batch.out / "snapshots/step-000000.lost").write_text("a kept snapshot is gone")
    again = run_chain(batch, steps=3)
    assert again.returncode == 1 and "but a kept snapshot is gone" in again.stderr
