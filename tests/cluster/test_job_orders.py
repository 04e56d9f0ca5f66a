"""A batch job's cluster confirms only what outlasts the job, whoever asks."""

import json
import shutil
import signal
import subprocess
import sys
from types import SimpleNamespace

import msgspec
import pytest

from lockstep import LockstepError, connect
from lockstep.cluster.slurm import starts, steering_notes, takeover
from lockstep.cluster.supervisor import lockstep_command
from lockstep.output import steering
from lockstep.output.folder import read_provenance
from lockstep.protocol.steering import Change, SteeringNote
from tests.client.test_doubts_in_folders import PROGRAM, RECORD
from tests.client.test_steering import OWN
from tests.cluster.batch import Batch
from tests.cluster.rig import lockstep, processes_in
from tests.cluster.test_batch_job import pytestmark, site
from tests.processes import kill
from tests.waiting import eventually

__all__ = ["pytestmark", "site"]

LATE_ORDERS = """
import runpy, shutil, time
import lockstep
from lockstep.cluster.slurm.job import Job, JobMonitor

late, watch, jobs = Job.{before}, JobMonitor._watch, []

def watching(self, follower):
    jobs.append(self)
    while self._run.status().record.published < 0:
        time.sleep(0.05)
    self._run.pause()
    watch(self, follower)

def ordering(*arguments):
    [run] = lockstep.connect(shutil.copy(jobs[0]._state.path / "access.pem", {copy!r})).runs()
    run.steer(dict(factor=10), 900_000)
    try:
        run.resume()
    except lockstep.LockstepError as error:
        print("refused:", error)
    late(*arguments)

Job.{before}, JobMonitor._watch = ordering, watching
runpy.run_module("lockstep", run_name="__main__")
"""
STEERED = [*range(14), 140, 150, 160]
FIRST, SECOND, OTHER = (Change(step, '{"k":1}') for step in (1, 2, 3))


def job_for(batch, program):
    return ["cluster", "job", program, batch.out, "--data", batch.data, "--stand-in"]


def gated(site):
    (program := site / "own.py").write_text(OWN.format(gate=str(site / "gate")))
    return program


def copy_of_access(site):
    [original] = site.glob("my out.jobs/*/access.pem")
    return shutil.copy(original, site / "elsewhere.pem")


@pytest.mark.parametrize("before", ["_fetch_snapshot_of_stop", "_stop"])
def test_after_the_last_checkpoint_a_steer_lasts_and_a_resume_is_refused(site, before):
    batch, program = Batch(site), site / "endless.py"
    program.write_text(PROGRAM.replace("steps=8", "steps=10**6, check_steering=len"))
    script = LATE_ORDERS.format(before=before, copy=str(site / "elsewhere.pem"))
    said = subprocess.check_output([sys.executable, "-c", script, *job_for(batch, program)])
    assert b"refused: only its Slurm job resumes" in said
    assert batch.checkpointed() == [len(batch.lines()) - 1] and not list(batch.data.glob("*/*"))
    assert steering.in_folder(batch.out) == (Change(900_000, '{"factor":10}'),)


def test_a_steer_by_id_outlasts_a_job_whose_own_process_never_hears_of_it(site):
    batch = Batch(site)
    command = job_for(batch, gated(site))
    with subprocess.Popen([*lockstep_command(), *command]) as process:
        try:
            eventually(lambda: batch.lines() or process.poll() is not None, 240)
            process.send_signal(signal.SIGSTOP)
            [run] = connect(copy_of_access(site)).runs()
            run.steer({"factor": 10}, 14)
        finally:
            kill(processes_in(site))
    (site / "gate").touch()
    shutil.rmtree(batch.data)
    lockstep(*command, "--give-up-copies")
    assert [json.loads(each)["x"] for each in batch.lines()] == STEERED


def test_what_would_end_with_the_job_is_not_confirmed(site, monkeypatch):
    batch, program = Batch(site), gated(site)
    process = subprocess.Popen([*lockstep_command(), *job_for(batch, program)])
    eventually(lambda: batch.lines() or process.poll() is not None, 240)
    [run] = (cluster := connect(copy_of_access(site))).runs()
    for changes in ({}, {"policy": "turns"}, {"program": program}):
        with pytest.raises(LockstepError, match="submit it again"):
            run.resume(**changes)
    with pytest.raises(LockstepError, match="submit another job"):
        cluster.submit(program)
    assert run.status().record.phase.active

    steering_notes.take(site / "my out.jobs", batch.out)  # As the next job does.
    monkeypatch.setattr(run._leader, "_patience_s", 5)
    with pytest.raises(LockstepError, match="may end with the Slurm job"):
        run.steer({"factor": 2})
    (site / "gate").touch()
    assert process.wait(240) == 0


@pytest.mark.parametrize(
    ("written", "is_its", "then"),
    [
        ((FIRST,), True, (FIRST, SECOND)),
        ((FIRST, SECOND, OTHER), True, (FIRST, SECOND, OTHER)),
        ((OTHER,), True, (FIRST, SECOND)),
        ((), False, ()),
    ],
    ids=["behind", "added to", "edited", "another run's"],
)
def test_the_next_job_takes_the_notes_of_the_folder_s_run(tmp_path, written, is_its, then):
    (tmp_path / "sim.py").write_text(PROGRAM)
    lockstep("run", tmp_path / "sim.py", "--inline", "--out", out := tmp_path / "out")
    steering.write(out, written)
    steering_notes.invite(state := tmp_path / "jobs/7.0/takeover")
    run = read_provenance(out).run if is_its else "other"
    for changes in ((FIRST, SECOND), (FIRST,)):
        note = msgspec.json.encode(SteeringNote(run=run, steering=changes))
        (state / "steering" / f"{run}.{len(changes)}").write_bytes(note)
    with pytest.raises(FileNotFoundError):
        steering_notes.take(tmp_path / "jobs", tmp_path / "jobs/writer-that-was-fenced-off/out")
    steering_notes.take(tmp_path / "jobs", out)
    assert steering.in_folder(out) == then and not (state / "steering").exists()
    assert bool(list(out.glob("superseded/*"))) == (written == (OTHER,))


def test_hosts_that_missed_a_change_are_not_taken_over_without_the_others(tmp_path, monkeypatch):
    run = SimpleNamespace(status=lambda: SimpleNamespace(record=RECORD))
    monkeypatch.setattr(takeover, "find_run", lambda *_: run.status())
    monkeypatch.setattr(takeover, "Run", lambda *_: run)
    steering.write(tmp_path, (FIRST,))
    with pytest.raises(takeover.Lacking, match="lack some of"):
        takeover.bring_to_rest(None, "run", None, tmp_path, {"n1"}, starts.Seen(), print)
