"""Runs an unchanged LAMMPS input with the live analysis.

docs/reference/lammps.md describes the run file.
"""

from lockstep.apps.lammps.program import build

__all__ = ["build"]
