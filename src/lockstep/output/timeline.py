"""Draws timeline.png: what each step cost, what the cores did, and the lag."""

import functools
import io
import itertools
import math
import textwrap
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from statistics import fmean
from typing import Any, NamedTuple

from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import MaxNLocator

from lockstep import durable
from lockstep.output import folder, spending
from lockstep.output.meter import read_timings
from lockstep.protocol import uses
from lockstep.protocol.control import REPORT_EVERY_S
from lockstep.protocol.record import LAG_STEPS_MAX

POINTS_MAX = 400
_LISTED_FROM = 0.005  # A use with a smaller share is drawn, and left out of the legend.
_UNITS = (("h", 3600), ("min", 60), ("s", 1))
_GREY = "#6b7280"


class _Point(NamedTuple):
    end_s: float
    simulation_core_s: float
    analysis_core_s: float
    simulation_cores: float
    analysis_cores: float
    lag: float
    resumed_s: float  # When its part of the run began.
    spent: uses.Amounts


def draw(path: Path, name: str, summary: Mapping[str, Any]) -> None:
    points = list(_thinned(path))
    if not points:
        return
    ends, *columns, resumes, _ = zip(*points, strict=True)
    # Each step's values hold from the result before it until its own.
    times = [0.0, *ends]
    *series, lags = ([column[0], *column] for column in columns)
    unit, unit_s = next((each for each in _UNITS if times[-1] >= 5 * each[1]), _UNITS[-1])
    times = [each / unit_s for each in times]

    figure = Figure(figsize=(12, 7), dpi=110)
    figure.subplots_adjust(left=0.08, right=0.78, top=0.84, bottom=0.08, hspace=0.14)
    cost, cores, lag = figure.subplots(3, sharex=True, height_ratios=[3, 5, 2])
    for group, values in zip(spending.GROUPS[:2], series[:2], strict=True):
        cost.step(times, values, color=group.colour, label=group.label, linewidth=1.8)
    cost.set_ylabel("cost of a step\n(core-seconds)")
    _draw_uses(cores, points, unit_s)
    cores.step(times, series[2], "k--", label="granted to the simulation", linewidth=0.9)
    cores.set_ylabel("cores")
    for axes in (cost, cores):
        axes.legend(
            loc="center left", bbox_to_anchor=(1, 0.5), frameon=False, reverse=axes is cores
        )
    lag.fill_between(times, lags, step="pre", color=_GREY, alpha=0.5, linewidth=0)
    lag.axhline(LAG_STEPS_MAX, color="#b91c1c", linestyle="--", linewidth=1)
    lag.annotate("limit ", (times[-1], LAG_STEPS_MAX + 0.08), color="#b91c1c", ha="right")
    lag.set(ylabel="lag\n(saved steps)", xlabel=f"time ({unit})", ylim=(0, LAG_STEPS_MAX + 0.7))
    for axes in (cores, lag):
        axes.yaxis.set_major_locator(MaxNLocator(5, integer=True))
    for axes in (cost, cores, lag):
        axes.set_xlim(0, times[-1] or 1)
        axes.set_ylim(bottom=0)
        axes.spines[["top", "right"]].set_visible(False)
        axes.grid(axis="y", alpha=0.2)
        for resumed_s in set(resumes) - {0.0}:
            axes.axvline(resumed_s / unit_s, color="black", linestyle=":", linewidth=1)
    figure.text(0.08, 0.955, name, size=15, weight="bold", parse_math=False)
    figure.text(0.08, 0.92, _caption(summary, resumed=any(resumes)), color=_GREY)
    diagnosis = textwrap.fill(summary.get("diagnosis", ""), 140, max_lines=2)
    figure.text(0.08, 0.905, diagnosis, color=_GREY, va="top", parse_math=False)
    png = io.BytesIO()
    figure.savefig(png, format="png")
    durable.replace_file(path / folder.TIMELINE, png.getvalue())


def _draw_uses(axes: Axes, points: list[_Point], unit_s: float) -> None:
    stretches = list(_stretches(points))
    times = [0.0, *(each.end_s / unit_s for each in stretches)]
    rows = [
        [
            share * (each.simulation_cores + each.analysis_cores)
            for share in spending.shares(each.spent)
        ]
        for each in (stretches[0], *stretches)
    ]
    overall = spending.shares(functools.reduce(uses.add, (each.spent for each in points)))
    labels = [
        f"{share:.0%} {group.label}" if share >= _LISTED_FROM else "_"
        for group, share in zip(spending.GROUPS, overall, strict=True)
    ]
    colours = [group.colour for group in spending.GROUPS]
    axes.stackplot(times, *zip(*rows, strict=True), step="pre", colors=colours, labels=labels, lw=0)


def _stretches(points: list[_Point]) -> Iterator[_Point]:
    """Joins steps until every node has reported on them."""
    began_s = 0.0
    spent: uses.Amounts = ()
    for point in points:
        spent = uses.add(spent, point.spent)
        if points[-1].end_s - point.end_s >= REPORT_EVERY_S <= point.end_s - began_s:
            yield point._replace(spent=spent)
            began_s, spent = point.end_s, ()
    yield points[-1]._replace(spent=spent)


def _caption(summary: Mapping[str, Any], resumed: bool) -> str:
    since = " since the last resume (dotted)" if resumed else ""
    repeated_s = summary.get("repeated_core_s", 0.0)
    parts = [
        f"{summary['steps']:,} steps",
        f"policy {summary['policy']}",
        f"efficiency {summary['efficiency']:.2f}{since}",
        *([f"{repeated_s:,.1f} core-s of the work was repeated"] if repeated_s >= 0.05 else []),
        *summary.get("labels", ()),
    ]
    return "  ·  ".join(parts)


def _points(path: Path) -> Iterator[_Point]:
    """Resumed parts follow each other, without the time between them."""
    end_s = 0.0
    for _, timings in itertools.groupby(read_timings(path), lambda each: each.admitted_at):
        resumed_s = end_s
        for each in timings:
            end_s = max(end_s, resumed_s + each.visible_s)
            if stats := each.stats:
                costs = stats.simulation_core_s, stats.analysis_core_s
                cores = stats.simulation_cores, stats.analysis_cores
                figures = [math.nan if each is None else each for each in (*costs, *cores)]
                yield _Point._make((end_s, *figures, stats.lag, resumed_s, stats.spent))


def _mean(values: Sequence[float]) -> float:
    """Of those that are known. A NaN leaves a gap in the line."""
    known = [each for each in values if not math.isnan(each)]
    return fmean(known) if known else math.nan


def _thinned(path: Path) -> Iterator[_Point]:
    """Means over runs of steps, but the worst lag and all that was spent."""
    stride = 1 + sum(1 for _ in folder.whole_lines(path / folder.TIMINGS)) // POINTS_MAX
    points = _points(path)
    while group := list(itertools.islice(points, stride)):
        ends, *columns, lags, resumes, spent = zip(*group, strict=True)
        simulation_s, analysis_s, simulation, analysis = map(_mean, columns)
        means = simulation_s, analysis_s, simulation, analysis
        yield _Point(ends[-1], *means, max(lags), resumes[-1], functools.reduce(uses.add, spent))
