"""Scripts and folders that are seldom seen give what plain LAMMPS does."""

import numpy as np
import pytest

from benchmarks.lammps import differential, on_ranks
from tests.apps.lammps import test_lammps_libraries as libraries
from tests.apps.lammps import test_lammps_vectorised as vectorised
from tests.apps.lammps.library_scripts import COPPER, EAM, RUN, Case, wheel
from tests.apps.lammps.test_lammps_libraries import conda as conda
from tests.apps.lammps.test_lammps_vectorised import write as write

pytest.importorskip("lammps")

PLUMED = f"{COPPER}; {EAM}; fix p all plumed plumedfile p.dat outfile p.log; {RUN.format('')}"
DISTANCE = "d: DISTANCE ATOMS=1,40\n"


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("the densities are of the positions after the fix has moved the atoms")
def test_a_table_after_a_changing_box(tmp_path):
    script = "units metal; lattice fcc 3.62; region b block 0 4 0 4 0 3; create_box 1 b; "
    script += "create_atoms 1 box; mass 1 63.5; velocity all create 900 1 loop geom; "
    script += "pair_style eam; pair_coeff * * Cu_u3.eam; fix 1 all nve; "
    script += "fix 2 all deform 1 x erate 5 y erate 5; run 12; pair_write 1 1 9 r 2 5 table.txt x; "
    (path := tmp_path / "in.test").write_text(script.replace("; ", "\n"))
    outcomes = differential.unbroken(path), differential.joined(vectorised.inline(path))
    theirs, ours = (np.loadtxt(each.files["table.txt"].splitlines()[-9:]) for each in outcomes)
    assert np.allclose(theirs, ours, 0, 1e-8)


def test_a_rank_appends_to_a_name_that_it_has_moved(tmp_path):
    dump = "dump d all custom 5 d.%.txt id x"
    script = f"{COPPER}; {EAM}; fix 1 all nve; {dump}; run 15; undump d; shell mv d.1.txt old.txt; "
    script += f"run 12; print fresh file d.1.txt; run 12; {dump}; dump_modify d append yes; run 12"
    Case(script, ()).write(ours := tmp_path / "ours")
    on_ranks.mpiexec(plain := libraries.copy_for_lammps(ours), "in.test", 2)
    assert libraries.resumed(wheel(), ours, 2)["d.1.txt"] == (plain / "d.1.txt").read_bytes()


def test_a_file_that_only_a_comment_names_may_change(conda, tmp_path):
    bias = f"# plumed sum_hills --outfile fes.dat\n{DISTANCE}METAD ARG=d SIGMA=0.05 HEIGHT=3 PACE=4"
    inputs = {"p.dat": "INCLUDE FILE=bias.dat", "bias.dat": bias}
    Case(PLUMED, (), inputs).write(ours := tmp_path / "ours")
    for text, keys in (("0 1\n", {"steps": 2}), ("0 2\n", {})):
        (ours / "fes.dat").write_text(text)
        status, said = libraries.run(conda, ours, 1, **keys)
        assert not status, said


@known("PLUMED's search for a backup's name counts as a read")
def test_plumed_in_a_folder_with_its_earlier_backups(conda, tmp_path):
    grid = "h: HISTOGRAM ARG=d GRID_MIN=0 GRID_MAX=2 GRID_BIN=20 BANDWIDTH=0.1\n"
    inputs = {"p.dat": f"{DISTANCE}{grid}DUMPGRID GRID=h FILE=histo STRIDE=20"}
    Case(f"{PLUMED}; run 50", (), inputs).write(ours := tmp_path / "ours")
    conda.require("lmp", "-nocite", "-in", "in.test", cwd=ours)
    status, said = libraries.run(conda, ours, 1)
    assert not status, said


def test_the_kernels_stay_after_atoms_have_coincided(write):
    atom = "create_atoms 1 single 1 1 1 units box"
    lines = f"{atom}; {atom}; run 0; delete_atoms overlap 0.3 all all; fix 1 all nve; run 30"
    path = write("eam", f"undump d; {lines}")
    results = vectorised.inline(path)
    assert not any(each.get("not_vectorised") for each in results)
    assert vectorised.said(ours := differential.joined(results)) == {"eam": "kernel"}
    assert differential.differences(differential.unbroken(path), ours, 1e-5) == []
