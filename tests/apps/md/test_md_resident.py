"""The resident timestep: its forces, and its bytes on any division and through faults."""

import contextlib
import itertools
import os
import signal

import numpy as np
import psutil
import pytest

import lockstep
from lockstep.apps.md.resident import placement, tuning, worker
from lockstep.client import rank_count
from lockstep.client.leader import Leader
from lockstep.cluster.local.local import LocalCluster
from tests.apps.md import harness
from tests.apps.md.harness import BLOCKS, error, run, run_file, write_data
from tests.waiting import eventually

MELT = {"lattice": {"cells": [7, 9, 6], "density": 0.85}, "initial_temperature": 2.5}


@pytest.fixture(autouse=True)
def resident(monkeypatch):
    monkeypatch.setenv("LOCKSTEP_MD_RESIDENT", "1")


@pytest.fixture
def divide(monkeypatch):
    """Gives an inline run so many ranks, in crews of at most so many workers."""

    def into(ranks, workers):
        monkeypatch.setattr(rank_count, "offer", rank_count.Offer(ranks))
        monkeypatch.setattr(placement, "WORKERS_MAX", workers)

    return into


def bytes_of(steps):
    return [
        {name: value.tobytes() if name in BLOCKS else value for name, value in vars(each).items()}
        for each in steps
    ]


def droplet(folder):
    name = write_data(folder / "start.data", *harness.droplet_in_gas(), origin=-7.3)
    keys = {"input": name, "initial_temperature": 1.5, "steps": 5, "timesteps_per_step": 15}
    bath = {"kind": "langevin", "temperature": 3.0, "damping": 0.5}
    return keys | {"thermostat": bath, "analysis": harness.NO_ANALYSIS | {"msd": True}}


def test_an_alloy_moves_as_in_lammps(tmp_path, divide):
    divide(3, 2)
    file, (positions, lengths) = (
        harness.potential_file("CuNi.eam.alloy"),
        harness.jostled((5, 6, 4), 3.6),
    )
    random = np.random.default_rng(1)
    types, velocities = random.integers(1, 3, len(positions)), random.normal(0, 8, positions.shape)
    name = write_data(
        tmp_path / "a.data", positions % lengths, lengths, types, (58.7, 63.5), velocities
    )
    keys = {"input": name, "eam": file, "type_names": ["Ni", "Cu"], "dt": 0.002}
    ours = run(tmp_path, **keys, steps=2, timesteps_per_step=20)[-1]
    setup = f"units metal\nread_data {name}\npair_style eam/alloy\npair_coeff * * {file} Ni Cu"
    theirs = harness.lammps(tmp_path, f"{setup}\ntimestep 0.002", 40)
    assert error(ours.positions + ours.images * lengths, theirs.unwrapped) < 1e-11
    for each in ("velocities", "energies", "potential_energy", "pressure"):
        assert error(getattr(ours, each), getattr(theirs, each)) < 1e-10


def test_no_byte_depends_on_the_crews_the_cuts_or_the_skin(tmp_path, divide, monkeypatch):
    keys = droplet(tmp_path)
    expected = bytes_of(run(tmp_path, **keys))
    skins = itertools.cycle([0.0, 2.0, 0.2])
    monkeypatch.setattr(tuning.Record, "best_skin", lambda *_: next(skins))
    monkeypatch.setattr(tuning.Record, "is_uneven", lambda *_: True)
    for shape in [(3, 3), (5, 2), (7, 1)]:
        divide(*shape)
        assert bytes_of(run(tmp_path, **keys)) == expected


def test_lists_that_break_unforeseen_change_no_byte(tmp_path, divide, monkeypatch):
    keys = MELT | {"timesteps_per_step": 200}
    expected = bytes_of(run(tmp_path, **keys))
    divide(4, 2)
    monkeypatch.setattr(tuning, "within_limits", lambda *_: 0.01)
    place = worker._place.load()

    def blindly(*arguments):
        return worker._BROKEN * (place(*arguments) == worker._BROKEN)

    monkeypatch.setattr(worker, "_place", blindly)
    assert bytes_of(run(tmp_path, **keys)) == expected


