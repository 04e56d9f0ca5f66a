import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.gang.programs import OPEN_MPI

pytest.importorskip("lammps")

SHARED = Path("/dev/shm")
WORKER = """
import os
from lockstep.apps.lammps import image
from lockstep.apps.lammps.driver import interpreter
input()
with image.session({}) as instance:
    interpreter.start(instance, {}, has_omp=False)
    print(open("/proc/self/maps").read(), flush=True)
os._exit(0)
"""
ALONE = """
import ctypes, sys
from lockstep.apps.lammps import library
mpi = ctypes.CDLL(sys.argv[1], ctypes.RTLD_GLOBAL)
with library.starting_mpi():
    mpi.MPI_Init(None, None)
print(open("/proc/self/maps").read(), flush=True)
mpi.MPI_Finalize()
"""


@pytest.fixture
def worker():
    """It waits for a line, so that a test can prepare for its process id."""
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", WORKER], text=True, **pipes) as process:
        yield process


def test_a_worker_leaves_no_file_in_shared_memory(worker):
    before = set(SHARED.iterdir())
    maps = worker.communicate("\n")[0].splitlines()
    assert any("liblammps" in line for line in maps)
    assert [line for line in maps if "/dev/shm/" in line and "(deleted)" not in line] == []
    new = {path.name for path in SHARED.iterdir() if path not in before}  # Some may be strangers'.
    assert [name for name in new if f"{worker.pid:x}" in name or str(worker.pid) in name] == []


@pytest.mark.skipif(not OPEN_MPI, reason="LOCKSTEP_TEST_OPEN_MPI names no installation")
def test_nor_does_it_with_open_mpi():
    command = [sys.executable, "-c", ALONE, f"{OPEN_MPI}/lib/libmpi.so.40"]
    maps = subprocess.check_output(command, text=True, env=os.environ | {"OMPI_MCA_btl": "^uct"})
    assert "libmpi.so.40" in maps and "sm_segment" not in maps


def test_a_leftover_that_it_may_not_remove_does_not_stop_a_worker(worker):
    (leftover := SHARED / f"mpich_shm_{worker.pid:x}_9").mkdir()  # Not even root can unlink it.
    try:
        worker.communicate("\n")
    finally:
        leftover.rmdir()
    assert worker.returncode == 0
