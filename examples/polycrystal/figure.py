"""Draws polycrystal.png from a run's output folder: python figure.py OUTPUT_FOLDER"""

import json
import sys
from pathlib import Path

import matplotlib.pyplot as plt

SIDE, GPA = 110.0, 1e4  # In Å and bars.

out = Path(sys.argv[1])
steps = [json.loads(line) for line in (out / "results.jsonl").read_text().splitlines()]
shears = [each["Xz"] / SIDE for each in steps]

figure, panels = plt.subplots(2, 2, figsize=(11, 10), layout="constrained")
*frames, stress = panels.flat
for frame, view in zip(frames, ("grains", "strain", "lines"), strict=True):
    frame.imshow(plt.imread(out / steps[-1][f"{view}.frame"]))
    frame.axis("off")
stress.plot(shears, [-each["Pxz"] / GPA for each in steps], "o-")
stress.set_xlabel("shear")
stress.set_ylabel("shear stress (GPa)", color="C0")
lines = stress.twinx()
lines.plot(shears, [each["dislocation_lengths"]["1/6<112>"] / 10 for each in steps], "C2o-")
lines.set_ylabel("length of Shockley partials (nm)", color="C2")
figure.savefig("polycrystal.png")
