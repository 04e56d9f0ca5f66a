"""Spreads one script's system over all nodes: LAMMPS sets it up, and `md` does the runs.

In reading order:

    What a script comes to      plan, formulas
    From a script to a plan     translation, translator, vocabulary, fixes, reports, potential
    Checking the plan           trial, translation
    From a plan to a program    run, program, start, writing, atom_files, sorting, deflating
    Plans of earlier releases   earlier/
"""

from lockstep.apps.lammps.spread.plan import Job, Obstacle
from lockstep.apps.lammps.spread.run import build, is_spread

__all__ = ["Job", "Obstacle", "build", "is_spread"]
