"""Molecular dynamics with its live analysis. docs/md.md describes the run file.

In reading order:

    From a run file to a program  program, settings, units, inputs, potentials, split_check,
                                  elements, periodic_table, decomposition
    A step                        snapshot, start, simulation, layout
    Following the density         domains, balance, histogram_tree, redistribution
    A timestep                    halo, forces, integrator, noise
    Evaluating a pair potential   stage
    And a many-body potential     many_body, reverse_halo, chunks
    What is published             thermo, analysis
    Kernels and exact digits      kernel, kernel_cache, simd, grouping, elementary, exact_numpy
"""

from lockstep.apps.md import kernel_cache

kernel_cache.ensure_writable()

from lockstep.apps.md.program import build  # noqa: E402

__all__ = ["build"]
