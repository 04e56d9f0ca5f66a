"""What a rank sends through a pipe arrives in its file, or the run fails."""

import contextlib
import gzip
import os
import pty
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

import lockstep
from lockstep.cli import INTERRUPTED
from lockstep.cli.terminal import on_hang_up
from lockstep.worker import orphans
from lockstep.worker.gang.files.markers import Markers
from tests.gang.programs import compiled, gang
from tests.signals import heed_signals
from tests.waiting import eventually

pytestmark = pytest.mark.xdist_group("filters")

FEEDS = """
def main(rank):
    child = subprocess.Popen({command!r}, shell=True, stdin=subprocess.PIPE, text=True, cwd=HERE)
    for step in rank.steps():
        print(step.number, file=child.stdin)
        if step.number == 2 and not (HERE / "struck").exists():
            while not (HERE / "saved").exists():
                time.sleep(0.01)
            (HERE / "struck").touch()
            {fault}
        step.save("x", 0)
    child.communicate()
"""


def feeding(folder, fault, command="exec gzip >> log.gz"):
    code = FEEDS.format(command=command, fault=fault)
    return gang(folder, code, ranks=1, steps=4, mpi=False)


def struck(cluster, folder, *arguments):
    run = cluster.submit(feeding(folder, *arguments))
    eventually(lambda: run.status().record.saved == 1)
    (folder / "saved").touch()
    return run


def steps_in(path):
    return {*map(int, gzip.decompress(path.read_bytes()).split())}


@pytest.mark.parametrize("command", ["gzip >> log.gz", "(sort; sleep 1) | gzip | cat >> log.gz"])
def test_a_filter_finishes_when_its_rank_is_killed(cluster, tmp_path, command):
    struck(cluster, tmp_path, "os.kill(os.getpid(), 9)", command).wait()
    assert steps_in(tmp_path / "log.gz") == {0, 1, 2, 3}


def test_a_later_step_waits_for_a_filter_that_is_slow_to_finish(cluster, tmp_path):
    command = "(sort; sleep 2) | gzip >> log.gz"
    run = struck(cluster, tmp_path, "time.sleep(999)", command)
    eventually((tmp_path / "struck").exists)
    run.cancel()
    run.resume()
    run.wait()
    assert gzip.decompress((tmp_path / "log.gz").read_bytes()).split() == [b"0", b"1", b"2", b"3"]


@pytest.mark.parametrize(
    "fault",
    [
        "child.kill(), os.kill(os.getppid(), 9), time.sleep(999)",
        "child.kill(), child.wait(), os._exit(3)",
    ],
    ids=["launcher", "filter and rank"],
)
def test_a_filter_that_could_not_finish_fails_the_run(cluster, tmp_path, fault):
    run = struck(cluster, tmp_path, fault)
    if "_exit" in fault:
        if tuple(map(int, re.findall(r"\d+", Path("/proc/version").read_text())[:2])) < (6, 15):
            pytest.skip("only the rank has learnt how its child has ended")
        with pytest.raises(lockstep.RunFailed, match="code 3"):
            run.wait()
        run.resume()
    with pytest.raises(lockstep.RunFailed, match=r"log\.gz may lack output") as failure:
        run.wait()
    Path(re.search(r"remove (\S+)", str(failure.value))[1]).unlink()
    run.resume()
    run.wait()
    assert steps_in(tmp_path / "log.gz") == {2, 3}


def test_a_filter_that_is_killed_alone_fails_the_run(cluster, tmp_path):
    run = struck(
        cluster, tmp_path, "child.kill(), os.waitid(os.P_PID, child.pid, os.WEXITED | os.WNOWAIT)"
    )
    with pytest.raises(lockstep.RunFailed, match=r"log\.gz"):
        run.wait()


def test_a_filter_without_a_buffer_may_be_killed(cluster, tmp_path):
    struck(cluster, tmp_path, "os.kill(os.getppid(), 9), time.sleep(999)", "cat >> log").wait()
    assert (tmp_path / "log").read_text().split() == [*"0123"]


