"""A test can stop either program before any step, and so strike in an exact state.

Every step and every analysis mixes in fresh random bytes, so nothing is computed twice unseen.
The input file gates.txt names a folder. A file in it, "simulation" or "analysis", holds the first
step that must wait.
"""

import contextlib
import hashlib
import os
import time
from pathlib import Path

import lockstep

GATES = Path(lockstep.input_file("gates.txt").read_text())


@lockstep.task
def wait(side, step, _after):
    """Only one of each side holds a core at a time, as it comes after the step before."""
    time.sleep(0.05)
    with contextlib.suppress(FileNotFoundError):
        while step >= int((GATES / side).read_text()):
            time.sleep(0.02)


@lockstep.task
def draw(*inputs):
    return hashlib.sha256(repr(inputs).encode() + os.urandom(16)).digest()


@lockstep.task
def combine(states):
    return hashlib.sha256(b"".join(states)).hexdigest()


def gate(step, side, after):
    return step.broadcast(None if step.partition else wait(side, step.number, after))


def start(step):
    step.save("state", draw())


def simulate(step):
    state = step.previous("state")
    step.save("parent", state)
    step.save("state", draw(state, *step.exchange(state), gate(step, "simulation", state)))


def analyse(step):
    before = step.carried("sample")
    sample = draw(before, step.snapshot("state"), gate(step, "analysis", before))
    step.carry("sample", sample)
    step.publish("sample", combine(step.gather(sample)))
    for name in ("state", "parent"):
        step.publish(name, combine(step.gather(step.snapshot(name))))


program = lockstep.Program(
    start=start,
    simulate=simulate,
    analyse=analyse,
    partitions=8,
    steps=100_000,
    neighbours=lockstep.ring,
)
