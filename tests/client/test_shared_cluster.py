import contextlib
import itertools
import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import click
import psutil
import pytest
from click.testing import CliRunner

import lockstep
from lockstep.cli import main
from lockstep.cli.completion import complete_run
from lockstep.client import access
from lockstep.client.remote import Run
from lockstep.cluster.local.local import LocalCluster
from lockstep.net.vault_client import VaultClient
from tests.processes import frozen


@lockstep.task
def say(number, before):
    """`before` orders the steps, which may otherwise be analysed at once."""
    print("step", number)


TALKER = lockstep.Program(
    simulate=lambda step: None,
    analyse=lambda step: step.carry("said", say(step.number, step.carried("said"))),
    partitions=1,
    steps=2,
)


@lockstep.task
def nap():
    time.sleep(0.5)
    return b""


@contextmanager
def running(state, nodes):
    with LocalCluster(state, nodes, 2, virtual=True) as cluster:
        access.write(
            state / "access.pem", cluster.controllers, cluster.credential.path.read_bytes()
        )
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("LOCKSTEP_CLUSTER", str(state / "access.pem"))
            yield cluster


def test_a_runs_life_from_the_command_line(cli, run_file, tmp_path):
    path, out = run_file(100_000), tmp_path / "out"
    with running(tmp_path / "state", 2):
        run = cli("submit", path).strip()
        follower = cli.start("fetch", run, out, "--follow")
        cli.await_lines(follower, out, 3)
        assert "another Lockstep process" in cli("fetch", run, out, code=1)
        paused = json.loads(cli("pause", run, "--json"))
        assert paused["phase"] == "paused" and follower.wait(60) == 0
        assert lockstep.verify(out).steps == paused["published"] + 1

        cli("resume", run)
        cancelled = json.loads(cli("cancel", run, "--json"))
        assert "cancelled" in cli("fetch", run, out, "--follow", code=1)
        assert "differ in seed" in cli("resume", run, run_file(100_000, "b", "seed = 1"), code=1)
        cli("resume", run, run_file(steps := cancelled["saved"] + 10))
        assert json.loads(cli("fetch", run, out, "--follow", "--json"))["steps"] == steps
        assert (out / "results.jsonl").read_text() == cli("run", path, "--inline")
        assert f"{run} is finished" in cli("status", run) and "node-001" in cli("status")
        with pytest.MonkeyPatch.context() as patch:  # The folder remembers its access file.
            patch.setenv("LOCKSTEP_CLUSTER", str(tmp_path / "absent.pem"))
            assert "To replay them" in cli("costs", out, "-o", tmp_path / "first.jsonl")

        second = lockstep.connect().submit(run_file(2, "second"), trace=True)
        assert list(second) == list(lockstep.run_inline(tmp_path / "second.toml"))
        assert second.trace(tmp_path / "trace.json") >= 2 * 2 * 4
        assert second.costs(tmp_path / "costs.jsonl") == [0, 1]
        assert complete_run(click.Context(main), None, "sec") == [second.id]
        talker = lockstep.connect().submit(TALKER)
        assert [line for _, line in talker.logs(follow=True)] == ["step 0", "step 1"]
        talker.delete()
        assert f"results of run {run}" in cli("fetch", second.id, out, code=1)
        cli("delete", run)
        assert [each["id"] for each in json.loads(cli("list", "--json"))] == [second.id]


def test_a_reader_outlives_a_frozen_leader_and_a_frozen_store(run_file, tmp_path):
    path = run_file(60)
    with running(tmp_path / "state", 3) as cluster:
        shared = lockstep.connect()
        run = shared.submit(path)
        results, seen = iter(run), []
        with contextlib.ExitStack() as freezes:
            for name in (lambda: shared.status().leader, lambda: run.status().stores[0].name):
                seen += itertools.islice(results, 10)
                freezes.enter_context(frozen([psutil.Process(cluster.pids()[name()])]))
            seen += results
    assert seen == list(lockstep.run_inline(path))


