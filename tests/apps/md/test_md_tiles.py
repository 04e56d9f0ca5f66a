"""Tiles and legs: no byte depends on them, or on who has done which chunk."""

import random
import re
import subprocess
import sys

import numpy as np
import pytest

import lockstep
from lockstep.apps.md.forces import splines
from lockstep.apps.md.timestep import legs, pages, placement, roll, tile, tiling, tuning
from lockstep.apps.md.timestep.domain import Domain
from lockstep.apps.md.timestep.placement import Placement
from lockstep.apps.md.timestep.points import BROKEN
from lockstep.apps.md.timestep.worker import Worker
from tests.apps.md import harness
from tests.apps.md.harness import potential_file, run, without_legs, write_data
from tests.apps.md.test_md_timestep import FOOT, MELT, NVT, bytes_of, droplet

BATH = {"kind": "langevin", "temperature": 1.0, "final_temperature": 4.0, "damping": 0.5}
COUPLED = {
    "npt": {"thermostat": NVT, "barostat": {"pressure": {"x": 9, "z": 1}, "damping": 2.0}},
    "csvr": {"thermostat": BATH | {"kind": "csvr"}},
    "deform": FOOT | {"freeze": ["foot"], "thermostat": BATH, "deform": {"x": {"scale": 0.9}}},
}
WARMED = """
import pathlib, lockstep
from llvmlite.binding import ExecutionEngine
from lockstep.bundle import loading

program = loading.load(pathlib.Path("run.toml"))
program.warm_up()
ExecutionEngine.finalize_object = None
[*lockstep.run_inline(program)]
"""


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

    def recklessly(self, timesteps, lists, *given):
        outcome = going(self, timesteps, lists._replace(boldness=3.0), *given)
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


@pytest.mark.parametrize("kind", ["langevin", "csvr"])
def test_a_step_of_many_timesteps_returns_to_python_seldom(tmp_path, monkeypatch, kind):
    keys = keys_for(kind) | {"timesteps_per_step": 1100}
    expected = one_by_one(tmp_path, keys)

    def counting(self, _):
        with (tmp_path / "windows").open("a") as file:
            file.write("x")

    monkeypatch.setattr(tiling.Tiling, "judge", counting)
    assert bytes_of(run(tmp_path, (2, 1), **keys)) == expected
    assert len((tmp_path / "windows").read_text()) == 2 * 2


@pytest.mark.parametrize("kind", ["lj", "eam", "sw"])
def test_workers_without_a_tile_take_over_chunks(tmp_path, monkeypatch, kind):
    keys = keys_for(kind) | {"steps": 2, "timesteps_per_step": 100}
    keys["lattice"] = keys["lattice"] | {"cells": 12}
    expected, fit, end = bytes_of(run(tmp_path, **keys)), tiling.Tiling.fit, placement.Placement.end

    def all_to_the_first(self, layout, *rest):
        has_cut = fit(self, layout, *rest)
        self.boxes, self.cuts = np.zeros_like(self.boxes), self.cuts[:0]
        self.boxes[0] = layout.boxes[layout.here]
        return has_cut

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


def with_costs(monkeypatch, cost_of):
    """They stand in for the clock's before each renewal, and only shifts answer them."""
    renew = Domain.renew

    def renewing(self, *given):
        self.tile.state[[tile.COST_NS, tile.TIMED]] = cost_of(self), 1
        renew(self, *given)

    without_legs(monkeypatch)
    monkeypatch.setattr(Domain, "renew", renewing)
    monkeypatch.setattr(tiling.Tiling, "judge", lambda *_: None)
    monkeypatch.setattr(placement, "_SURVEY_RENEWALS", 10**6)


