"""A style that ends LAMMPS's process ends only its replica, and keeps all that it has written."""

import os
import re
import signal

import pytest

import lockstep
from benchmarks.lammps import differential, on_ranks
from lockstep.client.leader import Leader
from lockstep.cluster.local.local import LocalCluster
from tests.apps.lammps import comparing, test_lammps_gang
from tests.apps.lammps.test_lammps_on_one_node import CLUSTER

pytest.importorskip("lammps")
apart, run = test_lammps_gang.apart, test_lammps_gang.run


@pytest.fixture(scope="module")
def script(tmp_path_factory):
    plugin = test_lammps_gang.compile_plugin("leaving.cpp", tmp_path_factory.mktemp("so") / "a.so")
    return (
        f"plugin load {plugin}; lattice sc 0.1; region box block 0 6 0 3 0 3; create_box 1 box; "
        "create_atoms 1 box; mass 1 1; velocity all create 1 1; pair_style leaving {}; "
        "pair_coeff * *; fix 1 all nve; dump 1 all atom 1 a.dump; run {}"
    ).format


def frames_in(dump):
    return [*map(int, re.findall(rb"TIMESTEP\n(\d+)", dump))]


def lines_until(last):
    return b"".join(b"%d\n" % each for each in range(last + 1))


def assert_kept_until(timestep, files):
    assert frames_in(files.get("a.dump", b"")) == [*range(timestep)]
    assert files["c.txt"] == files["global.txt"] == lines_until(timestep)


@pytest.mark.parametrize(
    ("how", "status", "rank", "ranks"),
    [
        ("9", 9, 0, 1),
        ("finalize", 0, -1, 2),
        ("done", 3, -1, 2),
        ("MPI_Abort", 4, -1, 2),
        ("_exit", 5, 0, 1),
        ("errx", 6, 0, 1),
        ("9", 9, 0, 2),
        ("9", 9, 2, 3),
    ],
)
def test_each_way_out_keeps_the_steps_files(how, status, rank, ranks, script, run):
    results = run(script(f"{how} 15 {rank}", 30), ranks)
    words = f"(run 30): LAMMPS has called `exit` with status {status} at timestep 15"
    assert words in results[-1]["run_failed"]
    assert ["failed" in each for each in results] == [False, True]
    assert_kept_until(15, differential.joined(results).files)


@pytest.mark.parametrize("timestep", [0, 10, 11], ids=["set-up", "a step's last", "looking ahead"])
def test_it_may_come_at_any_timestep(timestep, script, run):
    results = run(script(f"9 {timestep} 0", 30), 1)
    assert ["failed" in each for each in results] == [False] * (timestep > 10) + [True]
    assert_kept_until(timestep, differential.joined(results).files)


def test_one_rank_may_leave_while_all_look_ahead(script, run):
    assert_kept_until(11, differential.joined(run(script("9 11 1", 30), 2)).files)


def test_a_corrected_script_goes_on_from_before_it(script, apart, tmp_path):
    (path := tmp_path / "in.test").write_text(script("9 25 1", 50).replace("; ", "\n"))
    corrected = script("9 25 1", "23; pair_style zero 1; pair_coeff * *; run 20")
    results = apart(test_lammps_gang.run_and_correct, path, corrected.replace("; ", "\n"), 3)
    assert [each["step"] for each in results if "failed" in each] == [2]
    assert differential.differences(on_ranks.unbroken(path, 2), differential.joined(results)) == []


def test_one_in_a_later_set_up_is_no_reason_to_refuse_the_script(script, run):
    results = run(script("9 15 0", "5; undump 1; reset_timestep 15; run 5"), 1)
    assert "at timestep 15" in results[-1]["run_failed"]


@pytest.mark.parametrize("how", ["throw", "assert"])
def test_an_abort_is_a_crash_like_any_other(how, script, run):
    results = run(script(f"{how} 15 0", 30), 1)
    assert "LAMMPS has crashed (Aborted)" in results[-1]["run_failed"]
    assert differential.joined(results).files["c.txt"] == lines_until(15)


@pytest.mark.parametrize("ending", ["", "; quit"])
def test_a_styles_streams_are_flushed_at_the_scripts_end(ending, script, run, tmp_path):
    found = differential.joined(run(script("9 99 0", f"35{ending}"), 2))
    assert found.files["global.txt"] == lines_until(35)
    assert differential.differences(on_ranks.unbroken(tmp_path / "in.test", 2), found) == []


def test_the_other_replica_goes_on_through_a_stop_and_a_resume(script, tmp_path):
    path, out = tmp_path / "run.toml", tmp_path / "out"

    def go_on(**keys):
        comparing.load(tmp_path, "variable t index 0; " + script("9 $t 1", 40), **keys)
        path.write_text(f"ranks = 2\nvariables.t = [15, 99]\n{path.read_text()}")
        lockstep.run(path, out=out, **CLUSTER).wait()

    def files(replica):
        return {each.name: each.read_bytes() for each in (out / "whole" / replica).iterdir()}

    go_on(steps=1)
    with pytest.raises(lockstep.RunFailed, match=r"replica 0, t = 15: .* status 9"):
        go_on()
    assert_kept_until(15, files("replica0"))
    assert files("replica1")["member.txt"] == lines_until(40)


def test_a_node_may_die_before_and_after(script, tmp_path):
    comparing.load(tmp_path, "variable t index 0; " + script("9 $t 1", 200), ranks=2)
    (path := tmp_path / "run.toml").write_text(f"variables.t = [75, 999]\n{path.read_text()}")
    results = []
    with (
        LocalCluster(tmp_path / "state", 2, 2, virtual=True) as local,
        pytest.raises(lockstep.RunFailed, match="status 9 at timestep 75"),
    ):
        for result in lockstep.Cluster(Leader(local.access, 120)).submit(path):
            results.append(result)
            if node := {2: "node-000", 8: "node-001"}.get(result["step"]):
                os.kill(local.pids()[node], signal.SIGKILL)
    for name in ("c.txt", "global.txt"):
        for replica, last in ((0, 75), (1, 200)):
            parts = (each.get(f"replica{replica}.{name}", b"") for each in results)
            assert b"".join(parts) == lines_until(last)
