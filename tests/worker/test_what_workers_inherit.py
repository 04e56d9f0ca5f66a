"""Workers and ranks are forks of one loaded program, and must act as if each had loaded it."""

import json

import pytest

import lockstep
from tests.cluster import rig
from tests.gang.programs import gang

TASKS = """
import lockstep
{code}

program = lockstep.Program(
    simulate=lambda step: step.save("x", [lockstep.task(work)() for _ in range(4)][-1]),
    analyse=lambda step: step.publish("x", step.gather(step.snapshot("x"))),
    partitions=4,
    steps=2,
)
"""

RANKS = """
def main(rank):
    rank.keep_open(sys.executable)
    for step in rank.steps():
        step.save("x", work())
"""


@pytest.fixture(params=["tasks", "ranks", "ranks inline"])
def answers(request, tmp_path):
    """All that `work` has returned."""

    def run(code):
        if request.param == "tasks":
            (path := tmp_path / "sim.py").write_text(TASKS.format(code=code))
        else:
            path = gang(tmp_path, code + RANKS, ranks=4, steps=2, mpi=False)
        if request.param.endswith("inline"):
            lines = map(json.loads, rig.lockstep("run", path, "--inline").stdout.splitlines())
        else:
            lines = lockstep.run(path, out=tmp_path / "out", nodes=2, cores=2, virtual_cores=True)
        return {each for line in lines for each in line["x"]}

    return run


def test_each_has_its_own_position_in_a_file_that_was_opened_while_loading(answers, tmp_path):
    (tmp_path / "table").write_text("0123456789")
    assert answers("""
import time
TABLE = lockstep.input_file("table").open("rb", buffering=0)
TABLE.read(2)

def work():
    start = TABLE.tell()
    text = TABLE.read(3)
    time.sleep(0.1)
    text += TABLE.read(3)
    TABLE.seek(start)
    return text.decode()
""") == {"234567"}


@pytest.mark.parametrize("answers", ["tasks", "ranks"], indirect=True)
def test_each_has_its_own_helper_that_the_load_has_started(answers, monkeypatch):
    """This one relies on the user's own `PYTHONUNBUFFERED`."""
    monkeypatch.setenv("PYTHONUNBUFFERED", "1")
    assert answers("""
import os, subprocess, sys
TOOL = "import os, sys\\nfor _ in sys.stdin: print(os.getppid())"
HELPER = subprocess.Popen([sys.executable, "-c", TOOL], stdin=-1, stdout=-1, bufsize=0)

def work():
    HELPER.stdin.write(b"\\n")
    return int(HELPER.stdout.readline()) == os.getpid()
""") == {True}


def test_a_default_time_out_holds_only_for_the_program_s_own_sockets(answers):
    assert answers("""
import socket, time
socket.setdefaulttimeout(0.01)

def work():
    time.sleep(0.1)
    return socket.getdefaulttimeout()
""") == {0.01}


@pytest.mark.parametrize("method", ["spawn", "forkserver"])
def test_a_pool_that_is_not_forked_finds_the_file_s_functions(answers, tmp_path, method):
    (tmp_path / "factor").write_text("3")
    assert answers(f"""
import functools, multiprocessing
from concurrent.futures import ProcessPoolExecutor
FACTOR = int(lockstep.input_file("factor").read_text())

def scale(x):
    return FACTOR * x

@functools.cache
def total():
    with ProcessPoolExecutor(1, multiprocessing.get_context({method!r})) as pool:
        return sum(pool.map(scale, range(4)))

def work():
    return total()
""") == {18}


def test_a_large_parameter_does_not_keep_a_task_from_starting_a_tool(tmp_path):
    code = """
import subprocess
TABLE = lockstep.parameter("table", "")

def work():
    return int(subprocess.check_output(["echo", str(len(TABLE))]))
"""
    (path := tmp_path / "sim.py").write_text(TASKS.format(code=code))
    members = [{"table": "x" * 200_000}]
    (member,) = lockstep.sweep(path, members, out=tmp_path / "out", virtual_cores=True)
    assert not member.error


@pytest.mark.xfail(strict=True, raises=lockstep.RunFailed, reason="each worker starts it again")
@pytest.mark.parametrize("answers", ["tasks"], indirect=True)
def test_workers_share_a_server_that_has_only_said_over_a_pipe_that_it_is_ready(answers):
    assert answers("""
import socket, subprocess, sys
TOOL = '''import socket
server = socket.create_server("address", family=socket.AF_UNIX)
print("ready", flush=True)
while True: server.accept()[0].sendall(b"7")'''
if "lockstep.worker" in sys.orig_argv:
    SERVER = subprocess.Popen([sys.executable, "-c", TOOL], stdout=-1)
    assert SERVER.stdout.readline()

def work():
    with socket.socket(socket.AF_UNIX) as link:
        link.connect("address")
        return int(link.recv(1))
""") == {7}
