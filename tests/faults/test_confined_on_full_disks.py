"""A confined program gets folders on its node's disk each time that it starts."""

import contextlib
import shutil
import subprocess

import pytest

import lockstep
from lockstep.client.leader import Leader
from lockstep.cluster.local.local import LocalCluster
from lockstep.linux import landlock
from tests.cluster.rig import synthetic
from tests.faults import sandbox
from tests.gang.programs import gang, values
from tests.waiting import eventually

pytestmark = [
    pytest.mark.sandboxed,
    pytest.mark.skipif(not sandbox.available(), reason="no user namespaces"),
    pytest.mark.skipif(not landlock.is_available(), reason="Linux has no Landlock"),
]


def test_a_run_that_resumes_on_full_disks_waits_for_room(tmp_path):
    sandbox.mount_small_disk(disk := tmp_path / "disk", 64 << 20)
    with LocalCluster(tmp_path / "state", 2, 1, virtual=True, data=disk, confine=True) as local:
        cluster = lockstep.Cluster(Leader(local.access, 120))
        run = cluster.submit(synthetic(tmp_path / "job.toml", 100_000))
        eventually(lambda: run.status().record.published > 0)
        before = run.pause().record.published
        eventually(lambda: not any(disk.glob("nodes/*/scratch/*")))
        # In tmpfs a folder takes no bytes, so the names run out too.
        subprocess.run(["mount", "-o", "remount,nr_inodes=1000", disk], check=True)
        (filler := disk / "filler").mkdir()

        def while_full():
            for number in range(1000):
                with contextlib.suppress(OSError), (filler / str(number)).open("ab") as file:
                    file.write(bytes(1 << 20))
            return run.status()

        while_full()
        run.resume()
        status = eventually(while_full, holds=lambda now: "full" in now.reason or now.record.error)
        assert not status.record.error
        shutil.rmtree(filler)
        eventually(lambda: run.status().record.published > before + 5)


def test_a_disk_that_fills_while_the_program_loads_costs_only_time(tmp_path):
    code = """
    import contextlib, tempfile
    if "LOCKSTEP_SHM_FOLDER" in os.environ:  # On a node.
        if not (filler := Path.home() / "filler").exists():
            with contextlib.suppress(OSError), filler.open("wb") as file:
                file.write(bytes(64 << 20))
            subprocess.Popen(f"sleep 3; : > {filler}", shell=True)
        tempfile.tempdir = None
        tempfile.TemporaryFile()
    def main(rank):
        for step in rank.steps():
            step.save("x", 0)
    """
    sandbox.mount_small_disk(disk := tmp_path / "disk", 64 << 20)
    with LocalCluster(tmp_path / "state", 2, 1, virtual=True, data=disk, confine=True) as local:
        run = lockstep.Cluster(Leader(local.access, 120)).submit(gang(tmp_path, code, mpi=False))
        assert values(run) == [[0, 0]] * 3
