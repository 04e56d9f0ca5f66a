"""Strain, vacancies and interstitials, against OVITO on the whole system."""

import dataclasses

import numpy as np
import pytest

from tests.apps.analysis.materials.crystals import (
    BOXES,
    by_ovito,
    columns,
    crystal,
    follow,
    whole,
)
from tests.apps.analysis.scenes import analyse, system_of

STRAINS = ["shear_strain", "volumetric_strain", "d2min", *(f"strains[{n}]" for n in range(1, 7))]


@pytest.mark.parametrize("box", [*BOXES, "flat"])
def test_strain_in_a_box_that_shears_is_that_of_the_whole_system(box):
    random, sites = np.random.default_rng(0), crystal(8) + 0.3
    before = system_of(12.8, (3, 2, 1), len(sites), **BOXES.get(box, {"dimensions": 2}))
    if box == "flat":
        sites = sites[sites[:, 2] < 0.5] * [1, 1, 0]
    after = dataclasses.replace(
        before, lengths=(13.1, 12.8, 12.8), tilts=tuple(np.add(before.tilts, [1.5, 0, 0]))
    )
    then = before.prism.tilted(sites)
    now = after.prism.shifts(sites / 12.8)
    now = random.normal(now, [0.05, 0.05, 0.05 * (box != "flat")])
    found = follow([(before, then), (after, now)], STRAINS, strain=True)[1]

    outputs = {"output_strain_tensors": True, "output_nonaffine_squared_displacements": True}
    data = by_ovito(whole(after, now), "AtomicStrain", whole(before, then), cutoff=1.5, **outputs)
    names = "Shear Strain", "Volumetric Strain", "Nonaffine Squared Displacement", "Strain Tensor"
    theirs = np.column_stack([data.particles[name] for name in names])
    np.testing.assert_allclose(columns(found), theirs, atol=1e-6)
    assert found["mean_shear_strain"] == pytest.approx(theirs[:, 0].mean())
    assert found["mean_volumetric_strain"] == pytest.approx(theirs[:, 1].mean())


def test_a_flip_of_the_box_is_no_strain_and_no_damage():
    sites = crystal(6)
    before = system_of(9.6, (2, 2, 1), len(sites), tilts=(4.8, 0.0, 0.0))
    after = dataclasses.replace(before, tilts=(-4.8, 0.0, 0.0))
    found = follow([(before, sites), (after, sites)], strain=True, vacancies=True)[1]
    assert found["mean_shear_strain"] == pytest.approx(0, abs=1e-12)
    assert (found["vacancies"], found["interstitials"]) == (0, 0)


def test_shear_goes_on_counting_through_flips():
    sites, snapshots = np.random.default_rng(0).normal(crystal(6), 0.05)[50:], []
    for shear in np.arange(5) * 0.4:
        tilts = (9.6 * (shear - round(shear)), 0.0, 0.0)
        atoms = sites + shear * sites[:, 1:2] * [1, 0, 0]
        snapshots.append((system_of(9.6, (2, 1, 1), len(sites), tilts=tilts), atoms))
    found = follow(snapshots, ["strains[4]"], strain=True, vacancies=True)[-1]
    assert columns(found) == pytest.approx(0.8)
    assert found["vacancies"] == 0


def test_a_small_shear_of_a_tall_box_is_no_flip():
    sites = np.random.default_rng(0).normal(crystal((4, 4, 32)), 0.05)
    before = system_of((6.4, 6.4, 51.2), (1, 1, 2), len(sites))
    after = dataclasses.replace(before, tilts=(0.0, 0.07 * 51.2, 0.0))
    snapshots = [(before, sites), (after, sites + 0.07 * sites[:, 2:] * [1, 0, 0])]
    found = follow(snapshots, ["strains[5]"], strain=True, vacancies=True)[1]
    assert found["vacancies"] == 0
    assert columns(found) == pytest.approx(0.035)


@pytest.mark.parametrize(("along", "edge"), [(0, 1), (0, 2), (1, 2)])
def test_a_tall_box_that_flips_in_each_step_is_followed(along, edge):
    cells = np.where(np.arange(3) == edge, 24, 3)
    sites, snapshots = np.random.default_rng(0).normal(crystal(tuple(cells)), 0.05), []
    for shear in (0, 0.09, 0.3, 0.2):
        atoms, tilts = sites.copy(), [0.0] * 3
        atoms[:, along] += shear * sites[:, edge]
        tilts[along + edge - 1] = 4.8 * (8 * shear - round(8 * shear))
        snapshots.append((system_of(1.6 * cells, (2, 1, 2), len(sites), tilts=tuple(tilts)), atoms))
    found = follow(snapshots, ["strains[4]", "strains[5]", "strains[6]"], strain=True)
    assert [columns(each).max() for each in found] == pytest.approx([0, 0.045, 0.15, 0.1], abs=1e-5)


@pytest.mark.parametrize("box", BOXES)
def test_vacancies_and_interstitials_are_those_of_the_whole_system(box):
    """Some atoms land in a void, far from any site."""
    random, sites = np.random.default_rng(1), crystal(10)
    sites = sites[np.linalg.norm((sites + 8) % 16 - 8, axis=1) > 6]
    system = system_of(16, (2, 3, 2), len(sites), **BOXES[box])
    then = system.prism.tilted(sites)
    now = random.normal(then, 0.15)
    now[::20] = system.prism.shifts(random.random(now[::20].shape))
    found = follow([(system, then), (system, now)], ["occupancy"], vacancies=True)[1]
    data = by_ovito(
        whole(system, now), "WignerSeitzAnalysis", whole(system, then), output_displaced=True
    )
    assert found["vacancies"] == data.attributes["WignerSeitz.vacancy_count"] > 100
    assert found["interstitials"] == data.attributes["WignerSeitz.interstitial_count"]
    assert (columns(found)[:, 0] == data.particles["Occupancy"]).all()


def test_the_reference_may_be_a_later_step_and_atoms_may_leave():
    sites = crystal(4)
    system = system_of(6.4, (2, 1, 1), len(sites))
    found = follow([(system, sites[n:]) for n in (0, 2, 7)], vacancies=True, reference=1)
    assert [(e["reference_timestep"], e["vacancies"]) for e in found] == [(0, 0), (10, 0), (10, 5)]


@pytest.mark.parametrize(("wanted", "expected"), [(None, (0, 3)), (1, (20, 1))])
def test_a_step_without_atoms_to_analyse_hands_the_reference_on(wanted, expected):
    sites = crystal(4)
    snapshots = [(system_of(6.4, (2, 1, 1), len(sites)), sites[n:]) for n in range(4)]
    last = follow(snapshots, skipped=[1], vacancies=True, reference=wanted)[-1]
    assert (last["reference_timestep"], last["vacancies"]) == expected


def test_atoms_without_neighbours_have_no_strain():
    atoms = np.array([[1.0, 1, 1], [2, 1, 1]])
    found = analyse(system_of(12, (2, 2, 1), 2), atoms, atoms, strain=True, vacancies=True)[1]
    assert np.isnan(found["mean_shear_strain"])
    assert found["vacancies"] == 0
