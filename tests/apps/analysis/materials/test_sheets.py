"""A single sheet of atoms in three dimensions."""

import numpy as np
import pytest

from lockstep.apps.analysis.materials import survey
from tests.apps.analysis.materials.crystals import QUIET
from tests.apps.analysis.scenes import analyse, system_of


def sheet(ripple, seed=0):
    """Graphene with bonds of length 1, between faces that follow it."""
    sides, cells = np.array([3, 3**0.5, 0]), (12, 20, 1)
    basis = np.array([[0, 0, 0], [2, 0, 0], [3, 3, 0], [5, 3, 0]]) / 6 + 0.05
    sites = (np.indices(cells).reshape(3, -1).T[:, None] + basis).reshape(-1, 3) * sides
    sites += np.random.default_rng(seed).random(sites.shape) * [0.02, 0.02, ripple]
    return system_of(sides * cells + [0, 0, ripple], atoms=len(sites), boundary="pps"), sites


def test_a_flat_sheet_has_no_defects_where_its_tiles_meet(monkeypatch):
    pytest.importorskip("ovito")
    monkeypatch.setattr(survey, "TILE_ATOMS", (200, 200))
    found = analyse(*sheet(0.02), **QUIET, templates=["graphene"])
    assert found["templates"] == {"graphene": 960, "other": 0}


@pytest.mark.parametrize("ripple", [0.01, 0.1])
def test_a_sheet_says_why_it_has_no_strain_and_no_surface(ripple):
    pytest.importorskip("ovito")
    _, found = analyse(*sheet(ripple), sheet(ripple, 1)[1], **QUIET, strain=True, surface=True)
    assert "sheet" in found["strain_not_measured"]
    assert "sheet" in found["surface_not_measured"]
    assert all(np.isnan(found[key]) for key in ("mean_shear_strain", "surface_area", "porosity"))
