"""A step's values are those of its own timestep, and of a snapshot that is checked."""

import itertools
import json

import pytest

import lockstep
from benchmarks.lammps import differential
from lockstep.apps.lammps import stepping
from tests.apps.lammps import comparing
from tests.apps.lammps.styles import NVE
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
