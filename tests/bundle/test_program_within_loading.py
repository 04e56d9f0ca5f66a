"""A program may run another while it loads, as a script's trial does."""

import lockstep
from lockstep.bundle import loading

SOURCE = """
import lockstep

def make(value):
    give = lockstep.task(lambda: value)
    return lockstep.Program(
        simulate=lambda step: step.save("value", give()),
        analyse=lambda step: step.publish("value", step.snapshot("value")),
        partitions=1,
        steps=1,
    )

[tried] = lockstep.run_inline(make({}))
program = make(tried["value"] + 1)
"""


def test_the_inner_program_gets_its_own_tasks(tmp_path):
    for first in (10, 20):
        (path := tmp_path / f"outer{first}.py").write_text(SOURCE.format(first))
        [result] = lockstep.run_inline(loading.load(path))
        assert result["value"] == first + 1
