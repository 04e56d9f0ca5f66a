"""Tiles and legs: no byte depends on them, or on who has done which chunk."""

import numpy as np
import pytest

from lockstep.apps.md.timestep import legs, placement, tile, tiling
from lockstep.apps.md.timestep.points import BROKEN
from tests.apps.md.harness import potential_file, run, without_legs
from tests.apps.md.test_md_timestep import FOOT, MELT, NVT, bytes_of, droplet

BATH = {"kind": "langevin", "temperature": 1.0, "final_temperature": 4.0, "damping": 0.5}
COUPLED = {
    "npt": {"thermostat": NVT, "barostat": {"pressure": {"x": 9, "z": 1}, "damping": 2.0}},
    "csvr": {"thermostat": BATH | {"kind": "csvr"}},
    "deform": FOOT | {"freeze": ["foot"], "thermostat": BATH, "deform": {"x": {"scale": 0.9}}},
}


def keys_for(kind):
    if kind == "eam":
        lattice = {"lattice": {"cells": [7, 5, 6], "constant": 3.7}, "initial_temperature": 6000}
        return lattice | {"eam": potential_file("Cu_u3.eam"), "dt": 0.003}
    silicon = {"potential": {"name": "stillinger_weber"}}
    return MELT | {"lj": {}, "langevin": {"thermostat": BATH}, "sw": silicon, **COUPLED}[kind]


def one_by_one(folder, keys):
    with pytest.MonkeyPatch.context() as patch:
        without_legs(patch)
        return bytes_of(run(folder, **keys))


@pytest.mark.parametrize("kind", ["lj", "langevin", "eam", "sw", *COUPLED])
def test_legs_that_outrun_their_lists_are_taken_again(tmp_path, monkeypatch, kind):
    keys, going = keys_for(kind) | {"steps": 2, "timesteps_per_step": 150}, legs.Legs.run

    def recklessly(self, *given):
        self._plan[legs._BOLDNESS] = 3.0
        outcome = going(self, *given)
        if outcome[1] == BROKEN:
            (tmp_path / "broken").touch()
        return outcome

    expected = one_by_one(tmp_path, keys)
    assert bytes_of(run(tmp_path, (3, 2), **keys)) == expected
    monkeypatch.setattr(legs.Legs, "run", recklessly)
    assert bytes_of(run(tmp_path, (3, 2), **keys)) == expected
    assert (tmp_path / "broken").exists()


def test_most_timesteps_of_a_liquid_are_in_legs_that_hold(tmp_path, monkeypatch):
    taken, going = [], legs.Legs.run

    def counting(self, timesteps, *rest):
        outcome = going(self, timesteps, *rest)
        taken.append(outcome[0] - timesteps.start)
        return outcome

    monkeypatch.setattr(legs.Legs, "run", counting)
    run(tmp_path, **MELT, dt=0.002, timesteps_per_step=500)
    assert sum(taken) > 400


@pytest.mark.parametrize("kind", ["lj", "eam", "sw"])
def test_workers_without_a_tile_take_over_chunks(tmp_path, monkeypatch, kind):
    keys = keys_for(kind) | {"steps": 2, "timesteps_per_step": 100}
    keys["lattice"] = keys["lattice"] | {"cells": 12}
    expected, fit, end = bytes_of(run(tmp_path, **keys)), tiling.Tiling.fit, placement.Placement.end

    def all_to_the_first(self, layout, *rest):
        fit(self, layout, *rest)
        self.boxes = np.zeros_like(self.boxes)
        self.boxes[0] = layout.boxes[layout.here]

    def noting(self):
        end(self)
        if self.domain.tile.clocks[tile.HELPING]:
            (tmp_path / "helped").touch()

    monkeypatch.setattr(tiling.Tiling, "fit", all_to_the_first)
    monkeypatch.setattr(placement.Placement, "end", noting)
    assert bytes_of(run(tmp_path, (3, 3), **keys)) == expected
    assert (tmp_path / "helped").exists()


def test_tiles_that_are_cut_again_change_no_byte(tmp_path, monkeypatch):
    keys = droplet(tmp_path) | {"steps": 2, "timesteps_per_step": 300}
    expected = bytes_of(run(tmp_path, **keys))

    def always(self, _):
        self.is_uneven = True

    monkeypatch.setattr(tiling.Tiling, "judge", always)
    assert bytes_of(run(tmp_path, (3, 3), **keys)) == expected
