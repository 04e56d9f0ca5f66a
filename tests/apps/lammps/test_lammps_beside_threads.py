"""A client with other threads, such as a notebook, forks to rehearse a script."""

import os
import subprocess
import sys

import pytest

from lockstep.apps.md.forces.pair_style import library

pytestmark = pytest.mark.skipif(not library.mpich_file("libucm.so.0"), reason="needs MPICH's wheel")

IS_HOOKED = """
import ctypes
from lockstep.apps.md.forces.pair_style import library

munmap = ctypes.cast(ctypes.CDLL("libc.so.6").munmap, ctypes.c_void_p)
before = ctypes.string_at(munmap, 8)
library.load()
print(ctypes.string_at(munmap, 8) != before)
"""


@pytest.mark.parametrize("variables", [{}, {"UCX_MEM_EVENTS": "yes"}], ids=["client", "node"])
def test_no_thread_of_a_client_can_hold_the_lock_of_ucxs_hooks_at_a_fork(variables):
    said = subprocess.check_output([sys.executable, "-c", IS_HOOKED], env=os.environ | variables)
    assert said.split() == [b"True" if variables else b"False"]
