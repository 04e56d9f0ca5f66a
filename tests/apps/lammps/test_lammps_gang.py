"""Scripts on several ranks, which are killed after every step: against mpiexec, and one process."""

import re

import numpy as np
import pytest

import lockstep
from benchmarks.lammps import differential, on_ranks
from lockstep.apps.lammps import build
from tests.apps.lammps import comparing, random_molecules
from tests.apps.lammps import test_lammps_files_and_loops as files_and_loops
from tests.apps.lammps.test_lammps_failures import ESCAPE, GAS, until_failure
from tests.apps.lammps.test_lammps_on_one_node import CLUSTER, command

pytest.importorskip("lammps")
write = files_and_loops.write

SCRIPTS = files_and_loops.FILES | files_and_loops.LOOPS
# One of three ranks has no atoms at first.
SLAB = (
    "lattice fcc 0.8; region box prism 0 4 0 4 0 15 1 0 0; create_box 1 box; "
    "region slab block INF INF INF INF 0 6; create_atoms 1 region slab; mass 1 1; "
    "pair_style lj/cut 2.5; pair_coeff * * 1 1; variable u atom sin(7*x+3*y+z); "
    "velocity all set v_u 0 v_u units box; compute k all ke/atom; fix 1 all nve; thermo 7"
)
ANALYSIS = {"width": 64, "height": 48, "msd": True, "colour": "c_k", "structures": True}


@pytest.mark.parametrize(
    "name",
    ["handles of MPI", "restarts in parts", "a table", "deleted and copied", "halt at 22, soft"],
)
def test_files_and_loops_are_those_of_mpiexec(name, write):
    path = write(f"{files_and_loops.COUNT}; {SCRIPTS[name]}")
    found = differential.joined(on_ranks.run(path, 2, timesteps_per_step=10))
    assert differential.differences(on_ranks.unbroken(path, 2), found, 1e-11) == []


@pytest.mark.parametrize("seed", [0, 1])
def test_charged_molecules_in_a_tilted_box_have_the_bytes_of_mpiexec(seed, tmp_path):
    assert random_molecules.differences(seed, tmp_path) == []


@pytest.mark.parametrize("variables", [{"s": 1}, {"s": [1, 2]}])
def test_the_analysis_is_that_of_one_process(variables, tmp_path):
    changes = (
        "region top block INF INF INF INF 4.2 9; delete_atoms region top; set atom * image 1 0 0"
    )
    script = f"{SLAB}; run 15; {changes}; displace_atoms all move 0 0 $(4*v_s); run 15"
    (tmp_path / "in.test").write_text(script.replace("; ", "\n"))
    table = {"input": str(tmp_path / "in.test"), "timesteps_per_step": 10}
    table |= {"variables": variables, "analysis": ANALYSIS}
    alone = [*lockstep.run_inline(build(table | {"threads": 1}))]
    together = [*on_ranks.results(build(table | {"ranks": 3}))]
    for expected, found in zip(alone, together, strict=True):
        assert found.keys() == expected.keys()
        for name, value in expected.items():
            if re.search("msd|Temp|Press|atoms|structures|coordination", name):
                assert found[name] == pytest.approx(value, rel=1e-9), name


def test_an_error_of_all_ranks_publishes_what_was_written(tmp_path):
    program = comparing.load(tmp_path, f"{GAS.format(5)}; {ESCAPE}; fix 1 all nve; run 50", ranks=2)
    assert until_failure(program, r"line 14 \(run 50\): ERROR: Lost") == ([*range(0, 13, 2)],) * 2


def test_an_error_of_one_rank_does_so_too(tmp_path):
    """The others wait in MPI, and rank 0 has the files."""
    fails = "variable f atom 0/(1-(step==15)*(x>12)*(y>12)*(z>12)); fix 2 all addforce v_f 0 0"
    program = comparing.load(tmp_path, f"{GAS.format(5)}; {fails}; fix 1 all nve; run 50", ranks=3)
    words = r"line 15 \(run 50\): ERROR on proc 2: Divide by 0"
    assert until_failure(program, words) == ([*range(0, 15, 2)],) * 2


def test_an_error_of_one_rank_leaves_the_other_replica_running(tmp_path):
    fails = "variable f atom 0/(1-(step==$t)*(z>12)); fix 2 all addforce v_f 0 0"
    script, results = f"{GAS.format(5)}; {fails}; fix 1 all nve; run 50", []
    program = comparing.load(tmp_path, script, ranks=2, **{"variables.t": [15, 99]})
    with pytest.raises(lockstep.LockstepError, match=r"replica 0, t = 15: .* proc 1: Divide"):
        results += on_ranks.results(program, restarts=2)
    assert [each["replica1.timestep"] for each in results] == [10, 20, 30, 40, 50]


def test_a_column_that_fails_only_between_the_scripts_lines_is_no_error(write):
    path = write("variable a equal 1/(step-20); thermo_style custom step v_a; thermo 7; run 35")
    assert [each["Step"] for each in on_ranks.run(path, 3, timesteps_per_step=10)] == [
        10,
        14,
        30,
        35,
    ]


def test_a_gang_on_two_nodes_resumes_exports_and_joins_its_files(tmp_path):
    script = f"{SLAB}; dump 1 all dcd 4 sub/a.dcd; run 40; write_data end.data"
    (tmp_path / "sub").mkdir()
    for keys in ({"steps": 2}, {}):
        comparing.load(tmp_path, script, ranks=2, **keys)
        lockstep.run(tmp_path / "run.toml", out=(out := tmp_path / "out"), **CLUSTER).wait()
    expected = on_ranks.unbroken(tmp_path / "in.test", 2).files
    assert (out / "whole/sub/a.dcd").read_bytes() == expected["sub_a.dcd"]
    command("export", out, tmp_path / "last.data")
    exported, written = (
        np.loadtxt(each.partition(b"Velocities")[2].splitlines())
        for each in ((tmp_path / "last.data").read_bytes(), expected["end.data"])
    )
    assert sorted(exported.tolist()) == sorted(written.tolist())
