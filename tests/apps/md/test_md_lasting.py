"""The ranks of `md` go back to an earlier step in the same processes, and no byte changes."""

import pytest

import lockstep
from lockstep.client.leader import Leader
from lockstep.cluster.local.local import LocalCluster
from tests.apps.md.harness import run_file
from tests.apps.md.test_md_tiles import keys_for
from tests.apps.md.test_md_timestep import MELT, STAGES

# In each odd step, a rank of the last node dies once, as the others begin their timesteps.
DYING = """
import os, pathlib, signal
from lockstep.apps import md
from lockstep.apps.md.timestep.simulation import Simulation

HERE = pathlib.Path({folder!r})

def noting(self, run=Simulation.run):
    with (HERE / f"rank {{os.getpid()}}").open("a") as file:
        print(self._rank.first_step, file=file)
    run(self)

def dying(self, step, before, first, go_on=Simulation._go_on):
    is_due = step.number % 2 and self._rank.number == self._rank.nodes[-1][0]
    if is_due and not (mark := HERE / f"died {{step.number}}").exists():
        mark.touch()
        os.kill(os.getpid(), signal.SIGKILL)
    return go_on(self, step, before, first)

Simulation.run, Simulation._go_on = noting, dying
program = md.build({keys})
"""


@pytest.mark.parametrize("kind", ["stages", "eam", "npt", "pair_style"])
def test_ranks_that_outlast_a_death_give_the_same_bytes(tmp_path, kind):
    if kind == "stages":
        first, *later = (each | {"steps": 1} for each in STAGES)
        keys = MELT | first | {"stages": later, "boundary": "p s p"}
    elif kind == "pair_style":
        pytest.importorskip("lammps")
        keys = keys_for("eam") | {"steps": 3, "pair_style": "eam", "vectorised": False}
        keys["pair_coeff"] = [f"* * {keys.pop('eam')}"]
    else:
        keys = keys_for(kind) | {"steps": 3}
    keys |= {
        "timesteps_per_step": 40,
        "domains": 6,
        "grid": [3, 1, 1],
        "analysis": {"frame_every": 0},
    }
    expected = [*lockstep.run_inline(run_file(tmp_path, **keys))]
    (path := tmp_path / "dying.py").write_text(DYING.format(folder=str(tmp_path), keys=keys))
    with LocalCluster(tmp_path / "cluster", 3, 2, virtual=True) as local:
        # With moves, a node that seems slow on a crowded machine would lose its ranks.
        run = lockstep.Cluster(Leader(local.access)).submit(
            path, nodes_min=3, policy="auto:no-move"
        )
        assert [*run.results()] == expected
        assert run.status().record.totals.recoveries == len([*tmp_path.glob("died *")]) > 0
    launches = [each.read_text().split() for each in tmp_path.glob("rank *")]
    assert sum(len(each) > 1 for each in launches) >= 4
