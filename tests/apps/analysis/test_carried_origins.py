"""Starting points are carried as a block that seldom changes, and the changes since."""

import freud
import numpy as np

from lockstep.apps.analysis.measures import displacement
from tests.apps.analysis.scenes import analyse, system_of

LENGTH = 30.0


def test_msd_is_right_while_atoms_come_and_go_and_the_base_seldom_changes(monkeypatch):
    bases, find_changes = [], displacement.find_changes

    def watched(base, *rest):
        found = find_changes(base, *rest)
        bases.append(found[0] is base)
        return found

    monkeypatch.setattr(displacement, "find_changes", watched)
    random = np.random.default_rng(2)
    hops = random.normal(size=(30, 2000, 3)) * 0.5
    trajectory = random.random((2000, 3)) * LENGTH + hops.cumsum(axis=0)
    results = analyse(system_of(LENGTH, (2, 2, 2)), *trajectory, frame_every=0)
    expected = freud.msd.MSD(mode="direct").compute(trajectory).msd
    np.testing.assert_allclose([each["msd"] for each in results], expected, rtol=1e-5)
    assert len(bases) == 30 * 8 and 8 < bases.count(False) < len(bases) / 4