@pytest.mark.xfail(strict=True, raises=lockstep.RunFailed, reason="only its name could show that")
def test_and_so_may_one_that_flushes_each_line(cluster, tmp_path):
    fault = "child.kill(), os.kill(os.getppid(), 9), time.sleep(999)"
    struck(cluster, tmp_path, fault, "exec sed -u '' >> log").wait()


def test_another_run_may_start_from_a_step_of_one_whose_filter_still_works(tmp_path):
    (owner := Markers("one", "launcher", tmp_path)).keep_only({tmp_path / "log.gz"})
    assert owner.listed
    Markers("other", "launcher", tmp_path).require_none(owner.listed)
    owner.keep_only(set())


@pytest.mark.parametrize(
    ("command", "pipes"),
    [("exec sort 5>> log", "stdin=-1, stdout=-1"), ("exec sort <> fifo >> log", "")],
    ids=["answers its rank", "can see no end of its input"],
)
def test_some_helpers_are_no_filters(cluster, tmp_path, command, pipes):
    os.mkfifo(tmp_path / "fifo")
    code = f"""
    def main(rank):
        child = subprocess.Popen({command!r}, shell=True, cwd=HERE, {pipes})
        for step in rank.steps():
            if step.number == 2 and not rank.first_step:
                eventually_saved(), os.kill(os.getppid(), 9), time.sleep(999)
            step.save("x", 0)
        child.communicate() if child.stdin else child.kill()
    def eventually_saved():
        while not (HERE / "saved").exists():
            time.sleep(0.01)
    """
    run = cluster.submit(gang(tmp_path, code, ranks=1, mpi=False))
    eventually(lambda: run.status().record.saved == 1)
    (tmp_path / "saved").touch()
    run.wait()


def test_a_confined_filter_may_leave_its_file_empty(hosts, tmp_path):
    code = """
    def main(rank):
        with os.popen("grep WARNING > warnings", "w"):
            for step in rank.steps():
                step.save("x", 0)
    """
    hosts.submit(gang(tmp_path, code, ranks=1, mpi=False)).wait()


def test_a_helper_that_never_ends_spoils_no_other_filter_s_file(cluster, tmp_path):
    code = """
    def main(rank):
        stuck = subprocess.Popen(["sleep", "999"], stdin=subprocess.PIPE)
        with os.popen(f"gzip >> {HERE}/log.gz", "w") as pipe:
            for step in rank.steps():
                time.sleep(999 * (step.number == 3 and not rank.first_step))
                print(step.number, file=pipe), step.save("x", 0)
        stuck.kill()
    """
    stopped_and_resumed(cluster, tmp_path, code)
    assert steps_in(tmp_path / "log.gz") == {0, 1, 2, 3}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it may be a calculator")
def test_a_filter_whose_messages_are_captured_finishes_too(cluster, tmp_path):
    code = """
    def main(rank):
        slowly = 0 if rank.first_step else 10  # So that it cannot finish between two kills.
        command = ["sh", "-c", f"exec 3>> log; text=$(cat); sleep {slowly}; echo $text >&3"]
        with subprocess.Popen(command, stdin=-1, stdout=-1, text=True, cwd=HERE) as child:
            for step in rank.steps():
                time.sleep(999 * (step.number == 3 and not rank.first_step))
                print(step.number, file=child.stdin), step.save("x", 0)
    """
    stopped_and_resumed(cluster, tmp_path, code)
    assert (tmp_path / "log").read_text().split() == [*"0123"]


def test_a_named_pipe_in_scratch_is_flushed(cluster, tmp_path):
    code = """
    def main(rank):
        os.mkfifo(fifo := Path(rank.scratch) / "fifo")
        with subprocess.Popen(f"exec gzip < {fifo} >> {HERE}/log.gz", shell=True):
            with open(fifo, "w") as pipe:
                for step in rank.steps():
                    time.sleep(999 * (step.number == 3 and not rank.first_step))
                    print(step.number, file=pipe), step.save("x", 0)
    """
    stopped_and_resumed(cluster, tmp_path, code)
    assert steps_in(tmp_path / "log.gz") == {0, 1, 2, 3}


