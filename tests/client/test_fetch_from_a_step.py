"""A folder that begins after step 0, and what a reader is told of results that it cannot get."""

import json
import shutil

import pytest

import lockstep
from lockstep.client import feed
from tests.client.test_shared_cluster import running
from tests.faults.lab import Lab, Shape
from tests.waiting import eventually


def test_a_folder_begins_at_the_named_step_and_never_gets_a_gap(cli, run_file, tmp_path):
    out = tmp_path / "out"
    with running(tmp_path / "state", 2):
        run = lockstep.connect().submit(run_file(6))
        run.wait()
        assert "has steps 0 to 5, and no step 6" in cli(
            "fetch", run.id, out, "--from-step", 6, code=1
        )
        assert "results from step 4 on are in" in cli("fetch", run.id, out, "--from-step", 4)
        run.resume(path := run_file(9))
        run.wait()
        for start in (3, 7):
            with pytest.raises(lockstep.LockstepError, match="holds steps 4 to 5"):
                run.fetch(out, start=start)
        run.fetch(out, start=4)
    lines = (out / "results.jsonl").read_text().splitlines(keepends=True)
    assert lines == cli("run", path, "--inline").splitlines(keepends=True)[4:]
    assert "lacks steps 0 to 3. From step 4 on it is sound: 5 steps." in cli("verify", out)
    assert json.loads(cli("verify", out, "--json"))["first_step"] == 4
    (out / "results.jsonl").write_text("".join(lines[1:]))
    assert lockstep.verify(out).problems == ["step 4 is missing"]


def test_results_on_a_silent_keeper_are_not_called_gone(run_file, tmp_path, monkeypatch):
    monkeypatch.setattr(feed, "PATIENCE_S", 8)
    with Lab(tmp_path, Shape("sqlite", nodes=2)) as lab:
        eventually(lambda: len(lab.cluster.status().nodes) == 2)
        run = lab.cluster.submit(run_file(3))
        run.wait()
        with lab.down("n0"):
            with lab.down("n1"):
                shutil.rmtree(lab.disk("n1") / "runs" / run.id / "results")
            eventually(lambda: [each.name for each in run.status().stores] == ["n1"])
            with pytest.raises(lockstep.LockstepError, match=r"steps 0 to 2 is .* may be on n0\. "):
                run.fetch(tmp_path / "out")
        eventually(lambda: len(run.status().stores) == 2)
        assert run.fetch(tmp_path / "out")["steps"] == 3
