"""Saved steps and confirmed changes go to the program that they belong to, and to no other."""

import json
import math
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from msgspec import structs

import lockstep
from lockstep.client import checkpoint, feed, remote, rewind, stores
from lockstep.client.packing import Packed
from lockstep.net.vault_client import Unavailable
from lockstep.output import folder
from lockstep.output.output import Output
from tests.client import growing
from tests.client.growing import SMALL, column
from tests.client.test_shared_cluster import running
from tests.waiting import eventually

FAILS_AT_2 = 'step.publish("y", lockstep.task(lambda n: 1 / (n - 2))(step.number))'
ENDS_AT_5 = 'step.publish("run_ended", step.number == 0)'


@pytest.fixture
def file(tmp_path):
    return tmp_path / "grow.py"


@pytest.fixture
def cluster(tmp_path):
    with running(tmp_path / "state", 2):
        yield lockstep.connect()


def test_another_program_does_not_inherit_steps_that_have_no_result_yet(tmp_path, cli):
    out, hold = tmp_path / "out", tmp_path / "hold"
    hold.touch()
    process = cli.start("run", growing.write(tmp_path / "cooling.py", 9, -1), "--out", out, *SMALL)
    eventually((out / folder.ACCESS_PATH).exists, 240)
    eventually(lambda: json.loads(cli("status", out, "--json"))["saved"] >= 0, 240)
    process.send_signal(signal.SIGINT)
    process.communicate(timeout=120)
    hold.unlink()
    cli("run", growing.write(tmp_path / "heating.py", 9, 10), "--out", out, *SMALL)
    assert column(out) == [*range(10, 100, 10)]


def test_a_gang_keeps_its_first_steps_on_other_cores_and_only_for_itself(tmp_path, file, cli):
    out, hold = tmp_path / "out", tmp_path / "hold"
    options = "--out", out, "--virtual-cores", "--nodes=2"
    hold.touch()
    assert "not yet" in cli("run", growing.write_gang(file), *options, "--cores=1", code=1)
    hold.unlink()
    cli("run", file, *options, "--cores=2")
    assert column(out, "held")[0] == [True, True]
    (other := tmp_path / "other.py").write_text(file.read_text().replace("steps=6", "steps=7"))
    assert "another program (grow)" in cli("run", other, *options, code=1)


def test_a_refused_steering_file_leaves_nothing_in_the_run(tmp_path, file, cli):
    options = "--out", tmp_path / "out", *SMALL
    cli("run", growing.write(file, 12, more=FAILS_AT_2), *options, code=1)
    wanted = growing.steering(tmp_path / "wanted.json", (10, 5), (380, 6))
    assert "not 380" in cli("run", growing.write(file, 12), *options, "--steering", wanted, code=1)
    cli("run", file, *options)
    assert column(tmp_path / "out", "k") == [0] * 12
    growing.steering(wanted, (10, 5))
    assert "steered otherwise" in cli("run", file, *options, "--steering", wanted, code=1)


def test_a_run_that_asked_to_end_takes_no_other_code(cluster, file):
    bundle = (
        (run := cluster.submit(growing.write(file, 20, more=ENDS_AT_5))).wait().record.spec.bundle
    )
    assert run.resume(file).record.phase == "finished"
    with pytest.raises(lockstep.LockstepError, match="another version"):
        run.resume(growing.write(file, 20, gain=9, more=ENDS_AT_5))
    assert run.status().record.spec.bundle == bundle


@pytest.mark.parametrize("is_recorded", [True, False], ids=["now", "0.8.0"])
def test_a_member_keeps_its_parameters_while_its_program_cannot_be_had(
    cluster, tmp_path, file, monkeypatch, is_recorded
):
    def unavailable(*_):
        raise Unavailable("no node that keeps it is up")

    if not is_recorded:
        spec = Packed.spec
        monkeypatch.setattr(
            Packed, "spec", lambda *a, **k: structs.replace(spec(*a, **k), parameters=None)
        )
    access = tmp_path / "state/access.pem"
    lockstep.sweep(growing.write(file, 1), {"rate": [50]}, out=tmp_path / "out", cluster=access)
    monkeypatch.setattr(stores, "download_bundle", unavailable)
    [run], longer = cluster.runs(), growing.write(file, 2)
    if is_recorded:
        run.resume(longer)
        assert [each["x"] for each in run] == [50, 100]
    else:
        with pytest.raises(lockstep.LockstepError, match="a sweep may have given"):
            run.resume(longer)


