"""The chaos command, in both its forms, and the proof that its record could show a fault."""

import contextlib
import subprocess
import sys
from pathlib import Path

from tests.cluster.rig import lockstep
from tests.cluster.test_hosts import cluster_file
from tests.promises import falsify
from tests.promises import history as h
from tests.waiting import eventually

ROOT = Path(__file__).parents[2]


@contextlib.contextmanager
def started(*words):
    """At the end it gets SIGTERM, and must exit with 0."""
    command = [sys.executable, "-m", "tests.faults", *map(str, words)]
    with subprocess.Popen(command, cwd=ROOT) as process:
        try:
            yield process
            process.terminate()
            assert process.wait(240) == 0, words
        finally:
            process.kill()


def run(*words):
    with started(*words) as process:
        process.wait(500)


def test_on_one_machine_and_every_forgery_of_its_record_is_caught(tmp_path):
    faults = ("node_with_old_disk", "leader_killed")
    run(
        "chaos",
        folder := tmp_path / "chaos",
        *faults,
        "--rounds",
        2,
        "--load",
        "hot",
        "--scale",
        0.1,
    )
    history = h.load(folder / "history.jsonl")
    assert falsify.uncaught(history) == []
    blind = [each for each in history if not isinstance(each, h.Stored)]
    assert "a step is saved one result too soon" in falsify.uncaught(blind)


def test_on_hosts_that_each_strike_and_watch_themselves(tmp_path, etcd_program):
    hosts, records, state = "abc", tmp_path / "records", tmp_path / "lab.state"
    records.mkdir()
    with cluster_file(tmp_path, hosts, "stand_in = true") as file, contextlib.ExitStack() as held:
        lockstep("cluster", "prepare", file)
        shares = [state / "hosts" / f"{host}.json" for host in hosts]
        for share in shares:
            lockstep("cluster", "host", "start", share)
            held.enter_context(started("watch", share, records / f"{share.stem}.jsonl"))
        held.enter_context(started("follow", state, tmp_path / "result", "--load", "random"))
        eventually((tmp_path / "result/out/results.jsonl").exists)
        with contextlib.ExitStack() as chaos:
            for turn, share in enumerate(shares, 1):
                options = ("--host", share, "--turn", turn, len(hosts), "--every", 4)
                chaos.enter_context(started("chaos", records, *options))
            for path in (records / f"chaos-{host}.jsonl" for host in hosts):
                eventually(lambda path=path: path.exists() and b"Healed" in path.read_bytes())
    run("judge", tmp_path / "result/history.jsonl", *records.iterdir())
