"""Ranks end in order, with what they have started, and the first failure is the one named."""

import contextlib
import gzip
import os
import pty
import signal
import subprocess
import sys
import time

import psutil
import pytest

import lockstep
from lockstep.cli import INTERRUPTED
from lockstep.cli.terminal import on_hang_up
from lockstep.linux import syscalls
from lockstep.protocol import work
from tests.gang.programs import OPEN_MPI, compiled, gang, values
from tests.signals import heed_signals
from tests.waiting import eventually

pytest.importorskip("mpi4py")

LOOP = """for (long step = lockstep_init(); !(lockstep_begin_step() & LOCKSTEP_STOP); step++) {
    %s; lockstep_put("x", &x, "f8", 0, 0), lockstep_end_step();
}
return MPI_Finalize();"""


@pytest.mark.parametrize("victim", ["os.getpid()", "os.getppid()"], ids=["rank", "launcher"])
def test_a_forked_child_ends_with_its_gang(cluster, tmp_path, victim):
    code = f"""
    def main(rank):
        if not (rank.number or (HERE / "child").exists()):
            if not (child := os.fork()):
                time.sleep(999)
            (HERE / "child").write_text(str(child))
            os.kill({victim}, signal.SIGKILL)
        for step in rank.steps():
            step.save("x", 0)
    """
    run = cluster.submit(gang(tmp_path, code, ranks=4, steps=10**6, mpi=False))
    try:
        eventually(lambda: run.status().record.published >= 0)
        eventually(lambda: not psutil.pid_exists(int((tmp_path / "child").read_text())))
    finally:
        run.cancel()


def test_a_child_outlives_the_thread_that_started_it(cluster, tmp_path):
    code = """
    from concurrent.futures import ThreadPoolExecutor
    def start():
        child = subprocess.Popen("echo; sleep 0.3", shell=True, stdout=subprocess.PIPE)
        child.stdout.readline()
        return child
    def main(rank):
        for step in rank.steps():
            with ThreadPoolExecutor() as pool:
                child = pool.submit(start).result()
            step.save("x", child.wait())
    """
    assert values(cluster.submit(gang(tmp_path, code, steps=1, mpi=False))) == [[0, 0]]


def test_a_command_before_the_first_step_leaves_the_core_to_the_ranks(cluster, tmp_path):
    body = 'if (system("true")) return 1; MPI_Barrier(MPI_COMM_WORLD);' + LOOP % ""
    assert values(cluster.submit(compiled(tmp_path, body, ranks=6))) == [[1] * 6] * 3


def test_independent_ranks_may_use_mpi_outside_their_steps(cluster, tmp_path):
    path = compiled(tmp_path, LOOP % "", ranks=6, independent=True)
    assert values(cluster.submit(path)) == [[1] * 6] * 3


def test_a_rank_may_work_for_long_after_the_others_have_left(cluster, tmp_path):
    code = f"""
    def main(rank):
        for step in rank.steps():
            if step.number == 1:
                break
            step.save("x", 0)
        for _ in range({round(work.LEAVING_S) + 6} * 4 * (rank.number == 0)):
            print('at work'), time.sleep(0.25)
    """
    assert values(cluster.submit(gang(tmp_path, code, ranks=4, mpi=False))) == [[0] * 4]


@pytest.mark.parametrize("code", [0, 3])
@pytest.mark.parametrize("mpi", [sys.prefix, OPEN_MPI], ids=["MPICH", "Open MPI"])
def test_on_several_hosts_the_rank_that_exits_is_blamed(hosts, tmp_path, mpi, code):
    if mpi is None:
        pytest.skip("LOCKSTEP_TEST_OPEN_MPI names no installation")
    step = f"""static double out[60000], back[60000];
    for (int n = 0; n < 6; n++) {{
        if (step == 1 && n == 5 && rank == 1) usleep(50000), fputs("bad", stderr), exit({code});
        MPI_Alltoall(out, 20000, MPI_DOUBLE, back, 20000, MPI_DOUBLE, MPI_COMM_WORLD);
    }}"""
    run = hosts.submit(compiled(tmp_path, LOOP % step, mpi, ranks=3))
    with pytest.raises(lockstep.RunFailed, match=r"(?s)rank 1 .*bad"):
        run.wait()
    assert not any("keep breaking" in each.reason for each in hosts.status().nodes)


def test_a_manager_of_multiprocessing_ends_with_its_rank(cluster, tmp_path):
    code = """
    import multiprocessing.managers
    def main(rank):
        rank.manager = multiprocessing.Manager()
        for step in rank.steps():
            step.save("x", 0)
    """
    assert values(cluster.submit(gang(tmp_path, code, steps=1, mpi=False))) == [[0, 0]]


def run_inline(folder, loop, rest):
    """Rank 0 does the `rest` after rank 1 has left."""
    code = f"""
    from lockstep.protocol import work
    work.LEAVING_S = 6
    def compute(seconds):
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            sum(range(100_000))
    def main(rank):
        from mpi4py import MPI
        {loop}:
            if step.number == 1:
                break
            step.save("x", 0), "while" in "{loop}" and rank.end_step()
        rank.number or {rest}
    """
    command = [sys.executable, "-m", "lockstep", "run", gang(folder, code), "--inline"]
    return subprocess.run([*command, "--out", folder / "out"], capture_output=True, text=True)


