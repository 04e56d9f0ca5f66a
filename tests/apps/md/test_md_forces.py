"""Forces, energies and pressure of the whole program against all pairs in all images."""

import numpy as np
import pytest

from tests.apps.md.harness import INSTANT, brute_force, error, jostled, run, write_data

MORSE = """
import numpy as np

def morse(r):
    fall = np.exp(-4 * (r - 1.2))
    return fall * fall - 2 * fall, 8 * (fall * fall - fall)
"""


def check(folder, positions, lengths, cutoff=2.5, reference=(), **keys):
    name = write_data(folder / "start.data", positions, lengths, origin=-3.25)
    [ours] = run(folder, input=name, dt=INSTANT, cutoff=cutoff, **keys)
    forces, energies, virial = brute_force(positions, lengths, cutoff, *reference)
    assert error(ours.velocities / INSTANT, forces) < 1e-11
    assert error(ours.energies, energies) < 1e-11
    assert ours.potential_energy == pytest.approx(energies.sum(), rel=1e-11)
    assert ours.pressure == pytest.approx(virial / 3 / lengths.prod(), rel=1e-10)


@pytest.mark.parametrize("grid", [[1, 1, 1], [2, 1, 1], [2, 2, 2], [4, 2, 1], [3, 2, 2]])
def test_every_grid_finds_every_pair(tmp_path, grid):
    check(tmp_path, *jostled((9, 5, 5), 1.68), grid=grid)


@pytest.mark.parametrize("cells", [(1, 1, 1), (2, 2, 2), (1, 3, 7), (3, 3, 3)])
def test_a_box_smaller_than_the_cutoff_counts_every_image(tmp_path, cells):
    check(tmp_path, *jostled(cells, 1.68))


def test_a_long_cutoff(tmp_path):
    check(tmp_path, *jostled((4, 4, 14), 1.6), cutoff=13.0)


def test_a_droplet_in_a_nearly_empty_box(tmp_path):
    positions, _ = jostled((4, 4, 4), 1.6)
    check(tmp_path, positions - 3, np.array([900.0, 40, 25]), grid=[4, 5, 2])


@pytest.mark.parametrize("domains", [6, 64])
@pytest.mark.parametrize("cells", [(9, 5, 5), (2, 2, 30), (1, 1, 1)])
def test_the_domains_of_one_partition_find_every_pair(tmp_path, cells, domains):
    check(tmp_path, *jostled(cells, 1.68), grid=[1, 1, 1], domains=domains)


def test_the_users_own_force_function(tmp_path):
    (tmp_path / "mine.py").write_text(MORSE)
    exec(MORSE, functions := {})
    positions, lengths = jostled((5, 5, 5), 1.68)
    check(
        tmp_path, positions, lengths, 2.2, [functions["morse"]], force="mine.py:morse", grid=[2] * 3
    )


def test_a_force_function_gets_the_types(tmp_path):
    (tmp_path / "mine.py").write_text(
        "def pair(r, a, b):\n"
        "    return 4 * a * b * (r**-12 - r**-6), 24 * a * b * (2 * r**-13 - r**-7)\n"
    )
    keys = {"lattice": {"cells": 5, "density": 0.8, "fractions": [1, 1]}, "cutoff": 2.5}
    keys |= {"initial_temperature": 1.0, "timesteps_per_step": 10}
    [custom] = run(tmp_path, force="mine.py:pair", **keys)
    [built_in] = run(tmp_path, lj={"epsilon": [1, 4]}, **keys)
    assert error(custom.velocities, built_in.velocities) < 1e-11
