"""What a user's own process does: submit a run, follow it, and write its output folder.

In reading order:

    The API                    remote, outline
    Reaching a cluster         access, leader
    Submitting                 packing, stores
    A result's way to disk     feed, collect, output, folder
    What is written beside it  table, meter, timeline, data_link
    Kept snapshots             kept, snapshots
    Using a folder             verify, movie
    Other things to fetch      checkpoint, logs, exports
    Without a cluster          inline
"""
