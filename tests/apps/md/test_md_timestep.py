"""The timestep: its forces, and its bytes on any division and through faults."""

import itertools

import numpy as np
import psutil
import pytest

import lockstep
from lockstep.apps.md.timestep import placement, points, tuning
from lockstep.client.leader import Leader
from lockstep.cluster.local.local import LocalCluster
from tests.apps.md import harness
from tests.apps.md.harness import BLOCKS, error, run, run_file, write_data
from tests.waiting import eventually

MELT = {"lattice": {"cells": [7, 9, 6], "density": 0.85}, "initial_temperature": 2.5}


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


def test_an_alloy_moves_as_in_lammps(tmp_path):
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
    ours = run(tmp_path, (3, 2), **keys, steps=2, timesteps_per_step=20)[-1]
    setup = f"units metal\nread_data {name}\npair_style eam/alloy\npair_coeff * * {file} Ni Cu"
    theirs = harness.lammps(tmp_path, f"{setup}\ntimestep 0.002", 40)
    assert error(ours.positions + ours.images * lengths, theirs.unwrapped) < 1e-11
    for each in ("velocities", "energies", "potential_energy", "pressure"):
        assert error(getattr(ours, each), getattr(theirs, each)) < 1e-10


def test_no_byte_depends_on_the_crews_the_cuts_or_the_skin(tmp_path, monkeypatch):
    keys = droplet(tmp_path)
    expected = bytes_of(run(tmp_path, **keys))
    skins = itertools.cycle([0.0, 2.0, 0.2])
    monkeypatch.setattr(tuning.Record, "best_skin", lambda *_: next(skins))
    monkeypatch.setattr(tuning.Record, "is_uneven", lambda *_: True)
    for shape in [(3, 3), (5, 2), (7, 1)]:
        assert bytes_of(run(tmp_path, shape, **keys)) == expected


def test_lists_that_break_unforeseen_change_no_byte(tmp_path, monkeypatch):
    keys = MELT | {"timesteps_per_step": 200}
    expected = bytes_of(run(tmp_path, **keys))
    monkeypatch.setattr(tuning, "within_limits", lambda *_: 0.01)
    vote = points.vote

    def blindly(*arguments):
        return points.BROKEN * (vote(*arguments) == points.BROKEN)

    monkeypatch.setattr(points, "vote", blindly)
    harness.without_legs(monkeypatch)
    assert bytes_of(run(tmp_path, (4, 2), **keys)) == expected


def test_cores_that_come_and_go_change_no_byte(tmp_path, monkeypatch):
    keys, begin = droplet(tmp_path), placement.Placement.begin
    expected = bytes_of(run(tmp_path, **keys))

    def on_some_cores(self, turn):
        turn.first_on_cores = [(0, 3), (0, 2, 3, 4, 5), (0, 1, 3), range(6), (0, 3, 5)][turn.number]
        works = begin(self, turn)
        assert works == (self._rank in turn.first_on_cores)
        return works

    monkeypatch.setattr(placement.Placement, "begin", on_some_cores)
    assert bytes_of(run(tmp_path, (6, 3), **keys)) == expected


NVT = {"kind": "nose-hoover", "temperature": 2.0, "damping": 0.5}
FOOT = {"groups": {"foot": {"z": [0, 2]}}}
STAGES = [
    FOOT | {"freeze": ["foot"], "thermostat": NVT, "adaptive_dt": {"move": 0.04}},
    {"thermostat": NVT, "barostat": {"pressure": {"x": 9, "z": 1}, "damping": 0.4}},
    {"deform": {"x": {"scale": 1.3}}, "velocities": [{"group": "foot", "scale_to": 1}]},
    {"minimize": {"force_tolerance": 0}},
    {"move": {"foot": [0.5, 0, 0]}, "velocities": [{"temperature": 1}]},
]


def test_no_stage_has_a_byte_that_depends_on_the_crews(tmp_path, monkeypatch):
    first, *later = (each | {"steps": 2} for each in STAGES)
    keys = MELT | first | {"stages": later, "boundary": "p s p", "timesteps_per_step": 12}
    expected, begin = bytes_of(run(tmp_path, **keys)), placement.Placement.begin

    def on_some_cores(self, turn):
        turn.first_on_cores = [(0, 2, 4), range(5), (0, 1, 2, 4)][turn.number % 3]
        return begin(self, turn)

    monkeypatch.setattr(placement.Placement, "begin", on_some_cores)
    assert bytes_of(run(tmp_path, (5, 2), **keys)) == expected


