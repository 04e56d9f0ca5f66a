"""Colvars finds the files that it would in plain LAMMPS, under the default settings."""

import shutil

import pytest

from benchmarks.lammps import differential, on_ranks
from lockstep import ProgramError
from tests.apps.lammps import library_scripts
from tests.apps.lammps import test_lammps_libraries as libraries
from tests.apps.lammps.library_scripts import COPPER, EAM, Case

pytest.importorskip("lammps")

START = f"{COPPER}; {EAM}; fix 1 all nve; thermo 5"
BIAS = "fix c all colvars cv.in output a; fix_modify c energy yes"
ATOMS = "group1 { atomNumbers 1 }\ngroup2 { atomNumbers 40 }"
HEAD = "colvarsTrajFrequency 5\ncolvarsRestartFrequency 10\ncolvar {\nname d\n"
DISTANCE = (
    f"{HEAD}width 0.05\nlowerBoundary 2\nupperBoundary 12\ndistance {{\nname r\n{ATOMS}\n}}\n}}\n"
)
RMSD = HEAD + "rmsd {\natoms { atomNumbers 1 2 3 4 }\nrefPositionsFile %s\n}\n}\n"
SPRING = "harmonic {\ncolvars d\ncenters 0\nforceConstant 0.01\n}\n"
WALKER = (
    "metadynamics {\nname m\ncolvars d\nhillWeight 0.3\nhillWidth 4\nnewHillFrequency 5\n"
    "outputEnergy on\nmultipleReplicas on\nreplicaID %s\n"
    "replicasRegistry walkers.txt\nreplicaUpdateFrequency 10\n}\n"
)
OPES = "opes_metad {\ncolvars d\nnewHillFrequency 5\nbarrier 1\ngaussianSigma 0.1\n}\n"
TARGET = "4\n\nCu 0 0 0\nCu 2 2 0\nCu 2 0 2\nCu 0 2 {}\n"
WINDOWS = "variable i loop 2; label a; fix c all colvars w$i.in output a$i; run 15; unfix c; next i"
CASES = {
    "a reference that the script wrote": (
        f"write_dump all xyz start.xyz; run 25; {BIAS}; run 10",
        {"cv.in": RMSD % "start.xyz" + SPRING},
    ),
    "the files of later windows": (
        f"{WINDOWS}; jump SELF a",
        {f"w{n}.in": RMSD % f"t{n}.xyz" + SPRING for n in (1, 2)}
        | {f"t{n}.xyz": TARGET.format(n) for n in (1, 2)},
    ),
    "a custom function": (
        f"{BIAS}; run 25",
        {"cv.in": DISTANCE.replace("width", "customFunction r*r\nwidth") + SPRING},
    ),
    "opes": (
        "unfix 1; fix 1 all nvt temp 900 900 0.1; fix c all colvars cv.in tstat 1; run 30",
        {"cv.in": DISTANCE + OPES},
    ),
    "lepton": ("pair_style lepton 4; pair_coeff * * 3*exp(-2*r); run 25", {}),
}


@pytest.mark.parametrize("name", CASES)
def test_it_gives_what_lammps_does(name, machines, tmp_path):
    lines, inputs = CASES[name]
    Case(f"{START}; {lines}", (), inputs).write(tmp_path)
    expected = differential.unbroken(tmp_path / "in.test")
    found = differential.joined(machines.run(tmp_path / "in.test", timesteps_per_step=10))
    assert differential.differences(expected, found, 1e-8) == []


def test_steps_do_not_decide_which_files_are_kept(tmp_path):
    lines, inputs = CASES["a reference that the script wrote"]
    Case(f"{START}; {lines}", (), inputs).write(tmp_path)
    assert libraries.resumed(library_scripts.wheel(), tmp_path, 2)["a.colvars.traj"]


@pytest.fixture
def after_a_walker(tmp_path):
    """A folder with the files that a first walker has left in Lockstep, and a second's script."""
    Case(f"{START}; {BIAS}; run 30", (), {"cv.in": DISTANCE + WALKER % "one"}).write(tmp_path / "1")
    libraries.resumed(library_scripts.wheel(), tmp_path / "1", 1)
    later = f"{START}; run 15; {BIAS.replace('output a', 'output b')}; run 20"
    Case(later, (), {"cv.in": DISTANCE + WALKER % "two"}).write(folder := tmp_path / "2")
    for name in (
        "walkers.txt",
        "m.one.files.txt",
        "a.colvars.m.one.state",
        "a.colvars.m.one.hills",
    ):
        shutil.copy(tmp_path / "1/out/whole" / name, folder)
    return folder


def test_a_walker_gets_the_hills_of_an_earlier_one(after_a_walker, machines):
    path = after_a_walker / "in.test"
    expected = on_ranks.unbroken(path, 1).files
    found = differential.joined(machines.run(path, timesteps_per_step=10)).files
    assert b'reading the state of replica "one"' in expected["log.lammps"]
    traces = (differential.Outcome({}, {"b": each["b.colvars.traj"]}) for each in (expected, found))
    assert differential.differences(*traces, 1e-8) == []


def test_a_file_that_has_not_travelled_does_not_pass_for_missing(after_a_walker, monkeypatch):
    monkeypatch.setattr("lockstep.apps.lammps.start.rehearsal._LIST_BYTES_MAX", 0)
    with pytest.raises(ProgramError, match=r"looks for m\.one\.files\.txt, which lies beside"):
        differential.ThisProcess().run(after_a_walker / "in.test", timesteps_per_step=10)
