"""The classes and closures of a script mean the same on the nodes, or the program is refused."""

import json

import pytest

from tests.bundle.test_same_program_everywhere import on_a_node, python

SUBMIT = """
import lockstep, zipfile; from lockstep.client.packing import pack
analyse = lambda step: step.publish("found", lockstep.task(found)())
program = lockstep.Program(
    simulate=id, analyse=analyse, partitions=1, steps=1, warm_up=globals().get("warm_up", int)
)
zipfile.ZipFile((made := pack(program)).file).extractall("node")
"""
DEFINED = """
import enum, typing, terms
class Term(typing.Generic[typing.TypeVar("T")]):
    names, count = [], 0
    def __init_subclass__(kind):
        Term.names.append(kind.__name__); Term.count += 1; terms.KINDS[kind.__name__] = kind
class Bond(Term[int]): k = 2
class Meta(type):
    def __init__(kind, *_): NAMES.append(kind.__name__)
NAMES = []
class Wall(metaclass=Meta): pass
class Element(enum.Enum):
    CU = COPPER = 29, 63
    def __init__(self, number, mass): self.mass = mass
class Axes(enum.Flag):
    NONE, X, Y, PLANE = 0, 1, 2, 3
class Level(int, enum.Enum):
    def __new__(kind, value, label):
        made = int.__new__(kind, value); made._value_, made.label = value, label
        return made
    LOW = 1, "low"
def make(k):
    def load(): nonlocal k; k = 3
    return load, lambda: k
(warm_up, loaded), (_, other) = make(1), make(1)
def found():
    Term, Bond, NAMES, Wall
    enums = Element.COPPER.mass, [*Axes.__members__], Axes.PLANE == Axes.X | Axes.Y, Level(1).label
    return [Term.names, Term.count, terms.KINDS["Bond"].k, NAMES, *enums, loaded(), other()]
"""


def on_the_nodes(folder, script):
    python(folder, "-c", script + SUBMIT)
    return on_a_node(folder / "node")["found"]


def test_hooks_enums_and_closures_are_as_in_the_script(tmp_path):
    enums = 63, ["NONE", "X", "Y", "PLANE"], True, "low"
    (tmp_path / "terms.py").write_text("KINDS = {}")
    assert on_the_nodes(tmp_path, DEFINED) == [["Bond"], 1, 2, ["Wall"], *enums, 3, 1]


def test_another_attribute_of_an_enums_member_makes_another_version(tmp_path):
    script = "import enum\nKind = enum.Enum('Kind', 'CU'); found = lambda: Kind.CU.mass\n"
    meanings = set()
    for mass in 63, 63, 65:
        assert on_the_nodes(tmp_path, f"{script}Kind.CU.mass = {mass}") == mass
        meanings.add(json.loads((tmp_path / "node/manifest.json").read_text())["meaning"])
    assert len(meanings) == 2


@pytest.mark.parametrize("change", ["kinds.Steel.given['k'] = 5", "kinds._K = 5", "kinds.note(5)"])
def test_a_class_that_a_module_has_made_keeps_what_the_script_has_set(tmp_path, change):
    (tmp_path / "kinds.py").write_text(
        "_K = 1\ndef material(**keys):\n    class Material:\n        given = keys\n"
        "        def k(self): return self.given.get('k', _K)\n    return Material\n"
        "Steel = material()\ndef note(k): globals()['Late'] = material(k=k)"
    )
    script = f"import kinds; {change}; Kind = vars(kinds).get('Late', kinds.Steel)\n"
    assert on_the_nodes(tmp_path, script + "found = lambda: kinds and Kind().k()") == 5


def test_a_function_in_a_block_keeps_its_helpers_and_its_defaults(tmp_path):
    script = """
import functools, types
from lockstep.worker import encoding
table = functools.cache(lambda n: 2 * n)
def force(k=1): return table(k)
def found():
    other = types.FunctionType(force.__code__, globals(), None, (5,))
    form, [data] = encoding.parts_of([force, other])
    return [each() for each in encoding.read(form, -1, data)]
"""
    assert on_the_nodes(tmp_path, script) == [2, 10]


@pytest.mark.parametrize("base", ["class Term: pass", "from terms import Term"])
def test_a_subclass_that_would_not_travel_is_refused(tmp_path, base):
    (tmp_path / "terms.py").write_text("class Term: pass")
    script = f"{base}\nclass Bond(Term): pass\nfound = lambda: len(Term.__subclasses__())"
    with pytest.raises(AssertionError, match="does not refer to Bond"):
        on_the_nodes(tmp_path, script)
    assert on_the_nodes(tmp_path, script + " if Bond else 0") == 1


@pytest.mark.parametrize("count", ["Term.count()", "count()"])
def test_one_of_another_base_is_not(tmp_path, count):
    (tmp_path / "terms.py").write_text(
        "class Term:\n    @classmethod\n    def count(kind): return len(kind.__subclasses__())\n"
        "class Plot: pass\ndef count(): return len(Term.__subclasses__())"
    )
    script = f"from terms import *\nclass Mine(Plot): pass\nfound = lambda: {count}"
    assert on_the_nodes(tmp_path, script) == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a task may call any method")
def test_nor_is_one_that_only_the_script_has_looked_up(tmp_path):
    script = "class Term:\n    def first(): return Term.__subclasses__()[0]\n"
    script += "class Bond(Term): k = 2\nclass Angle(Term): pass\n"
    assert on_the_nodes(tmp_path, script + "TERM = Term.first(); found = lambda: TERM.k") == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a copy of a class begins empty")
@pytest.mark.parametrize(
    "base",
    ["from msgspec import Struct", "class Struct:\n    def __init_subclass__(kind): kind.k"],
)
def test_a_class_has_its_body_when_its_base_looks_at_it(tmp_path, base):
    script = f"{base}\nclass Keys(Struct): k: int = 3\n"
    script += "found = lambda: (Keys(3) if hasattr(Struct, '__struct_fields__') else Keys()).k"
    assert on_the_nodes(tmp_path, script) == 3
