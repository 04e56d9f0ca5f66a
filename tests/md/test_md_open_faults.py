"""Valid runs that still stop, or that give other bytes than they should."""

import numpy as np
import pytest

import lockstep
from lockstep.apps.md.integrator import BlowUp
from tests.md.harness import load, run, write_data

LIQUID = {"lattice": {"cells": [10, 6, 6], "density": 0.8442}, "timesteps_per_step": 20}
SQUEEZE = {"deform": {"x": {"scale": 0.4}, "y": {"scale": 1.58}, "z": {"scale": 1.58}}}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="later stages choose the grid too")
def test_an_added_stage_leaves_the_default_grid_as_it_is(tmp_path):
    alone = load(tmp_path, **LIQUID).identity["grid"]
    assert load(tmp_path, **LIQUID, stages=[SQUEEZE | {"steps": 16}]).identity["grid"] == alone


@pytest.mark.xfail(strict=True, raises=lockstep.LockstepError, reason="a run keeps its grid")
def test_a_box_may_shrink_until_its_partitions_are_narrower_than_the_cutoff(tmp_path):
    run(tmp_path, **LIQUID, **SQUEEZE, steps=16, grid=[4, 1, 1])


@pytest.mark.xfail(strict=True, raises=BlowUp, reason="the lists are renewed before the forces")
def test_one_hard_collision_does_not_stop_a_run(tmp_path):
    places, speeds = np.array([[5.0, 5, 5], [7.65, 5, 5]]), np.array([[50.0, 0, 0], [-50, 0, 0]])
    name = write_data(tmp_path / "in.data", places, [30.0] * 3, velocities=speeds)
    try:
        run(tmp_path, input=name, steps=8)
    except BlowUp:
        pytest.fail("it is too hard even without lists")
    run(tmp_path, input=name, timesteps_per_step=8)
