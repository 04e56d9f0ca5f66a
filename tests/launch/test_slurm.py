"""Real Slurm: three slurmd, in a network namespace that has nothing but loopback."""

import contextlib
import os
import shutil
import socket
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from lockstep.node.cpus import usable_cpus
from tests.launch.batch import Batch
from tests.launch.rig import alive, processes_in
from tests.waiting import eventually

CONFIGURATION = """\
ClusterName=test
SlurmctldHost={host}(127.0.0.1)
SlurmUser=root
AuthInfo=socket={folder}/munge
StateSaveLocation={folder}/state
SlurmdSpoolDir={folder}/spool-%n
SlurmctldPidFile={folder}/slurmctld.pid
SlurmdPidFile={folder}/%n.pid
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
SelectType=select/cons_tres
SelectTypeParameters=CR_Core_Memory
DefMemPerCPU=4000
PrivateData=nodes
PreemptType=preempt/partition_prio
PreemptMode=REQUEUE
SlurmdParameters=config_overrides
SchedulerParameters=batch_sched_delay=0
MailProg=/bin/true
ReturnToService=2
NodeName=n[1-3] NodeHostname={host} NodeAddr=127.0.0.1 Port=[7001-7003] CPUs=1 RealMemory=4000
PartitionName=all Nodes=ALL Default=YES State=UP
PartitionName=urgent Nodes=ALL PriorityTier=2 State=UP
"""


def is_possible():
    tools = ("slurmctld", "slurmd", "sbatch", "munged", "unshare", "nsenter", "ip", "setpriv")
    if os.geteuid() != 0 or not all(map(shutil.which, tools)):
        return False
    return subprocess.run(["unshare", "--net", "true"], capture_output=True).returncode == 0


pytestmark = [
    pytest.mark.skipif(not is_possible(), reason="needs Slurm, munge, root and namespaces"),
    pytest.mark.skipif(len(usable_cpus()) < 2, reason="needs two cores"),
    pytest.mark.xdist_group("real-cores"),
]


@pytest.fixture
def slurm(etcd_program):
    """Runs a Slurm command, and returns its output."""
    with contextlib.ExitStack() as held:
        folder = Path(held.enter_context(tempfile.TemporaryDirectory()))  # Short, for sockets.
        host = socket.gethostname().partition(".")[0]
        (folder / "slurm.conf").write_text(CONFIGURATION.format(host=host, folder=folder))
        (folder / "key").write_bytes(os.urandom(64))
        (folder / "key").chmod(0o600)
        # PrivateData hides nothing from root, so jobs get the `sinfo` that a user would.
        folder.chmod(0o755)
        (folder / "bin").mkdir()
        sinfo = shutil.which("sinfo")
        (folder / "bin/sinfo").write_text(f'#!/bin/sh\nexec setpriv --reuid=65534 {sinfo} "$@"\n')
        (folder / "bin/sinfo").chmod(0o755)
        path = f"{folder}/bin:{os.environ['PATH']}"
        environment = {**os.environ, "SLURM_CONF": str(folder / "slurm.conf"), "PATH": path}
        options = {"env": environment, "text": True}

        def start(*command, **more):
            process = held.enter_context(subprocess.Popen(command, **options, **more))
            held.callback(process.kill)
            return process

        def call(*command):
            return subprocess.check_output([*inside, *map(str, command)], **options).strip()

        # Slurm's resolver wants a second address.
        network = "ip link set lo up && ip addr add 127.0.0.2/8 dev lo && echo up && exec sleep inf"
        holder = start("unshare", "--net", "sh", "-c", network, stdout=subprocess.PIPE)
        assert holder.stdout.readline() == "up\n"
        inside = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]
        files = (f"--{name}-file={folder}/{name}" for name in ("key", "pid", "seed"))
        start("munged", "--foreground", "--force", f"--socket={folder}/munge", *files)
        eventually((folder / "munge").exists)
        start(*inside, "slurmctld", "-D")
        for name in ("n1", "n2", "n3"):
            start(*inside, "slurmd", "-D", "-N", name)
        eventually(lambda: call(sinfo, "-h", "-p", "all", "-o", "%D %t") == "3 idle")
        assert "n1" not in call("sh", "-c", "sinfo --Node --all 2>&1; true")
        held.callback(eventually, lambda: not call("squeue", "-h"))
        held.callback(call, "scancel", "--user=root")
        yield call


def lost_to_slurm(slurm, job):
    script = "from lockstep.cluster import remote; print([*remote.lost_to_slurm({'n1', 'n3'})])"
    return slurm("env", f"SLURM_JOB_ID={job}", sys.executable, "-c", script)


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
    job = submit(["n1", "n3"], 100_000, "--interface=lo")
    await_steps_beyond_a_new_checkpoint(job)
    assert lost_to_slurm(slurm, job) == "[]"
    slurm("scontrol", "update", "NodeName=n3", "State=DOWN", "Reason=test")
    assert lost_to_slurm(slurm, job) == "['n3']"
    slurm("scancel", "--batch", "--signal=USR1", job)  # What the time limit's warning does.
    finish(job, "COMPLETED")
    batch.check_that_it_went_on()
    assert "Submit the same job again" in batch.said() and not list(batch.data.glob("*/n1"))
    slurm("sh", "-c", "scontrol update NodeName=n3 State=RESUME; true")  # It may be back already.

    batch.note_the_end()
    steps = len(batch.lines()) + 10
    nodes = ["n1", "n2", "n3"] if len(usable_cpus()) >= 3 else ["n2", "n3"]
    finish(submit(nodes, steps), "COMPLETED")
    assert batch.check_that_it_went_on() == [] and len(batch.lines()) == steps
    assert f"{len(nodes)} nodes" in batch.said() and not list(batch.data.glob("*/*"))
