"""Atoms and their box, as every simulation hands them to the analysis.

In reading order:

    What is saved  snapshot, prism, box
    Constants      units, periodic_table
    Reading files  formats
"""
