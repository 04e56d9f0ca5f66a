"""MPICH names its shared memory by the process's id, and a killed process leaves that behind."""

import os
import subprocess
import sys

import pytest

from lockstep.linux import preload
from lockstep.protocol.confinement import MEMORY_VARIABLE

pytest.importorskip("lammps")

START = """
import os, pathlib, signal
from lockstep.apps.lammps import image

image.prepare()
pathlib.Path(f"/dev/shm/mpich_shm_{os.getpid():x}_0").touch()
signal.alarm(120)
with image.session({}):
    os._exit(0)
"""


@pytest.mark.parametrize("is_confined", [False, True])
def test_lammps_starts_beside_the_segment_of_a_dead_process_with_its_id(tmp_path, is_confined):
    moved = preload.environment() | {MEMORY_VARIABLE: str(tmp_path)} if is_confined else {}
    subprocess.run([sys.executable, "-c", START], env=os.environ | moved, check=True)
