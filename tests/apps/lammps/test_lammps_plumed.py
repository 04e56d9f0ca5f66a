"""PLUMED opens and reads some files on every rank, as if they shared a disk."""

from tests.apps.lammps import test_lammps_libraries as libraries
from tests.apps.lammps.library_scripts import COPPER, EAM, RUN, Case
from tests.apps.lammps.test_lammps_libraries import conda as conda

FIRST = """RESTART
d: DISTANCE ATOMS=1,40
METAD ARG=d SIGMA=0.05 HEIGHT=3 PACE=4
DUMPATOMS ATOMS=1-9 FILE=a.xyz STRIDE=4
PRINT ARG=d FILE=COLVAR"""
HILLS = """#! FIELDS time d sigma_d height biasf
#! SET multivariate false
#! SET kerneltype stretched-gaussian
 0.1 0.7 0.1 30 -1"""


def test_it_goes_on_from_earlier_files_and_from_those_of_the_script(conda, tmp_path):
    fix = "fix p all plumed plumedfile {} outfile {}.log"
    script = f"{COPPER}; {EAM}; {fix.format('first.dat', 'a')}; {RUN.format(' f_p')}; unfix p; "
    script += 'print "INCLUDE FILE=first.dat" file later.dat; '
    script += f"{fix.format('later.dat', 'b')}; run 15"
    inputs = {"first.dat": FIRST, "HILLS": HILLS, "COLVAR": "#! FIELDS time d\n 0 1"}
    (case := Case(script, ("HILLS", "COLVAR", "a.xyz"), inputs)).write(ours := tmp_path / "ours")
    plain, options = libraries.copy_for_lammps(ours), libraries.ON_ONE_MACHINE
    conda.require("mpiexec", *options, "-n", 2, "lmp", "-nocite", "-in", "in.test", cwd=plain)
    libraries.require_equal(case, plain, libraries.resumed(conda, ours, 2))


def test_all_ranks_get_hills_and_grids_of_any_name(conda, tmp_path):
    bias = "METAD ARG=d SIGMA=0.05 HEIGHT=3 PACE=4 FILE={}"
    grid = "GRID_MIN=0 GRID_MAX=2 GRID_{}FILE=b.grid"
    start, end = "d: DISTANCE ATOMS=1,40", "PRINT ARG=m.bias,g.bias FILE=COLVAR"
    inputs = {
        f"{name}.dat": f"{start}\nm: {bias.format('h')} {one}\n"
        f"g: {bias.format(name)} {other}\n{end}"
        for name, one, other in (
            ("first", "", f"{grid.format('W')} GRID_WSTRIDE=8"),
            ("later", "RESTART=YES", grid.format("R")),
        )
    }
    fix = "fix p all plumed plumedfile {0}.dat outfile {0}.log"
    script = f"{COPPER}; {EAM}; {fix.format('first')}; {RUN.format(' f_p')}; unfix p; "
    script += f"{fix.format('later')}; run 15"
    (case := Case(script, ("h", "COLVAR", "later"), inputs)).write(ours := tmp_path / "ours")
    plain, options = libraries.copy_for_lammps(ours), libraries.ON_ONE_MACHINE
    conda.require("mpiexec", *options, "-n", 2, "lmp", "-nocite", "-in", "in.test", cwd=plain)
    libraries.require_equal(case, plain, libraries.resumed(conda, ours, 2))
