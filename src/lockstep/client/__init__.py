"""What a user's own process does: submit a run, follow it, and write its output folder.

In reading order:

    The API                    remote, outline
    Reaching a cluster         access, leader
    Submitting                 packing, stores
    A result's way to disk     feed, collect, output, folder
    What is written beside it  table, meter, timeline, data_link
    A folder that has a past   continuing, rewind, histories, versions, aside
    Kept snapshots             kept, last_snapshot, snapshots
    Using a folder             verify, movie
    Other things to fetch      checkpoint, logs, exports
    Without a cluster          inline
"""
