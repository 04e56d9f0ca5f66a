"""Kept snapshots and spread results, through the commands that people use."""

import shutil
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from unittest import mock
from unittest.mock import Mock

import psutil
import pytest

import lockstep
from lockstep.client import copies, fetching, links
from lockstep.client.checkpoint import Checkpoint
from lockstep.cluster.slurm.origins import Checkpoints
from lockstep.net.vault_client import VaultClient
from lockstep.output import folder, pending, snapshots
from lockstep.protocol import homes
from lockstep.protocol.bulk import Damaged
from lockstep.protocol.record import Kind
from tests.client.test_shared_cluster import running
from tests.processes import freeze, kill
from tests.waiting import eventually

PROGRAM = """
import numpy as np, lockstep

@lockstep.task
def advance(atoms):
    return atoms + 1

@lockstep.task
def first(atoms):
    return float(atoms[0])

def start(step):
    step.save("atoms", np.full(200_000 if step.partition == 1 else 10, 1000.0 * step.partition))

def simulate(step):
    step.save("atoms", advance(step.previous("atoms")))

def analyse(step):
    step.publish("first", step.reduce(max, first(step.snapshot("atoms"))))

program = lockstep.Program(
    start=start, simulate=simulate, analyse=analyse, partitions=4, steps={}, keep_every={}
)
"""
SHAPE = ("--cores", 1, "--virtual-cores")


@pytest.fixture
def program(tmp_path):
    def write(steps, keep_every):
        (path := tmp_path / "count.py").write_text(PROGRAM.format(steps, keep_every))
        return path

    return write


def check(out, steps):
    assert lockstep.kept_steps(out) == steps
    for step in steps:
        ends = [piece["atoms"][-1] for piece in lockstep.read_snapshot(out, step)]
        assert ends == [1000 * partition + step + 1 for partition in range(4)]
    assert lockstep.verify(out).problems == []


def test_a_run_keeps_snapshots_and_a_resume_may_keep_others(program, cli, tmp_path):
    out, inline = tmp_path / "out", tmp_path / "inline"
    cli("run", program(8, 3), "--nodes", 3, *SHAPE, "--out", out)
    check(out, [0, 3, 6])
    cli("run", program(8, 3), "--inline", "--out", inline)
    for step in (0, 3, 6):
        one, other = (lockstep.read_snapshot(each, step).path for each in (out, inline))
        assert one.read_bytes() == other.read_bytes()
    cli("run", program(16, 5), "--nodes", 2, *SHAPE, "--out", out)
    check(out, [0, 3, 6, 10, 15])
    path = lockstep.read_snapshot(out, 3).path
    shutil.copy(lockstep.read_snapshot(out, 0).path, path)
    assert "snapshot of step 0, not of 3" in lockstep.verify(out).problems[0]


def test_keep_every_is_steered_without_the_program_s_help(program, cli, tmp_path):
    out, inline = tmp_path / "out", tmp_path / "inline"
    with running(tmp_path / "state", 3):
        run = lockstep.connect().submit(program(10**6, 0), nodes_min=3)
        for bad in (-1, 1.5, True, "2"):
            with pytest.raises(lockstep.LockstepError, match="keep_every must be a whole number"):
                run.steer({"keep_every": bad})
        eventually(lambda: run.status().record.published >= 0)
        run.pause()
        first = run.steer({"keep_every": 2})
        run.steer({"keep_every": None}, first + 6)
        run.resume(program(first + 10, 0))
        run.fetch(out, follow=True)
    check(out, steps := [step for step in range(first, first + 6) if step % 2 == 0])
    file, steering = program(first + 10, 0), out / "steering.json"
    cli("run", file, "--inline", "--out", inline, "--steering", steering)
    check(inline, steps)


def wipe(cluster, name):
    """The node comes back with an empty disk."""
    processes = freeze([psutil.Process(cluster.pids()[name])])
    shutil.rmtree(cluster.folders / name)
    kill(processes)


def large_copies(cluster):
    """How many nodes have each kept copy of partition 1."""
    return Counter(path.name for path in cluster.folders.glob("*/runs/*/kept/large/*"))


def test_kept_snapshots_and_results_outlive_every_disk_in_turn(program, tmp_path):
    with running(tmp_path / "state", 4) as cluster:
        run = lockstep.connect().submit(program(100, 20), nodes_min=4)
        run.wait()
        for number in range(4):
            eventually(lambda: run.status().record.plan.homes.filling is None)
            eventually(lambda: list(large_copies(cluster).values()) == [2] * 5)
            wipe(cluster, name := f"node-{number:03}")
            eventually(lambda name=name: has_its_results(cluster, run, name))
        run.fetch(tmp_path / "out")
    check(tmp_path / "out", [0, 20, 40, 60, 80])