def test_a_keeper_that_freezes_during_an_upload_is_replaced(run_file, tmp_path, monkeypatch):
    def freeze_and_upload(vault, *arguments):
        if first.acquire(blocking=False):
            port = vault._channel.socket.getpeername()[1]
            [name] = [n.member.name for n in shared.status().nodes if n.member.vault_port == port]
            freezes.enter_context(frozen([psutil.Process(cluster.pids()[name])]))
        return upload(vault, *arguments)

    upload, first, freezes = VaultClient.upload_bundle, threading.Lock(), contextlib.ExitStack()
    monkeypatch.setattr(VaultClient, "upload_bundle", freeze_and_upload)
    with running(tmp_path / "state", 3) as cluster, ThreadPoolExecutor() as pool:
        shared = lockstep.connect()
        with freezes:
            run = pool.submit(shared.submit, run_file(2)).result(120)
        assert first.locked() and len(list(run)) == 2


def test_a_follower_goes_on_if_the_run_is_resumed_while_it_ends(run_file, tmp_path, monkeypatch):
    def fetch_and_resume(run, *arguments, **choices):
        monkeypatch.setattr(Run, "fetch", fetch)
        summary = fetch(run, *arguments, **choices)
        assert summary["phase"] == "cancelled"
        run.resume()
        return summary

    fetch, out = Run.fetch, tmp_path / "out"
    with running(tmp_path / "state", 2):
        run = lockstep.connect().submit(run_file(100))
        next(iter(run))
        run.cancel()
        monkeypatch.setattr(Run, "fetch", fetch_and_resume)
        done = CliRunner().invoke(main, ["fetch", run.id, str(out), "--follow"])
    assert done.exit_code == 0, done.output
    assert len((out / "results.jsonl").read_text().splitlines()) == 100


def test_a_checkpoint_of_a_cancelled_run_waits_until_the_disks_are_searched(tmp_path):
    slow = lockstep.Program(
        simulate=lambda step: step.save("x", nap()),
        analyse=lambda step: None,
        partitions=2,
        steps=1000,
    )
    with running(tmp_path, 2):
        run = lockstep.connect().submit(slow)
        next(iter(run))
        assert not run.cancel().record.settled
        path, record = run.checkpoint(tmp_path / "saved"), run.status().record
    assert record.settled and path.name == f"step-{record.reach:06d}"


def test_a_checkpoint_goes_on_elsewhere_in_one_unbroken_trajectory(cli, run_file, tmp_path):
    saved, out = tmp_path / "saved", tmp_path / "out"
    with running(tmp_path / "first", 2):
        run = lockstep.connect().submit(run_file(100_000, more="deterministic = false"))
        next(itertools.islice(run, 3, None))
        run.fetch(tmp_path / "behind")
        next(itertools.islice(run, lockstep.verify(tmp_path / "behind").steps + 1, None))
        written = json.loads(cli("checkpoint", run.id, saved, "--out", out, "--json"))
    step, path = written["step"], run_file(written["step"] + 6, more="deterministic = false")
    assert [each.name for each in saved.iterdir()] == [f"step-{step:06d}"]

    with running(tmp_path / "second", 3):
        piece = saved / f"step-{step:06d}/piece-00001"
        whole = piece.read_bytes()
        piece.write_bytes(whole[:-1] + bytes([whole[-1] ^ 1]))
        assert "piece-00001 is damaged" in cli("submit", path, "--from", saved, code=1)
        piece.write_bytes(whole)
        cli("submit", path, "--from", saved, "--out", out)
        [run] = lockstep.connect().runs()
        assert next(iter(lockstep.connect().submit(checkpoint=saved)))["step"] == step + 1
        assert "fetch the rest" in cli("fetch", run.id, tmp_path / "behind", code=1)
    lines = [json.loads(line) for line in (out / "results.jsonl").read_text().splitlines()]
    assert [line["step"] for line in lines] == list(range(step + 6))
    assert all(after["parent"] == line["state"] for line, after in itertools.pairwise(lines))
    assert lockstep.verify(out).problems == []
