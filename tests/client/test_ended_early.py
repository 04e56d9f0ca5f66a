"""The folder of a run that its program has ended before its last step."""

import pytest

import lockstep
from tests.client.programs import xs

PROGRAM = """
import lockstep

def ranks(rank):
    for step in rank.steps():
        if step.number == 2:
            return
        step.save("x", b"%d" % step.number)

simulate = lockstep.Gang(ranks, mpi=False)

def analyse(step):
    step.publish("x", {scale} * step.number)

program = lockstep.Program(simulate=simulate, analyse=analyse, partitions=1, steps={steps})
"""


def run(place, scale=1, steps=100):
    (path := place / "early.py").write_text(PROGRAM.format(scale=scale, steps=steps))
    lockstep.run(path, out=place / "out", nodes=2, cores=1, virtual_cores=True).wait()
    return xs(place / "out")


def test_it_is_finished_for_the_same_program_and_refuses_another(tmp_path):
    assert run(tmp_path, steps=2) == [0, 1]  # So the program that finds the end adds no step.
    assert run(tmp_path) == run(tmp_path) == [0, 1]
    with pytest.raises(lockstep.LockstepError, match="all the steps of another version"):
        run(tmp_path, scale=10)
