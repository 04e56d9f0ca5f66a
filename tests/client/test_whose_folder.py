"""No command deletes or takes over what it has not shown to be its own."""

import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import lockstep
from lockstep.cluster.slurm import job_lock
from lockstep.output import folder
from lockstep.output.output import Output
from tests.client import growing
from tests.client.growing import SMALL, column
from tests.client.test_shared_cluster import running
from tests.waiting import eventually


def sweep(file, rate, out, **options):
    [member] = lockstep.sweep(file, {"rate": [rate]}, out=out, virtual_cores=True, **options)
    return member.error


def files(out):
    return {path: path.stat().st_size for path in out.rglob("*") if path.is_file()}


@pytest.fixture
def file(tmp_path):
    return growing.write(tmp_path / "grow.py")


def test_a_run_leaves_a_sweeps_folder_alone(tmp_path, file, cli):
    out = tmp_path / "out"
    assert not sweep(file, 2, out)
    for _ in "with its list of members", "without it":
        before = files(out)
        for options in SMALL, ["--inline"], ["--nodes", 1]:
            assert "folder of a sweep" in cli("run", file, "--out", out, *options, code=1)
        assert files(out) == before
        (out / "sweep.json").unlink(missing_ok=True)
    assert not sweep(growing.write(file, steps=4), 2, out)
    assert column(out / "rate=2") == [2, 4, 6, 8]


def test_a_sweep_takes_further_values_without_its_hidden_folder(tmp_path, file):
    out = tmp_path / "out"
    assert not sweep(file, 2, out)
    shutil.rmtree(out / ".lockstep")
    assert not sweep(file, 3, out) and "rate=2" in (out / "sweep.csv").read_text()


def test_an_emptied_sweep_gives_up_its_runs(tmp_path, file):
    out = tmp_path / "out"
    assert not sweep(file, 2, out)
    old = folder.read_provenance(out / "rate=2").run
    shutil.rmtree(out / "rate=2")
    for name in "sweep.json", "sweep.csv":
        (out / name).unlink()
    assert not sweep(file, 2, out) and not [*out.rglob(old)]


@pytest.mark.parametrize("is_marked", [True, False], ids=["now", "0.8.0"])
def test_a_copy_of_a_member_does_not_get_its_run(tmp_path, file, is_marked):
    out = tmp_path / "out"
    assert not sweep(file, 2, out)
    if not is_marked:
        (out / "rate=2/.lockstep/member").unlink(missing_ok=True)
    shutil.copytree(out / "rate=2", out / "rate=100")
    assert "holds the run of" in sweep(growing.write(file, steps=4), 100, out)
    assert not sweep(file, 2, out) and column(out / "rate=2") == [2, 4, 6, 8]
    assert "rate=100" not in (out / "sweep.csv").read_text()


def test_a_sweep_on_a_shared_cluster_may_be_moved_but_its_copy_gets_no_run(tmp_path, file):
    first, second, access = (tmp_path / name for name in ("first", "second", "state/access.pem"))
    with running(tmp_path / "state", 2):
        assert not sweep(file, 2, first, cluster=access)
        shutil.copytree(first, second)
        growing.write(file, steps=4)
        assert "holds the run of" in sweep(file, 2, second, cluster=access)
        moved = first.rename(tmp_path / "moved")
        assert "on another disk" in sweep(file, 2, second, cluster=access)
        assert not sweep(file, 2, moved, cluster=access)


def test_nor_does_the_copy_of_one_that_has_no_marks_yet(tmp_path, file):
    first, second, access = (tmp_path / name for name in ("first", "second", "state/access.pem"))
    with running(tmp_path / "state", 2):
        assert not sweep(file, 2, first, cluster=access)
        (first / "rate=2/.lockstep/member").unlink()  # As 0.8.0 left it.
        (first / "sweep.json").write_text('{"format": 1, "members": [{"rate": 2}]}')
        time.sleep(1)  # By which clocks may differ.
        shutil.copytree(first, second)
        assert "holds the run of" in sweep(growing.write(file, 4, 100), 2, second, cluster=access)
        moved = first.rename(tmp_path / "moved")
        if subprocess.check_output(["stat", "--format=%W", moved]).strip() != b"0":
            subprocess.check_call(["chmod", "-R", "g+rX", moved])
        assert not sweep(growing.write(file, 4), 2, moved, cluster=access)
        assert column(moved / "rate=2") == [2, 4, 6, 8]
        (second / "rate=2/.lockstep/member").unlink()  # As the refusal advises after a move.
        assert not sweep(file, 2, second, cluster=access)


def test_a_copy_of_a_local_sweep_is_a_sweep_of_its_own(tmp_path, file, cli):
    first, second, hold = (tmp_path / name for name in ("first", "second", "hold"))
    growing.write(file, more='step.publish("said", lockstep.task(print)("hello"))')
    assert not sweep(file, 2, first)
    shutil.copytree(first, second, symlinks=True)
    growing.write(file, steps=12, held_from=4)
    hold.touch()
    with ThreadPoolExecutor() as pool:
        swept = pool.submit(sweep, file, 2, first)
        try:
            eventually(
                lambda: swept.done() or folder.read_provenance(first / "rate=2").steps > 3, 240
            )
            assert "no run is under way" in cli("steer", second / "rate=2", "k=9", code=1)
            assert "finished: 3/3" in cli("status", second / "rate=2")
            assert "hello" in cli("logs", second / "rate=2")
        finally:
            hold.unlink()
    assert not swept.result() and not sweep(file, 2, second)


@pytest.mark.parametrize("name", ["steering.json", "steps-in-doubt.json"])
def test_a_users_file_with_one_of_our_names_is_refused(tmp_path, file, cli, name):
    (out := tmp_path / "out").mkdir()
    text = growing.steering(out / name, (1, 5)).read_text()
    for options in SMALL, ["--inline"]:
        assert f"{name} exists" in cli("run", file, "--out", out, *options, code=1)
    assert [path.read_text() for path in out.iterdir()] == [text]


def test_a_jobs_folder_is_not_taken_over_before_its_first_result(tmp_path, file, cli):
    with Output(out := tmp_path / "out") as output:
        output.claim(folder.Provenance(run="job", name="grow", partitions=1, steps=3, identity={}))
    job_lock.jobs_of(out).mkdir()
    for words in ("run", *SMALL), ("submit",):
        assert "belongs to a batch job" in cli(*words, file, "--out", out, code=1)
    assert folder.read_provenance(out).run == "job"


def test_a_sweep_refuses_a_users_table(tmp_path, file):
    (tmp_path / "sweep.csv").write_text("mine")
    with pytest.raises(lockstep.LockstepError, match=r"sweep\.csv exists"):
        sweep(file, 2, tmp_path)
    assert (tmp_path / "sweep.csv").read_text() == "mine"


def test_a_steering_file_in_the_folder_is_used_if_named_and_else_kept(tmp_path, file, cli):
    (out := tmp_path / "out").mkdir()
    own = growing.steering(out / "steering.json", (1, 5))
    cli("run", file, "--out", out, *SMALL, "--steering", own)
    text = growing.steering(own, (1, 5), (2, 7)).read_text()
    assert "steered otherwise" in cli("run", file, "--out", out, *SMALL, "--steering", own, code=1)
    cli("run", growing.write(file, steps=4), "--out", out, *SMALL)
    assert column(out, "k") == [0, 5, 5, 5]
    assert (out / "superseded/steering-1.json").read_text() == text
