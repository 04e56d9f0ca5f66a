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
def test_a_class_that_a_module_has_made_is_refused_if_the_script_has_set_it(tmp_path, change):
    (tmp_path / "kinds.py").write_text(
        "_K = 1\ndef material(**keys):\n    class Material:\n        given = keys\n"
        "        def k(self): return self.given.get('k', _K)\n    return Material\n"
        "Steel = material()\ndef note(k): globals()['Late'] = material(k=k)"
    )
    script = f"import kinds; {change}; Kind = vars(kinds).get('Late', kinds.Steel)\n"
    with pytest.raises(AssertionError, match="factory"):
        on_the_nodes(tmp_path, script + "found = lambda: kinds and Kind().k()")
    own = "import kinds; Kind = kinds.material(k=5); found = lambda: kinds and Kind().k()"
    assert on_the_nodes(tmp_path, own) == 5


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
def test_a_subclass_travels_if_the_program_may_ask_for_it(tmp_path, base):
    (tmp_path / "terms.py").write_text("class Term: pass")
    script = f"{base}\nclass Bond(Term): pass\nfound = lambda: len(Term.__subclasses__())"
    assert on_the_nodes(tmp_path, script) == 1


@pytest.mark.parametrize("count", ["Term.count()", "count()"])
def test_one_of_another_base_does_not(tmp_path, count):
    (tmp_path / "terms.py").write_text(
        "class Term:\n    @classmethod\n    def count(kind): return len(kind.__subclasses__())\n"
        "class Plot: pass\ndef count(): return len(Term.__subclasses__())"
    )
    script = f"from terms import *\nclass Mine(Plot): pass\nfound = lambda: {count}"
    assert on_the_nodes(tmp_path, script) == 0


def test_the_script_may_look_one_up_for_itself(tmp_path):
    script = "class Term:\n    def first(): return Term.__subclasses__()[0]\n"
    script += "class Bond(Term): k = 2\nclass Angle(Term): pass\n"
    assert on_the_nodes(tmp_path, script + "TERM = Term.first(); found = lambda: TERM.k") == 2


def test_a_class_has_its_constants_when_its_base_looks_at_it(tmp_path):
    script = "class Base:\n    def __init_subclass__(kind): kind.k\nclass Keys(Base): k = 3\n"
    assert on_the_nodes(tmp_path, script + "found = lambda: Keys().k") == 3


@pytest.mark.parametrize(
    "base",
    ["from msgspec import Struct", "class Struct:\n    def __init_subclass__(kind, frozen): pass"],
)
def test_one_that_cannot_be_copied_is_refused_at_once(tmp_path, base):
    script = f"{base}\nclass Keys(Struct, frozen=True): k: int = 3\nfound = lambda: Keys().k"
    with pytest.raises(AssertionError, match="submit that factory"):
        python(tmp_path, "-c", script + SUBMIT)


def test_the_usual_kinds_of_classes_are_copied(tmp_path):
    script = """
import abc, collections, dataclasses, typing
class Pair(typing.NamedTuple):
    a: int
    b: int = 2
class Keys(typing.TypedDict): k: int
class Shape(typing.Protocol):
    def area(self): ...
class Base(abc.ABC):
    @abc.abstractmethod
    def k(self): return 1
@dataclasses.dataclass
class Bond(Base):
    more: list = dataclasses.field(default_factory=list)
    twice = property(lambda self: 2 * self.k())
    def k(self): return super().k() + 1
class Wrong(ValueError): pass
Base.register(float)
Point = collections.namedtuple("Point", "x")
found = lambda: [
    *Pair(1), Keys(k=3)["k"], Bond().twice, Point(5).x, isinstance(1.0, Base),
    dataclasses.asdict(Bond()), Shape.__name__, str(Wrong("no")),
]
"""
    assert on_the_nodes(tmp_path, script) == [1, 2, 3, 4, 5, True, {"more": []}, "Shape", "no"]
