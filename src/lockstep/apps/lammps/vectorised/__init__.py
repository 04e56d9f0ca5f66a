"""md's kernels in place of LAMMPS's pair styles. See journal/kernels-in-lammps.md.

Where the run is submitted   making, libraries
What travels with it         bindings
Within LAMMPS                stand_ins, and plugin.cpp with its headers
"""
