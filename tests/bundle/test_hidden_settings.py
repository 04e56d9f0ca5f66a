"""What may have set something in a library runs on the nodes too, or the program is refused."""

import json
import subprocess

import pytest

from tests.bundle.test_same_program_everywhere import on_a_node, python

OTHER = """
import ctypes, itertools, os, base, numpy
masses = numpy.ones(3)
table, _held, _in_c, ids = {"inner": {"x": 1}}, [1], ctypes.c_int(1), itertools.count()
LIGHT = 3
def echo(x): _held[0] = x; return x
def in_c(x): ctypes.memmove(ctypes.byref(_in_c), ctypes.byref(ctypes.c_int(x)), 4)
class Engine:
    _scale = 1
    def scale(self, x): self._scale = x; return self
    @classmethod
    def share(cls, x): cls._scale = x
engine = Engine()
def state():
    factors = _held[0] * table["inner"]["x"] * engine._scale * _in_c.value * base.factor
    return factors * int(os.environ.get("OTHER_FACTOR", 1))
"""
LIBRARIES = {
    "other": OTHER,
    "base": "factor = 1",
    "sibling": "import base\ndef theme(x): base.factor = x",
    "plugin": "import other\nother.echo(2)",
    "apart": """def plot(*_): pass
def each(jobs): [(jobs[job] if type(jobs) is dict else job)(2) for job in jobs]
def fire(): hooks.pop()(2)
hooks = []
class Queue:
    def go(self): self.job(2)""",
}
MODEL = """
import lockstep, other
from other import engine
inner = other.table["inner"]
look = lockstep.task(lambda: other.state())
def configure(x): other.echo(x)
def build(steps=1):
    analyse = lambda step: step.publish("x", look())
    return lockstep.Program(simulate=id, analyse=analyse, partitions=1, steps=steps)
"""
HEAD = """\
import functools, os, sys, zipfile, lockstep, other
from lockstep.client.packing import pack
@lockstep.task
def look(): return other.state()
def analyse(step): step.publish("x", look())
def build(steps=1): return lockstep.Program(simulate=id, analyse=analyse, partitions=1, steps=steps)
def unzip(packed): zipfile.ZipFile(packed.file).extractall("node")
"""
GUARD = 'if __name__ == "__main__":\n    '
SOURCES = pytest.mark.parametrize("source", ["build()", "build"], ids=["object", "factory"])
HIDDEN = (
    "other.echo(2)",
    "other.in_c(2)",
    "other.Engine.share(2)",
    "from other import engine; engine.scale(2)",
    "from other import table as t; t['inner']['x'] = 2; del t",
    "import sibling; sibling.theme(2)",
    "import model; model.configure(2)",
    "from model import inner; inner['x'] = 2",
    "import model; [*map(model.engine.scale, [2])]",
    "(lambda: other.echo(2))()",
    "exec('other.echo(2)')",
    "from unittest import mock; mock.patch('other._held', [2]).start()",
    "sys.modules['other'].echo(2)",
)


@pytest.fixture
def study(tmp_path, monkeypatch):
    """Runs a script, and gives what a node then computes."""
    (installed := tmp_path / "site-packages").mkdir()
    for name, text in LIBRARIES.items():
        (installed / f"{name}.py").write_text(text)
    monkeypatch.setenv("PYTHONPATH", str(installed), prepend=":")
    (tmp_path / "model.py").write_text(MODEL)

    def run(text, *words, head=HEAD):
        (tmp_path / "study.py").write_text(head + text)
        python(tmp_path, *words or ["study.py"])
        return on_a_node(tmp_path / "node")["x"]

    return run


def refused(said):
    return pytest.raises(AssertionError, match=f"(?s)ProgramError: .*{said}")


@pytest.mark.parametrize("setting", HIDDEN)
def test_the_nodes_run_the_top_of_a_guarded_script(study, setting):
    assert study(f"{setting}\n{GUARD}unzip(pack(build()))") == 2


@pytest.mark.parametrize("setting", HIDDEN)
def test_a_setting_in_its_main_part_is_refused(study, setting):
    with refused(r"uses other.*\.py, line \d+.*Move that above"):
        study(f"{GUARD}{setting}; unzip(pack(build))")


@SOURCES
def test_so_is_one_in_a_script_without_the_guard(study, source):
    with refused('study.py, line 8.*under `if __name__ == "__main__":`'):
        study(f"other.echo(2)\nunzip(pack({source}))")


