"""A class or function of a program is the same one in every worker, and after a resume."""

import json

import pytest

from tests.bundle.test_same_program_everywhere import python, unpack

# A worker, which reads the values that the last one has left and leaves its own.
WORKER = """
import json, pathlib, pickle, sys
from lockstep.model import builder, pickling
from lockstep.worker import encoding, server
left = pathlib.Path("left").resolve()
program = server._load(pathlib.Path(sys.argv[1]).resolve())
if left.exists():
    form, block, call = pickle.loads(left.read_bytes())
    values = [encoding.read(form, -1, block)]
    values += [builder.open_call(call, [], 0) for _ in sys.argv[2:]]
    print(json.dumps([*map(program.analyse, values)]))
value = program.simulate()
form, [block] = encoding.parts_of(value)
left.write_bytes(pickle.dumps([form, bytes(block), pickling.dumps(value, ())]))
"""
SUBMIT = """
import sys, zipfile; from lockstep.client.packing import pack
zipfile.ZipFile((made := pack(program)).file).extractall(sys.argv[1])
"""
PROGRAM = """
program = lockstep.Program(simulate=make, analyse=judge, partitions=1, steps=1)
"""
UNNAMED = """
import collections, dataclasses, enum, lockstep
Kind, Point = enum.Enum("kind", "A B"), collections.namedtuple("point", "x")
Data = dataclasses.make_dataclass("Data", ["x"])
def material(k):
    class Material:
        stiffness = k
    return Material
Steel, Lead, Tin = map(material, (2, 1, 1))
def build():
    class Phase(enum.Enum):
        HEAT = 1
    return Phase.HEAT
HEAT = build()
def judge(values):
    kinds = Kind, Point, Data, Steel, Lead, Tin, type(HEAT)
    return [*map(isinstance, values, kinds)]
"""
MAKE = "make = lambda: [Kind.A, Point(1), Data(1), Steel(), Lead(), Tin(), HEAT]"
NAMED = """
import enum, functools, lockstep
class Phase(enum.Enum):
    HEAT = 1
def doubled(function):
    return functools.wraps(function)(lambda: 2 * function())
def force(): return RATE
@doubled
def twice(): return RATE
def make(): return VALUES
def judge(values): return [values[0] is Phase.HEAT, *(each() for each in values[1:])]
"""


def submit(folder, way, text, node):
    (folder / "model.py").write_text(text + PROGRAM)
    if way == "file":
        unpack(folder / "model.py", folder / node)
    else:
        start = text + PROGRAM if way == "script" else "from model import program"
        python(folder, "-c", start + SUBMIT, node)
    (folder / "model.py").unlink()


def in_two_workers(folder, first, second):
    """What the second makes of the first one's block, and within one version of its call."""
    python(folder, "-P", "-c", WORKER, first)
    return json.loads(python(folder, "-P", "-c", WORKER, second, *["call"] * (first == second)))


def test_a_class_that_no_import_finds_is_the_same_in_every_worker(tmp_path):
    submit(tmp_path, "file", UNNAMED + MAKE, "node")
    assert in_two_workers(tmp_path, "node", "node") == [[True] * 7] * 2


def test_so_it_is_after_a_resume_with_other_code(tmp_path):
    submit(tmp_path, "file", UNNAMED + MAKE, "old")
    submit(tmp_path, "file", UNNAMED.replace("HEAT = 1", "HEAT, COOL = 1, 2") + MAKE, "new")
    assert in_two_workers(tmp_path, "old", "new") == [[True] * 7]


def test_so_it_is_if_an_earlier_release_has_saved_it(tmp_path):
    as_before = WORKER.replace("encoding.parts_of(value)", "b'p', [cloudpickle.dumps(value)]")
    for tin in "3", "1":
        (folder := tmp_path / tin).mkdir()
        submit(folder, "file", UNNAMED.replace("1, 1)", f"1, {tin})") + MAKE, "node")
        python(folder, "-P", "-c", "import cloudpickle" + as_before, "node")
    assert json.loads(python(tmp_path / "3", "-P", "-c", WORKER, "node")) == [[True] * 7]
    with pytest.raises(AssertionError, match=r"nothing tells which .* called Material"):
        python(tmp_path / "1", "-P", "-c", WORKER, "node")  # Its copies of two classes are alike.


def test_no_alias_or_order_gives_a_saved_object_another_class(tmp_path):
    submit(tmp_path, "file", UNNAMED + MAKE + "\nBest = Steel", "old")
    text = UNNAMED.replace("Steel, Lead, Tin =", "Tin, Lead, Steel =") + MAKE
    submit(tmp_path, "file", text + "\nBest = Steel", "new")
    assert in_two_workers(tmp_path, "old", "new") == [[True] * 7]
    submit(tmp_path, "file", text + "\nBest = Lead", "other")
    with pytest.raises(AssertionError, match=r"nothing tells which .* called Material"):
        python(tmp_path, "-P", "-c", WORKER, "other")


