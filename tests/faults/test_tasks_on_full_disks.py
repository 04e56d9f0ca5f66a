"""A task that finds its node's disk full waits for room, as Lockstep's own writes do."""

import contextlib
import re
import threading
import time

import pytest

import lockstep
from lockstep.client.leader import Leader
from lockstep.cluster.local.local import LocalCluster
from tests.cluster.rig import synthetic
from tests.faults import sandbox
from tests.waiting import eventually

pytestmark = [
    pytest.mark.sandboxed,
    pytest.mark.skipif(not sandbox.available(), reason="no user namespaces"),
]

PROGRAM = """
import time
from pathlib import Path

import numpy as np

import lockstep

def advance(number):
    folder = Path({folder!r})
    while number == 2 and not (folder / "full").exists():
        time.sleep(0.01)
    try:
        np.save(folder / "disk" / f"{{number}}.npy", np.zeros(1 << 19))
    except OSError:
        (folder / "refused").touch()
        raise
    return number

def tasks(step):
    step.save("x", lockstep.task(advance)(step.number))

def main(rank):
    for step in rank.steps():
        step.save("x", advance(step.number))

program = lockstep.Program(
    simulate={simulate},
    analyse=lambda step: step.publish("x", step.gather(step.snapshot("x"))),
    partitions=2,
    steps=4,
)
"""


@pytest.mark.parametrize(
    "simulate", ["tasks", "lockstep.Gang(main, mpi=False)"], ids=["tasks", "gang"]
)
def test_a_run_whose_own_write_meets_a_full_disk_goes_on_when_there_is_room(tmp_path, simulate):
    sandbox.mount_small_disk(disk := tmp_path / "disk", 128 << 20)
    (path := tmp_path / "sim.py").write_text(
        PROGRAM.format(folder=str(tmp_path), simulate=simulate)
    )
    with LocalCluster(tmp_path / "state", 2, 1, virtual=True, data=disk) as local:
        run = lockstep.Cluster(Leader(local.access, 120)).submit(path, nodes_min=2)
        eventually(lambda: run.status().record.saved == 1)
        with contextlib.suppress(OSError):
            (disk / "filler").write_bytes(bytes(128 << 20))
        (tmp_path / "full").touch()
        eventually((tmp_path / "refused").exists)
        until = time.monotonic() + 60  # The fault lasts for longer than all of a task's tries.
        status = eventually(run.status, holds=lambda s: s.record.error or time.monotonic() > until)
        assert not status.record.error
        eventually(lambda: "is full" in run.status().reason)
        (disk / "filler").unlink()
        assert [result["x"][0] for result in run] == [0, 1, 2, 3]


@pytest.mark.parametrize(
    "simulate", ["tasks", "lockstep.Gang(main, mpi=False)"], ids=["tasks", "gang"]
)
def test_a_run_that_fills_the_disk_itself_fails_with_its_error(tmp_path, simulate):
    sandbox.mount_small_disk(disk := tmp_path / "disk", 128 << 20)
    runaway = "while number == 2: (folder / 'disk/log').open('ab', 0).write(bytes(1 << 20))"
    program = PROGRAM.format(folder=str(tmp_path), simulate=simulate)
    (path := tmp_path / "sim.py").write_text(re.sub(r"np\.save.*", runaway, program))
    (tmp_path / "full").touch()
    with LocalCluster(tmp_path / "state", 2, 1, virtual=True, data=disk) as local:
        run = lockstep.Cluster(Leader(local.access, 120)).submit(path, nodes_min=2)
        assert "No space left" in eventually(lambda: run.status().record.error, 100)


@pytest.mark.parametrize(
    "simulate", ["tasks", "lockstep.Gang(main, mpi=False)"], ids=["tasks", "gang"]
)
def test_so_does_one_whose_next_machine_has_no_room_to_load_it(tmp_path, simulate):
    sandbox.mount_small_disk(disk := tmp_path / "disk", 128 << 20)
    runaway = "while number == 2: (folder / 'disk/log').open('ab', 0).write(bytes(1 << 20))"
    program = PROGRAM.format(folder=str(tmp_path), simulate=simulate)
    (path := tmp_path / "sim.py").write_text(re.sub(r"np\.save.*", runaway, program))
    with LocalCluster(tmp_path / "state", 2, 1, virtual=True, data=disk) as local:
        run = lockstep.Cluster(Leader(local.access, 120)).submit(path, nodes_max=1)
        eventually(lambda: run.status().record.saved == 1)
        (tmp_path / "full").touch()
        assert "No space left" in eventually(lambda: run.status().record.error, 100)


def test_a_keeper_with_no_room_for_the_record_does_not_refuse_a_submit(tmp_path):
    (data := tmp_path / "data/nodes").mkdir(parents=True)
    sandbox.mount_small_disk(disk := data / "node-000", 64 << 20)
    with LocalCluster(tmp_path / "state", 3, 1, virtual=True, data=data.parent) as local:
        cluster = lockstep.Cluster(Leader(local.access, 120))
        (disk / "taken").hardlink_to(eventually(lambda: next(disk.rglob("ballast"), None)))
        with kept_full(disk):
            run = cluster.submit(synthetic(tmp_path / "job.toml", 3))
            assert "node-000" not in run.status().record.keepers
        assert len(list(run)) == 3


@contextlib.contextmanager
def kept_full(disk):
    def fill():
        with contextlib.suppress(OSError), (disk / "filler").open("ab", 0) as file:
            while file.write(bytes(1 << 20)):
                pass

    def keep_filling():
        while not over.wait(0.01):
            fill()

    fill()
    over = threading.Event()
    (thread := threading.Thread(target=keep_filling)).start()
    try:
        yield
    finally:
        over.set()
        thread.join()
        (disk / "filler").unlink()
