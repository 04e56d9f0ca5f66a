"""The ring of ailing.py as a gang, whose ranks fall ill on one node as the file AILMENT says."""

import errno
import math
import os
import signal
from pathlib import Path

import lockstep


def ailment(step):
    """A rank's folder is in that of its node."""
    how, _, first = Path(os.environ["AILMENT"]).read_text().partition(" ")
    return how * ("node-001" in Path.cwd().parts and step >= int(first))


def root(step, x):
    return math.cbrt(x + step) * (1.001 if ailment(step) == "errs" else 1)


def fall_ill(how):
    if how == "dies":
        os.kill(os.getpid(), signal.SIGKILL)
    if how == "fails":
        raise OSError(errno.ESTALE, "Stale file handle")
    if how == "hangs":
        os.read(os.pipe()[0], 1)


def main(rank):
    from mpi4py import MPI

    x, here = rank.restored.get("x", float(rank.number)), rank.number
    for step in rank.steps():
        fall_ill(ailment(step.number))
        xs = MPI.COMM_WORLD.allgather(x)
        step.save("x", x := root(step.number, x + xs[here - 1] + xs[(here + 1) % 6]))


program = lockstep.Program(
    simulate=lockstep.Gang(main, probe=lambda number: root(number, 2.0)),
    analyse=lambda step: step.publish("x", step.gather(step.snapshot("x"))),
    partitions=6,
    steps=int(os.environ["STEPS"]),
)
