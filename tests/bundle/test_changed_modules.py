"""A `Program` object is refused if, and only if, its script has changed a module's setting."""

import contextlib
import os
import sqlite3

import pytest

from lockstep import linux
from tests.bundle.test_same_program_everywhere import python

BOND = """
class Bond:
    def __init__(self, k):
        self._k = k
BOND = Bond(1)
"""
PARAMS = """
import enum, logging, math, os, re, threading, time, types
import numpy as np, scipy.stats, scipy.interpolate
import registry, one, other
Mode = enum.Enum("Mode", "NVE NVT")
MODE, SHAPE, EXP, FILTER, FLAG, XP = Mode.NVE, np.sin, math.exp, None, re.I, np
HERE, log, LAZY = os.path.dirname(__file__), logging.getLogger(__name__), None
LOCKED = types.SimpleNamespace(lock=threading.Lock(), rate=1)
STAMPED = {"at": time.time(), "rate": 1}
LAW, NORM, PATHS = scipy.stats.norm(1, 2), scipy.stats.norm, __import__("sys").path
CURVE = scipy.interpolate.CubicSpline([0, 1, 2], [0, 1, 4])
class Gas:
    mass = 1
class Argon(Gas):
    def __init__(self, heat=1):
        self._heat, self._table, self._calls = heat, None, 0
    heat = property(lambda self: self._heat, lambda self, heat: setattr(self, "_heat", heat))
    @property
    def table(self):
        self._table, self._calls = self._table or [1], self._calls + 1
        return self._table
SET, OTHER = Argon(), Argon()
def spring(k):
    seen = {}
    return lambda x: seen.setdefault(x, k * x)
FORCE = spring(1)
class Kelvin(float):
    pass
HEAT = Kelvin(300)
pull = lambda k: lambda x, *, k=k: k * x
PULL = pull(1)
well = lambda keys: lambda x: keys["depth"] * x
Spline = scipy.interpolate.UnivariateSpline
WELL, SPLINE = well({"depth": 1}), Spline(range(5), [0, 1, 4, 9, 16])
EXTRA, RANDOM, LOCKED.bond = [], np.random.default_rng(), Bond(1)
"""
SCRIPT = """
import pathlib, sys
sys.path += ["./lib", {root!r}]
import logging, math, re, numpy as np, lockstep, other, params
from tests.bundle.test_same_program_everywhere import unpack
{change}
program = lockstep.Program(simulate=id, analyse=lambda _: params, partitions=1, steps=1)
try:
    unpack(program, pathlib.Path("node"))
except lockstep.ProgramError as error:
    print(error)
"""


def refusal(folder, change, params=BOND + PARAMS, **options):
    (lib := folder / "lib").mkdir()
    (lib / "params.py").write_text(params)
    (lib / "registry.py").write_text("ALL = {}")
    for name in "one", "other":
        (lib / f"{name}.py").write_text("import registry; registry.ALL[__name__] = 1")
    # A message names only the first few, and two imports do for what varies here.
    whole = "from lockstep.bundle import module_values; module_values.few = ', '.join\n"
    whole += "module_values._IMPORTS_MAX = 2\n"
    root = __file__.rpartition("/tests/")[0]
    return python(folder, "-c", SCRIPT.format(root=root, change=whole + change), **options)


def test_every_kind_of_setting_counts(tmp_path):
    changes = {
        "MODE": " = params.Mode.NVT",
        "SHAPE": " = np.cos",
        "EXP": " = math.expm1",
        "FILTER": " = np.abs",
        "FLAG": " = re.M",
        "XP": " = math",
        "Argon.mass": " = 40",
        "SET": ".heat = 5",
        "OTHER": " = params.Argon(2)",
        "LOCKED": ".rate = 2",
        "STAMPED": "['rate'] = 2",
        "FORCE": " = params.spring(2)",
        "HEAT": " = params.Kelvin(500)",
        "PULL": " = params.pull(2)",
        "LAW": " = params.NORM(1, 3)",
    }
    said = refusal(tmp_path, "\n".join(f"params.{name}{how}" for name, how in changes.items()))
    named = said.partition(" changed since the import")[0].split(", ")
    assert sorted(named) == sorted(f"params.{name}" for name in changes)