def test_a_core_that_is_three_times_as_slow_gets_a_third_as_many_atoms(tmp_path, monkeypatch):
    def cost_of(domain):
        (tmp_path / f"atoms {domain._crew.worker}").write_text(str(len(domain.atoms)))
        return len(domain.atoms) * (3000 if domain._crew.worker == 2 else 1000)

    with_costs(monkeypatch, cost_of)
    run(
        tmp_path,
        (5, 5),
        **MELT | {"lattice": {"cells": 10, "density": 0.8}, "timesteps_per_step": 200},
    )
    counts = [int((tmp_path / f"atoms {each}").read_text()) for each in range(5)]
    assert counts == pytest.approx(np.array([3, 3, 1, 3, 3]) * 4000 / 13, rel=0.1)


@pytest.mark.parametrize(("every", "least", "most"), [(10, 0, 0.15), (1, 0.7, 1)])
def test_cuts_answer_a_core_that_stays_slow_and_no_stalls(
    tmp_path, monkeypatch, every, least, most
):
    move, end = Worker._move, Placement.end

    def delayed(self, integrate, atoms, timestep, *sums):
        """Each takes 1 s, and 10 s more on average."""
        is_late = timestep >= 20 and not timestep % every
        self._domain.tile.clocks[tile.TERMS] += (1 + 10 * every * is_late) * 10**9
        move(self, integrate, atoms, timestep, *sums)

    def noting(self):
        end(self)
        all_s = self.domain.tile.clocks[tile.TERMS] / 1e9
        record = tuning.Record(np.zeros(1)).after([self.times._replace(all_s=all_s)], [1])
        (tmp_path / "counted").write_text(str(record.costs_s[0] / all_s))

    without_legs(monkeypatch)
    monkeypatch.setattr(Worker, "_move", delayed)
    monkeypatch.setattr(Placement, "end", noting)
    monkeypatch.setattr(roll, "wants_muster", lambda _: False)
    run(tmp_path, (1, 1), **MELT | {"timesteps_per_step": 400})
    assert least < float((tmp_path / "counted").read_text()) < most


def test_a_survey_cuts_no_tiles_that_are_still_new(tmp_path, monkeypatch):
    fit = tiling.Tiling.fit

    def counting(self, *given):
        has_cut = fit(self, *given)
        with (tmp_path / "cuts").open("a") as file:
            file.write("x" * has_cut)
        return has_cut

    monkeypatch.setattr(tiling.Tiling, "fit", counting)
    monkeypatch.setattr(tiling, "_NOISE_NS", 1e15)
    monkeypatch.setattr(placement, "_SURVEY_RENEWALS", 1)
    run(tmp_path, (2, 2), **MELT | {"steps": 4, "timesteps_per_step": 150})
    assert (tmp_path / "cuts").read_text() == "xx"


@pytest.mark.parametrize("kind", ["lj", "sw", "droplet"])
def test_wild_shifts_change_no_byte(tmp_path, monkeypatch, kind):
    """Some tiles shrink to nothing."""
    keys = droplet(tmp_path) | {"boundary": "p s p"} if kind == "droplet" else keys_for(kind)
    keys |= {"steps": 2, "timesteps_per_step": 200}
    expected = bytes_of(run(tmp_path, **keys))
    with_costs(monkeypatch, lambda at: random.choice([1, 10**3, 10**6]) * 100**at._crew.worker)
    assert bytes_of(run(tmp_path, (7, 4), **keys)) == expected


@pytest.mark.parametrize("kind", ["lj", "eam", "npt"])
def test_a_worker_may_leave_every_renewal_to_python(tmp_path, monkeypatch, kind):
    """It does so if one of its atoms has run away, while the others go on in compiled code."""
    keys, routine = (
        keys_for(kind) | {"steps": 2, "timesteps_per_step": 200},
        Placement.routine_renewals,
    )
    expected, note = one_by_one(tmp_path, keys), Placement.note_renewals

    def noting(self, count, seconds):
        note(self, count, seconds)
        if count:
            (tmp_path / f"compiled {self._rank}").touch()

    monkeypatch.setattr(
        Placement, "routine_renewals", lambda self: routine(self) * (self._rank != 1)
    )
    monkeypatch.setattr(Placement, "note_renewals", noting)
    assert bytes_of(run(tmp_path, (3, 2), **keys)) == expected
    assert {each.name for each in tmp_path.glob("compiled *")} == {"compiled 0", "compiled 2"}


