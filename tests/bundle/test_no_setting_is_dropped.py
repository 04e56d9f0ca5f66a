"""What a script has set arrives or is refused, and what a program does to itself is no setting."""

import pytest

from lockstep.bundle.manifest import MANIFEST_NAME
from tests.bundle.test_same_program_everywhere import on_a_node, python

LAB = """
import functools, os, sqlite3, time, numpy as np
_rate, _MEMO, _db, KEYS, STARTED = 1, {}, None, {"heat": 1, "rate": 1}, time.time()
SOLVER = {"rate": 1, "handle": sqlite3.connect(":memory:")}
class Term:
    size = functools.cached_property(lambda _: 1)
TERM = Term()
def configure(rate): globals()["_rate"] = rate
def rate(): return _rate
def set_up():
    global _rate
    _rate = os.environ["MODE"] = "5"
def cached(n):
    global _db, _late
    _db, _late = _db or sqlite3.connect(":memory:"), n
    return _MEMO.setdefault(n, TERM.size * int(_rate))
"""
HEAD = """
import os, sys, zipfile, numpy as np, lockstep, lab
from lockstep.client.packing import pack
def program(found, **more):
    analyse = lambda step: step.publish("x", lockstep.task(found)(step.counter))
    return lockstep.Program(simulate=id, analyse=analyse, partitions=1, steps=3, **more)
def send(source): zipfile.ZipFile((packed := pack(source)).file).extractall("node")
"""


def found(folder, script, lab=LAB):
    (folder / "lab.py").write_text(lab)
    (folder / "main.py").write_text(HEAD + script)
    python(folder, "main.py", "--hot")
    return on_a_node(folder / "node")["x"]


@pytest.mark.parametrize("source", ["build()", "build"])
def test_a_program_may_be_tried_inline_first(tmp_path, source):
    script = "build = lambda: program(lab.cached, warm_up=lab.set_up)\n"
    script += f"[*lockstep.run_inline(build())], next(lockstep.run_inline(build())), send({source})"
    assert found(tmp_path, script) == 5


@pytest.mark.parametrize(
    ("script", "said"),
    [
        (
            "for _ in lockstep.run_inline(made := program(lab.cached)): lab._MEMO[9] = 5\n"
            "send(made)",
            "lab._MEMO changed",
        ),
        (
            "[*lockstep.run_inline(program(lab.cached, warm_up=lab.set_up))]\n"
            "lab.set_up(), send(program(lab.cached))",
            "lab._rate changed",
        ),
        ("lab.configure(5), send(lambda: program(lambda _: lab.rate()))", "lab._rate changed"),
        (
            "def build(): lab.KEYS['rate'] = 2; return program(lambda _: lab.KEYS)\n"
            "lab.KEYS['heat'] = 5; send(build)",
            "lab.KEYS changed",
        ),
        (
            "lab.SOLVER['rate'] = 5; send(lambda: program(lambda _: lab.SOLVER['rate']))",
            "lab.SOLVER changed",
        ),
        (
            "def late(_): import lab; return lab.KEYS\nlab.KEYS = 5; send(lambda: program(late))",
            "lab.KEYS.* changed",
        ),
        (
            "class Bond(lab.Term): pass\n"
            "send(lambda: program(lambda _: len(lab.Term.__subclasses__())))",
            r"__subclasses__\(\) changed",
        ),
        (
            "np.seterr(all='raise'), send(lambda: np.seterr(over='raise') and program(id))",
            "the setting of numpy",
        ),
        (
            "np.random.seed(0), send(lambda: program(lambda _, x=np.random.rand(): x))",
            "draws from np.random",
        ),
        ("send(lambda: program(lambda _, x='--hot' in sys.argv: x))", "reads the command line"),
        (
            "import argparse; (parser := argparse.ArgumentParser()).add_argument('--cold')\n"
            "send(lambda: program(lambda _, x=parser.parse_known_args()[1]: x))",
            "reads the command line",
        ),
        ("os.environ['RATE'] = '5'; send(program(lambda _: os.getenv('RATE')))", "reads RATE from"),
        (
            "os.environ['RATE'] = '5'; send(lambda: program(lambda _: os.getenv('RATE')))",
            "reads RATE from",
        ),
        (
            "open('data', 'w').close()\n"
            "name = str(lockstep.input_file('data')); send(program(lambda _: name))",
            "holds .*data as text",
        ),
    ],
)
def test_a_setting_that_would_not_arrive_is_refused(tmp_path, script, said):
    with pytest.raises(AssertionError, match=f"ProgramError: .*{said}"):
        found(tmp_path, script)


def test_so_is_one_from_a_copy_of_the_environment(tmp_path, monkeypatch):
    lab = "import os\ndef rate(): return dict(os.environ).get('RATE')"
    monkeypatch.setenv("RATE", "5")
    assert found(tmp_path, "send(lambda: program(lambda _, x=lab.rate(): x))", lab) == "5"
    monkeypatch.delenv("RATE")
    with pytest.raises(AssertionError, match="reads RATE from"):
        on_a_node(tmp_path / "node")


