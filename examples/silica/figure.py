"""Draws silica.png from a run's output folder: python figure.py OUTPUT_FOLDER"""

import json
import sys
from pathlib import Path

import matplotlib.pyplot as plt

out = Path(sys.argv[1])
steps = [json.loads(line) for line in (out / "results.jsonl").read_text().splitlines()]
times, last = [each["time"] for each in steps], steps[-1]

figure, (frame, pores, pairs) = plt.subplots(1, 3, figsize=(13, 4), layout="constrained")
frame.imshow(plt.imread(out / last["frame"]))
frame.axis("off")
pores.plot(times, [each["porosity"] for each in steps])
pores.set_xlabel("time (ps)")
pores.set_ylabel("porosity", color="C0")
area = pores.twinx()
area.plot(times, [each["surface_area"] / 100 for each in steps], "C1")
area.set_ylabel("surface area (nm²)", color="C1")
for name, curve in last["partial_rdf"].items():
    pairs.plot(last["rdf_r"], curve, label=name)
pairs.set(xlabel="r (Å)", ylabel="g(r)")
pairs.legend()
figure.savefig("silica.png")