@pytest.mark.parametrize("started_in", [0, 1])
def test_a_stop_spares_no_calculator(cluster, tmp_path, started_in):
    code = f"""
    def main(rank):
        command = [sys.executable, "-c", "import os; open(0).read(); os.mkdir('late')"]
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


def test_no_helper_outlives_its_rank_for_a_moment(tmp_path, monkeypatch):
    """However slowly the signals follow each other, it must not act on the end of its input."""
    kill, pipeline = os.kill, "sleep 999 | { echo ready; read line; mkdir late; }"

    def kill_slowly(pid, number):
        kill(pid, number), time.sleep(0.1)

    with subprocess.Popen(pipeline, shell=True, stdout=subprocess.PIPE, cwd=tmp_path) as rank:
        rank.stdout.readline()
        monkeypatch.setattr(os, "kill", kill_slowly)
        orphans.signal_trees([rank.pid], signal.SIGKILL)
        rank.stdout.read()
    assert not (tmp_path / "late").exists()


def test_a_filter_s_exit_code_may_be_its_answer(cluster, tmp_path):
    struck(cluster, tmp_path, "os.kill(os.getpid(), 9)", "exec grep 3 >> log").wait()
    assert (tmp_path / "log").read_text() == "3\n"


def test_a_rank_may_remove_the_folder_of_a_filter_that_has_ended(cluster, tmp_path):
    code = """
    def main(rank):
        os.chdir(HERE), os.makedirs("draft", exist_ok=True)
        with os.popen("gzip > draft/log", "w"):
            for step in rank.steps():
                step.save("x", 0)
        os.rename("draft/log", "log"), os.rmdir("draft")
    """
    cluster.submit(gang(tmp_path, code, ranks=1, mpi=False)).wait()


def test_a_stop_lets_a_step_s_own_compressor_end_its_stream(cluster, tmp_path):
    code = """
    def main(rank):
        for step in rank.steps():
            with os.popen(f"gzip >> {HERE}/log.gz", "w") as pipe:
                print(os.urandom(1 << 20).hex(), "step", step.number, file=pipe, flush=True)
                if step.number == 1 and not (HERE / "struck").exists():
                    (HERE / "struck").touch(), time.sleep(999)
            step.save("x", 0)
    """
    run = cluster.submit(gang(tmp_path, code, ranks=1, mpi=False))
    eventually((tmp_path / "struck").exists)
    run.cancel()
    run.resume()
    run.wait()
    assert gzip.decompress((tmp_path / "log.gz").read_bytes()).endswith(b"step 2\n")


def test_a_compiled_program_s_filter_finishes(cluster, tmp_path):
    pytest.importorskip("mpi4py")
    body = f"""FILE *pipe = popen("gzip >> {tmp_path}/log.gz", "w");
    for (long step = lockstep_init(); !(lockstep_begin_step() & LOCKSTEP_STOP); step++) {{
        fprintf(pipe, "%ld\\n", step);
        while (step == 1 && access("{tmp_path}/go", F_OK)) usleep(10000);
        lockstep_put("x", &x, "f8", 0, 0), lockstep_end_step();
    }}
    return pclose(pipe) || MPI_Finalize();"""
    run = cluster.submit(compiled(tmp_path, body, ranks=1))
    eventually(lambda: run.status().record.saved == 0)
    run.cancel()
    eventually((tmp_path / "log.gz").read_bytes)
    (tmp_path / "go").touch()
    run.resume()
    run.wait()
    assert steps_in(tmp_path / "log.gz") == {0, 1, 2}


def test_ctrl_c_lets_a_filter_in_the_working_folder_finish(tmp_path):
    code = """
    def main(rank):
        slowly = 0 if rank.first_step else 4
        late = "sort | awk '{print >> \\"late\\"; print}'"
        with os.popen(f"({late}; sleep {slowly}) | gzip >> log.gz", "w") as pipe:
            for step in rank.steps():
                while step.number >= 2 and not (HERE / f"go-{step.number}").exists():
                    time.sleep(0.01)
                print(step.number, file=pipe)
                step.save("x", 0)
    """
    path = gang(tmp_path, code, ranks=1, steps=4, mpi=False)
    command = [sys.executable, "-m", "lockstep", "run", path, "--out", out := tmp_path / "out"]
    command += ["--nodes", "2", "--cores", "1", "--virtual-cores"]
    for steps in (2, 3):  # The second gzip appends to a copy.
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
            assert any(f"saved {steps}," in line for line in process.stderr)
            process.send_signal(signal.SIGINT)
            process.communicate()
        (tmp_path / f"go-{steps}").touch()
    subprocess.run(command, check=True)
    assert steps_in(out / "written/log.gz") == {0, 1, 2, 3}
    assert (out / "written/late").read_text().split() == [*"0123"]
    assert not [*out.rglob(".lockstep-unfinished-*")]


@pytest.mark.parametrize("words", ["run --nodes 2 --cores 1", "sweep n=[1]"], ids=["run", "sweep"])
def test_a_closed_terminal_lets_a_filter_finish(tmp_path, words):
    code = """
    lockstep.parameter("n", 0)
    def main(rank):
        ending = "while [ -e hold ]; do touch ending; sleep 0.05; done"
        with os.popen(f"cd {HERE}; (sort; {ending}) | gzip >> log.gz", "w") as pipe:
            for step in rank.steps():
                print(step.number, file=pipe), time.sleep(0.05), step.save("x", 0)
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
        (tmp_path / "hold").touch()
        process.send_signal(signal.SIGHUP)  # The shell's.
        eventually(lambda: (tmp_path / "ending").exists() or process.poll())
        process.send_signal(signal.SIGHUP)  # The kernel's, when the shell has gone.
        (tmp_path / "hold").unlink()
        assert process.wait(90) == INTERRUPTED
    finally:
        os.close(terminal), process.kill(), process.wait()
    assert steps_in(tmp_path / "log.gz") >= {*range(published())}
    assert not [*out.rglob(".lockstep-unfinished-*")]


