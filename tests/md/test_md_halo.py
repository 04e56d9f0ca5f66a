"""What the messages between partitions hold."""

import itertools

import numpy as np
import pytest

from lockstep.apps.md import domains, halo
from lockstep.apps.md.layout import ATOM, ID, TYPE
from tests.md_analysis.scenes import system_of


@pytest.mark.parametrize("grid", [(4, 3, 3), (2, 2, 1)])
def test_a_partner_gets_exactly_the_atoms_and_ghosts_that_it_needs(grid):
    system, random = system_of([30.0, 24, 27], grid), np.random.default_rng(0)
    partners, cutoff = domains.cells(system).partners(0), system.cutoff
    atoms = np.zeros((3000, ATOM))
    atoms[:, :3] = random.uniform(*system.bounds(0), (3000, 3))
    atoms[:, :3] += random.uniform(-0.05, 0.05, (3000, 3)) * cutoff
    atoms[:, TYPE], atoms[:, ID] = random.integers(0, 1000, 3000), np.arange(3000)
    wrapped, kind = atoms[:, :3] % system.lengths, halo.Halo(labelled=True, extra=True)
    owners = [system.grid.partition(at) for at in (wrapped / system.lengths * grid).astype(int)]
    chart = halo.chart_of(system.origin, system.lengths, cutoff, partners)
    _, *messages = kind.send(chart, atoms.copy())
    _, *plain = halo.Halo(labelled=False).send(chart, atoms.copy())

    for box, message, bare in zip(partners, messages, plain, strict=True):
        arrived, ghosts, labels = kind.receive([message], ID + 1)
        inside, wanted = np.equal(owners, box[6]), []
        for laps in itertools.product((-1, 0, 1), repeat=3):
            at = wrapped + np.multiply(laps, system.lengths)
            near = np.linalg.norm(at - at.clip(box[:3], box[3:6]), axis=1) < cutoff
            wanted += np.flatnonzero(near & (~inside | any(laps))).tolist()
        ids = ghosts[:, ID].astype(int)
        assert sorted(ids) == sorted(wanted)
        assert np.array_equal(ghosts[:, TYPE], atoms[ids, TYPE])
        assert np.array_equal(labels, np.take(owners, ids))
        assert box[6] == 0 or sorted(arrived[:, ID]) == np.flatnonzero(inside).tolist()
        assert bare.nbytes == 16 + 24 * len(ghosts) + arrived.nbytes
