"""Every task reads an input file. In step 4 one node's copy of it goes bad, once."""

import os
from pathlib import Path

import lockstep

ONE = lockstep.input_file("one.txt")


@lockstep.task
def add(total, step):
    if step == 4 and not (struck := Path(os.environ["ROTTING_MARK"])).exists():
        struck.touch()
        ONE.write_text("3")
    return total + int(ONE.read_text())


def start(step):
    step.save("total", 0)


def simulate(step):
    step.save("total", add(step.previous("total"), step.number))


def analyse(step):
    step.publish("totals", step.gather(step.snapshot("total")))


program = lockstep.Program(start=start, simulate=simulate, analyse=analyse, partitions=3, steps=9)
