"""The batch job under real Slurm, on three separate hosts."""

import shutil
import sys

import pytest

from lockstep.linux.cpus import usable_cpus
from tests.cluster.batch import Batch
from tests.cluster.rig import alive, processes_in
from tests.cluster.slurm_site import Site, is_possible
from tests.waiting import eventually

pytestmark = [
    pytest.mark.skipif(not is_possible(), reason="needs Slurm, munge, root and namespaces"),
    pytest.mark.skipif(len(usable_cpus()) < 2, reason="needs two cores"),
    pytest.mark.real_cores,
]


@pytest.fixture
def slurm(etcd_program):
    with Site() as site:
        site.start()
        yield site


def lost_to_slurm(slurm, job):
    script = "from lockstep.cluster.hosts import remote; "
    script += "print([*remote.lost_to_slurm({'n1', 'n3'})])"
    return slurm(
        "env", f"SLURM_JOB_ID={job}", "SQUEUE_STATES=PENDING", sys.executable, "-c", script
    )


DEFAULTS = [
    *("SLURM_EXACT=1", "SLURM_LABELIO=1", "SLURM_STDOUTMODE=none", "SLURM_GRES=gpu:8"),
    *("SLURM_TASK_PROLOG=/bin/false", "SLURM_SRUN_MULTI=1", "SLURM_THREADS_PER_CORE=4"),
    *("SLURM_DISTRIBUTION=arbitrary", "SLURM_HOSTFILE=/none", "SLURM_CLUSTERS=other"),
    *("SLURM_MEM_PER_GPU=1", "SLURM_CPUS_PER_GPU=9", "SINFO_PARTITION=none"),
]


@pytest.mark.parametrize("users_variables", [[], DEFAULTS], ids=len)
def test_the_racks_are_the_leaf_switches(slurm, users_variables):
    script = "from lockstep.cluster.slurm.allocation import describe; "
    script += f"found = describe('{slurm.disk}', False, None, len); "
    script += "print(found.cluster.racks, found.without(['n2']).cluster.racks)"
    python = ["env", *users_variables, sys.executable]
    found = slurm("salloc", "--quiet", "--nodes=3", *python, "-c", script)
    assert found == "{'spine.odd': ['n1', 'n3'], 'spine.even': ['n2']} {}"


def test_jobs_go_on_after_a_preemption_a_cancel_and_a_failed_host(slurm, tmp_path):
    batch = Batch(tmp_path)

    def submit(nodes, steps, *more):
        place = [f"--nodelist={','.join(nodes)}", f"--nodes={len(nodes)}"]
        command = batch.command(steps, "--stand-in", "--checkpoint-every=2", *more)
        return slurm("sbatch", "--parsable", f"--output={batch.log}", *place, *command)

    def state(job):
        return slurm("squeue", "-h", "--states=all", "-j", job, "-o", "%T")

    def await_steps_beyond_a_new_checkpoint(job):
        batch.await_steps_beyond_a_new_checkpoint(lambda: state(job) in ("PENDING", "RUNNING"))

    def finish(job, expected):
        eventually(lambda: not slurm("squeue", "-h"), 240)
        assert state(job) == expected and not alive(processes_in(batch.data)), batch.said()

    job = submit(["n1", "n2"], 100_000)
    await_steps_beyond_a_new_checkpoint(job)
    urgent = ["--partition=urgent", "--nodes=3", "--output=/dev/null", "--wrap=true"]
    preemptor = slurm("sbatch", "--parsable", *urgent)
    eventually(lambda: state(preemptor) == "COMPLETED", 240)
    batch.note_a_kill()
    slurm("scontrol", "update", f"JobId={job}", "StartTime=now")  # Or Slurm waits two minutes.
    await_steps_beyond_a_new_checkpoint(job)
    batch.check_that_it_went_on()
    assert [each.parent.name for each in batch.data.glob("*/n1")] == [f"lockstep-{job}.1"]

    slurm("scancel", job)
    finish(job, "CANCELLED")
    batch.note_the_end()
    shutil.rmtree(batch.data)  # As at a site that clears its disks after each job.
    job = submit(["n1", "n3"], 100_000, "--interface=eth0", "--give-up-copies")
    await_steps_beyond_a_new_checkpoint(job)
    assert lost_to_slurm(slurm, job) == "[]"
    slurm("scontrol", "update", "NodeName=n3", "State=DOWN", "Reason=test")
    assert lost_to_slurm(slurm, job) == "['n3']"
    slurm("scancel", "--batch", "--signal=USR1", job)
    finish(job, "COMPLETED")
    batch.check_that_it_went_on()
    # The host that is left may have made one more step, and keeps its copies only then.
    kept = list(batch.data.glob("*/n1"))
    assert "Submit the same job again" in batch.said()
    assert len(kept) == ("waits for a second machine, and is left out" in batch.said())
    slurm("sh", "-c", "scontrol update NodeName=n3 State=RESUME; true")  # It may be back already.

    batch.note_the_end()
    steps = len(batch.lines()) + 10
    nodes = ["n1", "n2", "n3"] if len(usable_cpus()) >= 3 else ["n2", "n3"]
    order = ["--give-up-copies"] * ("n1" not in nodes)  # For the step that only n1 may have.
    finish(submit(nodes, steps, *order), "COMPLETED")
    assert batch.check_that_it_went_on() == [] and len(batch.lines()) == steps
    assert f"{len(nodes)} nodes" in batch.said()
    assert list(batch.data.glob("*/*")) == ([] if "n1" in nodes else kept)
    assert "n1" in nodes or not kept or "left on n1 are no longer needed" in batch.said()


