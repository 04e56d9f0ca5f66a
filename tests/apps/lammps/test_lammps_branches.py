"""A branch or a restart file goes on as its run did. A script that md runs can be extended."""

import json

import numpy as np
import pytest

import lockstep
from benchmarks.lammps import differential, on_ranks
from lockstep.apps.lammps import exporting
from lockstep.apps.md.timestep.staging import Staging
from lockstep.bundle import loading
from lockstep.client.inline import write_inline
from lockstep.client.packing import pack
from tests.apps.lammps import comparing
from tests.apps.lammps.test_lammps_on_one_node import CLUSTER, command

pytest.importorskip("lammps")

PAIR = "pair_style eam; pair_coeff * * Cu_u3.eam"
COPPER = (
    "units metal; lattice fcc 3.615; region b block 0 8 0 8 0 8; create_box 1 b; "
    f"create_atoms 1 box; {PAIR}; velocity all create 900 1 loop geom; timestep 0.002; "
    "group low id 1:900; group high subtract all low"
)
THERMO = "thermo_style custom step time temp press lx ly; thermo_modify format float %.14g"
FIXES = {
    "npt": "fix hot all npt temp 700 700 0.1 x 0 0 1 y 9000 9000 1",
    "two baths": "fix a low nvt temp 300 300 0.1; fix b high nvt temp 900 900 0.1 tchain 2",
    "nph": "fix 1 all nph iso 0 0 1",
}


def results_in(out):
    return [*map(json.loads, (out / "results.jsonl").read_text().splitlines())]


def run(folder, script, table="", **keys):
    (folder / "in.test").write_text(script.replace("; ", "\n") + "\n")
    lines = ['app = "lammps"', 'input = "in.test"', "timesteps_per_step = 10", "keep_every = 1"]
    lines += [*(f"{key} = {value}" for key, value in keys.items()), "[analysis]\nframe_every = 0"]
    lines.append(table)
    (folder / "run.toml").write_text("\n".join(lines))
    list(lockstep.run(folder / "run.toml", out=folder / "out", **CLUSTER))
    return results_in(folder / "out")


def in_plain_lammps(folder, script):
    (folder / "in.plain").write_text(script.replace("; ", "\n") + "\n")
    on_ranks.mpiexec(folder, "in.plain", 1)
    table = differential.comparable("log.lammps", (folder / "log.lammps").read_bytes())
    return np.array(table.splitlines()[-1].split(), float)


def columns(result):
    return [result[name] for name in ("Step", "Time", "Temp", "Press", "Lx", "Ly")]


@pytest.mark.parametrize(
    ("name", "keys"),
    [*((name, {}) for name in FIXES), ("npt", {"ranks": 2}), ("two baths", {"ranks": 1})],
)
def test_lammps_goes_on_from_a_restart_file_as_the_run_did(name, keys, tmp_path):
    results = run(tmp_path, f"{COPPER}; {FIXES[name]}; {THERMO}; run 20; run 20", **keys)
    assert ("threads" in results[0]) == bool(keys)
    command("export", tmp_path / "out", tmp_path / "a.restart", "--step", 1)
    lines = f"{FIXES[name]}; {THERMO}; run 20"
    found = in_plain_lammps(tmp_path, f"read_restart a.restart; {PAIR}; {lines}")
    assert found == pytest.approx(columns(results[-1]), rel=1e-7)
    with pytest.raises(RuntimeError, match="pair style"):
        in_plain_lammps(tmp_path, f"read_restart a.restart; {lines}")


def test_a_run_file_branches_with_the_state_of_its_thermostat_and_barostat(tmp_path):
    def run_md(name, start, steps, kept):
        (path := tmp_path / f"{name}.toml").write_text(
            f'app = "md"\n{start}\nsteps = {steps}\ntimesteps_per_step = 10\nkeep_every = 1\n'
            f'thermostat = {{ kind = "nose-hoover", temperature = 2, damping = 0.1{kept} }}\n'
            f"barostat = {{ pressure = 1, damping = 0.5{kept} }}\n[analysis]\nframe_every = 0\n"
        )
        list(lockstep.run(path, out=tmp_path / name, **CLUSTER))
        return [[e["temperature"], e["volume"]] for e in results_in(tmp_path / name)]

    lattice = "initial_temperature = 1\nlattice = { cells = 6, constant = 1.65 }"
    parent = run_md("parent", lattice, 4, "")
    start = 'input = "parent/snapshots/step-000001.snapshot"'
    assert run_md("kept", start, 2, ", keep_state = true")[-1] == pytest.approx(
        parent[-1], rel=1e-9
    )
    assert run_md("fresh", start, 2, "")[-1] != pytest.approx(parent[-1], rel=1e-3)


DUMP = "dump d all custom 20 a.dump id x; dump_modify d sort id"
START = f"{COPPER}; {FIXES['two baths']}; {THERMO}; thermo 5; {DUMP}"
END = "write_data a.data; print $(temp) file t.txt"


