"""A script on one node has a step for each piece of its runs, whatever its rehearsal counted."""

import json

import pytest

import lockstep
from benchmarks.lammps import differential
from lockstep.bundle import loading
from tests.apps.lammps import comparing
from tests.apps.lammps.test_lammps_on_one_node import CLUSTER, LIQUID, command

pytest.importorskip("lammps")

HALT = "variable t equal step; fix 2 all halt 1 v_t >="
LONGER = 'run 10; if "$(temp) < 0.99" then "run 30"'
TIMESTEPS = {
    f"{HALT} 20; run 50; write_data end.data": [10, 20],
    f"{HALT} 14; run 50; run 30; minimize 0 0 5 50; print done file a.txt": [10, 14],
    f"{HALT} 20 error continue; run 50; unfix 2; run 5": [10, 20, 25],
    f"{HALT} 20; run 50 every 25 NULL": [10, 20],
    f"{LONGER}; write_data end.data": [10, 20, 30, 40],
    f"{LONGER}; minimize 0 0 5 50": [10, 20, 30, 45],
    'run 10; if "$(temp) < 0.99" then "jump SELF end"; run 30; label end': [10],
    "run 10; run $(10+20*(temp<0.99))": [10, 20, 30, 40],
    "variable k index equal; variable n $k 10+20*(temp<0.99); run 10; run $n": [10, 20, 30, 40],
    "variable i index 1 2; variable n$i equal 10+20*(v_t<0.99); next i; variable n$i equal 10; "
    "variable t equal temp; run 10; run ${n1}": [10, 20, 30, 40],
    "run 10; run $(10 + 20 * (temp < 0.99))": [10, 20, 30, 40],
    "run 10; run $(30 - 20 * (temp < 0.99)); write_data end.data": [10, 20],
    'label a; run 10; if "$(2 * temp) > 1.98" then "jump SELF a"': [10],
    "variable n equal 10+20*(v_t<0.99); variable t equal temp; run 10; run $n": [10, 20, 30, 40],
    "variable t equal 10+20*(temp<0.99); variable n format t %.0f; run 10; run $n": [
        *(10, 20, 30, 40)
    ],
    'run 10; print "run $(10+20*(temp<0.99))" file more.in; include more.in': [10, 20, 30, 40],
    'label a; run 10; print "variable t equal $(temp)" file t.in; include t.in; '
    'if "$t > 0.99" then "jump SELF a"; write_data end.data': [10],
    "run 10; variable i index 2; variable t$i equal $(temp); run $(10+20*(v_t2<0.99))": [
        *(10, 20, 30, 40)
    ],
    "run 10; variable i index 2; variable t2 equal temp; variable n equal 10+20*(v_t$i<0.99); "
    "run $n": [10, 20, 30, 40],
    "variable w index temp; variable n equal 10+20*($w<0.99); run 10; run $n": [10, 20, 30, 40],
    "fix 2 all print 10 'variable t equal $(temp*(step==10)+(step!=10))' file t.in screen no; "
    "run 10; unfix 2; include t.in; run $(10+20*(v_t<0.99))": [10, 20, 30, 40],
    "run 10; variable i loop $(1+2*(temp<0.99)); label a; run 5; next i; jump SELF a": [
        *(10, 15, 20, 25)
    ],
    'label a; run 10; if "$(temp) > 0.99 || $(step) < 250" then "jump SELF a"': [
        *range(10, 251, 10)
    ],
}


@pytest.mark.parametrize("script", TIMESTEPS)
def test_the_steps_are_those_of_the_script(script, tmp_path):
    results = [*lockstep.run_inline(comparing.load(tmp_path, f"{LIQUID}; {script}"))]
    assert [each["timestep"] for each in results] == TIMESTEPS[script]
    theirs = differential.unbroken(tmp_path / "in.test")
    assert differential.differences(theirs, differential.joined(results)) == []


@pytest.mark.parametrize("at", [14, 20])
@pytest.mark.parametrize(
    "rest",
    [
        "; run 50",
        "; run 50; run 30; minimize 0 0 5 50; write_data end.data",
        " error continue; run 50; unfix 2; run 5",
        "; run 50 every 25 NULL",
    ],
)
def test_the_step_of_a_halt_has_the_columns_of_that_timestep(tmp_path, at, rest):
    comparing.load(tmp_path, f"{LIQUID}; run {at}")
    whole = {"timestep": at} | differential.unbroken(tmp_path / "in.test").thermo
    _, halted, *_ = lockstep.run_inline(comparing.load(tmp_path, f"{LIQUID}; {HALT} {at}{rest}"))
    columns = ("timestep", "Step", "Temp", "E_pair", "TotEng", "Press")
    assert [halted[name] for name in columns] == [whole[name] for name in columns]


