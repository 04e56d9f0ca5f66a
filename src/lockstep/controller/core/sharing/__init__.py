"""Shares the cluster's nodes and cores among runs.

In reading order: queue, fair_share, gang_size, packing, memory, rota.
"""
