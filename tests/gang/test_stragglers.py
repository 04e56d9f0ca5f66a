"""What a launcher makes of a rank that does not wait for others."""

import contextlib
import subprocess
import sys
import time

import pytest

from lockstep.errors import ProgramError
from lockstep.worker.gang.stragglers import Stragglers, await_helpers
from tests.waiting import eventually

BLOCKS, SLEEPS, COMPUTES = "input()", "import time; time.sleep(999)", "while 1: pass"
READS = "import os\nwhile 1: print(len(os.read(0, 1)), flush=True)"


@contextlib.contextmanager
def rank(code):
    command, pipe = [sys.executable, "-Sc", f"print(flush=True)\n{code}"], subprocess.PIPE
    with subprocess.Popen(command, stdin=pipe, stdout=pipe, bufsize=0) as process:
        process.stdout.readline()
        try:
            yield process
        finally:
            process.kill()


@pytest.mark.parametrize(
    ("code", "is_steady", "weight"),
    [(BLOCKS, False, 1), (SLEEPS, False, 1 / 8), (COMPUTES, True, 1 / 8), (COMPUTES, False, 0)],
    ids=["blocks", "sleeps", "spins", "computes"],
)
def test_a_rank_counts_as_stuck_by_what_it_does(code, is_steady, weight, monkeypatch):
    clock = iter(range(10**6))
    fake = type("Time", (), {"monotonic": lambda: next(clock) / 64})
    monkeypatch.setattr("lockstep.worker.gang.stragglers.time", fake)
    with rank(code) as process:
        watch = Stragglers({3: 0}, 4, is_steady, is_launch=False)

        def holds():
            before = watch.look({3: process.pid}, {3: 0})
            time.sleep(0.1)
            after = watch.look({3: process.pid}, {3: 0})
            is_seen = after.computing == (code == COMPUTES) / 4
            return is_seen and after.stuck_s == before.stuck_s * bool(weight) + weight / 64

        eventually(holds)


def test_no_rank_is_stuck_while_one_reads_and_none_that_waits_is_a_straggler():
    with rank(BLOCKS) as blocked, rank(READS) as reader:
        watch, pids = Stragglers({0: 0, 1: 0}, 2, False, False), {0: blocked.pid, 1: reader.pid}
        for _ in range(3):
            reader.stdin.write(b"x")
            reader.stdout.readline()
            assert watch.look(pids, {0: 0, 1: 0}).stuck_s == 0
        assert watch.look(pids, {0: 1, 1: 1}) is None


def test_a_helper_that_never_rests_fails_the_run_in_the_end(monkeypatch):
    monkeypatch.setattr("lockstep.worker.gang.stragglers._HELPERS_WORK_S", 2.0, raising=False)
    looks = iter(range(100))
    with rank(COMPUTES) as helper, pytest.raises(ProgramError, match="still at work"):
        await_helpers(lambda: {helper.pid}, lambda seconds: (next(looks), time.sleep(0.05)))
