"""P4 where ranks outnumber cores: of those that share a row, only one is awake."""

import subprocess
import sys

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
