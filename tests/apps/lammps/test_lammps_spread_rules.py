"""A script is spread only where `md` is known to do what LAMMPS does, whatever a trial shows."""

import os
import re
import signal
import subprocess
import sys
from unittest import mock

import numpy as np
import psutil
import pytest

import lockstep
from lockstep.apps.lammps import library
from lockstep.apps.lammps.spread import (
    comparison,
    fixes,
    formulas,
    run,
    translator,
    trial,
)
from lockstep.bundle import loading
from tests.apps.lammps import comparing, random_scripts
from tests.apps.lammps.test_lammps_on_one_node import CLUSTER, with_analysis
from tests.waiting import eventually

pytest.importorskip("lammps")

CRYSTAL = (
    "units metal; boundary {}; lattice fcc 3.615; region box block 0 5 0 5 0 6; "
    "create_box 1 box; create_atoms 1 box; pair_style eam; pair_coeff * * Cu_u3.eam; "
    "timestep 0.002; velocity all create 600 1; region low block INF INF INF INF INF 2.2; "
    "group low region low; group top subtract all low; thermo 5"
)
BULK, SLAB = CRYSTAL.format("p p p"), CRYSTAL.format("p p s")
EXACT = "neigh_modify check no"
NVE = f"{BULK}; fix 1 all nve"
ORDER = "compute c all centro/atom fcc"
MEAN = "fix a all ave/time 1 5 10 c_thermo_temp; variable mean equal f_a"
PRECISE = "dump_modify d format float %.10g"

RIGHT = {
    "a slab that is chosen after equilibration": f"{BULK}; fix 1 all nvt temp 300 300 0.1; run 20; "
    "unfix 1; region r block 1.75 3.25 INF INF INF INF; group hot region r; "
    "group rest subtract all hot; compute t hot temp; fix 1 hot nve; fix 2 rest nve; "
    "fix 3 hot temp/berendsen 400 400 0.1; thermo_style custom step c_t pe; run 20",
    "a timestep that atoms at rest limit": f"{BULK}; displace_atoms low random 0.3 0.3 0.3 1 "
    "units box; velocity all scale 1; fix 1 top nve; "
    "fix 2 all dt/reset 3 NULL 0.1 0.005 units box; thermo_style custom step dt temp; run 20",
    "a timestep that is chosen before a force is added": f"{NVE}; fix 2 top addforce 3 0 0; "
    "fix 3 all dt/reset 9 NULL 0.1 0.01 units box; fix 4 all addforce 0 -9 9; "
    "thermo_style custom step dt temp; run 10",
    "a load under which a crystal flows": f"{BULK}; {EXACT}; replicate 1 1 2; "
    "fix 1 all npt temp 300 300 0.1 x 0 0 0.3 y 0 0 0.3 z 3e5 3e5 0.3; run 250",
    "type labels": NVE.replace("create_atoms", "labelmap atom 1 Cu; create_atoms")
    + "; run 10; write_data end.data",
    "the time after a first minimisation": f"{NVE}; displace_atoms all random 0.1 0.1 0.1 3; "
    'minimize 0 0 9 99; run 10; print "$(time)" file time.txt',
    "a threshold on a large power": f"{NVE}; variable a atom id*id*id*id*id*id*id*id; "
    "dump d all custom 10 d id; dump_modify d sort id thresh v_a > 1e21; run 10",
    "an average with a start": f"{NVE}; "
    "fix 2 all ave/time 5 1 5 c_thermo_temp start 5 ave running file mean.txt; run 20",
    "a dump that replaces another with nothing": f"{NVE}; dump d all atom 5 a.dump; run 7; "
    "undump d; dump d all atom 100 a.dump; run 10",
    "a threshold on a kept result": f"{NVE}; compute e all pe/atom; run 10; "
    "variable mean equal $(pe/atoms); variable up atom c_e-v_mean; "
    "dump d all custom 5 a.dump id; dump_modify d thresh v_up > 0; run 10",
    "the pressure tensor with a group's temperature": f"{NVE}; compute t top temp; "
    "compute p all pressure t; thermo_style custom temp pxx pyz c_p[4]; thermo_modify temp t; "
    "run 10",
    "a running mean": f"{NVE}; variable mean equal 0; variable i loop 30; label again; run 1; "
    "variable mean equal ${mean}+($(temp)-${mean})/$i; next i; jump SELF again; "
    'print "${mean}" file mean.txt',
}

