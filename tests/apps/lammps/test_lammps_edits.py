"""A script that is extended or corrected goes on from its saved state."""

import json
from unittest import mock

import pytest

import lockstep
from benchmarks.lammps import differential, on_ranks
from lockstep.apps.lammps.driver import edits, ramps
from lockstep.apps.lammps.driver.interpreter import Cursor, Interpreter
from lockstep.apps.lammps.driver.past import Past
from lockstep.apps.lammps.text.script import Line, read_lines
from tests.apps.lammps.rarer_styles import RARER
from tests.apps.lammps.styles import NVE
from tests.apps.lammps.test_lammps_on_one_node import CLUSTER, command

pytest.importorskip("lammps")

START = f"{NVE}; fix warm all langevin 1 1 1 7; dump 1 all custom 5 a.dump id x vx"
LOOP = "variable i loop 2; label again; include stage.in; next i; jump SELF again"


@pytest.fixture
def run(tmp_path):
    def run(script, stage="run 10", **keys):
        for name, text in (("in.test", script), ("stage.in", stage)):
            (tmp_path / name).write_text(text.replace("; ", "\n"))
        keys = {"app": "lammps", "input": "in.test", "timesteps_per_step": 10} | keys
        lines = [f"{key} = {json.dumps(value)}\n" for key, value in keys.items()]
        (tmp_path / "run.toml").write_text("".join([*lines, "analysis.frame_every = 0"]))
        lockstep.run(tmp_path / "run.toml", out=run.out, **CLUSTER).wait()
        lines = (run.out / "results.jsonl").read_text().splitlines()
        return [json.loads(each)["timestep"] for each in lines]

    run.out = tmp_path.with_name(f"{tmp_path.name}-out")
    return run


@pytest.mark.parametrize("keys", [{"threads": 1}, {"ranks": 2}])
def test_edits_give_what_the_last_script_would_have_given(keys, run, tmp_path):
    assert run(f"{START}; run 15; velocity all scale 9; run 99", steps=1, **keys) == [10]
    script = f"# longer, and corrected; {START}; run 25; velocity all scale 2; {LOOP}"
    assert run(script, **keys) == [10, 15, 25, 35, 45]
    assert run(f"{script}; write_data end.data", **keys)[5:] == [45]
    path = tmp_path / "in.test"
    path.write_text(path.read_text().replace("run 25", "run 15\nrun 10"))
    expected = on_ranks.unbroken(path, keys.get("ranks", 1))
    found = differential.Outcome({}, differential.written_in(run.out / "whole"))
    assert differential.differences(expected, found, 1e-11) == []
    command("export", run.out, tmp_path / "last.data")


def test_a_finished_run_grows_longer_but_what_has_run_stays(run):
    script = f"{START}; {LOOP}; run 5; write_data end.data"
    assert run(script) == [10, 20, 25]
    with pytest.raises(lockstep.LockstepError, match="script before its first run"):
        run(script.replace("1 1 1 7", "2 2 1 7"))
    with pytest.raises(lockstep.RunFailed, match=r"stage.in, line 2 \(run 1\): the run has passed"):
        run(script, stage="run 10; run 1")
    assert run(script.replace("run 5", "run 17")) == [10, 20, 25, 35, 37]
    assert "timestep = 37" in (run.out / "whole/end.data").read_text()


def test_an_export_follows_the_lines_that_are_added_at_the_end(run, tmp_path):
    script = f"atom_style charge; {START}; run 10"
    for more, count in [
        ("delete_atoms group low", 54),
        ("print a", 54),
        ("replicate 2 1 1; run 1", 108),
    ]:
        run(script := f"{script}; {more}", ranks=2)
        command("export", run.out, path := tmp_path / f"{len(script)}.data")
        assert f"\n{count} atoms\n" in path.read_text()


