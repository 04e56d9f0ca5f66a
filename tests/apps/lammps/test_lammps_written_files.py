"""What a script writes arrives whole and under its own path, or its step fails."""

import csv
import gzip
import os
import resource
import shutil
from pathlib import Path

import pytest

import lockstep
from benchmarks.lammps import differential
from lockstep.apps.lammps.driver import outputs
from lockstep.apps.lammps.image import Piece
from lockstep.apps.lammps.image.files import Files
from lockstep.apps.lammps.spread import translator
from lockstep.apps.lammps.start.inputs import APPENDED_BYTES_MAX
from lockstep.bundle import loading
from tests.apps.lammps import comparing
from tests.apps.lammps.styles import NVE
from tests.apps.lammps.test_lammps_on_one_node import CLUSTER

pytest.importorskip("lammps")

INPUTS = {
    "old.txt": "Loop time of 7\n",
    **{f"s.{timestep}": f"old {timestep}\n" for timestep in (0, 5, 15, 95)},
    "u/v/flag": "set\n",
    "1.5E+00": "old\n",
    "u/v/old.txt": "deep\n",
    "cell.in": "variable a equal 7\n",
    "times.txt": "".join(f"{each}\n" for each in range(7, 50, 7)),
}
SERIES = "dump 1 all atom 5 s.*; dump_modify 1 append yes"
SHOW = "include cell.in; print $a file a.txt"
SCRIPTS = {
    "an appended file": "run 15; print a append old.txt; run 15; print b append old.txt; run 5",
    "a keyword from a variable": "variable m index append; run 15; print a $m old.txt",
    "an appended dump": "dump 1 all atom 5 old.txt; dump_modify 1 append yes; run 15; undump 1; "
    "run 15; write_dump all atom old.txt modify append yes",
    "an appended series": f"{SERIES}; run 25",
    "a series whose clock goes back": f"reset_timestep 50; {SERIES}; run 10; undump 1; "
    f"reset_timestep 0; {SERIES}; run 15",
    "an appended file two folders down": "shell cd u/v; run 15; print a append old.txt",
    "one that only a result leads to": "shell cd u; shell cd v; variable x equal $(x[2]); run 15; "
    "if '$(abs(x[2]-v_x)) > 1e-5' then 'print a append old.txt'",
    "a question that only a result leads to": "shell cd u; shell cd v; variable x equal $(x[2]); "
    "run 15; if '$(abs(x[2]-v_x)) > 1e-5' then 'print $(is_file(flag)) file a.txt'",
    "a number with a capital E": "run 15; print a append $(1.5:%.1E)",
    "an old frame that maxfiles removes": "dump 1 all atom 5 s.*; dump_modify 1 maxfiles 2; "
    "run 15; variable n equal $(is_file(s.0)); print $n file s.0; print $n file s.5",
    "an appended file in a moved folder": "shell mv u w; run 15; print a append w/v/old.txt",
    "a roll-back": "restart 10 r.*; run 35; shell rm r.30; clear; read_restart r.*; "
    "print $(step) file r.30",
    "an appended file that is read": "print '' append cell.in; include cell.in; run 15; "
    "print '# b' append cell.in; run 5",
    "times from a file": "variable f file times.txt; variable s equal next(f); "
    "fix p all print v_s '$(step)' file p.txt; run 40",
    "a long header": "fix a all ave/time 1 5 5 c_thermo_temp file a.txt ave running overwrite "
    f"title1 {'x' * 5000}; run 25",
    "yaml": "fix a all ave/time 1 5 5 c_thermo_temp file a.yaml; run 25",
    "a path with dots": "shell mkdir r; print 'variable a equal 8' file r/../cell.in; run 15; "
    f"{SHOW}; run 5",
    "an input behind a new folder": "shell mkdir r; include r/../cell.in; run $a",
    "a formula in is_file": "write_restart r.$(step); run 25; "
    "variable n equal is_file(r.$(step-25)); print $n file a.txt",
    "a composed variable": "variable i index 1; variable f$i string s$i.in; "
    "print 'print a file a.txt' file ${f1}; run 25; include ${f1}",
    "a file that is opened anew at a step's end": "print old file a.txt; run 10; "
    "dump 1 all atom 99 a.txt; run 10; undump 1; print new append a.txt",
    "a loop in another folder": "shell mkdir r; shell cd r; variable i loop 2; label turn; run 15; "
    "print $i file $i.txt; next i; jump SELF turn",
    "a quoted include": "variable d string cell; include '${d}.in'; run $a",
}


def load(folder, script, **keys):
    for name, text in INPUTS.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text(text)
    return comparing.load(folder, f"atom_style charge; {NVE}; {script}", **keys)


def whole_files(program):
    results = [*lockstep.run_inline(program)]
    files = differential.joined(results).files
    return {path: files[name] for e in results for name, path in e["whole_files"].items()}


