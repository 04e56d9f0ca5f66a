"""Runs whose neighbour lists do not hold go on, with the right numbers."""

import json

import numpy as np
import pytest

import lockstep
from lockstep.apps.md.timestep import points
from tests.apps.md.harness import (
    brute_force,
    error,
    jostled,
    lammps,
    potential_file,
    run,
    run_file,
    without_legs,
    write_data,
)

NVT = {"kind": "nose-hoover", "temperature": 1.0, "damping": 0.5}
SW = {"name": "stillinger_weber", "a": 2.0, "A": 3.15, "three_body": 0.5}


def collision(folder):
    """Two fast atoms meet in a hole in a crystal, where four partitions touch."""
    positions, lengths = jostled((8, 8, 5), 1.68)
    positions = positions[np.linalg.norm(positions - lengths / 2, axis=1) > 3.2]
    positions = np.vstack([positions, lengths / 2 + [[-1.325, 0, 0], [1.325, 0, 0]]])
    speeds = np.zeros_like(positions)
    speeds[-2:, 0] = 50, -50
    return write_data(folder / "in.data", positions, lengths, velocities=speeds)


@pytest.mark.parametrize(("grid", "domains"), [([1, 1, 1], 1), ([2, 2, 1], 16), ([3, 3, 2], 18)])
def test_a_hard_collision_ends_as_in_lammps(tmp_path, grid, domains):
    keys = {"input": collision(tmp_path), "grid": grid, "domains": domains, "pressure_tensor": True}
    *_, ours = run(tmp_path, **keys, steps=2, timesteps_per_step=8)
    setup = "read_data in.data\npair_style lj/cut 2.5\npair_coeff * * 1 1"
    theirs = lammps(tmp_path, setup, 16)
    assert error(ours.velocities, theirs.velocities) < 1e-8
    assert error(ours.energies, theirs.energies) < 1e-8
    assert ours.pressure == pytest.approx(theirs.pressure, rel=1e-8)


def test_a_hard_collision_gives_the_same_bytes_on_a_cluster_and_across_a_resume(tmp_path):
    keys = {"input": collision(tmp_path), "grid": [2, 2, 1], "timesteps_per_step": 3}
    inline = list(lockstep.run_inline(run_file(tmp_path, **keys, steps=6)))
    for steps, nodes in ((1, 2), (6, 3)):
        path, out = run_file(tmp_path, **keys, steps=steps), tmp_path / "out"
        with lockstep.run(path, out=out, nodes=nodes, cores=1, virtual_cores=True) as running:
            running.wait()
    assert [*map(json.loads, (out / "results.jsonl").read_text().splitlines())] == inline


@pytest.mark.parametrize(
    "keys",
    [
        {},
        {"potential": SW, "thermostat": {"temperature": 2.0, "damping": 1.0}},
        {"thermostat": NVT, "barostat": {"pressure": 3.0, "damping": 1.0}},
        {"deform": {"x": {"scale": 0.9}}, "boundary": "p s p"},
        {"adaptive_dt": {"move": 0.04}, "groups": {"foot": {"z": [0, 2]}}, "freeze": ["foot"]},
        {"eam": "Cu_u3.eam", "thermostat": NVT | {"temperature": 3000}},
        {"eam": "Cu_u3.eam", "dt": 0.004},
    ],
    ids=lambda keys: "+".join(keys),
)
def test_lists_that_break_unforeseen_change_no_digit(tmp_path, monkeypatch, keys):
    hot = {"lattice": {"cells": 6, "density": 0.9}, "initial_temperature": 3.0}
    if "eam" in keys:
        hot = {"lattice": {"cells": 6, "constant": 3.615}, "initial_temperature": 9000}
        keys = keys | {"eam": potential_file(keys["eam"])}
    keys = hot | keys | {"steps": 2, "timesteps_per_step": 40, "grid": [2, 1, 2], "domains": 8}
    *_, first = run(tmp_path, **keys)
    vote, mark = points.vote, tmp_path / "broken"

    def blindly(*arguments):
        if vote(*arguments) != points.BROKEN:
            return points.HOLD
        mark.touch()
        return points.BROKEN

    monkeypatch.setattr(points, "vote", blindly)
    without_legs(monkeypatch)
    *_, second = run(tmp_path, **keys)
    assert mark.exists()
    np.testing.assert_equal(vars(second), vars(first))