def test_cores_that_come_and_go_change_no_byte(tmp_path, divide, monkeypatch):
    keys, step = droplet(tmp_path), worker.Worker.step
    expected = bytes_of(run(tmp_path, **keys))

    def on_some_cores(self, turn, *span):
        turn.first_on_cores = [(0, 3), (0, 2, 3, 4, 5), (0, 1, 3), range(6), (0, 3, 5)][turn.number]
        atoms, tallies = step(self, turn, *span)
        assert (self.placement.times.all_s > 0) == (self.placement._rank in turn.first_on_cores)
        return atoms, tallies

    divide(6, 3)
    monkeypatch.setattr(worker.Worker, "step", on_some_cores)
    assert bytes_of(run(tmp_path, **keys)) == expected


def test_more_domains_than_atoms(tmp_path, divide):
    positions, lengths = np.array([[0.0, 0, 0], [8.9, 0, 0], [0, 8.8, 8.9]]), np.full(3, 10.0)
    divide(8, 2)
    name = write_data(tmp_path / "a.data", positions, lengths)
    [step] = run(tmp_path, input=name)
    assert error(step.energies, harness.brute_force(step.positions, lengths, 2.5)[1]) < 1e-9


@pytest.mark.parametrize(
    ("keys", "words"),
    [
        ({"thermostat": {"kind": "csvr", "temperature": 1, "damping": 1}}, "these conditions"),
        ({"boundary": "p p s"}, "open boundaries"),
        ({"dt": 1e-4}, "so short a timestep"),
        ({"dt": 0.1, "timesteps_per_step": 50}, "blew up at timestep"),
    ],
)
def test_what_it_cannot_do_is_refused(tmp_path, keys, words):
    with pytest.raises(lockstep.LockstepError, match=words):
        run(tmp_path, **MELT, **keys)


def test_the_skin_and_the_cuts_follow_the_times():
    def record(steps, slower, renewing_s):
        found = tuning.Record(np.zeros(2))
        for _ in range(steps):
            found = found.after([tuning.Times(s, 0, 0, renewing_s, 9) for s in (1, slower)], [1, 1])
        return found

    assert record(1, 1, 0.01).best_skin(1, 5) < 1 < record(1, 1, 0.9).best_skin(1, 5)
    assert record(1, 2, 0).is_uneven([1, 1])
    assert not record(1, 2, 0).is_uneven([1, 2])
    assert not record(1, 1.2, 0).is_uneven([1, 1])
    assert record(5, 1.2, 0).is_uneven([1, 1])


def test_a_lost_rank_and_a_lost_node_change_no_byte(tmp_path):
    path = run_file(
        tmp_path, **MELT, steps=10**5, timesteps_per_step=20, analysis={"width": 64, "height": 48}
    )
    with LocalCluster(tmp_path / "cluster", 3, 2, virtual=True) as local:
        cluster = lockstep.Cluster(Leader(local.access))
        eventually(lambda: len(cluster.status().nodes) == 3)
        running = cluster.submit(path)

        def recoveries():
            return running.status().record.totals.recoveries

        def advance(steps):
            last = running.status().record.published + steps
            eventually(lambda: running.status().record.published >= last)
            return last

        def kill_a_rank():
            """It may be one of a launch that is ending anyway, which costs no recovery."""
            with contextlib.suppress(ProcessLookupError, psutil.NoSuchProcess):
                for rank in itertools.islice(ranks_of(local), 1):
                    os.kill(rank, signal.SIGKILL)

        advance(3)
        eventually(lambda: recoveries() or kill_a_rank())
        advance(9)
        before = recoveries()
        os.kill(local.pids()["node-001"], signal.SIGKILL)
        eventually(lambda: recoveries() > before)
        steps = advance(12) + 1
        lines = [*itertools.islice(running.results(), steps)]
    with contextlib.closing(lockstep.run_inline(path)) as expected:
        assert lines == [*itertools.islice(expected, steps)]


def ranks_of(local):
    for process in psutil.Process().children(recursive=True):
        found = process.as_dict(["cmdline", "memory_maps"])
        is_ours = str(local.state) in " ".join(found["cmdline"] or ())
        if is_ours and any("/domain-" in each.path for each in found["memory_maps"] or ()):
            yield process.pid
