"""Libraries that stay outside the image, since they have threads or are Python.

LAMMPS gets a stand-in for each of their objects, from which any process makes that object again.
See journal/libraries-in-scripts.md.
"""
