"""Ctrl-C ends a command quietly at any moment."""

import signal
import subprocess
import sys

from click.testing import CliRunner
from matplotlib.figure import Figure

import lockstep
from lockstep.cli import INTERRUPTED, main
from tests.client.test_shared_cluster import running


def test_ctrl_c_while_the_timeline_is_drawn(tmp_path, run_file, monkeypatch):
    def draw_like_native_code(*_, **__):
        try:
            signal.raise_signal(signal.SIGINT)
        except KeyboardInterrupt:
            raise ValueError("Invalid affine transformation matrix") from None

    monkeypatch.setattr(Figure, "savefig", draw_like_native_code)
    before = signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        with running(tmp_path / "state", 2):
            run = lockstep.connect().submit(run_file(3))
            done = CliRunner().invoke(main, ["fetch", run.id, str(tmp_path / "out"), "--follow"])
        assert done.exit_code == INTERRUPTED, done.exception
        assert signal.getsignal(signal.SIGINT) is signal.default_int_handler
    finally:
        signal.signal(signal.SIGINT, before)


AMID_IMPORTS = """
import signal, sys

class Interrupting:
    def find_spec(self, name, *_):
        if name == "datetime":
            sys.meta_path.remove(self)
            signal.raise_signal(signal.SIGINT)

signal.signal(signal.SIGINT, signal.default_int_handler)
sys.meta_path.insert(0, Interrupting())
import lockstep
lockstep.run
"""


def test_ctrl_c_while_a_compiled_module_loads():
    done = subprocess.run([sys.executable, "-c", AMID_IMPORTS], capture_output=True)
    assert done.returncode == -signal.SIGINT, done.stderr
