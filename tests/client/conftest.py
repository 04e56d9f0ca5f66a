import subprocess
import sys
import time

import pytest

from tests.signals import heed_signals


@pytest.fixture
def run_file(tmp_path):
    """Writes a synthetic program of sleeping tasks."""

    def write(steps, name="job", more=""):
        path = tmp_path / f"{name}.toml"
        path.write_text(
            f'app = "synthetic"\nmode = "sleep"\nsteps = {steps}\npartitions = 4\nrounds = 1\n'
            f"result_bytes = 1000\n{more}\n[sim]\ncost = 0.02\n[analysis]\ncost = 0.01\n"
        )
        return path

    return write


class Command:
    def __init__(self):
        self.started = []

    def start(self, *words):
        command = [sys.executable, "-m", "lockstep", *map(str, words)]
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
        self.started.append(subprocess.Popen(command, **pipes, preexec_fn=heed_signals))
        return self.started[-1]

    def __call__(self, *words, code=0):
        """Returns what it printed: to stdout if it should succeed, and else to stderr."""
        process = self.start(*words)
        stdout, stderr = process.communicate(timeout=180)
        assert process.returncode == code, stdout + stderr
        return stderr if code else stdout

    @staticmethod
    def await_lines(process, out, count):
        path, deadline = out / "results.jsonl", time.monotonic() + 120
        while not path.exists() or path.read_bytes().count(b"\n") < count:
            assert process.poll() is None, process.communicate()
            assert time.monotonic() < deadline
            time.sleep(0.01)


@pytest.fixture
def cli():
    command = Command()
    yield command
    for process in command.started:
        process.kill()
        process.communicate()
