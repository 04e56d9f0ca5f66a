import numpy as np
import pytest

from tests.apps.analysis.materials.crystals import BOXES, by_ovito, whole
from tests.apps.analysis.scenes import analyse, system_of


@pytest.mark.parametrize("distance", [2.5, 6.0])
@pytest.mark.parametrize("box", BOXES)
def test_each_pair_of_types_has_the_distribution_of_the_whole_system(box, distance):
    system = system_of(14, (3, 2, 1), 1500, names=("1", "2", "3"), **BOXES[box])
    atoms = system.prism.shifts(np.random.default_rng(0).random((1500, 3)))
    settings = {"rdf_distance": distance, "rdf_bins": 20, "frame_every": 0}
    found = analyse(system, atoms, partial_rdf=True, **settings)["partial_rdf"]
    settings = {"cutoff": distance, "number_of_bins": 20, "partial": True}
    data = by_ovito(whole(system, atoms), "CoordinationAnalysis", **settings)
    curves = data.tables["coordination-rdf"].y
    assert [*found] == [*curves.component_names]
    for name, theirs in zip(found, np.asarray(curves).T, strict=True):
        others = 499 if name[0] == name[2] else 500  # OVITO counts an atom as its own partner.
        assert found[name] == pytest.approx(theirs * 500 / others)
