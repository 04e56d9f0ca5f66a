"""Runs `lockstep cluster host ACTION` on each of a cluster's hosts, over SSH or through Slurm."""

import os
import shlex
import socket
import subprocess
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Protocol

import msgspec

from lockstep.cluster import daemon
from lockstep.cluster.hosts.hosts import ClusterFile, Host, is_loopback
from lockstep.cluster.hosts.slurm_variables import without_defaults
from lockstep.cluster.supervisor import lockstep_command
from lockstep.errors import LockstepError
from lockstep.words import few

_AT_ONCE = 32
_ACTION_S = 90.0

Outcome = tuple[bool, str]
"""Whether an action worked, and then its output, or else one line about why not."""


class Request(Protocol):
    """A host's share, or another structure for its standard input."""

    @property
    def name(self) -> str: ...
    @property
    def address(self) -> str: ...


def over_ssh(cluster: ClusterFile, requests: Sequence[Request], action: str) -> dict[str, Outcome]:
    """A share goes through standard input, so its keys are on no command line."""

    def act(request: Request) -> Outcome:
        command = [*lockstep_command(cluster.python), "cluster", "host", action, "-"]
        is_here = is_loopback(request.address) or request.address == socket.gethostname()
        if cluster.ssh or not is_here:
            options = ["-o", "BatchMode=yes", "-o", "ConnectTimeout=10"]
            command = [*(cluster.ssh or ["ssh"]), *options, request.address, shlex.join(command)]
        return call(command, msgspec.json.encode(request))

    return _on_each(requests, act)


def through_slurm(
    cluster: ClusterFile, requests: Sequence[Request], action: str
) -> dict[str, Outcome]:
    """One step for each host, as Slurm refuses a whole step if one of its hosts is down."""

    def act(request: Request) -> Outcome:
        command = [*lockstep_command(cluster.python), "cluster", "host", action, "-"]
        return call([*_srun_beside(request.name), *command], msgspec.json.encode(request))

    return _on_each(requests, act)


def begin_on(name: str, arguments: list[str], log: Path) -> subprocess.Popen[bytes]:
    """Starts `lockstep ARGUMENTS` on one host of the job."""
    return daemon.spawn([*_srun_beside(name), *lockstep_command(), *arguments], log)


def begin_slurm_step(
    python: str, names: list[str], shares: Path, log: Path, options: list[str]
) -> subprocess.Popen[bytes]:
    """One step holds all hosts, and stays: Slurm ends whatever a step leaves behind."""
    command = [*lockstep_command(python), "cluster", "host", "run", *options]
    script = f'exec {shlex.join(command)} {shlex.quote(str(shares))}/"$SLURMD_NODENAME".json'
    outlast_a_host = ["--no-kill", "--kill-on-bad-exit=0", "--wait=0"]
    # Under OOMKillStep, one worker's death would end every host. Only a new srun has the option.
    if "--oom-kill-step" in ask_slurm(["srun", "--help"])[1]:
        outlast_a_host.append("--oom-kill-step=0")
    srun = without_defaults(["SLURM_OOM_KILL_STEP=0", *_srun(names), *outlast_a_host])
    return daemon.spawn([*srun, "/bin/sh", "-c", script], log)  # The job may have no PATH.


def slurm_job() -> int:
    if not (job := os.environ.get("SLURM_JOB_ID")):
        raise LockstepError("this is not a Slurm allocation: run it under sbatch or salloc")
    return int(job)


def slurm_start() -> str:
    """Names this start of the job, such as `4242.0`. A requeued job keeps its id."""
    return f"{slurm_job()}.{os.environ.get('SLURM_RESTART_COUNT') or 0}"


def slurm_data(data: str | None, start: str) -> str:
    """Each start has its own, so that a requeued job does not revive its earlier run."""
    scratch = os.environ.get("SLURM_TMPDIR") or os.environ.get("TMPDIR") or "/tmp"
    return f"{data or scratch}/lockstep-{start}"


def read_allocation(data: str | None) -> ClusterFile:
    """The hosts have no addresses where `PrivateData=nodes` hides them."""
    job, nodes = slurm_job(), os.environ["SLURM_JOB_NODELIST"]
    worked, output = ask_slurm(
        ["sinfo", "--noheader", "--Node", "--all", "-n", nodes, "-o", "%N %o"]
    )
    if worked and output.strip():
        lines = map(str.split, output.splitlines())
        hosts = {name: Host(address=address) for name, address in lines}
    else:
        worked, output = ask_slurm(
            ["scontrol", "show", "hostnames", nodes]
        )  # It only expands them.
        if not worked:
            raise LockstepError(f"cannot read the allocation: {output}")
        hosts = {name: Host() for name in output.split()}
    return ClusterFile(
        hosts=list(hosts),
        host=hosts,
        confine=False,  # A job has one user.
        data=slurm_data(data, slurm_start()),
        port=10_000 + job % 400 * 50,  # Jobs may share a host. All are below the kernel's own.
    )


def lost_to_slurm(names: set[str]) -> set[str]:
    """Those hosts that Slurm has taken out of the job. If it does not answer, there are none."""
    worked, nodes = ask_slurm(["squeue", "--noheader", f"--jobs={slurm_job()}", "--format=%N"])
    if worked and nodes.strip():
        worked, left = ask_slurm(["scontrol", "show", "hostnames", nodes.strip()])
        if worked and left.strip():
            return names.difference(left.split())
    return set()


def _srun(names: list[str]) -> list[str]:
    return [
        "srun",
        f"--nodelist={','.join(names)}",
        f"--nodes={len(names)}",
        f"--ntasks={len(names)}",
        "--ntasks-per-node=1",
        "--whole",
        "--overlap",
        "--mem=0",  # All of the job's memory, and other steps may have it too, also before 22.05.
        "--cpu-bind=none",  # The mask is then all that the job has on the host.
        "--mpi=none",
        "--export=ALL",
        "--quiet",
    ]


def _srun_beside(name: str) -> list[str]:
    """Before 22.05, a step with GPUs and the long step would wait for each other."""
    no_devices = ["--gres=none"] if "SLURM_JOB_GPUS" in os.environ else []
    return without_defaults([*_srun([name]), *no_devices])


def _on_each(requests: Sequence[Request], act: Callable[[Request], Outcome]) -> dict[str, Outcome]:
    with ThreadPoolExecutor(_AT_ONCE) as pool:
        return dict(zip((each.name for each in requests), pool.map(act, requests), strict=True))


def ask_slurm(command: list[str], timeout_s: float = _ACTION_S) -> Outcome:
    return call(without_defaults(command), timeout_s=timeout_s)


def call(command: list[str], given: bytes = b"", timeout_s: float = _ACTION_S) -> Outcome:
    try:
        done = subprocess.run(command, input=given, capture_output=True, timeout=timeout_s)
    except subprocess.TimeoutExpired:
        return False, f"no answer in {timeout_s:.0f} s"
    except OSError as error:
        return False, f"cannot run {command[0]}: {error.strerror}"
    if done.returncode == 0:
        return True, done.stdout.decode(errors="replace")
    lines = done.stderr.decode(errors="replace").strip().splitlines()
    lines = [line for line in lines if line.startswith("Error: ")] or lines
    return False, lines[-1].removeprefix("Error: ") if lines else f"status {done.returncode}"


def listed(problems: dict[str, str]) -> str:
    return few([f"{name} ({problem})" for name, problem in problems.items()])
