import json
import os
import subprocess
import sys
from pathlib import Path
from typing import NamedTuple

from tests.harness import batches, durations


class Case(NamedTuple):
    path: str
    number: int


def test_the_record_keeps_the_exceptions_and_new_tests_take_after_their_neighbours():
    measured = {f"a.py::quick[{n}]": 0.1 for n in range(50)} | {"a.py::quick[odd]": 40}
    measured |= {"a.py::slow[1]": 20, "a.py::slow[2]": 22}
    record = durations.updated({"a.py::gone": 99, "b.py": 3}, measured)
    assert record == {"a.py": 1.6, "a.py::quick[odd]": 40, "a.py::slow": 21, "b.py": 3}
    new = ["a.py::slow[3]", "a.py::new", "b.py::new", "c.py::new"]
    assert [durations.expected_s(each, record) for each in new] == [21, 1.6, 3, 10]


def test_batches_keep_to_one_file_and_stay_short():
    seconds = {Case("a", n): 25 for n in range(5)} | {Case("b", n): 0 for n in range(50)}
    seconds |= {Case("c", 0): 500, Case("c", 1): 1}
    dealt = batches.of_neighbours(seconds, workers=2)
    assert [test for batch in dealt for test in batch.tests] == [*seconds]
    assert [len(batch.tests) for batch in dealt] == [2, 2, 1, 40, 10, 1, 1]


def test_no_kind_of_test_takes_all_workers_at_once():
    faults = [batches.Batch(["fault"], 50) for _ in range(3)]
    others = [batches.Batch(["other"], seconds) for seconds in (5, 40, 40, 40, 40, 40)]
    order = [batch.seconds for batch in batches.mixed([others, faults])]
    assert order == [50, 40, 40, 50, 40, 40, 50, 40, 5]


def test_lanes_get_about_the_same_work():
    dealt = batches.evenly(dict(enumerate([10, 10, 10, 30, 60])), 2)
    assert [batch.seconds for batch in dealt] == [60, 60]


_PLUGIN = """
from pathlib import Path
from tests.harness import durations
durations.read = lambda: {"test_it.py": 1, "test_it.py::test_it[7]": 90}
durations.LAST_RUN = Path("last.json")
pytest_plugins = ["tests.harness.scheduling"]
"""
_SUITE = """
import pytest
@pytest.mark.parametrize("number", range(9))
def test_it(number): pass
@pytest.mark.on_disk
def test_disk(tmp_path, pytestconfig): assert tmp_path.parent == pytestconfig.rootpath
"""


def run_suite(folder, suite):
    for name, text in {"conftest.py": _PLUGIN, "test_it.py": suite, "pytest.ini": ""}.items():
        (folder / name).write_text(text)
    more = {"PYTHONPATH": str(Path(__file__).parents[2]), "LOCKSTEP_TEST_DISK": str(folder)}
    command = [sys.executable, "-m", "pytest", "--numprocesses=1", "--dist=loadgroup"]
    command += [f"--basetemp={folder}/inner"]
    return subprocess.run(
        command, cwd=folder, env=os.environ | more, capture_output=True, text=True
    )


def test_every_test_runs_and_the_longest_first(tmp_path):
    assert (done := run_suite(tmp_path, _SUITE)).returncode == 0, done.stdout
    ran = [*json.loads((tmp_path / "last.json").read_text())]
    assert (ran[0], len(ran)) == ("test_it.py::test_it[7]", 10)


def test_a_failure_is_named_before_the_run_ends(tmp_path):
    said = run_suite(tmp_path, "def test_it(): raise KeyError(5)").stdout
    assert "test_it.py::test_it fails at " in said.partition("= FAILURES =")[0]
    assert "test_it.py:1: KeyError: 5" in said.partition("= FAILURES =")[0]
