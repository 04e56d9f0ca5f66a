"""Molecular dynamics with its live analysis. docs/md.md describes the run file.

In reading order:

    From a run file to a program  program, settings, units, inputs, potentials, split_check,
                                  elements, periodic_table, decomposition
    What is done to the atoms     conditions, stages, groups, opening
    A step                        snapshot, box, start, staging, simulation
    Who computes what             domains, charts, balance, histogram_tree
    A timestep                    timestep, layout, halo, anchors, neighbour_lists, forces,
                                  integrator, dynamics, couplings, pacing, minimizer, noise
    What is published             thermo, observer, analysis, first_shell
    Outside a run of md           exporting, rendering, toolkit
    Kernels and exact digits      kernel, kernel_cache, simd, rows, grouping, elementary,
                                  exact_numpy
"""

from lockstep.apps.md import kernel_cache

kernel_cache.ensure_writable()

from lockstep.apps.md.program import build  # noqa: E402

__all__ = ["build"]
