"""An agent that is told to stop ends in order, whatever its peers do meanwhile."""

import logging
import os
import re
import signal

import lockstep
from lockstep.client.leader import Leader
from lockstep.cluster.local.local import LocalCluster
from tests.cluster.rig import synthetic
from tests.waiting import eventually


def test_no_agent_crashes_when_its_peers_hang_up(tmp_path):
    synthetic(program := tmp_path / "run.toml", 100_000, partitions=12)
    with LocalCluster(tmp_path / "state", 6, 1, virtual=True) as local:
        run = lockstep.Cluster(Leader(local.access, 120)).submit(program, nodes_min=6)
        next(line for line in run.results() if line["step"] == 3)
    logs = [path.read_text() for path in (local.state / "logs").glob("node*")]
    assert len(logs) == 6
    assert [line for log in logs for line in log.splitlines() if "Traceback" in line] == []


SLOW_EXIT = """
import ctypes, sys
if "--name=node-000" in sys.orig_argv:
    libc = ctypes.CDLL(None)
    (strdup := libc.strdup).restype = ctypes.c_void_p
    libc.__cxa_atexit(libc.usleep, 2_000_000, None)
    libc.__cxa_atexit(libc.unlink, ctypes.c_void_p(strdup(__file__.encode())), None)
"""


def test_no_link_s_thread_outlives_the_interpreter(tmp_path, monkeypatch, caplog):
    """A busy machine can hold a process up between the interpreter's end and its own."""

    def statuses():
        return re.findall(r"node-000 ended with status (\S+),", caplog.text)

    (mark := tmp_path / "sitecustomize.py").write_text(SLOW_EXIT)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    caplog.set_level(logging.INFO, "lockstep.cluster.supervisor")
    synthetic(program := tmp_path / "run.toml", 100_000, partitions=4)
    with LocalCluster(tmp_path / "state", 2, 1, virtual=True) as local:
        run = lockstep.Cluster(Leader(local.access, 120)).submit(program, nodes_min=2)
        next(line for line in run.results() if line["step"] == 3)
        pids = local.pids()
        os.kill(pids["node-001"], signal.SIGSTOP)
        os.kill(pids["node-000"], signal.SIGTERM)
        eventually(lambda: statuses() or not mark.exists())
        os.kill(pids["node-001"], signal.SIGKILL)  # Its links break.
        assert eventually(statuses) == ["0"]
