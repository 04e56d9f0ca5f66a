"""`lockstep analyse` gives for kept snapshots and dumps what the run itself would have given."""

import itertools
import json
import shutil
import tomllib

import msgspec
import pytest
from click.testing import CliRunner

import lockstep
from lockstep.apps.atoms.history import NO_FLIPS, History
from lockstep.apps.dump import program, series
from lockstep.apps.lammps.system.boxes import BoxWatch
from lockstep.cli import main
from lockstep.client import steering
from lockstep.client.inline import inline_results
from lockstep.client.packing import pack
from lockstep.output import doubts, folder
from lockstep.protocol.doubts import Doubt
from tests.client.test_shared_cluster import running
from tests.waiting import eventually

SMALL = {"nodes": 2, "cores": 1, "virtual_cores": True}
MD = """app = "md"
units = "lj"
timesteps_per_step = 20
grid = [2, 2, 1]
lattice = { cells = 6, density = 0.9 }
initial_temperature = 2
keep_every = 2
"""
TABLE = """[analysis]
width = 48
height = 48
colour = "speed"
structures = true
strain = true
dump_every = 2
total = "mine.py:fastest"
"""
MINE = "def fastest(velocities):\n    return int((velocities > 2).sum())\n"
SCRIPT = """
lattice fcc 0.9
region all block 0 5 0 5 0 5
create_box 1 all
create_atoms 1 box
mass 1 1
pair_style lj/cut 2.5
pair_coeff * * 1 1
velocity all create ${heat} 1
fix 1 all nve
run 40
region hole block 0 1 0 1 0 1
delete_atoms region hole
run 40
"""
OF_THE_SIMULATION = {"step", "kept_step"}


def write(place, name, text):
    (place / name).write_text(text)
    return place / name


def inline(file, out):
    result = CliRunner().invoke(main, ["run", str(file), "--inline", "--out", str(out)])
    assert result.exit_code == 0, result.output
    return [*map(json.loads, (out / folder.RESULTS).read_text().splitlines())]


def again(place, past, rest=""):
    return [*lockstep.run_inline(write(place, "again.toml", f'past = "{past}"\n{rest}'))]


def contents(out):
    return {path: path.read_bytes() for path in out.rglob("*") if path.is_file()}


@pytest.fixture(scope="module")
def kept(tmp_path_factory):
    place = tmp_path_factory.mktemp("kept")
    write(place, "mine.py", MINE)
    inline(write(place, "md.toml", f"{MD}steps = 5\n{TABLE}"), place / "out")
    return place


def test_the_same_table_gives_the_same_bytes_as_the_snapshots_come(kept, tmp_path):
    live, out = [*lockstep.run_inline(kept / "md.toml")], tmp_path / "again"
    shutil.copytree(kept / "out", past := tmp_path / "past")
    (last := past / "snapshots/step-000004.snapshot").rename(tmp_path / "later")
    arguments = [past, kept / "md.toml", "--out", out, "--nodes", 2, "--virtual-cores"]
    result = CliRunner().invoke(main, ["analyse", *map(str, arguments), "--cores", "1"])
    assert result.exit_code == 0, result.output
    assert folder.last_step(out) == 1

    (tmp_path / "later").rename(last)
    before = contents(past)
    found = [*lockstep.analyse(past, kept / "md.toml", out=out, **SMALL)]
    assert contents(past) == before
    assert [each["kept_step"] for each in found] == [0, 2, 4]
    for each in found:
        names = each.keys() - OF_THE_SIMULATION
        assert names >= {"frame", "dump", "msd", "fastest", "mean_shear_strain", "structures"}
        assert {n: each[n] for n in names} == {n: live[each["kept_step"]][n] for n in names}

    (past / "snapshots/step-000002.snapshot").unlink()
    with pytest.raises(lockstep.LockstepError, match="may only grow at its end"):
        lockstep.analyse(past, kept / "md.toml", out=out, **SMALL).wait()


def test_a_cluster_analyses_a_run_that_goes_on_and_names_a_snapshot_that_has_gone(tmp_path):
    first = write(tmp_path, "md.toml", f"{MD}steps = 1000000\n[analysis]\nframe_every = 0\n")
    file = write(tmp_path, "again.toml", 'past = "out"\n[analysis]\nframe_every = 0\n')
    with running(tmp_path / "state", 2), lockstep.run(first, out=tmp_path / "out", **SMALL) as run:
        eventually(lambda: lockstep.kept_steps(run.out)[1:])
        found, packed = [*lockstep.connect().submit(file)], pack(file)
        live = [*itertools.islice(run, found[-1]["kept_step"] + 1)]
        assert [each["msd"] for each in found] == [each["msd"] for each in live[::2]]
        (run.out / "snapshots/step-000002.snapshot").unlink()
        with pytest.raises(lockstep.RunFailed, match=r"000002.* cannot be read here"):
            lockstep.connect().submit(packed).wait()


