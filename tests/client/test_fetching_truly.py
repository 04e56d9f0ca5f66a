"""A fetch or a checkpoint succeeds only with this run's own results, and with all of them."""

import contextlib
import json
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from msgspec import structs

import lockstep
from lockstep.client import (
    access,
    checkpoint,
    collect,
    inline,
    leader,
    results_first,
    resuming,
    stores,
)
from lockstep.client.checkpoint import Checkpoint
from lockstep.client.feed import Feed
from lockstep.client.leader import Leader, Unreachable
from lockstep.output import folder, snapshots
from lockstep.output.output import Output
from lockstep.protocol import client as ask
from lockstep.protocol.bulk import Damaged
from lockstep.protocol.record import Phase
from tests.client.programs import keep_lines, model, xs
from tests.client.test_output_folder import visible
from tests.client.test_shared_cluster import running
from tests.waiting import eventually


@pytest.fixture(scope="module")
def state(tmp_path_factory):
    return tmp_path_factory.mktemp("state")


@pytest.fixture(scope="module")
def shared(state):
    with running(state, 2):
        yield lockstep.connect()


@pytest.fixture
def cluster(shared):
    yield shared
    for run in shared.runs():
        run.cancel()


def finished(cluster, *arguments, **choices):
    (run := cluster.submit(*arguments, **choices)).wait()
    return run


def at_gate(cluster, tmp_path, steps, *arguments):
    run = cluster.submit(model(tmp_path, 1, steps, *arguments, gated=3))
    eventually(lambda: run.status().record.published == 2)
    return run


def test_a_state_folder_that_existed_becomes_private(tmp_path):
    tmp_path.chmod(0o755)
    with running(tmp_path, 2):
        assert tmp_path.stat().st_mode & 0o077 == 0


def test_a_cluster_on_one_machine_keeps_its_runs_when_its_keys_are_replaced(tmp_path):
    with running(tmp_path / "state", 2):
        run = finished(lockstep.connect(), model(tmp_path, 1, 2))
    leaked = shutil.copy(tmp_path / "state/access.pem", tmp_path)
    (tmp_path / "state/authority").rename(tmp_path / "leaked")
    with running(tmp_path / "state", 2) as local:
        assert [each["x"] for each in lockstep.connect().run(run.id)] == [1, 2]
        access.write(tmp_path / "old.pem", local.controllers, Path(leaked).read_bytes())
        with pytest.raises(lockstep.LockstepError, match="for another cluster"):
            lockstep.connect(tmp_path / "old.pem").status()


@pytest.mark.parametrize("steps", [3, 4, 6])
def test_a_branch_does_not_take_the_folder_of_the_run_that_went_on(cluster, tmp_path, steps):
    saved, out = tmp_path / "saved", tmp_path / "out"
    run = finished(cluster, model(tmp_path, 1, 2))
    run.checkpoint(saved, out)
    run.resume(model(tmp_path, 1, 4))
    run.fetch(out, follow=True)
    before = visible(out)
    branch = finished(cluster, model(tmp_path, 100, steps), checkpoint=saved)
    for refused in (lambda: branch.fetch(out), lambda: branch.checkpoint(tmp_path / "new", out)):
        with pytest.raises(lockstep.LockstepError, match=f"holds the results of run {run.id}"):
            refused()
    assert visible(out) == before
    keep_lines(out, 2)
    branch.fetch(out)
    assert xs(out) == [1, 2, 102, 202, 302, 402][:steps] and lockstep.verify(out).problems == []
    assert len(list(out.glob("files/*"))) == steps


def test_run_json_names_the_input_of_each_step_whenever_it_is_fetched(cluster, tmp_path):
    def version(rate, steps):
        (tmp_path / "rate.txt").write_text(str(rate))
        head = "RATE = int(lockstep.input_file('rate.txt').read_text())"
        return model(tmp_path, "RATE", steps, head=head)

    run = finished(cluster, version(1, 2))
    run.fetch(tmp_path / "early")
    for rate, steps in ((20, 4), (300, 6)):
        run.resume(version(rate, steps), accept_changed_inputs=True)
        run.wait()
    for out in (tmp_path / "early", tmp_path / "late"):
        run.fetch(out)
        versions = folder.read_provenance(out).versions
        told = [(each.from_step, each.manifest.inputs["rate.txt"].bytes) for each in versions]
        assert told == [(0, 1), (2, 2), (4, 3)]


