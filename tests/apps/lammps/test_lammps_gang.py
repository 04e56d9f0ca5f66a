"""Scripts on several ranks, which are killed after every step: against mpiexec, and one process."""

import dataclasses
import multiprocessing
import re
import shutil
import subprocess
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from unittest import mock

import numpy as np
import pytest

import lockstep
from benchmarks.lammps import differential, on_ranks
from lockstep.apps.lammps import build, image, library
from lockstep.apps.lammps.gang.program import simulation
from lockstep.apps.lammps.start.survey import ScriptSurvey
from lockstep.client import inline
from tests.apps.lammps import comparing, random_molecules
from tests.apps.lammps import test_lammps_files_and_loops as files_and_loops
from tests.apps.lammps.test_lammps_failures import ESCAPE, GAS, SMD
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
CHANGES = (
    "region top block INF INF INF INF 4.2 9; delete_atoms region top; set atom * image 1 0 0; "
    "displace_atoms all move 0 0 $(2*v_s); region high block 2 3 1 3 11 13; "
    "fix 2 all deposit 2 1 6 1 region high near 1 vz -1 -1"
)
DIVIDES = "variable f atom 0/(1-(step=={})*(z>14)); fix 2 all addforce v_f 0 0"
WARM = "velocity all create 1 1; fix 1 all nve"
ANALYSIS = {"width": 64, "height": 48, "msd": True, "colour": "c_k", "structures": True}


@pytest.fixture(scope="module")
def apart():
    """Calls a function in a process whose MPI no earlier test has started."""
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
        yield lambda *given, **named: pool.submit(*given, **named).result()


@pytest.fixture
def run(apart, tmp_path):
    def run(script, ranks, **keys):
        (path := tmp_path / "in.test").write_text(script.replace("; ", "\n"))
        return apart(on_ranks.run, path, ranks, timesteps_per_step=10, **keys)

    return run


@pytest.mark.parametrize(
    "name",
    ["handles of MPI", "restarts in parts", "a table", "deleted and copied", "halt at 22, soft"],
)
def test_files_and_loops_are_those_of_mpiexec(name, write, apart):
    path = write(f"{files_and_loops.COUNT}; {SCRIPTS[name]}")
    found = differential.joined(apart(on_ranks.run, path, 2, timesteps_per_step=10))
    assert differential.differences(on_ranks.unbroken(path, 2, 60), found, 1e-11) == []


@pytest.mark.parametrize("seed", [0, 1])
def test_charged_molecules_in_a_tilted_box_have_the_bytes_of_mpiexec(seed, tmp_path, apart):
    assert apart(random_molecules.differences, seed, tmp_path, False) == []


@pytest.mark.parametrize("seed", [0, 1])
def test_charged_molecules_agree_to_rounding_under_the_kernels(seed, tmp_path, apart):
    assert apart(random_molecules.differences, seed, tmp_path, True) == []


@pytest.mark.parametrize("variables", [{"s": 1}, {"s": [1, 2]}])
def test_the_analysis_is_that_of_one_process(variables, run):
    keys = {"variables": variables, "analysis": ANALYSIS}
    script = f"processors 1 1 7; {SLAB}; run 15; {CHANGES}; run 15"
    together, alone = (run(script, ranks, **keys) for ranks in (3, 1))
    for expected, found in zip(alone, together, strict=True):
        assert found.keys() == expected.keys()
        for name, value in expected.items():
            if re.search("msd|Temp|Press|atoms|structures|coordination", name):
                assert found[name] == pytest.approx(value, rel=1e-9), name


@pytest.mark.parametrize(
    ("mishap", "words", "last"),
    [(ESCAPE, "ERROR: Lost atoms", 12), (DIVIDES.format(15), "ERROR on proc 2: Divide by 0", 14)],
)
def test_an_error_of_any_rank_publishes_its_line_and_the_files(mishap, words, last, run):
    results = run(f"{GAS.format(5)}; {mishap}; fix 1 all nve; run 50", 3)
    assert re.search(rf"line 1\d \(run 50\): {words}", results[-1]["run_failed"])
    frames = re.findall(rb"TIMESTEP\n(\d+)", differential.joined(results).files["one.dump"])
    assert [*map(int, frames)] == [*range(0, last + 1, 2)]


