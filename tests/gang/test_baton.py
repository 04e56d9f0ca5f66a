"""P4 where ranks outnumber cores: of those that share a row, only one is awake."""

import os
import subprocess
import sys
import textwrap

import pytest

from lockstep.linux import preload
from tests.gang.programs import OPEN_MPI, compiled, gang, values

RING = """
import os, time
from lockstep.linux import syscalls
from lockstep.worker.gang import baton

os.sched_setaffinity(0, {min(os.sched_getaffinity(0))})
os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
batons, parent = baton.Batons(2), os.getpid()
child = os.fork()
baton.join(batons.fd, 0 if child else 1)
other = syscalls.Thread(child or parent)
if child:
    while other.is_runnable():
        time.sleep(0.01)
    batons.start([[0, 1]], True)
else:
    syscalls.die_with_parent(parent)
baton.wait()
looks = awake = 0
while not child or syscalls.cpu_time_s(child) < 0.5:  # Neither ever yields.
    looks, awake = looks + 1, awake + other.is_runnable()
print(awake / looks, flush=True)
os._exit(0)
"""


def test_ranks_that_never_yield_take_turns_and_the_other_sleeps_meanwhile():
    assert float(subprocess.check_output([sys.executable, "-c", RING])) < 0.01


# Four ranks on three rows. Each computes and waits at random.
ROAMING = """
import mmap, os, random, time
from lockstep.linux import syscalls
from lockstep.worker.gang import baton

batons, parent = baton.Batons(4), os.getpid()
beats = memoryview(mmap.mmap(-1, 64)).cast("q")
for seat in range(4):
    if not os.fork():
        syscalls.die_with_parent(parent)
        baton.join(batons.fd, seat)
        baton.wait()
        while not beats[4]:
            beats[seat] += 1
            until, waits = time.monotonic() + random.random() / 500, random.random() < 0.4
            while time.monotonic() < until:
                waits and baton.native.sched_yield()
        baton.park()
        baton.wait()
seats, slept = batons._seats, set()
while not seats["is_asleep"].all():
    time.sleep(0.01)
batons.let_roam(True)
batons.start([[0, 1], [2], [3]], False)
for _ in range(300):
    slept.clear()
    while len(slept) < 4:
        slept.update((seats["may_run"] == 0).nonzero()[0])
        time.sleep(0.0002)
beats[4] = True
while not (seats["is_parked"] & seats["is_asleep"]).all():
    time.sleep(0.01)
assert all(beats[:4]) and not seats["may_run"].any()
"""


def test_where_only_some_rows_are_shared_all_ranks_sit_out_in_turn_and_none_is_lost():
    subprocess.run([sys.executable, "-c", ROAMING], check=True, timeout=120)


# Two ranks on one row. One does what a test asks, and the other computes until that has ended.
PAIR = """
import ctypes, mmap, os, select, signal, subprocess, sys, threading, time
from lockstep.linux import syscalls
from lockstep.worker.gang import baton

os.sched_setaffinity(0, {min(os.sched_getaffinity(0))})
batons, libc = baton.Batons(2), ctypes.CDLL(None)
beats = memoryview(mmap.mmap(-1, 8)).cast("q")
parent, child = os.getpid(), os.fork()
baton.join(batons.fd, int(child > 0))
if child:
    baton.wait()
    while not (ended := os.waitpid(child, os.WNOHANG))[0]:
        beats[0] += 1
    os._exit(os.waitstatus_to_exitcode(ended[1]))
syscalls.die_with_parent(parent)
while not batons._seats["is_asleep"][1]:
    time.sleep(0.01)
batons.start([[0, 1]], True)
baton.wait()
"""


def in_a_pair(script):
    leaving = " baton.park()\n batons._seats['is_asleep'][0] = True"
    script = f"{PAIR}try:\n{textwrap.indent(script, ' ')}\nfinally:\n{leaving}"
    variables = os.environ | preload.environment()
    subprocess.run([sys.executable, "-c", script], check=True, timeout=120, env=variables)


