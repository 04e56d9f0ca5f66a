"""Gets a node's pieces onto two machines, and to their partitions' next owners.

In reading order: life, copies, file_checks, tree, vouching, sealing, memory_window, migration,
repair, retries, disk_watch.
"""
