"""Nodes compute with the values that a program had at its submission, or it is refused."""

import random

import numpy as np
import pytest

from lockstep.bundle import variables
from lockstep.client.packing import pack
from lockstep.errors import ProgramError
from tests.bundle.test_same_program_everywhere import on_a_node, python, unpack

PARAMS = """
import threading, types, lockstep
RATE, TABLE, OBJECT = 1, {"rate": 0}, types.SimpleNamespace(rate=0)
DATA = lockstep.input_file("data")
LOCK, HANDLE = threading.Lock(), None
FAST = False
def hurry():
    global FAST
    FAST = True
class Settings:
    rate = 0
@lockstep.task
def rate(more=0):
    return RATE + FAST + TABLE["rate"] + OBJECT.rate + Settings.rate + more
"""
PROCESS = """
import functools, os, random, sys, lockstep, numpy
from random import gauss
from numpy.random import normal
SPECIES, PID, _CACHE, _ready = list({"Cu", "Ni"}), os.getpid(), {}, False
_ROUND, NAME = numpy.vectorize(round, otypes=[int]), sys.argv[0]
class Mesh:
    size = functools.cached_property(lambda _: 1.0)
_MESH = Mesh()
@lockstep.task
def draw(file=sys.stdout):
    global _ready
    before, _ready, _CACHE[1] = [_ready, len(_CACHE)], True, _ROUND([_MESH.size])
    random.seed(1), numpy.random.seed(1)
    return [*before, gauss(), normal()]
"""
SCRIPT = """
import pathlib, lockstep, params
analyse = lambda step: step.publish('rate', params.rate())
from tests.bundle.test_same_program_everywhere import unpack
file = pathlib.Path('params.py').resolve()
edit = lambda old, new: file.write_text(file.read_text().replace(old, new))
{}
program = lockstep.Program(simulate=id, analyse=analyse, partitions=1, steps=1)
unpack(program, file.parent / "node")
"""


def submitted(folder, change):
    (folder / "params.py").write_text(PARAMS)
    (folder / "data").touch()
    root = __file__.rpartition("/tests/")[0]
    return python(folder, "-c", f"import sys; sys.path.append({root!r})" + SCRIPT.format(change))


@pytest.mark.parametrize(
    ("change", "names"),
    [
        ("params.RATE = 5; import os; os.mkdir('case'); os.chdir('case')", "RATE"),
        (
            "params.TABLE['rate'] = params.OBJECT.rate = params.Settings.rate = 2",
            "OBJECT, params.Settings, params.TABLE",
        ),
        ("params.hurry()", "FAST"),
        ("edit('+ more', '- more'); edit('= 1,', '= 9,')", "RATE.* params.rate"),
    ],
)
def test_a_module_that_has_changed_since_its_import_is_refused(tmp_path, change, names):
    with pytest.raises(AssertionError, match=f"params.{names} changed since the import"):
        submitted(tmp_path, change)


def test_what_only_describes_the_process_is_not_sent_with_a_factory(tmp_path):
    (tmp_path / "lab.py").write_text(PROCESS)
    change = (
        "import io, sys, lockstep, numpy; sys.stdout = io.StringIO(); import lab\n"
        "analyse = lambda step: step.publish('drawn', lab.draw())\n"
    )
    submitted(tmp_path, change)
    change += "numpy.random.seed(0), lab.draw()\n"
    with pytest.raises(AssertionError, match=r"lab._ready changed since the import"):
        submitted(tmp_path, change)
    (tmp_path / "lab.py").write_text(PROCESS + "__per_process__ = '_ready _CACHE _ROUND _MESH'")
    submitted(tmp_path, change + "unpack = lambda made, at, send=unpack: send(lambda: made, at)")
    drawn = [False, 0, random.Random(1).gauss(), np.random.RandomState(1).normal()]
    assert on_a_node(tmp_path / "node")["drawn"] == drawn


def test_a_scripts_cached_function_travels(tmp_path):
    script = (
        "import functools, lockstep\n"
        "@functools.cache\n"
        "def ways(n): return 1 if n < 2 else ways(n - 1) + ways(n - 2)\n"
        "count = lockstep.task(lambda: ways(50))\n"
        "analyse = lambda step: step.publish('ways', count())"
    )
    submitted(tmp_path, script)
    assert on_a_node(tmp_path / "node")["ways"] == 20365011074


def test_a_node_refuses_a_program_that_has_read_a_variable_which_it_lacks(tmp_path, monkeypatch):
    (path := tmp_path / "main.py").write_text(
        "import os, lockstep\n"
        "os.environ.setdefault('MODE', 'cpu'), dict(os.environ), os.environ.copy()\n"
        "[*os.environ.items()], [*os.environ], os.getenv('KMP_BLOCKTIME')\n"
        "os.environ.pop('TEMP', 0); os.environ['ELSE'] = '2'; os.environ['ELSE']\n"
        "found = [os.getenv(each) for each in ('RATE', 'HEAT', 'SCRATCH')]\n"
        "analyse = lambda step: step.publish('found', found)\n"
        "program = lockstep.Program(simulate=id, analyse=analyse, partitions=1, steps=1)\n"
    )
    with monkeypatch.context() as patch:
        for name, value in {"RATE": "hunter", "SCRATCH": "/a", "MODE": "cpu", "ELSE": "1"}.items():
            patch.setenv(name, value)
        patch.setenv("TEMP", "300"), patch.setenv("KMP_BLOCKTIME", "1")
        unpack(path, tmp_path / "node")
    assert "hunter" not in (tmp_path / "node/manifest.json").read_text()
    with pytest.raises(AssertionError, match=r"reads RATE.*TEMP from the environment"):
        on_a_node(tmp_path / "node")
    for name, value in {"RATE": "hunter", "TEMP": "300", "SCRATCH": "/b"}.items():
        monkeypatch.setenv(name, value)
    assert on_a_node(tmp_path / "node")["found"] == ["hunter", None, "/b"]