@pytest.mark.parametrize(
    ("loop", "rest"),
    [
        ("for step in rank.steps()", "time.sleep(9)"),
        ("while step := rank.begin_step()", "compute(9)"),
    ],
)
def test_an_inline_rank_may_work_on_after_its_loop(tmp_path, loop, rest):
    run_inline(tmp_path, loop, rest).check_returncode()
    assert len((tmp_path / "out/results.jsonl").read_text().splitlines()) == 1


@pytest.mark.parametrize("wait", ["Recv(np.ones(1))", "Barrier()"])
def test_but_it_may_not_wait_for_one_that_has_left(tmp_path, wait):
    rest = f"(MPI.COMM_WORLD.{wait}, (HERE / 'passed').touch())"
    ended = run_inline(tmp_path, "while step := rank.begin_step()", rest)
    assert not (tmp_path / "passed").exists()
    assert work.LEFT_ALONE.format(1) in ended.stderr


def test_no_helper_outlives_its_rank_for_a_moment(tmp_path, monkeypatch):
    """However slowly the signals follow each other, it must not act on the end of its input."""
    kill, pipeline = os.kill, "sleep 999 | { echo ready; read line; mkdir late; }"

    def kill_slowly(pid, number):
        kill(pid, number), time.sleep(0.1)

    with subprocess.Popen(pipeline, shell=True, stdout=subprocess.PIPE, cwd=tmp_path) as rank:
        rank.stdout.readline()
        monkeypatch.setattr(os, "kill", kill_slowly)
        syscalls.signal_trees([rank.pid], signal.SIGKILL)
        rank.stdout.read()
    assert not (tmp_path / "late").exists()


@pytest.mark.parametrize("words", ["run --nodes 2 --cores 1", "sweep n=[1]"], ids=["run", "sweep"])
def test_a_closed_terminal_stops_a_gang_in_order(tmp_path, words):
    code = """
    import gzip
    lockstep.parameter("n", 0)
    def main(rank):
        with gzip.open(HERE / "log.gz", "at") as log:
            for step in rank.steps():
                print(step.number, file=log), time.sleep(0.05), step.save("x", 0)
    """
    (verb, *options), (window, terminal) = words.split(), pty.openpty()
    command = [sys.executable, "-m", "lockstep", verb, gang(tmp_path, code, 1, 9999, mpi=False)]
    command += [*options, "--out", out := tmp_path / "out", "--virtual-cores"]
    process = subprocess.Popen(command, stdout=terminal, stderr=terminal, preexec_fn=heed_signals)

    def published():
        results = (*out.glob("results.jsonl"), *out.glob("n*/results.jsonl"))
        return sum(each.read_text().count("\n") for each in results)

    def shown():
        with contextlib.suppress(BlockingIOError):
            os.read(window, 1 << 16)  # A full terminal would hold the run up.
        return published()

    try:
        os.set_blocking(window, False)
        eventually(shown)
        os.close(window)
        before = published()
        eventually(lambda: published() > before + 10 or process.poll())  # It redraws meanwhile.
        process.send_signal(signal.SIGHUP)  # The shell's.
        time.sleep(0.01)
        process.send_signal(signal.SIGHUP)  # The kernel's, when the shell has gone.
        assert process.wait(90) == INTERRUPTED
    finally:
        os.close(terminal), process.kill(), process.wait()
    steps = gzip.decompress((tmp_path / "log.gz").read_bytes()).split()
    assert {*map(int, steps)} >= {*range(published())}


def test_a_second_hang_up_does_not_disturb_the_stop():
    stops, before = [], signal.signal(signal.SIGHUP, signal.SIG_DFL)
    try:
        on_hang_up(lambda: (stops.append(1), signal.raise_signal(signal.SIGHUP)))
        signal.raise_signal(signal.SIGHUP), signal.raise_signal(signal.SIGHUP)
    finally:
        signal.signal(signal.SIGHUP, before)
    assert stops == [1]


@pytest.mark.parametrize("started_in", [0, 1])
def test_a_stop_spares_no_calculator(cluster, tmp_path, started_in):
    code = f"""
    def main(rank):
        command = [sys.executable, "-c", "import os; open(0).read(); os.mkdir('late')"]
        rank.keep_open(sys.executable)
        for step in rank.steps():
            if step.number == {started_in} and not (HERE / "struck").exists():
                child = subprocess.Popen(command, stdin=-1, stdout=-1, cwd=HERE)
            if step.number == 1 and not (HERE / "struck").exists():
                (HERE / "struck").touch(), child.wait()
            step.save("x", 0)
    """
    run = cluster.submit(gang(tmp_path, code, ranks=1, mpi=False))
    eventually((tmp_path / "struck").exists)
    run.cancel()
    run.resume()
    run.wait()
    assert not (tmp_path / "late").exists()


def test_nohup_keeps_a_run_going():
    before = signal.signal(signal.SIGHUP, signal.SIG_IGN)
    try:
        on_hang_up(lambda: pytest.fail("it has stopped"))
        signal.raise_signal(signal.SIGHUP)
    finally:
        signal.signal(signal.SIGHUP, before)