@pytest.mark.parametrize("steps", range(40, 48))
def test_a_blow_up_in_any_timestep_of_a_leg_is_told_as_without_legs(tmp_path, steps):
    """Two atoms fly at each other in a liquid's place, and meet after about so many timesteps."""
    positions = np.array([[5.0, 5, 5], [5.3 + 0.16 * steps, 5, 5], [25, 25, 25], [15, 25, 5]])
    velocities = np.array([[8.0, 0, 0], [-8, 0, 0], [0, 8, 0], [0, 0, 8]])
    keys = {"input": write_data(tmp_path / "a.data", positions, [30.0] * 3, velocities=velocities)}
    keys |= {"dt": 0.01, "timesteps_per_step": 100, "lj": {"epsilon": 1e-3, "sigma": 0.45}}
    keys |= {"cutoff": 1.0}
    outcomes = []
    for go in (one_by_one, lambda folder, keys: bytes_of(run(folder, (3, 2), **keys))):
        try:
            outcomes.append(go(tmp_path, keys))
        except lockstep.LockstepError as error:
            outcomes.append(re.search("blew up at timestep.*", str(error))[0])
    assert outcomes[0] == outcomes[1]


@pytest.mark.parametrize("kind", ["eam", "sw", "npt"])
def test_no_rank_compiles(tmp_path, kind):
    """It took 1.5 s each time that the ranks were launched."""
    harness.run_file(tmp_path, **keys_for(kind), timesteps_per_step=100)
    done = subprocess.run([sys.executable, "-c", WARMED], cwd=tmp_path, capture_output=True)
    assert not done.returncode, done.stderr.decode()


def test_a_long_stretch_of_an_odd_number_of_atoms_keeps_its_pressure_tensor(tmp_path):
    positions = np.indices((3, 3, 3)).reshape(3, -1).T * 2.0 + 1
    keys = {"input": write_data(tmp_path / "a.data", positions, [6.0] * 3), "dt": 1e-6}
    [result] = run(tmp_path, **keys, timesteps_per_step=12_000, deform={"x": {"scale": 1.2}})
    trace = sum(result.pressure_tensor[each] for each in ("xx", "yy", "zz"))
    assert trace / 3 == pytest.approx(result.pressure)


@pytest.mark.parametrize("name", ["Cu_u3.eam", "CuNi.eam.alloy"])
def test_tables_of_knots_and_of_cubics_give_the_same_bytes(tmp_path, monkeypatch, name):
    positions, lengths = harness.jostled((5, 6, 4), 3.6)
    keys = {"eam": potential_file(name), "dt": 0.002, "timesteps_per_step": 30}
    types, masses = np.ones(len(positions), int), (63.5,)
    if name.endswith("alloy"):
        types[::3], masses, keys["type_names"] = 2, (58.7, 63.5), ["Ni", "Cu"]
    keys["input"] = write_data(tmp_path / "a.data", positions % lengths, lengths, types, masses)
    found = []
    for room, width in ((0, 2), (1 << 30, 4)):
        monkeypatch.setattr(splines, "_CACHED_BYTES", room)
        assert splines.knots(np.arange(9.0)).shape == (9, width)
        found.append(bytes_of(run(tmp_path, **keys)))
    assert found[0] == found[1]


def test_huge_pages_change_no_byte(tmp_path, monkeypatch):
    keys = {"lattice": {"cells": 27, "density": 0.8}, "initial_temperature": 1.0}
    keys |= {"timesteps_per_step": 30}
    with monkeypatch.context() as patch:
        patch.setattr(pages, "HUGE", 1 << 40)
        expected = bytes_of(run(tmp_path, (2, 2), **keys))
    assert bytes_of(run(tmp_path, (2, 2), **keys)) == expected