def test_so_does_all_of_a_value_that_the_script_assigns(tmp_path):
    changes = (
        "params.WELL, params.EXTRA = params.well({'depth': 2}), ['Ni']\n"
        "params.RANDOM = np.random.default_rng(1)\n"
        "def prepare(): params.SPLINE = params.Spline(range(5), [0, 2, 4, 6, 8])\n"
        "prepare(); from params import LOCKED; LOCKED.bond = params.Bond(2)\n"
        "cell = 'params.BOND = params.Bond(2)'; exec(cell)\n"
        "import linecache; linecache.cache['<cell>'] = len(cell), None, [cell], '<cell>'"
    )
    named = refusal(tmp_path, changes).partition(" changed since")[0].replace("params.", "")
    assert named == "BOND, EXTRA, LOCKED.bond, RANDOM, SPLINE, WELL"


def test_so_does_what_is_set_on_a_function_or_in_a_context(tmp_path):
    params = (
        "import contextvars, functools\n"
        "SCALE, UNSET = contextvars.ContextVar('scale', default=1), contextvars.ContextVar('')\n"
        "energy, other = (functools.singledispatch(lambda x: 1) for _ in range(2))\n"
        "def force(): force.calls += 1\n"
        "class Model: energy, other = map(functools.singledispatchmethod, (id, id))\n"
        "force.k, force.calls = 1, 0\nother.register(int, lambda x: 2)"
    )
    change = "params.energy.register(int, abs); params.force.k = 5; params.SCALE.set(5)\n"
    change += "params.Model.energy.register(int, max)\n"
    said = refusal(tmp_path, change + "params.force(), params.other(1)", params)
    assert said.replace("params.", "").startswith("Model.energy, SCALE, energy, force.k ch")


def test_so_does_all_of_one_that_a_modules_function_sets_for_the_script(tmp_path):
    setter = "MEMO = {}\ndef configure(k):\n    global BOND, MEMO\n    BOND = Bond(k); MEMO = {}"
    said = refusal(tmp_path, "params.configure(2); params.MEMO[1] = 1", BOND + setter)
    assert said.startswith("params.BOND changed")


def test_an_assignment_that_the_nodes_make_or_a_reload_has_undone_does_not_count(tmp_path):
    use = (
        "def id(step): params.A = step\ndef unused(step): params.A = step\nimport linecache\n"
        "for cell in 'params.B = 1', 'reload(params)': linecache.cache[cell] = 0, None, [cell], ''"
    )
    assert not refusal(tmp_path, use, "import os; A = B = os.getpid()").strip()


@pytest.mark.parametrize("method", ["setup(self): pass", "other(self): self.options = 1"])
def test_a_like_name_in_a_class_that_travels_hides_no_assignment(tmp_path, method):
    change = "def setup(): params.options = {'heat': 500}\nsetup()\n"
    change += f"class Walker:\n    def {method}\nid = lambda step: Walker()"
    assert refusal(tmp_path, change, "options = {}").startswith("params.options changed")


def test_a_function_that_the_nodes_call_may_set_what_it_likes(tmp_path):
    setter = "def {}(n):\n    global rng\n    rng = random.Random(n)\n".format
    params = "import random\nrng = random.Random()\nadvance = lambda n: reseed(n)\n"
    params += setter("simulate") + setter("seed") + setter("reseed")
    use = "id = params.simulate; np.random.seed(1); params.reseed(1)"
    assert not refusal(tmp_path, use, params).strip()


AS_A_CACHE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="it passes for a cache")


@pytest.mark.parametrize(
    "change",
    [
        "setattr(params, 'BOND', params.Bond(2))",
        pytest.param("name = 'BOND'; setattr(params, name, params.Bond(2))", marks=AS_A_CACHE),
        pytest.param("vars(params).update(BOND=params.Bond(2))", marks=AS_A_CACHE),
    ],
)
def test_so_does_all_of_one_that_is_replaced_in_another_way(tmp_path, change):
    assert refusal(tmp_path, change, BOND).startswith("params.BOND changed")


