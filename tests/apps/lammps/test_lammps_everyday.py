"""Whole jobs of a materials lab, against an unbroken LAMMPS in every step."""

import re

import numpy as np
import pytest

import lockstep
from benchmarks.lammps import differential
from lockstep.apps.lammps import build, image
from lockstep.apps.lammps.driver import stepping
from lockstep.client import rank_count
from lockstep.client.inline import inline_results
from tests.apps.lammps.styles import FLUID, NVE, SLAB

pytest.importorskip("lammps")

QUIET = {"frame_every": 0}
COLUMNS = "thermo_style custom step temp pe"
JOBS = {
    "tension over several runs": f"{NVE}; fix 2 all deform 1 z erate 0.2; {COLUMNS} lz pzz; "
    "variable i loop 3; label top; run 40; next i; jump SELF top",
    "indenter": f"{SLAB}; variable tip equal 7-4*elapsed*dt; "
    f"fix 2 all indent 50 sphere 2 2 v_tip 2 units box; {COLUMNS} v_tip f_2[3]; run 100",
    "conductivity": f"{NVE}; fix 2 all thermal/conductivity 10 z 4; {COLUMNS} f_2; run 100",
    "tally": f"{NVE}; fix 2 all langevin 2 2 0.5 7 tally yes; {COLUMNS} econserve; run 100",
    "green-kubo": f"{NVE}; variable p equal pxy; fix 2 all ave/correlate 2 10 20 v_p ave running; "
    f"variable eta equal trap(f_2[3]); {COLUMNS} press v_eta; run 100",
    "resize to the mean": f"{FLUID}; fix 1 all npt temp 1 1 0.5 iso 3 3 2; variable l equal lz; "
    f"fix 2 all ave/time 5 4 20 v_l; {COLUMNS} lz; run 40; variable mean equal $(f_2); unfix 2; "
    "unfix 1; change_box all z final 0 ${mean} remap units box; fix 1 all nve; run 40",
    "npt, then a surface": f"{FLUID}; fix 1 all npt temp 1 1 0.5 iso 0 0 5; run 40; unfix 1; "
    "change_box all z delta -5 5 boundary p p f units box; fix 1 all nve; run 40",
    "a group used twice": f"{NVE}; group g id 1:9; delete_atoms group g; group g delete; "
    f"group g id 20:60; variable n equal count(g); {COLUMNS} v_n; run 60",
    "minimise, then up to": f"{NVE}; displace_atoms all random 0.1 0.1 0.1 5; "
    "minimize 0 0 20 999; run 80 upto",
}


@pytest.fixture
def write(tmp_path):
    def write(text):
        (tmp_path / "in.test").write_text(text.replace("; ", "\n") + "\n")
        return tmp_path / "in.test"

    return write


def run(path, **settings):
    table = {"input": str(path), "timesteps_per_step": 20, "analysis": QUIET} | settings
    return list(lockstep.run_inline(build(table)))


def thermo_lines(log):
    lines = {}
    for header, rows in re.findall(rb"(?m)^ +(Step .*)\n((?: +[-\d].*\n)+)", log):
        for row in rows.splitlines():
            values = dict(zip(header.decode().split(), map(float, row.split()), strict=True))
            lines.setdefault(values["Step"], values)  # Not the set-up of the next run.
    return lines


@pytest.mark.parametrize("job", JOBS)
def test_each_step_has_lammps_columns_even_where_the_script_prints_none(job, write, machines):
    printing = write(re.sub(r"; (run|label) ", r"; thermo 20; \1 ", JOBS[job], count=1))
    expected = thermo_lines(differential.unbroken(printing).files["log.lammps"])
    results = machines.run(write(JOBS[job]), timesteps_per_step=20)
    assert [each["timestep"] for each in results] == sorted(expected)[-len(results) :]
    for result in results:
        line = expected[result["timestep"]]
        assert {name: result[name] for name in line} == pytest.approx(line, rel=1e-7, abs=1e-9)


@pytest.mark.parametrize(
    ("key", "old"), [("v_heat", "v_heat"), ("pe", "PotEng"), ("2", "Temp"), ("-1", "v_heat")]
)
def test_a_column_has_the_name_that_the_log_gives_it(key, old, write):
    text = f"{NVE}; variable heat equal 2*temp; {COLUMNS} v_heat; "
    plain = run(write(text + "run 40"))
    renamed = run(write(text + f"thermo_modify colname {key} Mine; run 40"))
    assert [each["Mine"] for each in renamed] == [each[old] for each in plain]
    assert old not in renamed[0] and b"Mine" in renamed[0]["log.lammps"]


@pytest.mark.parametrize(
    "change",
    [
        "group gone id 7 30; delete_atoms group gone",
        "group gone id 7; delete_atoms group gone compress no; reset_atoms id sort yes",
    ],
)
def test_msd_follows_atoms_that_get_new_ids(change, write):
    cold = NVE.replace("create 1.2", "create 0.1").replace("fcc 0.8", "fcc 1.05")
    moved = "compute d all displace/atom; variable d atom c_d[4]^2; compute m all reduce ave v_d"
    last = run(write(f"{cold}; {moved}; {COLUMNS} c_m; run 40; {change}; run 40"))[-1]
    assert last["atoms"] < 108 and last["msd"] == pytest.approx(last["c_m"], rel=1e-10)


