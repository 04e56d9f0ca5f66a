"""The process that owns a node's disk and its bulk links. `protocol.vault` is its contract.

In reading order:

    The agent's requests       service, outbox, job
    What may be kept           rules, run, disk, space
    A copy's way to this disk  dispatch, gather, intake, store
    Pieces and carried state   shelf, segment
    Its way to a second disk   sender, unchanged, wire, server, visit
    Results and kept pieces    archive, database, large_files
    Their way to their homes   share, relay
    Programs and logs          bundles, logs
    Restoring what is missing  repair, searches, fetcher, scrub
    Parts                      files, lanes, links, meter, huddle
"""
