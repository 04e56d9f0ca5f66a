"""However long the run, its plots show every extreme, every NaN and every sparse value."""

import math

import pytest

from lockstep.dashboard.history import POINTS_MAX, History


def values_of(step):
    values = {"step": step, "energy": math.nan if step == 77 else 50 if step == 333 else step % 7}
    return values | ({"sparse": step, "frame": "frames/a.png"} if step % 10 == 9 else {})


@pytest.mark.parametrize(("first", "steps"), [(0, 400), (0, 401), (13, 1024), (0, 30_000)])
def test_nothing_is_missed_and_the_plots_stay_small(first, steps):
    history = History(first)
    for last in (first, 100, steps - 1):
        for step in history.lacking(last):
            history.add(step, values_of(step))
    assert (history.count, history.newest) == (steps - first, steps - 1)
    assert not list(history.lacking(steps - 1))
    energy, sparse = history.plots()
    points = dict(zip(energy.xs, energy.ys, strict=True))
    assert (points[77], points[333], energy.nulls) == (None, 50, 1)
    assert all(values_of(step)["energy"] == value for step, value in points.items() if step != 77)
    assert len(points) <= POINTS_MAX + 3 and (steps > POINTS_MAX or len(points) == steps)
    assert (sparse.xs[0], sparse.xs[-1]) == (19 if first else 9, steps // 10 * 10 - 1)
    assert len(sparse.xs) >= min(steps // 10 - 1, POINTS_MAX / 2) and not sparse.nulls
    assert [history.earlier(step) for step in (first, 358, 359)] == [[], [349], []]


@pytest.mark.xfail(strict=True, reason="a stretch keeps only its highest and its lowest value")
@pytest.mark.parametrize("steps", [450, 30_000])
def test_two_spikes_that_are_close_are_both_drawn(steps):
    history, spikes = History(0), {200: 50, 202: 40}
    for step in range(steps):
        history.add(step, {"energy": spikes.get(step, 0)})
    [energy] = history.plots()
    assert {*spikes.items(), (201, 0)} <= {*zip(energy.xs, energy.ys, strict=True)}


@pytest.mark.parametrize("steps", [1000, 4096, 100_000])
def test_the_first_steps_read_are_spread_over_the_run_and_over_a_period(steps):
    order = History(0).lacking(steps - 1)
    early = [next(order) for _ in range(100)]
    assert {step % 10 for step in early} == {step * 10 // steps for step in early} == {*range(10)}


def test_a_folder_that_begins_late_has_every_step_of_a_short_run():
    history = History(4500)
    for step in range(4500, 4582):
        history.add(step, {"energy": step % 7})
    assert history.plots()[0].xs == [*range(4500, 4582)]
