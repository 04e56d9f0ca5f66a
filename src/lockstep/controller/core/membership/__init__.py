"""Knows which nodes belong to the cluster, and which of them can be counted on.

In reading order: health, nodes, health_key, link_survey, round_trips, known_nodes, quorum,
drain_orders, admin.
"""
