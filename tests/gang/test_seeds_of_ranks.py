"""Ranks begin with the seeds that their program has set, and else each with its own."""

import json
import random

import numpy as np
import pytest

import lockstep
from tests.cluster import rig

DRAWS = "first(), second()"
PROGRAM = """
import random, numpy as np, lockstep

def seed():
    np.random.seed(42), random.seed(42)

first, second = np.random.random, random.random
{top}
{draws}

def main(rank):
    for step in rank.steps():
        step.save("x", [first(), second()])

program = lockstep.Program(
    simulate=lockstep.Gang(main, mpi=False), warm_up={warm_up}, partitions=2, steps=1,
    analyse=lambda step: step.publish("x", step.gather(step.snapshot("x"))),
)
"""


@pytest.fixture(params=["inline", "on nodes"])
def drawn(request, tmp_path):
    def run(top="", warm_up="dict", draws=DRAWS):
        (file := tmp_path / "draw.py").write_text(
            PROGRAM.format(top=top, warm_up=warm_up, draws=draws)
        )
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


@pytest.mark.parametrize(
    "make", ["np.random.default_rng({})", "np.random.RandomState({})", "random.Random({})"]
)
def test_only_an_unseeded_generator_of_the_file_is_each_rank_s_own(drawn, make):
    top = f"first, second = {make.format('')}.random, {make.format(1)}.random"
    skipping = "RandomState" in make  # Its draws could not be told from a state that was set.
    own, seeded = zip(*drawn(top=top, draws="" if skipping else DRAWS), strict=True)
    assert len({*own}) == 2 and len({*seeded}) == 1


def test_without_a_seed_each_rank_draws_its_own(drawn):
    assert len({*np.ravel(drawn())}) == 4


@pytest.mark.parametrize(
    "make",
    [
        "(lambda parent: lambda: parent.spawn(1)[0].random())(np.random.default_rng({}))",
        "type('Own', (random.Random,), dict())({}).random",
        pytest.param(
            "np.random.RandomState({}).random",
            marks=pytest.mark.xfail(strict=True, reason="its draws look like a state that was set"),
        ),
    ],
    ids=["spawned", "subclass", "RandomState"],
)
@pytest.mark.parametrize("drawn", ["inline"], indirect=True)
def test_other_unseeded_generators_that_the_file_has_used_are_each_rank_s_own(drawn, make):
    own, seeded = zip(*drawn(f"first, second = {make.format('')}, {make.format(1)}"), strict=True)
    assert len({*own}) == 2 and len({*seeded}) == 1