def test_an_error_of_one_rank_leaves_the_other_replica_running(run):
    script = f"{GAS.format(5)}; {DIVIDES.format('$t')}; fix 1 all nve; run 50"
    results = run(script, 2, restarts=3, variables={"t": [15, 99]})
    assert re.search("replica 0, t = 15: .* proc 1: Divide", results[-1]["run_failed"])
    assert [each["replica1.timestep"] for each in results] == [10, 20, 30, 40, 50]


def test_a_crash_publishes_the_files_of_its_step(run):
    crash = f"clear; {SMD}; compute e all pe/atom; run 0"
    script = f"{GAS.format(5)}; velocity one set 0 0 1; fix 1 all nve; run 10; "
    script += f'if "$(xcm(one,z)) == 0" then quit; print last file a.txt; {crash}'
    results = run(script, 2)
    assert "Segmentation fault" in results[-1]["run_failed"]
    assert differential.joined(results).files["a.txt"] == b"last\n"


def run_and_correct(path, corrected, restarts):
    def build_both(table):
        mains = [build(table).simulate.main]
        path.write_text(corrected)
        main = (later := build(table)).simulate.main
        failure_in.side_effect = lambda line: b"run_failed" in line and mains.append(main)
        gang = lockstep.Gang(lambda rank: mains[-1](rank))
        return dataclasses.replace(later, simulate=gang, steps=later.steps + 2)

    with (
        mock.patch.object(inline, "failure_in") as failure_in,
        mock.patch.object(on_ranks, "build", build_both),
    ):
        return on_ranks.run(path, 2, restarts, timesteps_per_step=10)


