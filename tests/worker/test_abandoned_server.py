import socket
import subprocess
import sys


def test_a_fork_server_whose_agent_lets_go_while_it_loads_prints_nothing(tmp_path):
    ours, theirs = socket.socketpair()
    ours.close()
    with theirs:
        words = [str(theirs.fileno()), tmp_path, "real", "--no-preload", "0"]
        command = [sys.executable, "-m", "lockstep.worker", *words]
        done = subprocess.run(command, pass_fds=[theirs.fileno()], capture_output=True, timeout=120)
    assert (done.returncode, done.stdout, done.stderr) == (0, b"", b"")
