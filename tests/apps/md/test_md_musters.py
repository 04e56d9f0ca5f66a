"""Cores leave a step of `md` and join it, and no byte changes."""

import random

import pytest

import lockstep
from lockstep.apps.md.timestep import roll, tile
from lockstep.apps.md.timestep.placement import Placement
from lockstep.apps.md.timestep.tuning import Times
from lockstep.apps.md.timestep.worker import Worker
from lockstep.client.leader import Leader
from lockstep.cluster.local.local import LocalCluster
from tests.apps.md.harness import run, run_file, with_depths
from tests.apps.md.test_md_tiles import keys_for
from tests.apps.md.test_md_timestep import MELT, STAGES, bytes_of
from tests.waiting import eventually

NOTING = """
import os, pathlib, time
from lockstep.apps import md
from lockstep.apps.md.timestep.placement import Placement
from lockstep.apps.md.timestep.worker import Worker

HERE = pathlib.Path({folder!r})

def noting(self, settle=Placement.settle):
    settle(self)
    (HERE / f"crew of {{self.crew.size}} {{os.getpid()}}").touch()

def slowly(self, first, last, hurry=Worker._hurry):
    "The first step lasts until the test has seen enough."
    (HERE / "running").touch()
    time.sleep(0.05 * (not (HERE / "enough").exists()))
    return hurry(self, first, min(last, first + 1))

Placement.settle, Worker._hurry = noting, slowly
program = md.build({keys})
"""


def restless(monkeypatch, folder):
    """Ranks are asked to leave at random, and are given the step again at once."""
    steps, move, present = lockstep.Rank.steps, Worker._move, []

    def again_and_again(rank):
        random.seed(rank.number)
        for step in steps(rank):
            present[:] = [step]
            yield step
            while step.should_leave[0] and not step._names:
                step.should_leave[0], step.is_joining = 0, True
                yield step

    def asking(self, *given):
        step = present[0]
        step.should_leave[0] |= random.random() < 0.3
        if step.is_joining:
            (folder / "joined").touch()
        move(self, *given)

    monkeypatch.setattr(lockstep.Rank, "steps", again_and_again)
    monkeypatch.setattr(Worker, "_move", asking)
    monkeypatch.setattr(roll, "_FOR_CORES", 0)


@pytest.mark.parametrize("kind", ["langevin", "eam", "sw", "npt", "deform", "stages", "halved"])
def test_ranks_that_come_and_go_change_no_byte(tmp_path, monkeypatch, kind):
    if kind == "stages":
        first, *later = (each | {"steps": 1} for each in STAGES)
        keys = MELT | first | {"stages": later, "boundary": "p s p", "timesteps_per_step": 40}
    elif kind == "halved":
        keys = {"lattice": {"cells": 7, "density": 0.1}, "initial_temperature": 1.0}
        keys |= {"deform": {"x": {"scale": 0.2}}, "timesteps_per_step": 300}
    else:
        keys = keys_for(kind) | {"steps": 2, "timesteps_per_step": 150}
    expected = bytes_of(run(tmp_path, **keys))
    restless(monkeypatch, tmp_path)
    assert bytes_of(run(tmp_path, (5, 3), **keys)) == expected
    assert (tmp_path / "joined").exists()


def test_the_help_that_another_tile_got_does_not_count_in_a_workers_cost(tmp_path, monkeypatch):
    """It made costs negative when workers changed their places."""
    muster, hurry = Placement.muster, Worker._hurry

    def helped(self):
        self.domain.tile.flags[self.crew.worker, tile.HELPED_NS] += self._rank * 10**12
        return muster(self)

    def checking(self, *given):
        reached = hurry(self, *given)
        assert self._domain.tile.state[tile.COST_NS] >= 0
        return reached

    restless(monkeypatch, tmp_path)
    monkeypatch.setattr(Placement, "muster", helped)
    monkeypatch.setattr(Worker, "_hurry", checking)
    run(tmp_path, (4, 4), **MELT, steps=2, timesteps_per_step=300)
    assert (tmp_path / "joined").exists()


def test_a_blow_up_is_not_lost_with_the_rank_that_has_seen_it(tmp_path, monkeypatch):
    keys, messages = MELT | {"dt": 0.026, "timesteps_per_step": 300}, []
    for crews in ((1, 1), (5, 3)):
        with pytest.raises(lockstep.LockstepError, match="blew up") as caught:
            run(tmp_path, crews, **keys)
        messages.append(str(caught.value).partition("blew up")[2].splitlines()[0])
        restless(monkeypatch, tmp_path) if len(messages) == 1 else None
    assert messages[0] == messages[1]


def test_a_slow_node_gets_fewer_atoms_within_a_step(tmp_path, monkeypatch):
    def times(self):
        """They stand in for the clock's."""
        if self.domain.number:
            return Times(all_s=len(self.domain.atoms))
        (tmp_path / "held").write_text(str(len(self.domain.atoms)))
        return Times(all_s=4 * len(self.domain.atoms))

    def at_once(self, *given):
        note(self, *given)
        self.roll.wishes.due_ns[:] = 0

    note, keys = Placement.note_renewals, MELT | {"timesteps_per_step": 200}
    keys["lattice"] = {"cells": [24, 5, 5], "density": 0.8}
    monkeypatch.setattr(Placement, "_times", times)
    monkeypatch.setattr(Placement, "note_renewals", at_once)
    with_depths(monkeypatch, 0)
    run(tmp_path, (2, 1), **keys)
    assert int((tmp_path / "held").read_text()) < 0.3 * 24 * 5 * 5 * 4


def test_another_run_gets_its_cores_within_a_step_and_gives_them_back(tmp_path):
    keys = MELT | {"steps": 2, "timesteps_per_step": 1500, "analysis": {"frame_every": 0}}
    keys["lattice"] = {"cells": 12, "density": 0.8}
    expected = [*lockstep.run_inline(run_file(tmp_path, **keys))]
    (path := tmp_path / "noting.py").write_text(NOTING.format(folder=str(tmp_path), keys=keys))
    (other := tmp_path / "other.toml").write_text(
        'app = "synthetic"\nsteps = 100000\npartitions = 32\n'
    )
    with LocalCluster(tmp_path / "cluster", 2, 4, virtual=True) as local:
        cluster = lockstep.Cluster(Leader(local.access))
        running = cluster.submit(path, nodes_min=2)
        eventually((tmp_path / "running").exists)
        rival = cluster.submit(other, nodes_min=2)
        eventually(lambda: [*tmp_path.glob("crew of 2 *")])
        for each in tmp_path.glob("crew of 4 *"):
            each.unlink()
        rival.cancel()
        eventually(lambda: len([*tmp_path.glob("crew of 4 *")]) == 8)
        (tmp_path / "enough").touch()
        assert [*running.results()] == expected
        assert running.status().record.totals.recoveries == 0