def test_a_library_counts_that_only_a_copied_function_of_a_module_uses(study, tmp_path):
    (tmp_path / "model.py").write_text(MODEL.replace('"x", look()', '"x", other.state()'))
    with refused("The nodes do not run this"):
        study("import model\nother.echo(2)\nunzip(pack(model.build()))")


@SOURCES
def test_the_top_is_run_for_a_program_from_a_module(study, source):
    assert study(f"import model\nother.echo(2)\n{GUARD}unzip(pack(model.{source}))") == 2


@SOURCES
@pytest.mark.parametrize("imported", ["plugin", "exact", "indirect"])
def test_the_nodes_repeat_an_import_that_may_set_something(study, tmp_path, source, imported):
    (tmp_path / "exact.py").write_text("import other\nother.echo(3)\nimport plugin")
    (tmp_path / "indirect.py").write_text("import plugin")
    assert study(f"import {imported}\nunzip(pack({source}))") == 2


def test_what_such_an_import_has_read_is_compared(study, tmp_path):
    (tmp_path / "params.py").write_text("X = 1")
    (tmp_path / "exact.py").write_text("import other, params\nother.echo(params.X)")
    with refused("params.X changed"):
        study("import params; params.X = 2\nimport exact\nunzip(pack(build()))")


@pytest.mark.parametrize(
    "script",
    [
        "heat = 2 * other.LIGHT\nunzip(pack(build()))\nother.echo(2)",
        "import apart; apart.plot(1)\nunzip(pack(functools.partial(build, 2)))",
        "program = build()\n[*lockstep.run_inline(program)], program.steps, unzip(pack(program))",
        "import model\nlook(), model.look()\nfor steps in 1, 2: unzip(pack(model.build(steps)))",
        "def main():\n    unzip(pack(build))\n    other.echo(2)\n" + GUARD + "main()",
        "def make():\n    other.echo(1)\n    return build()\nmake(), unzip(pack(make))",
        "def make():\n    def helper(): return other.state()\n"
        "    task = lockstep.task(lambda: helper())\n"
        "    def analyse(step): step.publish('x', task())\n"
        "    return lockstep.Program(simulate=id, analyse=analyse, partitions=1, steps=1)\n"
        "unzip(pack(make()))",
        "import dataclasses as d\nprogram = d.replace(build(), warm_up=lambda: other.echo(1))\n"
        "[*lockstep.run_inline(program)], unzip(pack(program))",
        "__per_process__ = ['other']\nother.echo(2)\nunzip(pack(build()))",
    ],
)
def test_a_script_that_leaves_the_library_to_its_program_is_not_run(study, script):
    assert study(script) == 1


@pytest.mark.parametrize(
    "script",
    [
        "for x in 2, 3:\n    unzip(pack(build))\n    other.echo(x)",
        "def one(x):\n    x or unzip(pack(build))\n    other.echo(2)\none(1), one(0)",
        "def one(x):\n    x or unzip(pack(build))\n    other.echo(2)\n[*map(one, [1, 0])]",
        "def one(x):\n    x or unzip(pack(build))\n    x and (other.echo(2), one(0))\none(1)",
        "import dataclasses as d\nanother = d.replace(build(), warm_up=lambda: other.echo(2))\n"
        "[*lockstep.run_inline(another)], unzip(pack(build()))",
        "import unittest\nclass Case(unittest.TestCase):\n    def setUp(self): other.echo(2)\n"
        "    def test(self): unzip(pack(build))\nunittest.main()",
        "def set_up(): other.echo(2)\nset_up()\ndef set_up(): pass\nunzip(pack(build))",
        "class Setup:\n    def __init__(self): other.echo(2)\nSetup(), unzip(pack(build))",
        "now = lambda f: f()\n@now\ndef set_up(): other.echo(2)\nunzip(pack(build))",
        "def main():\n    import other as o\n    o.echo(2)\n    unzip(pack(build))\nmain()",
        "import threading\nother.echo(2)\nimport concurrent.futures as c\n"
        "unzip(c.ThreadPoolExecutor().submit(pack, build).result())",
    ],
)
def test_all_that_may_have_run_counts(study, script):
    with refused("The nodes do not run this"):
        study(script)


def test_so_does_a_variable_of_the_environment_that_a_library_may_read(study):
    with refused("reads OTHER_FACTOR from"):
        study("os.environ['OTHER_FACTOR'] = '2'\nunzip(pack(build()))")