def has_its_results(cluster, run, name):
    record = run.status().record
    keys = [*homes.due(record, name, Kind.RESULT, 0, homes.spread_through(record))]
    keys += homes.due(record, name, Kind.KEPT, 0, 99)
    if name in record.keepers:
        keys += [
            record.key(Kind.RESULT, n, 0) for n in range(homes.spread_through(record) + 1, 100)
        ]
    assert 0 < sum(key.kind is Kind.RESULT for key in keys) < 100
    with suppress(OSError), VaultClient(cluster.credential, record.plan.member[name]) as vault:
        return len(list(vault.copies(keys))) == len(keys)


def test_a_checkpoint_takes_the_kept_snapshots_along(program, tmp_path):
    out = tmp_path / "saved" / "results"
    with running(tmp_path / "first", 2):
        run = lockstep.connect().submit(program(6, 4))
        run.wait()
        run.checkpoint(tmp_path / "saved")
    check(out, [0, 4])
    with running(tmp_path / "second", 3):
        run = lockstep.connect().submit(program(14, 4), checkpoint=tmp_path / "saved")
        run.fetch(out, follow=True)
    check(out, [0, 4, 8, 12])


def test_a_lost_snapshot_is_reported_and_withholds_no_result(program, tmp_path):
    out = tmp_path / "out"
    with running(tmp_path / "state", 2) as cluster:
        run = lockstep.connect().submit(program(6, 2))
        run.wait()
        for path in list(cluster.folders.glob("*/runs/*/kept/large/2-1-*")):
            path.unlink()
        lost = "partition 1 of the kept snapshot of step 2 is gone"
        with pytest.raises(lockstep.LockstepError, match=lost):
            run.fetch(out)
    verdict = lockstep.verify(out)
    assert (verdict.steps, lockstep.kept_steps(out)) == (6, [0, 4])
    assert [problem.startswith(lost) for problem in verdict.problems] == [True]
    with pytest.raises(lockstep.LockstepError, match=lost):
        lockstep.read_snapshot(out, 2)


@pytest.fixture
def held_up(monkeypatch):
    """No piece comes until this is set."""
    gate, read = threading.Event(), links.Links.read

    def slowly(*arguments):
        gate.wait()
        return read(*arguments)

    monkeypatch.setattr(links.Links, "read", slowly)
    yield gate
    gate.set()


def test_only_the_last_line_waits_for_snapshots_and_a_reader_waits_for_its_own(
    program, tmp_path, held_up
):
    out = tmp_path / "out"
    with running(tmp_path / "state", 2), ThreadPoolExecutor() as pool:
        (run := lockstep.connect().submit(program(6, 2))).wait()
        try:
            fetch = pool.submit(run.fetch, out)
            eventually(lambda: folder.last_step(out) == 4)
            reading = pool.submit(lockstep.read_snapshot, out, 2)
            assert pending.steps(out) == [0, 2, 4]
            lacks = {*lockstep.verify(out).problems}  # Its run has finished, and could be deleted.
            assert lacks == {*map(pending.reason, [0, 2, 4]), "step 5 has yet to be fetched"}
            assert folder.last_step(out) == 4 and not reading.done()
        finally:
            held_up.set()
        assert (reading.result().step, fetch.result()["steps"]) == (2, 6)
    check(out, [0, 2, 4])
    assert not pending.steps(out)


@pytest.mark.parametrize("goes_on", ["the same run", "a later run", "one on another cluster"])
def test_snapshots_that_an_interrupted_fetch_left_pending_are_not_forgotten(
    program, tmp_path, goes_on
):
    out, saved = tmp_path / "out", tmp_path / "saved"
    with running(tmp_path / "state", 2):
        run = lockstep.connect().submit(program(10**6, 2))
        eventually(lambda: run.status().record.published >= 2)
        run.checkpoint(saved)
        last = run.status().record.published

        def interrupt(progress):
            if progress.written > last:
                raise KeyboardInterrupt

        silence = mock.patch.object(links, "BulkClient", side_effect=TimeoutError)
        with silence, pytest.raises(KeyboardInterrupt):
            run.fetch(out, observe=interrupt)
        with pytest.raises(lockstep.LockstepError, match="step 2 has yet to be fetched"):
            lockstep.read_snapshot(out, 2)
        assert pending.reason(0) in lockstep.verify(out).problems
        if goes_on != "the same run":
            later = lockstep.connect().submit(program(last + 2, 0), checkpoint=saved)
        if goes_on == "one on another cluster":
            lack = "step 0 has yet to be fetched from the run"
            elsewhere = mock.patch.object(fetching, "find_run", return_value=None)
            with elsewhere, pytest.raises(lockstep.LockstepError, match=f"{lack}.* Keep the earl"):
                later.fetch(out, follow=True)
            assert lack in lockstep.verify(out).problems[0]
        (later if goes_on == "a later run" else run).fetch(out, follow=True)
    check(out, [*range(0, last + 1, 2)])
    assert not pending.steps(out)


