"""Displacements count from the input, and a branch can go on with its parent's."""

import json

import numpy as np
import pytest

import lockstep
from tests.apps.md.harness import INSTANT, NO_ANALYSIS, jostled, load, run, run_file, write_data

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


MELT = KEYS | {"lattice": {"cells": [7, 5, 4], "density": 0.8442}, "initial_temperature": 3.0}


def go_on(folder, **keys):
    """Runs or resumes, and returns the last result."""
    options = {"out": folder / "out", "nodes": 2, "cores": 1, "virtual_cores": True}
    lockstep.run(run_file(folder, **keys), **options).wait()
    return json.loads((folder / "out/results.jsonl").read_text().splitlines()[-1])


@pytest.mark.parametrize("keep_every", [0, 9])
def test_after_steps_without_it_msd_counts_from_the_input_or_is_unknown(tmp_path, keep_every):
    keys = MELT | {"keep_every": keep_every}
    go_on(tmp_path, **keys, steps=1)
    go_on(tmp_path, **keys | {"analysis": NO_ANALYSIS}, steps=2)
    found = go_on(tmp_path, **keys, steps=4)["msd"]
    if keep_every:
        assert found == pytest.approx(run(tmp_path, **keys, steps=4)[-1].msd, rel=1e-12)
    else:
        assert found is None or np.isnan(float(found))


@pytest.mark.parametrize("keep_every", [0, 9])
def test_a_branch_that_opens_a_face_goes_on_counting_or_says_why_not(tmp_path, keep_every):
    parent = go_on(tmp_path, **MELT, keep_every=keep_every, steps=3)
    branch = KEYS | {"input": str(max((tmp_path / "out/snapshots").iterdir())), "dt": INSTANT}
    branch |= {"keep_counting": True, "boundary": "s p f"}
    is_said = "msd and displacement count from timestep 60" in load(tmp_path, **branch).description
    assert is_said == (not keep_every)
    assert run(tmp_path, **branch)[0].msd == pytest.approx(0 if is_said else parent["msd"])
