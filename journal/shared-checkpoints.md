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

## The command's rules in full

`checkpoint` pauses the run, fetches its results into `--out` (by default `DIR/results`), and writes
the last step's snapshot, the analysis's carried state and the program to `DIR/step-000041/`. That
folder appears whole or not at all. Older checkpoints stay until you delete them. One of the same step is checked, and if it is damaged or has another program, it is renamed to `damaged-step-...` or `superseded-step-...` and written again. If the cluster was put back to before a checkpoint in `DIR`, the command refuses that folder. If the run was cancelled, the command first resumes it
until it has published every step that had reached two disks. The run then pauses, even if the command is gone.

With `--no-pause`, the run goes on or stays queued, and its nodes keep its last saved step until that has been copied, for up to four commands at once. If a node's disk runs short meanwhile, the node deletes the step,
and the checkpoint fails. If two commands write to one `DIR`, the second waits for the first.
