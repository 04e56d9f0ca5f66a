"""The step at which a run ends or stops is kept, and is what `export` writes."""

import pytest

import lockstep
from lockstep.client import stores
from lockstep.net.vault_client import Unavailable
from lockstep.output import folder
from tests.apps.md.harness import load, read_configuration, run, run_file
from tests.apps.md.test_md_export import command
from tests.client.test_shared_cluster import running

MELT = {"lattice": {"cells": 6, "density": 0.8}, "initial_temperature": 2, "grid": [2, 2, 1]}
CLUSTER = {"nodes": 2, "cores": 1, "virtual_cores": True}


def exported(out, path):
    done = command("export", out, path)
    assert done.exit_code == 0, done.output
    return read_configuration(path).atoms


@pytest.mark.parametrize(("every", "kept"), [(0, [3]), (2, [0, 2, 3]), (3, [0, 3])])
def test_the_last_step_is_kept_on_nodes_as_in_one_process(tmp_path, every, kept):
    *_, last = run(tmp_path, **MELT, steps=4)
    path, outs = run_file(tmp_path, **MELT, steps=4, keep_every=every), ("nodes", "inline")
    list(lockstep.run(path, out=tmp_path / "nodes", **CLUSTER))
    assert command("run", path, "--inline", "--out", tmp_path / "inline").exit_code == 0
    assert [lockstep.kept_steps(tmp_path / out) for out in outs] == [kept, kept]
    assert len({lockstep.read_snapshot(tmp_path / out).path.read_bytes() for out in outs}) == 1
    assert (exported(tmp_path / "nodes", tmp_path / "end.data").positions == last.positions).all()
    assert not lockstep.verify(tmp_path / "nodes").problems


def test_a_stopped_run_exports_its_last_saved_step_until_it_goes_on(tmp_path):
    out = tmp_path / "out"
    with lockstep.run(run_file(tmp_path, **MELT, steps=10**6), out=out, **CLUSTER) as running:
        next(iter(running))
    stop = lockstep.read_snapshot(out)
    assert stop.step >= len((out / "results.jsonl").read_text().splitlines()) - 1
    *_, last = run(tmp_path, **MELT, steps=stop.step + 1)
    assert (exported(out, tmp_path / "stop.data").velocities == last.velocities).all()
    assert load(tmp_path, input=str(stop.path)).description.startswith("864 atoms")

    list(lockstep.run(run_file(tmp_path, **MELT, steps=stop.step + 6), out=out, **CLUSTER))
    assert [path.name for path in (out / "snapshots").iterdir()] == [
        f"step-{stop.step + 5:06d}.snapshot"
    ]


def test_a_run_may_leave_its_last_step_on_the_nodes(tmp_path):
    list(lockstep.run(run_file(tmp_path, **MELT, keep_last=False), out=tmp_path / "out", **CLUSTER))
    assert lockstep.kept_steps(tmp_path / "out") == []


def test_the_last_step_comes_although_no_keeper_gave_the_program(tmp_path, monkeypatch):
    def refuse(leader, run):
        raise Unavailable("no node that keeps it is up")

    out = tmp_path / "out"
    with running(tmp_path / "state", 2):
        submitted = lockstep.connect().submit(run_file(tmp_path, **MELT, steps=3))
        with monkeypatch.context() as patch:
            patch.setattr(stores, "download_bundle", refuse)
            submitted.fetch(out, follow=True)
        assert lockstep.kept_steps(out) == [2]
        submitted.fetch(out)
    assert folder.read_provenance(out).versions[-1].manifest.keep_last
