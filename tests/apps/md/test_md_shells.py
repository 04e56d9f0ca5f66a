"""Domains that repeat their neighbours' work exchange less often, and no byte changes."""

import itertools

import numpy as np
import pytest

from lockstep.apps.md.timestep import domain, legs, roll, tile, tuning
from lockstep.apps.md.timestep.depths import Depths
from lockstep.apps.md.timestep.division import Layout, Survey
from lockstep.apps.md.timestep.stalls import Stalls
from tests.apps.md.harness import run, with_depths
from tests.apps.md.test_md_musters import restless
from tests.apps.md.test_md_placement import space_of, spray
from tests.apps.md.test_md_tiles import COUPLED, keys_for
from tests.apps.md.test_md_timestep import MELT, STAGES, bytes_of, droplet


def a_bar_of(kind):
    """So long that a shell does not reach around it."""
    keys = keys_for(kind) | {"steps": 5, "timesteps_per_step": 40}
    return keys | {"lattice": keys["lattice"] | {"cells": [4, 60, 4]}}


@pytest.mark.parametrize("kind", ["lj", "langevin", "eam", "sw", *COUPLED])
def test_no_byte_depends_on_the_depth(tmp_path, monkeypatch, kind):
    expected, going = bytes_of(run(tmp_path, **a_bar_of(kind))), legs.Legs.run

    def noting(self, timesteps, *given):
        outcome = going(self, timesteps, *given)
        with (tmp_path / "taken").open("a") as file:
            print(self._domain.depth, outcome.reached - timesteps.start, file=file)
        return outcome

    monkeypatch.setattr(legs.Legs, "run", noting)
    monkeypatch.setattr(roll, "_COSTS_S_MIN", 1e6)  # A muster would cut a depth's turn short.
    monkeypatch.setattr(tuning.Record, "best_skin", lambda _, skin, *rest: skin)
    with_depths(monkeypatch, 3, 1, 5, 0)
    assert bytes_of(run(tmp_path, (5, 2), **a_bar_of(kind))) == expected
    depths, timesteps = np.loadtxt(tmp_path / "taken").T
    assert all(timesteps[depths == each].sum() > 5 * 15 for each in (1, 3, 5))


@pytest.mark.parametrize("kind", ["droplet", "ppp", "sfm", "narrow", "stages"])
def test_nor_in_any_box_with_any_cuts_and_skins(tmp_path, monkeypatch, kind):
    if kind == "droplet":
        keys = droplet(tmp_path)
    elif kind == "narrow":
        keys = MELT | {"lattice": {"cells": [1, 2, 9], "constant": 1.7}}
    elif kind == "stages":
        first, *later = (each | {"steps": 2} for each in STAGES)
        keys = MELT | first | {"stages": later, "boundary": "p s p"}
    else:
        keys = {"input": spray(tmp_path, np.full(3, 9.0)), "boundary": kind}
    keys = {"steps": 6} | keys | {"timesteps_per_step": 24}
    expected, skins = bytes_of(run(tmp_path, **keys)), itertools.cycle([0.4, 1.0, 0.2])
    with_depths(monkeypatch, 1, 7, 2, 2)
    assert bytes_of(run(tmp_path, (7, 1), **keys)) == expected
    monkeypatch.setattr(tuning.Record, "best_skin", lambda *_: next(skins))
    monkeypatch.setattr(tuning.Record, "is_uneven", lambda *_: True)
    assert bytes_of(run(tmp_path, (6, 2), **keys)) == expected


@pytest.mark.parametrize("kind", ["langevin", "eam"])
def test_nor_with_ranks_that_come_and_go_and_legs_that_break(tmp_path, monkeypatch, kind):
    keys = a_bar_of(kind) | {"steps": 3, "timesteps_per_step": 120}
    expected, going = bytes_of(run(tmp_path, **keys)), legs.Legs.run

    def recklessly(self, *given):
        """Its forecasts are too hopeful, so a leg breaks after one that has held."""
        self._plan[legs._DT] = self._integrator.dt / 3
        return going(self, *given)

    with_depths(monkeypatch, 3, 3, 1, 5, 5, 0)
    with monkeypatch.context() as patch:
        patch.setattr(legs.Legs, "run", recklessly)
        patch.setattr(tuning, "within_limits", lambda _, cutoff: 0.4 * cutoff)
        assert bytes_of(run(tmp_path, (4, 2), **keys)) == expected
    restless(monkeypatch, tmp_path)
    assert bytes_of(run(tmp_path, (6, 2), **keys)) == expected
    assert (tmp_path / "joined").exists()


