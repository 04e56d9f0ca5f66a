"""P4 at its edges: no thread of a worker is awake once its row is given up.

Each test stretches the moment in question, and asserts an order of events, not a duration.
"""

import os
import select
import socket
import subprocess
import sys

import psutil
import pytest

import lockstep
from lockstep.linux.cpus import free_cpus, usable_cpus
from tests.gang.programs import gang
from tests.waiting import eventually

PROGRAM = """
import os, time
from pathlib import Path
import numpy as np
import lockstep
from lockstep.worker.agent_link import Line

def dawdling(method):
    def call(line, *arguments):
        end = time.thread_time() + 0.004
        while time.thread_time() < end:
            pass
        return method(line, *arguments)
    return call

Line.next_request = dawdling(Line.next_request)  # At its start, and after each reply.
Line._read = dawdling(Line._read)  # Whenever it is woken.

WORKERS = Path(os.environ["WORKERS"], str(os.getpid()))  # Those of this fork server.
WORKERS.mkdir(exist_ok=True)
os.register_at_fork(after_in_child=lambda: (WORKERS / str(os.getpid())).touch())

def others_awake():
    others = set(os.listdir(WORKERS)) - {str(os.getpid())}
    return sum(") R " in Path("/proc", each, "stat").read_text() for each in others)

@lockstep.task(outputs=2)
def look(*_):
    return others_awake(), np.zeros(300_000)  # So large that the worker keeps ordering slabs.

def simulate(step):
    step.save("awake", look()[0])

def analyse(step):
    step.publish("awake", step.gather(step.snapshot("awake")))
    step.publish("awake later", step.gather(look(step.snapshot("awake"))[0]))

program = lockstep.Program(simulate=simulate, analyse=analyse, partitions=2, steps=20)
"""

WAITER = """
import socket
from lockstep.protocol.work import Nudge
from lockstep.worker.agent_link import Line

line = Line(socket.socket(fileno=0))
line.tell(Nudge())
line.next_request()
"""

WIDE = """
import os, threading
from pathlib import Path
import numpy as np
import threadpoolctl
from lockstep.worker.threads import widened

def states():
    others = set(os.listdir("/proc/self/task")) - {str(threading.get_native_id())}
    stats = (Path("/proc/self/task", each, "stat").read_text() for each in others)
    return "".join(each.rpartition(") ")[2][0] for each in stats)

def widths():
    return {library["num_threads"] for library in threadpoolctl.threadpool_info()}

with widened([0, 1, 2], home=None):
"""


def after_a_wide_task(script):
    # Idle threads of OpenBLAS then spin for 2**26 cycles, some 20 ms.
    spinning = {"OPENBLAS_NUM_THREADS": "1", "OPENBLAS_THREAD_TIMEOUT": "26"}
    command = [sys.executable, "-c", WIDE + script]
    return subprocess.check_output(command, env=os.environ | spinning, text=True, timeout=120)


@pytest.mark.real_cores
@pytest.mark.skipif(len(usable_cpus()) < 2, reason="two nodes need two cores")
def test_a_task_never_finds_another_worker_awake_on_its_core(tmp_path, monkeypatch):
    monkeypatch.setenv("WORKERS", str(tmp_path))
    monkeypatch.delenv("OPENBLAS_THREAD_TIMEOUT")  # The node must set it, and not the tests.
    (tmp_path / "program.py").write_text(PROGRAM)
    eventually(free_cpus, holds=lambda free: len(free) >= 2)
    results = lockstep.run(tmp_path / "program.py", out=tmp_path / "out", nodes=2, cores=1)
    assert [each["awake"] + each["awake later"] for each in results] == [[0] * 4] * 20


def test_reading_a_reply_does_not_wake_the_worker():
    agent, link = socket.socketpair()
    with agent, link, subprocess.Popen([sys.executable, "-c", WAITER], stdin=link) as worker:

        def sleeps():
            eventually(lambda: psutil.Process(worker.pid).status() == psutil.STATUS_SLEEPING)
            return psutil.Process(worker.pid).num_ctx_switches().voluntary

        try:
            assert select.select([agent], [], [], 60)[0]
            before = eventually(lambda: (count := sleeps()) == sleeps() and count)
            assert agent.recv(4096)
            assert sleeps() == before
        finally:
            worker.kill()


def test_a_wide_task_starts_and_ends_with_its_pool_asleep():
    script = """
    print(states(), widths())
    np.dot(np.ones((500, 500)), np.ones((500, 500)))
print(states(), widths())
"""
    assert after_a_wide_task(script) == "SS {3}\nSS {1}\n"


def test_a_library_that_a_wide_task_loads_is_narrowed_after_it():
    pytest.importorskip("scipy")
    script = """
    import scipy.linalg
    threadpoolctl.threadpool_limits(3)
print(widths())
"""
    assert after_a_wide_task(script) == "{1}\n"


def test_a_thread_that_never_sleeps_does_not_hold_up_the_task():
    script = """
    import hashlib
    spinner = threading.Thread(target=hashlib.pbkdf2_hmac, args=("sha256", b"", b"", 2**31 - 1))
    spinner.daemon = True
    spinner.start()
print(spinner.is_alive(), flush=True)
os._exit(0)
"""
    assert after_a_wide_task(script) == "True\n"


@pytest.mark.parametrize("dawdler", ["baton.wait", "service.Service._next"])
def test_a_task_never_finds_a_rank_or_its_launcher_at_work(tmp_path, dawdler):
    code = f"""
    from lockstep.worker.gang import baton, service
    import mmap
    is_at_work = mmap.mmap(-1, 1)  # All that this fork server starts share it.
    def dawdle(*arguments, function={dawdler}):
        is_at_work[0], end = True, time.thread_time() + 0.15
        while time.thread_time() < end:
            pass
        is_at_work[0] = False
        return function(*arguments)
    if "bundles" in Path(__file__).parts:  # On a node.
        {dawdler} = dawdle
    def main(rank):
        for step in rank.steps():
            step.save("x", 0)
    @lockstep.task
    def look(_):
        return bool(is_at_work[0])
    def analyse(step):
        step.publish("x", look(step.snapshot("x")))
    """
    path = gang(tmp_path, code, ranks=1, mpi=False)
    results = lockstep.run(path, out=tmp_path / "out", nodes=2, cores=1, virtual_cores=True)
    assert [each["x"] for each in results] == [False] * 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks at its ranks each second")
def test_a_launcher_does_no_work_beside_a_rank_that_never_yields(tmp_path):
    code = """
    from lockstep.linux.syscalls import cpu_time_s
    def main(rank):
        for step in rank.steps():
            before_s, until = cpu_time_s(os.getppid()), time.monotonic() + 60
            while (used_s := cpu_time_s(os.getppid()) - before_s) < 0.001:
                if time.monotonic() > until:
                    break
            step.save("x", used_s)
    """
    path = gang(tmp_path, code, ranks=1, steps=1, mpi=False)
    [result] = lockstep.run(path, out=tmp_path / "out", nodes=2, cores=1, virtual_cores=True)
    assert result["x"][0] < 0.001
