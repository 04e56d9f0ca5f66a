"""Helpers keep their errors to themselves, so only this shows that their jobs work."""

import subprocess
import sys

_SCRIPT = """
from lockstep.apps.analysis.render import tracer
from lockstep.apps.kernels import compiling
from lockstep.apps.md import first_run
from lockstep.apps.md.forces import neighbours
from lockstep.apps.md.forces.pair_style import shim
from lockstep.apps.md.forces.vectorised import tersoff
from lockstep.apps.md.integrate import dynamics
from lockstep.apps.md.timestep import renewal, sweep

neighbours.within.is_cached = lambda: False
compiling.fill_cache = lambda *jobs, meanwhile: [job() for job in (*jobs, meanwhile)]
slowest = *renewal.CALLS, sweep.sweep, tracer._trace_row, tersoff._add, dynamics._move_on
print(any(each._compiled for each in slowest))
first_run.compile_ahead("tersoff")
print(all(each._compiled for each in slowest) and bool(shim._loaded))
"""


def test_the_slowest_kernels_are_all_compiled_ahead():
    said = subprocess.check_output([sys.executable, "-c", _SCRIPT], text=True)
    assert said.split() == ["False", "True"]
