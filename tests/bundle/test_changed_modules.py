"""A `Program` object is refused unless a fresh import gives all that it can reach."""

import contextlib
import sqlite3
import subprocess
import sysconfig

import pytest

import lockstep
from lockstep.client.packing import pack
from lockstep.linux import landlock
from tests.bundle.test_same_program_everywhere import python

BOND = """
class Bond:
    def __init__(self, k):
        self._k = k
BOND = Bond(1)
"""
PARAMS = """
import enum, logging, math, os, re, threading, types
import numpy as np, scipy.stats, scipy.interpolate
import registry, one, other
Mode = enum.Enum("Mode", "NVE NVT")
MODE, SHAPE, EXP, FILTER, FLAG, XP = Mode.NVE, np.sin, math.exp, None, re.I, np
HERE, log, LAZY = os.path.dirname(__file__), logging.getLogger(__name__), None
LOCKED = types.SimpleNamespace(lock=threading.Lock(), rate=1)
STAMPED = {"rate": 1}
LAW, NORM = scipy.stats.norm(1, 2), scipy.stats.norm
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
Spline = scipy.interpolate.make_interp_spline
WELL, SPLINE = well({"depth": 1}), Spline(range(5), [0, 1, 4, 9, 16])
EXTRA, RANDOM, LOCKED.bond = [], np.random.default_rng(0), Bond(1)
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
    root = __file__.rpartition("/tests/")[0]
    return python(folder, "-c", SCRIPT.format(root=root, change=change), **options)


def test_every_kind_of_setting_counts(tmp_path):
    changes = {
        "MODE": " = params.Mode.NVT",
        "SHAPE": " = np.cos",
        "EXP": " = math.expm1",
        "FILTER": " = np.abs",
        "FLAG": " = re.M",
        "XP": " = math",
        "Argon": ".mass = 40",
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
    assert named == "BOND, EXTRA, LOCKED, RANDOM, SPLINE, WELL"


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
    assert said.replace("params.", "").startswith("Model, SCALE, energy, force ch")


def test_so_does_all_of_one_that_a_modules_function_sets_for_the_script(tmp_path):
    setter = "MEMO = {}\ndef configure(k):\n    global BOND, MEMO\n    BOND = Bond(k); MEMO = {}"
    said = refusal(tmp_path, "params.configure(2); params.MEMO[1] = 1", BOND + setter)
    assert said.startswith("params.BOND, params.MEMO changed") and "factory" in said


PRIVATE = """
import os, sqlite3, sys
_rate, PID, _db, _cache = 1, os.getpid(), sqlite3.connect(":memory:"), {}
def configure(rate): globals()["_rate"] = rate
def rate(): return _rate
def computed(): return globals()["_" + "rate"]
class Model:
    def rate(self): return [rate() for _ in "a"]
