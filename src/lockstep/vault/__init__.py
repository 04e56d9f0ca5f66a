"""The process that owns a node's disk and its bulk links. `protocol.vault` is its contract.

From the top down. Each line imports only from the lines below it.

    service      The agent's requests
    transfer/    A copy's way to this disk, to a second disk and to its homes
    store/       What lies on the disk, and in which format
    rules util/  What may be kept; small parts
"""
