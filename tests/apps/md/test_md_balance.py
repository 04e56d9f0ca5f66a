"""Domains that follow the density: the same physics and the same pieces, with even work."""

import dataclasses

import numpy as np
import pytest

import lockstep
from lockstep.apps.md.domains import balance, charts, histogram_tree
from lockstep.apps.md.timestep import simulation
from lockstep.apps.md.timestep.staging import Staging
from lockstep.model.unfold import unfold
from lockstep.protocol.graph import Side
from tests.apps.analysis.scenes import system_of
from tests.apps.md.harness import (
    INSTANT,
    brute_force,
    droplet_in_gas,
    error,
    jostled,
    load,
    potential_file,
    run,
    write_data,
)

TIMESTEPS = 10


@pytest.fixture
def plans(monkeypatch):
    """For each step, each partition's planned boxes, or `None` if the domains were regular."""
    seen, links = [], Staging._links

    def spy(self, step, *more):
        is_planned = "domains" in step.names and len(step.previous("domains").value) > 0
        if step.number == len(seen):
            seen.append({} if is_planned else None)
        found = links(self, step, *more)
        if is_planned:
            own = [charts.read(each.chart)[charts.OWN] for each in found.domains]
            seen[step.number][step.partition] = np.array(own)
        return found

    monkeypatch.setattr(Staging, "_links", spy)
    return seen


def droplet(folder, **shape):
    name = write_data(folder / "start.data", *droplet_in_gas(**shape), origin=-7.3)
    return {"input": name, "timesteps_per_step": TIMESTEPS}


@pytest.mark.parametrize("grid", [[2, 1, 1], [1, 3, 1], [3, 1, 2], [4, 3, 1], [3, 3, 2]])
def test_domains_find_every_pair(tmp_path, monkeypatch, plans, grid):
    monkeypatch.setattr(balance, "_GAIN_MIN", 0.1)
    [ours] = run(tmp_path, **droplet(tmp_path, centre=(0.25, 0.1, 0.9)), dt=INSTANT, grid=grid)
    forces, energies, _ = brute_force(*droplet_in_gas(centre=(0.25, 0.1, 0.9)), 2.5)
    assert all(plans)
    assert error(ours.velocities / INSTANT / TIMESTEPS, forces) < 1e-11
    assert error(ours.energies, energies) < 1e-11
    assert ours.potential_energy == pytest.approx(energies.sum(), rel=1e-11)


@pytest.mark.parametrize("kind", ["langevin", "csvr", "eam"])
def test_the_trajectory_is_that_of_one_partition(tmp_path, plans, kind):
    if kind == "eam":
        keys = droplet(tmp_path, spacing=3.615) | {"eam": potential_file("Cu_u3.eam")}
        keys |= {"initial_temperature": 3000, "dt": 0.004}
    else:
        keys = droplet(tmp_path) | {"thermostat": {"kind": kind, "temperature": 3, "damping": 1}}
    *_, whole = run(tmp_path, **keys, steps=4, grid=[1, 1, 1], domains=1)
    plans.clear()
    *_, divided = run(tmp_path, **keys, steps=4, grid=[3, 2, 2], domains=24)
    assert all(plans)
    assert np.array_equal(whole.images, divided.images)
    assert error(whole.positions, divided.positions) < 1e-11
    assert error(whole.velocities, divided.velocities) < 1e-9
    assert divided.pressure == pytest.approx(whole.pressure, rel=1e-9)


def test_a_cloud_that_flies_and_spreads_is_followed_and_stays_in_its_cells(tmp_path, plans):
    random, lengths = np.random.default_rng(3), np.array([64.0, 48, 4])
    positions = random.integers(0, 112, (400, 3)) / 8 + [16, 16, 0]  # Some land exactly on faces.
    positions %= lengths
    positions[:, 0] += np.arange(400) / 2**20  # So that no two ever coincide.
    velocities = random.integers(-4, 5, (400, 3)) / 8 + [0.25, 0, 0]
    (tmp_path / "ideal.py").write_text("def pair(r):\n    return 0 * r, 0 * r\n")
    name = write_data(tmp_path / "gas.data", positions, lengths, velocities=velocities)
    keys = {"input": name, "force": "ideal.py:pair", "cutoff": 2.5, "grid": [4, 3, 1], "dt": 1.0}
    keys |= {"steps": 5, "timesteps_per_step": 9}
    for step in run(tmp_path, **keys):
        unwrapped = step.positions + step.images * lengths
        assert np.array_equal(unwrapped, positions + velocities * step.timestep)
    assert plans[0][6][0, 3] < plans[4][6][0, 3]

    def analyse(step):
        low, high = system_of(lengths, keys["grid"]).bounds(step.partition)
        saved = step.snapshot("positions").value
        assert ((low <= saved) & (saved < high)).all()

    program = dataclasses.replace(load(tmp_path, **keys), analyse=analyse)
    assert len(list(lockstep.run_inline(program))) == 5


def test_a_piece_without_a_plan_goes_on_in_its_cell(tmp_path, monkeypatch, plans):
    keys = droplet(tmp_path) | {"initial_temperature": 1, "steps": 4, "grid": [3, 2, 2]}
    *_, expected = run(tmp_path, **keys)
    plans.clear()
    declare = balance.Balancer.declare
    monkeypatch.setattr(
        balance.Balancer,
        "declare",
        lambda self, step, *at, afresh: step.number % 2 or declare(self, step, *at, afresh),
    )
    *_, resumed = run(tmp_path, **keys)
    assert [plan is not None for plan in plans] == [False, True, False, True]
    assert error(resumed.positions, expected.positions) < 1e-11