def test_an_added_compute_has_the_bonds_of_reaxff(run, tmp_path):
    script = RARER["reaxff"].partition("fix 2")[0].replace("2.4", "1.6") + "timestep 0.1; run 10"
    run(script)
    script += "; compute r all reaxff/atom; {}; write_dump all custom b id c_r[*]"
    with pytest.raises(lockstep.RunFailed, match="lacks the bonds"):
        run(script.format("write_data a"))
    run(script.format("run 0; write_data a"))
    assert differences(run, tmp_path / "in.test", 1) == []


def test_a_finished_run_grows_in_an_included_file(run):
    for length in (10, 20, 25):
        stage = f"run {length} post no; write_data stage.data"
        timesteps = run(f"{START}; include stage.in; write_data end.data", stage)
    assert timesteps == [10, 20, 25]
    for name in ("stage", "end"):
        assert "timestep = 25" in (run.out / f"whole/{name}.data").read_text()


@pytest.mark.parametrize("keys", [{"threads": 1}, {"ranks": 2}])
def test_an_edit_cannot_read_a_file_that_the_run_has_not_kept(keys, run):
    script = f"{START}; write_restart kept; write_restart gone; run 20"
    run(f"{script}; clear; read_restart kept", steps=1, **keys)
    for line, name in [('print "$(is_file(gone))"', "gone"), ("read_dump a.dump 5 x", "a.dump")]:
        with pytest.raises(lockstep.RunFailed, match=f"may now read {name}"):
            run(f"{script}; {line}", **keys)
    assert run(f"{script}; clear; read_restart kept; run 7", **keys) == [10, 20, 7]


def test_a_line_that_is_not_reached_may_read_another_file(run, tmp_path):
    script = f"{START}; run 20; variable n file {{}}; run $n"
    for name, text in (("a.txt", "3"), ("b.txt", "7")):
        (tmp_path / name).write_text(f"{text}\n")
    assert run(script.format("a.txt"), steps=1) == [10]
    assert run(script.format("b.txt")) == run(script.format("b.txt")) == [10, 20, 27]
    (tmp_path / "b.txt").write_text("8\n")
    with pytest.raises(lockstep.LockstepError, match=r"b\.txt"):
        run(f"{script.format('b.txt')}; run 1")


def test_a_replay_reads_the_scripts_as_they_were(tmp_path):
    (path := tmp_path / "stage.in").write_text("print old")
    instance = mock.Mock(**{"files.to_read.return_value": path, "files.input.return_value": path})
    edits.take_on(cursor := Cursor([]), {"stage.in": read_lines(path, "stage.in")})
    path.write_text("print new")
    [line] = Interpreter(instance, cursor, ()).read("./stage.in")
    assert line == ("./stage.in", 1, "print old")


def differences(run, path, ranks):
    found = differential.Outcome({}, differential.written_in(run.out / "whole"))
    return differential.differences(on_ranks.unbroken(path, ranks), found, 1e-11)


def test_a_script_that_has_failed_can_be_corrected(run, tmp_path):
    script = f"{START}; run 10; timestep 0.9; run 10"
    for timestep in ("0.9;", "0.8;"):
        with pytest.raises(lockstep.RunFailed, match="Lost atoms"):
            run(script.replace("0.9;", timestep))
    assert run(script.replace("0.9;", "0.001;"))[-1] == 20
    assert differences(run, tmp_path / "in.test", 1) == []


@pytest.mark.parametrize("ranks", [1, 2])
def test_so_can_one_that_has_quit(ranks, run, tmp_path):
    script = f"{START}; print a file a.txt; run 20; if '$(temp) > {{}}' then "
    script += "'dump 2 all atom 99 a.txt' 'print b file b.txt' 'quit 1'; run 10"
    with pytest.raises(lockstep.RunFailed, match="quit with status 1"):
        run(script.format(0.01), ranks=ranks)
    assert run(script.format(99), ranks=ranks)[-1] == 30
    assert differences(run, tmp_path / "in.test", ranks) == []
    results = map(json.loads, (run.out / "results.jsonl").read_text().splitlines())
    assert len({each["msd"] for each in results if each["timestep"] == 20 and "msd" in each}) == 1


