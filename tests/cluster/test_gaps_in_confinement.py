"""Confinement on kernels with an older Landlock. All that a task tries is the test's own."""

import contextlib
import os
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from lockstep.linux import landlock
from tests.waiting import eventually

pytestmark = pytest.mark.skipif(not landlock.is_available(), reason="Linux has no Landlock")
versions = pytest.mark.parametrize("version", [1, 5, 8, 99])

# A kernel that is asked only for an older version's rights does what that version did.
ENTER = """
import os, sys
from lockstep.linux import landlock
from lockstep.protocol.confinement import Allowance, Confinement
from lockstep.worker import confine
version = min(int(sys.argv[1]), landlock._version())
landlock._version = lambda: version
if os.path.isdir("etc"):
    confine._ETC = os.path.abspath("etc")
folders = map(os.path.abspath, ["program", "home", "scratch", "memory"])
confine.enter(Confinement(Allowance(readable=(os.path.abspath("service"),)), *folders))
os.chdir("..")
os.execv(sys.executable, [sys.executable, "-P", "-c", *sys.argv[2:]])
"""
TASK = """
import asyncio, errno, fcntl, multiprocessing, os, pwd, signal, socket, subprocess, sys, tempfile
tempfile.tempdir = f"/proc/{os.getpid()}/cwd/scratch"  # A socket's path must be short.
try:
    exec(sys.argv[1])
    print("done")
except OSError as error:
    if error.errno not in (errno.EACCES, errno.EPERM, errno.EXDEV):
        raise
"""
ORDINARY = """
for method in ("fork", "spawn", "forkserver"):
    context = multiprocessing.get_context(method)
    with context.Pool(1) as pool:
        assert pool.map(abs, [-1]) == [1]
with multiprocessing.Manager() as manager:
    assert manager.dict(x=1)["x"] == 1
multiprocessing.Value("i", 1), pwd.getpwuid(os.getuid()), socket.getaddrinfo("localhost", 1)
async def echo(address):
    async with await asyncio.start_unix_server(lambda _, w: (w.write(b"!"), w.close()), address):
        reader, writer = await asyncio.open_unix_connection(address)
        assert await reader.read() == b"!"
for address in ("scratch/own", f"\\0{os.urandom(8).hex()}"):
    asyncio.run(echo(address))
socket.socket(socket.AF_UNIX).connect("service/socket")
open("scratch/x", "w").close(), os.truncate("scratch/x", 5)
for send in (os.kill, os.killpg):
    child = subprocess.Popen(["sleep", "999"], process_group=0)
    send(child.pid, signal.SIGKILL), child.wait()
signal.raise_signal(signal.SIGCHLD)
"""


@pytest.fixture
def may(tmp_path, monkeypatch):
    """Whether a confined task gets through some Python, under a version of Landlock."""
    monkeypatch.chdir(tmp_path)
    for name in ("program", "service"):
        (tmp_path / name).mkdir()

    def attempt(deed, version):
        command = [sys.executable, "-P", "-c", ENTER, str(version), TASK, deed]
        return b"done" in subprocess.check_output(command, process_group=0)

    return attempt


@contextlib.contextmanager
def listening(address):
    with socket.socket(socket.AF_UNIX) as ours:
        ours.bind(address)
        ours.listen()
        yield


@versions
def test_ordinary_work_goes_on(may, version):
    with listening("service/socket"):  # As that of a name service.
        assert may(ORDINARY, version)


@versions
def test_a_task_reaches_no_socket_of_the_account(may, version):
    call, name = "socket.socket(socket.AF_UNIX).connect({!r})".format, f"\0{os.urandom(8).hex()}"
    plain = [sys.executable, "-c", f"import socket; {call('socket')}"]
    with listening("socket"), listening(name):
        assert not may(call("socket"), version)
        assert not may(call(name), version)
        assert not may(f"os.symlink('../socket', 'scratch/x'); {call('scratch/x')}", version)
        without_library = f"del os.environ['LD_PRELOAD']; subprocess.call({plain}) and sys.exit()"
        assert not may(without_library, version)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a filter cannot read an address")
def test_a_task_sends_no_datagram_to_a_socket_of_the_account(may):
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as ours:
        ours.bind("socket")
        deed = "socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM).sendto(b'x', 'socket')"
        assert not may(deed, version=8)


def test_below_etc_a_task_reads_only_what_everybody_may(may, tmp_path):
    modes = {"a/open": 0o644, "a/key": 0o640, "private/key": 0o644, "a": 0o755, "private": 0o750}
    for name, mode in modes.items():
        (path := tmp_path / "etc" / name).parent.mkdir(parents=True, exist_ok=True)
        path.touch(), path.chmod(mode)
    assert [name for name in modes if "/" in name and may(f"open('etc/{name}')", 99)] == ["a/open"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a right belongs to an inode")
def test_beside_a_private_file_it_reads_one_that_is_replaced(may, tmp_path):
    (etc := tmp_path / "etc").mkdir()
    (etc / "key").touch(0o600), (etc / "hosts").touch(), (etc / "hosts").chmod(0o644)
    deed = "open('scratch/began', 'w')\nwhile not os.stat('etc/hosts').st_size: os.sched_yield()\n"
    with ThreadPoolExecutor() as pool:
        may_read = pool.submit(may, deed + "open('etc/hosts')", 99)
        eventually(lambda: may_read.done() or (tmp_path / "scratch/began").exists())
        (etc / "new").write_text("::1 localhost"), (etc / "new").chmod(0o644)
        (etc / "new").replace(etc / "hosts")
        assert may_read.result()


def test_a_task_signals_no_process_of_the_account(may):
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE, process_group=0) as ours:
        for deed in ("os.kill({}, 0)", "os.killpg({}, 0)", "os.setpgid(0, {}), os.kill(0, 0)"):
            assert not may(deed.format(ours.pid), version=5)
        assert not may(f"fcntl.fcntl(os.pipe()[0], fcntl.F_SETOWN, {ours.pid})", version=5)


def test_a_task_truncates_no_file_of_the_account(may, tmp_path):
    (tmp_path / "table").write_text("42")
    (tmp_path / "service/table").write_text("42")
    assert not may("os.truncate('table', 0)", version=2)
    assert not may("os.open('service/table', os.O_RDONLY | os.O_TRUNC)", version=2)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Landlock allows it from Linux 5.19")
def test_a_task_moves_a_file_between_its_own_folders(may):
    assert may("open('scratch/x', 'w').close(); os.rename('scratch/x', 'home/x')", version=1)


def test_the_bundled_programs_fill_their_caches_without_a_move(may):
    deed = "from lockstep.apps.kernels.drafts import Path, replacing\n"
    assert may(deed + "with replacing(Path('home/adapter.so')): pass", version=1)
