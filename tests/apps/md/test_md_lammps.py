"""The same configurations in real LAMMPS."""

import numpy as np
import pytest

from lockstep.apps.atoms.units import UNITS
from tests.apps.md.harness import (
    INSTANT,
    error,
    jostled,
    lammps,
    lennard_jones,
    lmp,
    potential_file,
    run,
    write_data,
)

TOTALS = ("potential_energy", "kinetic_energy", "temperature", "pressure")


def compare_at_rest(folder, pair, spacing, kinds=1, units="lj", **keys):
    positions, lengths = jostled((7, 7, 5), spacing)
    types = np.random.default_rng(1).integers(1, kinds + 1, len(positions))
    write_data(folder / "start.data", positions, lengths, types, [1.5 + k for k in range(kinds)])
    theirs = lammps(folder, f"units {units}\nread_data start.data\n{pair}")
    [ours] = run(folder, input="start.data", dt=INSTANT, units=units, grid=[2, 2, 1], **keys)
    forces = ours.velocities / INSTANT * theirs.masses * UNITS[units].kinetic
    errors = {
        "forces": error(forces, theirs.forces),
        "energies": error(ours.energies, theirs.energies),
        "energy": error(ours.potential_energy, theirs.potential_energy),
        "pressure": error(ours.pressure, theirs.pressure),
    }
    print(errors)
    assert max(errors.values()) < 1e-9


def compare_in_motion(folder, setup, pair, timesteps, **keys):
    lmp(folder, f"{setup}\nwrite_data start.data")
    theirs = lammps(folder, f"{setup}\n{pair}\ntimestep 0.005", timesteps)
    ours = run(
        folder, input="start.data", dt=0.005, steps=4, timesteps_per_step=timesteps // 4, **keys
    )[-1]
    length = float((folder / "atoms.txt").read_text().splitlines()[5].split()[1])
    errors = {name: error(getattr(ours, name), getattr(theirs, name)) for name in TOTALS}
    errors["positions"] = error(ours.positions + ours.images * length, theirs.unwrapped)
    errors["velocities"] = error(ours.velocities, theirs.velocities)
    print(errors)
    assert ours.timestep == timesteps
    assert max(errors.values()) < 1e-9


def crystal(units, lattice, cells, mass, temperature):
    return f"""units {units}
        lattice fcc {lattice}
        region box block 0 {cells} 0 {cells} 0 {cells}
        create_box 1 box
        create_atoms 1 box
        mass 1 {mass}
        velocity all create {temperature} 87287 loop geom"""


def test_lennard_jones(tmp_path):
    compare_at_rest(tmp_path, "pair_style lj/cut 2.5\npair_coeff * * 1 1", 1.68)


@pytest.mark.parametrize("mix", ["geometric", "arithmetic"])
def test_lennard_jones_mixture(tmp_path, mix):
    pair = f"""pair_style lj/cut 2.4
        pair_modify mix {mix}
        pair_coeff 1 1 1.0 1.0
        pair_coeff 2 2 0.5 0.88 2.0
        pair_coeff 3 3 0.7 1.1
        pair_coeff 1 3 1.5 0.8 2.9"""
    pairs = [
        {"types": [2, 2], "epsilon": 0.5, "sigma": 0.88, "cutoff": 2.0},
        {"types": [3, 1], "epsilon": 1.5, "sigma": 0.8, "cutoff": 2.9},
    ]
    lj = {"epsilon": [1, 9, 0.7], "sigma": [1, 9, 1.1], "mix": mix, "pairs": pairs}
    compare_at_rest(tmp_path, pair, 1.68, kinds=3, cutoff=2.4, lj=lj)


def test_argon_in_metal_units(tmp_path):
    pair = "pair_style lj/cut 8.5\npair_coeff * * 0.0104 3.4"
    compare_at_rest(tmp_path, pair, 5.3, units="metal", lj={"epsilon": 0.0104, "sigma": 3.4})


