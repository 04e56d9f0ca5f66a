"""Equal sets count as the same output in any order, and hide no wrong number beside them."""

import pytest

from lockstep.worker import canonical
from lockstep.worker.encoding import parts_of
from tests.faults.test_ailing_nodes import lockstep, published

PROGRAM = """
from pathlib import Path

import lockstep

@lockstep.task
def advance(state):
    is_odd = "node-001" in Path.cwd().parts
    pair = [-1, -2] if is_odd else [-2, -1]  # They collide, so the first to come is the first.
    kinds = {kind}([*pair, *range({size})])
    return {{"kinds": kinds, "x": [x + 1 + {error} * is_odd for x in state["x"]]}}

@lockstep.task
def first(state):
    return state["x"][0]

program = lockstep.Program(
    start=lambda step: step.save("state", {{"x": [0.0] * 20_000}}),
    simulate=lambda step: step.save("state", advance(step.previous("state"))),
    analyse=lambda step: step.publish("x", step.gather(first(step.snapshot("state")))),
    partitions=3,
    steps=3,
)
"""


@pytest.mark.parametrize("kind", [set, frozenset])
def test_only_the_order_of_a_set_does_not_count(kind):
    one, other = ({"a": [kind(each)]} for each in ([0, 8], [8, 0]))
    assert parts_of(one) != parts_of(other)
    with canonical.outputs(True):
        assert parts_of(one) == parts_of(other)
        assert parts_of(kind([1.0, None])) != parts_of(kind([1.0000001, None]))
        assert parts_of([kind([None]), 0, 8]) != parts_of([kind([None]), 8, 0])


@pytest.mark.parametrize("error", [0, 0.001])
@pytest.mark.parametrize(("kind", "size"), [("set", 0), ("frozenset", 30_000)])
def test_a_node_is_set_aside_for_its_numbers_and_not_for_its_order(tmp_path, error, kind, size):
    (tmp_path / "sim.py").write_text(PROGRAM.format(error=error, kind=kind, size=size))
    shape = ("--nodes", 3, "--cores", 1, "--virtual-cores", "--policy", "lend")
    done = lockstep(tmp_path, "run", "sim.py", *shape, "--out", "out")
    assert done.returncode == 0, done.stderr
    assert published(tmp_path) == [[1.0] * 3, [2.0] * 3, [3.0] * 3]
    logs = "".join(path.read_text() for path in (tmp_path / "out/.lockstep").rglob("*.log"))
    assert ("node-001 computed wrong numbers" in logs) == bool(error)
