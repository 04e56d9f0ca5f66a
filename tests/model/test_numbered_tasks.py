"""A call means the same closure in a process that made the program's tasks in another order."""

import subprocess
import sys

import pytest

import lockstep
from lockstep.model import builder, numbering, pickling

SCRIPT = """
import pickle, sys
from pathlib import Path
from lockstep.model import builder, loading, pickling

Path("p.py").write_text('''
import sys, threading, lockstep

def make(factor, held):
    if sys.argv[2] == "hidden":
        (box := threading.local()).factor = factor
        return lockstep.task(lambda x: box.factor * x)
    return lockstep.task(lambda x: held and factor * x)

held = threading.Lock() if sys.argv[2] == "lock" else True
SCALES = {n: make(int(n), held) for n in sys.argv[1]}
program = lockstep.Program(simulate=print, analyse=print, partitions=1, steps=1)
''')
loading.load(Path("p.py"))
if not Path("call").exists():
    builder.active = object()
    task = sys.modules["lockstep_program"].SCALES["2"]
    Path("call").write_bytes(pickling.dumps(task, builder.references))
print(pickle.loads(Path("call").read_bytes()).function(10))
"""


def call(folder, order, held):
    command = [sys.executable, "-c", SCRIPT, order, held]
    return subprocess.run(command, cwd=folder, capture_output=True, text=True, process_group=0)


@pytest.mark.parametrize("held", ["plain", "lock"])
@pytest.mark.parametrize("order", ["235", "523", "352"])
def test_another_node_finds_the_same_closure(tmp_path, order, held):
    assert call(tmp_path, "235", held).stdout == "20\n"
    assert call(tmp_path, order, held).stdout == "20\n"


def test_a_closure_that_cannot_be_compared_runs_only_where_it_was_called(tmp_path):
    assert call(tmp_path, "235", "hidden").stdout == "20\n"
    assert "no task <lambda> here" in call(tmp_path, "523", "hidden").stderr


def test_what_many_tasks_hold_is_walked_once(monkeypatch):
    walks = []

    class Table:
        def __reduce__(self):
            walks.append(self)
            return list, ([*range(1000)],)

    class Stage:
        def __init__(self, number, table):
            self.number, self.table, self.task = number, table, lockstep.task(self.advance)

        def advance(self):
            return self.number

    for kind in Stage, Table:  # So that they go by their names.
        kind.__qualname__ = kind.__name__
        monkeypatch.setitem(globals(), kind.__name__, kind)
    with numbering.registering():
        table = Table()
        tasks = [Stage(number, table).task for number in range(8)]
    monkeypatch.setattr(builder, "active", object())
    calls = [pickling.dumps(each, builder.references) for each in tasks]
    assert [builder.open_call(each, [], 0) for each in calls] == tasks and len(walks) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a node trusts the tasks' order")
def test_a_worker_that_loads_for_itself_runs_no_other_closure(tmp_path):
    for order in "235", "523":
        command = [sys.executable, "-c", SCRIPT, order, "hidden"]
        done = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
        assert done.stdout in ("20\n", "")
