"""A job's cluster may end just after a steer, and the next job goes by the output folder."""

import shutil

import pytest

import lockstep
from lockstep.output import steering
from tests.client.test_fetching_truly import at_gate, cluster, shared, state

__all__ = ["cluster", "shared", "state"]

LOST = pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing names the folder")


@pytest.mark.parametrize("place", ["out.jobs/7.0", pytest.param("elsewhere", marks=LOST)])
def test_a_steer_by_id_reaches_the_folder_at_once(cluster, state, tmp_path, place):
    run = at_gate(cluster, tmp_path, 20, "check_steering=len")
    run.fetch(tmp_path / "out")
    (tmp_path / place).mkdir(parents=True)
    job = lockstep.connect(shutil.copy(state / "access.pem", tmp_path / place))
    step = job.run(run.id).steer({"k": 7})
    assert [each.step for each in steering.in_folder(tmp_path / "out")] == [step]