def test_ctrl_c_during_an_upload_leaves_the_run_going(cluster, tmp_path, file, monkeypatch):
    def interrupt(*_):
        raise KeyboardInterrupt

    (hold := tmp_path / "hold").touch()
    run = cluster.submit(growing.write(file))
    monkeypatch.setattr(stores, "upload", interrupt)
    with pytest.raises(KeyboardInterrupt):
        run.resume(growing.write(file, gain=9))
    hold.unlink()
    assert [each["x"] for each in run] == [1, 2, 3]


def test_the_runs_of_a_killed_sweep_wait_for_their_turn(tmp_path, file, cli):
    out, hold = tmp_path / "out", tmp_path / "hold"
    hold.touch()
    process = cli.start("sweep", growing.write(file), "rate=2", "--out", out, "--virtual-cores")
    eventually((out / "rate=2" / folder.ACCESS_PATH).exists, 240)
    process.kill()
    process.communicate()
    phases = []

    def ended(_):
        phases.append(json.loads(cli("status", out / "rate=2", "--json"))["phase"])

    growing.write(file, held_from=9)
    lockstep.sweep(file, {"rate": 3}, out=out, virtual_cores=True, ended=ended)
    assert phases == ["cancelled"]


def test_a_change_after_a_checkpoint_holds_in_the_folder_that_goes_on(cluster, tmp_path, file, cli):
    out, state, hold = (tmp_path / name for name in ("out", "checkpoints", "hold"))
    (run := cluster.submit(growing.write(file))).wait()
    run.checkpoint(state, out)
    hold.touch()
    run.resume(growing.write(file, 12))
    cli("steer", out, "k=4", "--from-step=10")
    hold.unlink()
    run.wait()
    run.fetch(out)
    shutil.copytree(out, undone := tmp_path / "undone")
    cli("submit", file, "--from", state, "--out", out)
    assert column(out, "k") == [0] * 10 + [4, 4]
    other = growing.steering(tmp_path / "other.json", (11, 7))
    cli("submit", file, "--from", state, "--out", undone, "--steering", other)
    assert column(undone, "k") == [0] * 11 + [7]
    kept = [path.read_text() for path in undone.glob("superseded/**/steering*.json")]
    assert kept == [(out / "steering.json").read_text()] * 2


def test_a_steering_file_drops_no_change_that_a_checkpoint_has_yet_to_make(cluster, tmp_path, file):
    wanted = growing.steering(tmp_path / "wanted.json", (5, 4))
    (run := cluster.submit(growing.write(file), steering=wanted)).wait()
    saved, other = run.checkpoint(tmp_path / "checkpoints"), growing.steering(wanted, (7, 1))
    with pytest.raises(lockstep.LockstepError, match="steered otherwise"):
        cluster.submit(growing.write(file, 9), checkpoint=saved, steering=other)


@pytest.mark.parametrize("last_lost", [4, 6])
def test_a_checkpoint_continues_a_folder_across_a_gap(cluster, tmp_path, file, cli, last_lost):
    out, state = tmp_path / "out", tmp_path / "checkpoints"
    (run := cluster.submit(growing.write(file, 2))).fetch(out, follow=True)
    run.resume(growing.write(file, 5))
    run.wait()
    run.checkpoint(state)
    run.delete()
    words = "submit", growing.write(file, 8), "--from", state, "--out", out
    assert "ends at step 1" in cli(*words, code=1)
    with Output(out) as output:  # As a fetch does that finds them gone.
        output.skip(folder.NamedGap(2, last_lost, "they are gone"))
    for _ in "once", "and again":
        cli(*words)
        assert column(out) == [1, 2, 6, 7, 8]
        assert [(gap.first, gap.last) for gap in folder.read_gaps(out)] == [(2, 4)]
        assert len(lockstep.verify(out).problems) == 1


