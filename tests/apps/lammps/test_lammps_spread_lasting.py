"""The ranks of a script that `md` runs outlast another node's fault, and no byte changes."""

import pytest

import lockstep
from lockstep.client.leader import Leader
from lockstep.cluster.local.local import LocalCluster
from tests.apps.lammps.test_lammps_spread import LIQUID

pytest.importorskip("lammps")

SCRIPT = """
variable t equal temp
fix 1 all nvt temp 2 1 0.5
fix 2 all ave/time 2 3 12 v_t ave running file mean.txt
dump 1 all custom 15 atoms.txt id x y z
dump_modify 1 sort id
thermo 7
run 80
unfix 1
fix 1 all nve
run 80
write_data end.data
"""

# In steps 0 and 1, a rank of the last node dies once, after a pause within the step.
DYING = """
import os, pathlib, signal
from msgspec import structs
from lockstep.apps import lammps
from lockstep.apps.lammps.spread import translator
from lockstep.apps.md import program as md
from lockstep.apps.md.timestep.simulation import Simulation

HERE = pathlib.Path({folder!r})

def on_six_ranks(settings, *rest, assemble=md.assemble):
    return assemble(structs.replace(settings, domains=6, grid=(2, 2, 1)), *rest)

def noting(self, run=Simulation.run):
    with (HERE / f"rank {{os.getpid()}}").open("a") as file:
        print(self._rank.first_step, file=file)
    run(self)

def dying(self, step, *rest, save_pause=Simulation._save_pause):
    nodes = self._rank.nodes
    is_due = step.number < 2 and len(nodes) > 1 and self._rank.number == nodes[-1][0]
    if is_due and not (mark := HERE / f"died {{step.number}}").exists():
        mark.touch()
        os.kill(os.getpid(), signal.SIGKILL)
    return save_pause(self, step, *rest)

translator.ATOMS_MIN = 0
md.assemble, Simulation.run, Simulation._save_pause = on_six_ranks, noting, dying
program = lammps.build(dict(input="in.test", timesteps_per_step=40, analysis=dict(frame_every=0)))
"""


def test_a_script_s_ranks_outlast_a_death_and_write_the_same_bytes(tmp_path):
    (tmp_path / "in.test").write_text(LIQUID + SCRIPT)
    (path := tmp_path / "dying.py").write_text(DYING.format(folder=str(tmp_path)))
    with LocalCluster(tmp_path / "cluster", 3, 2, virtual=True) as local:
        cluster = lockstep.Cluster(Leader(local.access))
        # On a crowded machine, `auto` may take the survivors for slow, and leave them out.
        disturbed = cluster.submit(path, nodes_min=3, policy="auto:no-move")
        results = [*disturbed.results()]
        assert disturbed.status().record.totals.recoveries >= len([*tmp_path.glob("died *")]) > 0
        launches = [each.read_text().split() for each in tmp_path.glob("rank *")]
        assert [*cluster.submit(path, nodes_min=3).results()] == results
    assert len(results) == 4 and "end.data" in str(results[-1])
    assert any(len(each) > 1 for each in launches)
