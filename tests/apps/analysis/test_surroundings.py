"""A `total` or `colour` function gives what it gives on the whole system, or stops the run."""

import numpy as np
import pytest

import lockstep
from tests.apps.analysis.scenes import analyse, droplets, liquid, system_of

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

def count(positions):
    return len(positions)

def coverage(positions):
    return len(np.unique(positions[:, :2] // 1, axis=0))

def depth(positions):
    columns = (positions[:, :2] // 1) @ [1, 100]
    return ((columns[:, None] == columns) * positions[:, 2]).max(axis=1, initial=0)

def nearest(positions, lengths):
    return cKDTree(positions, boxsize=lengths).query(positions, 2)[0][:, 1]

def late(positions, step):
    return len(positions) + (step == 1) * (positions[:, 0] > 10).all() * len(positions) ** 2

def mean_energy(energies):
    return energies.mean()

def mean_joules(energies):
    return energies.mean() * 1.6e-19

def far_metres(positions, lengths):
    return far(positions, lengths) * 1e-12

def volume(lengths):
    return lengths.prod()

def rounding(positions):
    x = positions[:, 0]
    return (x - x.mean() + x.mean()) - x

def excess(energies):
    return energies - energies.mean()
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


@pytest.mark.parametrize("grid", [(4, 4, 4), (3, 4, 2)])
def test_the_longest_reach_counts_every_atom(file, grid):
    positions, own = liquid(LENGTH) % LENGTH, {"total": f"{file}:count", "reach": LENGTH / 4}
    assert analyse(system_of(LENGTH, grid), positions, **SMALL, **own)["count"] == len(positions)


@pytest.mark.parametrize(
    ("key", "name"),
    [
        ("total", "coverage"),
        ("colour", "depth"),
        ("total", "mean_energy"),
        ("colour", "excess"),
    ],
)
def test_every_axis_and_every_kind_of_function_is_tested(file, key, name):
    keys = SMALL | {key: f"{file}:{name}"}
    with pytest.raises(lockstep.ProgramError, match="depends on the partitions"):
        analyse(system_of(LENGTH, (2, 2, 2)), liquid(LENGTH) % LENGTH, **keys)


def test_every_partition_is_tested_in_every_step(file):
    positions, own = liquid(LENGTH) % LENGTH, {"total": f"{file}:late", "reach": 0.5}
    positions = positions[(positions[:, 0] > 1) & (positions[:, 0] < 15)]
    with pytest.raises(lockstep.ProgramError, match="depends on the partitions"):
        analyse(system_of(LENGTH, (4, 1, 1)), positions, positions, **SMALL, **own)


def test_one_atom_that_looks_too_far_is_enough(file):
    positions = np.array([[1.0, 8, 8], [2, 8, 8], [3, 8, 8], [7.5, 8, 8], [11.5, 8, 8]])
    with pytest.raises(lockstep.ProgramError, match="depends on the partitions"):
        analyse(system_of(LENGTH, (2, 1, 1)), positions, **SMALL, colour=f"{file}:nearest")


@pytest.mark.parametrize(
    "table", [{"total": "mean_joules"}, {"total": "volume"}, {"colour": "far_metres"}]
)
def test_so_does_a_mistake_in_tiny_numbers_or_a_total_of_no_atoms(file, table):
    table = {key: f"{file}:{name}" for key, name in table.items()}
    with pytest.raises(lockstep.ProgramError, match="depends on the partitions"):
        analyse(system_of(LENGTH, (2, 2, 1)), liquid(LENGTH), **SMALL, **table, reach=1.4)


def test_numbers_that_are_mere_rounding_pass(file):
    table = {"colour": f"{file}:rounding", "reach": 1.4}
    assert analyse(system_of(LENGTH, (2, 2, 1)), liquid(LENGTH), **SMALL, **table)["frame"]