@pytest.mark.parametrize("team", [1024, 3])
@pytest.mark.parametrize(("jitter", "cost_max"), [(0.0, 1.4), (0.2, 1.15)], ids=["cold", "warm"])
def test_a_cloud_is_shared_evenly(tmp_path, monkeypatch, plans, team, jitter, cost_max):
    """No cut can share a plane of a cold lattice."""
    monkeypatch.setattr(histogram_tree, "_TEAM", team)
    weighed, weigh = {}, balance.Balancer.weigh

    def spy(self, cell, positions, types):
        weights, load = weigh(self, cell, positions, types)
        weighed[cell] = np.column_stack([positions, weights])
        return weights, load

    monkeypatch.setattr(balance.Balancer, "weigh", spy)
    random = np.random.default_rng(1)
    sites = np.indices((70, 70, 30)).reshape(3, -1).T + 0.5
    density = 0.02 + 0.6 * np.exp(-((sites[:, :2] - [20, 45]) ** 2).sum(axis=1) / 200)
    positions = sites[random.random(len(sites)) < density] * 1.2
    positions += random.uniform(-jitter, jitter, positions.shape)
    name = write_data(tmp_path / "cloud.data", positions, [84.0, 84, 36])
    [step] = run(tmp_path, input=name, timesteps_per_step=8, dt=INSTANT, grid=[4, 2, 1], domains=16)

    atoms = np.concatenate([*weighed.values()])

    def busiest(table, weights=1):
        boxes = np.array(table)[:, :6].reshape(16, 2, 3)
        inside = np.array([((a <= atoms[:, :3]) & (atoms[:, :3] < b)).all(1) for a, b in boxes])
        assert inside.sum() == step.atoms
        loads = (inside * weights).sum(axis=1)
        return loads.max() / loads.mean()

    [plan] = plans
    regular = system_of([84.0, 84, 36], (4, 4, 1))
    assert busiest([regular.bounds(each).ravel() for each in range(16)]) > 4
    assert busiest(planned := np.concatenate([*plan.values()])) < 1.4
    assert busiest(planned, atoms[:, 3]) < cost_max


def test_a_film_is_cut_across_and_not_into_layers(tmp_path, plans):
    positions, lengths = jostled((16, 16, 4), 1.68)
    name = write_data(tmp_path / "film.data", np.add(positions, [0, 0, 9]), [*lengths[:2], 80.0])
    run(tmp_path, input=name, timesteps_per_step=8, dt=INSTANT, grid=[1, 1, 1], domains=16)
    [[boxes]] = (plan.values() for plan in plans)
    assert (boxes[:, 5] - boxes[:, 2] == 80).all()


def test_the_cost_follows_the_element_under_a_hybrid_style(tmp_path, monkeypatch, plans):
    monkeypatch.setenv("LAMMPS_POTENTIALS", potential_file(""))
    positions, lengths = jostled((16, 4, 4), 3.52)
    types = 1 + (positions[:, 0] > lengths[0] / 2)
    name = write_data(tmp_path / "start.data", positions, lengths, types, (58.69, 58.69))
    lines = ["* * meam library.meam Ni4 Ni.meam Ni4 NULL", "* 2 morse 0.42 1.42 2.5"]
    keys = {"pair_style": "hybrid meam morse 3.2", "pair_coeff": lines, "vectorised": False}
    run(tmp_path, input=name, **keys, grid=[4, 1, 1], domains=4, timesteps_per_step=2)
    assert plans[0][2][0, 3] < 0.5 * lengths[0]


def test_a_costly_potential_is_balanced_with_one_timestep_a_step(tmp_path, monkeypatch, plans):
    keys = droplet(tmp_path) | {"potential": {"name": "stillinger_weber"}, "steps": 34}
    keys |= {"timesteps_per_step": 1, "initial_temperature": 0.3}
    *_, whole = run(tmp_path, **keys, grid=[1, 1, 1], domains=1)
    plans.clear()
    monkeypatch.setattr(histogram_tree, "_TEAM", 5)
    monkeypatch.setattr(histogram_tree, "_FAN_IN", 2)
    *_, divided = run(tmp_path, **keys, grid=[3, 2, 2])
    assert all(plans)
    assert plans[0][0].tolist() == plans[29][0].tolist() != plans[30][0].tolist()
    assert error(whole.positions, divided.positions) < 1e-11


def test_no_partition_of_65536_declares_work_for_all(tmp_path):
    lattice = {"kind": "sc", "cells": [320, 160, 160], "density": 0.8}
    program = load(tmp_path, lattice=lattice, grid=[64, 32, 32])
    piece = dict.fromkeys(simulation.STATE)
    for partition in (0, 1, 1024, 65_535):
        graph = unfold(program, Side.SIMULATION, 29, partition, piece)
        assert "domains" in graph.kept
        assert len(graph.tasks) < 40
        assert max(len(task.inputs) for task in graph.tasks) <= 64


def test_only_a_few_partitions_are_sent_the_whole_plan(tmp_path):
    lattice = {"kind": "sc", "cells": [160, 160, 160], "density": 0.8}
    program = load(tmp_path, lattice=lattice, grid=[16, 16, 16])
    parent, leaf = (
        unfold(program, Side.SIMULATION, 29, partition, dict.fromkeys(simulation.STATE))
        for partition in (1, 40)
    )
    [excerpts] = [task for task in parent.tasks if task.name == "excerpts"]
    sent = {each.slot - excerpts.output for each in parent.exports}
    assert sent >= {*range(1, 33)}
    assert "excerpts" not in [task.name for task in leaf.tasks]


def test_a_uniform_liquid_stays_in_its_cells(tmp_path, plans):
    lattice = {"cells": 12, "density": 0.8442}
    run(tmp_path, lattice=lattice, initial_temperature=2, steps=3, timesteps_per_step=8)
    assert plans == [None] * 3
