"""A step is saved only once the work that it has put in the background has ended."""

import itertools
import subprocess
import time

import pytest

import lockstep
from lockstep.worker.gang import proc
from lockstep.worker.gang.files import jobs
from tests.gang.test_open_files import sizes

JOB = """import time
until = time.thread_time() + 0.3
while time.thread_time() < until: pass
with open("log", "a") as log: log.write(".")"""
SHELL_JOB = "for n in $(seq 200); do /bin/true; done; printf . >> log"
FORK = "multiprocessing.get_context('fork')"
THREADS = "from concurrent.futures import ThreadPoolExecutor\npool = ThreadPoolExecutor()"

JOBS = {
    "program": ("", f"subprocess.Popen([sys.executable, '-c', {JOB!r}])"),
    "orphan": ("", f"os.system({f'({SHELL_JOB}) &'!r})"),
    "pool": (f"pool = {FORK}.Pool(2)", f"pool.apply_async(exec, [{JOB!r}, {{}}])"),
    "thread": (THREADS, f"pool.submit(exec, {JOB!r}, {{}})"),
    "thread with a stream": (
        f"{THREADS}\nlog = open('log', 'a')",
        f"pool.submit(exec, {JOB.replace(JOB.splitlines()[-1], 'log.write(chr(46))')!r}, locals())",
    ),
}


@pytest.mark.parametrize("kind", JOBS)
def test_a_job_that_has_no_file_open_yet_ends_within_its_step(cluster, tmp_path, kind):
    assert sizes(cluster, tmp_path, *JOBS[kind]) == [0, 1, 2]


@pytest.mark.parametrize(
    ("start", "step"),
    [("child = {}", "0"), ("rank.keep_open('sh')", "child = child if step.number else {}")],
    ids=["since the start", "promised"],
)
def test_a_program_may_work_for_the_whole_run(cluster, tmp_path, start, step):
    spins = "subprocess.Popen('while :; do /bin/true; done', shell=True)"
    step += "\nstep.number == 2 and child.kill()"
    assert sizes(cluster, tmp_path, start.format(spins), step.format(spins)) == [0] * 3


def test_a_shell_that_hands_its_work_from_child_to_child_is_always_at_work():
    with subprocess.Popen("while :; do /bin/true; done", shell=True) as shell:
        try:
            assert all(proc.is_active(shell.pid) for _ in range(2000))
        finally:
            shell.kill()


@pytest.fixture
def waiter(monkeypatch):
    """After a start without any job. Each look takes a second."""
    monkeypatch.setattr(time, "monotonic", itertools.count().__next__)
    (waiter := jobs.Jobs(lambda _: None, "job {}".format)).wait(set)
    return waiter


def test_a_job_that_does_not_end_fails_its_step(waiter):
    with pytest.raises(lockstep.ProgramError, match="job 7 is still at work 30 s"):
        waiter.wait(lambda: {7})


def test_monitors_that_never_all_sleep_are_no_job(waiter):
    looks = itertools.count()
    waiter.wait(lambda: {next(looks) % 2})
    assert next(looks) < 10


def test_a_job_may_hand_its_work_to_another(waiter):
    looks = iter([{1}] * 9 + [set()] + [{2}] * 9 + [set()] * 2)
    waiter.wait(looks.__next__)
    assert not [*looks]


UNSEEN = {
    "compressor without a name": (
        """(bzip2 := ctypes.CDLL("libbz2.so.1")).BZ2_bzopen.restype = ctypes.c_void_p
log = ctypes.c_void_p(bzip2.BZ2_bzopen(b"log", b"w"))""",
        "bzip2.BZ2_bzwrite(log, b'.', 1)",
    ),
    "job that sleeps first": (
        "",
        """os.system("(until [ -e over ]; do sleep 1; done; printf . >> log) &")
step.number == 1 and Path("over").touch()""",
    ),
}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Nothing shows that it holds bytes.")
@pytest.mark.parametrize("kind", UNSEEN)
def test_what_no_descriptor_shows_is_written_or_fails_its_step(cluster, tmp_path, kind):
    try:
        found = sizes(cluster, tmp_path, *UNSEEN[kind], steps=2)
    except lockstep.RunFailed as error:
        assert "step 0" in str(error)
    else:
        assert found[1]
