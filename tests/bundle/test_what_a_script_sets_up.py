"""What a script has chosen or set up reaches the nodes with its `Program` object, or is refused."""

import cmath
import contextlib
import json
import math
import types

import pytest
from msgspec import structs

import lockstep
from lockstep.bundle import loading
from lockstep.client.continuing import changed_inputs
from lockstep.client.packing import pack
from tests.bundle.test_changed_modules import refusal
from tests.bundle.test_same_program_everywhere import on_a_node, python

LAB = {
    "__init__": "",
    "params": "RATE, TERMS, KINDS = 1, [], {'lj': int}",
    "morse": "from lab import params; params.KINDS['morse'] = float",
    "options": "import sys; HOT = '--hot' in sys.argv",
    "kinds": "from lab import params\nanalyse = lambda step: step.publish('all', [*params.KINDS])",
    "model": "from lab import params\nanalyse = lambda step: "
    "step.publish('rate', [params.RATE, *params.TERMS])",
    "hot": "from lab import params; params.RATE = 5",
    "cold": "from lab import params; params.RATE = 0",
    "both": "from lab import cold, hot\nfrom lab.model import analyse",
    "field": "from lab import params; params.TERMS.append(2)",
    "plots": "from lab import params; STYLE = 1",
}
SUBMIT = """
import lockstep, zipfile; from lockstep.client.packing import pack
made = pack(lockstep.Program(simulate=id, analyse=params.analyse, partitions=1, steps=1))
zipfile.ZipFile(made.file).extractall("node")"""
SETTINGS = """
import decimal, sys, numpy as np, lockstep
np.seterr(over="raise"); decimal.getcontext().prec = 40
import model
hard = model.spring(7)
def analyse(step):
    step.publish("found", [np.geterr()["over"], str(decimal.Decimal(1) / 3)])
    step.publish("soft", model.SOFT()), step.publish("hard", hard())
program = lockstep.Program(simulate=id, analyse=analyse, partitions=1, steps=1)
lockstep.run(program, out="out", nodes=2, cores=1, virtual_cores=True).wait()
"""


@pytest.mark.parametrize(
    ("imported", "used", "found"),
    [
        ("hot", "model", [5]),
        ("field", "model", [1, 2]),
        ("hot, lab.cold", "both", [0]),
        ("plots; lab.plots.STYLE = 2", "model", [1]),
        ("model, sys; sys.argv.append('--hot'); import lab.options", "model", [1]),
    ],
)
def test_the_nodes_have_what_the_scripts_imports_have_set(tmp_path, imported, used, found):
    write_lab(tmp_path)
    python(tmp_path, "-c", f"import lab.{imported}; from lab import {used} as params{SUBMIT}")
    assert on_a_node(tmp_path / "node")["rate"] == found


@pytest.mark.parametrize("reads", ["", "open(__file__ + '.txt')"])
def test_and_the_subclasses_that_those_have_made(tmp_path, reads):
    (tmp_path / "params.py").write_text(
        "class Term: pass\nanalyse = lambda step: step.publish('n', len(Term.__subclasses__()))"
    )
    (tmp_path / "bond.py").write_text(f"import params\n{reads}\nclass Bond(params.Term): pass")
    (tmp_path / "bond.py.txt").touch()
    with pytest.raises(AssertionError, match="factory") if reads else contextlib.nullcontext():
        python(tmp_path, "-c", f"import bond, params{SUBMIT}")
    assert reads or on_a_node(tmp_path / "node")["n"] == 1


def write_lab(folder):
    (folder / "lab").mkdir()
    for name, text in LAB.items():
        (folder / f"lab/{name}.py").write_text(text)


@pytest.mark.parametrize("first", [[], ["lj"]])
def test_the_nodes_import_a_module_that_adds_to_a_dict_of_classes(tmp_path, first):
    write_lab(tmp_path)
    (tmp_path / "lab/params.py").write_text(f"KINDS = dict.fromkeys({first}, int)")
    meanings = set()
    for imports, kinds in ("lab", first), ("lab.morse", [*first, "morse"]):
        python(tmp_path, "-c", f"import {imports}; from lab import kinds as params{SUBMIT}")
        assert on_a_node(tmp_path / "node")["all"] == kinds
        meanings.add(json.loads((tmp_path / "node/manifest.json").read_text())["meaning"])
    assert len(meanings) == 2


def test_so_they_do_if_the_dict_is_private(tmp_path):
    write_lab(tmp_path)
    for name in "params", "morse", "kinds":
        (tmp_path / f"lab/{name}.py").write_text(LAB[name].replace("KINDS", "_KINDS"))
    python(tmp_path, "-c", f"import lab.morse; from lab import kinds as params{SUBMIT}")
    assert on_a_node(tmp_path / "node")["all"] == ["lj", "morse"]


def test_the_nodes_get_the_settings_of_libraries(tmp_path):
    model = "import lockstep\nspring = lambda k: lockstep.task(lambda: k)\nSOFT = spring(2)"
    (tmp_path / "model.py").write_text(model)
    python(tmp_path, "-c", SETTINGS)
    result = json.loads((tmp_path / "out/results.jsonl").read_text())
    assert result == {"step": 0, "found": ["raise", "0." + "3" * 40], "soft": 2, "hard": 7}


def test_a_module_of_a_class_of_its_own_travels(tmp_path):
    params = "import sys\nsys.modules[__name__].__class__ = type('Own', (type(sys),), {})"
    assert not refusal(tmp_path, "", params).strip()
    assert on_a_node(tmp_path / "node") == {"step": 0}


def packed(used):
    return pack(lockstep.Program(simulate=id, analyse=lambda _: used, partitions=1, steps=1))


def test_functions_of_one_name_make_different_programs():
    real, other = packed(math.sqrt), packed(cmath.sqrt)
    for release in real.manifest.lockstep, "0.0.0":
        before = structs.replace(real.manifest, lockstep=release)
        assert not other.is_same_program("", before) and real.is_same_program("", before)
    assert real.is_same_program("", structs.replace(before, meaning=""))


def test_so_do_modules_that_travel_by_value():
    def with_rate(rate):
        (config := types.ModuleType("case")).RATE = rate
        return packed(config).manifest

    assert with_rate(1) == with_rate(1) != with_rate(500)


def test_an_input_in_place_of_another_is_noticed_within_one_process(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(loading, "script_inputs", {})
    for name in "argon", "copper", "colours":
        (tmp_path / name).write_text(name)
    argon = packed(lockstep.input_file("argon")).manifest
    copper = packed(lockstep.input_file("copper")).manifest
    more = packed([lockstep.input_file("argon"), lockstep.input_file("colours")]).manifest
    assert changed_inputs(argon, copper) == ["copper"] and not changed_inputs(argon, more)
    assert not changed_inputs(structs.replace(argon, meaning=""), copper)  # Argon may be in use.
