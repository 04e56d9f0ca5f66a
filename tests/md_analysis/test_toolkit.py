"""The manual's own simulation, which uses the readers, the measurements and the renderer."""

import re
from pathlib import Path

import numpy as np
import pytest
from ase.build import bulk

import lockstep
from lockstep.apps.md import toolkit

MANUAL = Path(__file__).parents[2] / "docs" / "own-simulation.md"


def test_the_example_runs_on_a_cluster_as_in_one_process(tmp_path):
    [example] = re.findall(r"```python\n(.*?)```", MANUAL.read_text(), re.DOTALL)
    (tmp_path / "diffuse.py").write_text(example.replace("steps=20", "steps=4"))
    (bulk("Cu", a=1.6, cubic=True) * 6).write(tmp_path / "start.data", format="lammps-data")
    options = {"out": tmp_path / "out", "nodes": 2, "cores": 2, "virtual_cores": True}
    with lockstep.run(tmp_path / "diffuse.py", **options) as run:
        results = list(run)
    assert results == list(lockstep.run_inline(tmp_path / "diffuse.py"))
    assert results[0]["structures"]["fcc"] == sum(results[-1]["structures"].values()) == 864
    assert results[-1]["msd"] == pytest.approx(3 * 3 * 0.03**2, rel=0.1)
    assert results[0]["shown"] == pytest.approx(864 / 2, rel=0.2)


@pytest.mark.parametrize(
    ("arrays", "message"),
    [
        ({"positions": [[1, 1, 1]]}, "needs ids"),
        ({"ids": [7], "positions": [[1, 1]]}, r"positions of shape \(1, 2\)"),
        ({"ids": [7], "positions": [[1, 1, np.nan]]}, "not finite"),
        ({"ids": [7], "positions": [[1, 1, 1]], "types": [0]}, "types count from 1"),
        ({"ids": [7], "positions": [[1, 1, 1]]}, "partition 2 saves atom 7"),
    ],
)
def test_wrong_atoms_are_refused(arrays, message):
    system = toolkit.make_system(lengths=(12, 6, 6), atoms=1, grid=(4, 1, 1), cutoff=2.5)
    program = lockstep.Program(
        simulate=lambda step: toolkit.save_atoms(step, system, **arrays),
        analyse=toolkit.make_analysis(system).declare,
        partitions=4,
        neighbours=system.grid,
        steps=1,
    )
    with pytest.raises(lockstep.ProgramError, match=message):
        list(lockstep.run_inline(program))
