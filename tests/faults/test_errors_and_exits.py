"""Tasks that fail, and what `lockstep run` leaves behind however it ends."""

import contextlib
import itertools
import json
import os
import random
import signal
import subprocess
from pathlib import Path

import psutil
import pytest

import lockstep
from lockstep.cluster.supervisor import lockstep_command
from tests.cluster.rig import alive, words_of
from tests.faults import loads, sandbox
from tests.faults.lab import Lab, Shape
from tests.faults.trial import Trial
from tests.processes import all_processes, send
from tests.signals import heed_signals
from tests.waiting import eventually

FAILING = Path(__file__).parent / "programs" / "failing.py"

pytestmark = pytest.mark.sandboxed


def misbehave(folder, how):
    (folder / "how").write_text(how)
    os.environ["FAILING_HOW"] = str(folder / "how")


def start(program, out):
    options = ["--nodes", "3", "--cores", "1", "--virtual-cores", "--out", out]
    command = [*lockstep_command(), "run", *map(str, (program, *options))]
    pipes = {"stdout": subprocess.DEVNULL, "stderr": subprocess.PIPE, "text": True}
    return psutil.Popen(command, **pipes, preexec_fn=heed_signals)


def run(program, out):
    process = start(program, out)
    _, stderr = process.communicate(timeout=300)
    return process.returncode, stderr


def lines(out):
    path = out / "results.jsonl"
    return path.read_text().splitlines() if path.exists() else []


def started_here():
    """A process that has lost its parent still has the variable that `misbehave` set."""
    found = []
    for process in all_processes():
        with contextlib.suppress(psutil.Error, OSError):
            mine = process.environ().get("FAILING_HOW") == os.environ["FAILING_HOW"]
            found += [process] * (mine and process.pid != os.getpid())
    return alive(found)


def named_shared_memory(processes):
    """Memory with no name goes with its last process. These would stay."""
    paths = set()
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            paths |= {each.path for each in process.memory_maps()}
    return {path for path in paths if path.startswith(("/dev/shm/", "/SYSV"))}


@pytest.mark.parametrize(
    ("how", "words"),
    [
        ("raise", ["failing.py", "in count", "ValueError: the cell is too hot"]),
        ("crash", ["Segmentation fault", "4 times", "It also failed on machine"]),
    ],
)
def test_a_failing_task_is_named_and_nothing_saved_is_lost(tmp_path, how, words):
    misbehave(tmp_path, how)
    status, stderr = run(FAILING, out := tmp_path / "out")
    assert status == 1, stderr
    assert all(word in stderr for word in ("task count", "step 5", "partition 2", *words)), stderr
    assert len(lines(out)) == 5, lines(out)
    machines = 1 + ("It also failed on machine" in stderr)
    assert len((tmp_path / "tries").read_text()) <= 5 * machines, "it was tried too often"
    eventually(lambda: not started_here())

    misbehave(tmp_path, "crash once")
    status, stderr = run(FAILING, out)
    assert status == 0, stderr
    assert list(map(json.loads, lines(out))) == [{"step": n, "count": n + 2} for n in range(12)]


def test_a_task_that_kills_every_worker_fails_only_its_own_run(tmp_path):
    misbehave(tmp_path, "crash")
    with Trial(lab := Lab(tmp_path, Shape("sqlite", nodes=2, cores=4))) as trial:
        agents = [lab.processes(node)[0] for node in lab.nodes]
        with pytest.raises(lockstep.RunFailed, match="Segmentation fault"):
            lab.cluster.submit(FAILING).wait()
        trial.settle()
        assert alive(agents) == agents
        trial.finish()


@pytest.mark.parametrize("frozen", [False, True], ids=["running", "frozen"])
@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGHUP, signal.SIGKILL], ids=str)
def test_no_exit_leaves_a_process_or_shared_memory(tmp_path, number, frozen):
    misbehave(tmp_path, "spawn and hang")
    process = start(FAILING, tmp_path / "out")
    eventually(lambda: any(words_of(each) == ["sleep", "600"] for each in started_here()))
    family = process.children(recursive=True)
    assert not named_shared_memory(family), named_shared_memory(family)
    send(family * frozen, signal.SIGSTOP)
    process.send_signal(number)
    process.wait(120)
    with contextlib.suppress(AssertionError):
        eventually(lambda: not started_here(), timeout_s=20)
    left = [words_of(each) for each in started_here()]
    send(started_here(), signal.SIGKILL)
    assert not left, left


