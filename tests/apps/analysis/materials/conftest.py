import pytest

from lockstep.apps.analysis.materials import survey


@pytest.fixture
def small_tiles(monkeypatch):
    monkeypatch.setattr(survey, "TILE_ATOMS", (1500, 1500))
    monkeypatch.setattr(survey, "LINE_TILE_ATOMS", 7000)
    monkeypatch.setattr(survey, "LINE_DEPTH", 6.0)
