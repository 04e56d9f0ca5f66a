"""Small parts of the vault: files, threads, meters and views of shared memory.

In reading order: files, threads, batch_pool, affinity, meter, outbox, arenas.
"""