@pytest.mark.parametrize(("timesteps", "damping"), [(500, 2.0), (1, 0.05)])
def test_a_box_may_shrink_by_any_share_in_one_step(tmp_path, timesteps, damping):
    keys = {"lattice": {"cells": 5, "density": 0.1}, "thermostat": NVT, "grid": [2, 1, 1]}
    keys["barostat"] = {"pressure": 15 if timesteps > 1 else 4, "damping": damping}
    results = run(tmp_path, **keys, steps=1 if timesteps > 1 else 8, timesteps_per_step=timesteps)
    for each in results:
        lengths = np.array([*each.lengths.values()])
        assert error(each.energies, brute_force(each.positions, lengths, 2.5)[1]) < 1e-9


def test_last_forces_too_large_to_add_up_exactly_follow_no_domains(tmp_path):
    random = np.random.default_rng(1)
    sites = np.indices((18, 18, 18)).reshape(3, -1).T * 3.0 + random.normal(0, 0.05, (18**3, 3))
    aims = random.normal([1, 0, 0], 0.012, sites[::4].shape)
    positions = np.vstack([sites, sites[::4] + aims * 1.4])
    speeds = np.zeros_like(positions)
    speeds[: len(sites) : 4], speeds[len(sites) :] = aims * 41, -aims * 41
    name = write_data(tmp_path / "in.data", positions, [54.0] * 3, velocities=speeds)
    keys = {"input": name, "timesteps_per_step": 2, "grid": [2, 1, 1]}
    keys["analysis"] = {"frame_every": 0, "dump_every": 1, "dump_columns": ["id", "fx", "vx"]}
    few, many = (run(tmp_path, **keys, domains=count)[0].dump for count in (2, 128))
    assert set(few.splitlines()) == set(many.splitlines())


def test_first_forces_that_large_are_right_too(tmp_path):
    name = write_data(tmp_path / "in.data", np.array([[14.7, 5, 5], [15.28, 5, 5]]), [30.0] * 3)
    [ours] = run(tmp_path, input=name, timesteps_per_step=2, grid=[2, 1, 1])
    theirs = lammps(tmp_path, "read_data in.data\npair_style lj/cut 2.5\npair_coeff * * 1 1", 2)
    assert error(ours.velocities, theirs.velocities) < 1e-10


@pytest.mark.parametrize("gap", [0.2, 0.01])
def test_an_overlap_in_a_wall_costs_other_atoms_no_digits(tmp_path, gap):
    positions, lengths = jostled((5, 5, 5), 1.68)
    positions = np.vstack([positions[0] + [gap, 0, 0], positions]) % lengths
    keys = {"input": write_data(tmp_path / "in.data", positions, lengths), "timesteps_per_step": 30}
    keys |= {"groups": {"wall": {"ids": [[1, 2]]}}, "freeze": ["wall"], "steps": 2}
    alone, divided = (run(tmp_path, crews, **keys)[-1] for crews in (None, (3, 2)))
    setup = "read_data in.data\npair_style lj/cut 2.5\npair_coeff * * 1 1\ngroup wall id 1 2"
    theirs = lammps(tmp_path, f"{setup}\nfix held wall setforce 0 0 0", 60)
    for name in ("velocities", "energies"):
        assert error(getattr(alone, name)[2:], getattr(theirs, name)[2:]) < 1e-9
        assert np.array_equal(getattr(alone, name), getattr(divided, name))