@pytest.mark.parametrize("line", ["Phase = type(HEAT)", ""])
def test_so_it_is_in_a_script_and_in_the_module_that_made_it(tmp_path, line):
    (tmp_path / "kinds.py").write_text(UNNAMED + line)
    submit(tmp_path, "script", f"from kinds import *\n{MAKE}", "node")
    assert in_two_workers(tmp_path, "node", "node") == [[True] * 7] * 2


def test_so_is_one_that_is_made_after_the_program_has_loaded(tmp_path):
    (tmp_path / "late.py").write_text("import enum; Kind = enum.Enum('kind', 'A B')")
    text = "import lockstep\ndef make(): import late; return late.Kind.A\n"
    submit(tmp_path, "file", text + "judge = lambda value: value is make()", "node")
    assert in_two_workers(tmp_path, "node", "node") == [True, True]


@pytest.mark.parametrize(
    ("first", "second"),
    [("script", "file"), ("import", "file"), ("script", "import"), ("import", "script")],
)
def test_a_run_keeps_its_classes_when_it_goes_on_in_another_way(tmp_path, first, second):
    text = NAMED.replace("VALUES", "[Phase.HEAT]")
    submit(tmp_path, first, text, "old"), submit(tmp_path, second, text, "new")
    assert in_two_workers(tmp_path, "old", "new") == [[True]]


@pytest.mark.parametrize("second", ["script", "file"])
def test_a_saved_function_of_a_script_gets_its_new_code(tmp_path, second):
    text = NAMED.replace("VALUES", "[Phase.HEAT, force, twice]")
    submit(tmp_path, "script", text + "RATE = 1", "old")
    submit(tmp_path, second, text + "RATE = 100", "new")
    assert in_two_workers(tmp_path, "old", "new") == [[True, 100, 200]]


def test_so_does_one_of_a_file_that_goes_on_as_a_script(tmp_path):
    text = NAMED.replace("VALUES", "[Phase.HEAT, force, twice]") + "RATE = 1"
    submit(tmp_path, "file", text, "old"), submit(tmp_path, "script", text, "new")
    assert in_two_workers(tmp_path, "old", "new") == [[True, 1, 2]]


@pytest.mark.parametrize(("second", "frozen"), [("script", True), ("file", True), ("file", False)])
def test_so_does_a_frozen_dataclass_with_slots(tmp_path, second, frozen):
    (tmp_path / "other.py").write_text("class State: pass")
    text = (
        f"import dataclasses, lockstep, other\n@dataclasses.dataclass({frozen=}, slots=True)\n"
        "class State:\n    x: int\n    def rate(self): return RATE\n"
        "make, judge = lambda: State(1), lambda saved: [saved == State(1), saved.rate()]\n"
    )
    submit(tmp_path, "script", text + "RATE = 1", "old")
    submit(tmp_path, second, text + "RATE = 100", "new")
    assert in_two_workers(tmp_path, "old", "new") == [[True, 100]]


@pytest.mark.parametrize("way", ["script", "file"])
def test_so_does_a_class_with_the_name_of_its_base(tmp_path, way):
    text = (
        "import collections, lockstep\nclass State(collections.namedtuple('State', 'x')):\n"
        "    def rate(self): return RATE\n"
        "make, judge = lambda: State(1), lambda saved: [type(saved) is State, saved.rate()]\n"
    )
    submit(tmp_path, way, text + "RATE = 1", "old"), submit(tmp_path, way, text + "RATE = 9", "new")
    assert in_two_workers(tmp_path, "old", "new") == [[True, 9]]


def test_a_class_with_slots_hides_no_setstate_of_a_mixin(tmp_path):
    text = (
        "import lockstep\nclass Point:\n    __slots__ = ('x',)\n"
        "class Cached:\n    def __setstate__(self, state): self.cache = 'dropped'\n"
        "class Atom(Point, Cached):\n    def __init__(self): self.cache = 'old'\n"
        "make, judge = lambda: (Point(), Atom()), lambda saved: saved[1].cache\n"
    )
    submit(tmp_path, "script", text, "old")
    submit(tmp_path, "file", text, "new")
    assert in_two_workers(tmp_path, "old", "new") == ["dropped"]


SWEEP = """
import lockstep
class State:
    def rate(self): return RATE
rate = lockstep.task(lambda state: state.rate())
program = lockstep.Program(
    simulate=lambda step: step.save("state", lockstep.task(lambda: State())()),
    analyse=lambda step: step.publish("rates", lockstep.task(lambda *each: each)(
        rate(step.snapshot("state")), rate(State())
    )),
    partitions=1, steps=1, keep_every=1,
)
for RATE in 1, 10:
    print(*next(lockstep.run_inline(program))["rates"])
lockstep.run(program, out="out", nodes=2, cores=1, virtual_cores=True).wait()
state, RATE = lockstep.read_snapshot("out", trusted=True).piece(0)["state"], 100
print(type(state) is State, State().rate())
"""


def test_reading_an_object_leaves_the_scripts_class_as_it_is(tmp_path):
    assert python(tmp_path, "-c", SWEEP).splitlines() == ["1 1", "10 10", "True 100"]
