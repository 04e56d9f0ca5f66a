"""Draws the ratio to the ideal peer over the atoms a core, from what `grain --record` wrote.

python -m benchmarks.md.scaling benchmarks/md/scaling.jsonl docs/images/grain.png
"""

import json
import statistics
import sys
from pathlib import Path

from matplotlib.figure import Figure

from benchmarks.md.studies import GRAIN

NAMES = {"snap": "SNAP", "meam": "MEAM", "tersoff": "Tersoff", "eam": "EAM", "lj": "Lennard-Jones"}
_COLOURS = ("#0072B2", "#D55E00", "#009E73", "#CC79A7", "#555555")


def main(record: Path, picture: Path) -> None:
    rows = [json.loads(line) for line in record.read_text().splitlines()]
    figure = Figure(figsize=(7.2, 3.8), layout="constrained")
    axes = figure.subplots()
    for (study, name), colour, marker in zip(NAMES.items(), _COLOURS, "osD^v", strict=True):
        points = [
            (row["grain"], statistics.median(row["ratios"]))
            for row in rows
            if row["study"] == study
        ]
        axes.plot(*zip(*sorted(points), strict=True), color=colour, marker=marker, label=name)
    axes.axhline(1, color="black", linewidth=0.8)
    axes.axvline(GRAIN, color="grey", linewidth=0.8, linestyle=":")
    axes.set(xscale="log", xlabel="Atoms a core, on 32 cores", ylim=(0, 8.5))
    axes.set_ylabel("Speed, as a multiple of LAMMPS's")
    ticks = (300, GRAIN, 10_000, 100_000)
    axes.set_xticks(ticks, [f"{each:,}" for each in ticks])
    axes.spines[["top", "right"]].set_visible(False)
    axes.legend(frameon=False, ncols=len(NAMES), loc="upper center", columnspacing=1)
    figure.savefig(picture, dpi=130)


if __name__ == "__main__":
    main(*map(Path, sys.argv[1:]))