@pytest.mark.parametrize(
    ("top", "said"),
    [
        ("other.echo(len(sys.argv))", "reads the command line"),
        ("other.echo(int(open('data').read()))", "looks for data.*input_file"),
        (
            "other.echo(2); os.system('sed -i s/echo.2./echo\\\\(3\\\\)/ study.py')",
            "has changed since",
        ),
    ],
)
def test_a_top_that_would_run_otherwise_on_a_node_is_refused(study, tmp_path, top, said):
    (tmp_path / "data").write_text("2")
    with refused(said):
        study(f"{top}\n{GUARD}unzip(pack(build()))", "study.py", "--hot")


@SOURCES
@pytest.mark.parametrize(
    "top",
    [
        "import configparser; (c := configparser.ConfigParser()).read('s.ini'); x = len(c); del c",
        "x = 1 + os.path.exists('s.ini')",
        "import glob; x = 1 + len(glob.glob('*.ini'))",
        "import pathlib; x = 1 + len([*pathlib.Path().rglob('s.ini')][:1])",
    ],
)
def test_a_file_that_an_import_may_do_without_must_travel(study, tmp_path, source, top):
    (tmp_path / "s.ini").write_text("[section]")
    script = f"{top}\nother.echo(x)\n{GUARD}unzip(pack({source}))"
    with refused("looks for s.ini.*input_file"):
        study(script)
    (tmp_path / "study.py").write_text(f"{HEAD}lockstep.input_file('s.ini')\n{script}")
    python(tmp_path, "study.py")
    assert [*(tmp_path / "node").rglob("s.ini")]


@SOURCES
def test_so_must_one_that_a_library_itself_looks_for(study, tmp_path, source):
    library = tmp_path / "site-packages/other.py"
    library.write_text(f"{OTHER}\necho(1 + os.path.exists('otherrc'))")
    (tmp_path / "otherrc").touch()
    with refused("looks for otherrc"):
        study(f"unzip(pack({source}))")


@pytest.mark.parametrize(
    ("top", "main"),
    [
        ("engine = other.engine", "engine.scale(2); engine = None"),
        ("light = other.masses[:1]", "light[0] = 2"),
        ("", "vars()['other'].echo(2)"),
    ],
    ids=["rebound", "view", "vars"],
)
def test_a_library_is_followed_through_other_names(study, top, main):
    with refused("The nodes do not run this"):
        study(f"{top}\n{GUARD}{main}; unzip(pack(build()))")


@pytest.mark.parametrize(
    ("top", "main"),
    [
        ("jobs = [lambda: 0, lambda: other.echo(2)]", "jobs.pop()()"),
        ("def up(): other.echo(2)\njobs = {'up': up}", "jobs['up'](); jobs.clear()"),
        ("jobs = [other.in_c]", "jobs.pop()(2)"),
        ("tables = [other.table['inner']]", "tables.pop()['x'] = 2"),
        ("jobs = map(other.echo, [2])", "[*jobs]; del jobs"),
        ("jobs = (other.echo(x) for x in [2])", "[*jobs]"),
        ("class A: f = functools.partial(other.echo)", "A.f(2); del A.f"),
        ("import numpy; jobs = numpy.array([other.echo])", "jobs[0](2); jobs[0] = 0"),
        ("def run(jobs=[other.echo]): jobs.pop()(2)", "run()"),
        ("def run(lib=other): lib.echo(2); unzip(pack(build())); sys.exit()", "run()"),
        ("lib, = [other]", "lib.echo(2); import json as lib"),
        ("job, = [other.echo]", "job(2); job = look"),
    ],
)
def test_so_is_what_a_variable_no_longer_holds(study, top, main):
    with refused("The nodes do not run this: study.py, line"):
        study(f"{top}\n{GUARD}{main}; unzip(pack(build()))")


@SOURCES
@pytest.mark.parametrize(
    "script",
    [
        "jobs = [lambda: other.echo(2)]\n" + GUARD + "jobs.pop()(); ",
        "import queued\nqueued.jobs.pop()()\n",
        "import queued\nqueued.jobs.pop()()\n" + GUARD,
        "from queued import *\njobs.pop()()\n",
        "import queued, emptying\n",
        "import queued\nqueued.jobs[0]()\nimport clearing\n",
        "def run(m): m.jobs.pop()()\ndef go():\n    import queued\n    run(queued)\ngo()\n",
    ],
)
def test_wherever_that_variable_is(study, tmp_path, source, script):
    queued = "import functools, other\njobs = [functools.partial(other.echo, 2)]\ndel other"
    (tmp_path / "queued.py").write_text(queued)
    (tmp_path / "emptying.py").write_text("from queued import jobs\njobs.pop()()")
    (tmp_path / "clearing.py").write_text(
        "import other, queued\nother.state(), queued.jobs.clear()"
    )
    with refused(r"line \d+, by what (jobs|queued) held, uses other"):
        study(f"{script}unzip(pack({source}))")


