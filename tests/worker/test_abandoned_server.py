import socket
import subprocess
import sys

from msgspec import json

from lockstep.protocol.work import Loaded


def test_a_fork_server_whose_agent_lets_go_while_it_loads_prints_nothing(tmp_path):
    ours, theirs = socket.socketpair()
    ours.close()
    loaded = json.encode(Loaded())
    with theirs:
        words = [str(theirs.fileno()), tmp_path, "real", "--no-preload", loaded]
        command = [sys.executable, "-m", "lockstep.worker", *words]
        done = subprocess.run(command, pass_fds=[theirs.fileno()], capture_output=True, timeout=120)
    assert (done.returncode, done.stdout, done.stderr) == (0, b"", b"")
