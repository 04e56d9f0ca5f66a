"""What a folder that nobody writes to tells its readers, and its next writer."""

import json
import multiprocessing
import shutil
import time

import pytest

import lockstep
from lockstep.dashboard.offline import read_status
from lockstep.output import folder
from lockstep.output.output import Output

SHAPE = {"nodes": 2, "cores": 1, "virtual": True}
PROGRAM = """
import lockstep
simulate = lambda step: step.save("heat", {heat})
program = lockstep.Program(simulate=simulate, analyse=id, partitions=1, steps=3, keep_last=True)
"""


@pytest.fixture
def write(cli, tmp_path):
    def write(heat=1):
        (tmp_path / "main.py").write_text(PROGRAM.format(heat=heat))
        cli("run", tmp_path / "main.py", "--inline", "--out", tmp_path / "out")
        return tmp_path / "out"

    return write


def test_a_snapshot_gives_no_block_of_one_that_has_taken_its_place(write):
    snapshot = lockstep.read_snapshot(out := write(1))
    shutil.rmtree(out), write(1)
    assert snapshot.piece(0)["heat"] == 1
    shutil.rmtree(out), write(2)
    with pytest.raises(lockstep.LockstepError, match="has changed since it was opened"):
        snapshot.piece(0)


def test_a_forked_child_does_not_keep_the_folder_locked(tmp_path):
    context = multiprocessing.get_context("fork")
    started = context.Event()
    with Output(write_to := tmp_path / "out") as output:
        output.claim(folder.Provenance(run="r", name="n", partitions=1, steps=1, identity={}))
        child = context.Process(target=lambda: (started.set(), time.sleep(600)))
        child.start(), started.wait()
    try:
        with Output(write_to) as output:
            assert output.provenance.run == "r"
    finally:
        child.kill(), child.join()


def test_the_status_of_a_finished_run_names_the_folders_gaps(write, cli):
    record = json.loads(((out := write()) / folder.PROVENANCE).read_text())
    (out / folder.PROVENANCE).write_text(json.dumps(record | {"local": SHAPE}))
    (out / folder.GAPS).write_text('[{"first": 1, "last": 1, "reason": "lost"}]')
    assert "the folder lacks step 1" in cli("status", out)
    assert "the folder lacks step 1" in read_status(out).diagnosis
