"""A small program whose results show which version made them."""

import json

from lockstep.output import folder

SMALL = ("--nodes", 2, "--cores", 2, "--virtual-cores")

_TEXT = """
import os, time
import lockstep
{head}

@lockstep.task
def advance(x, step):
    while step >= {gated} and not os.path.exists({gate!r}):
        time.sleep(0.01)
    return x + {rate}

@lockstep.task
def text(x):
    print("saw", x)
    return b"%d" % x

def start(step):
    step.save("x", 0)

def simulate(step):
    step.save("x", advance(step.previous("x"), -1 if step.partition else step.number))

def analyse(step):
    x = step.reduce(max, step.snapshot("x"))
    step.publish("x", x)
    step.publish("text", text(x))

program = lockstep.Program(
    start=start, simulate=simulate, analyse=analyse, partitions=2, steps={steps}, {more}
)
"""


def model(place, rate, steps, more="", head="", gated=1 << 30, name="model"):
    """From the step `gated` on, one task waits until the file `gate` exists beside it."""
    path, gate = place / f"{name}.py", str(place / "gate")
    fields = {"rate": rate, "steps": steps, "more": more, "head": head, "gated": gated}
    path.write_text(_TEXT.format(gate=gate, **fields))
    return path


def xs(out):
    return [json.loads(line)["x"] for line in folder.whole_lines(out / folder.RESULTS)]


def keep_lines(out, count):
    path = out / folder.RESULTS
    path.write_bytes(b"".join(path.read_bytes().splitlines(keepends=True)[:count]))
