"""The process that owns a node's disk and its bulk links. `protocol.vault` is its contract.

From the top down. Each line imports only from the lines below it.

    process      The agent's socket and arenas, and the vault's CPUs and memory
    service      The agent's requests
    exporter     Its part of a checkpoint, in the cluster's shared folder
    transfer/    A copy's way to this disk, to a second disk and to its homes
    store/       What lies on the disk, and in which format
    rules util/  What may be kept; small parts

Below `process`, all but the exporter reach the world only through `lockstep.file_system`,
`transfer.network` and `util.threads`. So the simulation runs that code as it is.
"""