@pytest.mark.parametrize("ranks", [1, 2])
def test_the_analysis_forgets_what_such_a_step_did_to_ids_and_images(ranks, run, tmp_path):
    script = f"{START}; run 20; if '$(temp) > {{}}' then 'set atom 1*70 image 1 0 0' "
    script += "'delete_atoms group low' 'run 0' 'quit 1'; run 10"
    keys = {"ranks": ranks, "analysis.strain": True}
    with pytest.raises(lockstep.RunFailed, match="quit with status 1"):
        run(script.format(0.01), **keys)
    assert run(script.format(99), **keys)[-1] == 30
    found = json.loads((run.out / "results.jsonl").read_text().splitlines()[-1])
    run.out = tmp_path.with_name(f"{tmp_path.name}-unbroken")
    run(script.format(99), **keys)
    wanted = json.loads((run.out / "results.jsonl").read_text().splitlines()[-1])
    for name in ("msd", "mean_shear_strain", "atoms_without_strain", "reference_timestep"):
        assert found[name] == pytest.approx(wanted[name], rel=1e-12)


@pytest.mark.parametrize(("ranks", "end"), [(1, 20), (2, 23)])
def test_a_run_that_has_failed_can_end_before_its_failure(ranks, end, run, tmp_path):
    script = f"{START}; variable f atom 0/(step-25); fix bad all addforce v_f 0 0; run 50"
    script = script.replace("langevin 1 1", "langevin 1 2")
    corrected = script.replace("run 50", "run {}; unfix bad; run 15").format
    for text, words in [
        (script, "Divide by 0"),
        (corrected(end), "Add `start 0 stop 50`"),
        (corrected("19 start 0 stop 50"), "the run has reached 20"),
    ][: 3 if ranks == 1 else 1]:
        with pytest.raises(lockstep.RunFailed, match=words):
            run(text, ranks=ranks)
    assert run(corrected(f"{end} start 0 stop 50"), ranks=ranks)[-1] == end + 15
    assert differences(run, tmp_path / "in.test", ranks) == []


def test_a_run_under_a_ramp_cannot_grow_longer(run):
    script = f"{START}; fix pull all deform 50 x scale 1.1; run 20"
    run(script, steps=1)
    with pytest.raises(lockstep.RunFailed, match=r"longer, and .*fix pull"):
        run(script.replace("run 20", "run 30"))


@pytest.mark.parametrize("more", ["", "write_restart r; clear; read_restart r; "])
def test_nor_can_one_under_a_pair_style_that_ramps(more, run):
    script = f"{NVE}; pair_style dpd/tstat 3 1 2 7; pair_coeff * * 1; comm_modify vel yes; "
    run(f"{script}{more}run 10")
    with pytest.raises(lockstep.RunFailed, match=r"longer, and .*(tstat|read_restart)"):
        run(f"{script}{more}run 20")


@pytest.mark.parametrize(("second", "ranks"), [("dpd/tstat 3 1 2 7", 2), ("soft 2", 1)])
def test_a_restart_file_may_bring_it_within_a_hybrid(second, ranks, run):
    pairs = f"pair_coeff * * lj/cut 1 1; pair_coeff * * {second.split()[0]} 1"
    script = f"{NVE}; pair_style hybrid/overlay lj/cut 2 {second}; {pairs}; comm_modify vel yes; "
    script += f"write_restart r; clear; read_restart r; {pairs}; run "
    run(f"{script}10", ranks=ranks)
    if second == "soft 2":
        assert run(f"{script}20", ranks=ranks) == [10, 20]
    else:
        with pytest.raises(lockstep.RunFailed, match=r"longer, and .*read_restart"):
            run(f"{script}20", ranks=ranks)


def test_a_pair_style_that_is_steady_or_replaced_lets_a_run_grow(run):
    script = f"{NVE}; pair_style dpd/tstat 3 1 2 7; comm_modify vel yes; "
    script += "pair_style hybrid dpd/tstat 3 3 2 7; pair_coeff * * dpd/tstat 1; run "
    assert [run(f"{script}{length}") for length in (10, 20)] == [[10], [10, 20]]


