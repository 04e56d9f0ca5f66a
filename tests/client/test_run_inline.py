"""`run_inline` of a file gives a cluster's results, whatever the caller's hash seed."""

import os
import subprocess
import sys

import psutil
import pytest

import lockstep
from lockstep.client import seeded

PROGRAM = """
import os, lockstep

class Own(Exception):
    pass

@lockstep.task
def order(step):
    if step == 2:
        {ending}
    return "".join(set("abcdefghijklmnop"))

def analyse(step):
    step.publish("order", order(step.number))

program = lockstep.Program(simulate=lambda step: None, analyse=analyse, partitions=1, steps=3)
"""


@pytest.fixture
def write(tmp_path, monkeypatch):
    def write(ending="pass"):
        (path := tmp_path / "letters.py").write_text(PROGRAM.format(ending=ending))
        return path

    monkeypatch.setattr(seeded, "is_needed", lambda: True)
    return write


def test_a_set_of_strings_iterates_as_in_a_worker(write):
    script = f"import lockstep; print(list(lockstep.run_inline({str(write())!r})))"
    outputs = {
        subprocess.check_output(
            [sys.executable, "-c", script], env=os.environ | {"PYTHONHASHSEED": seed}
        )
        for seed in ("0", "5", "random")
    }
    assert [each.count(b"order") for each in outputs] == [3]


@pytest.mark.parametrize(
    ("ending", "kind", "words"),
    [
        ("1 / 0", ZeroDivisionError, "letters.py"),
        ("raise Own('odd')", lockstep.ProgramError, "Own: odd"),
        ("os._exit(7)", lockstep.ProgramError, "with status 7"),
    ],
)
def test_a_failure_reaches_the_caller_after_the_steps_before_it(write, ending, kind, words):
    steps = []
    with pytest.raises(kind, match=words):
        steps.extend(each["step"] for each in lockstep.run_inline(write(ending)))
    assert steps == [0, 1]


def test_the_command_fails_if_a_task_exits(write):
    command = [sys.executable, "-m", "lockstep", "run", write("raise SystemExit"), "--inline"]
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode == 1 and "in task order of analysis step 2" in done.stderr


def test_a_caller_that_stops_early_leaves_no_process(write):
    before = psutil.Process().children()
    results = lockstep.run_inline(write())
    assert next(results)["step"] == 0
    results.close()
    assert psutil.Process().children() == before
