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


@pytest.mark.parametrize(
    "habit",
    [
        "pass",
        "signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())",
        "own = os.getpid(); os.fork() or (syscalls.die_with_parent(own), spin(), os._exit(0))",
    ],
    ids=["alone", "deaf", "with a child"],
)
def test_one_that_never_sleeps_makes_way_too_and_never_runs_beside_it(habit):
    run(f"""
import asyncio, signal
from lockstep.node.gates import Gatekeeper

gates, RELEASED = (keeper := Gatekeeper(1)).gates, SUSPENDED_MS + 1

def hold_the_lock():
    shared[BEGUN] = True
    while not shared[STOP]:
        pass
    for _ in range(3):  # Each time the host must get its core back, and lose it again.
        before_s, looks = suspended_s(), shared[LOOKS]
        while shared[LOOKS] == looks:
            pass
        shared[AWAKE] += suspended_s() == before_s
    shared[RELEASED] = True
    while True:
        pass

def spin():
    while not shared[RELEASED]:
        shared[LOOKS] += 1

def spin_for_the_lock():
    {habit}
    shared[BEGUN] = shared[STOP] = True
    spin()

async def serve():
    while not shared[ENDED]:
        keeper.relieve(0, host, guest, 1)
        await asyncio.sleep(0.001)
        while 1 in keeper.shut:
            await asyncio.sleep(0.001)
        await asyncio.sleep(0.02)
    keeper.end_relief(0)

guest = start(hold_the_lock)
keeper.close([0])
while gates.evict(0):
    time.sleep(0.001)
shared[BEGUN] = False
host = start(spin_for_the_lock, 1)
asyncio.run(serve())
assert not shared[AWAKE] and keeper.shut == {{0}} and gates.is_suspended(0)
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


def test_a_task_that_blocks_the_signal_is_found_out():
    run("""
def task():
    signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
    shared[BEGUN] = True
    while signal.SIGRTMAX - 3 not in signal.sigpending():
        time.sleep(0.001)

import signal
start(task)
become_host()
while not gates.have_refused():
    time.sleep(0.001)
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


def test_a_task_gets_the_lock_of_the_task_that_it_has_suspended():
    run("""
import asyncio, fcntl, tempfile
from lockstep.node.gates import Gatekeeper

keeper, log = Gatekeeper(1), tempfile.NamedTemporaryFile()
gates = keeper.gates

def hold_the_lock():
    with open(log.name) as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        watch_the_rank()
    while True:
        shared[LOOKS] += 1

async def serve():
    while syscalls.has_runnable_thread(host):
        await asyncio.sleep(0.001)
    keeper.relieve(0, host, guest, 1)
    while not shared[ENDED]:
        await asyncio.sleep(0.001)
    keeper.end_relief(0)

guest = start(hold_the_lock)
keeper.close([0])
while gates.evict(0):
    time.sleep(0.001)
shared[STOP] = True
if not (host := os.fork()):
    fcntl.flock(log, fcntl.LOCK_EX)
    shared[ENDED] = True
    os._exit(0)
asyncio.run(serve())
while syscalls.Thread(guest).is_runnable():
    time.sleep(0.001)
assert gates.is_suspended(0)
""")


@pytest.mark.parametrize(
    "company", ["threading.Thread(target=work).start()", "os.fork() or (work(), os._exit(0))"]
)
def test_a_task_is_frozen_with_its_company_and_goes_on_afterwards(company):
    run(f"""
from lockstep.node.gates import Gatekeeper

gates = (keeper := Gatekeeper(2)).gates

def work():
    shared[BEGUN] = True
    while not shared[STOP]:
        shared[LOOKS] += 1
    shared[AWAKE] = True

def task():
    {company}
    while not shared[AWAKE]:
        time.sleep(0.001)

guest = start(task)
keeper.close([0])
while keeper.evict(0, guest):
    time.sleep(0.001)
looks, shared[STOP] = shared[LOOKS], True
time.sleep(0.2)
assert (shared[LOOKS], shared[AWAKE]) == (looks, False)
keeper.open(0, guest)
while not shared[ENDED]:
    time.sleep(0.001)
assert shared[SUSPENDED_MS] >= 200
""")
