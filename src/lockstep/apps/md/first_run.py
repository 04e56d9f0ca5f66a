"""Compiles an installation's kernels on all cores, before a `pair_style`'s check needs some on one.

Most do not depend on the run, and each of the slowest takes a core as long as all take eight. So
those begin first. See journal/compiling-in-parallel.md.
"""

from typing import Any

import lockstep
from lockstep.apps.analysis import Analysis
from lockstep.apps.analysis.settings import AnalysisSettings
from lockstep.apps.atoms.snapshot import System
from lockstep.apps.kernels import compiling, exact_sums, noise, terms
from lockstep.apps.kernels.kernel import Kernel
from lockstep.apps.md.forces import neighbours
from lockstep.apps.md.forces.learned import styles as learned
from lockstep.apps.md.forces.pair_style import shim
from lockstep.apps.md.forces.vectorised import stand_ins
from lockstep.apps.md.integrate import couplings, dynamics, integrator
from lockstep.apps.md.timestep import job, points, renewal, rounds


def is_first_of_installation() -> bool:
    return not points.stretch.is_cached()


def compile_ahead(pair_style: str) -> None:
    if neighbours.within.is_cached():
        return
    kernels: list[Kernel[..., Any]] = [*rounds.KERNELS, *stand_ins.kernels_for(pair_style)]
    modules = dynamics, integrator, couplings, noise, exact_sums
    moving = (each for module in modules for each in vars(module).values())
    kernels += [each for each in moving if isinstance(each, Kernel)]
    needs_lammps = {*pair_style.split()}.isdisjoint(learned.NAMES)
    compiling.fill_cache(
        _warm_up_an_analysis,
        lambda: terms.load_calls(*renewal.CALLS),
        *(each.load for each in kernels),
        job.load_common_kernels,
        meanwhile=shim.compile_ahead if needs_lammps else lambda: None,
    )


def _warm_up_an_analysis() -> None:
    """The run's own needs the potential's cutoff, but mostly has the same kernels."""
    system = System(
        origin=(0.0, 0.0, 0.0),
        lengths=(10.0, 10.0, 10.0),
        grid=lockstep.Grid((1, 1, 1)),
        atoms=1000,
        masses=(1.0,),
        type_names=("1",),
        units="lj",
        cutoff=2.5,
        dt=1.0,
        timesteps_per_step=1,
    )
    Analysis(system, AnalysisSettings()).warm_up()
