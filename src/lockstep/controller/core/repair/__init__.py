"""Keeps stored copies on two machines, and says which are no longer needed.

In reading order: shortage, retention, stopped_runs, drain, checkpoints.
"""
