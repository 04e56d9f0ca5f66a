"""Batch systems pass a login node's limits on to the job."""

import resource
import subprocess

import pytest

from lockstep.cluster.supervisor import lockstep_command


def run_under(folder, kind, nbytes, cells, cores=2):
    (folder / "run.toml").write_text(
        f'app = "md"\nsteps = 2\ntimesteps_per_step = 5\n'
        f"lattice = {{ cells = {cells}, density = 0.8442 }}\n"
        "analysis = { width = 64, height = 48 }\n"
    )
    words = ["run", "run.toml", "--out=out", "--nodes=2", f"--cores={cores}", "--virtual-cores"]
    return subprocess.run(
        [*lockstep_command(), *words],
        cwd=folder,
        preexec_fn=lambda: resource.setrlimit(kind, (nbytes, nbytes)),
        capture_output=True,
        text=True,
    )


@pytest.mark.parametrize(
    ("kind", "nbytes"), [(resource.RLIMIT_AS, 8 << 30), (resource.RLIMIT_FSIZE, 256 << 20)]
)
def test_a_small_system_runs_under_a_ulimit(tmp_path, kind, nbytes):
    done = run_under(tmp_path, kind, nbytes, cells=16, cores=4)
    assert done.returncode == 0, done.stderr


def test_a_system_that_outgrows_a_ulimit_is_told_so(tmp_path):
    done = run_under(tmp_path, resource.RLIMIT_FSIZE, 128 << 20, cells=42, cores=4)
    assert done.returncode == 1 and "ulimit" in done.stderr, done.stderr