RUN = "; run 10"
STAYING = [  # A script, and the line that keeps it on one node.
    (f"{NVE}{RUN}; group hot region low{RUN}", "group hot"),
    (f"{NVE}{RUN}; set region low type 1{RUN}", "set region"),
    (f"{NVE}{RUN}; velocity all ramp vx 0 1 y 0 5{RUN}", "velocity all ramp"),
    (f"{NVE}; compute r all reduce ave z; thermo_style custom c_r{RUN}", "thermo_style"),
    (f"{NVE}; dump d all custom 5 d id; dump_modify d thresh x < 5{RUN}", "dump d"),
    (f"{NVE}; variable a atom 2*y; dump d all custom 5 d id v_a{RUN}", "dump d"),
    (f'{NVE}{RUN}; print "$(bound(all,xmax))"', "print"),
    (f"{SLAB}; fix 1 all nve; thermo_style custom step press{RUN}", "thermo_style"),
    (f"{SLAB}; fix 1 all nve; thermo_style custom step; dump d all atom 5 d{RUN}", "dump d"),
    (f"{SLAB}; fix 1 all nve{RUN}", "run 10"),
    (f"{NVE}; dump d all atom 10 d.*{RUN}; reset_timestep 5{RUN}", "dump d"),
    (f"{NVE}; fix 2 all ave/time 5 1 5 c_thermo_pe start 10; minimize 0 0 5 99{RUN}", "minimize"),
    (f"{NVE}; {MEAN}; thermo 10; thermo_style custom step v_mean; run 15", "thermo_style"),
    (f"{NVE}; {MEAN}; fix 2 all print 5 '${{mean}}'{RUN}", "fix 2"),
    (f"{NVE}; {MEAN}; fix 2 all ave/time 5 2 10 v_mean{RUN}", "fix 2"),
    (f"{NVE}; {MEAN}; variable a atom vx>v_mean; dump d all custom 10 d id; "
     f"dump_modify d thresh v_a > 0{RUN}", "dump d"),
    (f"{NVE}{RUN}; run 0 pre no; group hot region low{RUN}", "run 0"),
    (f"{NVE}{RUN}; write_data d noinit; group hot region low{RUN}", "write_data"),
    (f"{NVE}; variable a atom atan2(xcm(all,y),x); dump d all custom 5 d v_a{RUN}", "dump d"),
    (f"{NVE}; compute t all temp; fix 2 all temp/berendsen 1 1 1; fix_modify 2 temp t; "
     "uncompute t; "
     f"compute t top temp{RUN}", "uncompute"),
    (f"{SLAB}; {EXACT}; fix 1 all nph x 0 0 1{RUN}", "fix 1"),
    (f'{NVE}; fix 2 all temp/berendsen 1 1 1{RUN}; print "$(f_2)"', "print"),
    (f'{BULK}; fix 1 all nvt temp 1 1 1{RUN}; variable e equal ecouple; print "$e"', "print"),
    (f"{NVE}; fix 2 all temp/berendsen 1 1 1{RUN}; write_restart r", "write_restart"),
    (f"{NVE}; fix 2 all langevin 1 1 1 1; dump d all custom 5 d id fx{RUN}", "fix 2"),
    (f"{NVE}; {ORDER}; variable a atom elapsed; dump d all custom 5 d c_c v_a{RUN}", "dump d"),
    (f"{NVE}; fix 2 all property/atom i_g; dump d all custom 5 d i_g{RUN}", "dump d"),
    (f"atom_style molecular; {NVE}; set group top mol 2{RUN}", "run 10"),
    (f"atom_style charge; {NVE}{RUN}; set group top charge 1{RUN}", "set group"),
    (f"{NVE}; restart 10 r.*{RUN}; reset_timestep 0{RUN}", "restart"),
    (f"{NVE}; dump d all atom 7 d.*{RUN}; reset_timestep 0; run 0{RUN}", "run 0"),
    (f"{BULK}; fix 1 low nve; fix 2 top move linear 1 0 0; fix 3 all temp/rescale 1 1 1 1e9 1{RUN}",
     "fix 3"),
    (f"{BULK}; fix 1 low nve; fix 2 top move linear 1 0 0; fix 3 all deform 1 x erate 1{RUN}",
     "fix 3"),
    (f"{BULK}; fix 2 top move linear 1 0 0{RUN}; group top id 1{RUN}", "group top id"),
    (f"{BULK}; {EXACT}; fix 1 all nvt temp 1 1 1{RUN}; group g region low; "
     f"fix 2 g temp/berendsen 1 1 1{RUN}", "fix 2"),
    (f"{BULK}; {EXACT}; fix 1 all nve{RUN}; group a region low{RUN}; "
     "region r block INF INF INF INF 2.2 INF; group b region r; unfix 1; fix 1 a nve; "
     f"fix 2 b nve{RUN}", "fix 2"),
    (f"{BULK}; fix 1 low nve; fix 2 top npt temp 1 1 1 iso 0 0 1{RUN}", "fix 2"),
    (f"{BULK}; fix 1 all nph iso 0 0 1; run 0; velocity all scale 9{RUN}", "velocity all scale"),
    (f"{NVE}; fix 2 top langevin 1 1 1 1; fix 3 all dt/reset 1 NULL 0.001 9{RUN}", "fix 2"),
    (f'{NVE}; fix 2 all print 5 "$(fcm(top,x))"; fix 3 top setforce 0 0 0{RUN}', "fix 2"),
    (f"{NVE}{RUN}; velocity all create 100 6{RUN}", "velocity all create 100"),
    (f"{NVE}{RUN}; group top clear{RUN}", "group top clear"),
    (f'{NVE}{RUN}; velocity all scale 9; print "$(temp)"{RUN}', "print"),
    (f"{NVE}; pair_style morse 5; pair_coeff * * 0.3 1.4 2.9{RUN}", "pair_style morse"),
    (f"{NVE}; pair_style hybrid/scaled 1 eam; pair_coeff * * eam Cu_u3.eam{RUN}", "pair_style h"),
    (f"{NVE}; pair_style hybrid/overlay eam eam; pair_coeff * * eam 1 Cu_u3.eam; "
     f"pair_coeff * * eam 2 Cu_u3.eam{RUN}", "pair_style h"),
]  # fmt: skip