def test_a_job_asks_for_the_hosts_that_have_the_copies(slurm, tmp_path):
    slurm.show_nodes()
    batch = Batch(tmp_path)
    command = batch.command(100_000, "--stand-in", "--checkpoint-every=1000")
    submit = ["sbatch", "--parsable", f"--output={batch.log}"]
    first = slurm(*submit, "--nodelist=n1,n2", *command)
    eventually(lambda: len(batch.lines()) >= 5, 240)
    slurm("scancel", first)
    eventually(lambda: not slurm("squeue", "-h"), 240)
    batch.note_a_kill()
    shutil.rmtree(next(batch.data.glob("*/n1")))  # Only n2 is left, and another job has it.
    other = slurm("sbatch", "--parsable", "--nodelist=n2", "--output=/dev/null", "--wrap=sleep 999")
    eventually(lambda: slurm("squeue", "-h", "-j", other, "-o", "%T") == "RUNNING", 240)
    job = slurm(*submit, *command)
    eventually(lambda: "ReqNodeList=n2" in slurm("scontrol", "show", "job", job).split(), 240)
    slurm("scancel", other)
    eventually(batch.said, 240, lambda said: "goes on from" in said or "Error" in said)
    slurm("scancel", "--batch", "--signal=USR1", job)
    eventually(lambda: not slurm("squeue", "-h"), 240)
    assert batch.check_that_it_went_on() == [] and not batch.superseded_lines()


@pytest.mark.parametrize("is_cut_off", [True, False])
def test_a_job_that_loses_its_first_host_goes_on_from_the_copies_on_the_others(
    slurm, tmp_path, is_cut_off
):
    """Cut off, the job's process lives on and holds the output folder. Otherwise Slurm kills it."""
    batch = Batch(tmp_path)
    batch.data = slurm.disk
    command = batch.command(100_000, "--checkpoint-every=1000")
    job = slurm("sbatch", "--parsable", f"--output={batch.log}", "--nodes=2-3", *command)
    eventually(lambda: len(batch.lines()) >= 5, 240)
    if is_cut_off:
        slurm.cut("n1")
    slurm("scontrol", "update", "NodeName=n1", "State=DRAIN", "Reason=test")  # It must stay out.
    slurm("scontrol", "update", "NodeName=n1", "State=DOWN", "Reason=test")
    batch.note_a_kill()
    eventually(batch.said, 240, lambda said: "goes on from" in said or "Error" in said)
    slurm("scancel", "--batch", "--signal=USR1", job)
    eventually(lambda: not slurm("squeue", "-h"), 240)
    fields = slurm("scontrol", "show", "job", job).split()
    assert {"JobState=COMPLETED", "Restarts=1", "NodeList=n[2-3]"} <= set(fields), batch.said()
    assert batch.check_that_it_went_on() == [] and not batch.superseded_lines()
    assert "is now told to exit" in batch.said() or not is_cut_off
