"""A user's defaults for Slurm's commands change none of those that Lockstep runs."""

import os

import msgspec
import pytest

from lockstep.cluster.hosts import remote
from lockstep.cluster.hosts.hosts import ClusterFile
from lockstep.cluster.slurm import slurm

DEFAULTS = (
    *("SRUN_OUTPUT", "SRUN_INPUT", "SRUN_ERROR", "SRUN_CONTAINER", "SLURM_TIMELIMIT"),
    *("SLURM_BCAST", "SLURM_OF_A_LATER_RELEASE", "SLURMD_DEBUG", "SLURM_CLUSTERS"),
    *("SINFO_PARTITION", "SQUEUE_STATES", "SCONTROL_FEDERATION", "SCANCEL_INTERACTIVE"),
)
NEEDED = ("SLURM_CONF", "SLURM_JOB_ID", "SLURM_JOB_NODELIST", "SLURM_NETWORK", "OMP_NUM_THREADS")
Named = msgspec.defstruct("Named", ["name"])
HOSTS = ClusterFile(hosts=["n1", "n2"], data="/data")
ACTIONS = {
    "step": lambda to: remote.begin_slurm_step("python", ["n1"], to, to / "log", []).wait(),
    "sentinel": lambda to: remote.begin_on("n1", [], to / "log").wait(),
    "probe": lambda to: remote.through_slurm(HOSTS, [Named("n1")], "probe"),
    "hosts": lambda to: remote.read_allocation(None),
    "lost": lambda to: remote.lost_to_slurm({"n1"}),
    "state": lambda to: slurm.Start.this().state(),
    "cancel": lambda to: slurm.Start.this().cancel(),
}


@pytest.mark.parametrize("action", ACTIONS)
def test_a_command_gets_the_site_and_the_job_but_no_default(tmp_path, monkeypatch, action):
    for name in ("srun", "sinfo", "squeue", "scontrol", "scancel"):
        (tmp_path / name).write_text(f"#!/bin/sh\nenv >>'{tmp_path}/seen'\n")
        (tmp_path / name).chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=os.pathsep)
    for name in (*DEFAULTS, *NEEDED):
        monkeypatch.setenv(name, "7")
    ACTIONS[action](tmp_path)
    seen = {line.partition("=")[0] for line in (tmp_path / "seen").read_text().splitlines()}
    assert seen.issuperset(NEEDED) and seen.isdisjoint(DEFAULTS)
