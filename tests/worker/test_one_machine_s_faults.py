"""What only one machine lacks fails no run that another could serve."""

import pytest

import lockstep
from tests.gang.programs import gang

IS_SICK = """
import sys
IS_SICK = any("/node-001/" in word for word in sys.orig_argv)
"""

TASKS = """
import lockstep

@lockstep.task
def advance(step):
    if IS_SICK and step:
        raise MemoryError
    return step

program = lockstep.Program(
    simulate=lambda step: step.save("x", advance(step.number)),
    analyse=lambda step: step.publish("x", step.gather(step.snapshot("x"))),
    partitions=3,
    steps=3,
)
"""

RANKS = """
import shutil

def run_out_of_memory(rank):
    raise MemoryError

def lose_the_folder_in_memory(rank):
    shutil.rmtree(rank.scratch.parent)
    (rank.scratch / "shared").touch()

def main(rank):
    for step in rank.steps():
        if IS_SICK and step.number:
            %s(rank)
        step.save("x", step.number)
"""


@pytest.mark.parametrize(
    "fault", ["a task's memory", "run_out_of_memory", "lose_the_folder_in_memory"]
)
def test_the_run_goes_on_without_it(tmp_path, fault):
    if fault.isidentifier():
        path = gang(tmp_path, IS_SICK + RANKS % fault, ranks=3, mpi=False)
    else:
        (path := tmp_path / "sim.py").write_text(IS_SICK + TASKS)
    run = lockstep.run(path, out=tmp_path / "out", nodes=3, cores=1, virtual_cores=True)
    assert [line["x"] for line in run] == [[step] * 3 for step in range(3)]
