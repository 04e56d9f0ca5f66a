"""Scripts that read files where no rehearsal goes, and `run ... every`, against plain LAMMPS."""

import gzip
import shutil

import pytest

import lockstep
from benchmarks.lammps import differential
from lockstep.apps.lammps import build
from lockstep.bundle import loading
from tests.apps.lammps.styles import NVE

pytest.importorskip("lammps")

HOT = "velocity all scale 2\n"
INPUTS = {
    **dict.fromkeys(("hot.in", "more/stage2.in"), HOT),
    "temps.txt": "0.5\n1.5\n",
    "list.txt": "hot.in\n",
    "notes.txt": "print from_home\n",
}
# The fluid cools from 1.2, so the rehearsal jumps and the true run does not.
UNSEEN = 'run 25; if "$(temp) > 1.1" then "jump SELF end"'
END = "label end; run 15"
AGAIN = "fix move all nve; run 15"
FILES = {
    "is_file": f'{UNSEEN}; if "$(is_file(hot.in))" then "velocity all scale 3"; {END}',
    "is_file, later": "variable has equal is_file(done.txt); print yes file done.txt; "
    f"{UNSEEN}; run 15; velocity all scale $(1+v_has); {END}",
    "a variable's file": f"variable p index hot; {UNSEEN}; include ${{p}}.in; {END}",
    "a result's file": f"run 25; include more/stage$(round(3*temp)).in; {END}",
    "a variable in a variable": f"variable d string more; variable n equal 2; {UNSEEN}; "
    f"variable f string $d/stage$n.in; include ./$f; {END}",
    "a list of numbers": f"{UNSEEN}; variable t file temps.txt; velocity all scale $t; {END}",
    "a list of files": f"variable f file list.txt; {UNSEEN}; include $f; {END}",
    "its own list": f"print hot.in file own.txt; {UNSEEN}; variable f file own.txt; "
    f"include $f; {END}",
    "its own script": f"print 'include hot.in' file own.in; {UNSEEN}; include own.in; {END}",
    "its own restart": f"variable s index 1; write_restart s.$s; {UNSEEN}; clear; "
    f"read_restart s.$s; fix move all nve; {END}",
    "named by the timestep": "minimize 0 0 7 99; variable s equal $(step); write_restart s.$s; "
    f"run 25; clear; read_restart s.$s; {AGAIN}",
    "the newest": f"write_restart s.*; restart 10 s.*; run 35; clear; read_restart s.*; {AGAIN}",
    "up to": "restart 10 s; run 35; clear; read_restart s.*; fix move all nve; run 55 upto",
    "a periodic restart": f"restart 10 s.*.bin; run 35; clear; read_restart s.20.bin; {AGAIN}",
    "two restarts in turn": f"restart 10 a.rs b.rs; run 35; clear; read_restart b.rs; {AGAIN}",
    "restarts in parts": f"restart 10 s.*.%; run 35; clear; read_restart s.*.%; {AGAIN}",
    "a frame": "dump 1 all atom 10 f.*; run 35; undump 1; read_dump f.20 20 x y z; run 15",
    "appended": "run 15; print 'velocity all scale 2' append notes.txt; run 15; "
    "include notes.txt; run 15; print over file notes.txt",
    "a table": "pair_write 1 1 99 r 0.7 2.2 t.table A; run 25; "
    "pair_write 1 2 99 r 0.7 2.2 t.table B; "
    f"{UNSEEN}; pair_style table linear 99; pair_coeff * * t.table A; {END}",
    "a folder": 'shell mkdir out; run 25; if "$(is_file(out))" then "velocity all scale 3"; run 5',
    "a dump that counts its frames": "dump 1 all dcd 4 a.dcd; run 25; undump 1; run 5",
    "other folders": "shell mkdir a; write_restart a/s; run 15; shell cd a; include ../hot.in; "
    "dump 1 all atom 5 b.dump; run 15; shell cd ../more; include stage2.in; shell cd ../a; "
    f"clear; read_restart s; shell cd ..; {AGAIN}; write_data c.data",
    "deleted and copied": "shell rm notes.txt; print a append notes.txt; run 15; "
    "shell cp notes.txt n.txt; shell cp hot.in h.in; shell rm -f notes.txt hot.in; run 15; "
    "print $(is_file(hot.in)) append notes.txt; shell mv h.in g.in; include g.in; "
    "print new append h.in; shell sync; run 5",
    "a style that no test has listed": "pair_style nm/cut/split 2; "
    "pair_coeff * * 1 1.1 12 6; run 25",
    "restarts by a variable": "variable s equal stride(10,100,10); restart v_s s.*; run 35; "
    "clear; read_restart s.*; fix move all nve; run 55 upto",
    "write_dump": "run 15; write_dump all custom/gz a.gz id x modify compression_level 3",
    "a list that it reads and prints": "print a file a.txt; run 15; print b append a.txt; run 15; "
    "variable v file a.txt; next v; print $v append a.txt",
    "a word of the clock": "variable tag string melt-cpu; run 25; write_data ${tag}.data",
    "compression": "dump 1 all custom/gz 5 1.gz id x; dump_modify 1 compression_level 1; "
    "dump 2 all xyz/gz 5 2.*.gz; dump 3 all atom/gz 5 3.gz; dump_modify 3 buffer no; run 25; "
    "undump 1; undump 2; undump 3; read_dump 3.gz 10 x y z; run 15",
    "handles of MPI": "compute m all reduce maxabs vx; thermo_style custom step c_m; "
    "comm_style tiled; fix 2 all balance 7 0.9 rcb; run 25; unfix 2; uncompute m; "
    "thermo_style one; run 15",
}
COUNT = "variable n equal 0; thermo_style custom step temp pe v_n"
ADD = '"variable n equal $(v_n+1)"'
HALT = "variable now equal step; fix stop all halt 1"
LOOPS = {
    "pre no": "run 5; fix 2 all langevin 0.2 0.2 0.2 7; run 45 pre no post no every 15 NULL",
    "pre no, with changes": f'run 45 pre no every 15 "velocity all scale 2" {ADD}',
    **{
        f"halt at {at}, {how}": f"{HALT} v_now == {at} error {how}; run 75 every 15 {ADD}; "
        "unfix stop; timer timeout off; run 5"
        for at in (10, 15, 22)
        for how in ("soft", "continue")
    },
    "the run's own keywords": "run 45 start 0 stop 90 every 15 "
    "\"print '$(elapsed) $(elaplong) $(ramp(1,2)) $(temp) $(pe)' append a.txt\"",
    "stale computes": 'run 30 every 15 "velocity all scale 2" "print $(temp) append a.txt" '
    '"set group all vx 0" "print $(temp) append a.txt"',
    "a jump out": f"run 60 every 15 \"if '$(step) > 20' then 'jump SELF end'\" {ADD}; run 7; {END}",
    "a jump to a file": f'run 30 every 15 {ADD} "jump hot.in" {ADD}; run 7',
    "a jump within an if": f'run 5; if "1" then "jump hot.in" {ADD} "run 15"',
    "an include": 'run 30 every 15 "include hot.in" "write_data s.*.data" "write_restart s.*"',
    "next": "variable t file temps.txt; run 30 every 15 'velocity all scale $t' 'next t'; run 5",
    "a new clock": f'run 5; run 40 upto every 15 "reset_timestep 0" {ADD}',
    "a run within": f'run 30 every 15 "run 12 every 6 NULL" "minimize 0 0 2 9" {ADD}',
    "no timesteps, after a halt": f"{HALT} v_now > 12; run 30; run 0 every 5 'print a file a.txt'",
    "the time after a minimisation": 'run 45 every 15 "minimize 0 0 4 99" '
    '"print $(time) append a.txt"; print $(time) append a.txt',
    "fixes that miss their set-up": "fix 2 all setforce 0 NULL NULL; fix 3 all langevin 1 2 1 7; "
    f'run 45 every 15 "run 3" {ADD}; run 5',
    "no set-up after a minimisation": f'run 45 pre no every 15 "minimize 0 0 4 99" {ADD}',
    "runs that begin amid an average of chunks": "compute c all chunk/atom bin/1d x lower 2; "
    "fix 2 all ave/chunk 5 2 20 c vx file a.txt; run 15; run 20; run 20",
    "comments": 'run 30 every 15 "# next turn" ""; if "1" then "# nothing" "run 5 # more"',
    "a quoted label": 'run 12; jump SELF "b"; run 7; label "b"; run 15',
    "the shorter list": "variable a index 1 2 3; variable b index 4 5; label t; run 11; next a b; "
    "jump SELF t",
    "a skipped jump": "variable a loop 1; next a; variable b loop 2; label t; run 11; next b; "
    "jump SELF t",
    "up to, after a branch": 'run 25; if "$(temp) > 1.1" then "run 100"; run 60 upto',
    "up to, after a halt": f"{HALT} v_now > 12 error continue; run 100; unfix stop; run 50 upto",
    "no timesteps": f"run 0 every 15 {ADD}; run 15",
}