def test_nor_while_domains_are_benched(tmp_path, monkeypatch):
    def in_turn(self, *_):
        self.benched = frozenset([next(turns)])
        return True

    expected, turns = bytes_of(run(tmp_path, **a_bar_of("eam"))), itertools.cycle(range(4))
    with_depths(monkeypatch, 3, 3, 1, 3)
    monkeypatch.setattr(Stalls, "choose", in_turn)
    assert bytes_of(run(tmp_path, (7, 2), **a_bar_of("eam"))) == expected


def chosen(times_of, rounds=1, span_max=8, verdicts=300, rows=1 << 25):
    """The depths of 64 domains and an empty one. `times_of` gives terms, holding, crossing."""
    corners, depths, found = np.indices([4] * 3).reshape(3, -1).T / 4, Depths(rows), [0]
    boxes = np.vstack([np.hstack([corners, corners + 0.25]), np.zeros(6)]).copy()
    given = boxes, Survey(537_600, np.empty((3, 0))), 0
    layouts = [Layout(*given, space_of([86.0] * 3), 2.8, False, depth) for depth in range(16)]
    for verdict in range(verdicts):
        times = np.multiply(times_of(found[-1], verdict), 100)
        least = [100, times.sum(), *times]
        others = [100, times.sum(), 0.1 * times[0], times[1], 0.9 * times[0] + times[2]]
        spent = [*[others] * 63, least, [100, times.sum(), 0, 0, 0]]
        reports = [[rows, rounds, span_max, 50_000, *each] for each in spent]
        found.append(depths.choose(reports, layouts[found[-1]]))
    return found


def on_a_network(exchange, by_bytes=0.0, rounds=1):
    def times_of(depth, _):
        growth = (1 + 0.26 * depth) ** 3
        crossing = (exchange + by_bytes * growth * growth) * rounds / (depth + 1)
        return (depth * growth + 1) / (depth + 1), 0.5 * growth, crossing

    return times_of


@pytest.mark.parametrize(
    ("exchange", "rounds", "span_max", "depth"),
    [(0.5, 1, 8, 0), (0.5, 2, 8, 0), (10, 2, 8, 1), (100, 1, 8, 2), (100, 1, 1, 0), (100, 2, 1, 1)],
)
def test_the_depth_follows_the_price_of_an_exchange(exchange, rounds, span_max, depth):
    found = chosen(on_a_network(exchange, rounds=rounds), rounds, span_max, verdicts=20)
    assert found[-1] == max(found) == depth


def test_a_shell_that_loses_for_its_bytes_is_seldom_tried_again():
    assert 0 < sum(chosen(on_a_network(10, by_bytes=30))) <= 2


def test_a_shell_is_given_up_once_the_network_is_quick():
    found = chosen(lambda depth, at: on_a_network(100 if at < 10 else 0.1)(depth, at), verdicts=14)
    assert found[10] > 0 == found[-1]


def test_one_stall_leaves_no_shell_behind():
    found = chosen(lambda depth, at: on_a_network(0.1 if at else 100)(depth, at), verdicts=9)
    assert found == [0, 1, *[0] * 8]


def test_no_shell_is_chosen_that_the_arrays_may_not_hold():
    assert not any(chosen(on_a_network(100), verdicts=3, rows=1 << 20))


@pytest.mark.parametrize(
    ("rows", "cutoff"), [(1 << 22, 0), (1 << 15, 0), (1 << 22, 6.0), (1 << 18, 6.0)]
)
def test_waits_lead_all_domains_to_a_shell_if_the_smallest_can_hold_it(
    tmp_path, monkeypatch, rows, cutoff
):
    note = Depths.note

    def slowly(self, timesteps, clocks, *rest):
        """Each timestep has waited for a second."""
        with (tmp_path / "notes").open("a") as file:
            print(clocks[tile.CROSSING], file=file)
        clocks[[tile.WAITING, tile.CROSSING]] = timesteps * 10**9 / len(seen)
        note(self, timesteps, clocks, *rest)

    def noting(self, timesteps, *given, going=legs.Legs.run):
        seen.add(self._domain.depth)
        (tmp_path / f"depth {self._domain.depth}").touch()
        return going(self, timesteps, *given)

    seen = set()
    monkeypatch.setattr(Depths, "note", slowly)
    monkeypatch.setattr(legs.Legs, "run", noting)
    monkeypatch.setattr(domain, "_rows_for", lambda *given: rows if given[-1] == 1 else 1 << 22)
    keys = a_bar_of("lj") | {"cutoff": cutoff, "dt": 0.007} if cutoff else a_bar_of("eam")
    run(tmp_path, (3, 2), **keys | {"steps": 3, "timesteps_per_step": 60})
    assert (tmp_path / "depth 1").exists() == (rows == 1 << 22)
    assert np.loadtxt(tmp_path / "notes").any()