def test_more_steps_than_a_script_needs_add_none(tmp_path):
    program = comparing.load(tmp_path, f"{LIQUID}; run 20; print done file a.txt", steps=9)
    first, last = lockstep.run_inline(program)
    assert (first["timestep"], last["timestep"], last["a.txt"]) == (10, 20, b"done\n")


def test_a_result_that_is_only_printed_leaves_the_length_known(tmp_path):
    script = f'{LIQUID}; run 20; if "$(temp) < 0.99" then "print cool"'
    assert comparing.load(tmp_path, script).steps == 2


def test_a_run_of_an_earlier_release_keeps_its_steps(tmp_path, monkeypatch):
    identity = {**comparing.load(tmp_path, f"{LIQUID}; {LONGER}").identity}
    del identity["open length"]
    monkeypatch.setattr(lockstep, "earlier_identity", lambda: identity)
    program = loading.load(tmp_path / "run.toml")
    assert program.identity == identity
    assert [each["timestep"] for each in lockstep.run_inline(program)] == [40]


def test_replicas_end_one_by_one_on_a_cluster(tmp_path):
    comparing.load(tmp_path, f"variable n index 9; {LIQUID}; {HALT} $n; {LONGER}")
    path, out = tmp_path / "run.toml", tmp_path / "out"
    path.write_text(f"{path.read_text()}\n[variables]\nn = [15, 30]\n")
    summary = lockstep.run(path, out=out, **CLUSTER).wait()
    assert (summary["phase"], summary["steps"]) == ("finished", 3)
    rows = [*map(json.loads, (out / "results.jsonl").read_text().splitlines())]
    assert [row.get("replica0.Step") is not None for row in rows] == [True, True, False]
    assert [row["replica1.timestep"] for row in rows] == [10, 20, 30]
    assert lockstep.kept_steps(out) == [2] and lockstep.verify(out).steps_planned == 3
    command("export", out, tmp_path / "replica0.data")
    assert lockstep.run(path, out=out, **CLUSTER).wait() == summary


def test_an_inline_run_keeps_the_step_at_which_the_script_ends(tmp_path):
    comparing.load(tmp_path, f"{LIQUID}; {HALT} 20; run 50")
    command("run", tmp_path / "run.toml", "--inline", "--out", out := tmp_path / "out")
    assert lockstep.kept_steps(out) == [1] and lockstep.verify(out).steps_planned == 2


@pytest.mark.parametrize(
    "ending",
    [
        "print last file a.txt; quit 3",
        'if "$(temp) < 0.99" then "print last file a.txt" "quit 3"',
        "print last file a.txt; quit $(3*(temp<0.99))",
    ],
)
def test_a_script_that_gives_up_publishes_its_files_and_then_fails(ending, tmp_path):
    results = []
    with pytest.raises(lockstep.ProgramError, match=r"in\.test has quit with status 3"):
        results += lockstep.run_inline(comparing.load(tmp_path, f"{LIQUID}; run 20; {ending}"))
    assert [each["timestep"] for each in results] == [10, 20]
    assert (results[-1]["quit"], results[-1]["a.txt"]) == (3, b"last\n")


def test_other_replicas_finish_before_a_run_fails_for_one_that_quit(tmp_path):
    comparing.load(tmp_path, f"variable s index 0; {LIQUID}; run $(40-10*v_s); quit $s")
    path = tmp_path / "run.toml"
    path.write_text(f"variables.s = [0, 3]\n{path.read_text()}")
    with pytest.raises(lockstep.RunFailed, match="status 3 in replica 1"):
        lockstep.run(path, out=tmp_path / "out", **CLUSTER).wait()
    lines = (tmp_path / "out/results.jsonl").read_text().splitlines()
    assert [json.loads(each)["replica0.timestep"] for each in lines] == [10, 20, 30, 40]


def test_a_script_that_gives_up_in_the_last_of_its_steps_fails_too(tmp_path):
    for steps in (2, 3):
        comparing.load(tmp_path, f"{LIQUID}; run 20; quit 3", steps=steps)
        with pytest.raises(lockstep.RunFailed, match=r"status 3.*see its log"):
            lockstep.run(tmp_path / "run.toml", out=tmp_path / "out", **CLUSTER).wait()
        assert len((tmp_path / "out/results.jsonl").read_text().splitlines()) == 2
