"""A driver of ASE or LAMMPS under Lockstep, beside the same function in plain Python.

\b
    python -m benchmarks.drivers emt lammps --steps 6

Both are timed from the end of the first step to the end of the last, with the default analysis.
"""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import click

from lockstep.linux.cpus import usable_cpus

_ASE = """
from ase import units
from ase.build import bulk
from ase.md import Langevin
{imports}

def main(driver):
    atoms = bulk("Cu", cubic=True) * {cells}
    atoms.calc = {calculator}
    rng = np.random.default_rng(1)
    dynamics = Langevin(atoms, 2 * units.fs, temperature_K=900, friction=0.02, fixcm=False,
                        rng=rng, trajectory="md.traj", logfile="md.log", loginterval=10)
    for step in driver.steps(atoms):
        dynamics.run({timesteps})
        driver.publish(at=time.time(), energy=atoms.get_potential_energy())
"""
_NETWORK = """
from ase.calculators.calculator import Calculator

class Dense(Calculator):
    implemented_properties = ["energy", "forces"]
    weights = np.random.default_rng(2).normal(0, 0.02, (1536, 1536))

    def calculate(self, atoms, *rest):
        super().calculate(atoms, *rest)
        features = np.tile(np.sin(atoms.positions), 512)
        for _ in range(4):
            features = features @ self.weights
        self.results = dict(energy=features.sum(), forces=features[:, :3])
"""
_LAMMPS = """
def main(driver):
    lmp = driver.lammps(cmdargs=["-screen", "none"])
    lmp.commands_list([
        "units metal", "lattice fcc 3.615", "region box block 0 {cells} 0 {cells} 0 {cells}",
        "create_box 1 box", "create_atoms 1 box", "pair_style eam", "pair_coeff 1 1 Cu_u3.eam",
        "velocity all create 1200 1", "fix 1 all nvt temp 900 900 0.1", "run 0",
    ])
    for step in driver.steps(lmp):
        for _ in range({runs}):
            lmp.command("run {timesteps} pre no post no")
            energy = lmp.get_thermo("pe")
        driver.publish(at=time.time(), energy=energy)
"""
_END = """
if __name__ == "__main__":
    class Plain:
        def steps(self, _): return range({steps})
        def lammps(self, **given): return __import__("lammps").lammps(**given)
        def publish(self, **values): os.write(1, json.dumps(values).encode() + b"\\n")
    main(Plain())
else:
    from lockstep.apps import drivers
    program = drivers.for_{engine}(main, steps={steps}, **{options})
"""
_EMT = {"imports": "from ase.calculators.emt import EMT", "calculator": "EMT()"}
CASES = {
    "emt": _ASE.format(**_EMT, cells=5, timesteps=60),
    "emt-small": _ASE.format(**_EMT, cells=2, timesteps=900),
    "threaded": _ASE.format(imports=_NETWORK, calculator="Dense()", cells=6, timesteps=40),
    "lammps": _LAMMPS.format(cells=20, runs=1, timesteps=100),
    "lammps-short-runs": _LAMMPS.format(cells=6, runs=3000, timesteps=1),
    "lammps-ranks": _LAMMPS.format(cells=20, runs=1, timesteps=300),
}


def _seconds_and_energy(lines: str) -> tuple[float, float]:
    results = [json.loads(each) for each in lines.splitlines() if each.startswith("{")]
    return results[-1]["at"] - results[0]["at"], results[-1]["energy"]


@click.command(help=__doc__)
@click.argument("cases", nargs=-1, type=click.Choice([*CASES]))
@click.option("--steps", default=6)
@click.option("--repeats", default=3)
def main(cases: tuple[str, ...], steps: int, repeats: int) -> None:
    import lammps

    variables = os.environ | {
        "LAMMPS_POTENTIALS": str(Path(lammps.__file__).parent / "share/lammps/potentials"),
        "LD_LIBRARY_PATH": f"{sys.prefix}/lib",  # The wheel's MPI.
    }
    for case in cases or CASES:
        ranks = len(usable_cpus()) if case.endswith("ranks") else 1
        engine = "lammps" if case.startswith("lammps") else "ase"
        end = _END.format(steps=steps, engine=engine, options={"ranks": ranks} if ranks > 1 else {})
        mpiexec = [str(Path(sys.executable).with_name("mpiexec")), "-n", str(ranks)] * (ranks > 1)
        for _ in range(repeats):
            with tempfile.TemporaryDirectory() as folder:
                path = Path(folder, "driver.py")
                path.write_text(f"import json, os, time\nimport numpy as np\n{CASES[case]}{end}")
                how = {"cwd": folder, "check": True, "capture_output": True, "text": True}
                said = subprocess.run([*mpiexec, sys.executable, path], env=variables, **how)
                subprocess.run([sys.executable, "-m", "lockstep", "run", path, "--out", "o"], **how)
                plain_s, theirs = _seconds_and_energy(said.stdout)
                ours_s, ours = _seconds_and_energy(Path(folder, "o/results.jsonl").read_text())
            same = "the same energy" if ours == theirs else f"{ours} for {theirs}"
            click.echo(f"{case}: {plain_s / ours_s:.3f} ({ours_s:.1f} s for {plain_s:.1f}), {same}")


if __name__ == "__main__":
    main()
