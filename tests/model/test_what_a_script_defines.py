"""The classes and closures of a script mean the same on the nodes, or the program is refused."""

import pytest

from tests.model.test_same_program_everywhere import on_a_node, python

SUBMIT = """
import lockstep, zipfile; from lockstep.client.packing import pack
analyse = lambda step: step.publish("found", lockstep.task(found)())
program = lockstep.Program(
    simulate=id, analyse=analyse, partitions=1, steps=1, warm_up=globals().get("warm_up", int)
)
zipfile.ZipFile((made := pack(program)).file).extractall("node")
"""
DEFINED = """
import enum, typing
class Term(typing.Generic[typing.TypeVar("T")]):
    names = []
    def __init_subclass__(kind, label): Term.names.append(label)
class Bond(Term[int], label="bond"): pass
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
    Bond, type("Late", (Term,), {}, label="late")
    enums = Element.COPPER.mass, [*Axes.__members__], Axes.PLANE == Axes.X | Axes.Y, Level(1).label
    return [Term.names, *enums, loaded(), other()]
"""


def on_the_nodes(folder, script):
    python(folder, "-c", script + SUBMIT)
    return on_a_node(folder / "node")["found"]


def test_hooks_enums_and_closures_are_as_in_the_script(tmp_path):
    enums = 63, ["NONE", "X", "Y", "PLANE"], True, "low"
    assert on_the_nodes(tmp_path, DEFINED) == [["bond", "late"], *enums, 3, 1]


@pytest.mark.parametrize("base", ["class Term: pass", "from terms import Term"])
def test_a_subclass_that_would_not_travel_is_refused(tmp_path, base):
    (tmp_path / "terms.py").write_text("class Term: pass")
    script = f"{base}\nclass Bond(Term): pass\nfound = lambda: len(Term.__subclasses__())"
    with pytest.raises(AssertionError, match="does not refer to Bond"):
        on_the_nodes(tmp_path, script)
    assert on_the_nodes(tmp_path, script + " if Bond else 0") == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a copy of the class has no fields")
def test_a_struct_has_its_fields(tmp_path):
    script = "import msgspec\nclass Keys(msgspec.Struct): k: int\nfound = lambda: Keys(3).k"
    assert on_the_nodes(tmp_path, script) == 3
