"""What a script has set arrives or is refused, and what a program does to itself is no setting."""

import pytest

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


NUMERICAL = """
import numba, scipy.constants, scipy.special, scipy.sparse, scipy.stats
scipy.stats.norm.fit([1, 2]), numba.njit(lambda: 1)(), scipy.sparse.eye(2) @ np.ones(2)
def look(_):
    texts = str(np.ones(1) / 3), str(np.ma.masked), str(np.polynomial.Polynomial([1, 1, 1]))
    others = np.getbufsize(), scipy.special.geterr()["singular"], numba.config.BOUNDSCHECK
    return [*texts, *others, scipy.constants.c]
"""


@pytest.mark.parametrize("way", ["", "lambda: "])
def test_the_settings_of_numpy_scipy_and_numba_arrive(tmp_path, way):
    script = """
np.set_printoptions(precision=2, threshold=np.inf), np.ma.masked_print_option.set_display("?")
np.polynomial.set_default_printstyle("ascii"), np.setbufsize(64)
scipy.special.seterr(singular="raise")
numba.config.BOUNDSCHECK, scipy.constants.c = 1, 2
"""
    there = found(tmp_path, f"{NUMERICAL}{script}send({way}program(look))")
    assert there == ["[0.33]", "?", "1.0 + 1.0 x + 1.0 x**2", 64, "raise", 1, 2]


def test_to_use_them_sets_nothing(tmp_path):
    found(tmp_path, NUMERICAL + "look(0), send(program(look))")
    assert "library_settings" not in (tmp_path / "node/manifest.json").read_text()


@pytest.mark.parametrize(
    ("setting", "said"),
    [
        ("np.seterrcall(print)", "geterrcall"),
        ("np.linalg.inv = np.linalg.pinv", "numpy.linalg.inv"),
        ("scipy.constants.physical_constants['Planck constant'] = 1", "physical_constants"),
        ("scipy.fft.set_global_backend(Own)", "scipy.fft.backends"),
        ("os.environ['NUMBA_DISABLE_JIT'] = '1'", "reads NUMBA_DISABLE_JIT from"),
    ],
)
def test_their_other_settings_are_refused(tmp_path, setting, said):
    script = "import scipy.constants, scipy.fft\nclass Own: __ua_domain__ = 'numpy.scipy.fft'\n"
    with pytest.raises(AssertionError, match=f"ProgramError: .*{said}"):
        found(tmp_path, f"{script}{setting}\nsend(program(lambda _: scipy.fft and np.pi))")


@pytest.mark.parametrize("way", ["", "lambda: "])
def test_one_that_cannot_travel_is_refused_unless_the_program_makes_it(tmp_path, way):
    setting = "np.set_printoptions(formatter={'float': lambda x: 'x'})\n"
    script = f"send({way}program(lambda _: str(np.ones(lab.rate()))))"
    with pytest.raises(AssertionError, match=r"(?s)ProgramError: .*formatter.*factory"):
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
