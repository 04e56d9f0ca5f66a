"""Who holds which atoms: open, narrow and nearly empty boxes, many domains, and the cuts."""

import math

import numpy as np
import pytest

import lockstep
from lockstep.apps.atoms.snapshot import System
from lockstep.apps.md import rendering
from lockstep.apps.md.config import dividers, sizing
from lockstep.apps.md.timestep import cuts, tree, tuning
from lockstep.apps.md.timestep.division import SHAPE, Layout, Survey, bin_of
from lockstep.apps.md.timestep.paces import Paces
from lockstep.apps.md.timestep.space import Space
from tests.apps.md import harness
from tests.apps.md.test_md_timestep import bytes_of

_ROUNDED_IN_EACH_CELL = (
    *("potential_energy", "kinetic_energy", "total_energy"),
    *("temperature", "pressure", "pressure_tensor"),
)


def space_of(lengths, boundary="ppp"):
    box = {"origin": (0.0, 0.0, 0.0), "lengths": tuple(lengths), "boundary": boundary}
    rest = {"atoms": 1, "masses": (1.0,), "type_names": ("1",), "units": "lj", "cutoff": 2.5}
    return Space(System(**box, **rest, grid=lockstep.Grid((1, 1, 1)), dt=1, timesteps_per_step=1))


def divided(sample, cores, cells=None):
    return cuts.Bisection(np.zeros((len(cores), 3)), cells).boxes(sample, cores, np.ones(3))


def counts_in(boxes, points):
    return ((boxes[:, None, :3] <= points) & (points < boxes[:, None, 3:])).all(axis=2)