@pytest.fixture(autouse=True)
def any_size():
    with mock.patch.object(translator, "ATOMS_MIN", 0):
        yield


@pytest.mark.parametrize("name", RIGHT)
def test_it_is_spread_and_right(name, tmp_path):
    program = comparing.load(tmp_path, RIGHT[name])
    assert "runs across nodes" in program.description
    assert comparing.differences(tmp_path, program) == []


@pytest.mark.parametrize(("script", "line"), STAYING, ids=range(len(STAYING)))
def test_it_stays_on_one_node_even_if_the_trial_is_blind(script, line, tmp_path):
    with mock.patch.object(comparison, "compare", agree):
        description = comparing.load(tmp_path, script).description
    assert re.match(rf"in.test stays on one node: in.test, line \d+ \({line}", description)


@pytest.mark.parametrize("cross", ["", "pair_coeff 1 2 3 1.1"])
def test_a_restart_file_s_cross_terms_are_not_mixed_anew(cross, tmp_path):
    style, start = "pair_style lj/cut 2.5; pair_modify shift yes", tmp_path / "in.start"
    first = (
        "lattice fcc 0.8442; region b block 0 5 0 5 0 5; create_box 2 b; create_atoms 1 box; "
        f"mass * 1; {style}; pair_coeff * * 1 1; pair_coeff 1 2 3 1.1; write_restart a.restart"
    )
    start.write_text(first.replace("; ", "\n"))
    (tmp_path / "saved").write_bytes(comparing.differential.unbroken(start).files["a.restart"])
    script = f"read_restart saved; {style}; pair_coeff 1 1 1 1; pair_coeff 2 2 1 1; {cross}"
    description = comparing.load(tmp_path, f"{script}; fix 1 all nve{RUN}").description
    assert ("md needs every `pair_coeff` again" in description) == (not cross)
    assert ("stays on one node" in description) == (not cross)
    script = f"read_restart saved; pair_style lj/cut 2.5; pair_coeff * * 1 1; fix 1 all nve{RUN}"
    assert "md needs `pair_modify shift` again" in comparing.load(tmp_path, script).description


