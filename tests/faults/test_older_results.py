"""Results that were published long ago: where they are at risk, and what the loss of one costs."""

import random

import pytest
from msgspec import structs

from lockstep.client import access
from lockstep.cluster import admin
from lockstep.protocol import homes
from lockstep.protocol.record import Kind, Phase
from tests.cluster import rig
from tests.faults import disks
from tests.faults.lab import Lab, Shape
from tests.faults.test_errors_and_exits import lines
from tests.faults.test_two_histories import when
from tests.waiting import eventually

pytestmark = pytest.mark.sandboxed

COUNTING = """
import os, time
import lockstep

@lockstep.task
def count(before):
    time.sleep(0.02)
    return before + 1

@lockstep.task
def measure(number, value):
    while os.path.exists(f"{folder}/hold-{{number}}"):
        time.sleep(0.05)
    return value

def analyse(step):
    step.publish("counts", measure(step.number, step.gather(step.snapshot("count"))))
    if step.number == 5:
        step.publish("frame", bytes(1_100_000))  # So large that it has a file of its own.

program = lockstep.Program(
    start=lambda step: step.save("count", 0),
    simulate=lambda step: step.save("count", count(step.previous("count"))),
    analyse=analyse,
    partitions=4,
    steps={steps},
)
"""


def submit(lab, steps, **options):
    (program := lab.folder / "counting.py").write_text(
        COUNTING.format(folder=lab.folder, steps=steps)
    )
    return lab.cluster.submit(program, **options)


def await_state(lab, state, *nodes):
    def found():
        return {each.member.name for each in lab.cluster.status().nodes if each.state == state}

    eventually(lambda: found().issuperset(nodes), 120)


def test_silent_homes_of_a_run_that_has_left_them_are_not_called_drained(tmp_path):
    with Lab(tmp_path, Shape("sqlite", cores=1)) as lab:
        run = submit(lab, 10**6, nodes_min=4)
        when(run, lambda status: homes.spread_through(status.record) >= 63)
        run.restart(None, structs.replace(run.pause().record.spec, nodes_min=1, nodes_max=1))
        shrunk = when(run, lambda status: len(status.record.plan.owners) == 1).record.published
        when(run, lambda status: status.record.published > shrunk + 4)
        record = run.pause().record
        left = sorted(set(lab.nodes) - record.plan.layouts[-1].all_holders)
        keys = [record.key(Kind.RESULT, step, 0) for step in range(64)]
        assert left in [sorted(homes.homes_of(record, key)) for key in keys]

        with lab.down(*left):
            await_state(lab, "silent", *left)
            for node in left:
                refusal = rig.lockstep("drain", node, "--cluster", lab.access, check=False)
                assert refusal.returncode == 1 and f"in run {run.id} at risk" in refusal.stderr
            said = rig.lockstep("drain", "--give-up", left[0], "--cluster", lab.access).stdout
            assert f"in run {run.id}" in said
        await_state(lab, "drained", *left)
        with lab.down(*left):
            run.fetch(tmp_path / "out")
        assert len(lines(tmp_path / "out")) == record.published + 1


def test_snapshots_are_deleted_again_after_a_lone_machine_has_lost_a_result(tmp_path):
    with Lab(tmp_path, Shape("sqlite", nodes=2)) as lab:
        (hold := tmp_path / "hold-10").touch()
        operator, run = access.find(lab.access), submit(lab, 60, nodes_min=2)
        when(run, lambda status: (status.record.published, status.record.saved) == (9, 12))
        with lab.down("n0"):
            lab.replace_disk("n0", old=False)
            [result] = lab.disk("n1").glob("runs/*/results/large/5-0-*")
            disks.scramble(result, random.Random(0))
            await_state(lab, "silent", "n0")
            admin.give_up(operator, "n0")
            when(run, lambda status: status.record.degraded)
            hold.unlink()
            assert when(run, lambda status: status.record.published == 12).record.thin == 12
        admin.drain(operator, "n0", draining=False)

        assert when(run, lambda status: status.record.phase.stopped).record.phase is Phase.FINISHED
        for disk in map(lab.disk, lab.nodes):
            eventually(lambda d=disk: all(c.manifest.key.step > 55 for c in disks.copies(d)))
        fetch = ("fetch", run.id, tmp_path / "out", "--cluster", lab.access)
        assert "step 5 is gone" in rig.lockstep(*fetch, check=False).stderr
        assert len(lines(tmp_path / "out")) == 59
