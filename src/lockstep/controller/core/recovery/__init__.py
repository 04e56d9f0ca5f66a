"""Decides from the nodes' inventories where a run goes on after a loss.

In reading order: round, inventories, freshness, search, orphaned_results, degraded, split_brain,
suspension.
"""
