"""A long minimisation on one node is saved step by step, and gives LAMMPS's digits."""

import pytest

import lockstep
from benchmarks.lammps import differential
from lockstep.apps.lammps import program
from tests.apps.lammps import comparing
from tests.apps.lammps.test_lammps_on_one_node import LIQUID

pytest.importorskip("lammps")

SHAKEN = f"{LIQUID}; displace_atoms all random 0.1 0.1 0.1 1; neighbor 0.1 bin; thermo 4"
END = "write_dump all custom end.dump id x y z fx modify format float %.17g"
LEAPS = "min_style fire; min_modify integrator leapfrog"
SCRIPTS = {
    "cg": ("dump d all atom 7 a.dump; minimize 0 0 35 999", [10, 20, 30, 35]),
    "sd": ("min_style sd; minimize 0 0 30 999", [10, 20, 30]),
    "quickmin": ("min_style quickmin; minimize 0 0 25 999; run 10", [10, 20, 35]),
    "fire": ("min_style fire; minimize 0 0 45 999; run 10", [10, 20, 30, 40, 55]),
    "fire, converging": ("min_style fire; min_modify abcfire yes; minimize 1e-5 0 999 999", None),
    "fire by Verlet": ("min_style fire; min_modify integrator verlet; minimize 0 0 25 99", None),
    "fire by leaps": (
        f"{LEAPS}; minimize 0 0 25 99; minimize 0 0 15 99; run 5",
        [10, 20, 30, 40, 45],
    ),
    "by leaps, converging": (f"{LEAPS} abcfire yes; minimize 1e-5 0 999 999", None),
    "by leaps, halted": (
        f"{LEAPS}; variable now equal step; fix h all halt 1 v_now == 10 error continue; "
        "minimize 0 0 50 999; run 5",
        None,
    ),
    **{
        f"{style}, halted at {at}, {how}": (
            f"min_style {style}; variable now equal step; fix h all halt 1 v_now == {at} "
            f"error {how}; dump d all atom 7 a.dump; minimize 0 0 50 999; run 5",
            None,
        )
        for style, at in (("cg", 20), ("cg", 23), ("fire", 20))
        for how in ("soft", "continue")
    },
    "backtrack": ("min_modify line backtrack; minimize 0 0 25 999", None),
    "the box": ("fix b all box/relax aniso 0 vmax 0.001; minimize 0 0 35 999", [10, 20, 30, 35]),
    "after a run": ("run 15; minimize 0 0 25 999", [10, 15, 25, 35, 40]),
    "many short ones": (
        "min_style hftn; variable i loop 5; label a; minimize 0 0 6 9999; next i; jump SELF a",
        [12, 24, 30],
    ),
    "converging": ("minimize 1e-4 0 1000 9999; run 5", None),
    "out of evaluations": ("minimize 0 0 1000 45", None),
}


@pytest.fixture(autouse=True)
def any_size(monkeypatch):
    monkeypatch.setattr(program, "_MINIMISED_PER_STEP", 0)


@pytest.mark.parametrize("name", SCRIPTS)
def test_it_is_cut_into_steps(name, machines, tmp_path):
    script, timesteps = SCRIPTS[name]
    made = comparing.load(tmp_path, f"{SHAKEN}; {script}; {END}")
    results = [*machines.results(made)]
    assert results[0].get("minimising") or script.startswith("run")
    assert timesteps in (None, [each["timestep"] for each in results])
    assert all(each["Step"] == each["timestep"] for each in results)
    theirs = differential.unbroken(tmp_path / "in.test")
    assert differential.differences(theirs, differential.joined(results)) == []


def test_msd_still_counts_from_the_start_of_the_first_run(tmp_path):
    script = f"{SHAKEN}; minimize 0 0 25 999; compute m all msd; thermo_style custom c_m[4]; run 20"
    results = [*lockstep.run_inline(comparing.load(tmp_path, script))]
    expected = [each.get("c_m[4]", 0) for each in results]
    assert [each["msd"] for each in results] == pytest.approx(expected) and len(results) == 4


@pytest.mark.parametrize(
    "script",
    [
        "minimize 0 0 50 999; run 10",
        "min_style hftn; variable i loop 5; label a; minimize 0 0 10 9999; next i; jump SELF a",
        "run 20; minimize 0 0 50 999",
        "variable now equal step; fix h all halt 1 v_now > 40; minimize 0 0 50 999",
    ],
)
def test_steps_stops_it(script, tmp_path):
    results = lockstep.run_inline(comparing.load(tmp_path, f"{SHAKEN}; {script}", steps=2))
    assert [each["timestep"] for each in results] == [10, 20]


def test_atoms_that_come_later_do_not_change_where_it_is_cut(tmp_path, monkeypatch):
    monkeypatch.setattr(program, "_MINIMISED_PER_STEP", 256 * 20)
    script = f"{SHAKEN}; minimize 0 0 45 999; run 40; replicate 2 1 1; run 10"
    for keys in ({"steps": 2}, {}):
        results = lockstep.run_inline(comparing.load(tmp_path, script, **keys))
        assert [each["timestep"] for each in results][:2] == [20, 40]


def test_a_short_one_belongs_to_the_step_of_a_run(tmp_path, monkeypatch):
    monkeypatch.undo()
    script = f"{SHAKEN}; minimize 1e-4 0 100000 100000; run 10; minimize 1e-4 0 100000 100000"
    [result] = lockstep.run_inline(comparing.load(tmp_path, script))
    assert "minimising" not in result


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It keeps state on the stack.")
def test_hftn_is_cut_into_steps(tmp_path):
    script = f"{SHAKEN}; min_style hftn; minimize 0 0 30 99999"
    assert len([*lockstep.run_inline(comparing.load(tmp_path, script))]) == 3
