"""No third machine can judge. Any difference is no success, unless the task says that it varies."""

import pytest

from tests.faults.test_ailing_nodes import lockstep, published

PROGRAM = """
import os, time
from pathlib import Path

import numpy as np

import lockstep

LOADED = {{"at": time.time(), "after": time.process_time()}}

@lockstep.task(varies={varies})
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


def run(folder, program, nodes=2, *options):
    (folder / "sim.py").write_text(program)
    shape = ("--nodes", nodes, "--cores", 1, "--virtual-cores", *options)
    return lockstep(folder, "run", "sim.py", *shape, "--out", "out")


@pytest.mark.parametrize(
    "value",
    [
        "x",
        "int(1e9 * x)",
        "repr(x)",
        "np.full(3, x)",
        '{"node": node, "x": np.full(3, x), "long": "-" * 5000}',
        '[np.array(["Cu"]), np.full(3, x)]',
        '{"S11": np.full((3, 3), x)[:, 0]}',
        "[x, *[0.5] * 10_000]",
    ],
)
def test_any_difference_fails_the_run_and_verify(tmp_path, value):
    done = run(tmp_path, PROGRAM.format(value=value, varies=False))
    assert done.returncode == 1 and "differ on task advance" in done.stderr, done.stderr
    assert published(tmp_path) == [0, 1, 2] and "varies=True" in done.stderr
    assert lockstep(tmp_path, "verify", "out").returncode == 1


@pytest.mark.parametrize(
    ("value", "varies", "nodes"),
    [
        ("[LOADED, os.getpid(), node, np.array([node]), np.full(3, x)]", True, 2),
        ("x", True, 3),
        ("np.random.random()", False, 2),
    ],
    ids=["declared", "outvoted", "random"],
)
def test_a_task_that_says_so_may_vary_and_any_may_be_random(tmp_path, value, varies, nodes):
    done = run(tmp_path, PROGRAM.format(value=value, varies=varies), nodes)
    assert done.returncode == 0 and "doubt" not in done.stderr, done.stderr
    assert lockstep(tmp_path, "verify", "out").returncode == 0


@pytest.mark.parametrize("varies", [True, False])
def test_that_holds_for_a_task_of_a_loop_that_a_step_makes(tmp_path, varies):
    program = PROGRAM.format(value="x", varies=False).replace("@lockstep.task(varies=False)", "")
    loop = f"step.repeat(5, lambda _, turn: lockstep.task(advance, varies={varies})(), 0.0)"
    done = run(tmp_path, program.replace('"state", advance()', f'"state", {loop}'))
    assert (done.returncode, "in doubt" in done.stderr) == (not varies, not varies), done.stderr


def test_a_third_machine_judges_although_it_has_no_partition(tmp_path):
    program = PROGRAM.replace("step.number", 'step.gather(step.snapshot("state"))')
    done = run(tmp_path, program.format(value="x", varies=False), 3, "--policy", "lend")
    assert published(tmp_path) == [[1, 1]] * 3, done.stderr
