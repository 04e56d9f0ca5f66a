"""A factory or an object means on a node what it means in its script."""

import json

import pytest

from tests.bundle.test_same_program_everywhere import on_a_node, python

MODEL = """
import dataclasses, functools, numpy as np, lockstep

@dataclasses.dataclass(slots=True)
class Options:
    rates: list

class Defaults:
    table = {"rate": 0}

SETTINGS, FIELD, OPTIONS = {"rate": 1, "inner": {"rate": 0}}, np.zeros(1), Options([0])
CACHE, __per_process__ = {}, ["CACHE"]

def table_for(rate):
    CACHE["table"] = np.full(1, rate)
    return CACHE["table"]

table_for(1)
single = functools.cache(dict)

def rate():
    tables = SETTINGS, SETTINGS["inner"], Defaults.table, CACHE, single()
    return int(sum(each.get("rate", 0) for each in tables) + FIELD[0] + OPTIONS.rates[0])

def make(look=rate, steps=1, **more):
    look = lockstep.task(look)
    analyse = lambda step: step.publish("x", look())
    return lockstep.Program(simulate=id, analyse=analyse, partitions=1, steps=steps, **more)
"""
TOP = """
import functools, json, pathlib, random, zipfile, numpy as np, lockstep, model
from model import *
from lockstep.client.packing import pack

def send(source):
    made = pack(source)
    zipfile.ZipFile(made.file).extractall("node")

def run(source, **options):
    try:
        found = lockstep.run(source, out="out", nodes=2, cores=1, virtual_cores=True, **options)
        print(json.dumps([each["x"] for each in found]))
    except lockstep.LockstepError as error:
        print(json.dumps(str(error)))
"""
ALIASES = """
inner, rates, table = SETTINGS["inner"], OPTIONS.rates, Defaults.table
def configure():
    SETTINGS["rate"], inner["rate"], FIELD[0], rates[0], table["rate"] = 2, 4, 8, 16, 32
    CACHE["rate"] = 64
"""


@pytest.fixture
def script(tmp_path):
    (tmp_path / "model.py").write_text(MODEL)
    (tmp_path / "rate.txt").write_text("1")

    def run(text):
        (tmp_path / "study.py").write_text(TOP + text)
        return json.loads(python(tmp_path, "study.py") or "null")

    return run


@pytest.mark.parametrize(
    "main",
    [
        "send(lambda: configure() or make())",
        "send(make(warm_up=configure))",
        "[*lockstep.run_inline(program := make(warm_up=configure))]; send(program)",
    ],
    ids=["factory", "object", "object after an inline run"],
)
def test_what_it_sets_in_a_modules_objects_reaches_the_module(script, tmp_path, main):
    script(ALIASES + main)
    assert on_a_node(tmp_path / "node")["x"] == 126


@pytest.mark.parametrize(
    "source", ["functools.partial(build, table_for(5))", "build(table_for(5))"]
)
def test_a_value_from_a_modules_cache_keeps_its_contents(script, tmp_path, source):
    script(f"build = lambda table: make(lambda: int(table[0]) * rate())\nsend({source})")
    assert on_a_node(tmp_path / "node")["x"] == 5


@pytest.mark.parametrize("source", ["functools.partial(build, SETTINGS)", "build(SETTINGS)"])
def test_so_does_one_that_an_inline_run_has_filled(script, tmp_path, source):
    script(f"""
next(lockstep.run_inline(make(lambda: model.SETTINGS.update(seen=5))))
build = lambda table: make(lambda: table.get("seen", 0) * rate())
send({source})
""")
    assert on_a_node(tmp_path / "node")["x"] == 5


def test_a_factory_that_needs_a_variable_of_the_main_part_is_told_so(script):
    said = script("""
def build(steps):
    return make(steps=steps)
if __name__ == "__main__":
    n = 2
    run(lambda: build(n))
""")
    assert "only the script's main part sets n" in said


def test_what_it_sets_in_a_librarys_variable_reaches_the_library(script, tmp_path, monkeypatch):
    (installed := tmp_path / "site-packages").mkdir()
    (installed / "other.py").write_text("masses = [1]\ndef mass(): return masses[0]\n")
    monkeypatch.setenv("PYTHONPATH", str(installed), prepend=":")
    script("from other import *\nsend(lambda: masses.insert(0, 2) or make(mass))")
    assert on_a_node(tmp_path / "node")["x"] == 2


@pytest.mark.parametrize("source", ["lambda: configure() or make()", "make(warm_up=configure)"])
@pytest.mark.parametrize("held", ["single()", "FIELD[:1]"])
def test_a_setting_that_could_only_go_to_a_copy_is_refused(script, held, source):
    assert "only a copy" in script(f"held = {held}\ndef configure(): held[0] = 2\nrun({source})")


def test_the_input_of_an_earlier_run_is_not_a_factorys(script, tmp_path):
    text = """
send(functools.partial(lambda path: make(), lockstep.input_file("rate.txt")))
run(lambda: make(steps={}))
"""
    assert script(text.format(1)) == [1]
    (tmp_path / "rate.txt").write_text("100")
    assert script(text.format(2)) == [1, 1]


