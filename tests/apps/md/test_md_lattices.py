"""Each lattice has the sites that LAMMPS's lattice of the same name has."""

import numpy as np
import pytest

from lockstep import ProgramError
from tests.apps.md.harness import INSTANT, lammps, load, run


@pytest.mark.parametrize("kind", ["sc", "bcc", "fcc", "diamond", "hcp"])
def test_sites_and_energy_match_lammps(tmp_path, kind):
    theirs = lammps(
        tmp_path,
        f"""lattice {kind} 0.6
        region box block 0 6 0 5 0 7
        create_box 1 box
        create_atoms 1 box
        mass 1 1
        pair_style lj/cut 2.3
        pair_coeff * * 1 1""",
    )
    lattice = {"kind": kind, "cells": [6, 5, 7], "density": 0.6}
    [ours] = run(tmp_path, lattice=lattice, cutoff=2.3, dt=INSTANT, grid=[2, 1, 2])
    assert np.allclose(ours.positions, theirs.unwrapped, atol=1e-12)
    assert ours.potential_energy == pytest.approx(theirs.potential_energy, rel=1e-11)


def test_hcp_takes_its_own_ratio(tmp_path):
    lattice = {"kind": "hcp", "cells": 3, "constant": 2.0, "c_over_a": 1.5}
    [step] = run(tmp_path, lattice=lattice, dt=INSTANT)
    assert np.unique(step.positions[:, 2].round(9)).tolist() == [0, 1.5, 3, 4.5, 6, 7.5]


def test_basis_types_make_zincblende(tmp_path):
    lattice = {"kind": "diamond", "cells": 2, "constant": 4.0, "basis_types": [1] * 4 + [2] * 4}
    [step] = run(tmp_path, lattice=lattice, dt=INSTANT)
    assert (step.types == 1 + step.positions[:, 0].round() % 2).all()
    with pytest.raises(ProgramError, match="each of the cell's 8 sites"):
        load(tmp_path, lattice=lattice | {"basis_types": [1, 2]})
