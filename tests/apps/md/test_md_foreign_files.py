"""Files as OVITO and ASE write them by default."""

import numpy as np
import pytest
from ase.build import bulk
from ase.constraints import FixAtoms, FixCartesian

from lockstep import ProgramError
from tests.apps.analysis.test_invariance import frame_of
from tests.apps.md.harness import INSTANT, load, potential_file, read_configuration, run

COLUMNS = ["Particle Identifier", "Particle Type", "Position.X", "Position.Y", "Position.Z"]


@pytest.mark.parametrize("form", ["lammps/data", "lammps/dump", "xyz"])
def test_an_alloy_as_ovito_exports_it(tmp_path, form):
    export = pytest.importorskip("ovito.io").export_file
    data = pytest.importorskip("ovito.data").DataCollection()
    places, types = (bulk("Cu", a=3.6, cubic=True) * 3).positions - 1, np.arange(108) % 3 // 2 + 1
    data.create_cell(np.column_stack([np.eye(3) * 10.8, [-2, -1.5, -1.25]]))
    particles = data.create_particles(count=108)
    particles.create_property("Position", data=places)
    particles.create_property("Particle Type", data=types)
    particles.create_property("Particle Identifier", data=np.arange(1, 109))
    export(data, tmp_path / "alloy", form, **{} if "data" in form else {"columns": COLUMNS})
    keys = {"eam": potential_file("CuNi.eam.alloy"), "type_names": ["Cu", "Ni"], "dt": INSTANT}
    [step] = run(tmp_path, input="alloy", **keys)
    assert step.positions == pytest.approx(places)
    assert (step.types == types).all()


def test_only_the_wanted_frame_needs_atoms(tmp_path):
    (path := tmp_path / "a.dump").write_text(
        "".join(frame_of(np.eye(3)[:n], [5] * 3) for n in (0, 3))
    )
    assert read_configuration(path).count == 3
    with pytest.raises(ProgramError, match="this frame has no atoms"):
        read_configuration(path, frame=0)


@pytest.mark.parametrize("constraint", [FixAtoms([0, 1]), FixCartesian(5, [False, False, True])])
def test_atoms_that_a_file_fixes_are_not_set_free_in_silence(tmp_path, constraint):
    atoms = bulk("Cu", cubic=True) * 3
    atoms.set_constraint(constraint)
    atoms.write(tmp_path / "slab.xyz")
    keys = {"input": "slab.xyz", "eam": potential_file("Cu_u3.eam")}
    with pytest.raises(ProgramError, match="set freeze"):
        load(tmp_path, **keys)
    assert load(tmp_path, **keys, freeze=[]).steps == 1


@pytest.mark.parametrize(("name", "old"), [("velo", np.ones((4, 3))), ("mass", np.ones(4))])
def test_a_column_that_ase_has_carried_along_does_not_win_over_its_own(tmp_path, name, old):
    atoms = bulk("Cu", cubic=True)
    atoms.set_masses([65] * 4)
    atoms.set_momenta(np.eye(4, 3))
    atoms.new_array(name, old)
    atoms.write(tmp_path / "a.xyz")
    with pytest.raises(ProgramError, match=r"both velocities|they differ"):
        read_configuration(tmp_path / "a.xyz")