@pytest.mark.parametrize("way", ["", "lambda: "])
def test_a_module_may_say_what_each_process_has_for_itself(tmp_path, way):
    script = f"lab.cached(0), send({way}program(lambda n: lab.STARTED and lab.cached(n)))"
    lab = LAB + "__per_process__ = ['STARTED', 'TERM', '_MEMO', '_db', '_late']"
    assert found(tmp_path, script, lab) == 1
    with pytest.raises(AssertionError, match=r"ProgramError: lab._rate changed"):
        found(tmp_path, "lab.configure(5)\n" + script, lab)


def test_a_fitted_spline_and_a_lazy_ufunc_count_by_what_they_compute(tmp_path):
    lab = "import numba, scipy.interpolate as si\ntwice = numba.vectorize(lambda x: 2 * x)\n"
    lab += "fit = lambda k: si.InterpolatedUnivariateSpline(range(99), [k] * 99); WELL = fit(2)"
    script = "lab.twice(1.0), send(program(lambda _: lab.twice(lab.WELL(1))))"
    assert found(tmp_path, script, lab) == pytest.approx(4)
    with pytest.raises(AssertionError, match=r"ProgramError: lab.WELL changed"):
        found(tmp_path, "lab.WELL = lab.fit(3)\n" + script, lab)


def test_a_file_of_code_may_be_named_in_a_text(tmp_path):
    script = "lockstep.input_file(__file__), send(program(lambda _: lab.ORIGIN[-8:]))"
    assert found(tmp_path, script, "ORIGIN = f'f at {__file__}:3'") == "lab.py:3"  # As JAX does.


def test_matplotlibs_settings_arrive(tmp_path):
    script = "import matplotlib as m; m.rc('figure', dpi=50, figsize=(1, 2))\n"
    script += "m.rc('axes', prop_cycle=m.cycler(color=['r']))\nkeys = 'figure.dpi', "
    script += "'figure.figsize', 'axes.prop_cycle'\n"
    script += "send(program(lambda _: [str(m.rcParams[each]) for each in keys]))"
    assert found(tmp_path, script) == ["50.0", "[1.0, 2.0]", "cycler('color', ['r'])"]


OTHER = """
import sys, threading
UNIT, _options, _local, _exact, _is_ready, _seen = 1, {"a": {"b": 1}}, threading.local(), 1, 0, {}
getdepth, setdepth = sys.getrecursionlimit, sys.setrecursionlimit  # As if it were compiled.
def get_config(): return vars(_local).setdefault("config", {"chosen": 1, "before": 1})
def set_config(value): _options["a"]["b"] = get_config()["chosen"] = value
def enable_exact():
    global _exact
    _exact = 2
def state(n):
    global _is_ready
    was, _is_ready, _seen[str(n)] = [_is_ready, len(_seen), len(vars(_local))], 1, 1
    _local.is_open, _local.handle = True, object()
    return [UNIT, _options["a"]["b"], get_config()["chosen"], _exact, getdepth(), *was]
"""


@pytest.mark.parametrize("way", ["", "lambda: "])
def test_so_do_those_of_any_other_library_but_not_its_caches(tmp_path, monkeypatch, way):
    (installed := tmp_path / "site-packages").mkdir()
    (installed / "other.py").write_text(OTHER)
    monkeypatch.setenv("PYTHONPATH", str(installed), prepend=":")
    script = "import other; other.UNIT = 2; other.set_config(2), other.enable_exact()\n"
    script += "other.setdepth(2000), other.state(9)\n"
    script += "np.set_printoptions(precision=2, threshold=np.inf)\n"
    script += f"send({way}program(lambda n: [str(np.ones(1) / 3), *other.state(n)]))"
    assert found(tmp_path, script) == ["[0.33]", 2, 2, 2, 2, 2000, 0, 0, 1]


@pytest.mark.parametrize("way", ["", "lambda: "])
def test_one_that_cannot_travel_is_refused_unless_the_program_makes_it(tmp_path, way):
    setting = "np.set_printoptions(formatter={'float': lambda x: 'x'})\n"
    script = f"send({way}program(lambda _: str(np.ones(lab.rate()))))"
    with pytest.raises(AssertionError, match=r"(?s)ProgramError: .*formatter.float.*factory"):
        found(tmp_path, setting + script)
    assert found(tmp_path, script, LAB + setting) == "[x]"
    script = f"build = lambda: program(lambda _: str(np.ones(1)), warm_up=lambda: {setting})\n"
    script += f"[*lockstep.run_inline(build())], send({way}build())"
    assert found(tmp_path, script) == "[x]"


def test_so_do_those_of_the_standard_library(tmp_path):
    script = "import calendar; calendar.setfirstweekday(6)\n"
    assert found(tmp_path, script + "send(program(lambda _: calendar.firstweekday()))") == 6


