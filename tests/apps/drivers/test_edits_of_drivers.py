"""An edit before a resume takes effect, or is refused by name."""

import re

import pytest

from tests.apps.drivers.driving import lines_of, run, write
from tests.apps.drivers.test_ase_drivers import ASE

DRIVER = """
import dataclasses, functools, time, types, numba, helper

KELVIN = <constant|300|500>
SCHEDULE = [<list|300|500>] * 9
settings = types.SimpleNamespace(kelvin=<object|300|500>)
bound = functools.partial(max, <partial|300|500>)
counter = <counter|0|5>
<removed|def spare(): return 1|>
unseeded, BEGAN = np.random.default_rng(), time.time()
CHOSEN = <choice|min|max>
def seed_all(): np.random.seed(<seed|1|2>)
seed_all()

@dataclasses.dataclass
class Given:
    kelvin: int = <field|300|500>

    def target(self, more=<method|300|500>):
        return more

def target(kelvin=KELVIN, *, more=<default|300|500>):
    return [kelvin, more]

def scheduled(step):
    global counter
    counter += 1
    return SCHEDULE[step], settings.kelvin, bound(0), helper.TABLE["a"], helper.rng.random()

@numba.njit
def compiled():
    return <compiled|300|500>

@functools.cache
def cached():
    return inner()

def inner():
    return <cached|300|500>

def prepare(atoms, times=<used default|1|2>):
    atoms.positions *= times
    return <sign|-|+>atoms.positions

def main(driver):
    atoms, given, seen, first = copper(1), Given(), {}, {}
    low = prepare(atoms)[:, 2] <comparison|<|>=> 1
    md, chosen = VelocityVerlet(atoms, units.fs), CHOSEN
    class Local:
        kelvin = <local class|300|500>
    md.attach(lambda: seen.update(early=<early observer|300|500 + 0 * len(low)>))
    for step in driver.steps(atoms):
        if step == 0:
            def late(): seen.update(late=<late observer|300|500 + 0 * len(first)>)
            md.attach(late)
            def held(): pass
            md.attach(held)
        md.run(1)
        <removed|spare()|>
        scheduled(step), unseeded.random()
        assert first.setdefault("began", BEGAN) == BEGAN
        driver.publish(kelvin=[*target(), given.target(), compiled(), cached(), *seen.values()])
        driver.publish(more=helper.more())
"""
HELPER = """
import numpy as np
TABLE = {"a": <table|300|500>}
rng = np.random.default_rng()
MORE = <module|300|500>
def more(): return MORE
"""
ALLOWED = {"constant", "method", "default", "compiled", "cached", "module", "removed"}
ALLOWED |= {"early observer", "late observer"}


def edited(folder, steps, edits=()):
    def choose(found):
        return found[3] if found[1] in edits else found[2]

    driver, helper = (re.sub(r"<([a-z ]+)\|(.*?)\|(>=|.*?)>", choose, e) for e in (DRIVER, HELPER))
    (folder / "helper.py").write_text(helper)
    if "gone" in edits:
        driver = re.sub(r"def held.*\n.*", "", driver)
    return write(folder, ASE + driver, steps, threads=1)


def test_each_edit_takes_effect_or_is_refused(tmp_path):
    out = run(edited(tmp_path, 1))
    for edits, names in [
        ({"comparison", "sign"}, ["the lines before the loop", " prepare()"]),
        ({"choice", "local class"}, ["CHOSEN", "Local"]),
        ({"seed", "used default", "field"}, ["a call at the top", "of prepare()", "Given"]),
        (
            {"list", "object", "partial", "counter", "table"},
            ["SCHEDULE", "settings", "bound", "counter", "helper.TABLE"],
        ),
        ({"gone"}, ["held`, which an edit has removed"]),
    ]:
        said = run(edited(tmp_path, 2, edits), check=False)
        assert [each for each in names if each not in said.splitlines()[-1]] == [], said
        assert len(lines_of(out)) == 1
    run(edited(tmp_path, 2, ALLOWED))
    before, after = ([*line["kelvin"], line["more"]] for line in lines_of(out))
    assert (before, after) == ([300] * 8, [500] * 8)


@pytest.mark.parametrize(("name", "is_refused"), [("first.in", True), ("each.in", False)])
def test_a_changed_input_is_refused_if_the_set_up_has_read_it(tmp_path, name, is_refused):
    code = """
def main(driver):
    first = Path("first.in").read_text()
    for step in driver.steps(copper(1)):
        driver.publish(read=first + Path("each.in").read_text())
"""
    for each in ("first.in", "each.in"):
        (tmp_path / each).write_text("a")
    out = run(write(tmp_path, ASE + code, 1, files="*.in"))
    (tmp_path / name).write_text("b")
    said = run(write(tmp_path, ASE + code, 2, files="*.in"), "--accept-changed-inputs", check=False)
    assert ("the file first.in" in said) == is_refused
    assert [each["read"] for each in lines_of(out)] == ["aa", "ab"][: 2 - is_refused]
