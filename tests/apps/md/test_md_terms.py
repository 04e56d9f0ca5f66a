"""Each way of evaluating a potential: no byte depends on the crews, the cuts or the skin."""

import itertools
from types import SimpleNamespace

import numpy as np
import pytest

import lockstep
from lockstep.apps.md.forces import Chunks, samples
from lockstep.apps.md.forces.pair_style.commands import Commands
from lockstep.apps.md.forces.pair_style.engine import PairStyle
from lockstep.apps.md.timestep import cell_lists, tuning
from tests.apps.md.harness import BLOCKS, error, lammps, load, potential_file, run
from tests.apps.md.test_md_forces import MORSE
from tests.apps.md.test_md_many_body import ROOT
from tests.apps.md.test_md_pair_styles import STYLES, system

MELT = {"lattice": {"cells": [7, 5, 1], "density": 0.8}, "initial_temperature": 1.5}


@pytest.fixture
def alike(tmp_path, monkeypatch):
    """Runs on one rank, and then on several with lists of their own. Returns the last step."""
    monkeypatch.setenv("LAMMPS_POTENTIALS", potential_file(""))
    monkeypatch.setattr(cell_lists, "_CELL_ATOMS", (20, 20))

    def compare(**keys):
        *_, alone = run(tmp_path, **keys, steps=4, timesteps_per_step=3)
        skins = itertools.cycle([0.0, 2.0, 0.2])
        monkeypatch.setattr(tuning.Record, "best_skin", lambda *_: next(skins))
        monkeypatch.setattr(tuning.Record, "is_uneven", lambda *_: True)
        *_, divided = run(tmp_path, (5, 2), **keys, steps=4, timesteps_per_step=3)
        for block in BLOCKS:
            assert getattr(alone, block).tobytes() == getattr(divided, block).tobytes()
        assert (alone.pressure, alone.total_energy) == (divided.pressure, divided.total_energy)
        return divided

    return compare


@pytest.mark.parametrize(
    ("name", "vectorised"),
    [(name, True) for name in ("sw", "meam", "snap", "vashishta", "sw beside buck")]
    + [(name, False) for name in ("vashishta", "morse", "eim", "airebo")],
)
def test_pair_styles(tmp_path, alike, name, vectorised):
    setup, keys = system(name, 14, 0.5, "velocity all create 6000 5 loop geom")
    theirs, ours = lammps(tmp_path, setup, 12), alike(**keys, vectorised=vectorised)
    for each in ("velocities", "energies", "pressure"):
        assert error(getattr(ours, each), getattr(theirs, each)) < 1e-9


@pytest.mark.parametrize("name", ["sw", "tersoff", "meam", "snap", "vashishta"])
def test_mixed_precision_is_close_and_as_repeatable(tmp_path, alike, name):
    setup, keys = system(name, 14, 0.5, "velocity all create 6000 5 loop geom")
    theirs, ours = lammps(tmp_path, setup, 12), alike(**keys, precision="mixed")
    for each in ("velocities", "energies"):
        assert 1e-9 < error(getattr(ours, each), getattr(theirs, each)) < 2e-5


def test_mixed_precision_is_refused_where_it_would_do_nothing(tmp_path):
    assert load(tmp_path, **MELT, precision="double").identity == load(tmp_path, **MELT).identity
    with pytest.raises(lockstep.ProgramError, match="would gain nothing"):
        load(tmp_path, **MELT, precision="mixed")


@pytest.mark.parametrize(
    "keys", [{"force": "mine.py:morse", "cutoff": 2.2}, {"potential": {"name": "mine.py:Root"}}]
)
def test_users_potentials_in_a_narrow_box(tmp_path, alike, keys):
    (tmp_path / "mine.py").write_text(MORSE + ROOT)
    alike(**MELT, **keys)


@pytest.mark.parametrize(
    "keys", [{"boundary": "s p s"}, {"deform": {"x": {"scale": 0.8}, "y": {"scale": 1.2}}}]
)
def test_cells_miss_no_atom_in_a_box_that_changes(tmp_path, alike, monkeypatch, keys):
    (tmp_path / "mine.py").write_text(ROOT)
    keys = keys | MELT | {"potential": {"name": "mine.py:Root"}, "dt": 0.02}
    many = alike(**keys)
    monkeypatch.setattr(cell_lists, "shape", lambda *_: (1, 1, 1))
    *_, one = run(tmp_path, **keys, steps=4, timesteps_per_step=3)
    assert error(many.velocities, one.velocities) < 1e-10
    assert many.pressure == pytest.approx(one.pressure, rel=1e-9)


@pytest.mark.parametrize(("depth", "cutoff"), [(1, 12.0), (1e4, 2.2)])
def test_a_cold_crystals_energies_add_up_exactly(tmp_path, alike, depth, cutoff):
    """Its forces cancel, so they do not show that a grid is too fine."""
    pair = f"def pair(r):\n    return tuple({depth} * each for each in morse(r))\n"
    (tmp_path / "mine.py").write_text(MORSE + pair)
    keys = {"lattice": {"cells": 4, "density": 0.8}, "initial_temperature": 1e-6, "dt": 1e-4}
    alike(**keys, force="mine.py:pair", cutoff=cutoff)


def test_an_error_in_a_users_function_ends_the_run(tmp_path, alike):
    (tmp_path / "mine.py").write_text("def pair(r):\n    raise ValueError('no such table')\n")
    with pytest.raises((ValueError, lockstep.LockstepError), match="no such table"):
        alike(**MELT, force="mine.py:pair", cutoff=2.2)


@pytest.mark.parametrize(("name", "chunks"), [("morse", Chunks.NEIGHBOURS), ("eim", Chunks.CELLS)])
def test_a_probe_depends_only_on_its_number(monkeypatch, name, chunks):
    monkeypatch.setenv("LAMMPS_POTENTIALS", potential_file(""))
    potential = PairStyle(Commands(*STYLES[name][2:], None), 2, "metal")
    probe = samples.probe_of(potential, SimpleNamespace(units="metal", masses=(1, 1)))
    first, second = probe(1), probe(2)
    potential.fit(1e4)
    assert potential.chunks is chunks
    assert np.array_equal(probe(1), first) and not np.array_equal(first, second)
