"""Decides which nodes compute each partition, and which hold its copies.

In reading order: planner, balance, geometry, payoff, relief, replicas, home_pairs.
"""
