"""The rehearsal refuses only what no result could make valid."""

import pytest

import lockstep
from benchmarks.lammps import differential
from lockstep.apps.lammps import build
from lockstep.apps.lammps.driver import interpreter
from lockstep.apps.lammps.start import rehearsal
from tests.apps.lammps import comparing
from tests.apps.lammps.styles import NVE

pytest.importorskip("lammps")

MOVED = "compute m all msd; thermo_style custom step c_m[4]; run 20"  # 0 in the rehearsal.
SCAN = "variable i loop 60; label a; run 0; print $i append a.txt; next i; jump SELF a"
VALID = {
    "a loop over a count": f"{MOVED}; variable i loop $(3*(c_m[4]>0)); label a; "
    "print $i append a.txt; next i; jump SELF a",
    "a condition without a value": f"{MOVED}; if '$(1/c_m[4]) > 1' then 'fix 2 all viscous 1' "
    "else 'fix 2 all viscous 2'; run 5; unfix 2; run 5",
    "a branch that only the true run takes": f"{MOVED}; "
    "if '$(c_m[4]) > 0' then 'fix 2 all viscous 1'; run 5; unfix 2; run 5",
    "a halt that fits a period": "fix a all ave/time 1 1 10 c_thermo_temp; variable t equal f_a; "
    "variable s equal step; fix h all halt 10 v_s > 15 error continue; thermo 10; "
    "thermo_style custom step v_t; run 999; unfix h; run 10",
    "a box that has grown": "fix 2 all deform 1 z scale 1.3; run 20; unfix 2; "
    "region top block INF INF INF INF 5.6 EDGE units box; run 5",
    "a name from a counted loop": f"{MOVED}; variable i loop $(1+2*(c_m[4]>0)); label a; "
    "group g$i id $i; next i; jump SELF a; compute t g3 temp; "
    "thermo_style custom step c_t; run 5",
    "phonons": "group few id 1:3; dynamical_matrix few regular 1e-5 file a.txt",
    "atoms on the faces of a tilted box": "clear; units metal; atom_modify map yes; "
    "lattice fcc 4.2; region b prism 0 4 0 4 0 4 1 1 0; create_box 1 b; create_atoms 1 box; "
    "mass 1 40; pair_style lj/cut 6; pair_coeff * * 0.01 2.6; velocity all create 50 7; "
    "fix 1 all nve; run 9; write_restart r; clear; read_restart r; fix 1 all nve; run 15",
    "no box": "clear; print hello file a.txt",
    "a long scan": SCAN,
    "a long scan after a run": f"run 5; {SCAN}; run 15",
    "many runs": "run 40 every 1 NULL",
}
FILM = (
    "atom_style hybrid sphere dipole; boundary p p f; lattice sc 0.5; "
    "region box block 0 4 0 4 -1 5; region film block 0 4 0 4 0.5 3.5; create_box 1 box; "
    "create_atoms 1 region film; mass 1 1; set group all dipole/random 98 0.75; "
    "pair_style lj/cut/dipole/long 2.5; pair_coeff * * 1 1; kspace_style ewald/dipole 1e-3; "
    "kspace_modify slab 3; fix 1 all nve/sphere update dipole; run 20"
)


def differences(folder, script):
    found = differential.joined([*lockstep.run_inline(comparing.load(folder, script, ranks=1))])
    return differential.differences(differential.unbroken(folder / "in.test"), found, 1e-11)


@pytest.mark.parametrize("name", VALID)
def test_what_lammps_runs_is_accepted(name, tmp_path, monkeypatch):
    monkeypatch.setattr(interpreter, "COMMANDS_MAX", 200)
    monkeypatch.setattr(rehearsal, "COMMANDS_MAX", 100, raising=False)
    monkeypatch.setattr(rehearsal, "RUNS_MAX", 20)
    assert differences(tmp_path, f"{NVE}; {VALID[name]}") == []


def test_a_style_need_not_have_energies_of_single_atoms(tmp_path):
    assert differences(tmp_path, FILM) == []


@pytest.mark.parametrize(
    "output",
    ["dump 1 all custom 1 a x y z; dump_modify 1 format float %30.20g", "restart 1 s.*"],
)
def test_files_that_are_larger_than_usual_arrive_whole(output, tmp_path):
    assert differences(tmp_path, f"{NVE}; {output}; run 20") == []


def test_a_compute_may_be_defined_between_two_turns_of_one_run(tmp_path):
    (tmp_path / "stage.in").write_text("run 10")
    comparing.load(tmp_path, f"{NVE}; include stage.in; compute k all ke/atom; include stage.in")
    assert build({"input": str(tmp_path / "in.test"), "analysis": {"colour": "c_k"}}).steps == 2


def test_a_likely_mistake_is_named_at_the_start(tmp_path):
    script = f"{NVE}; run 5; region top block INF INF INF INF 99 EDGE; run 5"
    assert "may in the run: in.test, line" in comparing.load(tmp_path, script).description
