"""A driver's results have the numbers that ASE, LAMMPS or the driver itself would give."""

import pytest

from tests.apps.drivers.driving import lines_of, run, write
from tests.apps.drivers.test_ase_drivers import inline
from tests.apps.drivers.test_lammps_drivers import MELT, loop
from tests.cluster import rig


def test_values_are_published_as_they_were_given_and_replace_measured_ones(tmp_path):
    code = """
def main(driver):
    counts = np.zeros(2)
    for step in driver.steps(copper(1)):
        counts += step + 1
        driver.publish(counts=counts, msd="mine", rdf=7, step=step)
        counts[:] = 0
"""
    lines = inline(tmp_path, code, steps=2)
    assert [each["counts"] for each in lines] == [[1, 1], [2, 2]]
    assert (lines[1]["msd"], lines[1]["rdf"], lines[1]["mean_coordination"]) == ("mine", 7, 12)


def test_energies_and_pressure_have_the_restraints(tmp_path):
    code = """
from ase.constraints import Hookean

class Squeeze(Hookean):
    calls = 0
    def adjust_stress(self, atoms, stress):
        stress[:3] += 0.01
        self.calls += 1

def main(driver):
    atoms = copper(1)
    atoms.set_constraint(Squeeze(a1=0, a2=1, k=5.0, rt=1.5))
    for step in driver.steps(atoms):
        VelocityVerlet(atoms, units.fs).run(2)
        pressure = -atoms.get_stress(include_ideal_gas=True)[:3].mean() / units.bar
        driver.publish(theirs=[atoms.get_total_energy(), pressure])
        driver.publish(asked=atoms.constraints[0].calls)
"""
    for line in inline(tmp_path, code, steps=2):
        assert [line["total_energy"], line["pressure"]] == pytest.approx(line["theirs"])
        assert line["asked"] == line["step"] + 1


@pytest.mark.parametrize(
    ("move", "timesteps"),
    [
        ("md.step()", 20),
        ("own.step()", 20),
        ("own.run(1)", 20),
        ("atoms.positions += atoms.get_velocities() * md.dt; atoms.get_forces()", 0),
    ],
)
def test_timesteps_and_long_paths_are_followed(tmp_path, move, timesteps):
    code = f"""
class Own(VelocityVerlet):
    def step(self):
        super().step()

def main(driver):
    atoms = copper(1)
    atoms.set_velocities(np.full((4, 3), 0.4))
    md, own = VelocityVerlet(atoms, 5 * units.fs), Own(atoms, 5 * units.fs)
    for step in driver.steps(atoms):
        for _ in range(20):
            {move}
        first = first if step else atoms.get_positions()
        driver.publish(theirs=np.square(atoms.positions - first).sum(axis=1).mean())
"""
    last = inline(tmp_path, code, steps=2)[-1]
    assert last["msd"] == pytest.approx(last["theirs"]) and last["msd"] > 40
    assert [last["timestep"], last["time"]] == pytest.approx([2 * timesteps, 0.01 * timesteps])


@pytest.mark.parametrize(
    "change",
    [
        "del atoms[3]",
        "atoms.append(atoms.pop(3))",
        "atoms = atoms[np.arange(len(atoms)) != 3][::-1]",
        "atoms = atoms[20:] + atoms[:19]",
        "atoms.append(Atom('Cu', atoms.positions[3] + 0.3, tag=100 + step)); del atoms[3]",
        "atoms = Atoms(atoms.numbers[1:], atoms.positions[1:] - 1e-3, cell=atoms.cell, pbc=True,"
        " tags=atoms.get_tags()[1:])",
    ],
    ids=["deleted", "put back", "chosen", "joined", "replaced", "built anew"],
)
def test_atoms_keep_their_ids(tmp_path, change):
    (tmp_path / "ids.py").write_text("def pairs(ids, tags): return sorted(zip(ids, tags))")
    code = f"""
from ase import Atom

def main(driver):
    atoms = bulk("Cu", cubic=True) * 2
    atoms.set_tags(range(1, 33))
    for step in driver.steps(atoms):
        atoms.translate([0.7 * step, 0, 0]) if "Atoms" not in {change!r} else None
        {change}
"""
    options = {"analysis": {"measure": "ids.py:pairs"}, "arrays": ["tags"]}
    for line in inline(tmp_path, code, steps=3, **options):
        assert all(id_ == (tag if tag < 100 else tag - 67) for id_, tag in line["pairs"])


@pytest.mark.parametrize("ranks", [1, 2])
def test_a_new_atom_with_a_used_id_has_not_moved(tmp_path, ranks):
    code = f"""
def main(driver):
    lmp = driver.lammps()
    lmp.commands_string({MELT.replace("0.8442", "0.02")!r} + "region all block -1 6 -1 6 -1 6")
    for step in driver.steps(lmp):
        if step in (1, 3):
            lmp.commands_list(["group last id 500", "fix 3 last evaporate 1 1 all 1", "run 1"])
            lmp.command("unfix 3")
        if step == 1:
            lmp.command("create_atoms 1 single 1.2 1.3 1.1")
        if step == 3:
            lmp.command("fix 2 all deposit 1 1 1 7 region box near 0.3")
        lmp.command("run 2")
"""
    (tmp_path / "far.py").write_text("def far(displacement): return float(displacement.max())")
    path = write(tmp_path, code, 5, "lammps", {"measure": "far.py:far"}, ranks=ranks)
    lines = lines_of(run(path))
    assert [each["atoms"] for each in lines] == [500] * 5
    assert 0 < max(each["far"] for each in lines) < 0.5


@pytest.mark.parametrize("ranks", [1, 2])
def test_a_lammps_driver_exports_a_restart_file(tmp_path, ranks):
    out = run(loop(tmp_path, 'driver.publish(energy=lmp.get_thermo("etotal"))', ranks=ranks))
    rig.lockstep("export", out, restart := tmp_path / "end.restart")
    (again := tmp_path / "again").mkdir()
    code = f"""
def main(driver):
    lmp = driver.lammps()
    lmp.command("read_restart {restart}")
    for step in driver.steps(lmp):
        lmp.command("run 0")
"""
    [line] = lines_of(run(write(again, code, 1, "lammps")))
    assert (line["timestep"], line["TotEng"]) == (40, pytest.approx(lines_of(out)[-1]["energy"]))
    assert [each.name for each in (out / "written").iterdir()] == ["log.lammps"]
