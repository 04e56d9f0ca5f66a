"""A rank lends its core to a suspended task while it waits, and only one of them is ever awake."""

import subprocess
import sys

import pytest

PRELUDE = """
import hashlib, mmap, os, subprocess, threading, time
from lockstep.board import GATE_BYTES, Gates, suspended_s
from lockstep.linux import syscalls
from lockstep.worker.gang import baton

os.sched_setaffinity(0, {min(os.sched_getaffinity(0))})
os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
gates, parent = Gates(syscalls.shared_memory("gates", 2 * GATE_BYTES)), os.getpid()
BEGUN, LOOKS, AWAKE, STOP, ENDED, SUSPENDED_MS = range(6)
shared = memoryview(mmap.mmap(-1, 64)).cast("q")
wait = baton.native.sched_yield

def watch_the_rank():
    rank, shared[BEGUN] = syscalls.Thread(parent), True
    while not shared[STOP]:
        shared[AWAKE] += rank.is_runnable()
        shared[LOOKS] += 1

def start(task, core=0):
    if not (child := os.fork()):
        syscalls.die_with_parent(parent)
        gates.join(core)
        gates.enter()
        task()
        gates.hold()
        shared[SUSPENDED_MS], shared[ENDED] = int(1000 * suspended_s()), True
        gates.leave()
        gates.enter()
    gates.offer(core)
    while not shared[BEGUN]:
        time.sleep(0.001)
    return child

def become_host():
    batons = baton.Batons(1)
    baton.lend_through(gates)
    baton.join(batons.fd, 0)
    batons.lend_at(0, 0)
    gates.host(0, True)
    gates.host(1, True)
    while gates.evict(1):
        time.sleep(0.001)
    batons.start([[0]], True)
    baton.wait()
    return batons
"""


def run(script):
    subprocess.run([sys.executable, "-c", PRELUDE + script], check=True, timeout=120)


def test_a_task_stands_still_while_the_rank_computes_and_goes_on_afterwards():
    run("""
guest = syscalls.Thread(start(watch_the_rank))
become_host()
time.sleep(0.05)
looks, until = shared[LOOKS], time.process_time() + 0.2
while time.process_time() < until:
    assert not guest.is_runnable()
assert shared[LOOKS] == looks
shared[STOP] = True
gates.host(0, False)
while not shared[ENDED]:
    time.sleep(0.001)
assert shared[SUSPENDED_MS] >= 200
""")


@pytest.mark.parametrize("core", [0, 1], ids=["its own", "one whose rank never waits"])
def test_a_waiting_rank_and_a_task_take_turns_and_the_other_sleeps_meanwhile(core):
    run(f"""
guest = syscalls.Thread(start(watch_the_rank, {core}))
batons = become_host()
looks, awake, looked, was_awake = 0, 0, shared[LOOKS], shared[AWAKE]
while shared[LOOKS] < looked + 20_000:
    before = shared[LOOKS]
    while shared[LOOKS] == before:
        wait()
    looks, awake = looks + 1, awake + guest.is_runnable()
assert looks > 20 and awake < 0.02 * looks, (awake, looks)
assert shared[AWAKE] - was_awake < 200, shared.tolist()
assert batons.take_waits_s()[0][1] > 0
assert 0 < batons.take_spells() <= batons.waits()[0] and not batons.take_spells()
""")


def test_a_task_that_only_runs_in_waits_gives_the_same_answer():
    run("""
def chain():
    data = bytes(1 << 20)
    return [data := hashlib.sha256(data).digest() * (1 << 15) for _ in range(30)][-1]

def task():
    shared[BEGUN] = True
    while not shared[STOP]:
        time.sleep(0.001)
    shared[LOOKS] = chain() == expected

expected = chain()
start(task)
become_host()
shared[STOP] = True
while not shared[ENDED]:
    wait()
assert shared[LOOKS]
""")


def test_a_loan_ends_although_its_guest_gets_its_own_core_back_meanwhile():
    run("""
def task():
    shared[BEGUN] = True
    while not shared[STOP]:
        pass
    gates.host(1, False)  # As the agent does, when another rank has left that core.
    while True:
        shared[LOOKS] += 1

start(task, core=1)
become_host()
shared[STOP] = True
while not shared[LOOKS]:
    wait()
""")


@pytest.mark.parametrize(
    "company", ["threading.Thread(target=work).start()", "os.fork() or (work(), os._exit(0))"]
)
def test_a_task_with_a_thread_or_a_child_keeps_the_core_until_it_ends(company):
    run(f"""
def work():
    shared[BEGUN] = True
    while not gates.have_refused():
        pass
    time.sleep(0.1)
    shared[STOP] = True

def task():
    {company}
    while not shared[STOP]:
        time.sleep(0.001)

start(task)
become_host()
assert shared[ENDED] and gates.have_refused()
""")


def test_a_rank_gets_its_core_back_from_a_task_that_dies():
    run("""
def task():
    shared[BEGUN] = True
    while not shared[STOP]:
        pass
    os._exit(1)

def agent():
    os.waitpid(child, 0)
    gates.reset(0)
    shared[ENDED] = True

child = start(task)
become_host()
threading.Thread(target=agent).start()
shared[STOP] = True
while not shared[ENDED]:
    wait()
wait()
""")


def test_a_thread_that_an_earlier_task_has_left_asleep_is_no_company():
    run("""
def tasks():
    threading.Thread(target=threading.Event().wait, daemon=True).start()
    threads.wait_for_others()
    gates.leave()
    gates.offer(0)
    gates.enter()
    watch_the_rank()

from lockstep.worker import threads
start(tasks)
become_host()
looks = shared[LOOKS]
while shared[LOOKS] < looks + 100:
    wait()
assert not gates.have_refused()
""")


def test_no_loan_begins_while_the_run_is_being_stopped():
    run("""
start(watch_the_rank)
become_host()
assert not gates.bar(True)
looks, until = shared[LOOKS], time.process_time() + 0.05
while time.process_time() < until:
    wait()
assert shared[LOOKS] == looks
gates.bar(False)
while shared[LOOKS] == looks:
    wait()
""")


def test_a_task_is_not_suspended_with_the_lock_of_the_prints():
    run("""
import fcntl
from lockstep.worker import prints

def chatter():
    shared[BEGUN] = True
    while True:
        prints.write(into, b"."), os.read(out, 1)

out, into = os.pipe()
start(chatter, core=1)
for _ in range(200):
    gates.host(1, True)
    while gates.evict(1):
        time.sleep(0.001)
    fcntl.lockf(into, fcntl.LOCK_EX | fcntl.LOCK_NB), fcntl.lockf(into, fcntl.LOCK_UN)
    gates.host(1, False)
    time.sleep(0.001)
""")


def test_a_rank_that_looks_at_many_links_between_two_yields_still_lends():
    run("""
import ctypes, socket
from lockstep.worker.gang.links import stream

(ours, theirs), link = socket.socketpair(), stream.Stream(1.0)
link.resume(ours, 0)
read, bio = stream._openssl("BIO_read", ctypes.c_int, *[ctypes.c_void_p] * 3), link.bio()
start(watch_the_rank)
become_host()
looks, byte = shared[LOOKS], ctypes.create_string_buffer(1)
while shared[LOOKS] == looks:
    assert all(read(bio, byte, 1) < 0 for _ in range(200))
    wait()
""")
