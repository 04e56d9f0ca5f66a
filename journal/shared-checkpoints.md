# Checkpoints that the vaults write

## The problem

If both holders of a piece died, the run was lost, unless somebody had run `lockstep checkpoint`. That pulls every piece through one client, and only a Slurm job did it by itself.

## Options

| Option | Outcome |
|---|---|
| A client beside the controllers | It needs a credential and an election of its own, and one link carries the whole snapshot. Not built. |
| The leader tells each vault what to write | It would have to repeat that after every failover and reconnection. Not built. |
| A third copy of each piece | Half as much traffic again in every step, for a rare loss. Not built. |
| **The record names the step, and each vault acts on that** | Chosen. No new message, and any leader can end what another began. |

The leader names a step in the commit that publishes it, which is the last moment at which its pieces, its carried state and its result's hash are all at hand. Vaults then leave it on their disks.
Each owner writes its files into one draft. The first keeper checks their heads, adds the program, and renames the folder. The format is that of `lockstep checkpoint`, so a gang needs nothing of its own.

If the draft stops growing, any holder writes what it lacks, so nobody has to know who died. If that does not help, the keeper gives up, the status says why, and the next one is tried in its time.
A shared folder that hangs holds one thread and one snapshot for each run.

One trap: a store takes any I/O error during a read for its own, and drops the copy. The shared folder's errors must therefore not pass through the read.

## Figures

Four stand-in nodes on two crowded cores and one disk wrote 128 MB in 128 files in 2.6 to 2.7 s, from the record's wish to its note. The leader notes it only with the next step, which took 2.4 s.
With a holder stopped at that moment it took 19 s. An `md` run went on from such a checkpoint on two nodes in place of four, with the same bytes. No parallel file system was tried.

## Leads

- `submit --from` still sends the whole checkpoint to two keepers. At 1.5 GB for each node, the vaults would have to read it themselves.
- Results are not in the checkpoint, so those whose two homes died survive only where they were fetched.
