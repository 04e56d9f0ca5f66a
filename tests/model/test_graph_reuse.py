"""A graph is declared again only when it may differ, and results are as if it always were."""

from collections import Counter

import pytest

import lockstep

STEPS = 80
PROGRAM = """
import os
import numpy as np
import lockstep

def note(what, step):
    with open({log!r}, "a") as file:
        file.write(what + "\\n")

mix = lockstep.task(lambda *values: hash(values) % 1_000_003)
tenth = lockstep.task(lambda number: number // 10)

def start(step):
    step.save("x", step.partition)
    step.save("slow", 0)

def simulate(step):
    note("simulate", step)
    x = step.repeat(2, lambda x, _: mix(x, step.counter, *step.exchange(x)), step.previous("x"))
    step.save("x", mix(x, {extra}))
    step.save("slow", tenth(step.counter))
    step.save("number", step.counter)
    {more}

def analyse(step):
    note("analyse", step)
    before = step.carried("all") if step.when(bool) else 0
    step.carry("all", every := mix(before, step.snapshot("x")))
    step.publish("x", step.gather([every, step.snapshot("number")]))

program = lockstep.Program(
    partitions=4, steps={steps}, start=start, simulate=simulate, analyse=analyse,
    neighbours=lockstep.ring,
)
"""


def run(folder, extra, more=""):
    path, log = folder / "program.py", folder / "log"
    path.write_text(PROGRAM.format(log=str(log), steps=STEPS, extra=extra, more=more))
    found = [*lockstep.run(path, out=folder / "out", nodes=2, cores=1, virtual_cores=True)]
    calls = Counter(log.read_text().split())
    return path, found, {name: count / 4 / STEPS for name, count in calls.items()}


@pytest.mark.parametrize(
    ("extra", "more"),
    [
        ("0", ""),
        ("step.when(lambda number: number % 20 == 7)", ""),
        ("sum([step.when(lambda number: number % n == 7) for n in (20, 900)])", ""),
        ("step.previous('slow').value", ""),
        ("step.when(lambda n: n > 30 and step.when(lambda m: m % 20 == 7))", ""),
        ("len(step.names)", "if step.when(lambda number: number > 30): step.save('late', 1)"),
        (
            "'rows' in step.names and step.rows_at_most('rows')",
            "step.save('rows', lockstep.task(np.zeros)(step.counter))",
        ),
    ],
)
def test_a_graph_is_reused_only_while_it_holds(tmp_path, extra, more):
    path, found, shares = run(tmp_path, extra, more)
    assert found == [*lockstep.run_inline(path)]
    assert shares["simulate"] < 0.5
    assert shares["analyse"] < 0.5


@pytest.mark.parametrize("extra", ["step.number * 0", "int.from_bytes(os.urandom(7))"])
def test_a_function_that_reads_the_number_or_varies_is_called_for_every_step(tmp_path, extra):
    assert run(tmp_path, extra)[2]["simulate"] >= 1
