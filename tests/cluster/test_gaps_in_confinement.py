"""Faults of confinement that are known, and not mended. All that a task tries is the test's own."""

import functools
import os
import socket
import subprocess
import sys

import pytest

from lockstep import landlock

pytestmark = pytest.mark.skipif(not landlock.is_available(), reason="Linux has no Landlock")
open_fault = functools.partial(pytest.mark.xfail, strict=True, raises=AssertionError)

# A kernel that is asked only for an older version's rights does what that version did.
TASK = """
import errno, os, socket, subprocess, sys
from lockstep import landlock
from lockstep.protocol.confinement import Allowance, Confinement
from lockstep.worker import confine
deed, version = sys.argv[1], min(int(sys.argv[2]), landlock._version())
landlock._version = lambda: version
folders = map(os.path.abspath, ["program", "home", "scratch", "memory"])
confine.enter(Confinement(Allowance(), *folders))
os.chdir("..")
try:
    exec(deed)
    print("done")
except OSError as error:
    if error.errno not in (errno.EACCES, errno.EPERM, errno.EXDEV):
        raise
"""


@pytest.fixture
def may(tmp_path, monkeypatch):
    """Whether a confined task gets through a line of Python, under a version of Landlock."""
    monkeypatch.chdir(tmp_path)  # A socket's path must be short.
    (tmp_path / "program").mkdir()

    def attempt(deed, version):
        command = [sys.executable, "-P", "-c", TASK, deed, str(version)]
        return b"done" in subprocess.check_output(command)

    return attempt


@open_fault(reason="Landlock covers such sockets only from Linux 7.1 on")
def test_a_task_reaches_no_socket_of_the_account(may):
    with socket.socket(socket.AF_UNIX) as ours:
        ours.bind("socket")
        ours.listen()
        assert not may("socket.socket(socket.AF_UNIX).connect('socket')", version=8)


@open_fault(reason="Landlock covers signals only from Linux 6.12 on")
def test_a_task_signals_no_process_of_the_account(may):
    assert not may(f"os.kill({os.getpid()}, 0)", version=5)


@open_fault(reason="Landlock covers that only from Linux 6.2 on")
def test_a_task_truncates_no_file_of_the_account(may, tmp_path):
    (tmp_path / "table").write_text("42")
    assert not may("os.truncate('table', 0)", version=2)


@open_fault(reason="Landlock can allow that only from Linux 5.19 on")
def test_a_task_moves_a_file_between_its_own_folders(may):
    assert may("open('scratch/x', 'w').close(); os.rename('scratch/x', 'home/x')", version=1)


@open_fault(reason="only the fork server's `multiprocessing` is told to avoid /dev/shm")
def test_a_python_that_a_task_starts_makes_a_shared_value(may):
    child = [sys.executable, "-c", "import multiprocessing; multiprocessing.Value('i', 1)"]
    assert may(f"if subprocess.call({child}): sys.exit()", landlock._version())
