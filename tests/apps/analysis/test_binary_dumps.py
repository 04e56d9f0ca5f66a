"""A binary dump has the numbers of a text dump, for OVITO, ASE and LAMMPS."""

import subprocess
import sys
from pathlib import Path

import ase.io
import numpy as np
import pytest

import lockstep
from lockstep.apps.analysis import dump
from tests.apps.analysis.materials.crystals import library
from tests.apps.analysis.scenes import analyse, droplets, system_of

SCRIPT = """
atom_modify map yes
region all prism 0 1 0 1 0 1 0 0 0
create_box 2 all
mass * 1
read_dump {0}/a.bin 10 x y z vx vy vz box yes add keep
write_dump all custom {0}/again id type x y z vx vy vz modify sort id format float %.17g
"""


@pytest.fixture(params=[{}, {"show": {"x": [-100, 3]}}], ids=["all", "empty partitions"])
def dumps(request, tmp_path, monkeypatch):
    """Writes a.bin, and returns the text dump's rows by id."""
    monkeypatch.setattr(dump, "_BINARY_ROWS_PER_TASK", 50)
    system = system_of(22, (3, 3, 1), origin=(-3.5, 100, 0), names=("Cu", "Ni"), tilts=(4, -2, 1))
    for name, form in (("a.txt", "text"), ("a.bin", "binary")):
        options = {"frame_every": 0, "dump_every": 1, "dump_format": form} | request.param
        (tmp_path / name).write_bytes(analyse(system, droplets(22), **options)["dump"])
    rows = np.loadtxt(tmp_path / "a.txt", skiprows=9, usecols=range(11))
    return rows[np.argsort(rows[:, 0])]


def test_ovito_and_ase_read_it(dumps, tmp_path):
    load = library.load().io.import_file
    text, binary = (load(tmp_path / n, sort_particles=True).compute() for n in ("a.txt", "a.bin"))
    assert (binary.particles.identifiers[:] == dumps[:, 0]).all()
    assert (binary.particles.positions[:] == dumps[:, 2:5]).all()
    assert (binary.particles["Periodic Image"][:] == dumps[:, 8:]).all()
    assert (binary.cell[:] == text.cell[:]).all() and binary.cell.pbc == text.cell.pbc
    assert binary.attributes["Timestep"] == text.attributes["Timestep"]
    with pytest.raises(ValueError, match="columns"):  # It would take the image flags for forces.
        ase.io.read(tmp_path / "a.bin", format="lammps-dump-binary")
    names = ["id", "type", "x", "y", "z", "vx", "vy", "vz", "ix", "iy", "iz", "proc"]
    read = ase.io.read(tmp_path / "a.bin", format="lammps-dump-binary", colnames=names)
    assert (read.positions == dumps[:, 2:5]).all() and read.calc is None


def test_lammps_reads_it(dumps, tmp_path):
    (tmp_path / "in").write_text(SCRIPT.format(tmp_path))
    subprocess.run([Path(sys.executable).with_name("lmp"), "-in", "in"], cwd=tmp_path, check=True)
    assert np.loadtxt(tmp_path / "again", skiprows=9) == pytest.approx(dumps[:, :8], abs=1e-11)


def test_it_has_no_elements():
    options = {"dump_every": 1, "dump_format": "binary", "dump_columns": ["element"]}
    with pytest.raises(lockstep.ProgramError, match="only numbers"):
        analyse(system_of(22, names=("Cu",)), droplets(22), **options)
