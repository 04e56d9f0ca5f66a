import os

import pytest

from lockstep.apps.md.forces.pair_style import library

pytest.importorskip("lammps")


def test_lammps_starts_as_a_rank_of_its_own_inside_a_job_step(monkeypatch):
    """Open MPI 4 aborts if it finds a step, and no PMI server with it."""
    of_the_step = dict.fromkeys(("SLURM_STEP_ID", "SLURM_STEPID", "PMI_FD", "PMIX_RANK"), "3")
    others = {"SLURM_JOB_ID": "7", "PMIX_MCA_gds": "hash"}
    monkeypatch.setattr(os, "environ", {**os.environ, **of_the_step, **others})
    library.load.__wrapped__()
    assert not of_the_step.keys() & os.environ.keys() and others.items() <= os.environ.items()
