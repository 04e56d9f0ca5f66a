"""Runs a Python driver of ASE or LAMMPS as a gang. See docs/guide/python-drivers.md.

A start runs the driver's set-up again. Its variables and files then become those of the last
saved step, and its loop goes on from there.
"""

from lockstep.apps.drivers.loop import Driver
from lockstep.apps.drivers.program import for_ase, for_lammps

__all__ = ["Driver", "for_ase", "for_lammps"]
