"""Gets a node's pieces onto two machines, and to their partitions' next owners.

In reading order: copies, file_checks, vouching, memory_window, migration, repair, retries,
disk_watch.
"""
