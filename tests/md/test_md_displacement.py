"""Displacements count from the input, and a branch can go on with its parent's."""

import numpy as np
import pytest

import lockstep
from tests.md.harness import NO_ANALYSIS, jostled, run, run_file, write_data

KEYS = {"timesteps_per_step": 20, "grid": [3, 2, 1], "analysis": NO_ANALYSIS | {"msd": True}}


def test_they_count_from_the_input_also_in_a_branch(tmp_path):
    positions, lengths = jostled((7, 6, 5), 1.7)
    velocities = np.random.default_rng(1).normal(0, 2, positions.shape) + np.array([30, 0, 0])
    keys = KEYS | {
        "input": write_data(tmp_path / "in.data", positions, lengths, None, (1,), velocities)
    }
    steps = run(tmp_path, **keys, steps=3)
    for step in steps:
        moved = step.positions + step.images * lengths - positions
        assert step.msd == pytest.approx(np.square(moved).sum(axis=1).mean(), rel=1e-12)

    path = run_file(tmp_path, **keys, steps=2, keep_every=5)
    with lockstep.run(path, out=tmp_path / "out", nodes=2, cores=1, virtual_cores=True) as running:
        assert [each["msd"] for each in running] == [each.msd for each in steps[:2]]
    branch = KEYS | {"input": str(max((tmp_path / "out/snapshots").iterdir())), "grid": [2, 2, 2]}
    [going_on], [afresh] = (run(tmp_path, **branch, keep_counting=each) for each in (True, False))
    assert going_on.msd == pytest.approx(steps[2].msd, rel=1e-9)
    assert afresh.msd < steps[2].msd / 5
