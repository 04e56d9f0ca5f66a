"""An ASE driver writes what it writes in plain Python, whenever it is killed."""

import gzip
import re
import secrets
import subprocess
import sys

import numpy as np
import pytest

import lockstep
from lockstep.linux.cpus import usable_cpus
from tests.apps.drivers.driving import files_in, in_a_job, lines_of, plain, run, write
from tests.cluster import rig
from tests.cluster.batch import lines_in
from tests.cluster.slurm_site import is_possible
from tests.docs.pages import ROOT
from tests.waiting import eventually

ase_io = pytest.importorskip("ase.io")

ASE = """
import gzip, random, shutil, subprocess
from ase import Atoms, units
from ase.build import bulk, molecule
from ase.calculators.emt import EMT
from ase.calculators.lj import LennardJones
from ase.io import Trajectory, read, write
from ase.md import Langevin, MDLogger, VelocityVerlet

def copper(cells=2):
    atoms = bulk("Cu", cubic=True) * cells
    atoms.set_momenta(np.random.default_rng(1).normal(0, 2, (len(atoms), 3)))
    atoms.calc = EMT()
    return atoms
"""

STAGES = """
from ase.md.bussi import Bussi
from ase.md.nose_hoover_chain import IsotropicMTKNPT
from ase.optimize import BFGS

SEEN = []
calls = 0

class Tally:
    made = 0

def count():
    global calls
    calls += 1
    Tally.made += 2

def main(driver):
    np.random.seed(3)
    random.seed(4)
    os.mkdir("more")
    atoms = read("start.in.xyz")
    atoms.calc = EMT()
    BFGS(atoms, logfile=None, trajectory="more/relax.traj").run(steps=2)
    dyn = Langevin(atoms, 5 * units.fs, temperature_K=900, friction=0.1, fixcm=False,
                   trajectory="md.traj", logfile="md.log")
    heights, highest = atoms.positions[:, 2], 0
    rng, notes = np.random.default_rng(5), open("notes", "w")
    def observe():
        nonlocal highest
        highest = max(highest, heights.max())
        SEEN.append(random.random())
        if dyn.nsteps == 8 and len(SEEN) < 12:
            die_once("first")
    dyn.attach(observe)
    dyn.attach(count, 2)
    with Trajectory("all.traj", "w", atoms) as frames:
        dyn.attach(frames)
        for step in driver.steps(atoms):
            if step == 2:
                dyn = Bussi(atoms, 5 * units.fs, 900, 50, rng=rng)
                dyn.attach(MDLogger(dyn, atoms, "bussi.log", mode="w"))
                dyn.attach(lambda: SEEN.append(rng.random()))
            if step == 4:
                dyn = IsotropicMTKNPT(atoms, 5 * units.fs, 900, 0, 20, 200, trajectory="npt.traj")
            dyn.run(5)
            frames.write()
            write("all.xyz", atoms, append=True)
            write(f"more/{step}.xyz", atoms)
            with gzip.open("steps.gz", "at") as packed:
                print(step, file=packed)
            print(step, highest, heights.sum(), calls, Tally.made, sum(SEEN), file=notes)
            notes.flush()
            driver.publish(highest=highest)
            if step in (3, 5):
                die_once(f"in {step}")
    np.save("seen.npy", SEEN)
"""


def inline(folder, code, **options):
    rig.lockstep(
        "run", write(folder, ASE + code, **options), "--out", "out", "--inline", cwd=folder
    )
    return lines_of(folder / "out")


@pytest.fixture
def stages(tmp_path):
    from ase.build import bulk

    (atoms := bulk("Cu", cubic=True) * 2).rattle(0.1)
    atoms.write(tmp_path / "start.in.xyz")
    return write(tmp_path, ASE + STAGES, steps=7, files="*.in.xyz", threads=1)


def assert_as_plain(path, out):

    ours, theirs = files_in(out / "written"), plain(path)
    assert gzip.decompress(ours.pop("steps.gz")) == gzip.decompress(theirs.pop("steps.gz"))
    assert ours.keys() == theirs.keys()
    assert [name for name in ours if ours[name] != theirs[name]] == []
    lines = lines_of(out)
    assert [each["timestep"] for each in lines] == [*range(5, 40, 5)]
    last = ase_io.read(out / "written/all.traj")
    assert lines[-1]["potential_energy"] == last.get_potential_energy()
    assert not any("force_change_at_resume" in each for each in lines)
    assert all((path.parent / name).exists() for name in ("first", "in 3", "in 5"))


def test_kills_change_no_byte_of_a_local_run(stages):
    assert_as_plain(stages, run(stages))


