"""A program whose every result shows which code and which values have made it."""

import json
from pathlib import Path

SMALL = ("--nodes", 2, "--cores", 1, "--virtual-cores")

_TEXT = """
import os, time
import lockstep

rate = lockstep.parameter("rate", 1)

@lockstep.task
def grow(x):
    return x + {gain} * rate

@lockstep.task
def look(xs, number):
    while number >= {held_from} and os.path.exists({hold!r}):
        time.sleep(0.02)
    return xs[0]

def analyse(step):
    step.publish("x", look(step.gather(step.snapshot("x")), step.number))
    step.publish("k", step.steering.get("k", 0))
    {more}

program = lockstep.Program(
    start=lambda step: step.save("x", 0),
    simulate=lambda step: step.save("x", grow(step.previous("x"))),
    analyse=analyse, check_steering=len, partitions=1, steps={steps},
)
"""

_WALK = """
import os, time
import lockstep

def main(rank):
    for step in rank.steps():
        step.save("held", os.path.exists({hold!r}))

@lockstep.task
def look(helds):
    assert not os.path.exists({hold!r}), "not yet"
    return list(helds)

program = lockstep.Program(
    simulate=lockstep.Gang(main, mpi=False, replay=False),
    analyse=lambda step: step.publish("held", look(step.gather(step.snapshot("held")))),
    partitions=lockstep.rank_count(), steps=6,
)
"""


def write(path, steps=3, gain=1, held_from=0, more=""):
    """Its analysis waits from the step `held_from` on, while a file `hold` is beside it."""
    hold = str(path.with_name("hold"))
    path.write_text(_TEXT.format(steps=steps, gain=gain, held_from=held_from, hold=hold, more=more))
    return path


def write_gang(path):
    """Each rank saves whether a file `hold` is beside it. The analysis fails while one is."""
    path.write_text(_WALK.format(hold=str(path.with_name("hold"))))
    return path


def column(out, name="x"):
    lines = Path(out, "results.jsonl").read_text().splitlines()
    return [json.loads(line)[name] for line in lines]


def steering(path, *changes):
    """Each change is a step, and the `k` from there on."""
    path.write_text(json.dumps([{"from_step": step, "settings": {"k": k}} for step, k in changes]))
    return path