def test_an_average_is_published_only_where_lammps_has_a_value(tmp_path):
    script = f"{NVE}; {MEAN}; thermo 10; thermo_style custom step temp f_a v_mean; run 20; "
    script += "variable last equal $(f_a); thermo_style custom step f_a v_last; run 7"
    program = comparing.load(tmp_path, script, timesteps_per_step=5)
    assert "runs across nodes" in program.description
    found = [{*each} & {"f_a", "v_mean", "v_last"} for each in lockstep.run_inline(program)]
    assert found == [set(), {"f_a", "v_mean"}] * 2 + [{"v_last"}, {"f_a", "v_last"}]


def test_a_thermo_line_within_its_period_is_refused_as_lammps_does(tmp_path):
    with pytest.raises(lockstep.ProgramError, match="not computed at compatible times"):
        comparing.load(tmp_path, f"{NVE}; {MEAN}; thermo_style custom step f_a{RUN}")


def test_the_trial_compares_what_a_threshold_takes(tmp_path, monkeypatch):
    script = f"{NVE}; variable a atom abs(vx); dump d all custom 5 d id; "
    monkeypatch.setitem(formulas._OPERATORS, "abs", np.negative)
    monkeypatch.setattr(formulas, "magnitude", lambda formula, floor: 1e6)
    program = comparing.load(tmp_path, f"{script}dump_modify d thresh v_a > 1{RUN}")
    assert "timesteps differ: v_a" in program.description


def test_one_that_a_result_has_ended_goes_on_with_more_steps(tmp_path):
    def steps_done(**keys):
        script = f"{NVE}; replicate 2 2 1; run 7; write_data end.data"
        comparing.load(tmp_path, script, timesteps_per_step=1, **keys)
        path.write_text(f"{path.read_text()}\nmeasure = 'mine.py:f'")
        lockstep.run(path, out=tmp_path / "out", **CLUSTER).wait()
        return len((tmp_path / "out/results.jsonl").read_text().splitlines())

    path = tmp_path / "run.toml"
    (tmp_path / "mine.py").write_text("def f(step): return {'run_ended': step == 0}")
    assert [steps_done(), steps_done(), steps_done(steps=30)] == [5, 5, 7]
    assert "spread format" in lockstep.read_snapshot(tmp_path / "out").identity
    assert (tmp_path / "out/whole/end.data").exists()


def agree(*_):
    pass


@pytest.mark.parametrize("seed", [4, 6, 10, 12, 18, 20])
def test_a_random_script_is_right(seed, tmp_path):
    assert random_scripts.judge(tmp_path, seed) == ("right", [])


def test_the_part_for_the_trial_has_the_groups_that_are_made_later(tmp_path):
    script = f"{NVE}; run 5; region r block 2.9 3.1 2.9 3.1 2.9 3.1; group g region r; "
    script += "fix 2 g addforce 0.1 0 0; run 5"
    with mock.patch.object(trial, "_ATOMS", (100, 100)):
        assert "runs across nodes" in comparing.load(tmp_path, script).description
        with mock.patch.object(fixes, "vector", lambda *_: {"x": 0.2}):
            assert "md's first timesteps differ" in comparing.load(tmp_path, script).description


