"""Scripts that call a library write what plain LAMMPS does, also when new processes resume them."""

import re
import shutil

import pytest

from benchmarks.lammps import differential, on_ranks
from lockstep import ProgramError
from lockstep.apps.lammps import build
from tests.apps.lammps import library_scripts
from tests.apps.lammps.library_scripts import CASES, COPPER, EAM, Case

pytest.importorskip("lammps")

CLUSTER = ("--nodes", 2, "--cores", 1, "--virtual-cores")
ON_ONE_MACHINE = (
    "--mca",
    "btl",
    "self,sm",
    "--mca",
    "pml",
    "ob1",
    "--mca",
    "mpi_yield_when_idle",
    1,
)
MODEL = """from lammps.mliap.mliap_unified_lj import MLIAPUnifiedLJ
MLIAPUnifiedLJ(["Cu"], 0.4, 1.0, 2.2).pickle("model.pkl")
"""
DRIFTING = """from lammps.mliap.mliap_unified_lj import MLIAPUnifiedLJ
class Drifting(MLIAPUnifiedLJ):
    def compute_forces(self, data):
        self.epsilon *= 1.5
        super().compute_forces(data)
made = Drifting(["Cu"], 0.01, 1.0, 2.2)
"""


@pytest.fixture(scope="module")
def conda(tmp_path_factory):
    return library_scripts.conda(tmp_path_factory.mktemp("conda"))


def run(installation, folder, ranks, *options, **keys):
    keys = {"app": '"lammps"', "input": '"in.test"', "ranks": ranks, "vectorised": "false"} | keys
    lines = [f"{key} = {value}" for key, value in keys.items()]
    lines += ["timesteps_per_step = 10", "[analysis]", "frame_every = 0"]
    (folder / "run.toml").write_text("\n".join(lines))
    words = ("-m", "lockstep", "run", "run.toml", "--out", "out", *(options or CLUSTER))
    return installation.call("python", *words, cwd=folder)


def resumed(installation, folder, ranks):
    for keys in ({"steps": 2}, {}):
        status, said = run(installation, folder, ranks, **keys)
        assert not status, said
    return files_in(folder / "out" / "whole")


def files_in(folder):
    return {path.name: path.read_bytes() for path in folder.iterdir()}


def require_equal(case, plain, ours):
    theirs = files_in(plain)
    for name in ("log.lammps", "end.txt", *case.outputs):
        one, other = (differential.comparable(name, each[name]) for each in (ours, theirs))
        assert one and one == other, name
    assert ours.keys() == theirs.keys() - files_in(plain.parent / "given").keys() | {*case.outputs}


def copy_for_lammps(folder):
    shutil.copytree(folder, folder.parent / "given")
    return shutil.copytree(folder, folder.parent / "plain")


def test_colvars_in_the_wheel(tmp_path):
    (case := CASES["colvars"]).write(ours := tmp_path / "ours")
    on_ranks.mpiexec(plain := copy_for_lammps(ours), "in.test", 2)
    require_equal(case, plain, resumed(library_scripts.wheel(), ours, 2))


@pytest.mark.parametrize(
    ("name", "ranks"),
    [
        *((name, 2) for name in ("plumed", "kim", "kim simulator", "unified", "netcdf")),
        *((name, 1) for name in ("plumed", "kim in fortran")),
    ],
)
def test_the_libraries_of_conda_forge(name, ranks, conda, tmp_path):
    (case := CASES[name]).write(ours := tmp_path / "ours")
    if name == "unified":
        conda.require("python", "-c", MODEL, cwd=ours)
    plain = copy_for_lammps(ours)
    conda.require(
        "mpiexec", *ON_ONE_MACHINE, "-n", ranks, "lmp", "-nocite", "-in", "in.test", cwd=plain
    )
    require_equal(case, plain, resumed(conda, ours, ranks))


def test_h5md(conda, tmp_path):
    CASES["h5md"].write(ours := tmp_path / "ours")
    conda.require("lmp", "-nocite", "-in", "in.test", cwd=(plain := copy_for_lammps(ours)))
    resumed(conda, ours, 1)
    for name in ("a.h5", "a2.h5"):
        one, other = (
            conda.call("h5dump", "-m", "%a", name, cwd=e) for e in (plain, ours / "out/whole")
        )
        assert one == other and not one[0] and "DATASET" in one[1]
    assert len((ours / "out/results.jsonl").read_bytes()) < (plain / "a.h5").stat().st_size / 4