def test_nohup_keeps_a_run_going():
    before = signal.signal(signal.SIGHUP, signal.SIG_IGN)
    try:
        on_hang_up(lambda: pytest.fail("it has stopped"))
        signal.raise_signal(signal.SIGHUP)
    finally:
        signal.signal(signal.SIGHUP, before)


QUEUES = """
import multiprocessing
def write(queue):
    with open(HERE / "log", "a") as log:
        for number in iter(queue.get, None):
            print(*[number] * {words}, file=log)
def main(rank):
    queue, own = multiprocessing.Queue(), open(HERE / "log", "a")
    own.write("" if rank.first_step else "rank\\n")  # The child gets a copy of the buffer.
    (child := multiprocessing.Process(target=write, args=[queue])).start()
    for step in rank.steps():
        while step.number == 3 and not rank.first_step:
            time.sleep(1)
        queue.put(step.number), time.sleep(0.1)
        while queue.qsize() or Path(f"/proc/{{child.pid}}/stat").read_text().split()[2] != "S":
            time.sleep(0.01)
        step.save("x", 0)
    queue.put(None), child.join()
"""


def stopped_and_resumed(cluster, folder, code):
    run = cluster.submit(gang(folder, code, ranks=1, steps=4, mpi=False))
    eventually(lambda: run.status().record.saved == 2)
    run.cancel()
    run.resume()
    run.wait()


