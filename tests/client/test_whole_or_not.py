"""Whatever has happened to a folder, a command ends with 0 only if it has all of its run."""

import gzip
import itertools
import os
import random
import time
from contextlib import ExitStack
from unittest import mock

import pytest
from click.testing import CliRunner

import lockstep
from lockstep.cli import main
from lockstep.client import checkpoint, copies, feed, kept, links, written
from lockstep.net import tls
from lockstep.output import folder
from lockstep.output.output import Output
from tests.client.growing import SMALL
from tests.client.test_shared_cluster import running

PROGRAM = """
import gzip, operator, random, lockstep

@lockstep.task
def grow(x):
    return x + 1

@lockstep.task
def text(step, partition):
    return random.Random(step * 9 + partition).randbytes(600_000 if step % 3 == {large} else 9)

@lockstep.task
def files(step, log):
    small = b"step %d" % step
    return dict(
        log=lockstep.File(log, ".txt"),
        packed=lockstep.File(gzip.compress(small, mtime=0), ".gz"),
        once=lockstep.File(small, ".txt"),
        picture=lockstep.File(small, ".png"),
        whole_files=dict(log="log.txt", packed="sub/packed.gz", once=f"once-{{step // 2}}.txt"),
        continued=["log", "packed"] * (step > 0),
        heads=dict(log=bytes([step % 256]).hex()),
        counts={{str(step // 3): step}},
        keep_snapshots=step in {asking},
    )

def analyse(step):
    log = step.reduce(operator.add, step.store(text(step.counter, step.partition)))
    step.publish_all(files(step.counter, log))

program = lockstep.Program(
    start=lambda step: step.save("x", step.partition),
    simulate=lambda step: step.save("x", grow(step.previous("x"))),
    analyse=analyse, partitions=2, steps={steps},
    keep_every={keep_every}, keep_on_request={keep_on_request}, keep_last=True,
)
"""
ROUNDS = 12
SYNCS = "fsync", "fdatasync"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with running(tmp_path_factory.mktemp("state"), 2):
        yield lockstep.connect()


def contents(out):
    """Of all that a run's steps have made."""
    paths = [out / folder.RESULTS, out / folder.VALUES]
    paths += (path for name in (*folder.FILE_FOLDERS, "whole") for path in (out / name).rglob("*"))
    found = {str(path.relative_to(out)): path.read_bytes() for path in paths if path.is_file()}
    return {name: gzip.decompress(b) if name.endswith(".gz") else b for name, b in found.items()}


def command(*words):
    outcome = CliRunner().invoke(main, [*map(str, words)])
    assert isinstance(outcome.exception, SystemExit | None), outcome.exc_info
    return outcome


def interrupted(chance):
    """As by Ctrl-C, at some wait for the disk."""
    calls, last = itertools.count(), chance.randrange(chance.choice([20, 200]))

    def interrupting(sync):
        def call(*arguments):
            if next(calls) == last:
                raise KeyboardInterrupt
            return sync(*arguments)

        return call

    return [mock.patch.object(os, name, interrupting(getattr(os, name))) for name in SYNCS]


def silent(chance):
    """The nodes give only so many large copies."""
    calls, last, read = itertools.count(), chance.randrange(20), links.Links.read

    def failing(*arguments):
        if next(calls) >= last:
            raise links.LinkFailed
        return read(*arguments)

    patience = mock.patch.multiple(copies, PATIENCE_S=0, _RETRY_S=0)
    return [mock.patch.object(links.Links, "read", failing), patience]


def spoil(out, chance):
    lines = [each + b"\n" for each in folder.whole_lines(out / folder.RESULTS)]
    made = sorted(
        path for name in ("frames", "files", "whole") for path in (out / name).rglob("*.*")
    )
    match chance.choice(["file", "file", "table", "end", "middle"]) if lines else None:
        case "file" if made:
            chance.choice(made).unlink()
        case "table" if (table := out / folder.VALUES).exists():
            os.truncate(table, chance.randrange(table.stat().st_size + 1))
        case "end":
            (out / folder.RESULTS).write_bytes(b"".join(lines[: chance.randrange(len(lines))]))
        case "middle" if lines[1:]:
            del lines[chance.randrange(len(lines) - 1)]
            (out / folder.RESULTS).write_bytes(b"".join(lines))