def test_pieces_in_any_order_give_the_same_file(program, cli, tmp_path):
    cli("run", program(1, 1), "--inline", "--out", out := tmp_path / "out")
    whole = (stored := lockstep.read_snapshot(out)).path.read_bytes()
    (other := tmp_path / "other").joinpath(folder.DRAFTS).mkdir(parents=True)
    with snapshots.writing(other, 0, 4) as writer:
        for partition, is_cut in ((1, True), (2, False), (0, False), (3, False), (1, False)):
            with stored._open(partition) as (manifest, file), suppress(Damaged):
                writer.add(manifest, [file.read(manifest.nbytes - is_cut)])
        writer.finish(bytes.fromhex(stored.digest), stored.name, stored.identity)
    assert snapshots.path_of(other, 0).read_bytes() == whole


def test_status_reads_an_inline_folder_and_names_a_lost_snapshot(program, cli, tmp_path):
    cli("run", program(2, 1), "--inline", "--out", out := tmp_path / "out")
    assert cli("status", out).strip() == "inline is finished: 2/2 published"
    (out / "snapshots/step-000000.lost").write_text("a kept snapshot is gone\n")
    assert cli("status", out).strip().endswith("published; a kept snapshot is gone")


def test_a_checkpoint_is_written_and_fails_while_silent_homes_have_a_kept_snapshot(
    program, tmp_path, monkeypatch
):
    out, saved = tmp_path / "out", tmp_path / "saved"
    with running(tmp_path / "state", 2):
        run = lockstep.connect().submit(program(3, 4))
        run.wait()
        with monkeypatch.context() as patch:
            patch.setattr(links, "BulkClient", Mock(side_effect=TimeoutError))
            patch.setattr(copies, "PATIENCE_S", 0)
            with pytest.raises(lockstep.LockstepError, match=r"is written, but .* step 0 .* may"):
                run.checkpoint(saved, out)
            Checkpoint.find(saved).check()
            job = Checkpoints(out, print)  # The next job could not compute that step again.
            with pytest.raises(lockstep.LockstepError, match=r"no checkpoint was .* step 0 .* may"):
                job.write(run)
            assert job.last_step < 0
            shutil.copytree(saved, job.path, dirs_exist_ok=True)
            assert job.write(run).is_dir()  # Once one has gone past it, a batch job goes on.
        assert run.checkpoint(saved, out).is_dir()
    check(out, [0])


def test_a_note_no_longer_names_homes_that_are_back_without_the_snapshot(
    program, tmp_path, monkeypatch
):
    out, saved = tmp_path / "out", tmp_path / "saved"
    with running(tmp_path / "state", 2):
        run = lockstep.connect().submit(program(3, 4))
        run.wait()
        monkeypatch.setattr(copies, "PATIENCE_S", 0)
        with monkeypatch.context() as patch:
            patch.setattr(links, "BulkClient", Mock(side_effect=TimeoutError))
            with pytest.raises(lockstep.LockstepError, match="may be on"):
                run.fetch(out)
        monkeypatch.setattr(links.Links, "read", lambda *_: iter(()))
        assert run.checkpoint(saved, out).is_dir()
    assert "is gone" in (out / "snapshots/step-000000.lost").read_text()


GRID = """
import lockstep

program = lockstep.Program(
    simulate=lambda step: step.save("x", step.partition),
    analyse=id,
    partitions=24,
    steps=1,
    neighbours=lockstep.Grid((4, 6)),
    keep_last=True,
)
"""


def test_the_last_snapshot_takes_one_link_to_each_node_in_each_lane(tmp_path, monkeypatch):
    """Each row of the grid lies on several."""
    monkeypatch.setattr(copies, "LANES", 2)
    (path := tmp_path / "grid.py").write_text(GRID)
    with mock.patch.object(links, "BulkClient", wraps=links.BulkClient) as opened:
        lockstep.run(path, out=tmp_path / "out", nodes=3, cores=1, virtual_cores=True).wait()
    assert [piece["x"] for piece in lockstep.read_snapshot(tmp_path / "out")] == [*range(24)]
    assert opened.call_count <= 2 * 3
