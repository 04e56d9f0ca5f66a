"""Programs that start threads while they load, which a fork would leave behind."""

import contextlib
import itertools
import socket
import subprocess
import sys

import pytest

import lockstep
from lockstep.linux import syscalls
from lockstep.net.frames import Channel, Codec
from lockstep.protocol import work
from lockstep.release import release
from lockstep.worker import threads

POOL = """
from concurrent.futures import ThreadPoolExecutor
POOL = ThreadPoolExecutor(3)
def total(n):
    return POOL.submit(sum, range(n)).result(timeout=20)
"""
PARALLEL = """
import numba
@numba.njit(parallel=True)
def total(n):
    result = 0
    for i in numba.prange(n):
        result += i
    return result
"""
ENDED = """
from concurrent.futures import ThreadPoolExecutor
def total(n):
    with ThreadPoolExecutor(1) as pool:
        return pool.submit(sum, range(n)).result()
"""
PROGRAM = """
import contextlib
import os
import lockstep
LOADER = os.getpid()

@lockstep.task
def work():
    answer = total(100)
    policies = set()
    for thread in os.listdir("/proc/self/task"):
        with contextlib.suppress(ProcessLookupError):  # A joined thread is listed a little longer.
            policies.add(os.sched_getscheduler(int(thread)))
    return answer, LOADER == os.getpid(), policies == {os.SCHED_BATCH}

def analyse(step):
    step.publish("answers", step.gather(work()))

program = lockstep.Program(
    simulate=lambda step: None, analyse=analyse, warm_up=lambda: total(3), partitions=4, steps=2
)
"""


@pytest.mark.parametrize(
    ("library", "loads_itself"),
    [(POOL, True), (PARALLEL, True), (ENDED, False)],
    ids=["thread pool", "numba", "threads that have ended"],
)
def test_workers_load_a_program_themselves_only_if_it_keeps_threads(
    tmp_path, library, loads_itself
):
    (tmp_path / "program.py").write_text(library + PROGRAM)
    options = {"nodes": 2, "cores": 1, "virtual_cores": True}
    results = list(lockstep.run(tmp_path / "program.py", out=tmp_path / "out", **options))
    assert [each["answers"] for each in results] == [[[4950, loads_itself, True]] * 4] * 2


def test_a_thread_that_waits_for_a_cpu_on_which_to_end_prevents_no_fork(monkeypatch):
    """The thread stays runnable for a thousand looks, and then goes."""
    looks = itertools.count()
    monkeypatch.delitem(sys.modules, "numba", raising=False)
    monkeypatch.setattr(threads, "_others", lambda: {0})
    monkeypatch.setattr(threads, "_others_cpu_s", lambda: 0.0)
    monkeypatch.setattr(threads, "exist", lambda: next(looks) < 1000)
    monkeypatch.setattr(syscalls.Thread, "is_runnable", lambda _: next(looks) < 1000)
    assert not threads.prevent_forking()


def test_a_server_that_starts_again_still_says_that_the_program_is_a_gang(tmp_path):
    gang = "simulate=lockstep.Gang(print, mpi=False, ranks_max=3), analyse=print, partitions=3"
    code = (
        f"{POOL}total(3)\n"
        "import lockstep, runpy\n"
        "from lockstep.worker import server\n"
        f"server._load = lambda folder: lockstep.Program({gang}, steps=1)\n"
        "runpy.run_module('lockstep.worker')"
    )
    ours, theirs = socket.socketpair()
    words = [sys.executable, "-c", code, str(theirs.fileno()), tmp_path, "real"]
    with (
        subprocess.Popen(words, pass_fds=[theirs.fileno()]),
        contextlib.closing(Channel(ours, Codec(work.FromServer))) as channel,
    ):
        theirs.close()
        assert channel.receive() == work.Loaded(3, release())
