"""A measurement that runs every so many steps gives what it would in each of those."""

import numpy as np
import pytest

import lockstep
from lockstep.apps.analysis import Analysis, AnalysisSettings
from tests.apps.analysis.materials.crystals import crystal, library
from tests.apps.analysis.scenes import analyse, system_of

SITES = crystal(6)
SYSTEM = system_of(9.6, (2, 1, 1), len(SITES))
TRAJECTORY = [np.random.default_rng(n).normal(SITES, 0.03) + 1.1 * n for n in range(5)]
PUBLISHED = {
    "rdf": "rdf",
    "clusters": "clusters",
    "structures": "structures",
    "strain": "mean_shear_strain",
    "vacancies": "vacancies",
    "templates": "templates",
    "grains": "grains",
    "surface": "porosity",
    "dislocations": "dislocation_length",
    "partial_rdf": "partial_rdf",
}


def steps_with(name, results):
    return [each["step"] for each in results if name in each]


@pytest.mark.parametrize("name", PUBLISHED)
def test_a_period_leaves_out_one_measurement_and_changes_no_other(name):
    library.load()
    table = {} if name == "rdf" else {name: "fcc" if name == "dislocations" else True}
    table |= {"frame_every": 0}
    always = analyse(SYSTEM, *TRAJECTORY, **table)
    seldom = analyse(SYSTEM, *TRAJECTORY, every={name: 3}, **table)
    assert steps_with(PUBLISHED[name], seldom) == [0, 3]
    assert seldom[::3] == always[::3]
    for few, all_ in zip(seldom, always, strict=True):
        assert few == {key: all_[key] for key in few} and {"msd", "mean_coordination"} <= {*few}


def test_it_runs_too_where_a_frame_or_a_function_needs_its_values(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "mine.py").write_text("def most(cluster_size):\n    return cluster_size.max()\n")
    every = {"structures": 4, "clusters": 4, "most": 3}
    table = {"colour": "structure", "frame_every": 2, "width": 64, "height": 48}
    results = analyse(SYSTEM, *TRAJECTORY, measure="mine.py:most", every=every, **table)
    found = [steps_with(name, results) for name in ("structures", "most", "clusters")]
    assert found == [[0, 2, 4], [0, 3], [0, 3, 4]]


def test_frames_go_on_between_the_steps_that_find_dislocations():
    library.load()
    table = {"dislocations": "fcc", "every": {"dislocations": 2}, "width": 240, "height": 120}
    results = analyse(SYSTEM, *TRAJECTORY[:3], **table)
    assert [steps_with(n, results) for n in ("frame", "dislocation_length")] == [[0, 1, 2], [0, 2]]


def test_periods_are_steered_one_by_one():
    settings = lockstep.read_settings({"every": {"rdf": 2}}, AnalysisSettings)
    steered = Analysis(SYSTEM, settings).steered({"every": {"clusters": 3}})
    assert steered._periods.skipped(1) == {"rdf", "clusters"}


@pytest.mark.parametrize("key", ["measure", "total"])
def test_a_function_with_a_period_can_be_steered_off(tmp_path, monkeypatch, key):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "mine.py").write_text("def count(ids):\n    return len(ids)\n")
    table = {key: "mine.py:count", "every": {"count": 3, "rdf": 2}}
    analysis = Analysis(SYSTEM, lockstep.read_settings(table, AnalysisSettings))
    assert analysis.steered({key: []})._periods.skipped(1) == {"rdf"}
    assert analysis.steered({"clusters": False})._periods.skipped(1) == {"rdf", "count"}
    with pytest.raises(lockstep.ProgramError, match="every has 'other'"):
        analysis.steered({key: [], "every": {"other": 2}})


@pytest.mark.parametrize("every", [{"msd": 2}, {"rdf": 0}, {"rdf": 1.5}, 3])
def test_a_period_of_something_else_is_refused(every):
    with pytest.raises(lockstep.ProgramError, match="every"):
        analyse(SYSTEM, *TRAJECTORY, every=every)