def test_the_earlier_run_can_still_fill_that_gap_and_no_other_can(cluster, tmp_path, file, cli):
    out, state = tmp_path / "out", tmp_path / "checkpoints"
    other = cluster.submit(growing.write(file, 5, gain=100))
    (run := cluster.submit(growing.write(file, 2))).fetch(out, follow=True)
    for steps in 5, 6:
        run.checkpoint(state)
        run.resume(growing.write(file, steps))
        run.wait()
    with Output(out) as output:
        output.skip(folder.NamedGap(2, 4, "their nodes are silent"))
    rewind.rewind(out, checkpoint.Checkpoint.find(state))
    cluster.submit(growing.write(file, 7, gain=10), checkpoint=state).fetch(out, follow=True)
    other.wait()
    assert "holds the results of" in cli("fetch", other.id, out, code=1)
    later = folder.read_provenance(out)
    cli("fetch", run.id, out)
    assert column(out) == [1, 2, 3, 4, 5, 15, 25] and not lockstep.verify(out).problems
    assert folder.read_provenance(out) == later and "steps_missing" not in folder.read_summary(out)


def test_a_checkpoint_has_no_end_that_a_later_step_asked_for(cluster, tmp_path, file, monkeypatch):
    (hold := tmp_path / "hold").touch()
    write_held, ends = checkpoint._write_held, 'step.publish("run_ended", step.number == 6)'
    run = cluster.submit(growing.write(file, 15, more=ends))
    eventually(lambda: run.status().record.saved >= 0, 240)

    def write_late(*arguments):
        hold.unlink()
        run.wait()
        return write_held(*arguments)

    monkeypatch.setattr(checkpoint, "_write_held", write_late)
    saved = run.checkpoint(tmp_path / "checkpoints", pause=False)
    assert cluster.submit(growing.write(file, 15), checkpoint=saved).wait().record.published == 14


def test_a_cancelled_run_stops_again_if_its_checkpoint_is_interrupted(cluster, tmp_path, file):
    def interrupt(*_):
        raise KeyboardInterrupt

    (hold := tmp_path / "hold").touch()
    run = cluster.submit(growing.write(file, 20))
    eventually(lambda: run.status().record.saved >= 0, 240)
    run.cancel()
    run._until = interrupt
    with pytest.raises(KeyboardInterrupt):
        run.checkpoint(tmp_path / "checkpoints")
    hold.unlink()
    eventually(lambda: run.status().record.phase.stopped, 240)
    assert run.status().record.phase == "paused"


def test_a_resume_that_waits_for_a_pause_undoes_no_cancel(cluster, tmp_path, file, caplog):
    (tmp_path / "hold").touch()
    run = cluster.submit(growing.write(file, 20))
    eventually(lambda: run.status().record.saved >= 0, 240)
    run.pause(wait=False)
    with ThreadPoolExecutor() as pool:
        resumed = pool.submit(run.resume)
        eventually(lambda: "about to stop" in caplog.text)
        run.cancel()
    assert "was not resumed" in str(resumed.exception())
    assert run.status().record.phase == "cancelled"


def test_a_change_may_be_infinite_but_resets_only_what_was_steered(cluster, tmp_path, file):
    (hold := tmp_path / "hold").touch()
    run = cluster.submit(growing.write(file, 9, more='step.publish("y", repr(step.steering))'))
    run.steer({"a": {"b": [-math.inf, "Infinity"]}}, 7)
    with pytest.raises(lockstep.LockstepError, match=r"a\.c has never been steered"):
        run.steer({"a": {"c": None}})
    run.steer({"a": {"b": None}}, 8)
    hold.unlink()
    run.fetch(out := tmp_path / "out", follow=True)
    again = cluster.submit(file, steering=out / "steering.json")
    assert [each["y"] for each in again][7:] == ["{'a': {'b': [-inf, 'Infinity']}}", "{}"]


def test_a_cluster_outlasts_a_change_of_the_working_directory(cluster, tmp_path, file, monkeypatch):
    run = cluster.submit(growing.write(file))
    monkeypatch.chdir(tmp_path)
    relative = lockstep.connect("state/access.pem")
    monkeypatch.chdir("state")
    assert relative.run("grow").id == run.id


def test_a_name_that_looks_like_an_id_is_found(cluster, file):
    run = cluster.submit(growing.write(file), name="melt-20270109")
    assert cluster.run("melt-20270109").id == run.id


