"""Our kernels for charges, and our Fourier transforms, give what LAMMPS's own code gives."""

import shutil
from pathlib import Path

import pytest

from benchmarks.lammps import differential, on_ranks
from tests.apps.lammps.test_lammps_gang import apart as apart
from tests.apps.lammps.test_lammps_vectorised import OUTPUT, inline, require_close, said

pytest.importorskip("lammps")

SALT = (
    "units metal; atom_style charge; lattice fcc 4.212; region b prism 0 4 0 3 0 3 0.5 0 0; "
    "create_box 2 b; create_atoms 1 box; lattice fcc 4.212 origin 0.5 0 0; create_atoms 2 box; "
    "mass * 20; set type 1 charge 2; set type 2 charge -2; "
    "displace_atoms all random 0.1 0.1 0.1 5 units box; velocity all create 900 1 loop geom; "
    "kspace_style pppm 1e-4"
)
BUCKINGHAM = "1 1{0} 0 1 0; pair_coeff 1 2{0} 821.6 0.3242 0 5; pair_coeff 2 2{0} 22764 0.149 27.88"
OXIDE = f"{SALT}; pair_style buck/coul/long 7 6; pair_coeff {BUCKINGHAM.format('')}; fix 1 all nve"
WATER = (
    "units real; atom_style full; lattice sc 3.107; region b block 0 6 0 5 0 5; create_box 2 b "
    "bond/types 1 angle/types 1 extra/bond/per/atom 2 extra/angle/per/atom 1 "
    "extra/special/per/atom 2; mass 1 16; mass 2 1; molecule w water.mol; "
    "create_atoms 0 box mol w 42; bond_style harmonic; bond_coeff 1 500 1; angle_style harmonic; "
    "angle_coeff 1 100 109.47; velocity all create 300 1 loop geom; timestep 0.2; "
    "kspace_style pppm 1e-4; special_bonds lj 0 0.3 1 coul 0.1 0.6 1; fix 1 all nve"
)
MIXED = "pair_coeff 1 1 0.155 3.166; pair_coeff 2 2 0.01 0.9"
LJ = f"{WATER}; pair_style lj/cut/coul/long 7 8; {MIXED} 4"
CASES = {
    "buckingham": (f"{OXIDE}; pair_modify shift yes", "kernel"),
    "a variable in a fix": (
        f"{OXIDE}; variable f equal step/99; fix 2 all addforce v_f 0 0",
        "kernel",
    ),
    "an overlay": (
        f"{SALT}; pair_style hybrid/overlay buck/coul/long 6 morse 4; pair_coeff 1 2 morse 1 2 2; "
        f"pair_coeff {BUCKINGHAM.format(' buck/coul/long')}; "
        "fix 1 all npt temp 900 900 1 tri 0 0 1",
        "kernel",
    ),
    "a part's own weights for bonded pairs": (
        f"{WATER}; pair_style hybrid lj/cut/coul/long 7; pair_coeff * * lj/cut/coul/long 0.01 0.9; "
        "pair_modify pair lj/cut/coul/long special lj/coul 0 0.7 1",
        "kernel",
    ),
    "mixed": (f"{LJ}; pair_modify shift yes mix sixthpower tail no", "kernel"),
    "charmm": (f"{WATER}; pair_style lj/charmm/coul/long 3.3 6 7; {MIXED} 0.1 1", "kernel"),
    "a coarse table": (f"{LJ}; pair_modify table 8 tabinner 3", "kernel"),
    "a restart file": (
        f"{LJ}; write_restart a; clear; read_restart a; kspace_style pppm 1e-4; fix 1 all nve",
        "kernel",
    ),
    "minimize": (f"{LJ}; kspace_modify diff ad; minimize 0 0 5 50", "kernel"),
    "an empty rank": (
        f"{OXIDE}; change_box all x final 0 70; kspace_modify mesh 45 10 6",
        "kernel",
    ),
    "odd meshes": (f"{OXIDE}; kspace_modify mesh 25 27 16", "kernel"),
    "no table": (f"{LJ}; pair_modify table 0", "table"),
    "respa": (f"{LJ}; run_style respa 2 2 inner 1 3 4 outer 2", "respa"),
    "adapt": (
        f"{LJ}; variable s equal 1+step/99; "
        "fix 2 all adapt 1 pair lj/cut/coul/long epsilon 1 1 v_s scale yes",
        "epsilon",
    ),
}


def write(folder, script):
    shutil.copy(Path(__file__).with_name("water.mol"), folder)
    output = OUTPUT.replace("step pe", "step evdwl ecoul elong")
    script = f"{script}; {output}; run 21\n"
    (path := folder / "in.test").write_text(script.replace("; ", "\n"))
    return path


@pytest.mark.parametrize("name", CASES)
def test_they_agree_with_lammps_on_two_ranks_that_are_killed(name, tmp_path, apart):
    script, who = CASES[name]
    results = apart(on_ranks.run, path := write(tmp_path, script), 2, 1, timesteps_per_step=10)
    theirs, ours = on_ranks.unbroken(path, 2), differential.joined(results)
    require_close(theirs, ours, 1e-9)
    assert all(who in each for each in said(ours).values()) and (said(ours) or name == "respa")
    assert not any("not_vectorised" in each for each in results)


def test_the_transforms_are_ours_and_no_output_changes_a_bit(tmp_path):
    end = "run 12; write_dump all custom end.txt id x modify format float %a"

    def ending(script, **keys):
        return differential.joined(inline(write(tmp_path, f"{script}; {end}"), **keys)).files[
            "end.txt"
        ]

    stock_pairs = f"{OXIDE}; pair_modify table 0"
    assert ending(stock_pairs) != ending(stock_pairs, vectorised=False)
    assert ending(OXIDE) == ending(f"{OXIDE}; thermo 1", timesteps_per_step=7)
