"""No third machine can judge. Other numbers are no success, but a task may name its host."""

import pytest

from tests.faults.test_ailing_nodes import lockstep, published

PROGRAM = """
import os, time
from pathlib import Path

import numpy as np

import lockstep

LOADED = {{"at": time.time(), "after": time.process_time()}}

@lockstep.task
def advance():
    node = next(each for each in Path.cwd().parts if each.startswith("node-"))
    x = 1 + 1e-9 * (node == "node-001")
    return {value}

program = lockstep.Program(
    simulate=lambda step: step.save("state", advance()),
    analyse=lambda step: step.publish("x", step.number),
    partitions=2,
    steps=3,
)
"""


@pytest.mark.parametrize(
    ("value", "fails"),
    [
        ("np.full(3, x)", True),
        ('{"node": node, "x": np.full(3, x), "long": "-" * 5000}', True),
        ('[np.array(["Cu"]), np.full(3, x)]', True),
        ('{"S11": np.full((3, 3), x)[:, 0], "node": node}', True),
        ("[LOADED, os.getpid() / 1024]", False),
        ("[node, *[0.5] * 10_000]", False),
        ("node.encode()", False),
        ("np.array([node])", False),
        ("[np.array([node]), node.encode(), 0.5]", False),
        ('{"node": node, "pid": os.getpid(), "x": np.ones(1000), "y": 0.5}', False),
        ("os.getpid()", False),
    ],
)
def test_only_other_numbers_fail_the_run_and_verify(tmp_path, value, fails):
    (tmp_path / "sim.py").write_text(PROGRAM.format(value=value))
    shape = ("--nodes", 2, "--cores", 1, "--virtual-cores")
    done = lockstep(tmp_path, "run", "sim.py", *shape, "--out", "out")
    assert done.returncode == fails, done.stderr
    assert published(tmp_path) == [0, 1, 2]
    assert lockstep(tmp_path, "verify", "out").returncode == fails
    assert ("differ on task advance in their numbers" in done.stderr) == fails


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it may describe the process")
def test_another_plain_float_fails_the_run(tmp_path):
    test_only_other_numbers_fail_the_run_and_verify(tmp_path, "x", True)


def test_a_third_machine_judges_although_it_has_no_partition(tmp_path):
    program = PROGRAM.replace("step.number", 'step.gather(step.snapshot("state"))')
    (tmp_path / "sim.py").write_text(program.format(value="x"))
    shape = ("--nodes", 3, "--cores", 1, "--virtual-cores", "--policy", "lend")
    done = lockstep(tmp_path, "run", "sim.py", *shape, "--out", "out")
    assert published(tmp_path) == [[1, 1]] * 3, done.stderr
