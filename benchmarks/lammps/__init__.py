"""Compares `app = "lammps"` with an unbroken LAMMPS."""