@pytest.mark.parametrize("words", [1, 9999])
def test_a_worker_has_flushed_when_it_waits_for_more(cluster, tmp_path, words):
    stopped_and_resumed(cluster, tmp_path, QUEUES.format(words=words))
    assert (tmp_path / "log").read_text().split() == ["rank", *sorted("0123" * words)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it has none of Lockstep's code")
def test_a_spawned_worker_s_buffer_is_noticed(cluster, tmp_path):
    code = """
    import multiprocessing
    WRITES = "log = open(path, 'a'); [log.write(n) for n in iter(queue.get, None)]; log.close()"
    def main(rank):
        queue = (context := multiprocessing.get_context("spawn")).Queue()
        given = [WRITES, {"path": HERE / "log", "queue": queue}]
        (child := context.Process(target=exec, args=given)).start()
        for step in rank.steps():
            time.sleep(999 * (step.number == 3 and not rank.first_step))
            queue.put(str(step.number)), step.save("x", 0)
        queue.put(None), child.join()
    """
    with contextlib.suppress(lockstep.RunFailed):
        stopped_and_resumed(cluster, tmp_path, code)
        assert (tmp_path / "log").read_text() == "0123"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it flushes only those that it opens")
def test_a_worker_flushes_a_file_that_its_rank_has_handed_to_it(cluster, tmp_path):
    code = """
    import multiprocessing
    def write(link, log):
        for text in iter(link.recv, None):
            link.send(log.write(text))
        log.close()
    def main(rank):
        (link, its_end), log = multiprocessing.Pipe(), open(HERE / "log", "a")
        (child := multiprocessing.Process(target=write, args=[its_end, log])).start()
        for step in rank.steps():
            time.sleep(999 * (step.number == 3 and not rank.first_step))
            link.send(str(step.number)), link.recv(), step.save("x", 0)
        link.send(None), child.join()
    """
    with contextlib.suppress(lockstep.RunFailed):
        stopped_and_resumed(cluster, tmp_path, code)
        assert (tmp_path / "log").read_text() == "0123"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a saved step marks its file")
def test_half_a_stream_of_a_step_s_own_compressor_is_noticed(cluster, tmp_path):
    code = """
    COMPRESSES = '''if True:
        import gzip, pathlib, time
        with gzip.open("log.gz", "at") as log:
            print(number := input(), file=log, flush=True)
            if number == "1" and not (struck := pathlib.Path("struck")).exists():
                struck.touch(), time.sleep(999)
    '''
    def main(rank):
        for step in rank.steps():
            command = [sys.executable, "-c", COMPRESSES]
            subprocess.run(command, input=str(step.number), text=True, cwd=HERE, check=True)
            step.save("x", 0)
    """
    run = cluster.submit(gang(tmp_path, code, ranks=1, mpi=False))
    eventually((tmp_path / "struck").exists)
    run.cancel()
    with contextlib.suppress(lockstep.RunFailed):
        run.resume()
        run.wait()
        assert subprocess.run(["gzip", "--test", tmp_path / "log.gz"]).returncode == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing lists its buffers")
def test_what_a_library_holds_in_a_buffer_of_its_own_is_noticed(cluster, tmp_path):
    code = """
    import ctypes
    def main(rank):
        (zlib := ctypes.CDLL("libz.so.1")).gzopen.restype = ctypes.c_void_p
        file = ctypes.c_void_p(zlib.gzopen(bytes(HERE / "log.gz"), b"a"))
        for step in rank.steps():
            time.sleep(999 * (step.number == 3 and not rank.first_step))
            zlib.gzputs(file, b"%d " % step.number), step.save("x", 0)
        zlib.gzclose(file)
    """
    with contextlib.suppress(lockstep.RunFailed):
        stopped_and_resumed(cluster, tmp_path, code)
        assert steps_in(tmp_path / "log.gz") == {0, 1, 2, 3}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it has no file to mark")
def test_a_killed_filter_that_had_yet_to_open_its_file_is_noticed(cluster, tmp_path):
    fault = "child.kill(), os.kill(os.getppid(), 9), time.sleep(999)"
    command = f"exec {sys.executable} -c \"t = open(0).read(); open('log', 'a').write(t)\""
    with contextlib.suppress(lockstep.RunFailed):
        struck(cluster, tmp_path, fault, command).wait()
        assert (tmp_path / "log").read_text().split() == [*"0123"]