def test_dumps_are_read_where_they_lie(kept, tmp_path, monkeypatch):
    shutil.copytree(kept / "out/files", tmp_path / "files")
    table = 'units = "lj"\n[analysis]\nframe_every = 0\n'
    file, pattern = write(tmp_path, "table.toml", table), tmp_path / "files/dump-*"
    found = [*lockstep.analyse(pattern, file, out=tmp_path / "out", **SMALL)]
    assert [each["timestep"] for each in found] == [20, 60, 100]
    assert not folder.read_provenance(tmp_path / "out").versions[-1].manifest.inputs

    monkeypatch.setattr(program, "_TRAVELLING_BYTES_MAX", 1000)
    steps = lockstep.run_inline(
        program.build({"input": str(pattern), "units": "lj", "analysis": {"frame_every": 0}})
    )
    assert next(steps) == found[0]
    second = sorted(tmp_path.glob("files/dump-*"))[1]
    second.write_bytes(second.read_bytes()[:-3] + b"00\n")
    with pytest.raises(lockstep.ProgramError, match="has changed since"):
        next(steps)
    with pytest.raises(lockstep.LockstepError, match="may only grow at its end"):
        lockstep.analyse(pattern, file, out=tmp_path / "out", **SMALL).wait()


@pytest.mark.parametrize(
    ("past", "rest", "error"),
    [
        ("out", "reference = 1\nstrain = true", "step 1, which was not kept"),
        ("out", 'colour = "von_mises"', "has no stresses"),
        ("out/frames", "", "has no kept snapshot.*files/dump-"),
        ("nothing*", "", "no file matches"),
    ],
)
def test_what_cannot_be_had_is_refused_before_the_first_step(kept, past, rest, error):
    with pytest.raises(lockstep.ProgramError, match=error):
        again(kept, past, f"[analysis]\n{rest}")


@pytest.mark.parametrize(
    "adding",
    [
        "create_atoms 1 single 0.25 0.25 0.25",
        "fix new all deposit 1 1 5 7 region all near 0.5 attempt 100",
        "",
    ],
)
def test_no_atom_is_followed_if_its_id_may_have_been_another_s(tmp_path, adding):
    script = SCRIPT.replace("${heat}", "0").replace("fix 1 all nve", "")
    write(tmp_path, "in.still", script.replace("delete_atoms region hole", adding))
    settings = 'app = "lammps"\ninput = "in.still"\nranks = 1\nkeep_every = 1\n'
    table = "[analysis]\nframe_every = 0\n"
    inline(
        write(tmp_path, "s.toml", f"{settings}timesteps_per_step = 40\n{table}"), tmp_path / "out"
    )
    assert ("msd" in again(tmp_path, "out", table)[-1]) == (not adding)


def test_a_script_s_history_of_an_earlier_release_has_no_count_of_additions():
    assert History(NO_FLIPS, 0, 0, 0, "").additions is None
    assert BoxWatch().history.additions == 0


def test_a_replica_s_ranks_are_analysed_again_but_not_followed_through_new_ids(tmp_path):
    write(tmp_path, "in.melt", SCRIPT)
    table = "[analysis]\nwidth = 48\nheight = 48\n"
    settings = 'app = "lammps"\ninput = "in.melt"\nranks = 2\nkeep_every = 1\n'
    settings += "timesteps_per_step = 20\nvariables = { heat = [1, 3] }\n"
    with lockstep.run(
        write(tmp_path, "script.toml", settings + table), out=tmp_path / "out", **SMALL
    ) as run:
        live = [*run]
    with pytest.raises(lockstep.ProgramError, match=r"set replica .* 0 to 1"):
        again(tmp_path, "out")
    found = again(tmp_path, "out", f"replica = 1\n{table}")
    for name in ("timestep", "frame", "rdf", "clusters"):
        assert [each[name] for each in found] == [each[f"replica1.{name}"] for each in live]
    assert "msd" not in found[-1]
    with pytest.raises(lockstep.ProgramError, match=r"before step 2.*renumbered"):
        again(tmp_path, "out", f"replica = 1\n{table}msd = true")
    later = again(tmp_path, "out/snapshots/step-00000[23].snapshot", f"replica = 1\n{table}")
    assert later[0]["msd"] == 0 < later[1]["msd"]


