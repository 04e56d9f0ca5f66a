"""Runs a node's tasks on other nodes.

In reading order: shipping, rejoin, reruns, overdue, sampling, comparisons.
"""
