"""The programs that run while faults strike. None ends by itself: the trial pauses it.

uneven, burning   synthetic, with a wandering hot spot, peaks and slow analyses
random            the same, but every attempt at a step gives other bytes
peak, hot         the same, but always at peak cost and with no slow analysis
gated             short steps that the test can hold up; no step or analysis repeats its bytes
md, dot           molecular dynamics, and tasks that call numpy.dot
gang              three MPI ranks, with a state that is saved only in some steps
"""

import itertools
import json
import math
import shutil
from pathlib import Path

from lockstep.client.inline import inline_results

SLEEPING = ("uneven", "random", "peak", "gated")
PARTITIONS = 12
CYCLE, PEAK, SLOW_ANALYSIS = 10, (2, 3), 6
"""Of every ten steps, two cost three times as much, and one has a long analysis."""

STEPS = 2500
_TASK_S_MAX = 0.25

_MD = """
app = "md"
steps = 100000
timesteps_per_step = 60
dt = 0.01
initial_temperature = 1.5
grid = [2, 2, 2]
lattice = { cells = 9, density = 0.1 }
thermostat = { temperature = 0.45, damping = 1.0 }
analysis = { width = 96, height = 72, samples = 1 }
"""


def write(load, folder, scale=1.0, free=False, steps=STEPS):
    """Returns the program's file. `scale` stretches synthetic costs, and `free` drops them."""
    folder.mkdir(parents=True, exist_ok=True)
    if load == "gated":
        (folder / "gates.txt").write_text(str(folder))
    if load == "gang":
        settings = {"ranks": 3, "steps": steps if free else 10**6}
        settings |= {} if free else {"round_s": 0.02, "state_bytes": 8 << 20}
        (folder / "settings.json").write_text(json.dumps(settings))
        return Path(shutil.copy(Path(__file__).parents[1] / "gang/ring.py", folder))
    if load in ("dot", "gated"):
        return Path(shutil.copy(Path(__file__).parent / "programs" / f"{load}.py", folder))
    path = folder / f"{load}.toml"
    if load == "md":
        path.write_text(_MD)
        return path
    lines = (json.dumps(_costs(load, step, scale, free)) + "\n" for step in range(steps))
    (folder / "costs.jsonl").write_text("".join(lines))
    path.write_text(
        f'app = "synthetic"\ncosts = "costs.jsonl"\nrounds = 2\nresult_bytes = 5000\n'
        f'mode = "{"sleep" if load in SLEEPING else "burn"}"\nhalo_bytes = 2000\n'
        f"deterministic = {json.dumps(load != 'random')}\n"
    )
    return path


def expected(load, folder, steps, scale):
    """The results without faults, from one process. Costs change no result."""
    if load in ("random", "gated"):
        return None
    program = write(load, folder, scale, free=True, steps=max(steps, 1))
    return list(itertools.islice(inline_results(program), steps))


def _costs(load, step, scale, free):
    """The hot spot makes tasks travel and partitions move."""
    steady = load in ("peak", "hot")
    slow_s = 6.0 if step // CYCLE % 6 == 5 else 1.2  # A starved machine needs the longer one.
    hot = {(step // 8 + each) % PARTITIONS for each in range(3)}
    weights = [scale * (4 if partition in hot else 1) for partition in range(PARTITIONS)]

    def work(cost_s, rounds, serial_s):
        return {
            "costs": [0 if free else round(cost_s * weight, 4) for weight in weights],
            "tasks": [max(2, math.ceil(cost_s * w / rounds / _TASK_S_MAX)) for w in weights],
            "serial": 0 if free else serial_s,
        }

    return {
        "step": step,
        "sim": work(0.12 if steady or step % CYCLE in PEAK else 0.04, 2, 0),
        "analysis": work(0.02, 1, slow_s * (step % CYCLE == SLOW_ANALYSIS and not steady)),
        "piece_bytes": [60_000] * PARTITIONS,
    }
