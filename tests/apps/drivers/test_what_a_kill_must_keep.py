"""State that lies outside a driver's plain variables, and atoms that change under the watch."""

import re
import textwrap

import pytest

from tests.apps.drivers.driving import files_in, lines_of, plain, run, write
from tests.apps.drivers.test_ase_drivers import ASE, inline

HIDDEN = """
import functools

moves = looks = 0

class Base:
    @staticmethod
    def move():
        global moves
        moves += 1
        return moves

class Mover(Base):
    @property
    def look(self):
        return cached(Mover.move())

@functools.cache
def cached(_):
    global looks
    looks += 2
    return looks

class Pulled(LennardJones):
    def __init__(self, *knobs):
        super().__init__(sigma=2, epsilon=0.01, rc=4)
        self.knobs, self.handle = knobs, (each for each in ())

    def calculate(self, *given):
        super().calculate(*given)
        self.results["forces"] += self.knobs[0]["pull"] + self.knobs[1]

def main(driver):
    global BEGAN
    BEGAN = began = os.getpid()
    atoms, knobs, push, mover = copper(), {"pull": 0.0}, np.zeros(3), Mover()
    atoms.calc = Pulled(knobs, push)
    dyn = VelocityVerlet(atoms, 2 * units.fs)
    np.save("sums.npy", np.zeros(5000))
    Path("now").write_bytes(bytes(9000))
    Path("to do").touch()
    for step in driver.steps(atoms):
        if step == 1:
            os.remove("to do")
            os.mkdir("later")
            os.chdir("later")
            os.environ["STAGE"] = "later"
        knobs["pull"] += 0.1
        push += 0.2
        dyn.run(3)
        top = Path(".." * (step > 0))
        np.save(top / "sums.npy", np.load(top / "sums.npy") + atoms.positions.sum())
        (top / "now").rename(top / f"old {step}")
        (top / "now").write_bytes(bytes([step + 1]) * 9000)
        if step > 1:
            (top / f"old {step - 2}").unlink()
        Path(f"{step}").write_text(f"{mover.look} {BEGAN == began} {os.environ.get('STAGE')}")
        step == 3 and die_once()
"""
SITES = """
def main(driver):
    empty, rng = set(range(0, 500, 7)), random.Random(1)
    for step in driver.steps(copper(1)):
        for _ in range(40):
            empty.remove(site := rng.choice([*empty]))
            empty.add((site * 13 + empty.pop()) % 500)
            empty.add(rng.randrange(500))
        driver.publish(sites=str(empty))
        step == 2 and die_once()
"""


def test_files_folders_and_hidden_variables(tmp_path):
    out = run(path := write(tmp_path, ASE + HIDDEN, steps=5, threads=1))
    assert (tmp_path / "died").exists() and files_in(out / "written") == plain(path)


def test_the_order_of_a_set(tmp_path):
    (calm := tmp_path / "calm").mkdir()
    (calm / "died").touch()
    one, other = (lines_of(run(write(each, ASE + SITES))) for each in (tmp_path, calm))
    assert [each["sites"] for each in one] == [each["sites"] for each in other]


def test_atoms_that_are_replaced_or_swapped(tmp_path):
    code = """
def main(driver):
    atoms = copper()
    for step in driver.steps(atoms):
        if step == 1:
            del atoms[0]
            atoms.append("Cu")
        if step == 2:
            atoms.numbers[0] = 79
            atoms.get_potential_energy()
            atoms.numbers[0] = 29
        if step == 3:
            atoms = atoms.copy()
            atoms.translate([0.7, 0, 0])
        if step == 4:
            atoms = atoms[::-1]
"""
    lines = inline(tmp_path, code, steps=5)
    assert [each["msd"] for each in lines] == pytest.approx([0, 0, 0, 0.49, 0.49], abs=1e-5)
    assert "potential_energy" not in lines[2]


