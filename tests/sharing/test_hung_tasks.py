"""A task that hangs is named to its owner, and to those who wait for its cores."""

import re

import pytest

from benchmarks.sharing.lab import Job, running_lab
from tests.gang.programs import AS_BUNDLED
from tests.sharing.waiting import until
from tests.waiting import eventually

PROGRAM = """
import time
import lockstep

@lockstep.task
def stubborn(hangs):
    time.sleep(600 if hangs else {usual_s})

def simulate(step):
    hangs = {where}
    step.save("x", stubborn(hangs) if {side!r} == "simulation" else hangs)

def analyse(step):
    x = step.snapshot("x")
    step.publish("x", step.reduce(lambda a, b: a, stubborn(x) if {side!r} == "analysis" else x))

program = lockstep.Program(simulate=simulate, analyse=analyse, partitions=4, steps=1000)
"""

PATIENT = """
import os, tempfile, time
from pathlib import Path
import lockstep

@lockstep.task
def wait(partition):
    note = tempfile.mkdtemp(prefix=f"began-{{partition}}-{{os.getppid()}}-", dir={folder!r})
    while not Path({folder!r}, "end").exists():
        time.sleep(0.05)
    Path(note, "ended").touch()
    return 1

program = lockstep.Program(
    simulate=lambda step: step.save("x", wait(step.partition)),
    analyse=lambda step: step.publish("x", step.reduce(lambda a, b: a + b, step.snapshot("x"))),
    partitions=2,
    steps=1,
)
"""

ONCE = """
import os, time
import lockstep

class Values(dict):
    def items(self):
        if self["n"] == 3 and not os.path.exists({mark!r}):
            os.mkdir({mark!r})
            time.sleep(3600)
        return super().items()

    def __reduce__(self):  # So that only the packing calls `items`.
        return Values, (dict(n=self["n"]),)

program = lockstep.Program(
    simulate=lambda step: step.save("x", step.number),
    analyse=lambda step: step.publish_all(values(step.reduce(max, step.snapshot("x")))),
    partitions=2,
    steps=6,
)

@lockstep.task
def values(n):
    return Values(n=n)
"""


@pytest.fixture(scope="module")
def lab():
    with running_lab(2, 2) as lab:
        yield lab


def submit(lab, **settings):
    (path := lab.folder / "hog.py").write_text(PROGRAM.format(**settings))
    return lab.user("ada").submit(path)


def reason(run, start):
    return until(lambda: run.status().reason, lambda text: text.startswith(start))


@pytest.mark.parametrize(
    ("side", "step", "usual_s"),
    [("simulation", 0, 0), ("analysis", 5, 0), ("simulation", 5, 0.15)],
    ids=["in the first step", "a short task", "a long task"],
)
def test_its_owner_is_told_the_task_its_place_and_its_age(lab, side, step, usual_s):
    where = f"(step.number, step.partition) == ({step}, 2)"
    run = submit(lab, side=side, usual_s=usual_s, where=where)
    try:
        text = reason(run, f"long task: {side} task stubborn (step {step}, partition 2, on node-00")
        assert re.search(r"has run for \d+ s", text) and "efficiency" not in text
    finally:
        run.cancel()


def test_the_packing_of_a_result_is_also_started_elsewhere_if_it_hangs(lab, tmp_path):
    (path := tmp_path / "once.py").write_text(ONCE.format(mark=str(tmp_path / "hung")))
    run = lab.user("ada").submit(path, nodes_min=2)
    try:
        eventually(lambda: run.status().record.phase.stopped, 300)
        assert [result["n"] for result in run] == [*range(6)] and (tmp_path / "hung").exists()
    finally:
        run.cancel()


def test_those_who_wait_are_told_too_and_go_on_once_it_is_cancelled(lab):
    hog = submit(lab, side="simulation", usual_s=0.15, where="step.number == 3")
    reason(hog, "long task")
    until(lambda: all(node.busy == 1 for node in lab.admin.status().nodes))
    waiting = lab.submit("bob", job := Job(4, 3, task_s=0.01))
    text = reason(waiting, f"waiting for cores: run {hog.id} holds 2 of 2 cores on node-00")
    assert "task stubborn (step 3, partition " in text
    hog.cancel()
    lab.check(waiting, job)


def test_they_go_on_without_a_cancel_and_a_long_task_then_ends_as_it_would_have(tmp_path):
    with running_lab(2, 1) as lab:
        (path := tmp_path / "patient.py").write_text(
            AS_BUNDLED + PATIENT.format(folder=str(tmp_path))
        )
        patient = lab.user("ada").submit(path, nodes_min=2)
        until(lambda: len([*tmp_path.glob("began-*")]) == 2)
        waiting = lab.submit("bob", job := Job(2, 3, task_s=0.01))
        eventually(lambda: waiting.status().record.published == 2, 300, every_s=0.5)
        lab.check(waiting, job)
        first = [*tmp_path.glob("began-*")]
        (tmp_path / "end").touch()
        assert [result["x"] for result in patient.results()] == [2]
        assert len(first) == 2 and all((each / "ended").exists() for each in first)
        # The other node may repeat a task that has ended, to compare the two.
        places = [each.name.rpartition("-")[0] for each in tmp_path.glob("began-*")]
        assert len(places) == len({*places}) and patient.status().record.totals.recoveries == 0


def test_near_empty_steps_blame_no_node_that_is_slow():
    with running_lab(2, 1, slow={1: 4}) as lab:
        run = lab.submit("ada", Job(2, 100_000, task_s=1e-5))
        eventually(lambda: run.status().record.published >= 300, 400, every_s=0.1)
        assert "slow node" not in run.status().reason
