"""`step.allsum` gives all partitions one sum, whether the board adds it up or a worker does."""

import functools
import math
import operator

import numpy as np
import pytest

import lockstep
from lockstep.errors import ProgramError
from lockstep.model import step as steps

TURNS = 3


def term(partition, index, turn, shape):
    values = np.random.default_rng([partition, index, turn]).normal(size=shape)
    return values * 10.0 ** (partition % 7) if shape else float(values)


def program(partitions, make, counts=lambda partition: 2):
    def simulate(step):
        def body(state, turn):
            own = [made(step.partition, at, turn, state) for at in range(counts(step.partition))]
            return step.allsum(own)

        step.save("sum", lockstep.task(lambda x: x)(step.repeat(TURNS, body, None)))

    made = lockstep.task(lambda partition, index, turn, _: make(partition, index, turn))
    return lockstep.Program(
        partitions=partitions,
        steps=1,
        start=lambda step: None,
        simulate=simulate,
        analyse=lambda step: step.publish("sums", step.gather(step.snapshot("sum"))),
    )


def sums_of(*args):
    [result] = lockstep.run_inline(program(*args))
    return result["sums"]


@pytest.mark.parametrize("shape", [(), (3,), (2, 2), (600,)])
@pytest.mark.parametrize("partitions", [1, 5, 33, 270])
def test_every_partition_gets_the_same_sum(partitions, shape):
    def counts(partition):
        return (partition + 1) % 3

    first, *others = sums_of(partitions, functools.partial(term, shape=shape), counts)
    terms = [term(p, at, TURNS - 1, shape) for p in range(partitions) for at in range(counts(p))]
    np.testing.assert_allclose(first, np.apply_along_axis(math.fsum, 0, terms), atol=1e-6)
    assert others == [first] * (partitions - 1)


@pytest.mark.parametrize("shape", [(), (3,)])
def test_the_board_adds_in_the_order_of_the_partitions_as_a_worker_would(monkeypatch, shape):
    add, make = (
        functools.partial(functools.reduce, operator.add),
        functools.partial(term, shape=shape),
    )
    expected = add(add(make(p, at, TURNS - 1) for at in range(2)) for p in range(9))
    wider = np.longdouble if shape else np.float64  # Which only a worker can read.
    assert sums_of(9, lambda *args: wider(make(*args)))[0] == np.array(expected).tolist()
    monkeypatch.setattr(steps, "_add_up", operator.index)  # It would fail.
    assert sums_of(9, make)[0] == np.array(expected).tolist()


@pytest.mark.parametrize(
    ("make", "message"),
    [
        (lambda partition, *_: np.ones(2 + partition), r"one shape, not of \(2,\) and \(3,\)"),
        (lambda partition, *_: np.ones((2, 3) if partition else (3, 2)), "one shape"),
        (lambda *_: "12345", "real numbers"),
        (lambda *_: np.ones(2, complex), "real numbers"),
    ],
)
def test_blocks_that_do_not_add_up_are_refused(make, message):
    with pytest.raises(ProgramError, match=message):
        sums_of(2, make)


def test_a_cluster_gives_the_same_sums_and_says_how_many_cores_it_has(tmp_path):
    (path := tmp_path / "program.py").write_text(
        """
import numpy as np
import lockstep

@lockstep.task(outputs=2)
def advance(partition, total, totals):
    x = float(np.sin(total + partition + totals.sum()))
    return x, np.array([x, x * x])

def simulate(step):
    def body(state, turn):
        return [step.allsum([each]) for each in advance(step.partition, *state)]
    step.save("x", step.repeat(100, body, [step.previous("x"), np.zeros(2)])[0])

def analyse(step):
    step.publish("x", step.gather(step.snapshot("x")))
    step.publish("cores", step.cores)

program = lockstep.Program(
    partitions=40, steps=3, start=lambda s: s.save("x", 0.0), simulate=simulate, analyse=analyse
)
"""
    )
    found = [*lockstep.run(path, out=tmp_path / "out", nodes=3, cores=2, virtual_cores=True)]
    inline = [*lockstep.run_inline(path)]
    assert [each["x"] for each in found] == [each["x"] for each in inline]
    assert (found[-1]["cores"], inline[-1]["cores"]) == (6, 1)