"""


@pytest.mark.parametrize(
    "use",
    [
        "id = params.rate",
        "id = params.computed",
        "id = params.Model().rate",
        "def id(step): return getattr(module, '_rate')",
        "def id(step): from params import _rate",
        "def id(step): return module.sys.modules['params']._rate",
    ],
)
def test_a_private_setting_counts_however_the_program_reaches_it(tmp_path, use):
    change = f"params.configure(5); module = params\n{use}\nparams = None"
    assert "params._rate" in refusal(tmp_path, change, PRIVATE)


@pytest.mark.parametrize(
    ("name", "said"), [("rate", ""), ("PID", "params.PID"), ("_db", "params._db")]
)
def test_only_what_it_reaches_must_be_shown_to_arrive(tmp_path, name, said):
    change = f"params._cache[1] = 2; module, params = params, None; id = lambda _: module.{name}"
    assert refusal(tmp_path, change, PRIVATE).partition(" ")[0].strip() == said


@pytest.mark.parametrize(
    "change",
    [
        "setattr(params, 'BOND', params.Bond(2))",
        "name = 'BOND'; setattr(params, name, params.Bond(2))",
        "vars(params).update(BOND=params.Bond(2))",
    ],
)
def test_so_does_all_of_one_that_is_replaced_in_another_way(tmp_path, change):
    assert refusal(tmp_path, change, BOND).startswith("params.BOND changed")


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
        "vars(params).update(Steel=params.material(2), DAMPING=2)"
    )
    named = refusal(tmp_path, change, params).partition(" changed since")[0]
    assert named.replace("params.", "") == "*, DAMPING, Steel, WAVE, WELL"


def test_the_padding_of_an_array_does_not_count(tmp_path):
    params = (
        "import numpy as np\nTHIRDS = np.array([1, 2], np.longdouble) / 3; CLOSE = THIRDS.copy()\n"
        "ATOMS = np.zeros(2, np.dtype([('kind', 'u1'), ('mass', 'f8')], align=True))"
    )
    change = "params.ATOMS.view('u1')[1] = 7; params.CLOSE[0] = np.nextafter(params.CLOSE[0], 1)"
    assert refusal(tmp_path, change, params).startswith("params.CLOSE changed")


def test_a_module_that_has_only_been_used_is_not_refused(tmp_path):
    use = (
        "params.log.setLevel('INFO'); params.log.propagate, params.BOND = False, params.Bond(1)\n"
        "params.LAW.rvs(3), params.LAW.pdf(0), params.NORM.cdf(1), params.CURVE(0.5)"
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
        "[(ROWS,)] = _db.execute('select count(*) from t'); del _db"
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
    assert not refusal(tmp_path, "", params).strip()


def test_a_setting_counts_within_a_folder_that_is_no_package(tmp_path):
    (tmp_path / "loose").mkdir(), (tmp_path / "loose/keys.py").write_text("RATE = 1")
    change = "import loose.keys; loose.keys.RATE = 5"
    assert refusal(tmp_path, change, "import loose.keys").startswith("loose.keys.RATE changed")


def test_and_within_a_compiled_module(tmp_path):
    (tmp_path / "fast.c").write_text(
        '#include <Python.h>\nPyModuleDef own = {PyModuleDef_HEAD_INIT, "fast"};\n'
        "PyObject *PyInit_fast(void) { PyObject *made = PyModule_Create(&own);\n"
        'PyModule_AddIntConstant(made, "RATE", 1); return made; }'
    )
    words = ["cc", "-shared", "-fPIC", "-I", sysconfig.get_path("include"), "-o", "fast.so"]
    subprocess.run([*words, "fast.c"], cwd=tmp_path, check=True)
    assert refusal(tmp_path, "params.fast.RATE = 5", "import fast").startswith("fast.RATE changed")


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
needs_landlock = pytest.mark.skipif(not landlock.is_available(), reason="Linux has no Landlock")


@pytest.mark.parametrize(
    "places", ["'.', HERE", pytest.param("'{top}', HERE", marks=needs_landlock)]
)
def test_the_check_repeats_no_write_of_compiled_code(tmp_path, places):
    params = WRITERS.format(places=places.format(top=tmp_path))
    assert "factory" in refusal(tmp_path, "vars(params)['RATE'] = 2", params)
    for folder in tmp_path, tmp_path / "lib":
        with contextlib.closing(sqlite3.connect(folder / "notes.db")) as notes:
            assert notes.execute("select x from t").fetchall() == [(1,)]
        assert (folder / "log").read_text() == "cs"


@pytest.mark.parametrize("end", ["raise OSError", "os._exit(2)"])
def test_a_module_that_cannot_be_imported_again_is_refused(tmp_path, end):
    params = f"import os\nif 'TAKEN' in os.environ: {end}\nos.environ['TAKEN'], RATE = '', 1"
    assert "factory" in refusal(tmp_path, "params.RATE = 5", params)


def checked(step):
    assert step.partitions == 1


def test_a_module_whose_assertions_pytest_has_rewritten_is_not_refused():
    program = lockstep.Program(simulate=checked, analyse=id, partitions=1, steps=1)
    assert "tests/bundle/test_changed_modules.py" in pack(program).manifest.modules
