"""Random scripts with charges, bonds and tilt, as gangs that are killed after every step.

python -m tests.apps.lammps.random_molecules FIRST LAST
"""

import random
import shutil
import sys
import tempfile
from pathlib import Path

from benchmarks.lammps import differential, on_ranks

_START = (
    "units real; atom_style full; lattice sc 3.2; region box prism 0 5 0 5 0 {} {} 0 {}; "
    "create_box 2 box bond/types 1 angle/types 1 extra/bond/per/atom 2 extra/angle/per/atom 1 "
    "extra/special/per/atom 2; mass 1 16; mass 2 1; molecule water water.mol; "
    "region wet block INF INF INF INF 0 4.5; create_atoms 0 region wet mol water {}; "
    "{}; pair_coeff 1 1 0.155 3.166; pair_coeff * 2 0.01 1; bond_style harmonic; "
    "bond_coeff 1 500 1; angle_style harmonic; angle_coeff 1 50 109.47; timestep 0.5; thermo {}; "
    "thermo_style custom step temp pe press pxy vol; velocity all create 300 7"
)
_FORCES = [
    "pair_style lj/cut/coul/long 6; kspace_style pppm 1e-3",
    "pair_style lj/cut/coul/long 6; kspace_style ewald 1e-3",
    "pair_style lj/cut/coul/dsf 0.2 6",
]
_INTEGRATORS = [
    "nve",
    "nvt temp 300 400 20",
    "npt temp 300 300 20 iso 1 1 500",
    "npt temp 300 200 20 tri 1 100 500",
    "rigid/nve/small molecule",
]
_FIXES = [
    "langevin 300 200 50 3",
    "temp/csvr 300 300 20 5",
    "efield 0.1 0 0",
    "momentum 3 linear 1 1 1",
    "spring/self 0.5",
    "ave/time 2 3 8 c_thermo_temp ave running file {name}.txt",
    'print 7 "$(step) $(xcm(all,z))" append notes.txt screen no',
]
_COMMANDS = [
    "dump {name} all custom 6 {name}.dump id mol q x y z fx",
    "dump {name} all atom 9 {name}.%.*",
    "dump {name} all dcd 5 {name}.dcd",
    "write_data {name}.data",
    "restart 12 {name}.*.bin",
    "velocity all create 250 3 loop local",
    "displace_atoms all move 0.3 0.2 0.1",
    "balance 1.0 shift z 5 1.01",
    "run 0",
]
_END = "write_dump all custom end.dump id x y z vx vy vz modify sort id format float %.17g"


def script(draw):
    box = draw.choice([5, 9]), draw.randint(-2, 2), draw.randint(-1, 1)
    lines = [_START.format(*box, draw.randint(1, 999), draw.choice(_FORCES), draw.randint(1, 12))]
    for stage in range(draw.randint(1, 3)):
        lines += [draw.choice(_COMMANDS).format(name=f"c{stage}{at}") for at in range(2)]
        fixes = [draw.choice(_INTEGRATORS), draw.choice(_FIXES).format(name=f"f{stage}")]
        if fixes[0].startswith("n") and draw.random() < 0.5:
            fixes.insert(0, "shake 1e-6 50 0 b 1 a 1")
        if not any("npt" in each for each in fixes) and draw.random() < 0.5:
            fixes.append("deform 1 xy erate 1e-3")
        lines += [f"fix {at} all {each}" for at, each in enumerate(fixes)]
        lines += [f"run {draw.randint(5, 30)}", *(f"unfix {at}" for at in range(len(fixes)))]
    return "\n".join([*lines, _END, ""]).replace("; ", "\n")


def differences(seed, folder, vectorised):
    draw, path = random.Random(seed), folder / "in.test"
    path.write_text(script(draw))
    shutil.copy(Path(__file__).with_name("water.mol"), folder)
    expected = on_ranks.unbroken(path, ranks := draw.randint(2, 4), seconds=60)
    found = on_ranks.run(path, ranks, timesteps_per_step=draw.randint(7, 15), vectorised=vectorised)
    wrong = differential.differences(expected, differential.joined(found), 1e-8 * vectorised)
    return wrong + [each["not_vectorised"] for each in found[-1:] if "not_vectorised" in each]


if __name__ == "__main__":
    for seed in range(int(sys.argv[1]), int(sys.argv[2]) + 1):
        with tempfile.TemporaryDirectory() as scratch:
            try:
                found = [differences(seed, Path(scratch), each) for each in (False, True)]
                print(seed, found if any(found) else "equal", flush=True)
            except RuntimeError as error:
                print(seed, "fails in plain LAMMPS:", repr(error)[-200:], flush=True)
