"""Molecular dynamics with its live analysis. docs/md.md describes the run file.

In reading order:

    From a run file to a program  program, settings, units, inputs, potentials, decomposition
    A step                        snapshot, start, simulation, stage, layout
    Following the density         domains, balance, dealing
    A timestep                    halo, forces, integrator, noise, kernel, lanes
    What is published             thermo, analysis
"""

from lockstep.apps.md.program import build

__all__ = ["build"]