def test_an_input_that_is_made_executable_is_so_for_a_resume_and_a_steer(cluster, tmp_path, file):
    (tool := tmp_path / "tool.sh").write_text("#!/bin/sh\n")
    growing.write(file, 9, more='step.publish("y", lockstep.task(subprocess.call)(tool))')
    text = 'import subprocess, lockstep\ntool = lockstep.input_file("tool.sh")' + file.read_text()
    file.write_text(
        text.replace("check_steering=len", "check_steering=lambda _: subprocess.call(tool)")
    )
    with pytest.raises(lockstep.RunFailed, match="PermissionError"):
        (run := cluster.submit(file)).wait()
    tool.chmod(0o755)
    (hold := tmp_path / "hold").touch()
    run.resume(file)
    run.steer({"k": 5}, from_step=8)
    hold.unlink()
    assert [each["k"] for each in run] == [0] * 8 + [5]


def test_a_checkpoint_goes_on_with_a_change_that_its_folder_has_not_seen(
    tmp_path, file, cluster, cli
):
    out, saved, loads = tmp_path / "out", tmp_path / "saved", tmp_path / "loads"
    text = growing.write(file, steps=100_000).read_text()
    file.write_text(f"{text}if 'steering' in os.getcwd(): open({str(loads)!r}, 'w').close()")
    run = cluster.submit(file, steering=growing.steering(tmp_path / "first.json", (0, 1)))
    next(iter(run))
    first = int(run.checkpoint(saved, out).name.removeprefix("step-")) + 1
    assert run.steer({"k": 5}) == first
    with pytest.raises(lockstep.LockstepError, match="lacks the checkpoint's change from step 0"):
        cluster.submit(checkpoint=saved, steering=growing.steering(tmp_path / "fewer.json"))
    loads.unlink()
    process = cli.start("submit", "--from", saved, "--out", out)
    cli.await_lines(process, out, first + 1)
    assert json.loads(folder.line_of(out, first))["k"] == 5
    assert not loads.exists(), "the checkpoint's program, which may be anyone's, ran in the command"


def test_a_fetch_takes_one_folder(cli):
    assert "one folder" in cli("fetch", "some-run", "a", "--out", "b", code=2)


def test_a_change_is_checked_again_if_the_run_passes_an_earlier_one(
    cluster, tmp_path, file, monkeypatch
):
    (hold := tmp_path / "hold").touch()
    planned = growing.steering(tmp_path / "planned.json", (9, 1))
    run = cluster.submit(growing.write(file, 100_000), steering=planned)

    def check_slowly(*_):
        hold.unlink(missing_ok=True)
        eventually(lambda: run.status().record.published >= 9, 240)

    monkeypatch.setattr(remote, "check_steering", check_slowly)
    assert next(run.results(run.steer({"k": 2})))["k"] == 2


def test_an_older_change_undoes_a_newer_one_only_if_it_is_planned(cluster, tmp_path, file, cli):
    (run := cluster.submit(growing.write(file, 2))).wait()
    (hold := tmp_path / "hold").touch()
    run.resume(growing.write(file, 20))
    eventually(lambda: run.status().record.saved >= 2, 240)
    older = run.steer({"k": 1})
    run.steer({"k": 3}, older + 1)
    run.cancel()
    newer = run.steer({"k": 2})
    assert 2 == newer < older
    hold.unlink()
    run.resume()
    run.fetch(out := tmp_path / "out", follow=True)
    cli("run", file, "--inline", "--out", tmp_path / "again", "--steering", out / "steering.json")
    expected = [0] * newer + [2] * (older + 1 - newer) + [3] * (19 - older)
    assert column(out, "k") == column(tmp_path / "again", "k") == expected


def test_nor_does_it_in_a_run_that_goes_on_from_a_checkpoint(cluster, tmp_path, file):
    (run := cluster.submit(growing.write(file, 2))).wait()
    saved = run.checkpoint(tmp_path / "saved", out := tmp_path / "out")
    (hold := tmp_path / "hold").touch()
    run.resume(growing.write(file, 12))
    eventually(lambda: run.status().record.saved >= 2, 240)
    older = run.steer({"k": 1})
    run.cancel()
    run.fetch(out)
    later = cluster.submit(file, checkpoint=saved, steering=out / "steering.json")
    later.cancel()
    assert later.steer({"k": 2}) == 2 < older
    hold.unlink()
    later.resume()
    assert [each["k"] for each in later] == [2] * 10


def test_a_reader_is_told_if_its_step_is_no_longer_published(cluster, file):
    status = cluster.submit(growing.write(file, 2)).wait()
    with pytest.raises(lockstep.LockstepError, match="has gone back to step 1"):
        feed.result_at(cluster._leader, status, 5)
