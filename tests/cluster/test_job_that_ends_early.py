"""A batch job whose script ends before its greatest number of steps is finished."""

import subprocess

import pytest

import lockstep
from tests.apps.lammps import comparing
from tests.apps.lammps.test_lammps_length import LIQUID, LONGER
from tests.cluster import test_batch_job
from tests.cluster.batch import Batch

pytestmark = test_batch_job.pytestmark
site = test_batch_job.site


def test_the_same_job_again_finds_nothing_to_do(site):
    pytest.importorskip("lammps")
    batch = Batch(site)
    comparing.load(site, f"{LIQUID}; {LONGER}")
    job = ["bash", batch.script, site / "run.toml", batch.out, "--data", batch.data, "--stand-in"]
    for said in ("All 4 steps are in", "has all 4 steps"):
        done = subprocess.run(job, capture_output=True, text=True, timeout=240)
        assert done.returncode == 0 and said in done.stdout + done.stderr, done
    assert len(batch.lines()) == 4 and lockstep.kept_steps(batch.out) == [3]
