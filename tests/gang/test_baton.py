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