@pytest.mark.parametrize("seed", range(int(os.environ.get("FOLDER_SEEDS", "2"))))
def test_a_command_that_ends_well_leaves_the_folder_of_an_unbroken_run(
    seed, cluster, cli, tmp_path
):
    chance, file, run = random.Random(seed), tmp_path / "job.py", None
    choices = {"large": chance.randrange(3), "asking": chance.sample(range(12), 2)}
    choices |= {"keep_every": chance.choice([0, 2, 5]), "keep_on_request": chance.choice([1, 4])}
    outs = [tmp_path / f"out-{number}" for number in range(ROUNDS // 2)]
    for steps in chance.randrange(2, 7), chance.randrange(7, 12):
        file.write_text(PROGRAM.format(steps=steps, **choices))
        run.resume(file) if run else (run := cluster.submit(file))
        cli("run", file, "--inline", "--out", unbroken := tmp_path / f"unbroken-{steps}")
        run.wait()

        def judge(out, *words, expected=contents(unbroken)):  # noqa: B008
            if is_well := command(*words).exit_code == 0:
                found = contents(out)
                assert [name for name in expected if found.get(name) != expected[name]] == [], words
                assert all(name.endswith(".snapshot") for name in found.keys() - expected.keys())
            return is_well

        for _ in range(ROUNDS):
            if (out := chance.choice(outs)).exists():
                judge(out, "verify", out)
                spoil(out, chance)
                judge(out, "verify", out)
            words = chance.choice([["fetch"], ["fetch", "--follow"], ["checkpoint"]])
            words += [run.id, *[tmp_path / "saved", "--out"] * (words == ["checkpoint"]), out]
            with ExitStack() as stack:
                for patch in chance.choice([interrupted, interrupted, silent, lambda _: []])(
                    chance
                ):
                    stack.enter_context(patch)
                judge(out, *words)
            judge(out, "verify", out)
    for out in outs:
        assert judge(out, "fetch", run.id, out) and judge(out, "verify", out)


def submit(cluster, tmp_path, steps, **choices):
    choices = {"large": 0, "asking": [], "keep_every": 0, "keep_on_request": 4} | choices
    (file := tmp_path / "job.py").write_text(PROGRAM.format(steps=steps, **choices))
    return cluster.submit(file)


def test_a_follower_waits_for_silent_nodes_while_the_run_goes_on(cluster, tmp_path, monkeypatch):
    run, out = submit(cluster, tmp_path, 10**6, keep_every=10**6), tmp_path / "out"
    began, read = {}, links.Links.read

    def failing(self, member, keys, *rest):
        """For much longer than the patience."""
        if time.monotonic() - began.setdefault(keys[0].kind, time.monotonic()) < 3:
            raise links.LinkFailed
        return read(self, member, keys, *rest)

    def observe(progress):
        assert not progress.written or (out / "files/log-000000.txt").exists()
        assert not [*out.glob("snapshots/*.lost")]
        if lockstep.kept_steps(out):
            raise KeyboardInterrupt

    monkeypatch.setattr(links.Links, "read", failing)
    monkeypatch.setattr(copies, "PATIENCE_S", 0.5)
    monkeypatch.setattr(copies, "_RETRY_S", 0.01)
    try:
        with pytest.raises(KeyboardInterrupt):
            run.fetch(out, follow=True, observe=observe)
        began.clear()
        assert len(next(run.results())["log"]) > 10**6
    finally:
        run.cancel()


def test_a_request_in_a_gap_still_brings_earlier_snapshots(cluster, tmp_path):
    run, out = submit(cluster, tmp_path, 4, asking=[5]), tmp_path / "out"
    run.fetch(out, follow=True)
    (file := tmp_path / "job.py").write_text(file.read_text().replace("steps=4", "steps=8"))
    run.resume(file)
    run.wait()
    with Output(out) as output:  # As a fetch does that goes past them.
        output.skip(folder.NamedGap(4, 5, "they are gone"))
        result, hash = feed.result_at(run._leader, run.status(), 6)
        output.join(result, written.Files(run._leader, run.id, lambda _: True).fill)
        output.append([(result, hash)])
    run.fetch(out)
    assert lockstep.kept_steps(out) == [2, 3, 4, 5, 7]
    lockstep.read_snapshot(out, 2).path.unlink()  # What was deleted for room stays away.
    run.fetch(out)
    assert (lockstep.kept_steps(out), lockstep.verify(out).problems) == ([3, 4, 5, 7], [])


@pytest.mark.parametrize("is_of_an_earlier_release", [False, True])
def test_the_last_snapshot_is_missed_until_it_has_come_once(
    cluster, tmp_path, is_of_an_earlier_release
):
    run, out = submit(cluster, tmp_path, 2), tmp_path / "out"

    def problems():
        for name in (folder.DUE, folder.ACCESS_PATH) * is_of_an_earlier_release:
            (out / name).unlink(missing_ok=True)
        return lockstep.verify(out).problems

    with mock.patch.object(kept.Downloader, "download_last", side_effect=KeyboardInterrupt):
        assert command("fetch", run.id, out, "--follow").exit_code
    assert problems() == ["the run's last snapshot, of step 1, has yet to be fetched"]
    run.fetch(out)
    lockstep.read_snapshot(out).path.unlink()
    assert problems() == []


def test_the_snapshot_of_a_stop_counts_too(cluster, tmp_path):
    run, out = submit(cluster, tmp_path, 10**6, large=-1), tmp_path / "out"
    next(iter(run))
    run.pause()
    with mock.patch.object(links.Links, "read", side_effect=links.LinkFailed):
        assert "last snapshot" in command("fetch", run.id, out).stderr
        assert command("fetch", run.id, out).exit_code == command("verify", out).exit_code == 1
    assert command("fetch", run.id, out).exit_code == command("verify", out).exit_code == 0


def test_only_a_checkpoint_that_is_written_stands_for_the_snapshot_of_a_stop(cluster, tmp_path):
    run, out = submit(cluster, tmp_path, 10**6, large=-1), tmp_path / "out"
    next(iter(run))
    run.pause()
    words = "checkpoint", run.id, tmp_path / "saved", "--out", out
    with mock.patch.object(checkpoint, "_download", side_effect=lockstep.LockstepError("gone")):
        assert command(*words).exit_code == command("verify", out).exit_code == 1
    assert command(*words).exit_code == command("verify", out).exit_code == 0


def test_verify_waits_for_a_cluster_that_is_slow_to_answer(cluster, tmp_path, monkeypatch):
    run, out, connect = submit(cluster, tmp_path, 2), tmp_path / "out", tls.connect
    run.fetch(out, follow=True)
    (file := tmp_path / "job.py").write_text(file.read_text().replace("steps=2", "steps=3"))
    run.resume(file)
    run.wait()
    monkeypatch.setattr(tls, "connect", lambda *each: time.sleep(1.5) or connect(*each))
    assert "step 2 has yet to be fetched" in lockstep.verify(out).problems


def test_files_are_joined_again_after_the_run_is_deleted(cluster, tmp_path):
    run, out = submit(cluster, tmp_path, 3), tmp_path / "out"
    run.fetch(out, follow=True)
    whole = contents(out)
    run.delete()
    for name in (names := ("whole/log.txt", "whole/sub/packed.gz", "whole/once-1.txt")):
        sound = (path := out / name).read_bytes()
        for other in sound[:-1], sound + b"x", sound[:-1] + b"?":
            path.write_bytes(other)
            [problem] = lockstep.verify(out).problems
            assert problem.startswith(f"{name} differs from its parts")
        path.write_bytes(sound)
    for name in names:
        (out / name).unlink()
    (out / folder.VALUES).write_bytes(b"")
    assert len(lockstep.verify(out).problems) == 4
    assert "was deleted" in command("fetch", run.id, out).stderr
    assert (contents(out), lockstep.verify(out).problems) == (whole, [])


def test_the_same_command_makes_an_emptied_table_again(cli, run_file, tmp_path):
    words = "run", run_file(2), "--out", (out := tmp_path / "out"), *SMALL
    cli(*words)
    whole = contents(out)
    (out / folder.VALUES).write_bytes(b"")  # As a power cut left it.
    assert "values.csv does not have" in lockstep.verify(out).problems[0]
    assert "was complete" in cli(*words) and contents(out) == whole
