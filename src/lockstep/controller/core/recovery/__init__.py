"""Decides from the nodes' inventories where a run goes on after a loss.

In reading order: round, inventories, freshness, search, orphaned_results, second_copies, degraded,
remnants, split_brain, suspension.
"""
