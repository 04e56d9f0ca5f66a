"""Scripts across nodes go on, as LAMMPS does, where lists or partitions cannot keep up."""

import pytest

from benchmarks.lammps import spreading
from tests.apps.lammps.comparing import load
from tests.apps.lammps.test_lammps_spread import any_size  # noqa: F401

START = (
    "lattice fcc {}; region box block 0 8 0 5 0 5; create_box 1 box; create_atoms 1 box; mass 1 1; "
    "velocity all create 1 1; pair_style lj/cut 2.5; pair_coeff 1 1 1 1; "
    "neigh_modify every 1 delay 0 check no; thermo 20; dump 1 all custom 100 out.dump id x y z vx; "
    "dump_modify 1 format float %.12g; "
)
SCRIPTS = {
    "collision": START.format(0.01)
    + "group a id 1; group b id 2; velocity a set 35.85 35.85 0 units box; "
    "velocity b set -35.85 -35.85 0 units box; fix 1 all nve; run 100",
    "fast barostat": START.format(0.1) + "fix 1 all npt temp 1 1 0.5 iso 8 8 0.7; run 100",
    "narrow partitions": START.format(0.3)
    + "fix 1 all nvt temp 1 1 0.2; fix 2 all deform 1 x scale 0.2 y scale 1.5 z scale 1.5; run 300",
}


@pytest.mark.parametrize("name", SCRIPTS)
@pytest.mark.usefixtures("any_size")
def test_it_gives_the_numbers_of_lammps(tmp_path, name):
    program = load(tmp_path, SCRIPTS[name], timesteps_per_step=100)
    assert "runs across nodes" in program.description and program.partitions > 1
    assert spreading.differences(tmp_path / "in.test", program) == []