def test_what_setattr_leaves_alone_may_still_vary(tmp_path):
    use = "from params import PID; setattr(params, 'RATE', 1); setattr(id := lambda _: 0, 'PID', 1)"
    use += "\nfor name in {}: setattr(params, name, 1)"
    assert not refusal(tmp_path, use, "import os; RATE, PID = 1, os.getpid()").strip()


def test_so_does_what_a_factory_was_given_and_an_optional_setting(tmp_path):
    params = (
        "import dataclasses, math, sys\n"
        "Keys = dataclasses.make_dataclass('Keys', ['depth'])\n"
        "around = lambda held: lambda: held\n"
        "def material(k):\n    class Material: stiffness = k\n    return Material\n"
        "WELL, WAVE, Steel = around(Keys(1)), around(math.sin), material(1)\n"
        "damping = lambda: getattr(sys.modules[__name__], 'DAMPING', 0)\n"
        "def fill():\n    global TABLE\n    TABLE = getattr(sys.modules[__name__], 'TABLE', 1)"
    )
    change = (
        "vars(params).update(WELL=params.around(params.Keys(2)), WAVE=params.around(math.cos))\n"
        "vars(params).update(Steel=params.material(2), DAMPING=2); params.NOTE = params.fill()"
    )
    named = refusal(tmp_path, change, params).partition(" changed since")[0]
    assert named.replace("params.", "") == "Steel, WAVE, WELL, DAMPING"


def test_the_padding_of_an_array_does_not_count(tmp_path):
    params = (
        "import numpy as np\nTHIRDS = np.array([1, 2], np.longdouble) / 3; CLOSE = THIRDS.copy()\n"
        "ATOMS = np.zeros(2, np.dtype([('kind', 'u1'), ('mass', 'f8')], align=True))"
    )
    change = "params.ATOMS.view('u1')[1] = 7; params.CLOSE[0] = np.nextafter(params.CLOSE[0], 1)"
    assert refusal(tmp_path, change, params).startswith("params.CLOSE changed")


def test_a_module_that_has_only_been_used_is_not_refused(tmp_path):
    use = (
        "params.log.setLevel('INFO'); params.LAZY = math; params.SET.table; params.FORCE(2)\n"
        "params.LAW.rvs(3), params.LAW.pdf(0), params.NORM.cdf(1), params.CURVE(0.5)\n"
        "params.log.propagate, params.BOND = False, params.Bond(1)\n"
        "def id(step): params.RANDOM = np.random.default_rng(step.number)"
    )
    assert not refusal(tmp_path, use).strip()


def test_the_check_leaves_the_files_alone_that_an_import_writes_or_removes(tmp_path):
    params = (
        "import logging, os, pathlib, shutil, tempfile, numpy as np\n"
        "shutil.rmtree('old', ignore_errors=True); os.makedirs('old', exist_ok=True)\n"
        "TABLE, LOG = open('table', 'w', buffering=1), logging.FileHandler('log', 'w')\n"
        "pathlib.Path(__file__).with_name('note').write_text('')\n"
        "os.close(os.open('raw', os.O_WRONLY | os.O_CREAT | os.O_TRUNC))\n"
        "with tempfile.TemporaryFile() as file: np.save(file, [1]), np.save('grid', [2])\n"
        "RATE = int(np.load('grid.npy')[0])"
    )
    names = ["table", "log", "lib/note", "raw", "old/result", "grid.npy"]
    use = f"params.RATE = 5\nfor name in {names}: pathlib.Path(name).write_text('kept')"
    assert refusal(tmp_path, use, params).startswith("params.RATE changed")
    assert [(tmp_path / name).read_text() for name in names] == ["kept"] * len(names)


def test_so_it_does_a_database_that_an_import_makes_anew(tmp_path):
    params = (
        "import pathlib, sqlite3\npathlib.Path('notes.db').unlink(missing_ok=True)\n"
        "_db = sqlite3.connect('notes.db', isolation_level=None)\n"
        "_db.executescript('create table if not exists t(x); insert into t values (1)')\n"
        "[(ROWS,)] = _db.execute('select count(*) from t')"
    )
    assert not refusal(tmp_path, "", params).strip()
    with contextlib.closing(sqlite3.connect(tmp_path / "notes.db")) as notes:
        assert notes.execute("select x from t").fetchall() == [(1,)]


