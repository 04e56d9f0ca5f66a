"""A ring of cube roots, whose tasks fall ill on one node as the file AILMENT says."""

import errno
import math
import os
import signal
import time
from pathlib import Path

import lockstep


def ailment():
    """A worker's folder is in that of its node."""
    return Path(os.environ["AILMENT"]).read_text() * ("node-001" in Path.cwd().parts)


@lockstep.task
def advance(step, own, left, right):
    how, _, first = ailment().partition(" ")
    how *= step >= int(first or 0)
    print(f"advancing step {step}")
    if how == "dies":
        os.kill(os.getpid(), signal.SIGKILL)
    if how == "fails":
        raise OSError(errno.ESTALE, "Stale file handle")
    if how == "hangs":
        time.sleep(600)
    return math.cbrt(own + left + right + step) * (1.001 if how == "errs" else 1)


def simulate(step):
    x = step.previous("x")
    step.save("x", advance(step.number, x, *step.exchange(x)))


program = lockstep.Program(
    start=lambda step: step.save("x", float(step.partition)),
    simulate=simulate,
    analyse=lambda step: step.publish("x", step.gather(step.snapshot("x"))),
    partitions=6,
    steps=int(os.environ["STEPS"]),
    neighbours=lockstep.ring,
)
