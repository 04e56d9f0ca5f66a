"""Runs a script on LAMMPS's own MPI ranks, as a gang. See journal/lammps-as-a-gang.md."""