@pytest.mark.parametrize("domains", [1, 2, 10, 11, 37, 64, 101, 512, 1000])
def test_the_tree_brings_each_value_once_and_in_order_over_few_links(domains):
    plans = [tree.stages(here, domains) for here in range(domains)]

    def known(here, stages):
        if not stages:
            return [here]
        found = []
        for source in plans[here][stages - 1].sources:
            sent = [at for at, each in enumerate(plans[source]) if here in each.targets]
            assert len(sent) == (source != here)
            found += known(source, sent[0] if sent else stages - 1)
        return found

    for here in {0, domains // 3, domains - 1}:
        assert known(here, len(plans[here])) == [*range(domains)]
    stages = [each for plan in plans for each in plan]
    assert sum(len(each.targets) - len(each.sources) + 1 for each in stages) == 0
    assert max(map(len, plans)) <= 3
    assert max(sum(len(each.targets) for each in plan) for plan in plans) <= 27


def test_cuts_give_each_core_its_share_of_a_droplet():
    random, cores = np.random.default_rng(0), [3, 32, 1, 32, 16, 32, 7] * 9
    points = random.normal(0.3, 0.02, (400_000, 3))
    inside = counts_in(divided(points[:200_000], cores), points[200_000:])
    assert (inside.sum(axis=0) == 1).all()
    assert (inside.sum(axis=1) - 200_000 / sum(cores) * np.array(cores)).max() < 400


def test_a_film_is_cut_across_and_not_into_layers():
    points = np.random.default_rng(0).uniform([0, 0, 9 / 80], [1, 1, 15.7 / 80], (4096, 3))
    boxes = cuts.Bisection(np.zeros((16, 3)), None).boxes(points, [1] * 16, np.array([27, 27, 80]))
    assert np.isinf(boxes[:, [2, 5]]).all()


def test_cuts_settle_on_nodes_of_unequal_speeds():
    random, bisection = np.random.default_rng(0), cuts.Bisection(np.zeros((64, 3)), None)
    points, slowness = random.normal(0.5, 0.1, (100_000, 3)), random.choice([1, 1.4, 2], 64)
    costs, excesses = np.ones(len(points)), []
    for _ in range(8):
        boxes = bisection.boxes(points[cuts.scattered(costs, len(points))], [1] * 64, np.ones(3))
        costs = slowness[owners := counts_in(boxes, points).argmax(axis=0)]
        excesses.append(np.bincount(owners, costs).max() * 64 / costs.sum())
    assert max(excesses[4:]) < 1.1


def test_a_slow_nodes_cost_stays_with_it_while_cores_come_and_go():
    random, bisection = np.random.default_rng(0), cuts.Bisection(np.zeros((64, 3)), None)
    points, slowness = random.normal(0.5, 0.1, (100_000, 3)), random.choice([1, 1.4, 2], 64)
    paces, owners, excesses = Paces(64), np.arange(len(points)) % 64, []
    for _ in range(8):
        cores, own = random.integers(4, 8, 64), [points[owners == at] for at in range(64)]
        found = [
            (each[cuts.scattered(np.ones(len(each)), round(len(each) * slow))], len(each))
            for each, slow in zip(own, slowness, strict=True)
        ]
        owners = counts_in(bisection.boxes(*paces.allot(found, cores), np.ones(3)), points)
        owners = owners.argmax(axis=0)
        excesses.append((np.bincount(owners) * slowness / cores).max() * (cores / slowness).sum())
    assert max(excesses[3:]) < 1.15 * len(points)


def test_noise_among_many_nodes_causes_few_cuts():
    random, record, cores, made = (
        np.random.default_rng(0),
        tuning.Record(np.zeros(32)),
        [1] * 32,
        [],
    )
    for step in range(100):
        cutting_s = 0.1 * (step - 1 in made)
        times = [tuning.Times(s, cutting_s=cutting_s) for s in random.lognormal(0, 0.15, 32)]
        if (record := record.after(times, cores)).is_uneven(cores):
            record, made = record.for_other_cuts(len(record.costs_s)), [*made, step]
    assert len(made) < 15


def test_no_cut_goes_through_a_cell_and_no_cell_is_left_out():
    points = np.random.default_rng(0).random((5000, 3))
    boxes = divided(points, [2] * 9, cells=(3, 2, 1))
    edges = boxes.reshape(-1, 3).clip(0, 1) * (3, 2, 1)
    assert np.allclose(edges, edges.round())
    assert (counts_in(boxes, points).sum(axis=0) == 1).all()
    assert counts_in(boxes, points).any(axis=1).sum() == 6


def test_a_domain_among_a_thousand_has_few_partners():
    points = np.random.default_rng(0).random((100_000, 3))
    boxes, survey = divided(points, [32] * 1000), Survey(10**8, np.sort(points[:2000].T.copy()))
    layouts = [Layout(boxes, survey, at, space_of([500.0] * 3), 2.8, False) for at in range(1000)]
    assert np.mean([len(each.partners) for each in layouts]) <= 26  # As in a grid.
    assert all(each.here in layouts[other].partners for each in layouts for other in each.partners)


@pytest.mark.parametrize("boundary", ["ppp", "sfm"])
def test_a_droplet_and_its_vapour_in_a_huge_box_get_few_bins_and_none_is_crowded(boundary):
    random, space = np.random.default_rng(0), space_of([3000.0] * 3, boundary)
    shares = np.concatenate([0.4 + random.random((20_000, 3)) / 100, random.random((500, 3))])
    survey = Survey(len(shares), np.sort(shares[::10].T.copy()))
    boxes = divided(shares, [1])
    bins = Layout(boxes, survey, 0, space, 2.8, False).bins_for(boxes[0])
    places = space.origin + shares * space.lengths
    found = [[bin_of(bins, axis, x) for axis, x in enumerate(each)] for each in places]
    assert math.prod(bins[SHAPE]) < 8 * len(shares)
    assert np.unique(found, axis=0, return_counts=True)[1].max() < 30


def spray(folder, lengths):
    """A hot droplet across a corner of the box, which bursts."""
    positions, _ = harness.jostled((5, 4, 4), 1.6)
    velocities = (positions - positions.mean(axis=0)) * 1.5 + [4, 0, -3]
    return harness.write_data(folder / "a.data", positions - 2, lengths, velocities=velocities)


@pytest.mark.parametrize(("boundary", "side"), [("ppp", 9.0), ("sfm", 9.0), ("pps", 4000.0)])
def test_a_spray_has_the_same_bytes_in_any_domains(tmp_path, monkeypatch, boundary, side):
    keys = {"input": spray(tmp_path, lengths := np.full(3, side)), "boundary": boundary}
    keys |= {"steps": 3, "timesteps_per_step": 50}
    expected = harness.run(tmp_path, **keys)
    periods = np.where([each == "p" for each in boundary], lengths, 1e4)
    for step in expected:
        energies = harness.brute_force(step.positions, periods, 2.5)[1]
        assert harness.error(step.energies, energies) < 1e-8
    monkeypatch.setattr(tuning.Record, "is_uneven", lambda *_: True)
    monkeypatch.setattr(tree, "GROUPS_MAX", 2)
    assert bytes_of(harness.run(tmp_path, (7, 1), **keys)) == bytes_of(expected)


@pytest.mark.parametrize("cells", [[1, 1, 1], [1, 2, 9], [3, 3, 3]])
def test_a_narrow_box_has_the_same_bytes_in_any_domains(tmp_path, cells):
    keys = {"lattice": {"cells": cells, "constant": 1.7}, "initial_temperature": 3.0}
    keys |= {"steps": 2, "timesteps_per_step": 60}
    expected = harness.run(tmp_path, **keys)
    energies = harness.brute_force(expected[-1].positions, 1.7 * np.array(cells), 2.5)[1]
    assert harness.error(expected[-1].energies, energies) < 1e-9
    assert bytes_of(harness.run(tmp_path, (5, 2), **keys)) == bytes_of(expected)


@pytest.mark.parametrize("kind", ["file", "lattice"])
def test_cells_that_follow_an_uneven_input_change_no_result(tmp_path, monkeypatch, kind):
    monkeypatch.setattr(sizing, "_NODE_S", 1e-9)  # So few atoms would get one cell.
    ball = {"centre": [30, 90, 60], "radius": 9}
    keys = {"lattice": {"cells": 150, "constant": 1.6, "regions": [ball]}}
    if kind == "file":
        positions = harness.jostled((9, 9, 9), 1.6)[0] + [20, 80, 130]
        keys = {"input": harness.write_data(tmp_path / "a.data", positions, [240.0] * 3)}
    keys |= {"initial_temperature": 1.0, "steps": 2, "timesteps_per_step": 10, "boundary": "pps"}
    keys |= {"deform": {"x": {"rate": 0.1}}, "analysis": {"width": 320, "height": 240}}
    expected = harness.run(tmp_path, **keys)
    assert not dividers.recall(harness.load(tmp_path, **keys).identity)
    monkeypatch.setattr(dividers, "_FULL", 100)
    monkeypatch.setattr(dividers, "_GAIN_MIN", 1.1)
    assert dividers.recall(harness.load(tmp_path, **keys).identity)[0][0] < 0.4
    found = harness.run(tmp_path, (3, 2), **keys)
    for ours, theirs in zip(bytes_of(found), bytes_of(expected), strict=True):
        for name in _ROUNDED_IN_EACH_CELL:
            assert ours.pop(name) == pytest.approx(theirs.pop(name), rel=1e-13, abs=1e-18)
        assert ours == theirs


def test_a_run_keeps_its_uneven_cells_through_a_resume_and_for_pictures(tmp_path):
    positions = harness.jostled((22, 22, 22), 1.6)[0] + 10
    keys = {"input": harness.write_data(tmp_path / "a.data", positions, [96.0] * 3)}
    keys |= {"initial_temperature": 1.0, "analysis": {"width": 160, "height": 120}}
    for steps in (1, 2):
        path = harness.run_file(tmp_path, **keys, steps=steps)
        lockstep.run(path, out=tmp_path / "out", nodes=2, cores=steps, virtual_cores=True).wait()
    stored = lockstep.read_snapshot(tmp_path / "out")
    assert max(len(piece["ids"]) for piece in stored) < len(positions) / 2
    *_, expected = lockstep.run_inline(path)
    assert rendering.render(stored, keys)["frame"] == expected["frame"]


def test_an_uneven_input_says_how_many_atoms_each_cell_has(tmp_path):
    positions = harness.jostled((12, 12, 12), 1.6)[0] + [2, 34, 2]
    keys = {"input": harness.write_data(tmp_path / "a.data", positions, [64.0] * 3)}
    grid = harness.load(tmp_path, **keys, grid=[2, 2, 2], steps=1).neighbours
    assert grid.weights[grid.partition((0, 1, 0))] > 0.7 * len(positions)
    assert sum(grid.weights) == pytest.approx(len(positions))