def test_a_script_that_md_runs_is_extended(tmp_path):
    more = "fix c all print 10 '$(temp)' file pe.txt screen no; unfix a; fix a low nve; run 10"
    assert len(run(tmp_path, f"{START}; run 25; {END}")) == 3
    assert len(run(tmp_path, f"{START}; run 40; {END}", steps=4)) == 4
    assert len(run(tmp_path, f"{START}; run 40; {END}")) == 5
    results = run(tmp_path, f"{START}; run 50; {END}; {more}")
    assert [each["timestep"] for each in results] == [10, 20, 25, 35, 40, 50, 60]
    assert "threads" not in results[-1]
    (plain := tmp_path / "plain").mkdir()
    script = f"{START}; run 25; run 15; run 10; {END}; {more}"
    assert in_plain_lammps(plain, script) == pytest.approx(columns(results[-1]), rel=1e-7)
    for name in ("a.dump", "a.data", "t.txt", "pe.txt"):
        ours, theirs = (e / name for e in (tmp_path / "out/whole", plain))
        ours, theirs = (comparing._read(tmp_path, name, e.read_bytes()) for e in (ours, theirs))
        assert ours[0] == theirs[0] and np.allclose(ours[1], theirs[1], 2e-5, 2e-5)


STORING = f"{COPPER}; fix 1 all nve; run 10; variable e equal $(pe); run 10"
USING = "fix 2 all print 5 '$(pe-v_e)' file e.txt screen no; run 10"


def test_added_lines_may_use_a_result_that_the_script_has_stored(tmp_path):
    run(tmp_path, STORING)
    assert "threads" not in run(tmp_path, f"{STORING}; {USING}")[-1]
    (plain := tmp_path / "plain").mkdir()
    in_plain_lammps(plain, f"{STORING}; {USING}")
    ours, theirs = (np.loadtxt(each / "e.txt") for each in (tmp_path / "out/whole", plain))
    assert ours == pytest.approx(theirs, rel=1e-6)


def test_a_run_of_0_10_0_refuses_them_and_takes_other_lines(tmp_path):
    comparing.load(tmp_path, STORING)
    earlier = pack(file := tmp_path / "run.toml").manifest
    del earlier.identity["keeps stored results"]
    (tmp_path / "in.test").write_text(f"{STORING}; {USING}\n".replace("; ", "\n"))
    with pytest.raises(lockstep.LockstepError, match="a result that this run has not kept"):
        loading.load(file, earlier=earlier)
    (tmp_path / "in.test").write_text(f"{STORING}; run 10\n".replace("; ", "\n"))
    assert loading.load(file, earlier=earlier).steps == 3


REFUSED = {
    "run 20": "may depend on this run's length",
    "run 10; write_data b": "Move it after the next",
    "run 10; print $(pe); run 10": "Move it after the next",
    "run 10; thermo 3": "needs a `run`",
    "run 10; fix 2 low setforce 0 0 0; run 10": "group of the set-up",
    "run 5": "input",
    "thermo 3; run 10; run 10": "input",
}


def test_other_edits_are_refused(tmp_path):
    start = f"{COPPER}; fix 1 all nvt temp 300 900 0.1"
    run(tmp_path, f"{start}; run 10")
    for lines, why in REFUSED.items():
        with pytest.raises(lockstep.LockstepError, match=why):
            run(tmp_path, f"{start}; {lines}")
    assert len(run(tmp_path, f"{start}; run 10; run 10")) == 2


@pytest.mark.parametrize("keys", [{}, {"ranks": 1}], ids=["md", "lammps"])
def test_lammps_reads_the_dumps_and_groups_and_time_of_a_step_within_a_run(keys, tmp_path):
    start = COPPER.replace("block 0 8 0 8 0 8", "prism 0 8 0 8 0 8 0 0 0")
    fixes = "group top-layer id 1:256; fix 1 top-layer nvt temp 300 300 0.1"
    views = '{ a = { dump_every = 1 }, b = { dump_every = 1, dump_format = "binary" } }'
    results = run(tmp_path, f"{start}; {fixes}; run 30", table=f"views = {views}", **keys)
    assert ("threads" in results[0]) == bool(keys)
    command("export", tmp_path / "out", tmp_path / "a.restart", "--step", 1)
    show = "variable n equal count(top-layer); thermo_style custom time v_n; run 0"
    for view in "ab":
        reading = f"read_dump out/{results[1][f'{view}.dump']} 20 x y z"
        found = in_plain_lammps(
            tmp_path, f"read_restart a.restart; {PAIR}; {reading} timestep no; {show}"
        )
        assert found == pytest.approx([0.04, 256])


def test_a_snapshot_that_may_not_tell_its_state_is_not_taken_for_one_at_rest(tmp_path, monkeypatch):
    chain = 'thermostat = { kind = "nose-hoover", temperature = 2, damping = 0.1'
    top = 'app = "md"\nsteps = 1\nanalysis = { frame_every = 0 }\n'
    (tmp_path / "a.toml").write_text(f"{top}lattice = {{ cells = 6, density = 0.9 }}\n{chain} }}")
    monkeypatch.setattr(Staging, "held", lambda *_: None)  # As releases before 0.10.0 wrote it.
    list(write_inline(tmp_path / "a.toml", tmp_path / "out"))
    (tmp_path / "out/snapshots/step-000000.snapshot").rename(old := tmp_path / "old.snapshot")
    (branch := tmp_path / "b.toml").write_text(f'{top}input = "old.snapshot"\n{chain} }}')
    assert len([*lockstep.run_inline(branch)]) == 1
    branch.write_text(branch.read_text().replace("0.1", "0.1, keep_state = true"))
    with pytest.raises(lockstep.LockstepError, match="keep_state has nothing to go on from"):
        list(lockstep.run_inline(branch))
    with pytest.raises(lockstep.LockstepError, match="did not note a stage's timestep"):
        list(exporting.export(lockstep.read_snapshot(old), "a.restart"))