def test_kills_change_no_byte_on_a_cluster(stages, cluster, tmp_path):
    (submitted := cluster.submit(stages)).wait()
    submitted.fetch(tmp_path / "out")
    assert_as_plain(stages, tmp_path / "out")


@pytest.mark.skipif(not is_possible(), reason="needs Slurm, munge, root and namespaces")
@pytest.mark.real_cores
def test_kills_change_no_byte_in_a_slurm_job(stages, etcd_program, tmp_path):
    assert_as_plain(stages, in_a_job(stages))


@pytest.mark.skipif(len(usable_cpus()) < 3, reason="needs three cores")
@pytest.mark.real_cores
def test_the_calculator_has_the_cores_of_its_node(tmp_path):
    code = """
import threadpoolctl

def main(driver):
    for step in driver.steps(copper(1)):
        pools = {each["num_threads"] for each in threadpoolctl.threadpool_info()}
        told = int(os.environ["OMP_NUM_THREADS"])
        driver.publish(threads=[len(os.sched_getaffinity(0)), *pools, told])
"""
    path = write(tmp_path, ASE + code, threads=2)
    rig.lockstep("run", path, "--out", tmp_path / "out")
    found = [each["threads"] for each in lines_of(tmp_path / "out")]
    # A later step does not wait for a core whose analysis task is overdue, as when it compiles.
    assert found[0][0] == 2 and [each[1:] for each in found] == [[2, 2]] * 4


LOOP = """
TEMPERATURE, LENGTH = 600, 3

def main(driver):
    atoms = copper()
    dyn = Langevin(atoms, 5 * units.fs, temperature_K=TEMPERATURE, friction=0.1, fixcm=False,
                   rng=np.random.default_rng(1), trajectory={trajectory!r})
    for step in driver.steps(atoms):
        dyn.run(LENGTH)
    write("last.xyz", atoms)
"""


def test_a_run_is_extended_and_refuses_another_set_up(tmp_path):
    code = ASE + LOOP.format(trajectory=str(elsewhere := tmp_path / "md.traj"))
    out = run(write(tmp_path, code, steps=2))
    for old, new, named in [
        ("600, 3", "700, 3", "TEMPERATURE"),
        ("=0.1", "=0.2", "before the loop"),
    ]:
        assert named in run(write(tmp_path, code.replace(old, new)), check=False)
    run(path := write(tmp_path, code))
    ours = elsewhere.read_bytes()
    assert files_in(out / "written") == plain(path) and ours == elsewhere.read_bytes()
    run(write(tmp_path, code.replace("600, 3", "600, 1"), steps=5))
    assert [each["timestep"] for each in lines_of(out)] == [3, 6, 9, 12, 13]


SERVED = """
from ase.calculators.lammpsrun import LAMMPS
from ase.calculators.socketio import PySocketIOClient, SocketIOCalculator
from ase.calculators.morse import MorsePotential

CLIENT = '''
import sys
from ase.build import bulk
from ase.calculators.morse import MorsePotential
from ase.calculators.socketio import SocketClient
atoms = bulk("Cu", cubic=True) * 2
atoms.calc = MorsePotential()
SocketClient(unixsocket=sys.argv[1], log=open("client.log", "w")).run(atoms)
'''

def launched(name):
    return SocketIOCalculator(launch_client=PySocketIOClient(MorsePotential), unixsocket=name)

def external(name):
    calculator = SocketIOCalculator(unixsocket=name)
    subprocess.Popen([sys.executable, "-c", CLIENT, name])
    return calculator

def piped(name):
    lmp = str(Path(sys.executable).with_name("lmp"))
    return LAMMPS(command=lmp, pair_style="morse 5", pair_coeff=["* * 0.34 1.36 2.87"])

def main(driver):
    atoms = copper()
    atoms.calc = {kind}({name!r})
    dyn = VelocityVerlet(atoms, 5 * units.fs)
    for step in driver.steps(atoms):
        dyn.run(2)
        if step == 2:
            die_once()
    np.save("last.npy", atoms.positions)
    getattr(atoms.calc, "close", getattr(atoms.calc, "clean", None))()
"""


@pytest.mark.parametrize("kind", ["launched", "external", "piped"])
def test_a_calculator_may_start_a_program_or_a_server(tmp_path, kind):
    if kind == "piped":
        pytest.importorskip("lammps")
    path = write(tmp_path, ASE + SERVED.format(kind=kind, name=secrets.token_hex(8)), threads=1)
    assert files_in(run(path) / "written")["last.npy"] == plain(path)["last.npy"]
    assert (tmp_path / "died").exists()


