"""Knows which nodes belong to the cluster, and which of them can be counted on.

In reading order: nodes, known_nodes, admin.
"""