def test_a_resume_refuses_an_edit_of_what_the_set_up_has_used(tmp_path):
    code = """
import dataclasses, time, helper

HOT, BEGAN = 10@, time.time()

@dataclasses.dataclass
class Given:
    steps: int = 3
    warmer: int = 1@

given = Given()

class Maker:
    def thermostat(self, atoms, timestep=5@):
        kelvin = HOT + given.warmer + helper.more() + helper.MORE + 0 * BEGAN
        return Langevin(atoms, timestep / 500, temperature_K=kelvin, friction=0.1@, fixcm=False)

def main(driver):
    length = given.steps
    dyn = Maker().thermostat(atoms := copper(1))
    for step in driver.steps(atoms):
        dyn.run(length)
"""

    def edited(digit, steps):
        (tmp_path / "helper.py").write_text(f"MORE = {digit}\ndef more(): return {digit}")
        text = re.sub(r"(?<=\d)@", digit, code + "        step == 1 and die_once()")
        return write(tmp_path, ASE + text, steps=steps)

    run(edited("1", 2))
    said = run(edited("22", 3), check=False)
    names = "HOT", " given", " Maker.thermostat()", "a default of", "helper.MORE", "more()"
    assert [each for each in names if each not in said] == []
    assert len(lines_of(run(edited("1", 2)))) == 2


def test_a_deletion_that_the_driver_could_notice_is_refused(tmp_path):
    code = """
def main(driver):
    pending = 1
    for step in driver.steps(copper(1)):
        if "pending" in locals():
            del pending
"""
    assert "bring `pending` back" in run(write(tmp_path, ASE + code), check=False)


@pytest.mark.parametrize("where", ["local", "cluster"])
def test_the_set_up_finds_the_inputs_that_steps_have_moved(cluster, tmp_path, where):
    code = """
    def main(driver):
        atoms, given = copper(), [Path(f"{name}.in").read_text() for name in "abc"]
        atoms.calc = LennardJones(sigma=2, epsilon=0.01, rc=4)
        for step in driver.steps(atoms):
            if step == 0:
                os.rename("a.in", "a.done"), os.remove("b.in"), os.rename("c.in", "c.done")
                Path("c.in").write_text("new")
            step == 2 and die_once()
            driver.publish(found={each.name: each.read_text() for each in Path().glob("?.*")})
    """
    for name in "abc":
        (tmp_path / f"{name}.in").write_text(name)
    path = write(tmp_path, ASE + textwrap.dedent(code), files="*.in")
    lines = lines_of(run(path)) if where == "local" else cluster.submit(path).results()
    assert [line["found"] for line in lines] == [{"a.done": "a", "c.done": "c", "c.in": "new"}] * 4
    assert (tmp_path / "died").exists()


@pytest.mark.xfail(strict=True, reason="each save lays a set out as a restore would")
def test_a_set_has_the_order_of_plain_python(tmp_path):
    code = SITES.replace("driver.publish(sites=str(empty))", 'Path("sites").write_text(str(empty))')
    path = write(tmp_path, ASE + code.replace("step == 2 and die_once()", ""))
    assert files_in(run(path) / "written") == plain(path)


@pytest.mark.xfail(strict=True, reason="a small change passes for a self-consistent field's")
def test_a_handle_that_starts_afresh_changes_no_digit(tmp_path):
    code = """
import ctypes

class Warm(EMT):
    def calculate(self, *given):
        super().calculate(*given)
        self.calls[0] += 1
        self.results["forces"] = self.results["forces"] + 1e-5 * self.calls[0]

def main(driver):
    atoms = copper(1)
    atoms.calc = Warm()
    atoms.calc.calls = ctypes.pointer(ctypes.c_int())
    for step in driver.steps(atoms):
        VelocityVerlet(atoms, units.fs).run(3)
        np.save("last.npy", atoms.positions)
        step == 2 and die_once()
"""
    path = write(tmp_path, ASE + code)
    assert files_in(run(path) / "written") == plain(path)
