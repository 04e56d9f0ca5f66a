"""Who holds which atoms: open, narrow and nearly empty boxes, many domains, and the cuts."""

import math

import numpy as np
import pytest

import lockstep
from lockstep.apps.atoms.snapshot import System
from lockstep.apps.md.timestep import cuts, tree
from lockstep.apps.md.timestep.division import SHAPE, Layout, Survey, bin_of
from lockstep.apps.md.timestep.space import Space


def space_of(lengths, boundary="ppp"):
    box = {"origin": (0.0, 0.0, 0.0), "lengths": tuple(lengths), "boundary": boundary}
    rest = {"atoms": 1, "masses": (1.0,), "type_names": ("1",), "units": "lj", "cutoff": 2.5}
    return Space(System(**box, **rest, grid=lockstep.Grid((1, 1, 1)), dt=1, timesteps_per_step=1))


def divided(sample, cores, cells=None):
    return cuts.bisect(sample, cores, np.zeros((len(cores), 3)), np.ones(3), cells)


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
    bins = Layout(divided(shares, [1]), survey, 0, space, 2.8, False).bins
    places = space.origin + shares * space.lengths
    found = [[bin_of(bins, axis, x) for axis, x in enumerate(each)] for each in places]
    assert math.prod(bins[SHAPE]) < 8 * len(shares)
    assert np.unique(found, axis=0, return_counts=True)[1].max() < 30
