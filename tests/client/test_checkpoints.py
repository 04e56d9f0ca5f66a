import itertools
import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import lockstep
from lockstep.client import checkpoint
from tests.client.test_shared_cluster import running
from tests.waiting import eventually


@lockstep.task
def mix(*values):
    time.sleep(0.01)
    return sum(value or 1 for value in values) * 7 % 1_000_003


def analyse(step):
    total = mix(step.snapshot("x"), step.carried("total"))
    step.carry("total", total)
    step.publish("total", step.reduce(max, total))


PROGRAM = lockstep.Program(
    start=lambda step: step.save("x", step.partition),
    simulate=lambda step: step.save("x", mix(step.previous("x"))),
    analyse=analyse,
    partitions=4,
    steps=100_000,
)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with running(tmp_path_factory.mktemp("state"), 3):
        yield lockstep.connect()


def test_a_slow_checkpoint_does_not_pause_the_run(cluster, tmp_path, monkeypatch):
    def download_late(leader, record, step, draft):
        eventually(lambda: run.status().record.published > step + 20)
        download(leader, record, step, draft)

    download = checkpoint._download
    monkeypatch.setattr(checkpoint, "_download", download_late)
    run = cluster.submit(PROGRAM)
    next(iter(run))
    path = run.checkpoint(tmp_path, pause=False)
    record = run.cancel().record
    assert not record.holds and record.totals.recoveries == 0

    first = checkpoint.Checkpoint.find(path).head.origin.step + 1
    assert lockstep.verify(tmp_path / "results").steps >= first
    branch = cluster.submit(checkpoint=path)
    assert list(itertools.islice(branch, 5)) == list(itertools.islice(run.results(first), 5))
    branch.cancel()


@pytest.mark.parametrize("lines_left", [0, 1])
def test_a_folder_of_two_runs_is_repaired_by_fetching_both(cluster, tmp_path, lines_left):
    run, out = cluster.submit(PROGRAM), tmp_path / "out"
    next(run.results(3))
    heir = cluster.submit(checkpoint=run.checkpoint(tmp_path / "saved", out))
    next(iter(heir))
    heir.pause()
    heir.fetch(out)
    whole = (out / "results.jsonl").read_text()
    (out / "results.jsonl").write_text("".join(whole.splitlines(True)[:lines_left]))
    with pytest.raises(lockstep.LockstepError, match="the run before it first"):
        heir.fetch(out)
    run.fetch(out)
    heir.fetch(out)
    assert (out / "results.jsonl").read_text() == whole and not lockstep.verify(out).problems


def test_checkpoints_at_the_same_time_do_not_damage_each_other(cluster, tmp_path, monkeypatch):
    def download_and_linger(*arguments):
        download(*arguments)
        copied.set()
        time.sleep(0.5)

    download, copied = checkpoint._download, threading.Event()
    monkeypatch.setattr(checkpoint, "_download", download_and_linger)
    run, saved = cluster.submit(PROGRAM), tmp_path / "saved"
    next(iter(run))
    (saved / ".draft-killed").mkdir(parents=True)
    with ThreadPoolExecutor() as pool:
        first = pool.submit(run.checkpoint, saved, tmp_path / "out")
        assert copied.wait(120)
        second = run.checkpoint(saved, tmp_path / "out")
    assert [first.result()] == [second] == list(saved.iterdir())
    assert len(checkpoint.Checkpoint.find(saved).copies()) == 8


def test_submit_moves_the_steps_after_its_checkpoint_aside(cluster, cli, run_file, tmp_path):
    saved, out, inexact = tmp_path / "saved", tmp_path / "out", "deterministic = false"
    run, other = (cluster.submit(run_file(100_000, more=inexact)) for _ in range(2))
    next(iter(run))
    step = json.loads(cli("checkpoint", run.id, saved, "--out", out, "--no-pause", "--json"))[
        "step"
    ]
    for each, folder in ((run, out), (other, tmp_path / "other")):
        next(each.results(step + 3))
        each.pause()
        each.fetch(folder)
    shorter = run_file(step + 3, more=inexact)
    refused = cli("submit", shorter, "--from", saved, "--out", tmp_path / "other", code=1)
    assert "are not those that led to" in refused
    process = cli.start("submit", shorter, "--from", saved, "--out", out)
    assert f"Steps {step + 1} to " in process.communicate(timeout=180)[1]
    verdict = lockstep.verify(out)
    assert (process.returncode, verdict.steps, verdict.problems) == (0, step + 3, [])


def test_a_later_checkpoint_of_a_history_that_was_put_back_does_not_pass_for_a_new_one(
    cluster, tmp_path
):
    put_back, lost = cluster.submit(PROGRAM), cluster.submit(PROGRAM)
    next(iter(put_back))
    earlier = put_back.pause().record
    next(lost.results(earlier.published + 1))
    before = lost.pause().record
    lost.resume()
    next(lost.results(before.published + 1))
    later = lost.checkpoint(saved := tmp_path / "saved", tmp_path / "old")
    head = json.loads((later / "checkpoint.json").read_text())
    del head["checksum"]
    (later / "checkpoint.json").write_text(json.dumps(head | {"run": put_back.id}))
    with pytest.raises(lockstep.LockstepError, match="choose another folder"):
        put_back.checkpoint(saved, tmp_path / "new")
    (later / "checkpoint.json").write_text(json.dumps(head))
    # A writer that has waited for the folder's lock may find a later step of the same history.
    assert checkpoint.write(lost._leader, before, saved, lambda step: None).path == later
