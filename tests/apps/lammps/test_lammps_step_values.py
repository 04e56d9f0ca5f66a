"""A step's values are those of its own timestep, and of a snapshot that is checked."""

import itertools
import json

import pytest

import lockstep
from benchmarks.lammps import differential
from lockstep.apps.lammps import build
from lockstep.apps.lammps.driver import stepping
from lockstep.apps.lammps.spread import translator
from tests.apps.lammps import comparing
from tests.apps.lammps.styles import FLUID, IONS, NVE
from tests.apps.lammps.test_lammps_on_one_node import CLUSTER

pytest.importorskip("lammps")


@pytest.mark.parametrize("timesteps_per_step", [10, 150])
def test_a_late_snapshot_that_lacks_state_stops_the_run(timesteps_per_step, tmp_path, monkeypatch):
    restore = stepping.Stepper.restore

    def restore_badly(stepper, steps, saved):
        remarks = restore(stepper, steps, saved)
        if steps * timesteps_per_step > 200:
            stepper._instance.lammps.numpy.extract_atom("v")[:] *= 1.01
        return remarks

    monkeypatch.setattr(stepping.Stepper, "restore", restore_badly)
    program = comparing.load(tmp_path, f"{NVE}; run 450", timesteps_per_step=timesteps_per_step)
    with pytest.raises(lockstep.LockstepError, match="does not go on as the one that saved it"):
        list(differential.ThisProcess().results(program))


def test_a_column_without_a_value_is_left_out_and_the_others_are_current(tmp_path):
    script = f"{NVE}; fix a all ave/time 1 1 20 c_thermo_temp; variable twice equal 2*f_a; "
    script += "variable ones vector [1,1]; variable both vector v_twice*v_ones/2; "
    script += "variable s equal step; thermo 20; "
    script += "thermo_style custom step v_twice v_both[1] v_s temp; run 40"
    results = [*lockstep.run_inline(comparing.load(tmp_path, script))]
    assert [(e["Step"], e["v_s"]) for e in results] == [(at, at) for at in (10, 20, 30, 40)]
    for each, has_mean in zip(results, itertools.cycle((False, True))):
        found = [each.get(name) for name in ("v_twice", "v_both[1]")]
        assert found == pytest.approx([2 * each["Temp"], each["Temp"]] if has_mean else [None] * 2)


@pytest.mark.parametrize(
    "average",
    [
        "fix a all ave/atom 1 1 20 vx; compute c all reduce max f_a",
        "fix a all ave/time 1 1 20 c_thermo_temp; variable t equal f_a; variable u atom vx>v_t; "
        "compute c all reduce sum v_u",
    ],
)
def test_so_is_a_compute_of_an_average(average, tmp_path):
    script = f"{NVE}; variable t equal 1; {average}; thermo 20"
    program = comparing.load(tmp_path, f"{script}; thermo_style custom v_t c_c step pe; run 20")
    between, last = lockstep.run_inline(program)
    [expected] = lockstep.run_inline(comparing.load(tmp_path, f"{NVE}; run 10"))
    assert "c_c" in last and "c_c" not in between
    assert (between["Step"], between["PotEng"]) == (10, expected["E_pair"])


def test_the_analysis_follows_the_atoms_into_an_extended_script(tmp_path):
    script = f"{NVE}; velocity all scale 9"
    for more in (
        "run 40; group gone id 1:9; delete_atoms group gone",
        "set group all image 1 0 0",
        "run 10",
    ):
        program = comparing.load(tmp_path, script := f"{script}; {more}", ranks=1)
        lockstep.run(tmp_path / "run.toml", out=tmp_path / "out", **CLUSTER).wait()
    found = json.loads((tmp_path / "out/results.jsonl").read_text().splitlines()[-1])
    *_, expected = lockstep.run_inline(program)
    assert found["timestep"] == 50 and found["msd"] == pytest.approx(expected["msd"], rel=1e-12)


def test_an_analysed_variable_draws_none_of_the_scripts_random_numbers(tmp_path):
    script = f"{NVE}; compute c all chunk/atom bin/1d x lower 1 ids once; "
    script += "variable r atom random(0,1,7); variable shown atom 2*v_r; "
    comparing.load(tmp_path, f"{script}dump 1 all custom 10 a.dump id v_r; run 30")
    table = {"input": str(tmp_path / "in.test"), "timesteps_per_step": 10}
    table["analysis"] = {"colour": "v_shown", "width": 16, "height": 16}
    found = differential.joined([*lockstep.run_inline(build(table))])
    assert found.files["a.dump"] == differential.unbroken(tmp_path / "in.test").files["a.dump"]


def test_a_box_that_changes_under_a_barostat_is_left_to_lammps(tmp_path, monkeypatch):
    monkeypatch.setattr(translator, "ATOMS_MIN", 0)
    script = f"{FLUID}; fix 1 all npt temp 1 1 0.5 iso 1 1 2; change_box all x delta 0 1e-6 remap"
    assert "old centre" in comparing.load(tmp_path, f"{script}; run 20").description


def crystal(lattice):
    return (
        f"units metal; lattice {lattice}; region box block 0 4 0 4 0 4; create_box 1 box; "
        "create_atoms 1 box; mass 1 50; pair_style zero 5; pair_coeff * *; fix 1 all nve; run 10"
    )


def test_each_system_of_a_script_has_its_own_distances(tmp_path):
    script = "; clear; ".join(map(crystal, ("fcc 3.6", "fcc 5.3", "diamond 3.57")))
    comparing.load(tmp_path, script, ranks=2)
    lockstep.run(tmp_path / "run.toml", out=tmp_path / "out", **CLUSTER).wait()
    lines = (tmp_path / "out/results.jsonl").read_text().splitlines()
    assert [json.loads(each)["mean_coordination"] for each in lines] == [12, 12, 4]


def test_pppm_is_set_up_again_for_a_further_run(tmp_path):
    """A build with FFTW's threads then reads memory that it has freed. The wheel has no FFTW."""
    script = f"{IONS}; pair_style lj/cut/coul/long 2.2; pair_coeff * * 1 1; kspace_style pppm 1e-4"
    program = comparing.load(tmp_path, f"{script}; kspace_modify mesh 24 24 24; run 5; run 5")
    *_, last = lockstep.run_inline(program)
    unbroken = comparing.load(tmp_path, f"{script}; kspace_modify mesh 24 24 24; run 10")
    assert last["TotEng"] == pytest.approx(next(lockstep.run_inline(unbroken))["TotEng"], rel=1e-9)
