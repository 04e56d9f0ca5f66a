"""MPICH names its shared memory by the process's id, and a killed process leaves that behind."""

import subprocess
import sys

import pytest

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


def test_lammps_starts_beside_the_segment_of_a_dead_process_with_its_id():
    subprocess.run([sys.executable, "-c", START], check=True)
