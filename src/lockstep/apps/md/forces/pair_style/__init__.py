"""LAMMPS's own pair styles as many-body potentials.

docs/reference/potentials.md describes the run file.

What the run file says   commands, styles
Calling LAMMPS           engine, shim (with shim.cpp and lists.cpp), room, library
"""
