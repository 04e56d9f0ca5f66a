"""`python -m benchmarks.gang [CASE ...]` fills the CPUs that it is given.

Efficiency is the nominal core-seconds over cores times wall time, so MPI's waits count as lost.
"""

import json
import shutil
import sys
import tempfile
from pathlib import Path

import lockstep

REPEATS = 3
# Seconds of all cores, for each step's simulation and analysis.
DRIFTING = [(0.3, 0.2)] * 5 + [(0.3, 0.6)] * 5 + [(1.5, 0.2)] * 5
STEADY = [(0.5, 0.05)] * 80
USUAL = {"costs": DRIFTING, "piece_bytes": 500_000, "state_bytes": 0, "uneven": 0, "replay": True}
CASES = {
    "auto": ("auto", {}),
    "turns": ("turns", {}),
    "static": ("static:1", {}),
    "uneven": ("auto", {"uneven": 0.2}),
    "replay": ("auto", {"costs": STEADY, "state_bytes": 50 << 20}),
    "no-replay": ("auto", {"costs": STEADY, "state_bytes": 50 << 20, "replay": False}),
}


def measure(policy, settings, folder):
    cores = lockstep.rank_count()
    costs = [[cores * each for each in step] for step in settings["costs"]]
    (folder / "settings.json").write_text(json.dumps(settings | {"costs": costs}))
    program = shutil.copy(Path(__file__).with_name("drift.py"), folder)
    summary = lockstep.run(program, out=folder / "out", policy=policy).wait()
    efficiency = sum(map(sum, settings["costs"])) / summary["wall_s"]
    latency_s, gap_s = summary["latency_median_s"], summary["gap_max_s"]
    return (
        f"efficiency {efficiency:.3f}, median latency {latency_s:.2f} s, longest gap {gap_s:.2f} s"
    )


for name in (sys.argv[1:] or [*CASES]) * REPEATS:
    with tempfile.TemporaryDirectory() as scratch:
        policy, settings = CASES[name]
        print(f"{name}: {measure(policy, USUAL | settings, Path(scratch))}", flush=True)