def test_a_nested_factory_sets_the_variables_of_its_script(script, tmp_path):
    script("""
RATE, CONFIG, GIVEN = 0, {"rate": 0}, [0]
def look():
    return RATE + CONFIG["rate"] + GIVEN[0]
def main():
    def build(given):
        global RATE
        RATE, CONFIG["rate"], given[0] = 1, 2, 4
        return make(look)
    send(functools.partial(build, given=GIVEN))
if __name__ == "__main__":
    main()
""")
    assert on_a_node(tmp_path / "node")["x"] == 7


def test_a_factory_that_was_tried_may_give_a_module_its_own_object(script, tmp_path):
    script("""
mine = {"rate": 5, "inner": {}}
def build():
    model.SETTINGS = mine
    return make()
build(), send(build)
""")
    assert on_a_node(tmp_path / "node")["x"] == 5


def test_a_script_may_have_tasks_and_caches_at_its_top(script, tmp_path):
    script("""
@functools.cache
def seven():
    return 7
@lockstep.task
def look():
    return seven()
def build():
    analyse = lambda step: step.publish("x", look())
    return lockstep.Program(simulate=id, analyse=analyse, partitions=1, steps=1)
if __name__ == "__main__":
    send(build)
""")
    assert on_a_node(tmp_path / "node")["x"] == 7


def test_a_resume_notices_an_input_whose_contents_a_factory_holds(script, tmp_path):
    text = """
RATE = float(np.loadtxt(lockstep.input_file("rate.txt")))
run(lambda: make(lambda: RATE, {}), accept_changed_inputs={})
"""
    assert script(text.format(1, False)) == [1]
    (tmp_path / "rate.txt").write_text("100")
    assert "rate.txt is not what the saved steps" in script(text.format(2, False))
    assert script(text.format(2, True)) == [1, 100]


def test_an_input_may_change_if_the_script_has_said_so(script, tmp_path):
    text = """
TABLE = lockstep.input_file("rate.txt", may_change=True)
run(lambda: make(lambda: TABLE.read_text(), {}))
"""
    assert script(text.format(1)) == ["1"]
    (tmp_path / "rate.txt").write_text("100")
    assert script(text.format(2)) == ["1", "100"]


@pytest.mark.parametrize("source", ["lambda: make(lambda: TEXT)", "make(lambda: TEXT)"])
def test_an_inputs_path_within_a_text_is_refused(script, source):
    assert "as text" in script(
        f"TEXT = f\"read {{lockstep.input_file('rate.txt')}}\"\nrun({source})"
    )


def test_a_resumed_factory_knows_its_run(script, tmp_path):
    text = """
def build():
    lockstep.prepared_input("rate.txt", lambda source, target: target.write_text("ready"))
    grid = lockstep.earlier_identity().get("grid", "{0}")
    return make(lambda: grid, {0}, identity={{"grid": grid}})
run(build)
"""
    assert script(text.format(1)) == ["1"]
    (tmp_path / "rate.txt").unlink()
    assert script(text.format(2)) == ["1", "1"]


def test_a_scripts_main_part_is_no_part_of_its_program(script):
    text = """
def build(rate):
    return make(lambda: rate * {})
def main():
    members = lockstep.sweep(build, {{"rate": {}}}, out="out", virtual_cores=True)
    print(json.dumps([each.error for each in members]))
if __name__ == "__main__":
    main()
"""
    assert script(text.format(1, [2])) == [""]
    assert script(text.format(1, [2, 7])) == ["", ""]
    assert "another version" in script(text.format(9, [2]))[0]


def test_a_member_with_a_long_value_resumes_with_the_mended_function(script):
    text = """
def force():
    return {0}
def build(schedule):
    call = lockstep.task(lambda saved: saved())
    return lockstep.Program(
        start=lambda step: step.save("f", force),
        simulate=lambda step: step.save("f", step.previous("f")),
        analyse=lambda step: step.publish("x", call(step.snapshot("f"))),
        partitions=1, steps={0},
    )
values = [{{"schedule": [[n] for n in range(2000)]}}]
[member] = lockstep.sweep(build, values, out="out", virtual_cores=True)
print((member.out / "results.jsonl").read_text().splitlines()[-1])
"""
    assert [script(text.format(version))["x"] for version in (1, 2)] == [1, 2]


def test_a_factorys_task_has_the_submodules_of_its_script(script, tmp_path):
    script("import wsgiref.util\nsend(lambda: make(lambda: wsgiref.util.guess_scheme({})))")
    assert on_a_node(tmp_path / "node")["x"] == "http"


def test_a_factory_may_not_draw_from_the_seed_of_its_script(script):
    text = """
random.seed(1)
def build():
    {}
    x = random.random()
    return make(lambda: x)
"""
    assert "without your seed" in script(text.format("pass") + "run(build)")
    assert script(text.format("random.seed(1)") + "run(build)") == [0.13436424411240122]
