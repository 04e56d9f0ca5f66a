import subprocess
import sys

import pytest

pytest.importorskip("lammps")

WORKER = """
from lockstep.apps.lammps import library
with library.instance({}, 1):
    print(open("/proc/self/maps").read())
"""


def test_a_worker_leaves_no_file_in_shared_memory():
    maps = subprocess.check_output([sys.executable, "-c", WORKER], text=True).splitlines()
    assert any("liblammps" in line for line in maps)
    assert [line for line in maps if "/dev/shm/" in line and "(deleted)" not in line] == []
