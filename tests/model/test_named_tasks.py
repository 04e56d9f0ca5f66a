"""A call means the same closure in a process that made the program's tasks in another order."""

import os
import subprocess
import sys

import pytest

import lockstep
from lockstep.bundle import sealing
from lockstep.model import builder, pickling, symbols

SCRIPT = """
import pickle, sys
from pathlib import Path
from lockstep.bundle import loading, sealing
from lockstep.model import builder, pickling, symbols

symbols.table = sealing.table_of(loading.load(Path("p.py")), Path.cwd())
task = sys.modules["lockstep_program"].pick("2")
if not Path("../call").exists():
    task(1)
    builder.active = object()
    Path("../call").write_bytes(pickling.dumps(task, builder.references))
print(pickle.loads(Path("../call").read_bytes()).function(10))
"""
PROGRAM = """
import os, sys, threading, lockstep
from pathlib import Path

ORDER, HANDLES = [*sys.argv[1]], threading.local()
HANDLES.factors = []

def hide(n):
    (box := threading.local()).factor = int(n)
    return box

def around(box):
    return lockstep.task(lambda x: box.factor * x)

def holding(n, held):
    return lockstep.task(lambda x: (held, int(n) * x)[1])

def plain(n): return holding(n, None)
def lock(n): return holding(n, threading.Lock())
def path(n): return holding(n, [Path("p.py").resolve(), str(Path("p.py").resolve())])
def noisy(n): return holding(n, os.getpid())
def hidden(n): return around(hide(n))

def named(n):
    with lockstep.naming(n): return hidden(n)

def within(order):
    tasks = {{n: hidden(n) for n in order}}
    return lambda n: tasks[n]

def cached(n):
    cache = {{}}
    return lockstep.task(lambda x: cache.setdefault(x, int(n) * x))

def handle(n):
    at = len(HANDLES.factors)
    HANDLES.factors.append(int(n))
    return lockstep.task(lambda x: HANDLES.factors[at] * x)

{kept}
program = lockstep.Program(simulate=print, analyse=print, partitions=1, steps=1)
"""
BY_NAME = "TASKS = {{}}\nfor n in ORDER: TASKS[n] = last = {}(n)\npick = TASKS.get"
IN_A_LIST = "TASKS = [*map({}, ORDER)]\npick = lambda n: TASKS[ORDER.index(n)]"
BY_NUMBER = "TASKS = {{int(n): {}(n) for n in ORDER}}\npick = lambda n: TASKS[int(n)]"
GIVEN_A_BOX = "TASKS = dict(zip({}, map(around, map(hide, ORDER))))\npick = lambda n: TASKS[{}]"


def answer(folder, kept, node, order):
    """What a second load makes of the call that a load on node "a" has made of its task "2"."""
    for here, made in ("a", "235"), (node, order):
        (folder / here).mkdir(exist_ok=True)
        (folder / here / "p.py").write_text(PROGRAM.format(kept=kept))
        command, seeded = [sys.executable, "-c", SCRIPT, made], os.environ | {"PYTHONHASHSEED": "0"}
        done = subprocess.run(
            command, cwd=folder / here, env=seeded, capture_output=True, text=True, process_group=0
        )
        assert made != "235" or here != "a" or done.stdout == "20\n", done.stderr
    return "refused" if "with lockstep.naming" in done.stderr else int(done.stdout)


@pytest.mark.parametrize(
    "kept",
    [
        *(IN_A_LIST.format(each) for each in ("plain", "lock", "path", "cached", "named")),
        *(BY_NAME.format(each) for each in ("plain", "noisy", "hidden", "handle")),
        GIVEN_A_BOX.format("ORDER", "n"),
        "pick = within(ORDER)",
        "class Stage: pass\nALL = {}\nfor n in ORDER:\n"
        "    ALL[n] = A = Stage(); A.task, A.all = hidden(n), ALL\npick = lambda n: ALL[n].task",
    ],
)
def test_another_node_finds_the_same_closure(tmp_path, kept):
    assert answer(tmp_path, kept, "b", "523") == 20


@pytest.mark.parametrize(
    "kept",
    [
        *(IN_A_LIST.format(each) for each in ("hidden", "noisy", "handle")),
        IN_A_LIST.format("hidden") + "\nfirst = TASKS[0]",
        BY_NUMBER.format("noisy"),
        GIVEN_A_BOX.format("range(3)", "sys.argv[1].index(n)") + "\ndel ORDER",
    ],
)
def test_a_worker_that_loads_for_itself_takes_no_closure_by_its_order(tmp_path, kept):
    assert answer(tmp_path, kept, "a", "523") == "refused"


@pytest.mark.parametrize(
    "made",
    [
        "@lockstep.task\n    def f(x, n=n): return int(n) * x",
        "def f(x, n=n): return int(n) * x",
        "class f:\n        def __new__(kind, x, n=n): return int(n) * x",
    ],
)
def test_the_last_one_of_a_loop_does_not_go_by_the_variable_that_it_is_left_in(tmp_path, made):
    kept = f"ALL = {{}}\nfor n in ORDER[::-1]:\n    {made}\n    ALL[n] = f\n"
    pick = "pick = ALL.get" if "@" in made else "pick = lambda n: lockstep.task(ALL[n])"
    assert answer(tmp_path, kept + pick, "a", "523") == 20


def test_no_other_value_of_the_program_hinders_the_search_for_its_tasks(tmp_path):
    odd = (
        "class Proxy: __dict__ = property(lambda _: 1 / 0)\n"
        "class Lazy(list): __iter__ = None\n"
        "ODD = Proxy(), Lazy()\n"
    )
    assert answer(tmp_path, odd + BY_NAME.format("hidden"), "b", "523") == 20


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
    table = Table()
    tasks = [Stage(number, table).task for number in range(8)]
    monkeypatch.setattr(symbols, "table", sealing.table_of(None))
    monkeypatch.setattr(builder, "active", object())
    calls = [pickling.dumps(each, builder.references) for each in tasks]
    assert [builder.open_call(each, [], 0) for each in calls] == tasks and len(walks) == 1