def test_forces_too_large_for_the_finest_grid_change_no_byte(tmp_path):
    positions, lengths = harness.jostled((6, 5, 5), 1.2, amount=0.3)
    keys = {"input": write_data(tmp_path / "a.data", positions % lengths, lengths), "dt": 1e-7}
    alone, divided = (run(tmp_path, each, **keys, timesteps_per_step=3) for each in (None, (5, 2)))
    assert bytes_of(alone) == bytes_of(divided)
    setup = "read_data a.data\npair_style lj/cut 2.5\npair_coeff * * 1 1\ntimestep 1e-7"
    theirs = harness.lammps(tmp_path, setup, 3)
    assert np.abs(theirs.forces).max() > 1e6
    assert error(alone[0].velocities, theirs.velocities) < 1e-10


@pytest.mark.parametrize("keys", [{}, {"thermostat": NVT}])
def test_all_crews_blame_the_same_atom_for_a_blow_up(tmp_path, keys):
    keys = MELT | keys | {"dt": 0.1, "timesteps_per_step": 50}
    with pytest.raises(lockstep.LockstepError, match="blew up at timestep") as alone:
        run(tmp_path, **keys)
    with pytest.raises(lockstep.LockstepError) as divided:
        run(tmp_path, (5, 2), **keys)
    assert str(alone.value) in str(divided.value)


def test_more_domains_than_atoms(tmp_path):
    positions, lengths = np.array([[0.0, 0, 0], [8.9, 0, 0], [0, 8.8, 8.9]]), np.full(3, 10.0)
    name = write_data(tmp_path / "a.data", positions, lengths)
    [step] = run(tmp_path, (8, 2), input=name)
    assert error(step.energies, harness.brute_force(step.positions, lengths, 2.5)[1]) < 1e-9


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


HALTING = """
import os, signal
from lockstep.apps import md
from lockstep.apps.md.timestep.worker import Worker

def halting(self, integrate, atoms, timestep, *rest, move=Worker._move):
    "In the middle of two steps, the first rank to get there names itself, and awaits its end."
    if timestep in (70, 250):
        try:
            os.symlink(str(os.getpid()), f"{folder}/halted at {{timestep}}")
            signal.sigwait([signal.SIGUSR2])
        except FileExistsError:
            pass
    move(self, integrate, atoms, timestep, *rest)

def until_a_halt(self, first, last, hurry=Worker._hurry):
    return hurry(self, first, min([last, *(each for each in (70, 250) if each >= first)]))

Worker._move, Worker._hurry = halting, until_a_halt
program = md.build({keys})
"""


def test_a_lost_rank_and_a_lost_node_change_no_byte(tmp_path):
    keys = MELT | {"steps": 24, "timesteps_per_step": 20, "analysis": {"width": 64, "height": 48}}
    keys["grid"] = [2, 2, 2]
    expected = [*lockstep.run_inline(run_file(tmp_path, **keys))]
    (path := tmp_path / "halting.py").write_text(HALTING.format(folder=tmp_path, keys=keys))
    with LocalCluster(tmp_path / "cluster", 3, 2, virtual=True) as local:
        cluster = lockstep.Cluster(Leader(local.access))
        eventually(lambda: len(cluster.status().nodes) == 3)
        running = cluster.submit(path)

        def halted_at(timestep):
            mark = tmp_path / f"halted at {timestep}"
            eventually(lambda: mark.is_symlink() or not running.status().record.phase.active)
            return psutil.Process(int(mark.readlink().name))

        def kill_and_await_recovery(process):
            before = running.status().record.totals.recoveries
            process.kill()
            eventually(lambda: running.status().record.totals.recoveries > before)

        kill_and_await_recovery(halted_at(70))
        nodes = {pid for name, pid in local.pids().items() if name.startswith("node-")}
        [node] = (each for each in halted_at(250).parents() if each.pid in nodes)
        kill_and_await_recovery(node)
        assert [*running.results()] == expected
        assert running.status().record.totals.recoveries >= 2
