"""Adds up where a run's time goes.

In reading order: totals, breakdown.
"""