def test_so_it_does_if_only_the_node_has_the_variable(tmp_path, monkeypatch):
    (path := tmp_path / "main.py").write_text(
        "import os, lockstep\n"
        "found = [os.getenv('HEAT', '3'), os.environ.setdefault('MODE', 'cpu')]\n"
        "found += ['ON_A_NODE' in os.environ, os.getenv('LOCAL_DIR', '/tmp')]\n"
        "analyse = lambda step: step.publish('found', found)\n"
        "program = lockstep.Program(simulate=id, analyse=analyse, partitions=1, steps=1)\n"
    )
    unpack(path, tmp_path / "node")
    monkeypatch.setenv("MODE", "cpu"), monkeypatch.setenv("LOCAL_DIR", "/disk")
    monkeypatch.setenv("ON_A_NODE", "yes")
    assert on_a_node(tmp_path / "node")["found"] == ["3", "cpu", True, "/disk"]
    for name in "HEAT", "MODE":
        monkeypatch.setenv(name, "9")
    with pytest.raises(AssertionError, match=r"reads HEAT.*MODE from the environment"):
        on_a_node(tmp_path / "node")


def asking(folder, lookups):
    (path := folder / "main.py").write_text(
        f"import os, lockstep\n{lookups}\n"
        "program = lockstep.Program(simulate=id, analyse=id, partitions=1, steps=1)\n"
    )
    unpack(path, folder / "node")
    return folder / "node"


def test_so_it_does_whatever_the_program_makes_of_the_answer(tmp_path, monkeypatch):
    node = asking(
        tmp_path,
        "MODE = os.getenv('MODE') or 'nve'\n"
        "HEAT = float(os.environ['HEAT']) if 'HEAT' in os.environ else 300\n"
        "rate = os.environ.get('RATE'); RATE = 1 if rate is None else float(rate)\n"
        "WALL, SHORT = os.getenv('WALL') == 'soft', bool(os.getenv('SHORT'))\n"
        "if 'STYLE' not in os.environ: os.environ['STYLE'] = 'lj'\n"
        "[*map(os.getenv, ['MEMBRANE', 'REPORT_EVERY', 'MY_GPU', 'LAB_HOST', 'PBS_JOBID'])]",
    )
    for name, value in {"MY_GPU": "3", "LAB_HOST": "west", "PBS_JOBID": "17"}.items():
        monkeypatch.setenv(name, value)
    assert on_a_node(node) == {"step": 0}
    for values in (
        {"HEAT": "900", "MODE": "nvt", "RATE": "1e-3"},
        {"SHORT": "1", "STYLE": "eam", "WALL": "soft"},
        {"MEMBRANE": "thin", "REPORT_EVERY": "5"},
    ):
        with monkeypatch.context() as patch:
            for name, value in values.items():
                patch.setenv(name, value)
            with pytest.raises(AssertionError, match=f"reads {', '.join(values)} from the env"):
                on_a_node(node)


def test_a_run_of_0_6_0_goes_on_with_the_word_that_its_nodes_have_had():
    submitted = {"MODE": "6bfccd"}  # That release's digest for any word.
    variables.require_same(submitted, "salt", {"MODE": "nvt"})
    with pytest.raises(ProgramError, match="reads MODE"):
        variables.require_same(submitted, "salt", {"MODE": "300"})


def test_so_it_does_if_a_module_of_a_program_object_has_read_it(tmp_path):
    (tmp_path / "lab.py").write_text(
        "from os import environ as e; e.setdefault('RATE', '1'); e.setdefault('TABLE', __file__)"
    )
    submitted(tmp_path, "import os; os.environ['RATE'] = '5'; import lab; analyse = lambda _: lab")
    with pytest.raises(AssertionError, match="reads RATE from the environment"):
        on_a_node(tmp_path / "node")


@pytest.mark.parametrize("call", ["input_file('start')", "prepared_input('start', lambda *_: 0)"])
def test_a_linked_program_takes_no_input_that_may_be_either_of_two(tmp_path, call):
    (tmp_path / "main.py").write_text(
        f"import lockstep; lockstep.{call}\n"
        "program = lockstep.Program(simulate=id, analyse=id, partitions=1, steps=1)"
    )
    (tmp_path / "start").write_text("shared")
    (link := tmp_path / "case/main.py").parent.mkdir()
    link.symlink_to("../main.py")
    assert [*pack(link).manifest.inputs] == ["start"]
    (tmp_path / "case/start").write_text("its own")
    with pytest.raises(ProgramError, match=r"may mean .*case/start or .*start, which differ"):
        pack(link)


def test_a_prepared_input_may_be_named_from_the_programs_file(tmp_path):
    for name in ("z", "a"):
        (tmp_path / "study" / name).mkdir(parents=True)
        (tmp_path / "study" / name / "start.txt").write_text(name)
    (path := tmp_path / "study/main.py").write_text(
        "import pathlib, lockstep\n"
        "paths = [pathlib.Path(__file__).parent / each / 'start.txt' for each in 'za']\n"
        "read = lambda source, target: source.read_text()\n"
        "found = [lockstep.prepared_input(each, read).summary for each in paths]\n"
        "analyse = lambda step: step.publish('found', found)\n"
        "program = lockstep.Program(simulate=id, analyse=analyse, partitions=1, steps=1)\n"
    )
    unpack(path, tmp_path / "node")
    assert on_a_node(tmp_path / "node")["found"] == ["z", "a"]