@pytest.fixture
def write(tmp_path):
    def write(text):
        (tmp_path / "home/more").mkdir(parents=True, exist_ok=True)
        script = f"{NVE}; {text}\n".replace("; ", "\n")
        for name, content in (INPUTS | {"in.test": script}).items():
            (tmp_path / "home" / name).write_text(content)
        return tmp_path / "home/in.test"

    return write


def on_a_node(script, settings=""):
    """The program as a node loads it, which has only the files that travel."""
    text = f'app = "lammps"\ninput = "in.test"\ntimesteps_per_step = 10\n{settings}\n'
    node = script.parent.with_name("node")
    node.mkdir(exist_ok=True)
    for folder in (script.parent, node):
        (folder / "run.toml").write_text(text + "analysis = { frame_every = 0 }")
    at_home = loading.load(script.with_name("run.toml"))
    inputs = enumerate(loading.inputs().items())
    copies = {name: shutil.copy(path, node / f"copy{at}") for at, (name, path) in inputs}
    program = loading.load(node / "run.toml", copies)
    assert (program.identity, program.steps) == (at_home.identity, at_home.steps)
    return program


@pytest.mark.parametrize("name", FILES | LOOPS)
def test_a_script_gives_what_lammps_gives(name, write, machines):
    path = write(FILES.get(name) or f"{COUNT}; {LOOPS[name]}")
    expected = differential.unbroken(path)
    found = differential.joined(list(machines.results(on_a_node(path))))
    assert differential.differences(expected, found, 1e-11) == []