@pytest.mark.parametrize("ranks", [1, 2])
def test_a_restart_file_leaves_netcdf_dumps_alone(ranks, conda, tmp_path):
    dumps = "dump n all netcdf 4 a.nc id x y z; run 15; dump m all netcdf 4 b.nc id; set atom 1 x 0"
    Case(f"{COPPER}; {EAM}; {dumps}").write(tmp_path)
    status, said = run(conda, tmp_path, ranks)
    assert not status, said
    conda.require("python", "-m", "lockstep", "export", "out", "a.restart", cwd=tmp_path)
    assert files_in(tmp_path / "out/whole").keys() == {"a.nc", "log.lammps"}


@pytest.mark.parametrize("again", ["{0} modify append yes", "{1}; dump_modify n append yes"])
def test_a_netcdf_file_of_write_dump_grows_in_later_steps(again, conda, tmp_path):
    forms = "write_dump all netcdf a.nc id x", "dump n all netcdf 7 a.nc id x"
    script = f"{COPPER}; {EAM}; fix 1 all nve; {forms[0]}; run 25; {again.format(*forms)}; run 10"
    Case(script).write(ours := tmp_path / "ours")
    conda.require("lmp", "-nocite", "-in", "in.test", cwd=(plain := copy_for_lammps(ours)))
    assert resumed(conda, ours, 1)["a.nc"] == (plain / "a.nc").read_bytes()


def test_deepmd(tmp_path):
    installation, for_plain = library_scripts.deepmd(tmp_path)
    for name in ("deepmd", "deepmd deviations"):
        (case := CASES[name]).write(ours := tmp_path / name / "ours")
        for model in tmp_path.glob("*.pb"):
            shutil.copy(model, ours)
        plain = copy_for_lammps(ours)
        for_plain.require("mpiexec", "-n", 2, "lmp", "-nocite", "-in", "in.test", cwd=plain)
        require_equal(case, plain, resumed(installation, ours, 2))


@pytest.mark.parametrize(
    ("name", "right", "wrong", "expected"),
    [
        ("plumed", "R_0=0.3", "R_9=0.3", "line 11 .*R_"),
        ("kim", "_005", "_999", "line 1 .*KIM"),
        ("unified", "model.pkl", "other.pkl", "line 9 .*other.pkl does not exist"),
    ],
)
def test_mistakes_are_refused_with_their_cause(name, right, wrong, expected, conda, tmp_path):
    CASES[name].write(tmp_path)
    for path in tmp_path.iterdir():
        path.write_text(path.read_text().replace(right, wrong))
    status, said = run(conda, tmp_path, 1)
    assert status and re.search(expected, said) and not (tmp_path / "out").exists()


def test_a_model_that_remembers_stops_the_run(conda, tmp_path):
    CASES["unified"].write(tmp_path)
    (tmp_path / "drifting.py").write_text(DRIFTING)
    conda.require("python", "-c", "from drifting import *; made.pickle('model.pkl')", cwd=tmp_path)
    status, said = run(conda, tmp_path, 1, "--inline")
    assert status and "keeps state outside LAMMPS" in said


@pytest.mark.parametrize("line", ["kim query a b", "dump_modify 1 append yes at 3"])
def test_what_cannot_be_carried_is_refused_by_name(line, tmp_path):
    Case(f"{COPPER}; {EAM}; {line}; run 1").write(tmp_path)
    with pytest.raises(ProgramError, match=f"`{line.split()[0]} .*` is not supported"):
        build({"input": str(tmp_path / "in.test"), "ranks": 1})


def test_several_at_once_on_a_confined_cluster(conda, tmp_path):
    bias = "fix p all plumed plumedfile plumed.dat; dump h all h5md 5 a.h5 position; thermo_style"
    script = CASES["kim simulator"].script.replace("thermo_style", bias)
    (case := Case(script, ("HILLS",), CASES["plumed"].inputs)).write(ours := tmp_path / "ours")
    conda.require("lmp", "-nocite", "-in", "in.test", cwd=(plain := copy_for_lammps(ours)))
    (ours / "run.toml").write_text('app = "lammps"\ninput = "in.test"\ntimesteps_per_step = 10')
    own = conda._replace(environment=conda.environment | {"XDG_CONFIG_HOME": str(tmp_path)})
    state = ("--state", tmp_path / "state")

    def command(*words):
        own.require("python", "-m", "lockstep", *words, cwd=ours)

    command("cluster", "start", *state, *CLUSTER, "--confine")
    try:
        command("submit", "run.toml", "--out", "out")
    finally:
        command("cluster", "stop", *state)
    for name in ("end.txt", *case.outputs):
        assert (ours / "out/whole" / name).read_bytes() == (plain / name).read_bytes()
