"""A `total` or `colour` function gives what it gives on the whole system, or stops the run."""

import numpy as np
import pytest

import lockstep
from tests.md_analysis.scenes import analyse, droplets, liquid, system_of

CODE = """
import numpy as np
from scipy.spatial import cKDTree

def bonds(positions, lengths, distance=1.4):
    tree = cKDTree(positions, boxsize=lengths)
    return tree.query_ball_point(positions, distance, return_length=True) - 1

def census(positions, lengths, types, masses, velocities):
    counts = bonds(positions, lengths)
    return {
        "full": (counts >= 12).sum(),
        "by_bonds": np.bincount(counts),
        "by_type": np.bincount(types),
        "momentum": (masses[:, None] * velocities)[counts < 12].sum(axis=0),
    }

def census_of_all(positions, lengths, types, masses, velocities):
    return {"all": census(positions, lengths, types, masses, velocities)}

def far(positions, lengths):
    return bonds(positions, lengths, 3.4)

def crowded(positions, lengths):
    return (far(positions, lengths) ** 2).sum()

def mean_height(positions):
    return positions[:, 2].mean()

def highest(positions):
    return positions[:, 2].max()
"""
LENGTH = 16
SMALL = {"width": 120, "height": 90, "samples": 1}


@pytest.fixture
def file(tmp_path):
    pytest.importorskip("scipy")
    (tmp_path / "own.py").write_text(CODE)
    return tmp_path / "own.py"


@pytest.mark.parametrize("grid", [(2, 2, 2), (4, 1, 3), (1, 2, 1), (4, 4, 4)])
@pytest.mark.parametrize("reach", [{}, {"reach": 1.4}, {"reach": 3.9}])
@pytest.mark.parametrize("scene", [liquid, droplets])
def test_neighbour_analyses_do_not_see_the_partitions(file, grid, reach, scene):
    system, positions = system_of(LENGTH, grid, names=("1", "2")), scene(LENGTH) % LENGTH
    keys = SMALL | {"neighbour_distance": 1.4, "colour_range": [0, 14]}
    own = {"total": f"{file}:census", "measure": f"{file}:census_of_all", "colour": f"{file}:bonds"}
    result = analyse(system, positions, **keys, **own, **reach)
    for name, value in result["all"].items():
        assert np.trim_zeros(np.ravel(result[name]), "b") == pytest.approx(np.ravel(value))
    assert result["frame"] == analyse(system, positions, colour="coordination", **keys)["frame"]


@pytest.mark.parametrize(
    ("key", "name"),
    [("colour", "far"), ("total", "crowded"), ("total", "mean_height"), ("total", "highest")],
)
def test_a_result_that_would_depend_on_the_partitions_stops_the_run(file, key, name):
    system, positions = system_of(LENGTH, (3, 2, 2)), liquid(LENGTH) % LENGTH
    keys = SMALL | {key: f"{file}:{name}"}
    with pytest.raises(lockstep.ProgramError, match=r"farther than analysis\.reach, which is 2\.5"):
        analyse(system, positions, **keys)
    if name in ("far", "crowded"):
        divided = analyse(system, positions, reach=3.4, **keys)
        whole = analyse(system_of(LENGTH), positions, **keys)
        assert (divided["frame"], divided.get(name)) == (whole["frame"], whole.get(name))