@pytest.fixture(params=["on LAMMPS", "spread"])
def either_engine(request, monkeypatch):
    monkeypatch.setattr(translator, "ATOMS_MIN", 0 if request.param == "spread" else 10**6)


@pytest.mark.parametrize("name", SCRIPTS)
def test_the_files_are_those_of_lammps(name, tmp_path, machines):
    found = differential.joined([*machines.results(load(tmp_path, SCRIPTS[name], ranks=1))])
    assert differential.differences(differential.unbroken(tmp_path / "in.test"), found) == []


def test_results_are_kept_without_a_log_and_appended_files_whole(tmp_path, either_engine):
    script = "log none; fix p all print 10 'at $(step)' append old.txt; run 20; print E=$(pe)"
    files = whole_files(load(tmp_path, script))
    assert b"\nat 10\n" in files["screen.log"] and b"\nE=-" in files["screen.log"]
    assert files["old.txt"].startswith(b"Loop time of 7\n#") and files["old.txt"].endswith(
        b"at 20\n"
    )


def test_of_an_appended_series_only_files_of_past_timesteps_stay_at_home(tmp_path, either_engine):
    with (tmp_path / "s.1").open("wb") as file:
        file.truncate(APPENDED_BYTES_MAX + 1)
    files = whole_files(load(tmp_path, f"reset_timestep 15; {SERIES}; run 10"))
    assert files["s.15"].startswith(b"old 15\nITEM")
    assert {name for name in loading.inputs() if name.startswith("s.")} == {"s.15", "s.95"}


def test_an_average_in_yaml_is_yaml(tmp_path, either_engine):
    assert whole_files(load(tmp_path, SCRIPTS["yaml"]))["a.yaml"].endswith(b"]\n...\n")


def test_paths_outside_the_folder_stay_apart(tmp_path, either_engine):
    paths = enumerate(("../x/a", "/x/a", "_/x/a"))
    script = "".join(f"fix {at} all print 99 {at} file {path} title t; " for at, path in paths)
    found = whole_files(load(tmp_path, f"{script}run 20")).values()
    assert {b"t\n0\n", b"t\n1\n", b"t\n2\n"} < {*found}


def test_a_file_may_have_the_name_of_a_views_dump(tmp_path, either_engine):
    load(tmp_path, "dump 1 all atom 5 a.dump; run 10")
    path = tmp_path / "run.toml"
    path.write_text(f"{path.read_text()}\nviews.a = {{ dump_every = 1, frame_every = 0 }}")
    assert whole_files(loading.load(path))["a.dump"].count(b"TIMESTEP") == 3


def test_what_cannot_arrive_whole_is_refused(tmp_path):
    with pytest.raises(lockstep.ProgramError, match=r"a\.lzma .* cannot be continued"):
        load(tmp_path, "dump 1 all atom 5 a.lzma; run 20")
    with (tmp_path / "large.txt").open("wb") as file:
        file.truncate(APPENDED_BYTES_MAX + 1)
    with pytest.raises(lockstep.ProgramError, match=r"appends to large\.txt"):
        load(tmp_path, "run 5; print a append large.txt")
    with pytest.raises(lockstep.ProgramError, match=r"appends to large\.txt"):
        load(tmp_path, "run 5; print a append large.txt; shell rm large.txt")
    assert load(tmp_path, "shell rm large.txt; run 5; print a append large.txt").steps == 1
    assert load(tmp_path, "dump 1 all atom 5 large.txt; dump_modify 1 append no; run 5").steps == 1


def test_a_file_that_is_read_by_another_path_is_refused(tmp_path):
    with pytest.raises(lockstep.ProgramError, match=r"reads it as cell\.in"):
        load(tmp_path, f"print 'variable a equal 8' file {tmp_path}/cell.in; {SHOW}; run 5")
    assert load(tmp_path, f"dump 1 all atom 5 {tmp_path}/nve; run 5").steps == 1  # As the fix.


def test_a_folder_is_moved_with_the_files_of_earlier_steps(tmp_path):
    script = "variable i loop 2; label a; shell mkdir w; print $i file w/a.txt; run 25; "
    files = whole_files(load(tmp_path, f"{script}shell mv w r$i; next i; jump SELF a"))
    assert (files["r1/a.txt"], files["r2/a.txt"]) == (b"1\n", b"2\n")


def test_of_a_moved_input_folder_only_what_is_read_travels(tmp_path):
    (tmp_path / "a/deep").mkdir(parents=True)
    for name in ("a/old.dump", "a/deep/more.txt"):
        (tmp_path / name).write_text("earlier")
    script = "shell mv a b; variable n equal is_file(b/deep/more.txt); print $n file n.txt; run 5"
    files = whole_files(load(tmp_path, script))
    assert files["n.txt"] == b"1\n" and "a/old.dump" not in loading.inputs()