WARM = """import dataclasses as d
def warm(x=1): other.echo(x)
def make(f): return lockstep.Program(simulate=id, analyse=analyse, partitions=1, steps=1, warm_up=f)
def second(x, f): print(x); return make(f=f)
def get(): return warm
"""


@pytest.mark.parametrize(
    "script",
    [
        "jobs = [warm]\njobs.pop()(2)\n",
        "jobs = [warm]\n" + GUARD + "jobs.pop()(2); ",
        "job = warm\njob(2)\njob = None\n",
        "job = warm\n" + GUARD + "job(2); del job; ",
        "def call(f): f(2)\ncall(warm)\n",
        "def call(x, f): [*map(f, [x])]\ncall(2, f=warm)\n",
        "def later(): return functools.partial(warm, 2)\njob = later()\njob()\ndel job\n",
        "def go():\n    jobs = []\n    jobs.append(warm)\n    for job in jobs: job(2)\ngo()\n",
        "(None or warm)(2)\n",
        "class A: pass\nA.f = warm\nA.f(2)\ndel A.f\n",
    ],
)
def test_a_function_of_the_program_counts_if_a_call_may_be_of_it(study, script):
    with refused("The nodes do not run this"):
        study(f"{WARM}{script}unzip(pack(make(warm)))")


@pytest.mark.parametrize(
    "main",
    [
        "jobs = [warm]; apart.each(jobs); jobs.clear()",
        "jobs = {}; jobs['a'] = warm; apart.each(jobs.copy()); del jobs",
        "apart.each(dict(a=warm))",
        "same = jobs = []; same += [warm]; apart.each(jobs); del jobs, same",
        "class A: jobs = [warm]\n    apart.each(A.jobs); del A",
        "with open(__file__): jobs = [warm]; apart.each(jobs); del jobs",
        "def go(): jobs = []; same = jobs; same.append(warm); apart.each(jobs)\n    go()",
        "def go(): return [warm]\n    apart.each(go())",
        "def add(to): to.append(warm)\n    jobs = []; add(jobs); apart.each(jobs); del jobs",
        "def go(*jobs): apart.each(jobs)\n    go(warm)",
        "def go(jobs): apart.each([job for job in jobs])\n    go([warm])",
        "queue = apart.Queue(); queue.job = warm; queue.go(); del queue",
        "apart.hooks += [warm]; apart.fire()",
        "class A:\n        def __init__(self, f): self.jobs = [f]\n    apart.each(A(warm).jobs)",
        "job, x = warm, 2; [*map(job, [x])]; del job",
        "def go():\n        with ThreadPoolExecutor() as pool: pool.submit(warm, 2)\n    go()",
        "program = make(warm); program.warm_up(2); del program",
    ],
)
def test_or_if_a_library_gets_something_that_holds_it(study, main):
    top = "import apart\nfrom concurrent.futures import ThreadPoolExecutor"
    with refused("The nodes do not run this"):
        study(f"{WARM}{top}\n{GUARD}{main}\n    unzip(pack(make(warm)))")


@pytest.mark.parametrize(
    "main",
    [
        "given = dict(f=warm, x=1); print(given['x']); unzip(pack(second(**given)))",
        "f = {'a': warm}[name]; apart.plot(name); apart.plot(p := make(f)); unzip(pack(p))",
        "f = warm if name else None; apart.plot(name); unzip(pack(make(f)))",
        "for key, f in {'a': warm}.items(): print(key); unzip(pack(make(f)))",
    ],
)
def test_a_script_may_choose_among_such_functions(study, main):
    assert study(f"import apart\n{WARM}def main(name):\n    {main}\n{GUARD}main('a')") == 1


@pytest.mark.parametrize(
    "main",
    [
        "unzip(pack(make(functools.partial(warm, *[x for x in [1]], **{}))))",
        "with open(__file__) as f: assert f, 0; unzip(pack(d.replace(build(), warm_up=warm)))",
        "jobs.pop()(); unzip(pack(lockstep.Program("
        "simulate=id, analyse=analyse, partitions=1, steps=1, warm_up=warm)))",
        "jobs.pop()(); unzip(pack(make(functools.partial(warm, 1))))",
        "jobs.pop()(); unzip(pack(second(3, get())))",
        "symbols.pop(); print(len(symbols), other.LIGHT); unzip(pack(build))",
    ],
)
def test_lists_and_calls_that_cannot_lead_to_the_library_are_free(study, main):
    top = "jobs, symbols = [lambda: 0], [str(other.state())]"
    assert study(f"{WARM}{top}\n{GUARD}{main}") == 1


