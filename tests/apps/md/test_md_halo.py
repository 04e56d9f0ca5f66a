"""What the messages between domains hold."""

import itertools

import numpy as np
import pytest

from lockstep.apps.md.domains import charts
from lockstep.apps.md.domains.charts import HIGH, NUMBER, Margins
from lockstep.apps.md.domains.domains import Division
from lockstep.apps.md.timestep import halo
from lockstep.apps.md.timestep.layout import ATOM, ID
from tests.apps.analysis.scenes import system_of

SKIN = 0.4


def held_by(box, positions, lengths, margins):
    held = np.zeros(len(positions), bool)
    for laps in itertools.product((-1, 0, 1), repeat=3):
        at = positions + np.multiply(laps, lengths)
        held |= ((box[:HIGH] - margins.below <= at) & (at < box[HIGH:NUMBER] + margins.above)).all(
            1
        )
    return held


@pytest.mark.parametrize("margins", [Margins(0.0, 2.9), Margins(2.9, 2.9)], ids=["half", "full"])
@pytest.mark.parametrize("grid", [(6, 3, 3), (2, 2, 1)])
def test_a_partner_gets_exactly_the_parts_and_the_atoms_that_it_needs(grid, margins):
    system, random = system_of([60.0, 24, 27], grid), np.random.default_rng(0)
    division, lengths = Division(system, 1, SKIN, margins, None, True), np.array(system.lengths)
    cuts = division.regular_cuts(grid)
    [domain] = division.links(division.excerpt(cuts, 0), 0).domains
    chart = charts.read(domain.chart)
    atoms = np.zeros((3000, ATOM))
    atoms[:, :3], atoms[:, ID] = random.uniform(*system.bounds(0), (3000, 3)), np.arange(3000)
    moved = atoms.copy()
    moved[:, :3] = (moved[:, :3] + random.uniform(-SKIN, SKIN, (3000, 3))) % lengths
    parts = random.uniform(1, 2, (3000, 3))
    shared, leaving = charts.routes(atoms, 0, chart), charts.new_routes(moved, atoms, chart)
    plain = dict(zip(domain.partners, halo.send(atoms, parts, shared), strict=True))
    labelled = dict(zip(domain.partners, halo.send(moved, parts, shared, leaving), strict=True))

    assert len(leaving.rows)
    for other in range(1, system.grid.size):
        box = system.bounds(other).ravel()
        before, after = (held_by(box, each[:, :3], lengths, margins) for each in (atoms, moved))
        if other not in domain.partners:
            assert not (before | after).any()
            continue
        assert np.array_equal(plain[other][3:], parts[before].ravel())
        assert np.array_equal(halo.arrivals(labelled[other]), moved[after & ~before])
        assert len(labelled[other]) == 3 + 4 * before.sum() + ATOM * (after & ~before).sum()
