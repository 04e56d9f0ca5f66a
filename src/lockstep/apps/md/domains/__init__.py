"""Who computes which part of the box.

In reading order:

    Before the run  decomposition, shapes
    In a step       domains, charts
    As costs drift  balance, histogram_tree
"""
