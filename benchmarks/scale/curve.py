"""Draws docs/images/scaling.png from the measurements in curve.csv."""

import csv
from collections import defaultdict
from pathlib import Path

from matplotlib.figure import Figure

_HERE = Path(__file__).parent
_PANELS = {
    "efficiency": "Efficiency",
    "leader_cores": "The leader's CPU, cores",
    "node_descriptors": "Descriptors a node",
}
_GOALS = {"efficiency": (0.85, 0.93), "leader_cores": (0.5,)}
_COLOURS = {"drift": "#0072B2", "even": "#009E73", "spot": "#D55E00", "slow": "#CC79A7"}


def draw(rows: list[dict[str, str]]) -> Figure:
    figure = Figure(figsize=(11, 3.6), layout="constrained")
    figure.suptitle("Nodes of 32 virtual cores, with sleeping tasks. Dotted lines are goals.")
    series = defaultdict(list)
    for row in sorted(rows, key=lambda row: int(row["nodes"])):
        series[row["load"], row["machines"] != "1"].append(row)
    sizes = sorted({int(row["nodes"]) for row in rows})
    for axes, (column, title) in zip(figure.subplots(1, 3), _PANELS.items(), strict=True):
        for (load, separate), group in series.items():
            if points := [(int(r["nodes"]), float(r[column])) for r in group if r[column]]:
                style, label = ("s--", f"{load}, 64 VMs") if separate else ("o-", load)
                axes.plot(*zip(*points, strict=True), style, color=_COLOURS[load], label=label)
        for goal in _GOALS.get(column, ()):
            axes.axhline(goal, color="grey", linestyle=":")
        axes.set(title=title, xlabel="Nodes", xscale="log")
        axes.set_ylim(0, 1 if column == "efficiency" else None)
        axes.set_xticks(sizes, map(str, sizes))
        axes.minorticks_off()
    figure.axes[0].legend(frameon=False, loc="lower left", ncols=2, fontsize="small")
    return figure


if __name__ == "__main__":
    with (_HERE / "curve.csv").open(encoding="utf-8-sig") as file:
        draw(list(csv.DictReader(file))).savefig(_HERE.parents[1] / "docs/images/scaling.png")
