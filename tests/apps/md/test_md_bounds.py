"""Compiled code checks no index by default, so a write past an array can go unseen."""

import os
import subprocess
import sys


def test_listing_all_neighbours_stays_within_its_arrays(tmp_path, pytestconfig):
    checked = os.environ | {"NUMBA_BOUNDSCHECK": "1", "LOCKSTEP_CACHE": str(tmp_path)}
    command = [sys.executable, "-m", "benchmarks.md.agreement", "tersoff:bulk:nve"]
    done = subprocess.run(
        command, cwd=pytestconfig.rootpath, env=checked, capture_output=True, text=True, check=False
    )
    assert done.returncode == 0, done.stdout + done.stderr
