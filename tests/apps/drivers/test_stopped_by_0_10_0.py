"""A driver that 0.10.0 has stopped goes on. Never record its fixture again."""

import sys
import tarfile

import pytest

from tests.apps.drivers.driving import files_in, plain, run, write
from tests.apps.drivers.test_ase_drivers import ASE
from tests.apps.drivers.test_what_a_kill_must_keep import HIDDEN
from tests.fixtures.record import HERE


@pytest.mark.skipif(sys.version_info[:2] != (3, 11), reason="it has the code of Python 3.11")
def test_it_writes_what_it_writes_in_plain_python(tmp_path):
    """It has saved three steps, and failed at the end of the fourth, with its files written."""
    with tarfile.open(HERE / "driver-0.10.0.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    out = run(path := write(tmp_path, ASE + HIDDEN, steps=6, threads=1))
    assert (tmp_path / "died").exists() and files_in(out / "written") == plain(path)