def test_md_under_a_hail_of_kills_equals_an_undisturbed_run(tmp_path):
    program = loads.write("md", tmp_path)
    program.write_text(program.read_text().replace("steps = 100000", "steps = 16"))
    status, stderr = run(program, calm := tmp_path / "calm")
    assert status == 0, stderr
    process, rng = start(program, out := tmp_path / "out"), random.Random(0)
    for count in range(1, 12, 2):
        eventually(lambda count=count: len(lines(out)) >= count or process.poll())
        assert not process.poll(), process.communicate()[1]
        family = process.children(recursive=True)
        send(rng.sample(family, len(family) // 4), signal.SIGKILL)
    _, stderr = process.communicate(timeout=300)
    assert process.returncode == 0, stderr
    for path in (calm / "results.jsonl", *calm.glob("frames/*")):
        assert (out / path.relative_to(calm)).read_bytes() == path.read_bytes(), path
    assert not lockstep.verify(out).problems


def test_vaults_that_are_killed_again_and_again_do_not_end_a_run(tmp_path):
    program, killed = loads.write("random", tmp_path, 0.1), set()
    process = start(program, out := tmp_path / "out")
    eventually(lambda: lines(out))

    def new_vaults():
        with contextlib.suppress(psutil.Error):
            family = process.children(recursive=True)
            return {each for each in family if "lockstep.vault" in each.cmdline()} - killed

    while len(killed) < 18:  # Six for each node.
        eventually(lambda: process.poll() is not None or new_vaults())
        assert process.poll() is None, process.communicate()[1]
        send(vaults := new_vaults() or set(), signal.SIGKILL)
        killed |= vaults
    count = len(lines(out))
    eventually(lambda: len(lines(out)) > count + 2)
    process.kill()


def test_kills_from_the_start_to_the_end_leave_one_trajectory(tmp_path):
    """Each attempt lives longer than the last, so kills hit the start, the upload and the end."""
    program, out, rng = loads.write("random", tmp_path, 0.1), tmp_path / "out", random.Random(0)
    program.write_text(program.read_text() + "steps = 16\n")
    seen, lasts_s = [], 0.3
    while not _ends_within(process := start(program, out), lasts_s):
        process.kill()
        process.communicate()
        assert lines(out)[: len(seen)] == seen, "a line was taken back"
        seen, lasts_s = lines(out), lasts_s * rng.uniform(1.1, 1.4)
    assert process.returncode == 0, process.stderr.read()
    results = list(map(json.loads, lines(out)))
    assert [each["step"] for each in results] == list(range(16))
    assert all(b["parent"] == a["state"] for a, b in itertools.pairwise(results))
    assert not lockstep.verify(out).problems


def _ends_within(process, seconds):
    try:
        process.wait(seconds)
    except psutil.TimeoutExpired:
        return False
    return True


@pytest.mark.skipif(not sandbox.available(), reason="no user namespaces")
def test_a_full_output_disk_stops_the_client_and_loses_nothing(tmp_path):
    sandbox.mount_small_disk(tmp_path / "small", 16 << 20)
    with Trial(lab := Lab(tmp_path / "lab", Shape("sqlite"))) as trial:
        out, filler = tmp_path / "small" / "out", tmp_path / "small" / "filler"
        filler.write_bytes(bytes((16 << 20) - 80_000))
        words = ["fetch", trial.run.id, out, "--follow", "--cluster", lab.access]
        command = [*lockstep_command(), *map(str, words)]
        done = subprocess.run(command, capture_output=True, text=True, timeout=120)
        assert done.returncode == 1, done.stderr
        assert "No space left" in done.stderr.splitlines()[-1], done.stderr
        assert "Traceback" not in done.stderr, done.stderr
        filler.unlink()
        trial.finish()
        trial.run.fetch(out)
        assert lines(out) == lines(trial.out)
        assert not lockstep.verify(out).problems