def test_run_json_names_the_steps_that_an_earlier_version_simulated(cluster, tmp_path):
    path = model(tmp_path, 1, 8)
    failing = "while x == 3 and not os.path.exists(%r): time.sleep(0.01)\n    1 // (x - 3)"
    path.write_text(path.read_text().replace('print("saw", x)', failing % str(tmp_path / "gate")))
    run = cluster.submit(path)
    eventually(lambda: run.status().record.saved >= 3)
    (tmp_path / "gate").touch()
    eventually(lambda: run.status().record.phase is Phase.FAILED)
    run.resume(model(tmp_path, 100, 8))
    run.fetch(out := tmp_path / "out", follow=True)
    _, mended = folder.read_provenance(out).versions
    assert (mended.from_step, mended.simulated_from_step) == (2, sum(x < 100 for x in xs(out)))


def test_a_run_that_ends_during_a_fetch_is_fetched_to_its_end(cluster, tmp_path):
    def append_slowly(output, batch):
        append(output, batch)
        if output.next_step == 3:
            (tmp_path / "gate").touch()
            eventually(lambda: feeds[0].status.record.phase is Phase.FINISHED)

    class Seen(Feed):
        def __enter__(self):
            feeds.append(self)
            return super().__enter__()

    run, feeds, append = at_gate(cluster, tmp_path, 6), [], Output.append
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(collect, "Feed", Seen)
        patch.setattr(Output, "append", append_slowly)
        summary = run.fetch(tmp_path / "out")
    assert (summary["phase"], summary["steps"]) == ("finished", 6)


def test_a_slow_reader_gets_the_steps_of_a_resume_that_it_slept_through(cluster, tmp_path):
    run = at_gate(cluster, tmp_path, 6)
    with Feed(run._leader, run.cancel(), 0, None) as feed:
        batches, seen = feed.batches(follow=True), []
        while len(seen) < 3:
            seen += next(batches)
        (tmp_path / "gate").touch()
        run.resume()
        eventually(lambda: feed.status.record.phase is Phase.FINISHED)
        seen += [each for batch in batches for each in batch]
    assert [each.step for each, _ in seen] == list(range(6))


def test_a_follower_with_an_old_status_gets_the_snapshots_that_a_resume_keeps(
    cluster, tmp_path, monkeypatch
):
    def stalled(leader, run):
        assert heard.wait(120)
        return watch(leader, run)

    def accept(feed, store, key, packed):
        if key.step == 3:  # Results come from the nodes, which the stall does not touch.
            threading.Timer(0.5, heard.set).start()
        take(feed, store, key, packed)

    run, out, heard = at_gate(cluster, tmp_path, 6), tmp_path / "out", threading.Event()
    watch, take = Leader.watch, Feed._accept
    monkeypatch.setattr(Leader, "watch", stalled)
    monkeypatch.setattr(Feed, "_accept", accept)
    with ThreadPoolExecutor() as pool:
        follower = pool.submit(run.fetch, out, follow=True)
        eventually(lambda: len(xs(out)) == 3)
        run.resume(model(tmp_path, 1, 6, "keep_every=1"))
        follower.result()
    assert lockstep.kept_steps(out) == [3, 4, 5]
    assert [each.from_step for each in folder.read_provenance(out).versions] == [0, 3]


def test_followers_wait_for_a_leader(cluster, tmp_path, monkeypatch):
    def every_other_fails(race, *arguments):
        if outage.is_set() and threading.current_thread() is threading.main_thread():
            failed.append(not (failed and failed[-1]))
            if failed[-1]:
                raise Unreachable("no controller leads the cluster")
        return answer(race, *arguments)

    answer, outage, failed = leader._Race.run, threading.Event(), []
    monkeypatch.setattr(leader._Race, "run", every_other_fails)
    run = at_gate(cluster, tmp_path, 5, "keep_every=1, keep_last=True")
    logs = run.logs(follow=True)
    next(logs)

    def begin_outage(progress):
        outage.set()
        (tmp_path / "gate").touch()

    try:
        run.fetch(tmp_path / "out", follow=True, observe=begin_outage)
        assert "saw 5" in [line for _, line in logs]
    finally:
        outage.clear()
    assert any(failed) and lockstep.kept_steps(tmp_path / "out") == list(range(5))