def test_a_run_s_dumps_get_its_units_and_times_and_no_other_program_s_dt(tmp_path):
    table = "[analysis]\nwidth = 200\nheight = 100\ndump_every = 1\n"
    top = MD.replace('units = "lj"\n', "dt = 0.001\n")
    stages = "[[stages]]\nsteps = 1\n[[stages]]\nsteps = 1\ndt = 0.004\n"
    inline(file := write(tmp_path, "md.toml", f"{top}{stages}{table}"), tmp_path / "out")
    shutil.copytree(tmp_path / "out/files", tmp_path / "copy/files")

    def moments(place, more):
        run_file = tomllib.loads(more + file.read_text())
        pattern = str(tmp_path / place / "files/dump-*")
        dump = program._Dump(series.find(pattern), program._settings_in(run_file, pattern))
        return [(now.time, now.system.dt, now.system.units) for now in map(dump.moment, (0, 1))]

    assert moments("out", "") == [(pytest.approx(time), 0, "lj") for time in (0.02, 0.1)]
    assert moments("copy", 'units = "lj"\n') == [(None, 0, "lj")] * 2


ASKING = 'def asks(ids):\n    return {"keep_snapshots": True, "run_ended": True}\n'


@pytest.mark.parametrize("past", ["out", "out/files/dump-*"])
def test_what_a_function_asks_of_a_live_run_is_only_a_value(kept, past):
    write(kept, "asking.py", ASKING)
    found = again(kept, past, "[analysis]\nframe_every = 0\nmeasure = 'asking.py:asks'")
    assert [(each["asked_to_keep"], each["asked_to_end"]) for each in found] == [(True, True)] * 3


def test_a_snapshot_that_has_yet_to_come_is_not_left_out(kept, tmp_path):
    shutil.copytree(kept / "out", tmp_path / "out")
    (path := tmp_path / "out/snapshots/step-000002.snapshot").rename(path.with_suffix(".pending"))
    with pytest.raises(lockstep.LockstepError, match="step 2 has yet to be fetched"):
        again(tmp_path, "out")


def test_all_that_is_made_of_a_step_in_doubt_inherits_the_doubt(kept, tmp_path):
    shutil.copytree(kept / "out", past := tmp_path / "past")
    quiet = "[analysis]\nframe_every = 0\n"
    file, out = write(tmp_path, "table.toml", quiet), tmp_path / "again"
    lockstep.analyse(past, file, out=out, **SMALL).wait()
    doubt = Doubt(("node",), "force", True, 3, 4)
    (past / doubts.DOUBTS).write_bytes(msgspec.json.encode({"run": [doubt]}))
    for each in out, tmp_path / "new":
        with pytest.raises(lockstep.RunFailed, match=r"in doubt: all steps.*step-000004"):
            lockstep.analyse(past, file, out=each, **SMALL).wait()
        assert lockstep.verify(each).steps == 3 and lockstep.verify(each).doubts
    assert len(again(tmp_path, "past/files/dump-00000[02]*", quiet)) == 2
    with pytest.raises(lockstep.RunFailed, match="dump-000004"):
        again(tmp_path, "past/files/dump-*", quiet)
    words = ["render", str(past / "files/dump-000004.lammpstrj"), str(file), "-o", str(tmp_path)]
    assert "in doubt: steps 3 to 4" in CliRunner().invoke(main, words).stderr

    branch = 'app = "md"\nsteps = {}\ninput = "past/snapshots/step-00000{}.snapshot"\n' + quiet
    assert not pack(write(tmp_path, "branch.toml", branch.format(1, 2))).doubts
    with running(tmp_path / "state", 2):
        run = lockstep.connect().submit(write(tmp_path, "branch.toml", branch.format(1, 4)))
        with pytest.raises(lockstep.RunFailed, match="in doubt: all steps"):
            run.wait()
        saved = run.checkpoint(tmp_path / "saved")
        shutil.rmtree(past)
        file = write(tmp_path, "branch.toml", branch.format(2, 4))
        with pytest.raises(lockstep.RunFailed, match="in doubt: all steps"):
            lockstep.connect().submit(file, checkpoint=saved).wait()


def test_a_function_is_steered_from_the_file_of_the_force(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write(tmp_path, "mine.py", f"def soft(r):\n    return 1 / r**4, 4 / r**5\n\n{MINE}")
    rest = 'steps = 2\nforce = "mine.py:soft"\ncutoff = 2.0\n[analysis]\nframe_every = 0\n'
    packed = pack(file := write(tmp_path, "md.toml", MD + rest))
    change = steering.with_files(steering.change_of(1, {"total": "mine.py:fastest"}), packed, ())
    steering.check(packed, (change,), 1)
    assert [b"fastest" in each.line for each in inline_results(file, (change,))] == [False, True]
