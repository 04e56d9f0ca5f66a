"""A long task makes way for those of an overdue result, on real processes."""

import lockstep

# The first node's only core has a task of step 2, which lasts until result 1 is out. That result
# needs the same core, once the other node has seen the task begin.
PROGRAM = """
import os, tempfile, time
from pathlib import Path
import lockstep

HERE = Path({folder!r})

@lockstep.task
def long_advance():
    tempfile.mkdtemp(prefix="began", dir=HERE)
    while not (HERE / "published").exists():
        time.sleep(0.001)
    return 2

@lockstep.task
def look(x, waits):
    while waits and not [*HERE.glob("began*")]:
        time.sleep(0.001)
    return x

def simulate(step):
    step.save("x", long_advance() if (step.number, step.partition) == (2, 0) else step.number)

def analyse(step):
    waits = (step.number, step.partition) == (1, 1)
    step.publish("x", step.gather(look(step.snapshot("x"), waits)))

program = lockstep.Program(simulate=simulate, analyse=analyse, partitions=2, steps={steps})
"""


def test_the_first_result_after_a_resume_does_not_wait_for_a_task_of_a_later_step(tmp_path):
    path, values = tmp_path / "sim.py", []
    options = {"out": tmp_path / "out", "virtual_cores": True, "policy": "auto:no-ship"}
    for steps in (1, 4):
        path.write_text(PROGRAM.format(folder=str(tmp_path), steps=steps))
        values.clear()
        for line in lockstep.run(path, nodes=2, cores=1, **options):
            values.append(line["x"])
            if line["step"] == 1:
                (tmp_path / "published").touch()
    assert values == [[step, step] for step in range(4)]
    assert len([*tmp_path.glob("began*")]) == 1