@pytest.mark.parametrize(
    ("texts", "may_ramp"),
    [
        (["pair_style dpd/tstat 1 2 2 7", "pair_style dpd/tstat 2 2 2 7"], False),
        (["read_restart r", "pair_style dpd/tstat 2 2 2 7"], False),
        (["pair_style lj/cut 2", "pair_style dpd/tstat 1 2 2 7"], True),
        (["pair_style lj/cut 2", "read_restart r"], True),
    ],
)
def test_an_earlier_releases_thermostat_ramps_if_no_line_sets_a_steady_one(texts, may_ramp):
    past = Past(scripts={"in": [Line("in", at, text) for at, text in enumerate(texts, 1)]})
    past.note_pair_thermostat()
    assert bool(past.ramps) == may_ramp


def test_a_run_that_was_made_longer_can_be_shortened(run):
    for steps, length in enumerate((50, 90, 70, 50), 1):
        run(f"{START}; run {length}; run 3", steps=steps)
    assert run(f"{START}; run 45; run 3") == [10, 20, 30, 40, 45, 48]


def test_a_run_forgets_that_it_was_shorter_once(run):
    for steps, length in enumerate((50, 40, 70), 1):
        run(f"{START}; run {length}; run 3", steps=steps)
    assert run(f"{START}; run 55; run 3") == [10, 20, 30, 40, 50, 55, 58]


def test_a_longer_run_can_be_shortened_just_at_its_former_end(run):
    for steps, length in enumerate((20, 50), 1):
        run(f"{START}; run {length}; run 3", steps=steps)
    assert run(f"{START}; run 25; run 3") == [10, 20, 25, 28]


@pytest.mark.parametrize(
    ("fix", "is_steady"),
    [
        ("npt temp 1 1 0.1 x 0 0 1 y 0 0 1 couple xy drag 2", True),
        ("npt temp 1 1 0.1 iso 0 1 1", False),
        ("rigid/small molecule langevin 1 2 1 7", False),
        ("temp/rescale 10 1 1 0.1 1", True),
        ("temp/rescale 1 1 2 0.1 1", False),
        ("move linear 1 0 0", False),
    ],
)
def test_only_fixes_with_equal_targets_count_as_steady(fix, is_steady):
    assert ramps.is_steady(fix.split()[0], fix.split()[1:]) == is_steady


def test_a_finished_script_with_an_input_from_elsewhere_can_be_moved(tmp_path):
    (home := tmp_path / "home").mkdir()
    (tmp_path / "stage.in").write_text("run 10")
    (home / "in.test").write_text(f"{NVE}; include {tmp_path}/stage.in".replace("; ", "\n"))
    summary = lockstep.run(home / "in.test", out=tmp_path / "out", **CLUSTER).wait()
    moved = home.rename(tmp_path / "moved")
    assert lockstep.run(moved / "in.test", out=tmp_path / "out", **CLUSTER).wait() == summary


@pytest.mark.parametrize(
    ("is_included", "edited", "rest"),
    [
        (False, "print a; label end; run 1", ["run 1"]),
        (False, "label end; print b; run 1", None),
        (False, "print a; print b; print c; label end; run 1", None),
        (True, "print a; label end; run 1", None),
    ],
    ids=["added", "removed", "inserted", "added to an included file"],
)
def test_lines_before_a_final_label_have_been_passed(is_included, edited, rest):
    def lines(text):
        texts = f"jump SELF end; {text}".split("; ")
        return [Line("in.a", number, each) for number, each in enumerate(texts, 1)]

    past = Past({"in.a": lines("print a; label end")}, furthest={"in.a": 1})
    past.files, past.left = (["in.main"], ["in.a"]) if is_included else (["in.a"], [])
    cursor = Cursor([[]], past=past)
    if rest is None:
        with pytest.raises(lockstep.LockstepError, match="has passed this"):
            edits.take_on(cursor, {"in.a": lines(edited)})
    else:
        edits.take_on(cursor, {"in.a": lines(edited)})
        assert [each.text for each in cursor.lines_left()] == rest
