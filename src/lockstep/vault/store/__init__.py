"""Keeps a node's copies, records, programs and logs on its disk.

In reading order: disk, run, space, write_batch, interface, segment_store, segment, piece_store,
archive, database, large_files, assignment, seals, bundles, logs, scrub.
"""
