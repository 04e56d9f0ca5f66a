"""Domains that follow the density: the same physics and the same pieces."""

import dataclasses

import numpy as np
import pytest

import lockstep
from tests.apps.analysis.scenes import system_of
from tests.apps.md.harness import (
    INSTANT,
    brute_force,
    droplet_in_gas,
    error,
    load,
    potential_file,
    run,
    write_data,
)

TIMESTEPS = 10


def droplet(folder, **shape):
    name = write_data(folder / "start.data", *droplet_in_gas(**shape), origin=-7.3)
    return {"input": name, "timesteps_per_step": TIMESTEPS}


@pytest.mark.parametrize("grid", [[2, 1, 1], [1, 3, 1], [3, 1, 2], [4, 3, 1], [3, 3, 2]])
def test_domains_find_every_pair(tmp_path, grid):
    [ours] = run(tmp_path, **droplet(tmp_path, centre=(0.25, 0.1, 0.9)), dt=INSTANT, grid=grid)
    forces, energies, _ = brute_force(*droplet_in_gas(centre=(0.25, 0.1, 0.9)), 2.5)
    assert error(ours.velocities / INSTANT / TIMESTEPS, forces) < 1e-11
    assert error(ours.energies, energies) < 1e-11
    assert ours.potential_energy == pytest.approx(energies.sum(), rel=1e-11)


@pytest.mark.parametrize("kind", ["langevin", "csvr", "eam"])
def test_the_trajectory_is_that_of_one_partition(tmp_path, kind):
    if kind == "eam":
        keys = droplet(tmp_path, spacing=3.615) | {"eam": potential_file("Cu_u3.eam")}
        keys |= {"initial_temperature": 3000, "dt": 0.004}
    else:
        keys = droplet(tmp_path) | {"thermostat": {"kind": kind, "temperature": 3, "damping": 1}}
    *_, whole = run(tmp_path, **keys, steps=4, grid=[1, 1, 1], domains=1)
    *_, divided = run(tmp_path, **keys, steps=4, grid=[3, 2, 2], domains=24)
    assert np.array_equal(whole.images, divided.images)
    assert error(whole.positions, divided.positions) < 1e-11
    assert error(whole.velocities, divided.velocities) < 1e-9
    assert divided.pressure == pytest.approx(whole.pressure, rel=1e-9)


def test_a_cloud_that_flies_and_spreads_is_followed_and_stays_in_its_cells(tmp_path):
    random, lengths = np.random.default_rng(3), np.array([64.0, 48, 4])
    positions = random.integers(0, 112, (400, 3)) / 8 + [16, 16, 0]  # Some land exactly on faces.
    positions %= lengths
    positions[:, 0] += np.arange(400) / 2**20  # So that no two ever coincide.
    velocities = random.integers(-4, 5, (400, 3)) / 8 + [0.25, 0, 0]
    (tmp_path / "ideal.py").write_text("def pair(r):\n    return 0 * r, 0 * r\n")
    name = write_data(tmp_path / "gas.data", positions, lengths, velocities=velocities)
    keys = {"input": name, "force": "ideal.py:pair", "cutoff": 2.5, "grid": [4, 3, 1], "dt": 1.0}
    keys |= {"steps": 5, "timesteps_per_step": 9}
    for step in run(tmp_path, **keys):
        unwrapped = step.positions + step.images * lengths
        assert np.array_equal(unwrapped, positions + velocities * step.timestep)

    def analyse(step):
        low, high = system_of(lengths, keys["grid"]).bounds(step.partition)
        saved = step.snapshot("positions").value
        assert ((low <= saved) & (saved < high)).all()

    program = dataclasses.replace(load(tmp_path, **keys), analyse=analyse)
    assert len(list(lockstep.run_inline(program))) == 5


def test_a_costly_potential_is_divided_with_one_timestep_a_step(tmp_path):
    keys = droplet(tmp_path) | {"potential": {"name": "stillinger_weber"}, "steps": 34}
    keys |= {"timesteps_per_step": 1, "initial_temperature": 0.3}
    *_, whole = run(tmp_path, **keys, grid=[1, 1, 1], domains=1)
    *_, divided = run(tmp_path, **keys, grid=[3, 2, 2])
    assert error(whole.positions, divided.positions) < 1e-11
