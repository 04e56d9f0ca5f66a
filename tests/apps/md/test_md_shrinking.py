"""A box that shrinks until its partitions are narrower than the cutoff."""

import numpy as np
import pytest

from tests.apps.md.harness import brute_force, error, run

LIQUID = {"lattice": {"cells": [10, 5, 5], "density": 0.8442}, "timesteps_per_step": 20}
SQUEEZE = {"deform": {"x": {"scale": 0.3}, "y": {"scale": 1.83}, "z": {"scale": 1.83}}}
BATH = {"thermostat": {"temperature": 1.5, "damping": 0.5}}
SW = {"name": "stillinger_weber", "a": 2.5, "A": 3.15, "three_body": 0.5}


@pytest.mark.parametrize(
    "later", [SQUEEZE, {"barostat": {"pressure": {"x": 9, "y": 1}, "damping": 5}}]
)
def test_an_added_stage_changes_no_earlier_step(tmp_path, later):
    keys = LIQUID | BATH | {"steps": 2, "analysis": {"frame_every": 0}}
    alone, first = (
        run(tmp_path, **keys, stages=stages) for stages in ([], [later | {"steps": 1, "dt": 1e-30}])
    )
    np.testing.assert_equal([*map(vars, alone)], [*map(vars, first[:2])])


@pytest.mark.parametrize("domains", [4, 32])
def test_partitions_may_become_narrower_than_the_cutoff(tmp_path, domains):
    keys = LIQUID | BATH | SQUEEZE | {"analysis": {"frame_every": 0}}
    *_, last = run(tmp_path, **keys, steps=16, grid=[4, 1, 1], domains=domains)
    lengths = np.array([*last.lengths.values()])
    assert lengths[0] / 4 < 1.3
    # As in LAMMPS, the forces saw the box before the last timestep's change.
    scales = np.array([each["scale"] for each in SQUEEZE["deform"].values()])
    seen = (1 + (scales - 1) * 319 / 320) / scales
    assert error(last.energies, brute_force(last.positions * seen, lengths * seen, 2.5)[1]) < 1e-9
    bonds = brute_force(last.positions, lengths, 1.5, lambda r: (2 + 0 * r, r))[1]
    assert last.mean_coordination == pytest.approx(bonds.mean())


def test_so_they_may_under_a_many_body_potential(tmp_path):
    keys = LIQUID | BATH | SQUEEZE | {"potential": SW, "steps": 10, "timesteps_per_step": 8}
    whole, parts = (run(tmp_path, **keys, grid=[n, 1, 1], domains=n * n)[-1] for n in (1, 4))
    assert error(parts.velocities, whole.velocities) < 1e-7
