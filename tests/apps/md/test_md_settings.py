"""Mistakes in a run file, and what defines a run."""

import shutil
import tomllib
from pathlib import Path

import pytest

import lockstep
from lockstep.apps import md
from tests.apps.md.harness import jostled, load, potential_file, run, write_data

EXAMPLES = Path(__file__).parents[3] / "examples/md"
LATTICE = {"cells": 6, "density": 0.8}


@pytest.mark.parametrize(
    ("keys", "words"),
    [
        ({"cutof": 2}, "did you mean 'cutoff'"),
        ({"dt": -1}, "in dt"),
        ({"units": "real"}, 'in units: unknown value .real.; it can be "lj", "metal"'),
        ({"lattice": {"kind": "FCC", "cells": 3, "density": 1}}, 'it can be "bcc", "diamond", '),
        ({"input": "a.data"}, "either input or a"),
        ({"lattice": {"cells": 3}}, "either density or constant"),
        ({"lattice": {"cells": [3, 3], "density": 1}}, "lattice.cells"),
        ({"grid": [3, 1, 1]}, r"at most \[2, 2, 2\]"),
        ({"cutoff": 1000}, "times the box's side"),
        ({"masses": [1, 2]}, "2 values for 1 types"),
        ({"lj": {"sigma": [1, 2]}}, "2 values for 1 types"),
        ({"lj": {"pairs": [{"types": [1, 2], "epsilon": 1, "sigma": 1}]}}, "names type 2"),
        ({"units": "metal"}, "in metal units, choose a potential"),
        ({"units": "metal", "lj": {"epsilon": 1, "sigma": 1}}, "set masses"),
        ({"units": "lj", "eam": "Cu.eam"}, "an EAM potential is in metal units"),
        ({"eam": "Cu.eam"}, "Cu.eam does not exist"),
        ({"eam": "Cu.eam", "force": "a.py:b"}, "only one of"),
        ({"force": "a.py:b"}, "needs a cutoff"),
        ({"force": "morse", "cutoff": 2}, "must look like"),
        ({"thermostat": {"temperature": [[5, 1], [5, 2]], "damping": 1}}, "must rise"),
    ],
)
def test_a_mistake_is_named(tmp_path, keys, words):
    with pytest.raises(lockstep.ProgramError, match=words):
        load(tmp_path, **{"lattice": LATTICE} | keys)


def test_an_alloy_needs_its_elements(tmp_path):
    with pytest.raises(lockstep.ProgramError, match=r"none of Ni, Cu .* type_names"):
        load(tmp_path, lattice={"cells": 4, "constant": 3.6}, eam=potential_file("CuNi.eam.alloy"))


def test_identity_covers_the_physics_and_the_input_but_not_length_or_analysis(tmp_path):
    def identity(seed_of_input=0, **keys):
        name = write_data(tmp_path / "start.data", *jostled((5, 5, 5), 1.68, seed_of_input))
        return load(tmp_path, input=name, **keys).identity

    plain = identity()
    assert identity(steps=99, analysis={"width": 100}, dt=0.005, cutoff=2.5) == plain
    changes = [{"seed_of_input": 1}, {"seed": 2}, {"dt": 0.004}, {"grid": [2, 2, 2]}]
    changes += [{"timesteps_per_step": 2}, {"lj": {"epsilon": 2}}, {"initial_temperature": 1}]
    for change in changes:
        assert identity(**change) != plain, change


def test_27_million_atoms_load_without_being_made(tmp_path):
    program = load(tmp_path, lattice={"cells": 189, "density": 0.8442})
    assert program.snapshot_bytes == 4 * 189**3 * 104
    assert 1000 < program.partitions < 2000


@pytest.mark.parametrize(
    "path",
    [*EXAMPLES.glob("*.toml"), *Path(md.__file__).parent.glob("*.toml")],
    ids=lambda path: path.name,
)
def test_the_examples_and_demos_run(tmp_path, path):
    keys = tomllib.loads(path.read_text()) | {"steps": 1, "timesteps_per_step": 2}
    if "eam" in keys:
        keys["eam"] = potential_file(keys["eam"])
    shutil.copy(EXAMPLES / "morse.py", tmp_path)
    keys["stages"] = [each | {"steps": 1} for each in keys.get("stages", ())]
    steps = run(tmp_path, **keys)
    assert len(steps) == 1 + len(keys["stages"])
    assert steps[-1].potential_energy <= 0 < steps[-1].temperature


def test_the_small_demo_condenses_and_boils_to_its_end(tmp_path):
    keys = tomllib.loads(Path(md.__file__).with_name("demo-small.toml").read_text())
    del keys["analysis"]
    energies = [each.potential_energy for each in run(tmp_path, **keys)]
    assert min(energies) < 3 * min(energies[0], energies[-1])


def test_long_lists_take_little_room_in_the_identity(tmp_path):
    keys, lattice = [], {"cells": 10, "density": 0.8}
    for last in (3000, 3002):
        groups = {"even": {"ids": [[n, n] for n in range(2, last, 2)]}}
        keys.append(load(tmp_path, lattice=lattice, groups=groups).identity)
    assert keys[0] != keys[1] and len(str(keys[0])) < 2000
