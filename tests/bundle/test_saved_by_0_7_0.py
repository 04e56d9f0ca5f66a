"""Bundles and blocks that 0.7.0 has stored still open, though the modules that they name moved.

`python -m tests.bundle.test_saved_by_0_7_0 PYTHON` records them with that release's Python.
"""

import json
import pickle
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from lockstep.apps.analysis.settings import ViewSettings
from lockstep.output import inert
from lockstep.worker import encoding
from tests.bundle.test_one_class_everywhere import PROGRAM, SUBMIT, WORKER, submit
from tests.bundle.test_same_program_everywhere import python

ARCHIVE = Path(__file__).parents[1] / "fixtures/objects-0.7.0"
OWN = """
import dataclasses, enum, lockstep
Kind, DATA, RATE = enum.Enum("kind", "A B"), lockstep.input_file("data"), 1
def material(k):
    class Material:
        stiffness = k
    return Material
Steel, Lead = material(2), material(1)
@dataclasses.dataclass(slots=True)
class State:
    x: int
    def rate(self): return RATE
def force(): return RATE
make = lambda: [Kind.A, Steel(), Lead(), State(4), force]
def judge(saved):
    same = all(map(isinstance, saved, (Kind, Steel, Lead, State)))
    return [same, saved[3].x, saved[3].rate(), saved[4](), DATA.read_text()]
"""
TOOLKIT = """
import lockstep
from lockstep.apps.md.analysis.settings import ViewSettings
make, judge = lambda: ViewSettings(camera=None), id
"""
pytestmark = pytest.mark.skipif(sys.version_info[:2] != (3, 11), reason="they hold 3.11's bytecode")


@pytest.fixture
def saved(tmp_path):
    shutil.unpack_archive(f"{ARCHIVE}.zip", tmp_path)
    return tmp_path


@pytest.mark.parametrize("way", ["file", "script"])
@pytest.mark.parametrize("resumed_as", [None, "file", "script"])
def test_a_programs_own_objects(saved, way, resumed_as):
    if resumed_as:
        submit(saved / way, resumed_as, OWN + "RATE = 100", "node")
    rate = 100 if resumed_as else 1
    found = json.loads(python(saved / way, "-P", "-c", WORKER, "node"))
    assert found == [[True, 4, rate, rate, "table"]]


def test_an_object_of_the_toolkit(saved):
    form, block, _ = pickle.loads((saved / "toolkit/left").read_bytes())
    assert b"lockstep.apps.md.analysis.settings" in block
    for read in encoding.read, inert.read:
        assert read(form, -1, block) == ViewSettings(camera=None)


def record(old_python, top):
    for name, text in ("file", OWN), ("script", OWN), ("toolkit", TOOLKIT):
        (folder := top / name).mkdir()
        (folder / "data").write_text("table")
        (folder / "model.py").write_text(text + PROGRAM)
        start = "program = 'model.py'" if name == "file" else text + PROGRAM
        for code in start + SUBMIT, WORKER:
            subprocess.run([old_python, "-B", "-P", "-c", code, "node"], cwd=folder, check=True)
        (folder / "model.py").unlink()
    shutil.make_archive(str(ARCHIVE), "zip", top)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        record(sys.argv[1], Path(scratch))
