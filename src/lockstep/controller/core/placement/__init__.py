"""Decides which nodes compute each partition, and which hold its copies.

In reading order: planner, balance, gangs, costs, geometry, replicas, home_pairs.
"""
