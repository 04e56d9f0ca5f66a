"""What a user's own process does: submit a run, follow it, and fetch what it made.

In reading order:

    The API             remote, outline
    Reaching a cluster  access, leader
    Submitting          submitting, resuming, packing, stores, continuing, rewind
    Fetching results    fetching, feed, gaps, claiming, collect, interrupts
    Fetching bulk       links, copies, written, kept, backlog, checkpoint
    Fetching logs       logs, exports
    Without a cluster   inline, seeded
"""
