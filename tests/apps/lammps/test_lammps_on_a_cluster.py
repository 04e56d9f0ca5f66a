"""LAMMPS on real nodes."""

import os
import shutil
import signal
import tarfile
from pathlib import Path

import pytest

import lockstep
from benchmarks.lammps import differential
from lockstep.apps.lammps import library
from lockstep.apps.lammps.system import atoms
from lockstep.bundle import loading
from lockstep.client.leader import Leader
from lockstep.cluster.local.local import LocalCluster
from tests.apps.lammps import styles
from tests.waiting import eventually

pytest.importorskip("lammps")

COPPER = """
units metal
lattice fcc 3.615
region box block 0 7 0 7 0 7
create_box 1 box
create_atoms 1 box
pair_style eam
pair_coeff 1 1 ours.eam
velocity all create $T 7 loop geom
fix 1 all nvt temp $T 300 0.1
run 80
"""


def test_replicas_resume_on_other_cores(tmp_path):
    shutil.copy(library.shared_folder() / "bench" / "Cu_u3.eam", tmp_path / "ours.eam")
    (tmp_path / "in.copper").write_text(COPPER)
    run_file = tmp_path / "run.toml"
    settings = 'app = "lammps"\ninput = "in.copper"\ntimesteps_per_step = 20\n'
    settings += "variables = { T = [600, 1200] }\n"
    cluster = {"out": tmp_path / "out", "nodes": 2, "cores": 3, "virtual_cores": True}

    run_file.write_text(settings + "steps = 2")
    lockstep.run(run_file, policy="static:2", **cluster).wait()
    run_file.write_text(settings)
    with lockstep.run(run_file, policy="static:1", **cluster) as run:
        results = list(run)

    assert b"on 2 procs" in results[-1]["replica1.log.lammps"]
    for result, expected in zip(results, lockstep.run_inline(run_file), strict=True):
        for name in ("replica0.Temp", "replica1.TotEng", "replica1.msd"):
            assert result[name] == pytest.approx(expected[name], rel=1e-9)


def test_sums_noise_and_files_are_exact_through_the_loss_of_each_node(tmp_path):
    text = styles.COMMON["averages"].replace("run 24", "fix noise all langevin 1 2 1 3\nrun 480")
    (tmp_path / "in.test").write_text(text)
    run_file = tmp_path / "run.toml"
    run_file.write_text('app = "lammps"\ninput = "in.test"\ntimesteps_per_step = 10')
    results = []
    with LocalCluster(tmp_path / "state", 2, 1, virtual=True) as local:
        for result in lockstep.Cluster(Leader(local.access, 120)).submit(run_file):
            results.append(result)
            if node := {5: "node-000", 25: "node-001"}.get(result["step"]):
                os.kill(local.pids()[node], signal.SIGKILL)
    expected = differential.unbroken(tmp_path / "in.test")
    assert differential.differences(expected, differential.joined(results)) == []


def test_the_large_files_of_all_ranks_appear_once_through_the_loss_of_a_node(tmp_path):
    script = (
        f"{styles.NVE}; replicate 3 3 3; dump 1 all atom 1 all; dump 2 all atom 1 own.%; run 120"
    )
    (tmp_path / "in.test").write_text(script.replace("; ", "\n"))
    run_file, out = tmp_path / "run.toml", tmp_path / "out"
    settings = "ranks = 2\ntimesteps_per_step = 10\nanalysis.frame_every = 0"
    run_file.write_text(f'app = "lammps"\ninput = "in.test"\n{settings}')
    with LocalCluster(tmp_path / "state", 3, 1, virtual=True) as local:
        run = lockstep.Cluster(Leader(local.access, 120)).submit(run_file)
        eventually(lambda: run.status().record.published >= 2)
        os.kill(local.pids()[run.status().record.plan.layouts[-1].owner(0)], signal.SIGKILL)
        run.fetch(out, follow=True)
        assert run.status().record.written.stretches == ((0, 12, 1),)
    assert lockstep.verify(out).problems == []
    frames = [
        [each.splitlines() for each in (out / "whole" / name).read_text().split("TIMESTEP\n")[1:]]
        for name in ("all", "own.0", "own.1")
    ]
    for timestep, (whole, *parts) in zip(range(121), zip(*frames, strict=True), strict=True):
        rows = [[row for row in each[8:] if row != "ITEM: "] for each in (whole, *parts)]
        assert int(whole[0]) == timestep and len(rows[0]) == int(whole[2])
        assert sorted(rows[0]) == sorted(rows[1] + rows[2])


def test_a_run_that_0_9_1_stopped_publishes_its_backlog_of_files(tmp_path):
    """Its steps were let publish 500 bytes each. Its script has ended, and most has yet to come."""
    with tarfile.open(Path(__file__).with_name("backlog-0.9.1.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    options = {"out": (out := tmp_path / "run"), "nodes": 2, "cores": 1, "virtual_cores": True}
    lockstep.run(tmp_path / "run.toml", **options).wait()
    expected = differential.unbroken(tmp_path / "in.test")._replace(thermo={})
    found = differential.Outcome({}, differential.written_in(out / "whole"))
    assert differential.differences(expected, found, 1e-8) == []
    assert lockstep.verify(out).steps < 12


def test_a_run_that_0_2_0_stopped_resumes(tmp_path, monkeypatch):
    """Its second replica deletes a group, and 0.2.0 itself could not have gone on with that."""
    with tarfile.open(Path(__file__).with_name("stopped-0.2.0.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    run_file = tmp_path / "run.toml"
    run_file.write_text(run_file.read_text().replace("steps = 1", ""))
    before = (tmp_path / "run/results.jsonl").read_text()
    options = {"out": tmp_path / "run", "nodes": 2, "cores": 1, "virtual_cores": True}
    with lockstep.run(run_file, **options) as run:
        results = list(run)
    assert (tmp_path / "run/results.jsonl").read_text().startswith(before)
    assert len(results) == 4 and b"107 atoms" in results[-1]["replica1.end.data"]
    monkeypatch.setattr(atoms, "read_starts", lambda _: None)  # 0.2.0 saved none.
    for result, expected in zip(results, lockstep.run_inline(loading.load(run_file)), strict=True):
        for name in ("replica0.Temp", "replica0.msd", "replica1.Temp", "replica1.timestep"):
            assert result[name] == pytest.approx(expected[name], rel=1e-9)
    assert b"read_restart" in results[1]["replica0.log.lammps"]  # No step was simulated again.


def test_a_sweep_that_0_7_0_began_on_threads_goes_on_as_a_gang(tmp_path):
    """Its first replica has ended."""
    with tarfile.open(Path(__file__).with_name("threads-0.7.0.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    run_file, script, out = tmp_path / "run.toml", tmp_path / "plain/in.test", tmp_path / "run"
    run_file.write_text(run_file.read_text().replace("steps = 2", ""))
    lockstep.run(run_file, out=out, nodes=2, cores=1, virtual_cores=True).wait()
    script.parent.mkdir()
    script.write_text((tmp_path / "in.test").read_text().replace("$n", "40"))
    expected = differential.unbroken(script)._replace(thermo={})
    found = differential.Outcome({}, differential.written_in(out / "whole/replica1"))
    assert differential.differences(expected, found, 1e-8) == []
