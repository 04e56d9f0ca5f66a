"""Each atom's stress and kinetic energy, against LAMMPS's computes."""

import numpy as np
import pytest

import lockstep
from tests.apps.md.harness import NO_ANALYSIS, error, lammps, load, potential_file, run
from tests.apps.md.test_md_pair_styles import STYLES, system

TENSOR = ["sxx", "syy", "szz", "sxy", "sxz", "syz"]
HOT = "velocity all create 900 5 loop geom"
MORSE = """import numpy as np
def morse(r):
    e = np.exp(-1.4 * (r - 2.8))
    return 0.4 * (e * e - 2 * e), 2 * 0.4 * 1.4 * (e * e - e)
"""


@pytest.fixture(autouse=True)
def potentials(monkeypatch):
    monkeypatch.setenv("LAMMPS_POTENTIALS", potential_file(""))


def dumping(*columns):
    return NO_ANALYSIS | {"dump_every": 1, "dump_columns": ["id", *columns]}


def table(dump):
    rows = np.loadtxt(dump.splitlines()[9:])
    return rows[np.argsort(rows[:, 0]), 1:]


def ours(folder, *columns, **keys):
    [step] = run(folder, **keys, timesteps_per_step=2, analysis=dumping(*columns))
    return table(step.dump)


@pytest.mark.parametrize("name", STYLES)
def test_stresses_of_pair_styles(tmp_path, name):
    setup, keys = system(name, 20, 0.4, HOT)
    theirs = lammps(tmp_path, setup + "timestep 1e-5", 2)
    keys |= {"dt": 1e-5}
    assert error(ours(tmp_path, *TENSOR, **keys, grid=[2, 1, 1], domains=6), theirs.stresses) < 1e-9


@pytest.mark.parametrize(
    ("commands", "keys"),
    [
        (
            "pair_style eam/alloy\npair_coeff * * CuNi.eam.alloy Cu Ni",
            {"eam": "CuNi.eam.alloy", "type_names": ["Cu", "Ni"]},
        ),
        (
            "pair_style lj/cut 6\npair_coeff * * 0.2 2.3",
            {"lj": {"epsilon": 0.2, "sigma": 2.3}, "cutoff": 6, "units": "metal"},
        ),
        (
            "pair_style morse 6\npair_coeff * * 0.4 1.4 2.8",
            {"force": "morse.py:morse", "cutoff": 6, "units": "metal"},
        ),
    ],
    ids=["eam", "lj", "force"],
)
def test_stresses_of_mds_own_potentials(tmp_path, commands, keys):
    (tmp_path / "morse.py").write_text(MORSE)
    setup = system("morse", 20, 0.1, HOT)[0].partition("pair_style")[0]
    theirs = lammps(tmp_path, f"{setup}{commands}\nmass * 60", 2)
    keys |= {"input": "start.data", "masses": [60, 60], "grid": [2, 2, 1], "domains": 8}
    found = ours(tmp_path, *TENSOR, "mean_stress", "von_mises", "kinetic_energy", **keys)
    assert error(found[:, :6], theirs.stresses) < 1e-9
    tensors = theirs.stresses[:, [[0, 3, 4], [3, 1, 5], [4, 5, 2]]]
    principal = np.linalg.eigvalsh(tensors)
    assert error(found[:, 6], principal.mean(axis=1)) < 1e-9
    assert error(found[:, 7], principal.std(axis=1) * 3 / 2**0.5) < 1e-9
    assert found[:, 8].sum() == pytest.approx(theirs.kinetic_energy, rel=1e-9)


def test_stresses_change_no_digit_of_the_run_and_none_with_the_domains(tmp_path):
    keys = {"lattice": {"cells": 7, "density": 0.85}, "initial_temperature": 1.0, "steps": 2}
    plain = run(tmp_path, **keys)
    one, many = (
        run(tmp_path, **keys, domains=domains, analysis=dumping(*TENSOR)) for domains in (2, 12)
    )
    assert np.array_equal(plain[-1].positions, many[-1].positions)
    assert np.array_equal(table(one[-1].dump), table(many[-1].dump))


def test_a_many_body_potential_in_python_says_that_it_has_no_stresses(tmp_path):
    keys = {"lattice": {"kind": "diamond", "cells": 4, "density": 0.46}}
    keys |= {"potential": {"name": "stillinger_weber"}, "analysis": {"colour": "von_mises"}}
    with pytest.raises(lockstep.ProgramError, match="no stress for each atom"):
        load(tmp_path, **keys)
