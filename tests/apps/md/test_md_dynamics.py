"""Migration, thermostats, determinism, and what happens when things go wrong."""

import numpy as np
import pytest

import lockstep
from lockstep.apps.md.integrate.integrator import BlowUp
from tests.apps.md.harness import INSTANT, error, jostled, load, run, run_file, write_data

MELT = {"lattice": {"cells": [10, 5, 5], "density": 0.8442}, "initial_temperature": 3.0}
GAS = {"lattice": {"cells": 7, "density": 0.05, "fractions": [1, 1]}, "masses": [1, 5]}


@pytest.mark.parametrize("kind", [None, "langevin", "csvr"])
def test_the_trajectory_does_not_depend_on_how_the_work_is_divided(tmp_path, kind):
    keys = MELT | ({"thermostat": {"kind": kind, "temperature": 2, "damping": 0.5}} if kind else {})
    [whole] = run(tmp_path, **keys, timesteps_per_step=40, grid=[1, 1, 1], domains=1)
    *_, divided = run(tmp_path, **keys, steps=4, timesteps_per_step=10, grid=[4, 2, 1], domains=24)
    assert whole.images.any()
    assert np.array_equal(whole.images, divided.images)
    assert error(whole.positions, divided.positions) < 1e-11
    assert error(whole.velocities, divided.velocities) < 1e-10


def test_free_atoms_cross_faces_edges_and_corners_in_straight_lines(tmp_path):
    random, lengths = np.random.default_rng(3), np.array([16.0, 8, 2])
    positions = random.integers(0, 64, (300, 3)) / 8 % lengths  # Some land exactly on faces.
    velocities = random.integers(-5, 6, (300, 3)) / 8
    (tmp_path / "ideal.py").write_text("def pair(r):\n    return 0 * r, 0 * r\n")
    positions[:, 0] += np.arange(300) / 2**20  # So that no two ever coincide.
    name = write_data(tmp_path / "gas.data", positions, lengths, velocities=velocities)
    keys = {"force": "ideal.py:pair", "cutoff": 2.5, "grid": [4, 2, 1], "dt": 1.0}
    for step in run(tmp_path, input=name, steps=3, timesteps_per_step=17, **keys):
        assert np.array_equal(step.ids, np.arange(1, 301))
        assert ((step.positions >= 0) & (step.positions < lengths)).all()
        unwrapped = step.positions + step.images * lengths
        assert np.array_equal(unwrapped, positions + velocities * step.timestep)


def test_a_run_repeats_bit_for_bit_and_another_seed_does_not(tmp_path):
    keys = GAS | {"thermostat": {"temperature": 1, "damping": 1}, "timesteps_per_step": 10}
    first, again, other = (run(tmp_path, **keys, seed=seed)[0] for seed in (5, 5, 6))
    assert first.velocities.tobytes() == again.velocities.tobytes()
    assert abs(np.corrcoef(first.velocities.ravel(), other.velocities.ravel())[0, 1]) < 0.06


def test_initial_velocities_are_maxwellian_with_no_drift(tmp_path):
    [step] = run(tmp_path, **GAS, initial_temperature=1.7, dt=INSTANT)
    masses = np.array([1, 5])[step.types - 1, None]
    reduced = step.velocities * np.sqrt(masses / 1.7)
    assert step.temperature == pytest.approx(1.7, rel=1e-12)
    assert np.abs((masses * step.velocities).sum(axis=0)).max() < 1e-10
    assert (reduced**4).mean() == pytest.approx(3, abs=0.3)
    assert abs(np.corrcoef(reduced.T) - np.eye(3)).max() < 0.1


@pytest.mark.parametrize("kind", ["langevin", "csvr"])
def test_a_thermostat_follows_its_schedule_with_canonical_fluctuations(tmp_path, kind):
    thermostat = {"kind": kind, "temperature": [[0, 3.0], [400, 1.5]], "damping": 0.025}
    steps = run(
        tmp_path, **GAS, thermostat=thermostat, steps=150, timesteps_per_step=10, grid=[2, 1, 1]
    )
    measured = np.array([step.temperature for step in steps])
    assert measured[17:22].mean() == pytest.approx(2.25, rel=0.05)
    assert measured[45:].mean() == pytest.approx(1.5, rel=0.01)
    assert measured[45:].std() == pytest.approx(1.5 * np.sqrt(2 / (3 * 1372)), rel=0.25)


def test_langevin_in_metal_units_heats_every_type_alike(tmp_path):
    keys = {"units": "metal", "lj": {"epsilon": 0.01, "sigma": 3.4}, "masses": [4, 130]}
    lattice = {"cells": 8, "constant": 15, "fractions": [1, 1]}
    thermostat = {"temperature": 300, "damping": 0.01}
    [step] = run(
        tmp_path,
        **keys,
        lattice=lattice,
        thermostat=thermostat,
        initial_temperature=0,
        timesteps_per_step=60,
    )
    light, heavy = ((step.velocities[step.types == kind] ** 2).mean() for kind in (1, 2))
    assert step.temperature == pytest.approx(300, rel=0.05)
    assert light / heavy == pytest.approx(130 / 4, rel=0.1)


@pytest.mark.parametrize(("kind", "energy"), [("fcc", -6.7733681), ("bcc", None), ("sc", None)])
def test_lattices_are_perfect_on_any_grid(tmp_path, kind, energy):
    lattice = {"kind": kind, "cells": [12, 9, 8], "density": 0.8442}
    [step] = run(tmp_path, lattice=lattice, grid=[3, 2, 2])
    assert np.array_equal(step.ids, np.arange(1, step.atoms + 1))
    assert np.ptp(step.energies) < 1e-11
    assert energy is None or step.energies[0] == pytest.approx(energy)


@pytest.mark.parametrize(("gap", "words"), [(0.0, "not finite"), (0.3, "would move by")])
def test_overlapping_atoms_stop_the_run_by_name(tmp_path, gap, words):
    positions, lengths = jostled((4, 4, 4), 1.68)
    positions[41] = positions[40] + [gap, 0, 0]
    with pytest.raises(BlowUp, match=rf"blew up at timestep 0: atom 4[12] .*{words}"):
        run(tmp_path, input=write_data(tmp_path / "start.data", positions, lengths))


def test_a_timestep_that_is_too_long_stops_the_run(tmp_path):
    with pytest.raises(BlowUp, match="use a smaller dt"):
        run(tmp_path, **MELT, dt=0.05, timesteps_per_step=200)


def test_the_documented_keys_are_enough_even_for_two_atoms(tmp_path):
    write_data(tmp_path / "start.data", np.array([[0.2, 1, 1], [9.0, 1, 1]]), [10.0] * 3)
    path = run_file(tmp_path, input="start.data", steps=2, dt=1e-9, cutoff=2.5, analysis={})
    results = list(lockstep.run_inline(path))
    assert [result["timestep"] for result in results] == [1, 2]
    assert results[0]["potential_energy"] == pytest.approx(4 * (1.2**-12 - 1.2**-6))
    assert results[0]["frame"].startswith(b"\x89PNG")


def test_lengths_in_metres_are_refused(tmp_path):
    keys = {"lattice": {"cells": 5, "constant": 5.7e-10}, "masses": [6.6e-26], "dt": 1e-14}
    with pytest.raises(lockstep.ProgramError, match="reduced or metal units"):
        load(tmp_path, **keys, lj={"epsilon": 1.65e-21, "sigma": 3.4e-10})
