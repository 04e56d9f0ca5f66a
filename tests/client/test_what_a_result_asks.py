"""`run_ended` and `run_failed` mean the same as a number, an array or what was gathered."""

import numpy as np
import pytest

import lockstep


def results(name, value):
    program = lockstep.Program(
        simulate=id, analyse=lambda step: step.publish(name, value), partitions=1, steps=8
    )
    return [*lockstep.run_inline(program)]


@pytest.mark.parametrize("name", ["run_ended", "run_failed"])
@pytest.mark.parametrize(
    "value", [np.array([False]), np.zeros((2, 2)), [False, None, ""], {"a": 0}]
)
def test_false_flags_ask_for_nothing(name, value):
    assert len(results(name, value)) == 8


@pytest.mark.parametrize("value", [True, np.array([False, True]), ["", "too hot"]])
def test_one_true_flag_asks(value):
    assert len(results("run_ended", value)) == 5
    with pytest.raises(lockstep.ProgramError, match=r"run_failed|too hot"):
        results("run_failed", value)