def test_the_last_snapshot_is_checked_and_fetched_again_even_past_a_loss(cluster, tmp_path):
    run, out = at_gate(cluster, tmp_path, 5, "keep_last=True"), tmp_path / "out"
    run.cancel()
    run.fetch(out, snapshot_of_stop=True)
    [stopped] = out.glob("snapshots/*.stopped.snapshot")
    stopped.write_bytes(stopped.read_bytes()[:-1])
    assert "is cut short" in lockstep.verify(out).problems[0]
    run.fetch(out, snapshot_of_stop=True)
    assert lockstep.verify(out).problems == []
    (tmp_path / "gate").touch()
    run.resume()
    (out / "snapshots/step-000000.lost").write_text("a piece is gone")
    with pytest.raises(collect.Incomplete, match="a piece is gone"):
        run.fetch(out, follow=True)
    assert lockstep.read_snapshot(out).step == 4


@pytest.mark.parametrize("name", ["piece-00001", "bundle.zip", "checkpoint.json"])
def test_a_damaged_checkpoint_is_written_again(cluster, tmp_path, name):
    run = finished(cluster, model(tmp_path, 1, 2))
    path = run.checkpoint(tmp_path / "saved") / name
    whole = path.read_bytes()
    flipped = whole[:-1] + bytes([whole[-1] ^ 1])
    path.write_bytes(whole.replace(b'"model"', b'"modem"') if name.endswith("json") else flipped)
    with pytest.raises(Damaged):
        Checkpoint.find(path.parent).check()
    assert run.checkpoint(tmp_path / "saved") == path.parent and path.read_bytes() == whole
    assert len(list(tmp_path.glob("saved/damaged-*"))) == 1


def test_a_checkpoint_from_before_the_checksum_opens(cluster, tmp_path):
    head = finished(cluster, model(tmp_path, 1, 2)).checkpoint(tmp_path) / "checkpoint.json"
    fields = json.loads(head.read_text())
    del fields["checksum"]
    head.write_text(json.dumps(fields))
    assert Checkpoint.find(tmp_path).head.origin.step == 1


def test_a_checkpoint_refuses_the_busy_folder_of_another_run(cluster, tmp_path):
    finished(cluster, model(tmp_path, 1, 4)).fetch(out := tmp_path / "out")
    run = finished(cluster, model(tmp_path, 2, 2))
    with Output(out), pytest.raises(lockstep.LockstepError, match="with the results of run"):
        run.checkpoint(tmp_path / "saved", out)


@pytest.mark.parametrize("second", ["saved", "other"])
def test_a_step_is_held_through_another_checkpoint_and_the_end(
    cluster, tmp_path, monkeypatch, second
):
    def download_late(*arguments):
        monkeypatch.setattr(checkpoint, "_download", download)
        (tmp_path / "gate").touch()
        later.append(pool.submit(run.checkpoint, tmp_path / second, out, pause=False))
        run.wait()
        if second != "saved":
            later[0].result()
        download(*arguments)

    download, later, out = checkpoint._download, [], tmp_path / "out"
    monkeypatch.setattr(checkpoint, "_download", download_late)
    run = at_gate(cluster, tmp_path, 30)
    with ThreadPoolExecutor() as pool:
        assert run.checkpoint(tmp_path / "saved", out, pause=False).name == "step-000002"
        Checkpoint.find(later[0].result()).check()
    assert not run.status().record.holds


def test_a_checkpoint_without_a_pause_leaves_a_queued_run_queued(cluster, tmp_path):
    run = finished(cluster, model(tmp_path, 1, 2))
    run.checkpoint(tmp_path / "saved")  # The same step, with the program that has ended.
    packed = lockstep.client.packing.pack(model(tmp_path, 1, 4))
    assert run.restart(packed, packed.spec(nodes_min=9)).record.phase is Phase.QUEUED
    path = run.checkpoint(tmp_path / "saved", pause=False)
    assert path.name == "step-000001" and Checkpoint.find(path).head.spec.steps == 4
    assert run.status().record.phase is Phase.QUEUED


