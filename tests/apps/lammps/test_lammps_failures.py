"""A script's error ends only its replica, and the failed step still delivers what it wrote."""

import json
import re
from pathlib import Path
from unittest import mock

import pytest

import lockstep
from benchmarks.lammps import differential
from lockstep.apps.lammps.driver import stepping
from lockstep.apps.lammps.image import hooks
from lockstep.apps.lammps.spread import translator
from tests.apps.lammps import comparing
from tests.apps.lammps.test_lammps_on_one_node import CLUSTER, command

pytest.importorskip("lammps")

GAS = (
    "boundary p p f; lattice sc 0.03; region box block 0 {0} 0 {0} -0.5 {0}.5; create_box 1 box; "
    "create_atoms 1 box; mass 1 1; pair_style lj/cut 2.5; pair_coeff * * 1 1; group one id 1; "
    "thermo 2; dump d one custom 2 one.dump id z"
)
ESCAPE = "velocity one set 0 0 -23 units box"  # Lost at timestep 14. md is sure of that at 16.
SWEPT = "velocity one set 0 0 $v units box"
ON_TWO_NODES = ("--nodes", "2", "--cores", "1", "--virtual-cores")
CRASH = "run 10; velocity one set 0 0 93 units box; run 40"  # Into an atom, at timestep 16.


@pytest.fixture
def any_size():
    with mock.patch.object(translator, "ATOMS_MIN", 0):
        yield


def until_failure(program, words):
    results = []
    with pytest.raises(lockstep.LockstepError, match=words):
        results += lockstep.run_inline(program)
    assert [bool(each.get("failed")) for each in results] == [False, True]
    files = differential.joined(results).files
    frames = [*map(int, re.findall(rb"TIMESTEP\n(\d+)", files["one.dump"]))]
    lines = sorted({*map(int, re.findall(rb"(?m)^ +(\d+) +[-\d]", files["log.lammps"]))})
    assert b"\nERROR" in files["log.lammps"]
    return frames, lines


@pytest.mark.parametrize("keys", [{}, {"threads": 1}])
@pytest.mark.parametrize("timesteps", [20, 50])
def test_the_frames_and_lines_before_a_lost_atom_are_published(keys, timesteps, tmp_path, any_size):
    script = f"{GAS.format(5)}; {ESCAPE}; fix 1 all nve; run {timesteps}; print no file after.txt"
    program = comparing.load(tmp_path, script, **keys)
    assert ("md does its timesteps" in program.description) == (not keys)
    frames, lines = until_failure(program, "Lost atoms")
    of_lammps = [*range(0, 13, 2)]
    assert (frames, lines) == (of_lammps + [14, 16] * (not keys), of_lammps + [14] * (not keys))


@pytest.mark.parametrize("fix", ["nve", "nvt temp 0.1 0.1 99; velocity all create 0.01 1"])
@pytest.mark.parametrize("thermo", [1, 2])
def test_the_frames_and_lines_before_md_blows_up_are_published(fix, thermo, tmp_path, any_size):
    script = f"{GAS.format(5)}; thermo {thermo}; fix 1 all {fix}; {CRASH}"
    frames, lines = until_failure(comparing.load(tmp_path, script), "blew up: atom")
    assert frames[-1] >= 14 and frames == [*range(0, frames[-1] + 1, 2)]
    assert lines[-1] >= 14 and lines == [*range(0, lines[-1] + 1, thermo)]


def test_a_spread_run_marks_its_failed_step_and_stays_failed(tmp_path):
    comparing.load(tmp_path, f"{GAS.format(13)}; fix 1 all nve; {CRASH}")
    out = tmp_path / "out"
    for _ in range(2):
        with pytest.raises(lockstep.RunFailed, match="blew up"):
            lockstep.run(tmp_path / "run.toml", out=out, **CLUSTER).wait()
    parts = sorted(each.name for each in out.glob("files/one.dump-*"))
    assert parts == ["one.dump-000000.dump", "one.dump-000001.failed.dump"]
    [stopped] = out.glob("snapshots/*")
    header = json.loads(bytes(lockstep.read_snapshot(stopped).piece(0)["header"]))
    assert 14 <= header["timestep"] < 20


def test_a_spread_run_that_loses_an_atom_exports_the_timestep_of_its_error(tmp_path):
    comparing.load(tmp_path, f"{GAS.format(13)}; {ESCAPE}; fix 1 all nve; run 50")
    with pytest.raises(lockstep.RunFailed, match="by timestep 16"):
        lockstep.run(tmp_path / "run.toml", out=tmp_path / "out", **CLUSTER).wait()
    command("export", tmp_path / "out", path := tmp_path / "last.dump")
    assert "ITEM: TIMESTEP\n16\n" in (text := path.read_text())
    assert float(re.search(r"\n1 1 .*", text)[0].split()[4]) == pytest.approx(-23 * 16 * 0.005)