@pytest.mark.parametrize(
    "call",
    [
        "usleep(200_000)",
        "sleep(1)",
        "nanosleep((ctypes.c_long * 2)(0, 200_000_000), None)",
        "poll(None, 0, 200)",
        "select(0, None, None, None, (ctypes.c_long * 2)(0, 200_000))",
        "epoll_wait(libc.epoll_create(1), ctypes.create_string_buffer(16), 1, 200)",
    ],
    ids=lambda call: call.partition("(")[0],
)
def test_a_sleep_lasts_its_time_and_the_other_rank_has_the_core_meanwhile(call):
    in_a_pair(f"""
began, before = time.monotonic(), beats[0]
assert libc.{call} == 0 and time.monotonic() >= began + 0.2 and beats[0] > before
""")


@pytest.mark.parametrize("call", ["sleep(600)", "poll(None, 0, -1)", "pause()"])
def test_the_program_s_own_signal_still_ends_it(call):
    in_a_pair(f"""
rung = []
signal.signal(signal.SIGALRM, lambda *_: rung.append(True))
signal.setitimer(signal.ITIMER_REAL, 0.2, 0.2)
assert libc.{call} != 0 and rung
signal.setitimer(signal.ITIMER_REAL, 0)
""")


def test_a_poll_sees_what_the_other_rank_s_turn_has_brought():
    in_a_pair("""
with subprocess.Popen(["sh", "-c", "sleep 0.2; echo"], stdout=subprocess.PIPE) as late:
    assert select.select([late.stdout], [], [], 60)[0] == [late.stdout]
""")


@pytest.mark.parametrize(
    "call",
    [
        "os.write(ours.fileno(), data)",
        "ours.send(data)",
        pytest.param(
            "ours.sendmsg([data])", marks=pytest.mark.xfail(strict=True, reason="cut short")
        ),
    ],
    ids=["write", "send", "sendmsg"],
)
def test_all_of_a_large_message_goes_to_a_slow_reader(call):
    in_a_pair(f"""
import socket
(ours, theirs), data = socket.socketpair(), bytes(1 << 22)
subprocess.Popen(["sh", "-c", "sleep 0.2; cat >/dev/null"], stdin=theirs)
assert {call} == len(data)
""")


@pytest.mark.parametrize(
    "solve",
    [
        "os.waitpid(os.fork() or solve() or os._exit(0), 0)",
        "(thread := threading.Thread(target=solve)).start(), thread.join()",
    ],
    ids=["a child", "a thread"],
)
def test_a_rank_keeps_its_core_while_it_waits_for_its_solver(solve):
    in_a_pair(f"""
seen = memoryview(mmap.mmap(-1, 16)).cast("q")

def solve():
    other, until = syscalls.Thread(parent), time.thread_time() + 0.5
    while time.thread_time() < until:
        seen[other.is_runnable()] += 1

{solve}
assert seen[1] < 0.1 * seen[0], seen.tolist()
""")


STEPS = """lockstep_init();
while (!(lockstep_begin_step() & LOCKSTEP_STOP)) {
    MPI_Allreduce(MPI_IN_PLACE, &x, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
    lockstep_put("x", &x, "f8", 0, NULL), lockstep_end_step();
}
return MPI_Finalize();"""


@pytest.mark.parametrize(
    ("script", "mpi"),
    [
        ('sleep 0.05; "$0"; echo', sys.prefix),
        ('"$0" | tee /dev/null', sys.prefix),
        ('"$0"; echo', OPEN_MPI),
    ],
    ids=["a script", "a pipe", "Open MPI"],
)
def test_compiled_ranks_share_cores_behind(cluster, tmp_path, script, mpi):
    pytest.importorskip("mpi4py")
    if mpi is None:
        pytest.skip("there is no Open MPI")
    compiled(tmp_path, STEPS, mpi)
    code = f"def main(rank): rank.execute(['sh', '-c', {script!r}, HERE / 'code'])"
    for _ in range(3):
        run = cluster.submit(gang(tmp_path, code, ranks=6, steps=2))
        assert values(run) == [[6] * 6, [36] * 6]
        assert run.status().record.totals.recoveries == 0