def test_a_file_that_was_not_kept_is_never_taken_for_missing(tmp_path):
    ask = "variable f string is_file; variable n equal ${f}(r); print $n file n.txt"
    assert whole_files(load(tmp_path, f"write_restart r; run 25; {ask}"))["n.txt"] == b"1\n"
    unforeseen = "compute m all msd; thermo_style custom c_m[4]; run 25; "
    unforeseen += "if '$(c_m[4]) == 0' then quit"
    with pytest.raises(lockstep.LockstepError, match="published r and not kept it"):
        whole_files(load(tmp_path, f"write_restart r; {unforeseen}; {ask}"))


def test_a_file_that_appears_beside_a_passing_one_stays(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with (files := Files(0, {}, tmp_path / "potentials")).passing("a"):
        Path("a.gz").touch()  # As by a gzip that LAMMPS has started before.
    assert files.names() == ["a.gz"]


class SmallDisks(differential.Machines):
    def call(self, *given):
        return super().call(_with_little_room, *given)


def _with_little_room(function, *arguments):
    resource.setrlimit(resource.RLIMIT_FSIZE, (8 << 20, 8 << 20))
    return function(*arguments)


@pytest.mark.parametrize(
    "script",
    [
        "replicate 9 9 9; run 1; write_data large",
        f"fix p all print 1 {'x' * 10**6} file large screen no; run 10",
        "replicate 9 9 9; displace_atoms all random 0.1 0.1 0.1 1; velocity all create 1 1; run 1; "
        "write_dump all custom large.gz x y z vx vy vz fx fy fz modify format float %.40g",
    ],
    ids=["write_data", "fix print", "gzip"],
)
def test_a_failed_write_stops_its_step(script, tmp_path):
    program, machines = comparing.load(tmp_path, f"{NVE}; {script}", ranks=1), SmallDisks()
    try:
        with pytest.raises(lockstep.ProgramError, match="Error writing"):
            next(machines.results(program))
    finally:
        machines.close()


@pytest.fixture
def run(tmp_path):
    def run(script):
        (home := tmp_path / "home").mkdir(exist_ok=True)
        comparing.load(home, f"{NVE}; {script}", ranks=1)
        lockstep.run(home / "run.toml", out=tmp_path / "out", **CLUSTER).wait()
        found = differential.Outcome({}, differential.written_in(tmp_path / "out/whole"))
        expected = differential.unbroken(home / "in.test")._replace(thermo={})
        return differential.differences(expected, found)

    return run


def test_a_step_whose_gzip_is_killed_is_tried_again(tmp_path, monkeypatch):
    (fake := tmp_path / "gzip").write_text(
        f'#!/bin/sh\n[ "$LOCKSTEP_GANG_FOLDER" ] && mkdir {tmp_path}/died 2>&- && kill -9 $$\n'
        f'exec {shutil.which("gzip")} "$@"\n'
    )
    fake.chmod(0o755)
    monkeypatch.setenv("PATH", f"{tmp_path}:{os.environ['PATH']}")
    comparing.load(tmp_path, f"{NVE}; run 10; dump 1 all atom 5 d.gz; run 20", ranks=1)
    lockstep.run(tmp_path / "run.toml", out=tmp_path / "out", **CLUSTER).wait()
    assert (tmp_path / "died").exists()
    assert gzip.decompress((tmp_path / "out/whole/d.gz").read_bytes()).count(b"TIMESTEP") == 5


def test_nothing_stays_of_two_failed_steps(run, tmp_path):
    script = "print sound file a.txt; dump 1 all atom 2 f.*; restart 2 a.rs b.rs; run 10; "
    failing = "dump 2 all atom 99 a.txt; dump 3 all atom 99 empty; variable s equal step; "
    failing += "fix h all halt 1 v_s == 17 error hard; run "
    for length in (10, 20):
        with pytest.raises(lockstep.RunFailed, match="step 17"):
            run(f"{script}{failing}{length}")
    assert run(f"{script}write_data end.data") == []
    assert not (tmp_path / "out/whole/empty").exists()


def test_an_extended_script_closes_its_files_once_and_they_take_no_columns(run, tmp_path):
    script = f"dump 1 all atom 5 f.*; {SCRIPTS['yaml']}"
    assert run(script) == run(f"{script}; run 10") == []
    with (tmp_path / "out/values.csv").open(newline="") as file:
        assert {*next(csv.reader(file))} & {"Temp", "f.5", "a.yaml"} == {"Temp"}


def test_it_closes_them_again_if_a_failed_extension_is_undone(run):
    script = SCRIPTS["yaml"]
    assert run(script) == []
    with pytest.raises(lockstep.RunFailed, match="Lost atoms"):
        run(f"{script}; timestep 0.9; run 10")
    assert run(script) == run(f"{script}; run 10") == []


def test_a_failed_step_gives_back_what_it_pushed_out_of_the_backlog():
    backlog = [Piece("a.rs", b" and long", True)]
    values = outputs.values_of(outputs.taking_back([Piece("a.rs", b"bad", False)], backlog), [])
    assert (values["a.rs"], values["taken_back"]) == (
        lockstep.File(b" and long", ".rs"),
        {"a.rs": 3},
    )
