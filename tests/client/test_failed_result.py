"""A result that reports a failure is published, and the run then fails."""

import json

import pytest

import lockstep
from lockstep.protocol.result import failure_in
from tests.client.programs import xs

PROGRAM = """
import lockstep

def simulate(step):
    step.save("x", step.number)

def analyse(step):
    step.publish("x", step.number)
    if step.number == 1:
        step.publish("run_failed", "the sample has burnt")

program = lockstep.Program(simulate=simulate, analyse=analyse, partitions=1, steps={steps})
"""


@pytest.mark.parametrize(("steps", "tries"), [(2, 2), (20, 1)])
def test_the_run_fails_after_that_result_even_if_it_is_the_last(steps, tries, tmp_path):
    (path := tmp_path / "burnt.py").write_text(PROGRAM.format(steps=steps))
    out = tmp_path / "out"
    for _ in range(tries):
        with pytest.raises(lockstep.RunFailed, match=r"^the sample has burnt$"):
            lockstep.run(path, out=out, nodes=2, cores=1, virtual_cores=True).wait()
        assert xs(out) == [0, 1]
        assert json.loads((out / "summary.json").read_text())["phase"] == "failed"


@pytest.mark.parametrize(
    "line", [b'{"a":{"run_failed":"no"}}', b'{"run_failed":null}', b'{"a":"run_failed"}', b"{"]
)
def test_only_a_text_under_that_name_counts(line):
    assert not failure_in(line)