def test_a_continuation_takes_only_the_newest_restart_file_along(write, machines):
    path = write("restart 5 s.*; run 10")
    for name, data in differential.unbroken(path).files.items():
        path.with_name(name).write_bytes(data)
    path.with_name("old.dump.gz").write_text("An earlier run wrote this.")
    path.write_text(
        "read_restart s.*\nfix 1 all nve\nrestart 5 s.*\nvariable o string old.dump.gz\n"
        "dump 1 all atom 5 $o\nrun 40 upto\n"
    )
    found = differential.joined(list(machines.results(on_a_node(path))))
    assert sorted(loading.inputs()) == ["in.test", "s.10"]
    assert differential.differences(differential.unbroken(path), found) == []


def test_a_node_ignores_a_newer_restart_file_on_a_shared_disk(write, tmp_path):
    path = write("write_restart s.0; run 5")
    (tmp_path / "s.0").write_bytes(differential.unbroken(path).files["s.0"])
    path.write_text(f"read_restart {tmp_path}/s.*\nrun 5\n")
    submitted, copies = on_a_node(path), loading.inputs()
    (tmp_path / "s.9").write_text("Another job wrote this.")
    assert loading.load(tmp_path / "node/run.toml", copies).identity == submitted.identity


@pytest.mark.parametrize("tail", ["", "; clear; read_restart s.*; run 1"])
def test_snapshots_do_not_grow_with_the_restart_files(tail, write, machines):
    path = write(
        f"log none; write_restart s.*; clear; read_restart s.*; restart 5 s.*; run 90{tail}"
    )
    files = differential.joined(list(machines.results(on_a_node(path)))).files
    sizes = [len(each["state"]) for each in machines.snapshots[:-1]]
    assert max(sizes) - sizes[0] < len(files["s.5"])


def test_more_steps_do_not_change_the_files(write):
    path = write("replicate 3 3 2; run 30; include hot.in; pair_modify compute no; run 10")
    assert on_a_node(path, "steps = 1").identity == on_a_node(path).identity


def test_a_gzip_style_writes_gzip_under_any_name(write, machines):
    path = write("dump 1 all atom/gz 5 a.xz; run 25")
    pair = (
        differential.unbroken(path),
        differential.joined(machines.run(path, timesteps_per_step=10)),
    )
    expected, found = (gzip.decompress(each.files["a.xz"]) for each in pair)
    assert found == expected and found.count(b"TIMESTEP") == 6


def test_a_script_removes_no_file_outside_its_results(write, tmp_path):
    (tmp_path / "f.0").write_text("mine")
    path = write(f"dump 1 all atom 5 {tmp_path}/f.*; dump_modify 1 maxfiles 1; run 25")
    assert len(list(lockstep.run_inline(on_a_node(path)))) == 3
    assert [each.read_text() for each in tmp_path.glob("f.*")] == ["mine"]


def test_a_folder_that_cannot_travel_is_refused(write):
    with pytest.raises(lockstep.ProgramError, match="`is_file` for the folder more"):
        on_a_node(write('if "$(is_file(more))" then "run 5"; run 5'))


def test_a_call_that_no_snapshot_can_carry_is_refused(write):
    path = write("fix 2 all halt 1 diskfree < 1; run 25")
    with pytest.raises(lockstep.ProgramError, match=r"line \d+ .*calls `statvfs"):
        build({"input": str(path), "allow": ["fix halt"]})