@pytest.mark.parametrize(
    ("boundary", "lists", "is_spread"), [("s", EXACT, True), ("f", "", True), ("s", "", False)]
)
def test_the_analysis_has_lammpss_box_at_an_open_face(boundary, lists, is_spread, tmp_path):
    script = CRYSTAL.format(f"p p {boundary}") + "; change_box all z delta -1 1" * (boundary == "f")
    script += f"; {lists}; thermo_style custom step pe; fix 1 all nve; run 10"
    (tmp_path / "own.py").write_text("def z(origin, lengths): return [origin[2], lengths[2]]")
    program = loading.load(with_analysis(tmp_path, script, 'measure = "own.py:z"\ndump_every = 1'))
    [result] = lockstep.run_inline(program)
    with (tmp_path / "in.test").open("a") as file:
        file.write('print "$(zlo) $(lz)" file box.txt\n')
    written = comparing.differential.unbroken(tmp_path / "in.test").files["box.txt"]
    low, length = map(float, written.split())
    assert result["z"] == pytest.approx([low, length])
    dumped = [*map(float, result["dump"].splitlines()[7].split())]
    assert dumped == pytest.approx([low, low + length])
    assert ("md does its timesteps" in program.description) == is_spread


def test_an_atom_beyond_a_fixed_face_stops_the_run_as_in_lammps(tmp_path):
    script = CRYSTAL.format("p p f").replace("create_atoms 1 box", "create_atoms 1 single 1 1 5")
    script = script.replace("velocity all create 600 1", "create_atoms 1 single 3 3 1")
    program = comparing.load(
        tmp_path, f"{script}; velocity top set 0 0 50 units box; fix 1 all nve; run 90"
    )
    assert "runs across nodes" in program.description
    with pytest.raises(RuntimeError, match="Lost atoms"):
        comparing.differential.unbroken(tmp_path / "in.test")
    with pytest.raises(
        lockstep.ProgramError, match=r"\(run 90\): by timestep 50, an atom has left"
    ):
        [*lockstep.run_inline(program)]


def test_an_earlier_translation_goes_on_and_says_so(tmp_path):
    def earlier(*given, make_plan=run.make_plan):
        plan = make_plan(*given)
        plan.format = 1
        return plan

    assert "release 0.3.0" not in comparing.load(tmp_path, NVE + RUN).description
    with mock.patch.object(run, "make_plan", earlier):
        program = comparing.load(tmp_path, NVE + RUN)
    assert "as release 0.3.0 translated it" in program.description
    assert program.identity["spread format"] == "1"


def test_no_process_outlives_one_that_is_killed_during_the_set_up():
    code = (
        "import os, signal; from lockstep.apps.lammps import children; pool = children.child(); "
        "print(pool.submit(os.getpid).result(), flush=True); pool.submit(signal.pause).result()"
    )
    with subprocess.Popen([sys.executable, "-c", code], stdout=subprocess.PIPE) as parent:
        child = psutil.Process(int(parent.stdout.readline()))
        parent.kill()
    try:
        eventually(lambda: has_ended(child))
    finally:
        if not has_ended(child):
            os.kill(child.pid, signal.SIGKILL)


def has_ended(process):
    try:
        return not process.is_running() or process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


@pytest.mark.parametrize(
    ("script", "count"),
    [
        (BULK + RUN, 1),
        (
            f"{NVE.replace('create_box 1', 'create_box 2')}; pair_style lj/cut 4; "
            f"pair_coeff * * 0.4 2.3{RUN}; write_data end.data",
            1,
        ),
    ],
    ids=["of a run", "of a data file"],
)
def test_the_log_has_the_warnings_of_a_run(script, count, tmp_path):
    program = comparing.load(tmp_path, script)
    assert "runs across nodes" in program.description
    theirs = comparing.differential.unbroken(tmp_path / "in.test")
    ours = comparing.differential.joined([*lockstep.run_inline(program)])
    expected, found = (re.findall(rb"WARNING.*", e.files["log.lammps"]) for e in (theirs, ours))
    assert found == expected and len(found) == count


