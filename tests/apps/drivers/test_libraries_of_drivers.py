"""A driver's LAMMPS calls libraries as a script's does, and a kill changes nothing."""

import os
import shutil

import pytest

from benchmarks.lammps import differential
from lockstep.apps.lammps import library
from tests.apps.drivers.driving import files_in, run, write
from tests.apps.lammps import library_scripts
from tests.apps.lammps.library_scripts import CASES
from tests.apps.lammps.test_lammps_libraries import MODEL

pytest.importorskip("lammps")

LOOP = """
def main(driver):
    lmp = driver.lammps(cmdargs=["-log", "none", "-nocite"])
    if "mliap" in {before!r}:
        __import__("lammps.mliap").mliap.activate_mliappy(lmp)
    lmp.commands_string({before!r})
    for step in driver.steps(lmp):
        lmp.command("run 10")
        step == 2 and die_once()
    lmp.commands_string({after!r})
    lmp.close()
"""


def driver(name, folder, *files):
    (case := CASES[name]).write(folder)
    before, after = case.script.replace("; ", "\n").split("run 35")
    return write(
        folder, LOOP.format(before=before, after=after), 4, "lammps", files=[*case.inputs, *files]
    )


def assert_as_plain(name, folder, ours, theirs, *files):
    path = driver(name, folder / "ours", *files)
    plain = shutil.copytree(path.parent, folder / "plain")
    theirs.environment["IS_PLAIN"] = "1"
    theirs.require("python", path.name, cwd=plain)
    del theirs.environment["IS_PLAIN"]
    words = "-m", "lockstep", "run", path, "--out", "out", "--virtual-cores"
    ours.require("python", *words, cwd=path.parent)
    assert (path.parent / "died").exists()
    one, other = files_in(path.parent / "out/written"), files_in(plain)
    for each in ("end.txt", *CASES[name].outputs):
        assert differential.comparable(each, one[each]) == differential.comparable(
            each, other[each]
        ), each


def test_colvars(tmp_path):
    assert_as_plain("colvars", tmp_path, *[library_scripts.wheel()] * 2)


@pytest.mark.parametrize("name", ["plumed", "kim", "kim in fortran", "kim simulator", "unified"])
def test_the_libraries_of_conda_forge(name, tmp_path, tmp_path_factory):
    conda = library_scripts.conda(tmp_path_factory.mktemp("conda"))
    (tmp_path / "ours").mkdir()
    shutil.copy(library.potentials_folder() / "Cu_u3.eam", tmp_path / "ours")
    conda.require("python", "-c", MODEL, cwd=tmp_path / "ours")
    assert_as_plain(name, tmp_path, conda, conda, "model.pkl", "Cu_u3.eam")


def test_deepmd(tmp_path):
    (tmp_path / "ours").mkdir()
    ours, theirs = library_scripts.deepmd(tmp_path / "ours")
    theirs.environment["PYTHONPATH"] = os.environ["LOCKSTEP_TEST_DEEPMD"]
    assert_as_plain("deepmd", tmp_path, ours, theirs, "a.pb")


@pytest.mark.parametrize("name", ["netcdf", "h5md"])
def test_a_dump_that_cannot_be_cut_back_is_refused(name, tmp_path):
    assert f"no dump {name}" in run(driver(name, tmp_path), check=False)