def test_the_other_replicas_finish_and_the_run_then_names_those_that_failed(tmp_path):
    comparing.load(tmp_path, f"variable v index 0; {GAS.format(3)}; {SWEPT}; fix 1 all nve; run 40")
    path, out = tmp_path / "run.toml", tmp_path / "out"
    path.write_text(f"variables.v = [-99, 0, -23]\n{path.read_text()}")
    words = r"(?s)2 replicas have failed.*replica 0, v = -99.*Lost atoms.*replica 2, v = -23"
    with pytest.raises(lockstep.RunFailed, match=words):
        lockstep.run(path, out=out, **CLUSTER).wait()
    lines = [*map(json.loads, (out / "results.jsonl").read_text().splitlines())]
    assert [each["failed_replicas"] for each in lines] == [1, 2, 2, 2]
    assert [lines[-1][f"replica{at}.timestep"] for at in range(3)] == [4, 40, 14]
    assert "Lost atoms" in lines[-1]["replica2.failed"] and "replica2.Temp" not in lines[1]
    assert lines[1]["replica2.one.dump"].endswith(".failed.dump")
    command("export", out, last_seen := tmp_path / "replica2.dump")
    assert "ITEM: TIMESTEP\n10\n" in last_seen.read_text()


def test_an_error_after_the_last_run_loses_none_of_its_files(tmp_path):
    script = f"{GAS.format(3)}; fix 1 all nve; run 20; print $(1/(ke>1))"
    frames, lines = until_failure(comparing.load(tmp_path, script), "Divide by 0")
    assert frames == lines == [*range(0, 21, 2)]


@pytest.mark.parametrize("words", ["Failed to allocate 8 bytes", "No space left on device"])
def test_an_error_of_the_machine_ends_no_replica_for_good(words, tmp_path):
    program = comparing.load(tmp_path, f"{GAS.format(3)}; fix 1 all nve; run 20")
    error = lockstep.ProgramError(f"ERROR on proc 0: {words}")
    with (
        mock.patch.object(stepping, "_run_one_step", side_effect=error),
        pytest.raises(lockstep.ProgramError, match=words),
    ):
        next(lockstep.run_inline(program))


def test_an_array_that_no_machine_could_hold_is_the_scripts_error(tmp_path):
    values = " c_thermo_temp" * 10_000  # Even its first array is beyond any address space.
    fix = f'variable values string "{values}"; '
    fix += "fix c all ave/correlate 1 $(1+2e9*(ke>0)) 2000000001 ${values} type auto"
    script = f"{GAS.format(3)}; fix 1 all nve; fix 2 all gravity 1 vector 1 0 0; run 20; {fix}"
    until_failure(comparing.load(tmp_path, script), "Failed to allocate")


def test_a_finished_script_that_needs_no_lammps_on_nodes_is_the_same_again(tmp_path):
    comparing.load(tmp_path, f"{GAS.format(13)}; fix 1 all nve; run 10")
    for _ in range(2):
        command("run", tmp_path / "run.toml", "--out", tmp_path / "out", *ON_TWO_NODES)


SMD = (
    "units si; boundary f f f; atom_style smd; atom_modify map array; comm_modify vel yes; "
    "newton off; lattice sc 1; region box block -9 9 -9 9 -9 9; create_box 1 box; "
    "region r block 0 3 0 3 0 3; create_atoms 1 region r; group tlsph type 1; "
    "set group all volume 1 mass 1 diameter 4 smd/contact/radius 0.5; neighbor 1 bin; "
    "pair_style hybrid/overlay smd/tlsph smd/hertz 1; pair_coeff 1 1 smd/hertz 0.2; "
    "pair_coeff 1 1 smd/tlsph *COMMON 1 1 0.3 0.06 0 10 1 *STRENGTH_LINEAR *EOS_LINEAR *END; "
    "velocity all set 1 0 0; fix 1 all smd/integrate_tlsph"
)


def test_a_segmentation_fault_ends_only_its_replica(tmp_path):
    crash = f"clear; {SMD}; compute e all pe/atom; run 0"
    script = f"{GAS.format(3)}; {SWEPT}; fix 1 all nve; run 10; "
    script += f'if "$(xcm(one,z)) == 0" then "jump SELF sound"; {crash}; label sound; run 20'
    comparing.load(tmp_path, f"variable v index 0; {script}", allow=["pair_style smd/hertz"])
    path, out = tmp_path / "run.toml", tmp_path / "out"
    path.write_text(f"variables.v = [0, 1]\n{path.read_text()}")
    with pytest.raises(lockstep.RunFailed, match=r"replica 1.*\(run 0\): .*Segmentation fault"):
        lockstep.run(path, out=out, **CLUSTER).wait()
    assert b'"replica0.timestep":30' in b"".join(map(Path.read_bytes, out.glob("results.jsonl")))
    assert "compute e all pe/atom" in (out / "whole/replica1/log.lammps").read_text()


def test_the_energies_that_lockstep_asks_for_do_not_crash_a_hybrid_of_smd(tmp_path):
    program = comparing.load(tmp_path, f"{SMD}; run 0; run 20", allow=["pair_style smd/hertz"])
    found = differential.joined([*lockstep.run_inline(program)])
    assert differential.differences(differential.unbroken(tmp_path / "in.test"), found) == []


@pytest.mark.parametrize("symbol", ["6Verlet3runEi", "6Thermo7computeEi", "6FixOMP4initEv"])
def test_a_changed_method_is_blamed_on_the_release_of_lammps(symbol):
    delattr(other := mock.Mock(), f"_ZN9LAMMPS_NS{symbol}")
    with pytest.raises(lockstep.ProgramError, match=f"release of LAMMPS has changed .*{symbol}"):
        hooks.require_symbols(other)