def test_a_run_that_is_cancelled_while_it_uploads_does_not_start(cluster, tmp_path, monkeypatch):
    def upload_and_cancel(leader, status, *arguments):
        upload(leader, status, *arguments)
        ids.append(leader.ask(ask.Cancel(status.record.id)).record.id)

    upload, ids = stores.upload, []
    monkeypatch.setattr(stores, "upload", upload_and_cancel)
    with pytest.raises(lockstep.LockstepError, match="was cancelled"):
        cluster.submit(model(tmp_path, 1, 2))
    assert cluster.run(ids[0]).status().record.phase is Phase.CANCELLED


def test_a_resume_outlasts_a_pause_that_is_under_way(cluster, tmp_path):
    run = at_gate(cluster, tmp_path, 12)
    run.pause(wait=False)
    threading.Timer(0.5, (tmp_path / "gate").touch).start()
    run.resume()
    assert run.wait().record.published == 11


def test_a_mended_program_does_not_wait_for_a_pause_that_never_comes(cluster, tmp_path):
    run = at_gate(cluster, tmp_path, 5)
    run.pause(wait=False)
    with ThreadPoolExecutor() as pool:
        try:
            pool.submit(run.resume, model(tmp_path, 10, 5)).result(120)
        finally:
            (tmp_path / "gate").touch()
    assert [each["x"] for each in run] == [1, 2, 3, 13, 23]


def test_a_resume_that_fails_leaves_a_running_run_going(cluster, tmp_path, monkeypatch):
    def fail(*_):
        raise lockstep.LockstepError("the program could not be stored")

    run = at_gate(cluster, tmp_path, 5)
    monkeypatch.setattr(stores, "upload", fail)
    with pytest.raises(lockstep.LockstepError, match="could not be stored"):
        run.resume(model(tmp_path, 2, 5))
    (tmp_path / "gate").touch()
    assert [each["x"] for each in run] == [1, 2, 3, 4, 5]


@pytest.mark.parametrize("is_resumed", [False, True])
def test_a_resume_that_fails_undoes_no_order_that_came_while_it_packed(
    cluster, tmp_path, monkeypatch, is_resumed
):
    run, pack = at_gate(cluster, tmp_path, 5), resuming.pack
    if is_resumed:
        run.cancel()

    def packing(*arguments):
        run.resume() if is_resumed else run.cancel()
        return pack(*arguments)

    def fail(*_):
        raise lockstep.LockstepError("the program could not be stored")

    monkeypatch.setattr(resuming, "pack", packing)
    monkeypatch.setattr(stores, "upload", fail)
    with pytest.raises(lockstep.LockstepError, match="could not be stored"):
        run.resume(model(tmp_path, 2, 5))
    assert run.status().record.phase.stopped != is_resumed


@pytest.mark.parametrize("is_stopped", [False, True])
def test_a_resume_whose_cancel_is_put_off_gives_no_other_order(
    cluster, tmp_path, monkeypatch, is_stopped
):
    run, call, orders = at_gate(cluster, tmp_path, 5), Leader.call, []
    if is_stopped:
        run.cancel()

    def putting_off(self, request):
        if isinstance(request, ask.Cancel | ask.Resume):
            orders.append(request)
            raise Unreachable("it cannot be changed yet")
        return call(self, request)

    with monkeypatch.context() as patch, pytest.raises(Unreachable):
        patch.setattr(Leader, "call", putting_off)
        run.resume(model(tmp_path, 2, 5))
    assert orders == [ask.Cancel(run.id, to_change=True, ticket=orders[0].ticket)]


def test_a_resume_takes_nothing_from_a_record_that_may_be_a_backup(cluster, tmp_path, monkeypatch):
    run, call = at_gate(cluster, tmp_path, 5), Leader.call
    backups = [run.status()]
    mended = run.resume(model(tmp_path, 2, 7, gated=3)).record.spec

    def restored(self, request):
        if getattr(request, "to_change", False):  # The leader answers that once the nodes are back.
            backups.clear()
        return backups[0] if backups and isinstance(request, ask.Inspect) else call(self, request)

    monkeypatch.setattr(Leader, "call", restored)
    spec = run.resume(policy="turns").record.spec
    assert (spec.bundle, spec.steps) == (mended.bundle, 7)
    run.cancel()


