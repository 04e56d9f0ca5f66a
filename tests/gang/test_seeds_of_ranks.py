"""Ranks begin with the seeds that their program has set, and else each with its own."""

import json
import random

import numpy as np
import pytest

import lockstep
from tests.cluster import rig

PROGRAM = """
import random, numpy as np, lockstep

def seed():
    np.random.seed(42), random.seed(42)

{top}
np.random.random(), random.random()

def main(rank):
    for step in rank.steps():
        step.save("x", [np.random.random(), random.random()])

program = lockstep.Program(
    simulate=lockstep.Gang(main, mpi=False), warm_up={warm_up}, partitions=2, steps=1,
    analyse=lambda step: step.publish("x", step.gather(step.snapshot("x"))),
)
"""


@pytest.fixture(params=["inline", "on nodes"])
def drawn(request, tmp_path):
    def run(top="", warm_up="dict"):
        (file := tmp_path / "draw.py").write_text(PROGRAM.format(top=top, warm_up=warm_up))
        if request.param == "inline":
            result = json.loads(rig.lockstep("run", file, "--inline").stdout)
        else:
            [result] = lockstep.run(
                file, out=tmp_path / "out", nodes=2, cores=1, virtual_cores=True
            )
        return result["x"]

    return run


@pytest.mark.parametrize(("where", "draws"), [({"top": "seed()"}, 2), ({"warm_up": "seed"}, 1)])
def test_a_programs_seeds_hold_in_each_rank(drawn, where, draws):
    generators = np.random.RandomState(42), random.Random(42)
    numbers = [[each.random() for each in generators] for _ in range(draws)]
    assert drawn(**where) == [numbers[-1]] * 2


def test_without_a_seed_each_rank_draws_its_own(drawn):
    assert len({*np.ravel(drawn())}) == 4
