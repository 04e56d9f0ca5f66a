"""A program reaches a node whole from a spawned process, or after it restored its variables."""

import pytest

from tests.bundle.test_same_program_everywhere import on_a_node, python, unpack

SWEEP = """
import functools, multiprocessing, pathlib, sys, lockstep
sys.path.append({root!r})
from tests.bundle.test_same_program_everywhere import unpack

class State:
    rate = 3

@functools.cache
def state():
    return State()

@lockstep.task
def rate():
    return state().rate

def analyse(step):
    step.publish("rate", rate())

def submit():
    program = lockstep.Program(simulate=id, analyse=analyse, partitions=1, steps=1)
    unpack(program, pathlib.Path("node"))

if __name__ == "__main__":
    with multiprocessing.get_context("spawn").Pool(1) as pool:
        pool.apply(submit)
"""


def test_a_spawned_process_sends_its_script_by_value(tmp_path):
    (tmp_path / "sweep.py").write_text(SWEEP.format(root=__file__.rpartition("/tests/")[0]))
    python(tmp_path, "sweep.py")
    assert on_a_node(tmp_path / "node")["rate"] == 3


def test_to_restore_the_environment_reads_nothing_and_hides_no_read(tmp_path, monkeypatch):
    (path := tmp_path / "main.py").write_text(
        "import os, lockstep\n"
        "saved = os.environ.copy(); os.environ.clear(); os.environ.update(saved)\n"
        "os.getenv('RATE')\n"
        "program = lockstep.Program(simulate=id, analyse=id, partitions=1, steps=1)\n"
    )
    with monkeypatch.context() as patch:
        patch.setenv("RATE", "1"), patch.setenv("MY_TERMINAL", "1")
        unpack(path, tmp_path / "node")
    with pytest.raises(AssertionError, match="reads RATE from the environment"):
        on_a_node(tmp_path / "node")