def test_a_calculator_whose_state_is_lost_does_not_go_on(tmp_path):
    code = """
class Biased(EMT):
    def calculate(self, *given):
        super().calculate(*given)
        self.results["forces"] = self.results["forces"] + next(self.bias)

def main(driver):
    atoms = copper(1)
    atoms.calc = Biased()
    atoms.calc.bias = (0.1 * n for n in range(1000))
    dyn = VelocityVerlet(atoms, units.fs)
    for step in driver.steps(atoms):
        dyn.run(2)
        if step == 2:
            die_once()
"""
    assert "`atoms._calc.bias` cannot be saved" in run(write(tmp_path, ASE + code), check=False)
    assert not (tmp_path / "out/results.jsonl").exists()


@pytest.mark.parametrize("calculator", ["Biased()", "SumCalculator([EMT(), Biased()])"])
def test_a_handle_must_repeat_its_last_calculation(tmp_path, calculator):
    code = f"""
import ctypes
from ase.calculators.mixing import SumCalculator

class Biased(EMT):
    def __init__(self):
        super().__init__()
        self.bias = ctypes.pointer(ctypes.c_double())

    def calculate(self, *given):
        super().calculate(*given)
        self.bias[0] += 0.1
        self.results["forces"] = self.results["forces"] + self.bias[0]

def main(driver):
    atoms = copper(1)
    atoms.calc = {calculator}
    dyn = VelocityVerlet(atoms, units.fs)
    for step in driver.steps(atoms):
        dyn.run(2)
        atoms.wrap()
        step == 2 and die_once()
"""
    said = run(write(tmp_path, ASE + code), check=False)
    assert re.search(r"the forces of `atoms.*` differ by 0.\d eV/Å .* in bias", said), said


def test_a_break_ends_the_run_with_its_step(tmp_path, hosts):
    code = """
def main(driver):
    atoms = copper(1)
    dyn = VelocityVerlet(atoms, units.fs, trajectory="md.traj")
    for step in driver.steps(atoms):
        dyn.run(2)
        if step == 1:
            break
    write("last.xyz", atoms)
"""
    (submitted := hosts.submit(path := write(tmp_path, ASE + code))).wait()
    submitted.fetch(out := tmp_path / "out")
    assert len(lines_of(out)) == 2 and files_in(out / "written") == plain(path)


@pytest.mark.parametrize(
    "cell",
    [
        "bulk('Cu') * 3",
        "bulk('Cu') * 3; atoms.rotate(31, (1, 2, 3), rotate_cell=True)",
        "bulk('Cu') * 3; atoms.set_cell(atoms.cell[[1, 0, 2]])",
        "bulk('Cu', cubic=True) * 2; atoms.pbc[2] = False; atoms.cell[2] = 0",
        "Atoms('Cu32', (bulk('Cu', cubic=True) * 2).positions - 20)",
    ],
    ids=["tilted", "turned", "left-handed", "slab", "no cell"],
)
def test_measurements_equal_those_of_ase_in_any_cell(tmp_path, cell):
    code = f"""
from ase.neighborlist import neighbor_list

def main(driver):
    atoms = {cell}
    atoms.symbols[3], atoms.calc = "Au", EMT()
    atoms.set_velocities(np.random.default_rng(1).normal(1.5, 0.03, (len(atoms), 3)))
    dyn, path = VelocityVerlet(atoms, 5 * units.fs), np.zeros((len(atoms), 3))
    for step in driver.steps(atoms):
        before = atoms.get_positions()
        dyn.run(10)
        path += (atoms.positions - before) * (step > 0)
        atoms.wrap()
        if step == 1:
            path = np.delete(path, 5, axis=0)
            del atoms[5]
            dyn = VelocityVerlet(atoms, 5 * units.fs)
        pairs = len(neighbor_list("i", atoms, 3.0))
        driver.publish(theirs=[pairs / len(atoms), np.square(path).sum() / len(atoms)])
"""
    analysis = {"neighbour_distance": 3.0, "frame_every": 1, "hide": {"type": "Au"}}
    for line in inline(tmp_path, code, steps=3, analysis=analysis):
        assert [line["mean_coordination"], line["msd"]] == pytest.approx(line["theirs"])
        assert line["shown"] == line["atoms"] - 1