def test_a_setting_counts_although_its_module_makes_a_folder_that_is_there_by_then(tmp_path):
    params = "import os\nos.makedirs('plots')\nRATE = 1"
    assert refusal(tmp_path, "params.RATE = 5", params).startswith("params.RATE changed")


@pytest.mark.parametrize("name", ["'table'", "pathlib.Path(__file__).parent / '../table'"])
def test_a_modules_input_may_be_a_link(tmp_path, name):
    (tmp_path / "copper").touch(), (tmp_path / "table").symlink_to("copper")
    params = f"import lockstep, pathlib; T = lockstep.input_file({name}); NAME = T.name"
    assert not refusal(tmp_path, NO_LANDLOCK, params).strip()


def test_a_module_may_ask_whether_it_has_a_terminal(tmp_path):
    params = "import sys\nINTERACTIVE = sys.stdin.isatty()"
    master, terminal = os.openpty()
    with os.fdopen(master), os.fdopen(terminal):
        assert not refusal(tmp_path, "", params, stdin=terminal).strip()


WRITERS = """
import ctypes, os, pathlib, sqlite3
HERE, _c = pathlib.Path(__file__).parent, ctypes.CDLL(None)
for _at in {places}:
    _db = sqlite3.connect(f"file:{{_at}}/notes.db", uri=True, isolation_level=None)
    _db.executescript("pragma journal_mode=wal; create table if not exists t(x)")
    _db.execute("insert into t values (1)")
    _log = _c.open(f"{{_at}}/log".encode(), os.O_CREAT | os.O_WRONLY | os.O_APPEND, 0o600)
    _c.write(_log, b"c", 1)
    os.system(f"printf s >> {{_at}}/log")
RATE = 1
"""
NO_LANDLOCK = "lockstep.linux.can_confine_writes = lambda: False\n"
needs_landlock = pytest.mark.skipif(not linux.can_confine_writes(), reason="Linux has no Landlock")


@pytest.mark.parametrize(
    ("places", "kernel"),
    [
        ("'.', HERE", NO_LANDLOCK),
        pytest.param("'{top}', HERE", "", marks=needs_landlock),
    ],
)
def test_the_check_repeats_no_write_of_compiled_code(tmp_path, places, kernel):
    params = WRITERS.format(places=places.format(top=tmp_path))
    said = refusal(tmp_path, kernel + "vars(params)['RATE'] = 2", params)
    assert said.startswith("params.RATE changed")
    for folder in tmp_path, tmp_path / "lib":
        with contextlib.closing(sqlite3.connect(folder / "notes.db")) as notes:
            assert notes.execute("select x from t").fetchall() == [(1,)]
        assert (folder / "log").read_text() == "cs"


@needs_landlock
def test_a_value_may_describe_the_users_folder(tmp_path):
    params = (
        "import os, sqlite3\nFILES, HERE = sorted(os.listdir('lib')), os.getcwd()\n"
        f"_db = sqlite3.connect({str(tmp_path / 'notes.db')!r}, isolation_level=None)\n"
        "_db.executescript('pragma journal_mode=wal; create table if not exists t(x)')\n"
        "[(ROWS,)] = _db.execute('select count(*) from sqlite_master')"
    )
    assert not refusal(tmp_path, "", params).strip()


@pytest.mark.parametrize("end", ["raise OSError", "os._exit(2)"])
@pytest.mark.parametrize(("change", "said"), [("", ""), ("params.RATE = 5", "params.RATE")])
def test_an_assignment_counts_although_no_second_import_succeeds(tmp_path, end, change, said):
    params = f"import os\nif 'TAKEN' in os.environ: {end}\nos.environ['TAKEN'], RATE = '', 1"
    assert refusal(tmp_path, change, params).partition(" ")[0].strip() == said
