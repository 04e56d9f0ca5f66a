"""Holds a node's memory to the formula in docs/operating/sizing.md, measured from outside."""

import contextlib
import os
import signal
from pathlib import Path

import psutil
import pytest

import lockstep
from lockstep.client.leader import Leader
from lockstep.cluster.local.local import LocalCluster

MB = 1_000_000
LAG_LIMIT = 3
NODES, CORES = 3, 2
FIXED_BYTES = 100 * MB  # The agent and the vault.
SLAB_BYTES_PER_CORE = 8 * MB


def allowed_for_blocks(share_bytes):
    return (LAG_LIMIT + 3) * share_bytes + CORES * SLAB_BYTES_PER_CORE


def arena_bytes(pid):
    """Pages are reused and not given back during a run, so this is also the peak."""
    sizes = {}
    for link in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if "arena" in str(link.readlink()):
                status = link.stat()
                sizes[status.st_ino] = 512 * status.st_blocks
    return sum(sizes.values())


def private_bytes(pid):
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return 1024 * next(int(line.split()[1]) for line in lines if line.startswith("RssAnon"))


def submit(local, folder, partitions, piece_bytes, steps=24):
    """The analysis has one slow task a step, so the simulation always waits at the lag limit."""
    (path := folder / "run.toml").write_text(
        f'app = "synthetic"\nmode = "sleep"\nsteps = {steps}\npartitions = {partitions}\n'
        "halo_bytes = 1024\ntile_bytes = 1024\nresult_bytes = 0\n"
        "[sim]\ncost = 0.001\n[analysis]\ncost = 0.25\ntasks = 1\n"
        f"[piece]\nbytes = {piece_bytes}\n"
    )
    cluster = lockstep.Cluster(Leader(local.access, 120))
    return cluster.submit(path, policy="lend", nodes_min=NODES)


def vault_of(agent):
    for child in psutil.Process(agent).children():
        with contextlib.suppress(psutil.NoSuchProcess):  # The fork server ends with the run.
            if "lockstep.vault" in child.cmdline():
                return child.pid
    raise AssertionError("the node has no vault")


@pytest.mark.parametrize(("each", "piece_bytes"), [(1, 24 * MB), (2, 5 * MB), (4, 200_000)])
def test_memory_stays_within_the_formula_at_the_lag_limit(tmp_path, each, piece_bytes):
    with LocalCluster(tmp_path / "state", NODES, CORES, virtual=True) as local:
        run = submit(local, tmp_path, NODES * each, piece_bytes)
        blocks = fixed = 0
        for _ in run.results():
            for name, pid in local.pids().items():
                if name.startswith("node"):
                    vault = [vault_of(pid)]
                    fixed = max(fixed, sum(map(private_bytes, [pid, *vault])))
                    blocks = max(blocks, arena_bytes(pid))
        assert LAG_LIMIT * each * piece_bytes < blocks <= allowed_for_blocks(each * piece_bytes)
        assert fixed <= FIXED_BYTES


def test_a_recovery_does_not_hold_two_generations_of_blocks(tmp_path):
    piece_bytes = 12 * MB
    with LocalCluster(tmp_path / "state", NODES, CORES, virtual=True) as local:
        run = submit(local, tmp_path, 2 * NODES, piece_bytes, steps=16)
        pids, blocks = local.pids(), 0
        for result in run.results():
            if result["step"] == 5:
                os.kill(pids["node-002"], signal.SIGKILL)
            blocks = max(blocks, *(arena_bytes(pids[f"node-00{n}"]) for n in (0, 1)))
        assert run.status().record.totals.recoveries
        assert blocks <= allowed_for_blocks(3 * piece_bytes)  # Two nodes shared six partitions.


def test_a_run_that_can_never_fit_is_refused_with_the_numbers(tmp_path):
    with LocalCluster(tmp_path / "state", NODES, CORES, virtual=True) as local:
        run = submit(local, tmp_path, 3, 10**12)
        with pytest.raises(lockstep.RunFailed, match=r"3000\.00 GB need 18000\.00 GB of memory"):
            run.wait()