@pytest.mark.parametrize(
    "tail",
    [
        'run 20; if "$(temp) < 1" then "run 50"; write_data end.data',
        'run 20; if "$(temp) < 1" then "jump SELF end"; run 60; label end; write_data end.data',
        'label again; run 20; if "$(temp) > 0.1" then "velocity all scale $(temp/3)" '
        '"jump SELF again"; write_data end.data',
        "run 20; run $(round(30*temp)); write_data end.data",
        "variable t equal temp; fix 2 all halt 1 v_t < 0.9; run 100; write_data end.data",
        "velocity all set 0 0 0; displace_atoms low move 0.1 0 0; run 20; "
        "velocity all scale 1; run 20",
        "change_box all z delta -1 1 boundary p p f; variable z equal 6.6-0.004*step; "
        "fix 2 all wall/lj93 zhi v_z 1 1 2.5 zlo EDGE 1 1 2.5 units box; run 600; run 20",
        "variable i loop 3; label top; run 20; print $(pe) append pe.txt; next i; jump SELF top",
        "minimize 0 0 9 99; write_data end.data",
        "run 20; minimize 0 0 9 99",
    ],
)
def test_a_script_whose_length_depends_on_its_results_runs_to_its_end(tail, write):
    path = write(f"{NVE}; {tail}")
    found = differential.joined(run(path, analysis={"width": 32, "height": 32, "colour": "energy"}))
    assert differential.differences(differential.unbroken(path), found) == []


def test_stopping_early_gives_the_first_steps_of_the_whole_run(write):
    path = write(f"{NVE}; run 40; write_data half.data; minimize 0 0 3 9; run 40")
    early, whole = run(path, steps=2), run(path)
    for result in (*early, *whole):
        del result["log.lammps"]  # It has timings.
    assert early == whole[:2] and "half.data" in whole[2]


def test_replicas_may_have_different_lengths(write):
    results = run(write(f"{NVE}; run $n"), variables={"n": [20, 60]})
    assert [each["replica0.timestep"] for each in results] == [20, 20, 20]
    assert [each["replica1.timestep"] for each in results] == [20, 40, 60]


def test_large_files_are_only_named_by_their_step_s_result(write):
    path = write(f"{NVE}; replicate 4 4 4; run 20; write_data end.data; write_restart end.restart")
    [result] = inline_results(build({"input": str(path), "analysis": QUIET}))
    assert not result.files and "files/end.data-000000.data" in result.joined
    assert (
        differential.differences(differential.unbroken(path), differential.joined(run(path))) == []
    )


def test_a_script_writes_nowhere_but_in_its_results(write, tmp_path):
    tail = (
        f"print one file {tmp_path}/a.txt; print two file ../b.txt; run 40; print 3 append ../b.txt"
    )
    files = differential.joined(run(write(f"{NVE}; {tail}"))).files
    assert sorted(data for name, data in files.items() if "txt" in name) == [b"one\n", b"two\n3\n"]
    assert [path.name for path in tmp_path.iterdir()] == ["in.test"]


@pytest.mark.parametrize(
    ("more", "settings", "ranks"),
    [
        ("", {}, 1),
        ("replicate 3 3 2", {}, 7),
        ("replicate 3 3 3", {}, 8),
        ("replicate 3 3 2", {"threads": 2}, 2),
        ("replicate 3 3 2", {"variables": {"a": [1, 2, 3]}}, 6),
        ("replicate 3 3 2", {"variables": {"a": [*range(9)]}}, 9),
        ("replicate 3 3 2; fix 2 all widom 5 1 1 3 1", {}, 1),
    ],
)
def test_the_replicas_share_the_cores_as_ranks(more, settings, ranks, write, monkeypatch):
    monkeypatch.setattr(rank_count, "offer", rank_count.Offer(8))
    path = write(f"{NVE}; fix 9 all recenter INIT INIT INIT; {more}; run 5")
    assert build({"input": str(path)} | settings).partitions == ranks


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A rank keeps one LAMMPS.")
def test_a_sweep_has_no_more_processes_than_cores(write, monkeypatch):
    monkeypatch.setattr(rank_count, "offer", rank_count.Offer(2))
    program = build({"input": str(write(f"{NVE}; run 5")), "variables": {"a": [1, 2, 3]}})
    assert (rank_count.inline(program) or program.partitions) <= 2


def test_state_that_a_snapshot_loses_stops_the_run(write, monkeypatch):
    def load_and_forget(instance, saved, load=image.Instance.load):
        load(instance, saved)
        instance.lammps.numpy.extract_atom("v")[0] = np.zeros(3)

    monkeypatch.setattr(image.Instance, "load", load_and_forget)
    with pytest.raises(lockstep.ProgramError, match=r"\(run 60\): .*does not go on as"):
        run(write(f"{NVE}; run 60"))


def test_a_snapshot_of_a_later_release_is_refused(write, monkeypatch):
    results = differential.ThisProcess().results(build({"input": str(write(f"{NVE}; run 200"))}))
    with monkeypatch.context() as later:
        later.setattr(stepping, "FORMAT", 99)
        next(results)
    with pytest.raises(lockstep.ProgramError, match="format 99: upgrade Lockstep"):
        next(results)
