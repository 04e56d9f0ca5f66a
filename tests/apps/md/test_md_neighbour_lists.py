"""Lists that last many timesteps miss no pair."""

import numpy as np
import pytest

from lockstep.apps.md.timestep import anchors, points
from tests.apps.md.harness import (
    brute_force,
    error,
    jostled,
    potential_file,
    run,
    without_legs,
    write_data,
)

BLOCKS = ("positions", "velocities", "images", "energies")


@pytest.fixture
def votes(monkeypatch):
    """On the lists, in each timestep of a run with one rank."""
    seen, vote = [], points.vote
    without_legs(monkeypatch)
    monkeypatch.setattr(points, "vote", lambda *given: seen.append(vote(*given)) or seen[-1])
    return seen


@pytest.mark.parametrize("kind", ["lj", "mixture", "eam", "alloy"])
def test_the_domains_change_no_digit_of_a_bundled_pair_potential(tmp_path, kind):
    keys = {"lattice": {"cells": [9, 6, 5], "density": 0.8}, "initial_temperature": 3.0}
    if kind in ("eam", "alloy"):
        keys = {"lattice": {"cells": [8, 5, 4], "constant": 3.7}, "initial_temperature": 4000}
        keys |= {"eam": potential_file("Cu_u3.eam"), "dt": 0.004}
    if kind in ("mixture", "alloy"):
        keys["lattice"]["fractions"] = [2, 1]
        alloy = {"eam": potential_file("CuNi.eam.alloy"), "type_names": ["Cu", "Ni"]}
        keys |= alloy if kind == "alloy" else {"lj": {"epsilon": [1, 0.5], "sigma": [1, 0.88]}}
    keys |= {"steps": 2, "timesteps_per_step": 60, "grid": [2, 1, 1]}
    *_, first = run(tmp_path, **keys, domains=2)
    *_, second = run(tmp_path, **keys, domains=30)
    assert first.images.any()
    for name in (*BLOCKS, "total_energy", "pressure"):
        assert np.array_equal(getattr(first, name), getattr(second, name)), name


def test_a_fast_atom_misses_no_pair(tmp_path):
    positions, lengths = jostled((16, 5, 5), 1.56, amount=0.0)
    velocities = np.zeros_like(positions)
    velocities[np.linalg.norm(positions - [3.1, 3.1, 3.1], axis=1).argmin()] = [24, 15, 9]
    name = write_data(tmp_path / "start.data", positions, lengths, velocities=velocities)
    keys = {"input": name, "dt": 0.001, "grid": [4, 1, 1], "domains": 4}
    for timesteps in (7, 18, 29):
        [ours] = run(tmp_path, **keys, timesteps_per_step=timesteps)
        assert error(ours.energies, brute_force(ours.positions, lengths, 2.5)[1]) < 1e-11


def test_a_warm_crystal_keeps_its_lists_for_many_timesteps(tmp_path, votes):
    keys = {"lattice": {"cells": 6, "constant": 3.615}, "eam": potential_file("Cu_u3.eam")}
    run(tmp_path, **keys, initial_temperature=600, timesteps_per_step=128)
    assert len(votes) > 128 and np.count_nonzero(votes) <= 128 // 16


def test_anchors_ahead_of_flying_atoms_spare_renewals_and_change_no_digit(
    tmp_path, monkeypatch, votes
):
    keys = {"lattice": {"cells": 6, "density": 0.4}, "initial_temperature": 3.0}
    keys |= {"timesteps_per_step": 200, "boundary": "p p s"}
    [led], renewals = run(tmp_path, **keys), np.count_nonzero(votes)
    [divided] = run(tmp_path, (4, 2), **keys)
    votes.clear()
    monkeypatch.setattr(anchors, "_LEAD_MAX", 0.0)
    [plain] = run(tmp_path, **keys)
    assert renewals < 0.75 * np.count_nonzero(votes)
    for name in BLOCKS:
        assert len({getattr(each, name).tobytes() for each in (plain, led, divided)}) == 1, name


def test_hot_atoms_with_a_long_timestep_get_a_skin_that_holds_them(tmp_path, votes):
    keys = {"lattice": {"cells": 8, "density": 0.3}, "thermostat": {"temperature": 6, "damping": 1}}
    keys["potential"] = {"name": "stillinger_weber", "a": 2.4, "A": 3.15, "three_body": 0.5}
    *_, last = run(tmp_path, **keys, dt=0.018, steps=4, timesteps_per_step=50)
    assert last.temperature == pytest.approx(6, rel=0.2)
    assert votes.count(points.BROKEN) <= len(votes) // 20