def test_so_does_the_locale(tmp_path):
    script = "import locale; locale.setlocale(locale.LC_TIME, 'C.UTF-8')\n"
    script += "send(program(lambda _: locale.setlocale(locale.LC_TIME)))"
    assert found(tmp_path, script) == "C.UTF-8"


def test_a_factory_that_would_lose_one_of_the_standard_library_is_refused(tmp_path):
    script = "import calendar; calendar.setfirstweekday(6)\n"
    with pytest.raises(AssertionError, match="differs in the setting of calendar"):
        found(tmp_path, script + "send(lambda: program(lambda _: calendar.firstweekday()))")


@pytest.mark.parametrize(
    ("setting", "use", "value"),
    [
        ("csv.register_dialect('excel', delimiter=';')", "csv.get_dialect('excel').delimiter", ";"),
        ("os.environ['TZ'] = 'LAB-7'; time.tzset()", "time.localtime(0).tm_hour", 7),
        ("string.Template.delimiter = '%'", "string.Template.delimiter", "%"),
        ("math.tau = 6", "math.tau", 6),
    ],
)
def test_so_do_its_other_settings_that_change_a_result(tmp_path, setting, use, value):
    script = f"import csv, math, string, time\n{setting}\nsend(program(lambda _: {use}))"
    assert found(tmp_path, script) == value


def test_a_dialect_that_only_the_script_uses_is_no_setting(tmp_path):
    script = "import csv; csv.register_dialect('ours', delimiter=';')\n"
    assert found(tmp_path, script + "send(lambda: program(lambda _: csv.QUOTE_ALL))") == 1


HIDING = """
import ctypes, os
name = f'lock-{os.getpid()}'
_held, _table, _memo, _plugins, _in_c = [1], {"x": 1}, {}, {}, ctypes.c_int(1)
def prefer(x): _held[0] = x
def echo(x): _held[0] = x; return x
def swap(name, x):
    old = _table[name]
    _table[name] = x
    return old
def in_c(x): ctypes.memmove(ctypes.byref(_in_c), ctypes.byref(ctypes.c_int(x)), 4)
def remembered(x):
    if (found := _memo.get(x)) is None:
        found = _memo[x] = object()
    return found
def register(plugin):
    _plugins[plugin.__name__] = plugin
    return plugin
class Engine:
    _scale = _shared = 1
    def scale(self, x):
        self._scale = x
        self._is_open = True
        return self
    def hold(self, x): _held[0] = x
    @classmethod
    def share(cls, x): cls._shared = x
engine = Engine()
class Names:
    __count = 0
    @classmethod
    def new(cls): cls.__count += 1
def set_names(): Names.new()
class Base: readers = {"int": int}
class Loader(Base):
    @classmethod
    def add(cls, tag, reader):
        cls.readers = cls.readers.copy()
        cls.readers[tag] = reader
    def __hash__(self): return vars(self).setdefault("_hash", id(self))
RC = Loader()
def state():
    factors = _held[0] * _table["x"] * engine._scale * Engine._shared * _in_c.value
    return [Loader.readers["int"](factors), len(_memo), hasattr(engine, "_is_open")]
"""
UNSEEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a cache")


@pytest.fixture
def hidden(tmp_path, monkeypatch):
    (installed := tmp_path / "site-packages").mkdir()
    (installed / "other.py").write_text(HIDING)
    monkeypatch.setenv("PYTHONPATH", str(installed), prepend=":")
    script = "import other; other.remembered('x'), other.register(len), other.{}\n"
    script += "send(program(lambda _: other.state()))"
    return lambda setting: found(tmp_path, script.format(setting))


LOST = (
    "echo(2)",
    "swap('x', 2)",
    "engine.scale(2)",
    "Engine().hold(2)",
    "Engine.share(2)",
    "in_c(2)",
    "engine; from other import engine; engine._scale = 2",
)


@pytest.mark.parametrize(
    "setting", ["prefer(2)", *(pytest.param(each, marks=UNSEEN) for each in LOST)]
)
def test_so_does_one_that_a_library_hides(hidden, setting):
    assert hidden(setting) == [2, 0, False]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a setting")
@pytest.mark.parametrize("use", ["Names.new()", "engine; send.name = 1"])
def test_a_counter_and_the_namesake_of_an_attribute_are_no_settings(hidden, tmp_path, use):
    hidden(use)
    assert b"library_settings" not in (tmp_path / "node" / MANIFEST_NAME).read_bytes()


def test_a_registry_that_a_script_adds_to_is_not_emptied(hidden):
    assert hidden("Loader.add('own', len)") == [1, 0, False]


def test_a_cached_hash_is_no_setting(hidden, tmp_path):
    hidden("RC in {1}")
    assert b"_hash" not in (tmp_path / "node" / MANIFEST_NAME).read_bytes()