@pytest.mark.parametrize("pair", ["", "pair ij"])
def test_coefficients_in_a_data_file_are_used(tmp_path, pair):
    positions, lengths = jostled((4, 4, 4), 1.68)
    write_data(tmp_path / "a.data", positions, lengths, np.arange(256) % 2 + 1, (1, 2))
    setup = "read_data a.data\npair_style lj/cut 2.5\npair_coeff 1 1 1.2 1\npair_coeff 2 2 0.5 0.9"
    setup += "\npair_coeff 1 2 1.5 0.8 2" if pair else ""
    theirs = lammps(tmp_path, f"{setup}\nwrite_data start.data {pair}")
    [ours] = run(tmp_path, input="start.data", dt=INSTANT, cutoff=2.5)
    assert error(ours.energies, theirs.energies) < 1e-9


@pytest.mark.parametrize(
    ("files", "spacing"),
    [(["Cu_u3.eam"], 3.615), (["Cu_u3.eam"], 2.3), (["Cu_smf7.eam", "Au_u3.eam"], 3.8)],
)
def test_eam_funcfl(tmp_path, files, spacing):
    files = [*map(potential_file, files)]
    coefficients = "".join(f"\npair_coeff {k} {k} {file}" for k, file in enumerate(files, 1))
    compare_at_rest(
        tmp_path, f"pair_style eam{coefficients}", spacing, len(files), "metal", eam=files
    )


@pytest.mark.parametrize(
    ("file", "elements"),
    [
        ("Cu_mishin1.eam.alloy", "Cu"),
        ("CuNi.eam.alloy", "Cu Ni Cu"),
        ("NiAlH_jea.eam.fs", "H Ni Al"),
        ("CuZr_mm.eam.fs", "Zr Cu"),
    ],
)
def test_eam_setfl(tmp_path, file, elements):
    path, names = potential_file(file), elements.split()
    pair = f"pair_style eam/{file.rpartition('.')[2]}\npair_coeff * * {path} {elements}"
    compare_at_rest(tmp_path, pair, 3.9, len(names), "metal", eam=path, type_names=names)


def test_100_timesteps_of_the_standard_melt(tmp_path):
    pair = "pair_style lj/cut 2.5\npair_coeff * * 1 1"
    compare_in_motion(tmp_path, crystal("lj", 0.8442, 20, 1.0, 1.44), pair, 100, cutoff=2.5)


def test_100_timesteps_of_hot_copper_in_many_domains(tmp_path):
    file = potential_file("Cu_u3.eam")
    pair = f"pair_style eam\npair_coeff 1 1 {file}"
    setup = crystal("metal", 3.615, 7, 63.55, 1600)
    compare_in_motion(tmp_path, setup, pair, 100, eam=file, grid=[1, 2, 1], domains=12)


def test_energy_drifts_as_little_as_in_lammps_over_10000_timesteps(tmp_path):
    """Of the shifted potential, whose energy does not jump when a pair crosses the cutoff."""
    pair = "pair_style lj/cut 2.5\npair_coeff * * 1 1\npair_modify shift yes"
    melt = f"{crystal('lj', 0.8442, 5, 1.0, 1.44)}\n{pair}\nfix 1 all nve\nrun 1000"
    lmp(tmp_path, f"{melt}\nwrite_data start.data nocoeff")
    setup = f"""read_data start.data
        {pair}
        variable total equal pe+ke
        fix log all print 100 "${{total}}" file energy.txt screen no"""
    lammps(tmp_path, setup, 10_000)
    theirs, ours = np.loadtxt(tmp_path / "energy.txt")[-100:], []
    length = 5 * (4 / 0.8442) ** (1 / 3)
    for step in run(
        tmp_path, input="start.data", steps=100, timesteps_per_step=100, grid=[2, 1, 1]
    ):
        apart = (step.positions[:, None] - step.positions + length / 2) % length - length / 2
        pairs = (((apart**2).sum(axis=2) < 2.5**2).sum() - step.atoms) / 2
        ours.append(step.total_energy - pairs * lennard_jones(2.5)[0])

    def drift(energies):
        return abs(np.mean(energies[-10:]) / np.mean(energies[:10]) - 1)

    print({"ours": drift(ours), "LAMMPS": drift(theirs)}, np.std(ours), theirs.std())
    assert drift(ours) < 1e-4
    assert np.std(ours) < 3 * theirs.std()
