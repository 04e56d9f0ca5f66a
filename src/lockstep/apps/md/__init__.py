"""Molecular dynamics with its live analysis. docs/reference/md.md describes the run file.

In reading order:

    From a run file to a program  program, config, first_run
    A step and its timesteps      timestep, forces, integrate
    For other programs            toolkit, observer
    Outside a run                 exporting, rendering, remedies, upgrade
"""

import sys

from lockstep.apps.kernels import elementary
from lockstep.apps.md.program import build

sys.modules[f"{__name__}.elementary"] = elementary  # Its public name, as `os.path` has one.

__all__ = ["build", "elementary"]
