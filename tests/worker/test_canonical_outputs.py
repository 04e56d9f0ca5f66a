"""What a pickle shows of its process puts no step in doubt, and hides no wrong number."""

import numpy as np
import pytest

from lockstep.worker import canonical
from lockstep.worker.encoding import parts_of
from tests.faults.test_two_machines_that_differ import run

PROGRAM = """
from pathlib import Path

import numpy as np
from scipy import interpolate, stats

import lockstep

DATA = lockstep.input_file("sim.py")

class Kinds(set):
    pass

@lockstep.task
def advance():
    is_odd = "node-001" in Path.cwd().parts
    pair = [-1.0, -2.0] if is_odd else [-2.0, -1.0]  # They collide in a set.
    np.full(30, 1.0 + is_odd)  # The next array of this size gets its memory.
    unfilled, x = np.ma.masked_all(30), np.arange(200.0)
    curve = interpolate.UnivariateSpline(x, np.sin(x))
    counts = {{key: 1 + {error} * is_odd for key in set(pair)}}
    return unfilled, curve, stats.norm(1, 2), DATA, lambda: 1, Kinds(pair), counts

program = lockstep.Program(
    simulate=lambda step: step.save("state", advance()),
    analyse=lambda step: step.publish("x", step.number),
    partitions=2,
    steps=3,
)
"""


@pytest.mark.parametrize("error", [0, 1e-9])
def test_two_machines_differ_only_in_values(tmp_path, error):
    done = run(tmp_path, PROGRAM.format(error=error))
    assert (done.returncode, "in doubt" in done.stderr) == (bool(error),) * 2, done.stderr


def test_a_dict_may_hold_itself():
    one, other = {None: 1, 2.0: 2}, {2.0: 2, None: 1}
    one["self"], other["self"] = one, other
    with canonical.outputs(True):
        assert parts_of(one) == parts_of(other) != parts_of({**other, None: 2})


def test_arrays_begin_with_zeros_only_meanwhile_and_outlive_that():
    np.ones(30)
    with canonical.outputs(True):
        made = np.empty(30)
    assert not made.any()
    made.resize(3000, refcheck=False)
    np.ones(30)
    assert np.empty(30).all()