@pytest.mark.parametrize(
    ("lines", "options", "said"),
    [
        ("pass", {}, "needs a loop"),
        ("for n, step in enumerate(driver.steps(atoms)): pass", {}, "just so"),
        ("for _ in 1, 2:\n        for step in driver.steps(atoms): pass", {}, "one loop"),
        ("for step in driver.steps(atoms.calc): pass", {}, "takes the Atoms"),
        ("ramp = (n for n in range(9))\n    LOOP", {}, "`ramp` cannot be saved"),
        ("log = gzip.open('log.gz', 'wt')\n    LOOP", {}, "`log` cannot be saved"),
        ("atoms.calc.ramp = (n for n in ())\n    STEP: atoms.calc.ramp", {}, "ramp` cannot be"),
        (
            "class Odd(Exception):\n        def __init__(self, a, b): super().__init__()\n"
            "    STEP: odd = Odd(1, 2)",
            {},
            "`odd` cannot be restored",
        ),
        ("read('absent.xyz')\n    LOOP", {}, "name it in `files`"),
        ("LOOP", {"files": ["absent.xyz"]}, "does not exist"),
        ("LOOP", {"analysis": {"colour": "enrgy", "frame_every": 1}}, "Did you mean"),
        ("LOOP", {"analysis": {"show": {"type": "Zr"}, "frame_every": 1}}, "Zr"),
        ("LOOP", {"threads": 0}, "threads must be"),
    ],
)
def test_mistakes_are_named(tmp_path, lines, options, said):
    lines = lines.replace("STEP", "for step in driver.steps(atoms)")
    lines = lines.replace("LOOP", "for step in driver.steps(atoms): raise SystemExit(3)")
    path = write(
        tmp_path, f"{ASE}\ndef main(driver):\n    atoms = copper(1)\n    {lines}", **options
    )
    done = rig.lockstep("run", path, "--inline", check=False, cwd=tmp_path)
    assert done.returncode == 1 and said in done.stderr


def test_the_example_runs_from_python_and_is_exported(tmp_path):
    example = ROOT / "examples/drivers/melt_with_ase.py"
    results = [*lockstep.run(example, out=(out := tmp_path / "out"), virtual_cores=True)]
    assert results[0]["structures"]["fcc"] == 108 and results[-1]["structures"]["fcc"] < 50
    rig.lockstep("export", out, tmp_path / "last.xyz")
    ours, theirs = ase_io.read(tmp_path / "last.xyz"), ase_io.read(out / "written/md.traj")
    theirs.wrap(eps=0)
    assert np.allclose(ours.positions, theirs.positions) and (ours.symbols == "Cu").all()
    assert np.allclose(ours.get_momenta(), theirs.get_momenta())


def test_a_function_of_a_script_is_a_driver(tmp_path):
    script = f"""{ASE}
import numpy as np
import lockstep
from lockstep.apps import drivers

def build(seed, steps):
    def main(driver):
        atoms, rng = copper(1), np.random.default_rng(seed)
        dyn = Langevin(atoms, units.fs, temperature_K=300, friction=0.1, fixcm=False, rng=rng)
        for step in driver.steps(atoms):
            dyn.run(2)
    return drivers.for_ase(main, steps=steps, analysis=dict(frame_every=0))

whole = build(7, 4)

if __name__ == "__main__":
    lockstep.run(whole, out="whole", virtual_cores=True).wait()
    for steps in 2, 4:
        lockstep.run(build, seed=7, steps=steps, out="parts", virtual_cores=True).wait()
"""

    (tmp_path / "script.py").write_text(script)
    subprocess.run([sys.executable, "script.py"], cwd=tmp_path, check=True)
    assert lines_of(tmp_path / "whole") == lines_of(tmp_path / "parts")


@pytest.mark.skipif(not is_possible(), reason="needs Slurm, munge, root and namespaces")
@pytest.mark.real_cores
def test_a_function_that_is_added_in_a_job_goes_on_in_the_next(etcd_program, tmp_path):
    code = f"""
import time

def main(driver):
    for step in driver.steps(copper(1)):
        while step == 2 and not os.path.exists({str(tmp_path / "gate")!r}):
            time.sleep(0.05)
"""
    (tmp_path / "new.py").write_text("def count(ids): return len(ids)")
    path, out = write(tmp_path, ASE + code, steps=8), tmp_path / "my out"

    def steer(slurm):
        eventually(lambda: lines_in(out), 120)
        words = "-m", "lockstep", "steer", out, "measure=new.py:count", "--from-step", 7
        slurm("env", "--chdir", tmp_path, sys.executable, *words)
        (tmp_path / "gate").touch()

    in_a_job(path, steer)
    (tmp_path / "new.py").unlink()
    in_a_job(write(tmp_path, ASE + code, steps=9))
    assert [each.get("count") for each in lines_of(out)] == [None] * 7 + [4, 4]
    assert (out / "program/driver.py").read_text() == path.read_text()
