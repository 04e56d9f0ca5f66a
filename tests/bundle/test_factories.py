"""Every process calls a factory after a fresh import, so inline runs and nodes agree."""

import functools
import json

import pytest

import lockstep
from tests.bundle.test_same_program_everywhere import on_a_node, python
from tests.client.test_shared_cluster import running

PARAMS = """
RATE, _factor, _KINDS = 1, 1, {}
def configure(factor):
    global _factor
    _factor = factor
"""
DEFINED = """
import dataclasses, functools, json, zipfile, numpy as np, lockstep, params
from lockstep.client.packing import pack
@dataclasses.dataclass
class Keys:
    more: int
def build(rate, keys=Keys(0)):
    import msgspec, plugin
    class Inner(msgspec.Struct):
        k: int = 3
    params.configure(rate), np.seterr(over="raise")
    data = lockstep.input_file("data")
    @lockstep.task
    def found(inner):
        numbers = [params._factor * params.RATE + keys.more, inner.k, isinstance(keys, Keys)]
        return [*numbers, *params._KINDS, np.geterr()["over"], data.read_text()]
    return lockstep.Program(
        simulate=lambda step: (step.save("inner", Inner()), step.save("keys", keys)),
        analyse=lambda step: step.publish("found", found(step.snapshot("inner"))),
        partitions=1, steps=1, keep_every=1,
    )
"""
BOTH = """
    print(json.dumps(*lockstep.run_inline(build, rate=5, keys=Keys(2))))
    made = pack(functools.partial(build, rate=5, keys=Keys(2)))
    zipfile.ZipFile(made.file).extractall("node")
"""
GUARD = 'if __name__ == "__main__":'
FOUND = [7, 3, True, "morse", "raise", "table"]


@pytest.fixture
def folder(tmp_path):
    (tmp_path / "params.py").write_text(PARAMS)
    (tmp_path / "plugin.py").write_text("import params; params._KINDS['morse'] = float")
    (tmp_path / "model.py").write_text(DEFINED)
    (tmp_path / "data").write_text("table")
    return tmp_path


def script(folder, text):
    (folder / "my-sweep.py").write_text(text)
    return python(folder, "my-sweep.py")


@pytest.mark.parametrize(
    "top",
    [DEFINED + GUARD, DEFINED + "if True:", "from model import *\nif True:"],
    ids=["script", "notebook", "module"],
)
def test_it_gives_the_same_inline_and_on_a_node(folder, top):
    inline = json.loads(script(folder, top + "\n    build(5)" + BOTH))
    for each in [*folder.glob("*.py"), folder / "data"]:
        each.unlink()
    assert inline == on_a_node(folder / "node") == {"step": 0, "found": FOUND}


@pytest.mark.parametrize(
    ("setting", "name"),
    [
        ("params.RATE = 2", "params.RATE"),
        ("build(9)", "params._factor"),
        ("import decimal as d; d.getcontext().prec = 9", "decimal"),
    ],
)
def test_a_setting_outside_it_is_refused(folder, setting, name):
    with pytest.raises(AssertionError, match=f"ProgramError: .*{name}.* Give a setting to the"):
        script(folder, f"import decimal{DEFINED}{GUARD}\n    {setting}{BOTH}")


def test_so_is_one_of_a_module_that_it_imports_itself(folder):
    text = "import lockstep, params; params.RATE = 2\ndef build():\n    import params\n"
    text += "    return lockstep.Program(simulate=id, analyse=id, partitions=1, steps=params.RATE)"
    with pytest.raises(AssertionError, match=r"params.RATE changed since the import"):
        script(folder, text + "\nnext(lockstep.run_inline(build))")


def grown(rate, steps=1):
    return lockstep.Program(
        simulate=id, analyse=lambda step: step.publish("x", rate), partitions=1, steps=steps
    )


def test_a_cluster_takes_it_and_resumes_with_it(tmp_path):
    with running(tmp_path / "state", 2):
        (run := lockstep.connect().submit(grown, rate=5)).wait()
        run.resume(functools.partial(grown, rate=6, steps=2))
        assert [each["x"] for each in run] == [5, 6]


def test_its_arguments_tell_runs_apart(folder):
    main = """
    run = functools.partial(lockstep.run, build, out="out", nodes=2, cores=1, virtual_cores=True)
    for rate in 5, 5, 6:
        try:
            print(*(each["found"][0] for each in run(rate=rate)))
        except lockstep.LockstepError as error:
            print("another version" in str(error))
    print(lockstep.read_snapshot("out", trusted=True).piece(0)["keys"] == Keys(0))
"""
    assert script(folder, DEFINED + GUARD + main).split() == ["5", "5", "True", "True"]


@pytest.mark.parametrize(
    ("factory", "words"),
    [
        (lambda heat: None, "missing a required argument: 'heat'"),
        (lambda rate, cores=1: None, "cores is also an option"),
    ],
)
def test_arguments_that_do_not_fit_are_refused(tmp_path, factory, words):
    with pytest.raises(lockstep.ProgramError, match=words):
        lockstep.run(factory, rate=1, cores=2, out=tmp_path)
    with pytest.raises(TypeError, match="no option rate"):
        lockstep.run("main.py", rate=1, out=tmp_path)


def test_it_must_return_a_program():
    with pytest.raises(lockstep.ProgramError, match=r"must return a lockstep.Program, not '1'"):
        next(lockstep.run_inline(functools.partial(json.dumps, 1)))
