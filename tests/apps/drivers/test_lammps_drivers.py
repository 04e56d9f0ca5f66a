"""A loop around LAMMPS's module writes what it writes in plain Python, whenever it is killed."""

import gzip
import sys
from pathlib import Path

import numpy as np
import pytest

import lockstep
from tests.apps.drivers.driving import files_in, in_a_job, lines_of, plain, run, write
from tests.cluster import rig
from tests.cluster.slurm_site import is_possible
from tests.docs.pages import ROOT

pytest.importorskip("lammps")

MELT = """units lj
lattice fcc 0.8442
region box block 0 5 0 5 0 5
create_box 1 box
create_atoms 1 box
mass 1 1.0
velocity all create 1.5 1
pair_style lj/cut 2.5
pair_coeff 1 1 1.0 1.0
fix 1 all nve
"""

FEEDBACK = """
def main(driver):
    lmp = driver.lammps(cmdargs=["-log", "none"])
    is_first = lmp.extract_setting("world_rank") == 0
    lmp.file("melt.in")
    lmp.commands_list([
        "fix 2 all langevin 1 1 0.5 7", "compute ke all ke/atom", "thermo 10",
        "variable T equal temp", "fix 3 all ave/time 5 4 20 v_T file mean.txt ave running",
        "dump 1 all custom 10 all.dump id x y z", "dump 2 all dcd 10 all.dcd",
        "dump 3 all atom 10 all.gz", "dump 4 all atom 20 each.*.dump",
    ])
    rng, seen = np.random.default_rng(1), []
    for step in driver.steps(lmp):
        if step == 1:
            types, box = lmp.extract_atom("mass"), lmp.gather_atoms("x", 1, 3)
        if is_first:
            Path("next.lmp").write_text(f"fix 4 all addforce {rng.normal()} 0 0\\n")
        lmp.cmd.include("next.lmp")
        lmp.command("run 20 post no")
        if step > 0:
            seen.append([lmp.get_thermo("pe"), types[1], box[4]])
        if step in (0, 3) and is_first:
            die_once(f"in {step}")
        MORE
    lmp.command("write_data last.data")
    if is_first:
        np.save("seen.npy", seen)
    lmp.close()
"""
VIEW = """if step == 1:
            v = lmp.numpy.extract_atom("v")
        if step > 0:
            v[:500] *= 0.99"""


def feedback(folder, ranks=1):
    (folder / "melt.in").write_text(MELT)
    analysis = {"measure": "mine.in.py:kinetic"}
    (folder / "mine.in.py").write_text(
        "def kinetic(c_ke, energies): return (c_ke + energies).mean()"
    )
    code = FEEDBACK.replace("MORE", VIEW * (ranks == 1))
    return write(folder, code, 5, "lammps", analysis, files="melt.in", ranks=ranks)


def assert_as_plain(path, out, *launcher):
    ours, theirs = files_in(out / "written"), plain(path, *launcher)
    assert gzip.decompress(ours.pop("all.gz")) == gzip.decompress(theirs.pop("all.gz"))
    for each in ours, theirs:  # Its head has the date.
        each["all.dcd"] = each["all.dcd"][:92] + each["all.dcd"][260:]
    assert ours.keys() == theirs.keys()
    assert [name for name in ours if ours[name] != theirs[name]] == []
    lines = lines_of(out)
    assert [each["timestep"] for each in lines] == [20, 40, 60, 80, 100]
    assert lines[0]["kinetic"] == pytest.approx(lines[0]["TotEng"])
    assert all((path.parent / name).exists() for name in ("in 0", "in 3"))


def test_kills_change_no_byte_of_a_local_run(tmp_path):
    assert_as_plain(path := feedback(tmp_path), run(path))


def test_kills_change_no_byte_of_ranks_on_a_cluster(tmp_path, cluster):
    (submitted := cluster.submit(path := feedback(tmp_path, ranks=3))).wait()
    submitted.fetch(tmp_path / "out")
    assert_as_plain(path, tmp_path / "out", Path(sys.executable).with_name("mpiexec"), "-n", "3")


@pytest.mark.skipif(not is_possible(), reason="needs Slurm, munge, root and namespaces")
@pytest.mark.real_cores
def test_kills_change_no_byte_in_a_slurm_job(tmp_path, etcd_program):
    assert_as_plain(path := feedback(tmp_path), in_a_job(path))


def loop(folder, body, **options):
    code = f"""
def main(driver):
    lmp = driver.lammps()
    lmp.commands_string({MELT!r})
    for step in driver.steps(lmp):
        lmp.command("run 10")
        {body}
"""
    return write(folder, code, engine="lammps", **options)


def test_each_step_may_have_a_lammps_of_its_own(tmp_path):
    body = f"""driver.publish(energy=lmp.get_thermo("pe"))
        lmp.close()
        step == 2 and die_once()
        lmp = driver.lammps()
        lmp.commands_string({MELT!r})"""
    first, *later = lines_of(run(loop(tmp_path, body)))
    assert [each["energy"] for each in later] == [first["energy"]] * 3


def test_atoms_that_are_renumbered_have_no_msd(tmp_path):
    body = 'step == 2 and lmp.commands_string("group few id 1:9\\ndelete_atoms group few")'
    lines = lines_of(run(loop(tmp_path, body)))
    assert ["msd" in each for each in lines] == [True, True, False, False]
    assert lines[1]["msd"] > 0 and "renumbered" in lines[2]["msd_not_measured"]


@pytest.mark.parametrize(
    ("body", "ranks", "said"),
    [
        ('lmp.command("fix 2 all external pf/array 1")', 1, "keeps state outside"),
        ('lmp.command("mass 9 1")', 2, "mass 9 1"),
        ("driver.lammps()", 1, "one LAMMPS at a time"),
        ('other = __import__("lammps").lammps()', 1, "`other` cannot be saved"),
    ],
)
def test_mistakes_are_named(tmp_path, body, ranks, said):
    assert said in run(loop(tmp_path, body, ranks=ranks), check=False)


def test_the_example_runs_and_is_analysed_again(tmp_path):
    example = ROOT / "examples/drivers/stretch_with_lammps.py"
    results = [*lockstep.run(example, out=(out := tmp_path / "out"), virtual_cores=True)]
    stresses = np.loadtxt(out / "written/stresses.txt")
    assert 5 < len(results) < 40 and [each["stress"] for each in results] == stresses.tolist()
    assert results[1]["msd"] > 0
    (table := tmp_path / "again.toml").write_text('[analysis]\ncolour = "structure"\n')
    rig.lockstep("render", out, table, "-o", tmp_path / "pictures")
    rig.lockstep("analyse", out, table, "--out", again := tmp_path / "again", "--virtual-cores")
    [picture] = (tmp_path / "pictures").iterdir()
    assert picture.read_bytes() == results[-1]["frame"]
    assert lines_of(again)[-1]["structures"] == results[-1]["structures"]
    rig.lockstep("export", out, tmp_path / "last.data")
    assert "864 atoms" in (tmp_path / "last.data").read_text()