@pytest.mark.parametrize(
    "potential",
    [
        "pair_coeff * * short.eam",
        "pair_style hybrid/overlay eam zbl 1 2; pair_coeff * * eam short.eam; "
        "pair_coeff * * zbl 29 29",
        "pair_coeff * * short.eam; "
        "compute s all stress/atom NULL; dump d all custom 20 a.dump id c_s[1]",
    ],
    ids=["alone", "vectorised", "with stresses"],
)
def test_the_log_has_a_warning_that_only_later_timesteps_cause(potential, tmp_path):
    *head, table = (library.potentials_folder() / "Cu_u3.eam").read_text().split("\n", 3)
    head[2], values = head[2].replace("500", "90", 1), table.split()
    (tmp_path / "short.eam").write_text("\n".join([*head, *values[:90], *values[500:], ""]))
    script = f"{NVE}; {potential}; fix 2 all deform 1 x scale 0.9 y scale 0.9; run 20; unfix 2"
    script += "; run 7; fix 2 all deform 1 x scale 1.2 y scale 1.2; run 20; unfix 2; run 3"
    program = comparing.load(tmp_path, script)
    assert "runs across nodes" in program.description
    theirs = comparing.differential.unbroken(tmp_path / "in.test")
    ours = comparing.differential.joined([*lockstep.run_inline(program)])
    places = rb"(WARNING: A per-atom density.*)\n\s*(\S+)"
    expected, found = (re.findall(places, each.files["log.lammps"]) for each in (theirs, ours))
    assert found == expected and len(found) == 3
    assert comparing.differences(tmp_path, program) == []


def test_image_flags_that_are_set_after_a_run_are_those_of_lammps(tmp_path):
    last = "write_dump all custom a.dump id xu yu zu modify sort id"
    script = f"{NVE}{RUN}; set group all image 0 0 0{RUN}; {last}"
    assert comparing.differences(tmp_path, comparing.load(tmp_path, script)) == []


def test_moved_atoms_follow_a_reset_to_the_clock_of_the_trial(tmp_path):
    script = f"{BULK}; fix 1 top nve; fix 2 low move linear 1 0 0{RUN}; reset_timestep 5{RUN}"
    assert comparing.differences(tmp_path, comparing.load(tmp_path, script)) == []


def analysed(folder, script, columns):
    """Whether the script is spread, and the last dump of its analysis."""
    table = f"dump_every = 1\ndump_columns = {['id', *columns.split()]}"
    *_, last = lockstep.run_inline(with_analysis(folder, script, table))
    rows = np.loadtxt(last["dump"].splitlines()[9:])
    return "threads" not in last, rows[rows[:, 0].argsort()]


@pytest.mark.parametrize(
    ("fix", "is_spread"),
    [
        ("fix 2 low setforce 0 NULL 1; fix 3 top addforce 1 0 0", True),
        ("fix 2 all langevin 300 300 0.1 1", False),
    ],
)
@pytest.mark.parametrize("columns", ["fx fy fz", "v_f"])
def test_the_analysis_has_what_a_later_fix_does_to_the_forces(fix, is_spread, columns, tmp_path):
    dumped = f"dump d all custom 10 own.txt id {columns}; {PRECISE} sort id" * is_spread
    script = f"{NVE}; variable f atom fx+fz; run 10; {fix}; {dumped}; run 10"
    was_spread, ours = analysed(tmp_path, script, columns)
    assert was_spread == is_spread and np.isfinite(ours).all()
    if is_spread:
        written = comparing.differential.unbroken(tmp_path / "in.test").files["own.txt"]
        assert ours == pytest.approx(np.loadtxt(written.splitlines()[-len(ours) :]), abs=1e-8)


@pytest.mark.parametrize(("again", "is_spread"), [(ORDER, False), ("", True)])
def test_a_script_is_spread_only_if_each_run_has_what_the_analysis_names(
    again, is_spread, tmp_path
):
    script = f"{NVE}; compute c all pe/atom; variable e atom c_c; run 10; uncompute c; {again}{RUN}"
    was_spread, ours = analysed(tmp_path, script, "c_c v_e")
    assert was_spread == is_spread == np.isnan(ours).any()


def test_a_minimisation_that_is_too_long_for_one_core_is_left_to_lammps(tmp_path):
    with mock.patch.object(translator, "_MINIMIZE_S_MAX", 1e-4):
        program = comparing.load(tmp_path, f"{NVE}; minimize 0 0 9 99{RUN}")
    assert "(minimize 0 0 9 99): for md it would take one core too long" in program.description