@pytest.mark.parametrize("fails_at", [15, 25], ids=["torn in the replay", "a step past the state"])
def test_a_corrected_script_goes_back_before_an_error_of_one_rank(fails_at, apart, tmp_path):
    script = f"{GAS.format(5)}; {DIVIDES.format(fails_at)}; {WARM}; "
    (path := tmp_path / "in.test").write_text(f"{script}run 50".replace("; ", "\n"))
    corrected = f"{script}run {fails_at - 2}; unfix 2; run 20".replace("; ", "\n")
    results = apart(run_and_correct, path, corrected, fails_at // 10 + 1)
    assert [each["step"] for each in results if "failed" in each] == [fails_at // 10]
    assert differential.differences(on_ranks.unbroken(path, 2), differential.joined(results)) == []


def run_with_an_upgrade(path, timestep, keys):
    """In the third launch, which replays a step. The new build uses that timestep."""

    def launch(*given, real=on_ranks.Launcher):
        launches.append(given)
        return real(*given)

    def command(instance, text, *rest, real=image.Instance.command):
        real(instance, text.replace("0.005", timestep) if launches[2:] else text, *rest)

    launches = []
    with (
        mock.patch.object(on_ranks, "Launcher", launch),
        mock.patch.object(image.instance, "build_id", lambda: str(len(launches) > 2)),
        mock.patch.object(image.Instance, "command", command),
    ):
        return on_ranks.run(path, 2, 2, timesteps_per_step=10, **keys)


def test_several_ranks_go_on_after_an_upgrade_of_lammps(apart, tmp_path):
    (path := tmp_path / "in.test").write_text(f"{SLAB}; timestep 0.005; run 40".replace("; ", "\n"))
    found = differential.joined(apart(run_with_an_upgrade, path, "0.005", {}))
    assert differential.differences(on_ranks.unbroken(path, 2), found) == []
    with pytest.raises(lockstep.ProgramError, match="cannot be compared"):
        apart(run_with_an_upgrade, path, "0.005000000001", {})
    results = apart(run_with_an_upgrade, path, "0.006", {"replay_may_differ": True})
    assert [each["step"] for each in results if "trajectory_changed" in each] == [2]


def run_on_two_builds(path):
    with mock.patch.object(image.instance, "build_id", lambda: f"build-{image.ranks.number()}"):
        return on_ranks.run(path, 2, 0, timesteps_per_step=10)


def test_ranks_with_different_builds_of_lammps_are_refused(apart, tmp_path):
    (path := tmp_path / "in.test").write_text(f"{SLAB}; run 20".replace("; ", "\n"))
    with pytest.raises(lockstep.ProgramError, match=r"another build.*build-1.*build-0.*every node"):
        apart(run_on_two_builds, path)


def test_a_column_that_fails_only_between_the_scripts_lines_is_no_error(run):
    script = f"{SLAB}; variable a equal 1/(step-20); thermo_style custom step v_a; run 35"
    found = {each["Step"]: "v_a" in each for each in run(script, 3, restarts=0)}
    assert found == {10: True, 20: False, 30: True, 35: True}


def compile_plugin(source, target, *flags):
    if not shutil.which("g++"):
        pytest.skip("It compiles a plugin.")
    headers = (library.shared_folder().parents[1] / "include/lammps", Path(sys.prefix, "include"))
    build = ["g++", "-shared", "-fPIC", "-DLAMMPS_SMALLBIG", *(f"-I{each}" for each in headers)]
    subprocess.run([*build, *flags, Path(__file__).with_name(source), "-o", target], check=True)
    return target


def test_a_plugin_is_saved_with_lammps(write, apart):
    path = write("plugin load ./memory.so; fix 2 all memory; run 35")
    compile_plugin("plugin.cpp", path.with_name("memory.so"))
    found = differential.joined(apart(on_ranks.run, path, 2, timesteps_per_step=10))
    assert differential.differences(on_ranks.unbroken(path, 2, 60), found) == []


def test_timers_go_on_from_step_to_step(run, tmp_path):
    script = (
        f"plugin load {compile_plugin('uneven.cpp', tmp_path / 'uneven.so')}; {GAS.format(6)}; "
    )
    script += (
        f"{WARM}; fix 2 all uneven; fix 3 all balance 10 1.05 shift x 5 1.05 weight time 0.8; "
    )
    results = run(f"{script}thermo_style custom step cpu; thermo 1; run 39", 2, restarts=1)
    log = differential.joined(results).files["log.lammps"]
    elapsed = [*map(float, re.findall(rb"(?m)^ +\d+ +([-+.\de]+) *$", log))]
    assert len(elapsed) == 40 and elapsed == sorted(elapsed)
    assert float(re.findall(rb"(?m)^Pair +\| \S+ +\| (\S+)", log)[-1]) >= 1950


def test_a_gang_on_two_nodes_resumes_exports_and_joins_its_files(tmp_path):
    script = f"{SLAB}; dump 1 all dcd 4 sub/a.dcd; run 40; write_data end.data"
    (tmp_path / "sub").mkdir()
    for keys in ({"steps": 2}, {}):
        comparing.load(tmp_path, script, ranks=2, **keys)
        lockstep.run(tmp_path / "run.toml", out=(out := tmp_path / "out"), **CLUSTER).wait()
    expected = on_ranks.unbroken(tmp_path / "in.test", 2).files
    whole = differential.comparable(".dcd", (out / "whole/sub/a.dcd").read_bytes())
    assert whole == differential.comparable(".dcd", expected["sub_a.dcd"])
    command("export", out, tmp_path / "last.data")
    exported, written = (
        np.loadtxt(each.partition(b"Velocities")[2].splitlines())
        for each in ((tmp_path / "last.data").read_bytes(), expected["end.data"])
    )
    assert sorted(exported.tolist()) == sorted(written.tolist())


def test_a_dump_in_parts_is_read_by_other_ranks_than_wrote_it(tmp_path, apart):
    script = f"{SLAB}; dump 1 all atom 5 d.%; dump_modify 1 fileper 3; run 15; undump 1; "
    script += "read_dump d.% 5 x y z nfile 2; run 5; write_restart r.%.* fileper 3; run 10; "
    script += "clear; read_restart r.%.*; write_dump all custom end id x vx modify sort id"
    script = script.replace("write_dump", "pair_style zero 1; pair_coeff * *; write_dump")
    (path := tmp_path / "in.test").write_text(script.replace("; ", "\n"))
    found = differential.joined(apart(on_ranks.run, path, 4, 1, timesteps_per_step=10))
    assert differential.differences(on_ranks.unbroken(path, 4, 60), found) == []


def test_a_style_that_is_not_known_to_be_cheap_counts_as_costly():
    def estimate_s(style):
        survey = ScriptSurvey(atoms=1000, features={f"pair_style {style}": None})
        return simulation([mock.Mock(survey=survey, kernels=None)], 4, 100).step_core_s

    assert estimate_s("reaxff") > 20 * estimate_s("eam/alloy") > 20 * estimate_s("lj/cut")
