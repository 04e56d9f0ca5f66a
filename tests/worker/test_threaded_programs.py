"""Programs that start threads while they load, which a fork would leave behind."""

import pytest

import lockstep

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