def test_a_version_follows_the_top_and_not_the_librarys_state_or_the_main_part(study, tmp_path):
    def version(top, main):
        study(f"{top}\n{GUARD}{main}; unzip(pack(build()))")
        manifest = json.loads((tmp_path / "node/manifest.json").read_text())
        return manifest["meaning"], manifest["other_files"]

    counts = "other.name = os.getpid(); next(other.ids)"
    assert version(counts, "pass") == version(counts, "print(1)") != version("other.echo(2)", "0")


NOTEBOOK = """
import code, sys
sys.ps1, console = "", code.InteractiveInterpreter(vars(sys.modules["__main__"]))
console.showtraceback = lambda: sys.exit(f"ProgramError: {sys.exc_info()[1]}")
get_ipython = lambda: type("Shell", (), {"run_line_magic": lambda _, name, line: eval(line)})()
for cell in open("study.py").read().split("#%%"):
    if sys.argv[1] == "history":
        _ih = [*globals().get("_ih", [""]), cell]
    console.runcode(compile(cell, "<cell>", "exec"))
"""


@pytest.mark.parametrize(
    ("cell", "history", "said"),
    [
        ("import model", "history", ""),
        ("del __spec__", "history", ""),  # As `%reset` does.
        (HEAD.replace("state()", "state() + 0"), "history", ""),
        ("get_ipython().run_line_magic('time', '1 + 1')", "history", ""),
        ("other.echo(2)", "history", "cell 2, line 2"),
        ("get_ipython().run_line_magic('time', 'other.echo(2)')", "history", "cell 2, line 2"),
        ("", "none", "this session may have set anything in other"),
    ],
)
def test_a_notebooks_cells_count_as_a_script_does(study, cell, history, said):
    cells = f"#%%\n{cell}\n#%%\nunzip(pack(build()))"
    if not said:
        assert study(cells, "-c", NOTEBOOK, history) == 1
        return
    with refused(f"{said}.*into a factory.*restart Python"):
        study(cells, "-c", NOTEBOOK, history)


def test_under_a_test_runner_any_other_function_may_have_run(study, tmp_path):
    words, test = ("-m", "pytest", "-q", "study.py"), "def test(): unzip(pack(build))\n"
    head = HEAD.replace("def unzip", "from model import build\ndef unzip")
    head = head.replace("return other.state()", "return 0")
    assert study(test, *words, head=head) == 1
    (tmp_path / "conftest.py").write_text("import other\ndef pytest_configure(): other.echo(2)")
    with pytest.raises(AssertionError):
        study(test, *words, head=head)
    (tmp_path / "conftest.py").write_text("__per_process__ = ['other']")
    assert study(test + "def test_more(): other.echo(2)", *words, head=head) == 1


def test_compiled_code_of_the_users_own_is_a_library_too(study, tmp_path):
    (tmp_path / "k.c").write_text("int k = 1; void set(int x) { k = x; } int get() { return k; }")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", "k.so", "k.c"], cwd=tmp_path, check=True)
    loads = "import ctypes, lockstep\nK = ctypes.CDLL(lockstep.input_file('k.so'))\n"
    (tmp_path / "kernel.py").write_text(loads + "state = lambda: K.get()")
    head = HEAD.replace("other", "kernel")
    assert study(f"kernel.K.set(2)\n{GUARD}unzip(pack(build()))", head=head) == 2
    with refused("uses k.so"):
        study("kernel.K.set(2)\nunzip(pack(build()))", head=head)


def test_a_sweep_and_an_inline_run_have_the_setting_too(study, tmp_path):
    main = """lockstep.run(build(), out="one", nodes=2, cores=1, virtual_cores=True).wait()
    lockstep.sweep(build, {"steps": [1]}, out="swept", virtual_cores=True)
    assert [each["x"] for each in lockstep.run_inline(build)] == [2]
    unzip(pack(build))"""
    study(f"other.in_c(2)\n{GUARD}{main}")
    for out in "one", "swept/steps=1":
        assert json.loads((tmp_path / out / "results.jsonl").read_text())["x"] == 2
