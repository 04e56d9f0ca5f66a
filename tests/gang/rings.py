"""Sets up the gang in ring.py, and knows its results."""

import json
import shutil
from pathlib import Path

import numpy as np


def ring(folder, **settings):
    (folder / "settings.json").write_text(json.dumps({"steps": 8} | settings))
    return shutil.copy(Path(__file__).with_name("ring.py"), folder)


def expected(ranks, steps):
    """Without MPI, and without Lockstep."""
    shown, hidden, lines = np.arange(ranks, dtype=np.uint64), np.ones(ranks, np.uint64), []
    for step in range(steps):
        for _ in range(3):
            hidden = hidden * 5 + np.roll(shown, 1)
            shown = shown * 3 + hidden.sum() + (hidden >> 7)
        lines.append({"step": step, "firsts": shown.tolist()})
    return lines
