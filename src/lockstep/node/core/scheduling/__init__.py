"""Decides which task runs on each of a node's cores.

In reading order: steps, partition_graph, ready_queue, rows, core_table, turns, priority, costs,
chores, memo.
"""