def test_a_request_that_cannot_be_sent_is_not_blamed_on_the_cluster(cluster, tmp_path):
    path = model(tmp_path, 1, 2)
    assert cluster.submit(path, nodes_max=np.int64(2)).status().record.spec.nodes_max == 2
    for wrong in ({"nodes_max": 2.0}, {"nodes_max": 1 << 64}, {"name": "caf\udce9"}):
        with pytest.raises(lockstep.LockstepError, match=r"whole numbers|cannot be sent"):
            cluster.submit(path, **wrong)


def test_a_leader_that_puts_a_request_off_is_not_called_absent(cluster, monkeypatch):
    monkeypatch.setattr(leader.Channel, "receive", lambda _: ask.NotNow("no node", leads=True))
    race = leader._Race(cluster._leader.access, ask.Survey())

    def is_answered():  # The controller may still be starting.
        with contextlib.suppress(ConnectionRefusedError):
            race._try_once(cluster._leader.access.controllers[0])
            return True

    eventually(is_answered)
    monkeypatch.undo()
    with pytest.raises(Unreachable, match="the leader cannot take the request: no node"):
        race.run(0, lambda: None)


def test_a_place_that_cannot_be_written_gives_an_error_of_lockstep(cluster, tmp_path):
    run = finished(cluster, model(tmp_path, 1, 2))
    shutil.copy(tmp_path / "model.py", tmp_path / "file")
    for write in (run.fetch, run.checkpoint, run.costs):
        with pytest.raises(lockstep.LockstepError, match="file/out"):
            write(tmp_path / "file/out")


def test_no_checkpoint_gets_the_program_of_a_resume_that_came_meanwhile(cluster, tmp_path):
    run = finished(cluster, model(tmp_path, 1, 2))
    record = run.status().record
    run.resume(model(tmp_path, 1, 4, gated=2))
    with pytest.raises(lockstep.LockstepError, match="resumed with another program"):
        checkpoint.write(Leader(access.find()), record, tmp_path / "saved", lambda step: None)
    assert not checkpoint.saved_in(tmp_path / "saved")


def test_an_inline_run_leaves_alone_the_folder_of_a_run_without_results(cluster, tmp_path):
    run = cluster.submit(program := model(tmp_path, 1, 2, gated=0))
    run.fetch(out := tmp_path / "out")
    (tmp_path / "gate").touch()
    with pytest.raises(lockstep.LockstepError, match="may have saved steps"):
        list(inline.write_inline(program, out))
    assert folder.read_provenance(out).run == run.id


def test_a_checkpoint_waits_for_a_follower_s_last_snapshot(cluster, tmp_path, monkeypatch, caplog):
    run, out = finished(cluster, model(tmp_path, 1, 3, "keep_last=True")), tmp_path / "out"
    run.fetch(out)
    (last := snapshots.path_of(out, 2)).unlink()
    monkeypatch.setattr(results_first, "PATIENCE_S", 0)
    with ThreadPoolExecutor() as pool, Output(out):  # It has every line, and then it is killed.
        writing = pool.submit(run.checkpoint, tmp_path / "saved", out)
        eventually(lambda: writing.done() or "has yet to write the last snapshot" in caplog.text)
    assert writing.result().is_dir() and last.exists()


def test_a_checkpoint_beside_a_follower_fails_while_later_results_may_exist(
    cluster, tmp_path, monkeypatch
):
    run, out = finished(cluster, model(tmp_path, 1, 3)), tmp_path / "out"
    run.fetch(out)
    doubtful = structs.replace(run.status(), incomplete="node-000 may know of later results")
    monkeypatch.setattr(run, "status", lambda: doubtful)
    monkeypatch.setattr(results_first, "PATIENCE_S", 0)
    with Output(out), pytest.raises(lockstep.LockstepError, match="may know of later results"):
        run.checkpoint(tmp_path / "saved", out)


def test_a_checkpoint_of_a_stopped_run_gives_no_order_that_would_need_a_quorum(cluster, tmp_path):
    run = finished(cluster, model(tmp_path, 1, 3))
    assert run.checkpoint(tmp_path / "saved").is_dir()
    assert not run.status().record.obeyed.paused
